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
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

// The request to remove or rename a name does not say which file the kernel or Samba has checked. So the mount
// looks each name up and checks its file, and the FileSystem refuses the change if the name has another by then.

// opcodeRename2 is the only rename request that has flags.
const opcodeRename2 = 45

// nameRemover serves the requests that take files from their names.
type nameRemover struct {
	fileSystem filesystem.FileSystem
	connection *device.Connection
	requests   *requestParser
	errnos     *errorConverter
	restarts   *restartManager
	files      *fileTable
	checker    *accessChecker
	rights     *sambaRights
	smbd       *smbd.Observer
	breaker    *clientcache.Breaker
}

// removal is one such request.
type removal struct {
	*nameRemover
	header *gofuse.InHeader
	origin request
	// checked has the files that the request may remove. Each has a reference, so that it keeps its revision.
	checked  []filesystem.Attributes
	isRename bool
	// needsExpiry is set if the kernel's entries of the names must not outlast the request.
	needsExpiry bool
}

func (n *nameRemover) newRemoval(cancel <-chan struct{}, header *gofuse.InHeader) *removal {
	return &removal{nameRemover: n, header: header, origin: n.requests.parseRequest(cancel, header)}
}

// checkName accepts an absent name. isSource is false for the destination of a rename.
func (r *removal) checkName(parent filesystem.NodeID, name string, isSource bool) (status gofuse.Status) {
	defer func() {
		if !status.Ok() && status != gofuse.Status(unix.ESTALE) {
			r.restarts.remove(r.origin.threadID) // the system call ends
		}
	}()
	if status := r.checker.checkRights(r.header, uint64(parent), 0); !status.Ok() {
		return status
	}
	removed, err := r.fileSystem.Lookup(r.origin.caller, parent, name)
	if errors.Is(err, filesystem.ErrNotFound) {
		return gofuse.OK
	} else if err != nil {
		return r.errnos.convertError(r.origin, err)
	}
	r.checked = append(r.checked, removed)
	r.needsExpiry = r.needsExpiry || removed.Inode.GetName() != name // the kernel may also have it under the stored spelling
	if r.origin.isSamba && r.header.Uid == r.checker.ownerUID && !r.authorizeSambaRetry(parent, removed.Inode) {
		return gofuse.EACCES
	}
	if r.isRename && isSource {
		if status := r.checker.checkCopyLimits(r.header, removed.Node); !status.Ok() {
			return status
		}
	}
	isChecked := r.origin.isSamba && isSource
	if isChecked && removed.Inode.GetKind() != api.Kind_KIND_SYMLINK { // Samba opens a symlink's target
		if !r.smbd.HasOpened(r.origin.threadID, removed) && !r.finishesDeletion(removed) {
			return r.errnos.convertError(r.origin, filesystem.ErrStale)
		}
		isChecked = r.smbd.HasChecked(r.origin.threadID, removed.Revision) // for a newer version the mount repeats the check
	}
	if r.header.Uid == r.checker.ownerUID || isChecked && !r.isRename {
		return gofuse.OK
	}
	directory, err := r.fileSystem.GetAttributes(parent)
	switch {
	case err != nil:
		return r.errnos.convertError(r.origin, err)
	case isProtectedByStickyBit(directory.Inode, removed.Inode, r.header.Uid):
		return gofuse.EPERM
	case r.origin.isSamba && !r.rights.allowsSambaRemoval(r.header, directory.Inode, removed.Inode, isChecked),
		!r.origin.isSamba && !access.AllowsRemoval(directory.Inode, removed.Inode, identifyUser(r.header, directory.Inode, removed.Inode)):
		return gofuse.EACCES
	}
	return gofuse.OK
}

// finishesDeletion reports whether Samba has accepted the deletion of this very file. It carries that out at the last close,
// also of a handle that may at most read the attributes, for which it has checked nothing.
func (r *removal) finishesDeletion(file filesystem.Attributes) bool {
	return !r.isRename && r.breaker.IsDeletionAccepted(filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation))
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
	return r.rights.overridesMode(uid, directory.Inode, removed)
}

func isProtectedByStickyBit(directory, file *api.Inode, uid uint32) bool {
	return directory.GetMode()&unix.S_ISVTX != 0 && uid != directory.GetUid() && uid != file.GetUid()
}

