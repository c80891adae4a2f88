package vfs

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// A byte-range lock needs the lease of its file's set, so one office at a time has any, and its adapter arbitrates them.
// A write handle keeps that lease through its edit session, or is on a branch that no other office sees. A read-only handle keeps it here.

// rangeLockHolder refuses recalls for the byte-range locks of a read-only handle, while its node has its name.
type rangeLockHolder struct {
	refusal *api.Refusal
	fence   uint64 // 0 if the name was locked without a lease
}

// LockRange implements filesystem.FileSystem.
func (fs *FileSystem) LockRange(caller filesystem.Caller, id filesystem.HandleID) (result filesystem.RangeLock, err error) {
	err = fs.runChange(caller, func(op *operation) error {
		locker := fs.handles[id]
		if locker == nil || locker.node.link == linkHistoric {
			return nil // a computed file or an earlier version has no writer
		}
		if err := fs.checkDatabaseVersion(locker); err != nil {
			return err
		}
		if !locker.isWriter() {
			if result.Release, err = fs.holdLease(op, locker); err != nil {
				return err
			}
		}
		for _, other := range fs.knowledge.clientHandles[locker.path] {
			if other.node != locker.node && other.node.link == linkSuperseded && other.node.inode.GetFileId() == locker.node.inode.GetFileId() {
				result.SupersededHandles = append(result.SupersededHandles, filesystem.NodeHandle{Node: other.node.id, Handle: other.id})
			}
		}
		return nil
	})
	return result, err
}

// holdLease blocks until the office has the lease for a lock through reader. release is nil if no other office can reach the file.
func (fs *FileSystem) holdLease(op *operation, reader *handle) (release func(), err error) {
	file := reader.node
	if err := fs.preloadNode(file); err != nil {
		return nil, err
	}
	holder := &rangeLockHolder{refusal: &api.Refusal{User: op.user, OpenTime: fs.readWallTime()}}
	fs.refreshNode(file)
	if last := fs.findRangeLockHolder(file); last != nil && fs.isFenceValid(file.key, last.fence) {
		if holder.fence = last.fence; last.refusal.GetUser().GetUid() == op.UID {
			holder.refusal = last.refusal
		}
	}
	for isLocked := holder.fence != 0; !isLocked && file.link == linkCurrent; fs.refreshNode(file) {
		fs.unlockNames(op)
		name := file.newOwnName(intentAttributes)
		if err := fs.lockName(op, name); err != nil {
			return nil, err
		}
		if name.hasLostDirectory() {
			return nil, newSupersededLockError(file)
		}
		if err := fs.checkBranchReader(op, reader); err != nil {
			return nil, err
		}
		holder.fence, isLocked = name.fence, name.key == file.key && !fs.hasLockLapsed(name)
		if held := fs.leases.Get(name.key); held != nil {
			held.UseTime, held.ReservedUntil = fs.now(), 0
			if fs.isLeaseValid(name.key) { // an edit session may have admitted op
				holder.fence = held.Fence
			}
		}
		fs.noteSetStep(name.key)
	}
	if file.link == linkSuperseded {
		return nil, newSupersededLockError(file)
	} else if file.link != linkCurrent {
		return nil, nil
	}
	fs.rangeLockHolders[file] = append(fs.rangeLockHolders[file], holder)
	fs.getShard(file.key.DirectoryID).openFiles.noteChange(file.key, true)
	return func() { fs.releaseRangeLock(file, holder) }, nil
}

// checkBranchReader refuses a lock on a file whose edit has outlasted the lease, except to its editor.
// Any other program would take the office's own version for the current one.
func (fs *FileSystem) checkBranchReader(op *operation, reader *handle) error {
	key := reader.node.key
	edited := fs.getSession(key)
	if !fs.isOnBranch(key) && (edited == nil || !edited.IsBranch() && (edited.Fence == 0 || fs.isTermValid(fs.getShard(key.DirectoryID)))) {
		return nil
	}
	if edited == nil {
		return &filesystem.BusyError{}
	} else if !edited.HasMember(op.UID) || !edited.hasWriterOf(reader.client) && edited.editor != reader.client {
		return &filesystem.BusyError{Refusal: edited.newRefusal()}
	}
	return nil
}

func (fs *FileSystem) releaseRangeLock(file *node, released *rangeLockHolder) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.rangeLockHolders[file] = slices.DeleteFunc(fs.rangeLockHolders[file], func(holder *rangeLockHolder) bool { return holder == released })
	if len(fs.rangeLockHolders[file]) > 0 {
		return
	}
	delete(fs.rangeLockHolders, file)
	if held := fs.leases.Get(file.key); held != nil {
		held.UseTime = fs.now()
	}
	fs.getShard(file.key.DirectoryID).openFiles.noteChange(file.key, true)
	fs.changed.Broadcast()
}

// checkDatabaseVersion refuses a lock on a journal to a client whose read-only lock on the database has outlasted the lease.
// A connection in WAL mode locks the database once, and each of its transactions locks only the log's index.
func (fs *FileSystem) checkDatabaseVersion(locker *handle) error {
	database, isJournal := namespace.GetDatabaseKey(locker.openedKey)
	if !isJournal {
		return nil
	}
	handles := fs.listClientHandles(locker.uid, locker.client, locker.openedParent, database.Name)
	if slices.ContainsFunc(handles, (*handle).isWriter) {
		return nil // its edit session continues on a branch
	}
	for _, reader := range handles {
		if holder := fs.findRangeLockHolder(reader.node); holder != nil && holder.fence != 0 && !fs.isFenceValid(reader.node.key, holder.fence) {
			return fmt.Errorf("the lease on %q has ended since it was locked; open it again: %w", reader.node.inode.GetName(), filesystem.ErrStale)
		}
	}
	return nil
}

// findRangeLockHolder returns the latest holder of file, or nil.
func (fs *FileSystem) findRangeLockHolder(file *node) *rangeLockHolder {
	if holders := fs.rangeLockHolders[file]; len(holders) > 0 {
		return holders[len(holders)-1]
	}
	return nil
}

// listClientHandles returns the handles of a client on name, oldest first.
func (fs *FileSystem) listClientHandles(uid uint32, client filesystem.ClientID, directory *node, name string) []*handle {
	return fs.knowledge.clientHandles[clientPath{formatKnowledgeKey(uid, directory.joinPath(name)), client}]
}

func newSupersededLockError(file *node) error {
	return fmt.Errorf("another office has changed %q since it was opened; open it again: %w", file.inode.GetName(), filesystem.ErrStale)
}

// findRangeLockRefusal returns the answer to a recall of key if a read-only handle has a byte-range lock on its file, and otherwise nil.
func (fs *FileSystem) findRangeLockRefusal(key namespace.Key) *api.Refusal {
	if holders := fs.rangeLockHolders[fs.linkedNodes[key]]; len(holders) > 0 {
		return holders[0].refusal
	}
	return nil
}
