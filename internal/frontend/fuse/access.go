package fuse

import (
	"os"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/smbd"
)

// accessGuard applies Windows ACLs to local programs, after the kernel has checked the mode. Samba checks
// its own clients, apart from the cases in sambaaccess.go, and gives their files modes that admit everybody.
type accessGuard struct {
	gofuse.RawFileSystem // adapter, for the requests that need no check

	adapter    *adapter
	fileSystem filesystem.FileSystem
	samba      Samba // nil if the mount is not exported
	smbd       *smbd.Observer
	requests   *requestParser
	errnos     *errorConverter
	files      *fileTable
	rights     *sambaRights
	checker    *accessChecker
	remover    *nameRemover
	deletions  *deletionTracker
}

func newAccessGuard(a *adapter, config Config) *accessGuard {
	checker := &accessChecker{
		fileSystem: a.fileSystem, requests: a.requests, errnos: a.errnos, rights: a.rights, ownerUID: uint32(os.Geteuid()), admitsUser: config.AdmitsUser,
	}
	remover := &nameRemover{
		fileSystem: a.fileSystem, connection: a.connection, requests: a.requests, errnos: a.errnos, restarts: a.restarts,
		files: a.files, checker: checker, rights: a.rights, smbd: a.smbd, breaker: a.breaker,
	}
	return &accessGuard{
		RawFileSystem: a, adapter: a, fileSystem: a.fileSystem, samba: config.Samba, smbd: a.smbd, requests: a.requests,
		errnos: a.errnos, files: a.files, rights: a.rights, checker: checker, remover: remover, deletions: newDeletionTracker(remover),
	}
}

func (g *accessGuard) Lookup(cancel <-chan struct{}, header *gofuse.InHeader, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checker.checkRights(header, header.NodeId, 0); !status.Ok() {
		return status
	}
	return g.adapter.Lookup(cancel, header, name, out)
}

func (g *accessGuard) GetAttr(cancel <-chan struct{}, in *gofuse.GetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	status := g.adapter.GetAttr(cancel, in, out)
	if status.Ok() && out.IsDir() && g.checker.isSambaUser(&in.InHeader) {
		return g.deletions.finishSambaDeletion(cancel, &in.InHeader, out)
	}
	return status
}

func (g *accessGuard) Open(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	if status := g.checker.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
		return status
	}
	var rights ntacl.Rights
	if in.Flags&unix.O_ACCMODE != unix.O_WRONLY {
		rights |= ntacl.ReadData
	}
	if convertOpenFlags(in.Flags).Write {
		if rights |= ntacl.WriteData; g.checker.isSambaUser(&in.InHeader) {
			return g.openForSambaUser(cancel, in, out)
		}
	}
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, rights); !status.Ok() {
		return status
	}
	return g.adapter.Open(cancel, in, out)
}

func (g *accessGuard) OpenDir(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.ReadData); !status.Ok() {
		return status
	}
	if g.checker.isSambaUser(&in.InHeader) {
		if status := g.deletions.prepareSambaDirectoryRemoval(cancel, &in.InHeader); !status.Ok() {
			return status
		}
	}
	return g.adapter.OpenDir(cancel, in, out)
}

func (g *accessGuard) Create(cancel <-chan struct{}, in *gofuse.CreateIn, name string, out *gofuse.CreateOut) gofuse.Status {
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Create(cancel, in, name, out)
}

func (g *accessGuard) Mknod(cancel <-chan struct{}, in *gofuse.MknodIn, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Mknod(cancel, in, name, out)
}

func (g *accessGuard) Symlink(cancel <-chan struct{}, header *gofuse.InHeader, target, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checker.checkRights(header, header.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.Symlink(cancel, header, target, name, out)
}

func (g *accessGuard) Mkdir(cancel <-chan struct{}, in *gofuse.MkdirIn, name string, out *gofuse.EntryOut) gofuse.Status {
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.AppendData); !status.Ok() {
		return status
	}
	return g.adapter.Mkdir(cancel, in, name, out)
}

