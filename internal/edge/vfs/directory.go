package vfs

import (
	"errors"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
)

// A directory move is synchronous: the hub applies it before the call returns. So is a removal that loggedremoval.go
// cannot log. The exceptions are in unsentdirectory.go.

// releaseGrace waits for the release that the kernel sends after close(2) has returned.
const releaseGrace = 200 * time.Millisecond

// RemoveDirectory implements filesystem.FileSystem.
func (fs *FileSystem) RemoveDirectory(caller filesystem.Caller, parent filesystem.NodeID, spelling string) error {
	return fs.runChange(caller, func(op *operation) error {
		name, err := fs.resolveName(op, parent, spelling, intentMake)
		if err != nil {
			return err
		}
		removed := fs.directoryNodes[fs.getLiveInode(name.key).GetFileId()]
		if err = fs.removeDirectory(op, name, false); errors.Is(err, filesystem.ErrCutOff) && fs.isOnlyLocal(name.key) {
			err = fs.removeDirectory(op, name, false) // the outage has begun, or been noticed, during the call
		}
		if err == nil && removed != nil {
			fs.keepVersionsUnderFormerPaths(op, removed.joinPath(""), slices.Clone(removed.knownPaths))
		}
		return err
	})
}

func (fs *FileSystem) checkEmptyDirectory(op *operation, key namespace.Key) (directoryID string, err error) {
	inode := fs.getLiveInode(key)
	if inode == nil {
		return "", filesystem.ErrNotFound
	} else if !isDirectory(inode) {
		return "", filesystem.ErrNotDirectory
	}
	entries, err := fs.listDirectory(op, inode.GetFileId())
	if err == nil && len(entries) > 0 {
		err = filesystem.ErrNotEmpty
	}
	return inode.GetFileId(), err
}

// removeDirectory blocks. If precedesMove, it prefers the hub's removal, which fails in an outage of the object store as the move to name would.
func (fs *FileSystem) removeDirectory(op *operation, name *lockedName, precedesMove bool) error {
	directoryID, err := fs.checkEmptyDirectory(op, name.key)
	if err != nil {
		return err
	}
	if fs.isOnlyLocal(name.key) && !fs.hasPrunedObjects(directoryID) {
		return fs.removeUnsentDirectory(op, name)
	}
	if err := fs.checkOutsideBranch(op, name); err != nil {
		return err
	}
	for _, inside := range fs.listLocalNames(directoryID) {
		fs.drainName(namespace.Key{DirectoryID: directoryID, Name: inside})
	}
	if isLogged, err := fs.logRemoval(op, name, directoryID); isLogged || err != nil {
		return err
	}
	for _, inside := range fs.listLocalNames(directoryID) {
		if err := fs.commitName(op, namespace.Key{DirectoryID: directoryID, Name: inside}); err != nil {
			return err
		}
	}
	if err := fs.lockCommitted(op, name); err != nil {
		return err
	}
	if directoryID, err = fs.checkEmptyDirectory(op, name.key); err != nil {
		return err
	}
	if !precedesMove {
		if isLogged, err := fs.acquireAndLogRemoval(op, name, directoryID); isLogged || err != nil {
			return err
		}
	}
	request := &api.RemoveDirectoryRequest{OperationId: fs.generateID(), Name: name.encodeLease(), DirectoryId: directoryID, User: op.user}
	if err := fs.callDirectoryOperation(op, name, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: request}}); err != nil {
		return err
	}
	if removed := fs.directoryNodes[directoryID]; removed != nil {
		fs.unlinkNode(removed, linkRemoved)
	}
	fs.surrenderLeases(fs.listIdleLeases(directoryID)...)
	return nil
}

