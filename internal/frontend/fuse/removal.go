package fuse

import (
	"errors"
	"slices"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

// The request to remove or rename a name does not say which file the kernel or Samba has checked. So the guard
// looks each name up and checks its file, and the FileSystem refuses the change if the name has another by then.

// opcodeRename2 is the only rename request that has flags.
const opcodeRename2 = 45

// removal is a request that takes files from their names.
type removal struct {
	accessGuard
	header *gofuse.InHeader
	origin request
	// checked has the files that the request may remove. Each has a reference, so that it keeps its revision.
	checked  []filesystem.Attributes
	isRename bool
	// needsExpiry is set if the kernel's entries of the names must not outlast the request.
	needsExpiry bool
}

func (g accessGuard) newRemoval(cancel <-chan struct{}, header *gofuse.InHeader) *removal {
	return &removal{accessGuard: g, header: header, origin: g.parseRequest(cancel, header)}
}

// checkName accepts an absent name. isSource is false for the destination of a rename.
func (r *removal) checkName(parent filesystem.NodeID, name string, isSource bool) (status gofuse.Status) {
	defer func() {
		if !status.Ok() && status != gofuse.Status(unix.ESTALE) {
			r.restarts.remove(r.origin.threadID) // the system call ends
		}
	}()
	if status := r.checkRights(r.header, uint64(parent), 0); !status.Ok() {
		return status
	}
	removed, err := r.fileSystem.Lookup(r.origin.caller, parent, name)
	if errors.Is(err, filesystem.ErrNotFound) {
		return gofuse.OK
	} else if err != nil {
		return r.convertError(r.origin, err)
	}
	r.checked = append(r.checked, removed)
	r.needsExpiry = r.needsExpiry || removed.Inode.GetName() != name // the kernel may also have it under the stored spelling
	if r.origin.isSamba && r.header.Uid == r.ownerUID && !r.authorizeSambaRetry(parent, removed.Inode) {
		return gofuse.EACCES
	}
	if r.isRename && isSource {
		if status := r.checkCopyLimits(r.header, removed.Node); !status.Ok() {
			return status
		}
	}
	isChecked := r.origin.isSamba && isSource
	if isChecked && removed.Inode.GetKind() != api.Kind_KIND_SYMLINK { // Samba opens a symlink's target
		if !r.smbd.HasOpened(r.origin.threadID, removed) {
			return r.convertError(r.origin, filesystem.ErrStale)
		}
		isChecked = r.smbd.HasChecked(r.origin.threadID, removed.Revision) // for a newer version the mount repeats the check
	}
	if r.header.Uid == r.ownerUID || isChecked && !r.isRename {
		return gofuse.OK
	}
	directory, err := r.fileSystem.GetAttributes(parent)
	switch {
	case err != nil:
		return r.convertError(r.origin, err)
	case isProtectedByStickyBit(directory.Inode, removed.Inode, r.header.Uid):
		return gofuse.EPERM
	case r.origin.isSamba && !r.allowsSambaRemoval(r.header, directory.Inode, removed.Inode, isChecked),
		!r.origin.isSamba && !access.AllowsRemoval(directory.Inode, removed.Inode, identifyUser(r.header, directory.Inode, removed.Inode)):
		return gofuse.EACCES
	}
	return gofuse.OK
}

// authorizeSambaRetry precedes a request that Samba makes as root. Samba repeats in this way a deletion that the mode of parent
// has denied, because a refusal at the close would not reach the program. It takes effect, as the user's, only if an ACL allows it.
func (r *removal) authorizeSambaRetry(parent filesystem.NodeID, removed *api.Inode) bool {
	directory, err := r.fileSystem.GetAttributes(parent)
	uid := r.smbd.FindAuthor(r.origin.threadID, 0)
	if err != nil || r.isRename || uid == 0 {
		return false
	}
	r.origin.caller.UID = uid
	token := r.samba.ListUserSIDs(uid, r.samba.ListUserGroups(uid))
	isGranted := func(inode *api.Inode, rights ntacl.Rights) bool {
		return access.HasACL(inode) && ntacl.Parse(access.GetACL(inode)).AllowsToken(token, rights)
	}
	return isGranted(removed, ntacl.Delete) || isGranted(directory.Inode, ntacl.DeleteChild)
}

func isProtectedByStickyBit(directory, file *api.Inode, uid uint32) bool {
	return directory.GetMode()&unix.S_ISVTX != 0 && uid != directory.GetUid() && uid != file.GetUid()
}

// apply runs change on the checked files.
func (r *removal) apply(change func(filesystem.Caller) error) gofuse.Status {
	r.origin.caller.IsChecked = func(revision filesystem.Revision) bool {
		return slices.ContainsFunc(r.checked, func(file filesystem.Attributes) bool { return file.Revision == revision })
	}
	err := r.changeNames(r.origin, func(origin request) error {
		if origin.isSamba {
			defer smbd.LimitRemovalWait(origin.threadID, &origin.caller)()
		}
		return change(origin.caller)
	})
	if r.needsExpiry {
		// An invalidation would need the directory's lock, which this request holds.
		time.Sleep(2 * filesystem.CacheLifetime)
	}
	return r.convertError(r.origin, err)
}

func omitACL(inode *api.Inode) *api.Inode {
	return &api.Inode{Uid: inode.GetUid(), Gid: inode.GetGid(), Mode: inode.GetMode()}
}

func (r *removal) releaseNodes() {
	for _, file := range r.checked {
		r.fileSystem.Forget(file.Node, 1)
	}
}

// prepareSambaRemoval follows a listing of extended attributes. If Samba is opening the file with the right to delete it,
// the lease of its name is taken now and kept, because a refusal at the close would not reach the program.
func (g accessGuard) prepareSambaRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	origin := g.parseRequest(cancel, header)
	origin.caller.Client, origin.caller.Symlinks = g.clients.identifyThread(origin.threadID), g.symlinks.listRecent(origin.threadID)
	file, err := g.fileSystem.GetAttributes(origin.node)
	if err != nil || file.Inode.GetKind() != api.Kind_KIND_FILE || !g.smbd.IsOpeningForDeletion(origin.threadID, file, func(inodeNumber uint64) (int, bool) {
		return g.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber)
	}) {
		return gofuse.OK
	}
	directory, err := g.fileSystem.GetAttributes(file.Parent)
	if err != nil || !g.allowsSambaRemoval(header, directory.Inode, file.Inode, true) {
		return gofuse.OK // Samba refuses the open
	}
	// Samba does not repeat the deletion as root if another handle closes last. restrictDeletion covers the files without an ACL.
	if access.HasACL(file.Inode) {
		user := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}
		if !access.Allows(omitACL(directory.Inode), user, access.Write) || isProtectedByStickyBit(directory.Inode, file.Inode, user.UID) {
			return gofuse.EACCES
		}
	}
	return g.reserveForDeletion(origin, file)
}