func (g *accessGuard) SetXAttr(cancel <-chan struct{}, in *gofuse.SetXAttrIn, name string, value []byte) gofuse.Status {
	if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	if namespace.IsStreamName(name) {
		if status := g.checker.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
			return status
		}
	}
	if status := g.checker.checkSambaStream(&in.InHeader, name, value); !status.Ok() {
		return status
	}
	return g.adapter.SetXAttr(cancel, in, name, value)
}

func (g *accessGuard) RemoveXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	if status := g.checker.checkRights(header, header.NodeId, ntacl.WriteData); !status.Ok() {
		return status
	}
	return g.adapter.RemoveXAttr(cancel, header, name)
}

// SetAttr does not check a change through a handle, which was checked when it was opened.
func (g *accessGuard) SetAttr(cancel <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	if _, hasHandle := in.GetFh(); !hasHandle {
		if status := g.checker.checkRights(&in.InHeader, in.NodeId, ntacl.WriteData|ntacl.WriteAttributes); !status.Ok() {
			return status
		}
		if in.Valid&gofuse.FATTR_SIZE != 0 {
			if status := g.checker.checkCopyLimits(&in.InHeader, filesystem.NodeID(in.NodeId)); !status.Ok() {
				return status
			}
		}
	}
	// The kernel takes the owner from its cache, however old, if the call has resolved no name.
	if in.Valid&(gofuse.FATTR_MODE|gofuse.FATTR_UID|gofuse.FATTR_GID) != 0 && !g.checker.isExempt(&in.InHeader) {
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
func (g *accessGuard) GetXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string, destination []byte) (uint32, gofuse.Status) {
	var rights ntacl.Rights
	if strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, computedPrefix) {
		rights = ntacl.ReadData
	}
	if name != XattrAdminSocket { // the socket checks its own callers
		if status := g.checker.checkRights(header, header.NodeId, rights); !status.Ok() {
			return 0, status
		}
	}
	if namespace.IsStreamName(name) {
		if status := g.checker.checkCopyLimits(header, filesystem.NodeID(header.NodeId)); !status.Ok() {
			return 0, status
		}
	}
	if status := g.checkStreamRename(cancel, header, name); !status.Ok() {
		return 0, status
	}
	if strings.HasPrefix(name, streamPrefix) && g.checker.isSambaUser(header) {
		if status := g.deletions.prepareSambaStreamRemoval(cancel, header, name); !status.Ok() {
			return 0, status
		}
	}
	return g.adapter.GetXAttr(cancel, header, name, destination)
}

func (g *accessGuard) ListXAttr(cancel <-chan struct{}, header *gofuse.InHeader, destination []byte) (uint32, gofuse.Status) {
	if status := g.checker.checkRights(header, header.NodeId, 0); !status.Ok() {
		return 0, status
	}
	if !g.checker.isSambaUser(header) {
		return g.adapter.ListXAttr(cancel, header, destination)
	}
	if status := g.adapter.removeOverwrittenStreams(cancel, header); !status.Ok() {
		return 0, status
	}
	byteCount, status := g.adapter.ListXAttr(cancel, header, destination)
	if status.Ok() {
		status = g.deletions.prepareSambaRemoval(cancel, header)
		g.smbd.FinishXattrListing(header.Pid)
	}
	return byteCount, status
}

func (g *accessGuard) Readlink(cancel <-chan struct{}, header *gofuse.InHeader) ([]byte, gofuse.Status) {
	if status := g.checker.checkRights(header, header.NodeId, 0); !status.Ok() {
		return nil, status
	}
	return g.adapter.Readlink(cancel, header)
}

func (g *accessGuard) Flush(cancel <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	status := g.adapter.Flush(cancel, in)
	if closed := g.files.get(in.Fh); closed.isWritable && closed.cached != nil && closed.samba.IsOwnedBy(in.Pid) {
		g.deletions.passLeaseOn(g.requests.parseRequest(cancel, &in.InHeader))
	}
	return status
}

func (g *accessGuard) Unlink(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return g.remover.removeName(cancel, header, name, g.fileSystem.Unlink)
}

func (g *accessGuard) Rmdir(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return g.remover.removeName(cancel, header, name, g.fileSystem.RemoveDirectory)
}

func (g *accessGuard) Rename(cancel <-chan struct{}, in *gofuse.RenameIn, name, newName string) gofuse.Status {
	return g.remover.renameName(cancel, in, name, newName)
}
