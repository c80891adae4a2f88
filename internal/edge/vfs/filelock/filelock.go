// Package filelock arbitrates flock(2) between offices.
//
// Invariant: a lock counts as confirmed only under a valid lease, with which no other office has a conflicting one.
package filelock

import (
	"errors"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
)

// flock(2) binds only programs that lock, so the offices arbitrate it with leases on names that no file has. They are in a
// directory that does not exist, whose ID derives from the file's:
//
//	exclusive  Its holder may take an exclusive lock once it has recalled the other names. It is also needed to acquire those.
//	shared-ID  One for each office, whose holder may take shared locks.
//
// An office refuses the recall of a name while it has a lock of that kind. Both are mutexes in the sense of package ordering.

const (
	exclusiveLockName  = "exclusive"
	sharedLockPrefix   = "shared-"
	maxListedFileLocks = 1000
)

// Locks implements filesystem.FileLocker.
type Locks struct {
	config      *host.Config
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	hubCalls    *hubcall.Caller
	leases      *leases.Manager
	readerLocks *readerlocks.Table
	ordering    *ordering.Order
	idleLeases  *idle.Releaser
	acquirer    *acquire.Acquirer
	locker      *locking.Locker
	runner      *runner.Runner

	fileLocks map[namespace.Key]*fileLock
}

// New returns a Locks with its collaborators.
func New(
	config *host.Config, log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodes *nodes.Table,
	hub *hubsession.Sessions, tree *tree.Tree, hubCalls *hubcall.Caller, leases *leases.Manager, readerLocks *readerlocks.Table,
	ordering *ordering.Order, idleLeases *idle.Releaser, acquirer *acquire.Acquirer, locker *locking.Locker, runner *runner.Runner,
) *Locks {
	return &Locks{
		config: config, log: log, leaseTable: leaseTable, monitor: monitor, nodes: nodes, hub: hub, tree: tree, hubCalls: hubCalls,
		leases: leases, readerLocks: readerLocks, ordering: ordering, idleLeases: idleLeases, acquirer: acquirer, locker: locker,
		runner: runner, fileLocks: map[namespace.Key]*fileLock{},
	}
}

// lockTarget is the file of a lock.
type lockTarget struct {
	fileID  string
	fileKey namespace.Key // the file's name at the last request
}

func (l *Locks) describeLockTarget(opened *nodes.Node) lockTarget {
	return lockTarget{opened.Inode().GetFileId(), l.tree.FindPresentKey(opened)}
}

// fileLock is this office's shared or exclusive lock on one file.
type fileLock struct {
	lockTarget
	key namespace.Key

	// confirmedFence is that of the lease on key under which no other office can have a conflicting lock.
	confirmedFence uint64
	// isContested refuses the lock in an outage: the hub has shown a conflicting lock, or has yet to show that there is none.
	isContested    bool
	noticeCount    uint64      // of the notices of shared locks
	guardsSaves    bool        // the next holder waits for the saves of this one; not for a reader of a document
	unorderedUsers []*api.User // have held the lock since its last confirmation
	callCount      int
	useTime        time.Duration
}

func (l *fileLock) getExclusiveKey() namespace.Key {
	return namespace.Key{DirectoryID: l.key.DirectoryID, Name: exclusiveLockName}
}

func (l *fileLock) isExclusive() bool { return l.key.Name == exclusiveLockName }

func (l *Locks) getSharedLockName() string {
	return sharedLockPrefix + identifier.Derive(l.config.Office)
}