// prepareSambaDirectoryRemoval precedes the open of a directory. Samba lists a directory before it accepts its deletion,
// and that is the last request whose refusal reaches the program.
func (g accessGuard) prepareSambaDirectoryRemoval(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	if !g.isSambaUser(header) {
		return gofuse.OK
	}
	origin := g.parseRequest(cancel, header)
	origin.caller.Client = g.clients.identifyThread(origin.threadID)
	directory, err := g.fileSystem.GetAttributes(origin.node)
	inodeNumber := filesystem.ComputeInodeNumber(directory.Inode.GetFileId(), directory.Generation)
	if err != nil || directory.Parent == 0 || !g.breaker.MayRequestDeletion(origin.caller.Client, origin.threadID, inodeNumber) {
		return gofuse.OK
	}
	// A request through a handle resolves no path. Another open, or a search for a name, has a further descriptor by now.
	if handleCount, _ := g.breaker.CountHandles(origin.caller.Client, origin.threadID, inodeNumber); procinfo.CountInodeDescriptors(origin.threadID, inodeNumber) != handleCount {
		return gofuse.OK
	}
	g.breaker.RecordDirectoryListing(origin.caller.Client, origin.threadID, inodeNumber)
	return g.reserveForDeletion(origin, directory)
}

// trackDirectoryReply precedes Samba's read of DOS attributes. Its other threads make those of a listing.
func (a *adapter) trackDirectoryReply(origin request) {
	directory, err := a.fileSystem.GetAttributes(origin.node)
	if err != nil || !namespace.IsDirectory(directory.Inode) {
		return
	}
	if client := a.clients.identifyThread(origin.threadID); a.clients.getProcessID(origin.threadID) == origin.threadID {
		a.breaker.RecordDirectoryReply(client, origin.threadID, filesystem.ComputeInodeNumber(directory.Inode.GetFileId(), directory.Generation))
	}
}

// reserveForDeletion fails only if another office or an outage would make the deletion fail.
func (g accessGuard) reserveForDeletion(origin request, file filesystem.Attributes) gofuse.Status {
	defer smbd.LimitRemovalWait(origin.threadID, &origin.caller)()
	err := g.announceDeletion(origin.caller, file)
	if _, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, filesystem.ErrPending) {
		return g.convertError(origin, err)
	}
	return gofuse.OK
}

