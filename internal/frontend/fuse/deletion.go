package fuse

import (
	"errors"
	"slices"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

const maxDeletionParents = 4096

// deletionTracker makes each deletion take effect that Samba accepts. Samba carries it out at the file's last close, whose error no program sees.
type deletionTracker struct {
	fileSystem filesystem.FileSystem
	requests   *requestParser
	errnos     *errorConverter
	rights     *sambaRights
	smbd       *smbd.Observer
	breaker    *clientcache.Breaker
	remover    *nameRemover

	parents *lru.Cache[filesystem.NodeID, struct{}] // of the names that Samba has opened for a deletion
}

func newDeletionTracker(remover *nameRemover) *deletionTracker {
	parents, _ := lru.New[filesystem.NodeID, struct{}](maxDeletionParents) // fails only for a size below 1
	return &deletionTracker{
		fileSystem: remover.fileSystem, requests: remover.requests, errnos: remover.errnos, rights: remover.rights,
		smbd: remover.smbd, breaker: remover.breaker, remover: remover, parents: parents,
	}
}

// prepareSambaRemoval follows a listing of extended attributes. If Samba is opening the file with the right to delete it,
// the lease of its name is taken now and kept, because a refusal at the close would not reach the program.
func (d *deletionTracker) prepareSambaRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	origin := d.requests.parseRequest(cancel, header)
	origin.caller.Client, origin.caller.Symlinks = d.requests.clients.identifyThread(origin.threadID), d.requests.symlinks.listRecent(origin.threadID)
	file, err := d.fileSystem.GetAttributes(origin.node)
	if err != nil || file.Inode.GetKind() != api.Kind_KIND_FILE || !d.smbd.IsOpeningForDeletion(origin.threadID, file, func(inodeNumber uint64) (int, bool) {
		handleCount, isKnown := d.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber)
		return handleCount, isKnown && (handleCount == 0 || !d.breaker.IsDeletionAccepted(inodeNumber)) // Samba then refuses every open
	}) {
		return gofuse.OK
	}
	directory, err := d.fileSystem.GetAttributes(file.Parent)
	if err != nil || !d.rights.allowsSambaRemoval(header, directory.Inode, file.Inode, true) {
		return gofuse.OK // Samba refuses the open
	}
	if access.HasACL(file.Inode) && !isRemovableByMode(header, directory.Inode, file.Inode) { // restrictDeletion covers the other files
		return gofuse.EACCES
	}
	return d.reserveForDeletion(origin, file)
}

// prepareSambaDirectoryRemoval precedes the open of a directory for one of Samba's users. Samba lists a directory before it accepts its deletion,
// and that is the last request whose refusal reaches the program.
func (d *deletionTracker) prepareSambaDirectoryRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	origin := d.requests.parseRequest(cancel, header)
	origin.caller.Client = d.requests.clients.identifyThread(origin.threadID)
	directory, err := d.fileSystem.GetAttributes(origin.node)
	inodeNumber := filesystem.ComputeInodeNumber(directory.Inode.GetFileId(), directory.Generation)
	if err != nil || directory.Parent == 0 || !d.breaker.MayRequestDeletion(origin.caller.Client, origin.threadID, inodeNumber) {
		return gofuse.OK
	}
	// A request through a handle resolves no path. Another open, or a search for a name, has a further descriptor by now.
	handleCount, _ := d.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber)
	if procinfo.CountInodeDescriptors(origin.threadID, inodeNumber) != handleCount {
		return gofuse.OK
	}
	d.breaker.RecordDirectoryListing(origin.caller.Client, origin.threadID, inodeNumber, handleCount)
	return d.reserveForDeletion(origin, directory)
}

// prepareSambaStreamRemoval precedes a read of the named stream in the extended attribute name. Samba lists nothing when it opens a stream with
// the right to delete it. But it reads the stream's size before it accepts the deletion, and that is the last request whose refusal reaches the program.
func (d *deletionTracker) prepareSambaStreamRemoval(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	origin := d.requests.parseRequest(cancel, header)
	file, err := d.fileSystem.GetAttributes(origin.node)
	if err != nil || findXattr(file.Inode, name) == nil {
		return gofuse.OK
	}
	origin.caller.Client = d.requests.clients.identifyThread(origin.threadID)
	streamInode := d.requests.samba.ComputeStreamInode(filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation), name)
	if !d.breaker.MayRequestDeletion(origin.caller.Client, origin.threadID, streamInode) {
		return gofuse.OK
	} else if !namespace.IsDirectory(file.Inode) {
		return d.reserveForDeletion(origin, file)
	}
	defer smbd.LimitChangeWait(origin.threadID, &origin.caller)()
	origin.caller.IsDryRun = true
	return d.convertRefusal(origin, d.fileSystem.RemoveXattr(origin.caller, file.Node, name))
}