// LockFile implements filesystem.FileSystem.
func (l *Locks) LockFile(caller filesystem.Caller, id filesystem.NodeID, isExclusive bool) (result filesystem.FileLock, err error) {
	err = l.runner.RunChange(caller, func(op *call.Operation) error {
		opened, err := l.nodes.GetNode(id)
		if err != nil {
			return err
		} else if opened.Link() == nodes.LinkHistoric {
			return filesystem.ErrReadOnly
		}
		lock := l.getFileLock(l.describeLockTarget(opened), isExclusive)
		lock.guardsSaves = isExclusive || opened.GetAttributes().IsLockFile()
		// No other office knows of a file without a version, and the background confirms the lock before one does.
		isUnknown := isExclusive && opened.VersionID() == "" && opened.Link() == nodes.LinkCurrent
		if !isUnknown {
			err = l.confirmFileLock(op, lock)
		}
		lock.useTime = l.monitor.Now()
		// The adapter holds the lease of the file's name for an unconfirmed lock.
		isExcused := errors.Is(err, filesystem.ErrCutOff) || !isExclusive && isHolderUnreachable(err)
		if err != nil && (!isExcused || lock.isContested) {
			return err
		}
		isConfirmed := err == nil && !isUnknown
		if !isConfirmed && lock.guardsSaves {
			lock.addUnorderedUser(op)
		}
		holder := l.readerLocks.AddFileLockHolder(lock.key, opened, lock.fileID, op.User)
		result = filesystem.FileLock{Unlock: func() { l.unlockFile(lock, holder) }, IsConfirmed: isConfirmed}
		return nil
	})
	return result, err
}

func isHolderUnreachable(err error) bool {
	busy, isBusy := errors.AsType[*filesystem.BusyError](err)
	return isBusy && busy.Refusal.GetUnreachable()
}

func (l *Locks) formatFileLockKey(fileID string, isExclusive bool) namespace.Key {
	key := namespace.Key{DirectoryID: filesystem.FormatLockDirectoryID(fileID), Name: exclusiveLockName}
	if !isExclusive {
		key.Name = l.getSharedLockName()
	}
	return key
}

func (l *Locks) getFileLock(target lockTarget, isExclusive bool) *fileLock {
	key := l.formatFileLockKey(target.fileID, isExclusive)
	lock := l.fileLocks[key]
	if lock == nil {
		lock = &fileLock{key: key, useTime: l.monitor.Now()}
		l.fileLocks[key] = lock
		l.monitor.Spawn(func() { l.maintainFileLock(lock) })
	}
	lock.lockTarget = target
	return lock
}

func (l *Locks) unlockFile(lock *fileLock, released *readerlocks.FileLockHolder) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	l.readerLocks.RemoveFileLockHolder(lock.key, released)
	lock.useTime = l.monitor.Now()

	l.leases.NoteUnlock(lock.key)
	l.monitor.Changed().Broadcast()
}

func (l *Locks) isFileLockConfirmed(lock *fileLock) bool {
	return l.leases.IsFenceValid(lock.key, lock.confirmedFence)
}

// confirmFileLock blocks until no other office can have a lock that conflicts with lock, and this one has the saves of their former holders.
func (l *Locks) confirmFileLock(op *call.Operation, lock *fileLock) error {
	lock.callCount++
	defer func() {
		lock.callCount--
		if l.locker.UnlockNames(op); !lock.isExclusive() && l.fileLocks[lock.getExclusiveKey()] == nil {
			l.idleLeases.ReturnLeaseIfIdle(lock.getExclusiveKey()) // a shared lock needs it only for a moment
		}
	}()
	for {
		var err error
		if !l.isFileLockConfirmed(lock) {
			err = l.acquireFileLock(op, lock)
		}
		if err == nil {
			err = l.locker.EnterMutex(op, &call.Name{Key: lock.key, IsFileLock: true})
		}
		if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && !busy.Refusal.GetUnreachable() {
			lock.isContested = true
		}
		if err != nil {
			return err
		}
		if l.isFileLockConfirmed(lock) {
			l.finishConfirmation(lock)
			return nil
		}
		l.locker.UnlockNames(op)
		l.monitor.Sleep(hubcall.RetryInterval)
	}
}