// moveDirectory blocks.
func (fs *FileSystem) moveDirectory(op *operation, source, destination *lockedName, noReplace bool) error {
	directoryID := fs.getLiveInode(source.key).GetFileId()
	fs.noteDirectoryLock(op, directoryID) // the kernel locks a directory that it moves
	if moved := fs.directoryNodes[directoryID]; moved != nil {
		moved.recordPath()
	}
	if slices.Contains(destination.directory.listAncestorIDs(), directoryID) {
		return filesystem.ErrInvalid
	}
	if err := fs.checkOutsideBranch(op, source, destination); err != nil {
		return err
	}
	if session := fs.findSessionBeneath(directoryID, op.user); session != nil {
		return &filesystem.BusyError{Refusal: session.newRefusal()}
	}
	if source.key != destination.key && fs.getLiveInode(destination.key) != nil {
		return fs.replaceDirectory(op, source, destination, noReplace)
	}
	if source.intent = intentMake; fs.isOnlyLocal(source.key) {
		return fs.moveUnsentDirectory(op, source, destination)
	}
	err := fs.commitRevocations(op, directoryID, source, destination)
	if err == nil {
		err = fs.lockCommitted(op, source, destination)
	}
	if errors.Is(err, filesystem.ErrCutOff) && fs.isOnlyLocal(source.key) {
		return fs.moveUnsentDirectory(op, source, destination)
	} else if err != nil {
		return err
	}
	if err := fs.checkRename(source, destination, noReplace); err != nil {
		return err
	}
	fs.recordDirectoryMove(directoryID, source.directory.joinPath(source.key.Name+"/"))
	request := &api.MoveDirectoryRequest{
		OperationId: fs.generateID(), Source: source.encodeLease(), Destination: destination.encodeLease(),
		DestinationSpelling: destination.spelling, DirectoryId: directoryID, User: op.user,
	}
	if err := fs.callDirectoryOperation(op, source, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: request}}); err != nil {
		return err
	}
	if moved := fs.getLinkedNode(destination.directory, destination.key); moved != nil {
		moved.formerNameUntil, moved.cachedUntil = 0, fs.now()+cacheTimeout // the adapter renames its own entry
		fs.updateSessionPaths(directoryID)
		fs.dropNodeIfUnused(moved)
	}
	fs.keepVersionsUnderPath(op, destination.directory.joinPath(destination.spelling+"/"))
	_ = fs.waitDurable(fs.primaryTerm.Apply()) // the move has succeeded regardless; see waitForDurableMoves
	return nil
}

func (n *lockedName) encodeLease() *api.LeaseRef {
	return &api.LeaseRef{Key: n.key.Encode(), Fence: n.fence}
}

// commitName blocks until key has no edit session and no uncommitted record.
func (fs *FileSystem) commitName(op *operation, key namespace.Key) error {
	op.endsSessions = true
	isUnused := func() bool {
		session := fs.getSession(key)
		// The user's own directory operation is no step of a save, whatever the hints say.
		if session != nil && len(session.Members) == 1 && session.HasMember(op.UID) && !session.HasFileOpen() &&
			session.Members[0].CallCount == 0 && fs.nameLockCounts[key] == 0 {
			fs.endSession(session)
			return true
		}
		return session == nil || !fs.isInUse(session)
	}
	if !sched.WaitUntil(fs.scheduler, fs.changed, releaseGrace, isUnused) {
		return &filesystem.BusyError{Refusal: fs.getSession(key).newRefusal()}
	}
	if !op.mayWait() && fs.log.GetLast(key) != nil {
		return filesystem.ErrWouldBlock
	}
	return fs.waitUntilDrained(op, key)
}

// waitUntilDrained blocks until key has no uncommitted record, or a stalled save holds one back.
func (fs *FileSystem) waitUntilDrained(op *operation, key namespace.Key) error {
	probe := fs.newStallProbe(key)
	err := fs.waitUntil(op, fs.getShard(key.DirectoryID), fs.changed, func() bool {
		fs.drainName(key)
		fs.sealGroupHeldByCaller(op, key)
		fs.drainStalledRemovals(fs.listGroupedRemovals(key))
		return fs.log.GetLast(key) == nil || fs.detectStall(probe)
	})
	if probe.refusal != nil {
		return probe.refusal
	}
	return err
}

// listGroupedRemovals returns the missing documents whose removals commit together with a record of key.
func (fs *FileSystem) listGroupedRemovals(key namespace.Key) (removedKeys []namespace.Key) {
	for _, record := range fs.log.GetQueue(key) {
		for _, other := range record.Group().Records {
			if other.IsDeletion() && !record.Group().IsSealed && fs.log.GetLast(other.Key()) == other {
				removedKeys = append(removedKeys, other.Key())
			}
		}
	}
	return removedKeys
}

// lockCommitted blocks until op holds the leases on names, and the hub has all that this office knows of
// them and of their directories.
func (fs *FileSystem) lockCommitted(op *operation, names ...*lockedName) error {
	hasPendingChanges := func(name *lockedName) bool {
		return name.fence == 0 || fs.getSession(name.key) != nil || fs.log.GetLast(name.key) != nil
	}
	op.endsSessions = true
	for {
		fs.unlockNames(op)
		for _, name := range names {
			if parent := fs.log.GetNewDirectory(name.key.DirectoryID); parent != nil {
				if err := fs.commitName(op, parent.Key()); err != nil {
					return err
				}
			}
			if err := fs.commitName(op, name.key); err != nil {
				return err
			}
			if !fs.isConnected(fs.getShard(name.key.DirectoryID)) {
				return filesystem.ErrCutOff
			}
		}
		if err := fs.lockNames(op, names...); err != nil || !slices.ContainsFunc(names, hasPendingChanges) {
			return err
		}
		fs.sleep(retryInterval)
	}
}