// announceDeletion keeps file from other offices for as long as Samba may delete it.
func (g accessGuard) announceDeletion(caller filesystem.Caller, file filesystem.Attributes) error {
	caller.IsDryRun, caller.IsDeletionPending = true, g.breaker.IsDeletionPending
	if namespace.IsDirectory(file.Inode) { // programs keep a directory open with all rights while others work in it
		caller.IsDeletionPending = g.breaker.IsDeletionAccepted
	}
	return g.fileSystem.Unlink(caller, file.Parent, file.Inode.GetName())
}

// Flush passes the lease of a write handle on to a deletion that waits for the close of another handle. Samba lists no streams
// for a handle that creates its file.
func (g accessGuard) Flush(cancel <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	status := g.adapter.Flush(cancel, in)
	if closed := g.files.get(in.Fh); closed.isWritable && closed.cached != nil && closed.samba.IsOwnedBy(in.Pid) {
		origin := g.parseRequest(cancel, &in.InHeader)
		file, err := g.fileSystem.GetAttributes(origin.node)
		if err == nil && g.breaker.IsDeletionPending(filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)) {
			origin.caller.IsNonblocking = true
			_ = g.announceDeletion(origin.caller, file) // fails only if the handle has lost the lease
		}
	}
	return status
}

func (g accessGuard) removeName(
	cancel <-chan struct{}, header *gofuse.InHeader, name string, remove func(filesystem.Caller, filesystem.NodeID, string) error,
) gofuse.Status {
	removal, parent := g.newRemoval(cancel, header), filesystem.NodeID(header.NodeId)
	defer removal.releaseNodes()
	if status := removal.checkName(parent, name, true); !status.Ok() {
		return status
	}
	return removal.apply(func(caller filesystem.Caller) error { return remove(caller, parent, name) })
}

func (g accessGuard) Unlink(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return g.removeName(cancel, header, name, g.fileSystem.Unlink)
}

func (g accessGuard) Rmdir(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return g.removeName(cancel, header, name, g.fileSystem.RemoveDirectory)
}

func (g accessGuard) Rename(cancel <-chan struct{}, in *gofuse.RenameIn, name, newName string) (status gofuse.Status) {
	var flags uint32
	if in.Opcode == opcodeRename2 {
		flags = in.Flags
	}
	if flags&^unix.RENAME_NOREPLACE != 0 {
		return gofuse.EINVAL
	}
	removal, parent, newParent := g.newRemoval(cancel, &in.InHeader), filesystem.NodeID(in.NodeId), filesystem.NodeID(in.Newdir)
	defer removal.releaseNodes()
	removal.isRename = true
	noReplace, threadID := flags != 0, in.Pid
	if removal.origin.isSamba {
		noReplace = noReplace || g.smbd.ExpectsAbsence(threadID, smbd.OpenTarget{Node: newParent, Name: newName})
		defer func() {
			if status != gofuse.Status(unix.ESTALE) { // the kernel repeats the request after that
				g.smbd.ForgetMiss(threadID)
			}
		}()
	}
	if status = g.checkRights(&in.InHeader, in.Newdir, ntacl.WriteData); status.Ok() {
		status = removal.checkName(parent, name, true)
	}
	if changesCase := newParent == parent && namespace.FoldName(name) == namespace.FoldName(newName); status.Ok() && !changesCase && !noReplace {
		status = removal.checkName(newParent, newName, false)
	}
	if !status.Ok() {
		return status
	}
	if len(removal.checked) > 0 && len(g.localWriters.list(removal.checked[0].Node)) > 0 {
		g.connection.WriteBackPages(uint64(removal.checked[0].Node)) // the rename saves the file, and a mapping may have its bytes
	}
	if len(removal.checked) > 0 {
		moved := removal.checked[0]
		inodeNumber := filesystem.ComputeInodeNumber(moved.Inode.GetFileId(), moved.Generation)
		if removal.origin.isSamba {
			g.breaker.RecordAttributeChange(g.clients.identifyThread(threadID), moved)
		}
		isLeased := g.breaker.PrepareRename(threadID, removal.origin.isSamba, clientcache.NewName(parent, name), inodeNumber)
		removal.needsExpiry = removal.needsExpiry || isLeased || g.breaker.NeedsLookups(newParent, newName, 0)
	}
	return removal.apply(func(caller filesystem.Caller) error {
		return g.fileSystem.Rename(caller, parent, name, newParent, newName, noReplace)
	})
}