// finishConfirmation makes the lease of lock guard the saves that it should, including those of unconfirmed holders.
func (l *Locks) finishConfirmation(lock *fileLock) {
	held := l.leaseTable.Get(lock.key)
	if !lock.guardsSaves {
		held.MutexUIDs = nil
	} else if len(lock.unorderedUsers) > 0 {
		held.GuardSaves(lock.listUnorderedUIDs(), lock.useTime)
	}
	lock.isContested, lock.unorderedUsers, held.UseTime = false, nil, l.monitor.Now()
}

// acquireFileLock blocks. It leaves lock unconfirmed if a lease ends meanwhile.
func (l *Locks) acquireFileLock(op *call.Operation, lock *fileLock) (err error) {
	exclusiveKey := lock.getExclusiveKey()
	if err := l.acquireLockLease(op, exclusiveKey, lock.key.Name); err != nil {
		return err
	}
	l.locker.MarkNameLocked(op, exclusiveKey)
	exclusiveFence := l.leaseTable.GetFence(exclusiveKey)
	if lock.isExclusive() {
		err = l.recallSharedLocks(op, lock)
	} else {
		if l.leaseTable.Get(lock.key) == nil {
			err = l.acquireLockLease(op, lock.key)
		}
		if err == nil {
			err = l.sendLockNotice(op, lock)
		}
	}
	if held := l.leaseTable.Get(lock.key); err == nil && held != nil && exclusiveFence != 0 && exclusiveFence == l.leaseTable.GetFence(exclusiveKey) {
		lock.confirmedFence, held.GrantTime, held.IsOrdered = held.Fence, l.monitor.Now(), false
	}
	return err
}

// acquireLockLease blocks. Unlike the lease of a file's name, it is not reserved.
func (l *Locks) acquireLockLease(op *call.Operation, key namespace.Key, optionalNames ...string) error {
	if !l.hub.GetShard(key.DirectoryID).IsConnected() {
		return filesystem.ErrCutOff
	}
	l.acquirer.StartAcquisition(&api.AcquireRequest{Key: key.Encode(), User: op.User, OptionalNames: optionalNames})
	err := l.acquirer.AcquireForUser(op, key)
	if held := l.leaseTable.Get(key); held != nil {
		held.ReservedUntil = 0
	}
	return err
}

// recallSharedLocks blocks until no other office has the lease for shared locks.
func (l *Locks) recallSharedLocks(op *call.Operation, lock *fileLock) error {
	l.hub.CountBlockingCall()
	keys, err := l.listForeignLockKeys(op, lock.key.DirectoryID, sharedLockPrefix)
	if err != nil {
		return err
	}
	for _, key := range keys {
		lock.isContested = true
		if err := l.acquireLockLease(op, key); err != nil {
			return err
		}
		l.idleLeases.ReturnLeaseIfIdle(key)
	}
	return nil
}

// listForeignLockKeys blocks. It returns the leased names in directoryID that start with prefix and end with another office's ID.
func (l *Locks) listForeignLockKeys(op *call.Operation, directoryID, prefix string) (keys []namespace.Key, err error) {
	for after := ""; ; {
		request := &api.ListLocksRequest{Key: &api.Key{DirectoryId: directoryID}, IncludeIdle: true, Limit: maxListedFileLocks,
			Filter: &api.ListFilter{After: after}}
		response, err := l.hubCalls.Call(op, l.hub.GetShard(directoryID), &api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: request}}, hubcall.CallTimeout)
		if err != nil {
			return nil, hubcall.ConvertHubError(err)
		}
		for _, listed := range response.GetListLocks().GetLocks() {
			key := namespace.DecodeKey(listed.GetKey())
			if after = listed.GetPath(); strings.HasPrefix(key.Name, prefix) && !strings.HasSuffix(key.Name, identifier.Derive(l.config.Office)) {
				keys = append(keys, key)
			}
		}
		if !response.GetListLocks().GetMore() {
			return keys, nil
		}
	}
}
