package fuse

import (
	"errors"
	"math"
	"slices"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

// Samba checks a client's rights when it opens a file, and leaves some requests to the file's mode, which admits
// everybody. This file has the checks that it omits. docs/permissions.md lists them.

// streamPrefix starts the name of the extended attribute in which Samba stores a named stream.
const streamPrefix = "user.DosStream."

// isSambaUser reports whether Samba has sent a request under the account of one of its clients.
func (g accessGuard) isSambaUser(header *gofuse.InHeader) bool {
	return header.Uid != g.ownerUID && g.samba != nil && g.samba.OwnsThread(header.Pid)
}

// getDescriptor returns the encoded ACL that Samba gets for inode.
func (a *adapter) getDescriptor(inode *api.Inode) []byte {
	if access.HasACL(inode) {
		return access.GetACL(inode)
	}
	return ntacl.ConvertMode(inode.GetMode(), a.samba.FindUserSID(inode.GetUid()), inode.GetGid())
}

// restrictDeletion is getDescriptor, but a file without an ACL gives the right to delete it only to the users whom
// its directory's mode admits. Samba would otherwise refuse the deletion at the close, whose error clients ignore.
func (a *adapter) restrictDeletion(file filesystem.Attributes) []byte {
	const groupWriteBit, otherWriteBit = 0o020, 0o002
	encoded := a.getDescriptor(file.Inode)
	if access.HasACL(file.Inode) || file.Parent == 0 {
		return encoded
	}
	directory, err := a.fileSystem.GetAttributes(file.Parent)
	mode := directory.Inode.GetMode()
	if err != nil || mode&(unix.S_ISVTX|otherWriteBit) == otherWriteBit {
		return encoded
	}
	descriptor, group := ntacl.Parse(encoded), ntacl.MakeUnixGroupSID(directory.Inode.GetGid())
	admitsGroup := false
	for index, entry := range descriptor.Entries {
		if entry.SID != descriptor.Owner {
			admitsGroup = admitsGroup || entry.Mask&ntacl.Delete != 0 && (entry.SID == group || entry.SID == ntacl.Everyone)
			descriptor.Entries[index].Mask &^= ntacl.Delete
		}
	}
	if admitsGroup && mode&(unix.S_ISVTX|groupWriteBit) == groupWriteBit {
		descriptor.Entries = append(descriptor.Entries, ntacl.Entry{Mask: ntacl.Delete, SID: group})
	}
	return descriptor.Encode()
}

// hasSambaRights reports whether the ACL of inode gives rights to the user of a request from Samba.
func (g accessGuard) hasSambaRights(header *gofuse.InHeader, inode *api.Inode, rights ntacl.Rights) bool {
	token := g.samba.ListUserSIDs(header.Uid, append(procinfo.ReadGroups(header.Pid), header.Gid))
	return ntacl.Parse(g.getDescriptor(inode)).AllowsToken(token, rights)
}

// mayHaveOpenedWith is hasSambaRights for a request through an SMB handle. A file's creator has every right through the first one.
func (g accessGuard) mayHaveOpenedWith(header *gofuse.InHeader, inode *api.Inode, rights ntacl.Rights) bool {
	return inode.GetUid() == header.Uid || g.hasSambaRights(header, inode, rights)
}

// allowsSambaRemoval checks that a user may take file from its name. isOpen is set if Samba has opened this revision of it.
// Samba takes the right to write attributes for the right to rename, and checks nothing of the file that a rename replaces.
func (g accessGuard) allowsSambaRemoval(header *gofuse.InHeader, directory, file *api.Inode, isOpen bool) bool {
	if !isOpen && access.HasReadOnlyAttribute(file) {
		return false
	}
	return isOpen && g.mayHaveOpenedWith(header, file, ntacl.Delete) || !isOpen && g.hasSambaRights(header, file, ntacl.Delete) ||
		g.hasSambaRights(header, directory, ntacl.DeleteChild)
}

// openForSambaUser serves a write-open. Samba lets a handle that may only append write anywhere, and
// overwrites a read-only file for a client that asks for no right to write.
func (g accessGuard) openForSambaUser(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	attributes, err := g.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	if err != nil {
		return g.convertError(g.parseRequest(cancel, &in.InHeader), err)
	}
	if access.HasReadOnlyAttribute(attributes.Inode) {
		return gofuse.EACCES
	}
	status := g.adapter.Open(cancel, in, out)
	if status.Ok() && !g.mayHaveOpenedWith(&in.InHeader, attributes.Inode, ntacl.WriteData) && g.hasSambaRights(&in.InHeader, attributes.Inode, ntacl.AppendData) {
		g.files.get(out.Fh).protectedBytes = attributes.Size
	}
	return status
}

func (g accessGuard) Write(cancel <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	if in.Offset < g.files.get(in.Fh).protectedBytes {
		return 0, gofuse.EACCES
	}
	return g.adapter.Write(cancel, in, data)
}

// checkSambaOwner refuses a change of owner by a user who is no administrator and whom the file's mode does not admit.
// Samba makes that change as root, for any user to whom the ACL gives the right. The request does not show that user's groups.
func (g accessGuard) checkSambaOwner(cancel <-chan struct{}, in *gofuse.SetAttrIn) gofuse.Status {
	uid, isSet := in.GetUID()
	if !isSet || g.samba == nil || !g.samba.OwnsThread(in.Pid) {
		return gofuse.OK
	}
	file, err := g.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	authorUID := g.smbd.FindAuthor(in.Pid, in.Caller.Uid)
	if err != nil || uid == file.Inode.GetUid() || authorUID == file.Inode.GetUid() {
		return g.convertError(g.parseRequest(cancel, &in.InHeader), err)
	}
	isAdmitted := func(gids ...uint32) bool {
		return access.Allows(omitACL(file.Inode), access.User{UID: authorUID, GID: math.MaxUint32, Groups: gids}, access.Read|access.Write) ||
			slices.Contains(g.samba.ListUserSIDs(authorUID, gids), ntacl.Administrators)
	}
	if isAdmitted() && isAdmitted(file.Inode.GetGid()) || isAdmitted(g.samba.ListUserGroups(authorUID)...) { // mode 0666 needs no lookup
		return gofuse.OK
	}
	return gofuse.EACCES
}

// checkSambaStream precedes Samba's change of an extended attribute. It creates, empties and renames
// named streams for clients that may not write.
func (g accessGuard) checkSambaStream(header *gofuse.InHeader, name string, value []byte) gofuse.Status {
	if !strings.HasPrefix(name, streamPrefix) || !g.isSambaUser(header) {
		return gofuse.OK
	}
	attributes, err := g.fileSystem.GetAttributes(filesystem.NodeID(header.NodeId))
	if err != nil {
		return g.convertError(g.parseRequest(nil, header), err)
	}
	if access.HasReadOnlyAttribute(attributes.Inode) && attributes.Inode.GetUid() != header.Uid {
		return gofuse.EACCES
	}
	isAppend := slices.ContainsFunc(attributes.Inode.GetXattrs(), func(stream *api.Xattr) bool {
		return stream.GetName() == name && strings.HasPrefix(string(value), strings.TrimSuffix(string(stream.GetValue()), "\x00"))
	})
	if g.mayHaveOpenedWith(header, attributes.Inode, ntacl.WriteData) || isAppend && g.hasSambaRights(header, attributes.Inode, ntacl.AppendData) {
		return gofuse.OK
	}
	return gofuse.EACCES
}

// checkStreamRename precedes each read of an extended attribute. It fails the last read of a stream's rename if the write would be refused.
func (g accessGuard) checkStreamRename(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	if g.samba == nil || g.samba.ReportsStreamRenameErrors() || !g.samba.OwnsThread(header.Pid) {
		return gofuse.OK
	}
	read := smbd.XattrRead{Node: filesystem.NodeID(header.NodeId), Name: name}
	if !g.smbd.DetectStreamRename(header.Pid, read, strings.HasPrefix(name, streamPrefix), func() smbd.XattrRead {
		file, _ := g.fileSystem.GetAttributes(read.Node) // the read reports the error
		return smbd.XattrRead{Node: file.Parent, Name: ntacl.XattrName}
	}) {
		return gofuse.OK
	}
	if status := g.checkSambaStream(header, streamPrefix, nil); !status.Ok() {
		return status
	}
	origin := g.parseChangeRequest(cancel, header)
	origin.caller.Client, origin.caller.IsDryRun = g.clients.identifyThread(origin.threadID), true
	if err := g.fileSystem.RemoveXattr(origin.caller, origin.node, name); !errors.Is(err, filesystem.ErrReady) {
		return g.convertNodeError(origin, err)
	}
	return gofuse.OK
}
