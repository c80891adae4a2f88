package fuse

import (
	"os"
	"slices"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/procinfo"
)

// accessGuard applies Windows ACLs to local programs, after the kernel has checked the mode. Samba checks
// its own clients, apart from the cases in sambaaccess.go, and gives their files modes that admit everybody.
type accessGuard struct {
	*adapter
	ownerUID   uint32
	admitsUser func(uid uint32) bool // nil admits all
}

func newAccessGuard(guarded *adapter, admitsUser func(uid uint32) bool) accessGuard {
	return accessGuard{guarded, uint32(os.Geteuid()), admitsUser}
}

func (g accessGuard) isExempt(header *gofuse.InHeader) bool {
	return header.Uid == g.ownerUID || g.samba != nil && g.samba.OwnsThread(header.Pid)
}

// identifyUser reads the supplementary groups of a request's process only if one of inodes has an ACL.
func identifyUser(header *gofuse.InHeader, inodes ...*api.Inode) access.User {
	user := access.User{UID: header.Uid, GID: header.Gid}
	if slices.ContainsFunc(inodes, access.HasACL) {
		user.Groups = procinfo.ReadGroups(header.Pid)
	}
	return user
}

// checkRights with no rights checks only that the user is admitted to the mount.
func (g accessGuard) checkRights(header *gofuse.InHeader, node uint64, rights ntacl.Rights) gofuse.Status {
	switch isAdmitted := g.admitsUser == nil || g.admitsUser(header.Uid); {
	case isAdmitted && rights == 0, g.isExempt(header):
		return gofuse.OK
	case !isAdmitted:
		return gofuse.EACCES
	}
	attributes, err := g.fileSystem.GetAttributes(filesystem.NodeID(node))
	if err == nil && !access.AllowsRights(attributes.Inode, identifyUser(header, attributes.Inode), rights) {
		return gofuse.EACCES
	}
	return g.convertError(g.parseRequest(nil, header), err)
}

func (g accessGuard) Lookup(cancel <-chan struct{}, header *gofuse.InHeader, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checkRights(header, header.NodeId, 0); !status.Ok() {
		return status
	}
	return g.adapter.Lookup(cancel, header, name, out)
}

func (g accessGuard) Open(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	if status := g.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
		return status
	}
	var rights ntacl.Rights
	if in.Flags&unix.O_ACCMODE != unix.O_WRONLY {
		rights |= ntacl.ReadData
	}
	if convertOpenFlags(in.Flags).Write {
		if rights |= ntacl.WriteData; g.isSambaUser(&in.InHeader) {
			return g.openForSambaUser(cancel, in, out)
		}
	}
	if status := g.checkRights(&in.InHeader, in.NodeId, rights); !status.Ok() {
		return status
	}
	return g.adapter.Open(cancel, in, out)
}

func (g accessGuard) OpenDir(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.ReadData); !status.Ok() {
		return status
	}
	if status := g.prepareSambaDirectoryRemoval(cancel, &in.InHeader); !status.Ok() {
		return status
	}
	return g.adapter.OpenDir(cancel, in, out)
}

func (g accessGuard) Create(cancel <-chan struct{}, in *gofuse.CreateIn, name string, out *gofuse.CreateOut) gofuse.Status {
	if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Create(cancel, in, name, out)
}

func (g accessGuard) Mknod(cancel <-chan struct{}, in *gofuse.MknodIn, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Mknod(cancel, in, name, out)
}

func (g accessGuard) Symlink(cancel <-chan struct{}, header *gofuse.InHeader, target, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checkRights(header, header.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Symlink(cancel, header, target, name, out)
}

func (g accessGuard) Mkdir(cancel <-chan struct{}, in *gofuse.MkdirIn, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.AppendData); !status.Ok() {
		return status
	}
	return g.adapter.Mkdir(cancel, in, name, out)
}

func (g accessGuard) SetXAttr(cancel <-chan struct{}, in *gofuse.SetXAttrIn, name string, value []byte) gofuse.Status {
	if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	if namespace.IsStreamName(name) {
		if status := g.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
			return status
		}
	}
	if status := g.checkSambaStream(&in.InHeader, name, value); !status.Ok() {
		return status
	}
	return g.adapter.SetXAttr(cancel, in, name, value)
}

func (g accessGuard) RemoveXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	if status := g.checkRights(header, header.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.RemoveXAttr(cancel, header, name)
}

// SetAttr does not check a change through a handle, which was checked when it was opened.
func (g accessGuard) SetAttr(cancel <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	if _, hasHandle := in.GetFh(); !hasHandle {
		if status := g.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData|ntacl.WriteAttributes); !status.Ok() {
			return status
		}
		if in.Valid&gofuse.FATTR_SIZE != 0 {
			if status := g.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
				return status
			}
		}
	}
	// The kernel takes the owner from its cache, however old, if the call has resolved no name.
	if in.Valid&(gofuse.FATTR_MODE|gofuse.FATTR_UID|gofuse.FATTR_GID) != 0 && !g.isExempt(&in.InHeader) {
		if attributes, err := g.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId)); err == nil && isRevised(attributes) && attributes.Inode.GetUid() != in.Caller.Uid {
			return gofuse.EPERM
		}
	}
	if status := g.checkSambaOwner(cancel, in); !status.Ok() {
		return status
	}
	return g.adapter.SetAttr(cancel, in, out)
}

// GetXAttr guards named streams and the other attributes of users as contents. A name that another user's lookup
// has left in the kernel's cache lets anybody reach its node.
func (g accessGuard) GetXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string, destination []byte) (uint32, gofuse.Status) {
	var rights ntacl.Rights
	if strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, computedPrefix) {
		rights = ntacl.ReadData
	}
	if name != XattrAdminSocket { // the socket checks its own callers
		if status := g.checkRights(header, header.NodeId, rights); !status.Ok() {
			return 0, status
		}
	}
	if namespace.IsStreamName(name) {
		if status := g.checkCopyLimits(header, filesystem.NodeID(header.NodeId)); !status.Ok() {
			return 0, status
		}
	}
	if status := g.checkStreamRename(cancel, header, name); !status.Ok() {
		return 0, status
	}
	return g.adapter.GetXAttr(cancel, header, name, destination)
}

func (g accessGuard) ListXAttr(cancel <-chan struct{}, header *gofuse.InHeader, destination []byte) (uint32, gofuse.Status) {
	if status := g.checkRights(header, header.NodeId, 0); !status.Ok() {
		return 0, status
	}
	if !g.isSambaUser(header) {
		return g.adapter.ListXAttr(cancel, header, destination)
	}
	if status := g.removeOverwrittenStreams(cancel, header); !status.Ok() {
		return 0, status
	}
	byteCount, status := g.adapter.ListXAttr(cancel, header, destination)
	if status.Ok() {
		status = g.prepareSambaRemoval(cancel, header)
		g.smbd.FinishXattrListing(header.Pid)
	}
	return byteCount, status
}

func (g accessGuard) Readlink(cancel <-chan struct{}, header *gofuse.InHeader) ([]byte, gofuse.Status) {
	if status := g.checkRights(header, header.NodeId, 0); !status.Ok() {
		return nil, status
	}
	return g.adapter.Readlink(cancel, header)
}
