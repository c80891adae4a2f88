package access

import (
	"leasefs/api"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/namespace"
)

// Inherit gives a new file or directory the ACL that follows from that of directory. It is the only
// protection of the name, because an ACL does not keep users from passing through a directory.
func Inherit(inode, directory *api.Inode) {
	if HasACL(directory) {
		owner, group := ntacl.MakeUnixUserSID(inode.GetUid()), ntacl.MakeUnixGroupSID(inode.GetGid())
		setACL(inode, parseACL(directory).Inherit(owner, group, namespace.IsDirectory(inode)).Encode())
	}
}

const (
	sharedReadBits = 0o044 // of the group and of others
	sharedBits     = 0o066
)

// Explicit has the changes that a program has made to a file's permissions.
type Explicit struct{ Mode, Owner bool }

func areEquivalent(first, second ntacl.Descriptor) bool {
	return first.IsWithin(second, ntacl.AllRights) && second.IsWithin(first, ntacl.AllRights)
}

// hasExplicitACL reports whether the ACL of a file differs from the one that a new file in directory gets.
// Samba sets an inherited ACL by the same call as a client's own.
func hasExplicitACL(file, directory *api.Inode) bool {
	acl := parseACL(file)
	return HasACL(file) && (!HasACL(directory) || !areEquivalent(acl, parseACL(directory).Inherit(acl.Owner, acl.Group, false)))
}

// HasRestrictingACL reports whether the ACL of a file lacks a right that a new file in directory would give.
func HasRestrictingACL(file, directory *api.Inode) bool {
	acl, inherited := parseACL(file), parseACL(directory)
	if HasACL(directory) {
		inherited = inherited.Inherit(acl.Owner, acl.Group, false)
	}
	return HasACL(file) && !inherited.IsWithin(acl, ntacl.AllRights)
}

// HasRestrictingMode reports whether the mode of a file excludes readers.
func HasRestrictingMode(file *api.Inode) bool { return file.GetMode()&sharedReadBits != sharedReadBits }

// InheritFromDocument gives a temporary file of directory the permissions of the document that it replaces,
// except those that it was given explicitly. That includes a creation mode that excludes a reader of the document.
func InheritFromDocument(temporary, document, directory *api.Inode, explicit Explicit) {
	keepsACL := hasExplicitACL(temporary, directory) && !areEquivalent(parseACL(temporary), parseACL(document))
	keepsMode := explicit.Mode && temporary.GetMode() != document.GetMode()
	if !explicit.Mode && document.GetMode()&^temporary.GetMode()&sharedReadBits != 0 {
		temporary.Mode, keepsMode = temporary.GetMode()&^(sharedBits&^document.GetMode()), true
	}
	if !explicit.Owner && !keepsMode {
		temporary.Mode, temporary.Gid = document.GetMode(), document.GetGid()
		if !keepsACL || isKnownReader(temporary, document.GetUid()) {
			temporary.Uid = document.GetUid()
		}
	}
	if !keepsACL && (HasACL(document) || !keepsMode) {
		copyACL(temporary, document)
	}
}

// KeepDocumentACL limits the ACL of another file of directory that replaces document, unless it is explicit.
// A local editor copies the document's mode, which admits everybody if Samba made it, but cannot copy its ACL.
func KeepDocumentACL(file, document, directory *api.Inode) {
	if !needsDocumentACL(file, document, directory) {
		return
	}
	restrictACL(file, GetACL(document))
	// The intersection drops an owner whom the directory admits through a group.
	acl, grants := parseACL(file), parseACL(document).ListUserGrants(file.GetUid())
	if len(grants) > 0 && len(acl.ListUserGrants(file.GetUid())) == 0 && !acl.Allows(file.GetUid(), nil, false, ntacl.ReadData) {
		acl.Entries = append(acl.Entries, grants...)
		setACL(file, acl.Encode())
	}
}

func needsDocumentACL(file, document, directory *api.Inode) bool {
	return HasACL(document) && file.GetKind() == document.GetKind() && !hasExplicitACL(file, directory)
}

// KeepSavedDocumentACL is KeepDocumentACL for a file that a save of document has created in its directory. If that admits the
// file's owner only through a group, the file is not private, and an intersection would lose that group's members.
// The file then gets the document's entries, as after a save in place.
func KeepSavedDocumentACL(file, document, directory *api.Inode) {
	inherited, acl := parseACL(file), parseACL(document)
	if !needsDocumentACL(file, document, directory) || len(parseACL(directory).ListUserGrants(file.GetUid())) > 0 ||
		inherited.IsWithin(acl, ntacl.AllRights) || acl.IsWithin(inherited, ntacl.AllRights) {
		KeepDocumentACL(file, document, directory)
		return
	}
	acl.Owner, acl.Group = inherited.Owner, inherited.Group
	setACL(file, acl.Encode())
}

// HaveEquivalentACLs reports whether the ACLs of two files are known to give the same rights.
func HaveEquivalentACLs(first, second *api.Inode) bool {
	return areEquivalent(parseACL(first), parseACL(second))
}

// KeepDocumentMode limits the mode of a file that an SMB client has created in place of a document whose mode excludes readers.
// Samba creates every file with mode 0666.
func KeepDocumentMode(file, document *api.Inode) {
	if file.GetKind() == document.GetKind() && file.GetMode()&sharedBits == sharedBits && HasRestrictingMode(document) {
		file.Mode, file.Gid = file.GetMode()&^(sharedBits&^document.GetMode()), document.GetGid()
	}
}

func restrictACL(inode *api.Inode, limitACL []byte) {
	limit := &api.Inode{Kind: inode.GetKind(), Uid: inode.GetUid(), Gid: inode.GetGid(), Mode: inode.GetMode()}
	setACL(limit, limitACL)
	Restrict(inode, limit, inode.GetUid())
}
