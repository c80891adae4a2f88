package fuse

import (
	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// sambaRights evaluates ACLs as Samba sees them.
type sambaRights struct {
	fileSystem filesystem.FileSystem
	samba      Samba // nil if the mount is not exported
}

// getDescriptor returns the encoded ACL that Samba gets for inode.
func (r *sambaRights) getDescriptor(inode *api.Inode) []byte {
	if access.HasACL(inode) {
		return access.GetACL(inode)
	}
	return ntacl.ConvertMode(inode.GetMode(), r.samba.FindUserSID(inode.GetUid()), inode.GetGid())
}

// restrictDeletion is getDescriptor, but a file without an ACL gives the right to delete it only to the users whom
// its directory's mode admits. Samba would otherwise refuse the deletion at the close, whose error clients ignore.
func (r *sambaRights) restrictDeletion(file filesystem.Attributes) []byte {
	const groupWriteBit, otherWriteBit = 0o020, 0o002
	encoded := r.getDescriptor(file.Inode)
	if access.HasACL(file.Inode) || file.Parent == 0 {
		return encoded
	}
	directory, err := r.fileSystem.GetAttributes(file.Parent)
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
func (r *sambaRights) hasSambaRights(header *gofuse.InHeader, inode *api.Inode, rights ntacl.Rights) bool {
	token := r.samba.ListUserSIDs(header.Uid, append(procinfo.ReadGroups(header.Pid), header.Gid))
	return ntacl.Parse(r.getDescriptor(inode)).AllowsToken(token, rights)
}

// mayHaveOpenedWith is hasSambaRights for a request through an SMB handle. A file's creator has every right through the first one.
func (r *sambaRights) mayHaveOpenedWith(header *gofuse.InHeader, inode *api.Inode, rights ntacl.Rights) bool {
	return inode.GetUid() == header.Uid || r.hasSambaRights(header, inode, rights)
}

// allowsSambaRemoval checks that a user may take file from its name. isOpen is set if Samba has opened this revision of it.
// Samba takes the right to write attributes for the right to rename, and checks nothing of the file that a rename replaces.
func (r *sambaRights) allowsSambaRemoval(header *gofuse.InHeader, directory, file *api.Inode, isOpen bool) bool {
	if !isOpen && access.HasReadOnlyAttribute(file) {
		return false
	}
	return isOpen && r.mayHaveOpenedWith(header, file, ntacl.Delete) || !isOpen && r.hasSambaRights(header, file, ntacl.Delete) ||
		r.hasSambaRights(header, directory, ntacl.DeleteChild)
}

// overridesMode reports whether an ACL lets the SMB user uid delete removed, whatever the mode of directory.
func (r *sambaRights) overridesMode(uid uint32, directory, removed *api.Inode) bool {
	token := r.samba.ListUserSIDs(uid, r.samba.ListUserGroups(uid))
	isGranted := func(inode *api.Inode, rights ntacl.Rights) bool {
		return access.HasACL(inode) && ntacl.Parse(access.GetACL(inode)).AllowsToken(token, rights)
	}
	return isGranted(removed, ntacl.Delete) || isGranted(directory, ntacl.DeleteChild)
}
