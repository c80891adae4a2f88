package fuse

import (
	"errors"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

// deletionReserver takes the lease of a name before Samba accepts its deletion.
type deletionReserver struct {
	fileSystem filesystem.FileSystem
	requests   *requestParser
	errnos     *errorConverter
	rights     *sambaRights
	smbd       *smbd.Observer
	breaker    *clientcache.Breaker
}

// prepareSambaRemoval follows a listing of extended attributes. If Samba is opening the file with the right to delete it,
// the lease of its name is taken now and kept, because a refusal at the close would not reach the program.
func (d *deletionReserver) prepareSambaRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	origin := d.requests.parseRequest(cancel, header)
	origin.caller.Client, origin.caller.Symlinks = d.requests.clients.identifyThread(origin.threadID), d.requests.symlinks.listRecent(origin.threadID)
	file, err := d.fileSystem.GetAttributes(origin.node)
	if err != nil || file.Inode.GetKind() != api.Kind_KIND_FILE || !d.smbd.IsOpeningForDeletion(origin.threadID, file, func(inodeNumber uint64) (int, bool) {
		return d.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber)
	}) {
		return gofuse.OK
	}
	directory, err := d.fileSystem.GetAttributes(file.Parent)
	if err != nil || !d.rights.allowsSambaRemoval(header, directory.Inode, file.Inode, true) {
		return gofuse.OK // Samba refuses the open
	}
	// Samba does not repeat the deletion as root if another handle closes last. restrictDeletion covers the files without an ACL.
	if access.HasACL(file.Inode) {
		user := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}
		if !access.Allows(omitACL(directory.Inode), user, access.Write) || isProtectedByStickyBit(directory.Inode, file.Inode, user.UID) {
			return gofuse.EACCES
		}
	}
	return d.reserveForDeletion(origin, file)
}

// prepareSambaDirectoryRemoval precedes the open of a directory for one of Samba's users. Samba lists a directory before it accepts its deletion,
// and that is the last request whose refusal reaches the program.
func (d *deletionReserver) prepareSambaDirectoryRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	origin := d.requests.parseRequest(cancel, header)
	origin.caller.Client = d.requests.clients.identifyThread(origin.threadID)
	directory, err := d.fileSystem.GetAttributes(origin.node)
	inodeNumber := filesystem.ComputeInodeNumber(directory.Inode.GetFileId(), directory.Generation)
	if err != nil || directory.Parent == 0 || !d.breaker.MayRequestDeletion(origin.caller.Client, origin.threadID, inodeNumber) {
		return gofuse.OK
	}
	// A request through a handle resolves no path. Another open, or a search for a name, has a further descriptor by now.
	if handleCount, _ := d.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber); procinfo.CountInodeDescriptors(origin.threadID, inodeNumber) != handleCount {
		return gofuse.OK
	}
	d.breaker.RecordDirectoryListing(origin.caller.Client, origin.threadID, inodeNumber)
	return d.reserveForDeletion(origin, directory)
}

// reserveForDeletion fails only if another office or an outage would make the deletion fail.
func (d *deletionReserver) reserveForDeletion(origin request, file filesystem.Attributes) gofuse.Status {
	defer smbd.LimitChangeWait(origin.threadID, &origin.caller)()
	err := d.announceDeletion(origin.caller, file)
	if _, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, filesystem.ErrPending) {
		return d.errnos.convertError(origin, err)
	}
	return gofuse.OK
}

// announceDeletion keeps file from other offices for as long as Samba may delete it.
func (d *deletionReserver) announceDeletion(caller filesystem.Caller, file filesystem.Attributes) error {
	caller.IsDryRun, caller.IsDeletionPending = true, d.breaker.IsDeletionPending
	if namespace.IsDirectory(file.Inode) { // programs keep a directory open with all rights while others work in it
		caller.IsDeletionPending = d.breaker.IsDeletionAccepted
	}
	return d.fileSystem.Unlink(caller, file.Parent, file.Inode.GetName())
}

// passLeaseOn follows Samba's close of a write handle, whose lease a deletion may need that waits for the close of another handle.
// Samba lists no streams for a handle that creates its file.
func (d *deletionReserver) passLeaseOn(origin request) {
	file, err := d.fileSystem.GetAttributes(origin.node)
	if err == nil && d.breaker.IsDeletionPending(filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)) {
		origin.caller.IsNonblocking = true
		_ = d.announceDeletion(origin.caller, file) // fails only if the handle has lost the lease
	}
}
