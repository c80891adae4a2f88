package filelock

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/leaseclient"
)

// This file keeps the leases of filelock.go in step with their use, between the calls of programs.

const (
	// fileLockIdleTime returns the leases soon, because they refuse exclusive locks if this office becomes unreachable.
	fileLockIdleTime      = 3 * time.Second
	fileLockCheckInterval = 500 * time.Millisecond
)

// maintainFileLock blocks until nothing depends on lock.
func (l *Locks) maintainFileLock(lock *fileLock) {
	for probeTime := l.monitor.Now(); !l.monitor.IsClosed(); l.monitor.Sleep(fileLockCheckInterval) {
		isConnected := l.hub.GetShard(lock.key.DirectoryID).IsConnected()
		if isConnected && lock.callCount == 0 {
			l.confirmInBackground(lock)
		}
		if isConnected && lock.isExclusive() && lock.isContested && l.holdsLockedFile(lock.lockTarget) && l.monitor.Now() >= probeTime {
			l.probeForeignLocks(lock)
			probeTime = l.monitor.Now() + fileLockIdleTime
		}
		if l.readerLocks.HasFileLockHolders(lock.key) || lock.callCount > 0 || l.monitor.Now()-lock.useTime < fileLockIdleTime {
			continue
		}
		// An idle exclusive lease stays with that of the file's name, without which no other office gets an exclusive lock anyway.
		isHeld := lock.isExclusive() && l.holdsLockedFile(lock.lockTarget)
		if isConnected && (!isHeld || lock.isContested) {
			l.idleLeases.ReturnLeaseIfIdle(lock.key)
		}
		hasUnorderedSaves := len(lock.unorderedUsers) > 0 && l.hasLockedFileName(lock.lockTarget) // a new name of an outage has no lease
		if l.leaseTable.Get(lock.key) == nil && !hasUnorderedSaves && (!isHeld || !lock.isContested) {
			delete(l.fileLocks, lock.key)
			return
		}
	}
}

// holdsLockedFile reports whether the file still has its name, and this office the lease of that.
func (l *Locks) holdsLockedFile(target lockTarget) bool {
	return l.leaseTable.Get(target.fileKey) != nil && l.hasLockedFileName(target)
}

func (l *Locks) hasLockedFileName(target lockTarget) bool {
	return l.tree.GetLiveInode(target.fileKey).GetFileId() == target.fileID
}

func (l *Locks) newBackgroundOperation(user *api.User) *call.Operation {
	return &call.Operation{Caller: filesystem.Caller{UID: user.GetUid()}, User: user, Start: l.monitor.Now()}
}

// confirmInBackground may block. It confirms a lock that was granted without the hub, for as long as it is held, and once
// more if the next holder must wait for the saves that were made under it.
func (l *Locks) confirmInBackground(lock *fileLock) {
	user := l.readerLocks.FindFileLockRefusal(lock.key).GetUser()
	if user == nil && len(lock.unorderedUsers) > 0 && l.log.Len() > 0 {
		user = lock.unorderedUsers[0]
	}
	if user == nil {
		lock.unorderedUsers = nil
		return
	}
	if !l.isFileLockConfirmed(lock) || len(lock.unorderedUsers) > 0 {
		if err := l.confirmFileLock(l.newBackgroundOperation(user), lock); call.IsRefusal(err) && !l.readerLocks.HasFileLockHolders(lock.key) &&
			!l.hasUnorderedSaves(lock) {
			lock.unorderedUsers = nil // the next holder has the lock already
		}
	}
}

// hasUnorderedSaves reports whether holders of lock have uncommitted saves that no lease guards.
func (l *Locks) hasUnorderedSaves(lock *fileLock) bool {
	return l.ordering.GuardsUncommittedSaves(&leaseclient.Lease{IsMutex: true, MutexUIDs: lock.listUnorderedUIDs(), UnlockTime: lock.useTime},
		l.log.GetNextSequence())
}

// FindUnorderedUser returns a holder of a lock on fileID that hasUnorderedSaves, or nil.
func (l *Locks) FindUnorderedUser(fileID string) *api.User {
	for _, isExclusive := range []bool{true, false} {
		if lock := l.fileLocks[l.formatFileLockKey(fileID, isExclusive)]; lock != nil && l.hasUnorderedSaves(lock) {
			return lock.unorderedUsers[0]
		}
	}
	return nil
}

// ReturnInheritedLockLeases follows the start of a primary term. The locks of the former one have ended with its mount,
// and their leases stay only until its saves have committed.
func (l *Locks) ReturnInheritedLockLeases() {
	l.leases.GuardInheritedSaves()
	inherited := l.leaseTable.SelectInDirectories(filesystem.IsLockDirectoryID)
	if len(inherited) == 0 {
		return
	}
	l.monitor.Spawn(func() {
		for ; len(inherited) > 0 && !l.monitor.IsClosed(); l.monitor.Sleep(fileLockCheckInterval) {
			var idle []leaseclient.Ref
			inherited = slices.DeleteFunc(inherited, func(held *leaseclient.Lease) bool {
				return !l.leaseTable.IsHeld(held.Ref) || l.fileLocks[held.Key] != nil
			})
			for _, held := range inherited {
				if l.idleLeases.IsNameIdle(held.Key) {
					idle = append(idle, held.Ref)
				}
			}
			l.leases.ReleaseLeases(idle...)
		}
	})
}

// addUnorderedUser records a holder whose saves no lease of lock guards yet.
func (l *fileLock) addUnorderedUser(op *call.Operation) {
	if !slices.Contains(l.listUnorderedUIDs(), op.UID) {
		l.unorderedUsers = append(l.unorderedUsers, op.User)
	}
}

func (l *fileLock) listUnorderedUIDs() (uids []uint32) {
	for _, user := range l.unorderedUsers {
		uids = append(uids, user.GetUid())
	}
	return uids
}