// isRemovableByMode is the kernel's check of the deletion of file from directory.
func isRemovableByMode(header *gofuse.InHeader, directory, file *api.Inode) bool {
	user := access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}
	return access.Allows(omitACL(directory), user, access.Write) && !isProtectedByStickyBit(directory, file, user.UID)
}

// apply runs change on the checked files.
func (r *removal) apply(change func(filesystem.Caller) error) gofuse.Status {
	r.origin.caller.IsChecked = func(revision filesystem.Revision) bool {
		return slices.ContainsFunc(r.checked, func(file filesystem.Attributes) bool { return file.Revision == revision })
	}
	err := r.restarts.changeNames(r.origin, func(origin request) error {
		if origin.isSamba {
			defer smbd.LimitChangeWait(origin.threadID, &origin.caller)()
		}
		return change(origin.caller)
	})
	if r.needsExpiry {
		// An invalidation would need the directory's lock, which this request holds.
		time.Sleep(2 * filesystem.CacheLifetime)
	}
	return r.errnos.convertError(r.origin, err)
}

func omitACL(inode *api.Inode) *api.Inode {
	return &api.Inode{Uid: inode.GetUid(), Gid: inode.GetGid(), Mode: inode.GetMode()}
}

func (r *removal) releaseNodes() {
	for _, file := range r.checked {
		r.fileSystem.Forget(file.Node, 1)
	}
}

func (n *nameRemover) removeName(
	cancel <-chan struct{}, header *gofuse.InHeader, name string, remove func(filesystem.Caller, filesystem.NodeID, string) error,
) gofuse.Status {
	removal, parent := n.newRemoval(cancel, header), filesystem.NodeID(header.NodeId)
	defer removal.releaseNodes()
	if status := removal.checkName(parent, name, true); !status.Ok() {
		return status
	}
	return removal.apply(func(caller filesystem.Caller) error { return remove(caller, parent, name) })
}

func (n *nameRemover) renameName(cancel <-chan struct{}, in *gofuse.RenameIn, name, newName string) (status gofuse.Status) {
	var flags uint32
	if in.Opcode == opcodeRename2 {
		flags = in.Flags
	}
	if flags&^unix.RENAME_NOREPLACE != 0 {
		return gofuse.EINVAL
	}
	removal, parent, newParent := n.newRemoval(cancel, &in.InHeader), filesystem.NodeID(in.NodeId), filesystem.NodeID(in.Newdir)
	defer removal.releaseNodes()
	removal.isRename = true
	noReplace, threadID := flags != 0, in.Pid
	if removal.origin.isSamba {
		noReplace = noReplace || n.smbd.ExpectsAbsence(threadID, smbd.OpenTarget{Node: newParent, Name: newName})
		defer func() {
			if status != gofuse.Status(unix.ESTALE) { // the kernel repeats the request after that
				n.smbd.ForgetMiss(threadID)
			}
		}()
	}
	if status = n.checker.checkRights(&in.InHeader, in.Newdir, ntacl.WriteData); status.Ok() {
		status = removal.checkName(parent, name, true)
	}
	if changesCase := newParent == parent && namespace.FoldName(name) == namespace.FoldName(newName); status.Ok() && !changesCase && !noReplace {
		status = removal.checkName(newParent, newName, false)
	}
	if !status.Ok() {
		return status
	}
	if len(removal.checked) > 0 && n.files.hasLocalWriter(removal.checked[0].Node) {
		n.connection.WriteBackPages(uint64(removal.checked[0].Node)) // the rename saves the file, and a mapping may have its bytes
	}
	if len(removal.checked) > 0 {
		moved := removal.checked[0]
		inodeNumber := filesystem.ComputeInodeNumber(moved.Inode.GetFileId(), moved.Generation)
		if removal.origin.isSamba {
			n.breaker.RecordAttributeChange(n.requests.clients.identifyThread(threadID), moved)
		}
		isLeased := n.breaker.PrepareRename(threadID, removal.origin.isSamba, clientcache.NewName(parent, name), inodeNumber)
		removal.needsExpiry = removal.needsExpiry || isLeased || n.breaker.NeedsLookups(newParent, newName, 0)
	}
	return removal.apply(func(caller filesystem.Caller) error {
		return n.fileSystem.Rename(caller, parent, name, newParent, newName, noReplace)
	})
}