// reserveForDeletion fails only if another office or an outage would make the deletion fail.
func (d *deletionTracker) reserveForDeletion(origin request, file filesystem.Attributes) gofuse.Status {
	d.parents.Add(file.Parent, struct{}{})
	defer smbd.LimitChangeWait(origin.threadID, &origin.caller)()
	return d.convertRefusal(origin, d.announceDeletion(origin.caller, file))
}

// convertRefusal ignores the result of a dry run unless another office or an outage has caused it.
func (d *deletionTracker) convertRefusal(origin request, err error) gofuse.Status {
	if _, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, filesystem.ErrPending) {
		return d.errnos.convertError(origin, err)
	}
	return gofuse.OK
}

// announceDeletion keeps file from other offices for as long as Samba may delete it or one of its named streams.
func (d *deletionTracker) announceDeletion(caller filesystem.Caller, file filesystem.Attributes) error {
	caller.IsDryRun, caller.IsDeletionPending = true, func(inodeNumber uint64) bool {
		return d.breaker.IsDeletionPending(inodeNumber) || slices.ContainsFunc(file.Inode.GetXattrs(), func(xattr *api.Xattr) bool {
			return strings.HasPrefix(xattr.GetName(), streamPrefix) && d.breaker.IsDeletionPending(d.requests.samba.ComputeStreamInode(inodeNumber, xattr.GetName()))
		})
	}
	if namespace.IsDirectory(file.Inode) { // programs keep a directory open with all rights while others work in it
		caller.IsDeletionPending = d.breaker.IsDeletionAccepted
	}
	return d.fileSystem.Unlink(caller, file.Parent, file.Inode.GetName())
}

// passLeaseOn follows Samba's close of a write handle, whose lease a deletion may need that waits for the close of another handle.
// Samba lists no streams for a handle that creates its file.
func (d *deletionTracker) passLeaseOn(origin request) {
	file, err := d.fileSystem.GetAttributes(origin.node)
	if err == nil && d.breaker.IsDeletionPending(filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)) {
		origin.caller.IsNonblocking = true
		_ = d.announceDeletion(origin.caller, file) // fails only if the handle has lost the lease
	}
}

// finishSambaDeletion follows a GETATTR by one of Samba's users, with the reply out. If a directory's mode denies a deletion,
// the kernel refreshes that mode and then refuses it without an UNLINK. Samba repeats it as root only at the close of the handle
// that has asked for it. For any other handle the name is deleted here, before the close is answered.
func (d *deletionTracker) finishSambaDeletion(cancel <-chan struct{}, header *gofuse.InHeader, out *gofuse.AttrOut) gofuse.Status {
	const allWriteBits = 0o222
	parent := filesystem.NodeID(header.NodeId)
	if out.Mode&(unix.S_ISVTX|allWriteBits) == allWriteBits || !d.parents.Contains(parent) {
		return gofuse.OK
	}
	name := procinfo.ReadUnlinkedPath(header.Pid)
	if name == "" || strings.Contains(name, "/") { // with one component, the kernel examines only its directory and its file
		return gofuse.OK
	}
	removal := d.remover.newRemoval(cancel, header)
	defer removal.releaseNodes()
	caller := &removal.origin.caller
	caller.Client = d.requests.clients.identifyThread(header.Pid)
	removed, err := d.fileSystem.Lookup(*caller, parent, name)
	if err != nil {
		return gofuse.OK
	}
	defer d.fileSystem.Forget(removed.Node, 1)
	directory, err := d.fileSystem.GetAttributes(parent)
	if err != nil || isRemovableByMode(header, directory.Inode, removed.Inode) || !d.rights.overridesMode(header.Uid, directory.Inode, removed.Inode) ||
		d.breaker.MayCloseDeletingHandle(caller.Client, header.Pid, header.Uid, filesystem.ComputeInodeNumber(removed.Inode.GetFileId(), removed.Generation)) {
		return gofuse.OK
	}
	if status := removal.checkName(parent, name, true); !status.Ok() || len(removal.checked) == 0 || removal.checked[0].Revision != removed.Revision {
		return status
	}
	remove := d.fileSystem.Unlink
	if namespace.IsDirectory(removed.Inode) {
		remove = d.fileSystem.RemoveDirectory
	}
	removal.needsExpiry = true
	out.SetTimeout(0)
	return removal.apply(func(caller filesystem.Caller) error { return remove(caller, parent, name) })
}
