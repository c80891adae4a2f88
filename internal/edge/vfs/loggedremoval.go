package vfs

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/oplog"
)

// An office that holds every name of an empty directory knows that the hub will remove it, so it logs the removal
// like an unlink. It hands over none of those names until the hub has the removal. If another office uses the directory
// after those leases have expired, it stays, and nothing else changes.

// holdsEveryName reports whether no other office can have a file in a directory that this one does not know of.
func (fs *FileSystem) holdsEveryName(directoryID string) bool {
	shard, held := fs.getShard(directoryID), fs.leases.GetDirectoryLease(directoryID)
	return held != nil && fs.isFresh(shard) && fs.isTermValid(shard) && shard.Cursor >= held.FeedPosition && fs.leases.HoldsExclusions(directoryID)
}

// canLogRemoval reports whether only deletions that nobody is about to replace keep the hub from removing the directory at key.
func (fs *FileSystem) canLogRemoval(key namespace.Key, directoryID string) bool {
	return fs.holdsEveryName(directoryID) && fs.isFresh(fs.getShard(key.DirectoryID)) && fs.getSession(key) == nil && fs.log.GetLast(key) == nil &&
		!slices.ContainsFunc(fs.listLocalNames(directoryID), func(inside string) bool {
			return fs.getSession(namespace.Key{DirectoryID: directoryID, Name: inside}) != nil
		}) &&
		!slices.ContainsFunc(fs.log.ListRecordsIn(directoryID), func(record *oplog.Record) bool {
			return !record.IsDeletion() || record.Mutation.GetMode() != api.Mutation_NORMAL
		})
}

// logRemoval may block. It returns false if the hub must decide.
func (fs *FileSystem) logRemoval(op *operation, name *lockedName, directoryID string) (isLogged bool, err error) {
	if !fs.canLogRemoval(name.key, directoryID) {
		return false, nil
	}
	if err := fs.lockCommitted(op, name); err != nil {
		return false, err
	}
	if directoryID, err = fs.checkEmptyDirectory(op, name.key); err != nil || !fs.canLogRemoval(name.key, directoryID) {
		return false, err
	}
	change := fs.beginNameChange(op, name)
	if removed := fs.directoryNodes[directoryID]; removed != nil {
		fs.unlinkNode(removed, linkRemoved)
	}
	record := &oplog.Record{RemovedDirectoryID: directoryID, AppendTime: fs.now(), Mutation: &api.Mutation{
		Key: name.key.Encode(), Fence: name.fence, BaseVersionId: fs.getView(name.key).versionID, User: op.user, SaveTime: fs.readWallTime(),
	}}
	fs.loggedRemovals[directoryID] = record
	if err = fs.finishNameChange(op, change, fs.appendRecords([]*oplog.Record{record}, true)); fs.log.GetLast(name.key) != record {
		delete(fs.loggedRemovals, directoryID) // it has been withdrawn, or has committed
	}
	return true, err
}

// acquireAndLogRemoval blocks. It is logRemoval after a request for every name in the directory. If the response to that
// request is lost, the call fails without an effect, which a removal by the hub cannot guarantee.
func (fs *FileSystem) acquireAndLogRemoval(op *operation, name *lockedName, directoryID string) (isLogged bool, err error) {
	fs.blockingCallCount++
	// op may be unable to restart. After any other failure than a cut, the hub's removal reports the cause.
	if err := fs.acquireEveryName(&operation{user: op.user}, directoryID); errors.Is(err, filesystem.ErrCutOff) {
		return false, convertReadError(err)
	}
	isLogged, err = fs.logRemoval(op, name, directoryID)
	if held := fs.leases.GetDirectoryLease(directoryID); held != nil && !isLogged {
		fs.surrenderLeases(held.Ref)
	}
	return isLogged, err
}

// recoverLoggedRemovals finds those of the previous primary term.
func (fs *FileSystem) recoverLoggedRemovals() {
	for record := range fs.log.Records {
		if record.RemovedDirectoryID != "" {
			fs.loggedRemovals[record.RemovedDirectoryID] = record
		}
	}
}

// commitRemoval blocks until the hub has removed the directory of a logged removal, or has refused to.
func (fs *FileSystem) commitRemoval(group *oplog.Group) error {
	record := group.Records[0]
	if err := fs.waitDurable(fs.log.Freeze(group, fs.generateID())); err != nil {
		return err
	}
	send := func(isSalvaged bool) error {
		return fs.sendDirectoryOperation(record.Key(), func() *api.HubRequest { return committer.NewRemovalRequest(record, group.OperationID, isSalvaged) })
	}
	err := send(false)
	if control.GetCode(err) == api.HubError_STALE_FENCE {
		err = send(true)
	}
	if isRetryable(err) {
		return err
	} else if err != nil {
		fs.config.Logger.Warn("a removed directory stays, because another office has used it", "name", record.Key().String(), "error", err)
	}
	fs.log.Remove(group)
	delete(fs.loggedRemovals, record.RemovedDirectoryID)
	fs.surrenderLeases(fs.listIdleLeases(record.RemovedDirectoryID)...)
	return nil
}

// drainRemoval hastens the logged removal of a directory, and reports whether it has none.
func (fs *FileSystem) drainRemoval(directoryID string) (isDrained bool) {
	removal := fs.loggedRemovals[directoryID]
	if removal == nil || !slices.Contains(fs.log.GetQueue(removal.Key()), removal) {
		delete(fs.loggedRemovals, directoryID)
		return true
	}
	fs.prioritizeGroup(removal.Group())
	return false
}

// maxRemovedDirectories bounds removedDirectories.
const maxRemovedDirectories = 1 << 14

// noteDirectoryRemoval follows a grant, which the hub also gives in a directory that it has removed. Once this office
// has a lease in a directory that exists, a removal must recall it.
func (fs *FileSystem) noteDirectoryRemoval(directoryID string, isRemoved bool) {
	if isRemoved {
		fs.removedDirectories.Add(directoryID, struct{}{})
	} else {
		fs.removedDirectories.Remove(directoryID)
	}
}

// confirmDirectory may block. It returns ErrStale for a name in a removed directory, unless this office has changes that restore it.
func (fs *FileSystem) confirmDirectory(op *operation, name *lockedName) error {
	directoryID := name.key.DirectoryID
	isRemoved := func() bool {
		return fs.removedDirectories.Contains(directoryID) && fs.log.GetNewDirectory(directoryID) == nil && len(fs.listLocalNames(directoryID)) == 0
	}
	if !isRemoved() {
		return nil
	}
	if err := fs.fetchEntry(op, name.directory.key); err != nil || !isRemoved() {
		return err
	}
	if fs.catalog.Get(name.directory.key).GetInode().GetFileId() == directoryID { // it has been restored since the grant
		fs.removedDirectories.Remove(directoryID)
		return nil
	}
	fs.unlinkNode(name.directory, linkRemoved)
	return filesystem.ErrStale
}
