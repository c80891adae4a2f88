package vfs

import (
	"errors"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// flock(2) binds only programs that lock, so the offices arbitrate it with leases on names that no file has. They are in a
// directory that does not exist, whose ID derives from the file's:
//
//	exclusive  Its holder may take an exclusive lock once it has recalled the other names. It is also needed to acquire those.
//	shared-ID  One for each office, whose holder may take shared locks.
//
// An office refuses the recall of a name while it has a lock of that kind. Both are mutexes in the sense of ordering.go.

const (
	exclusiveLockName  = "exclusive"
	sharedLockPrefix   = "shared-"
	maxListedFileLocks = 1000
)

// lockTarget is the file of a lock.
type lockTarget struct {
	fileID  string
	fileKey namespace.Key // the file's name at the last request
}

func (fs *FileSystem) describeLockTarget(opened *node) lockTarget {
	return lockTarget{opened.inode.GetFileId(), fs.findPresentKey(opened)}
}

// fileLock is this office's shared or exclusive lock on one file.
type fileLock struct {
	lockTarget
	key     namespace.Key
	holders []*fileLockHolder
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

type fileLockHolder struct {
	file       *node
	refusal    *api.Refusal
	generation uint64 // of the file; EndSession ends the locks of a generation
}

func (l *fileLock) getExclusiveKey() namespace.Key {
	return namespace.Key{DirectoryID: l.key.DirectoryID, Name: exclusiveLockName}
}

func (l *fileLock) isExclusive() bool { return l.key.Name == exclusiveLockName }

func (fs *FileSystem) getSharedLockName() string {
	return sharedLockPrefix + identifier.Derive(fs.config.Office)
}

// LockFile implements filesystem.FileSystem.
func (fs *FileSystem) LockFile(caller filesystem.Caller, id filesystem.NodeID, isExclusive bool) (result filesystem.FileLock, err error) {
	err = fs.runChange(caller, func(op *operation) error {
		opened, err := fs.getNode(id)
		if err != nil {
			return err
		} else if opened.link == linkHistoric {
			return filesystem.ErrReadOnly
		}
		lock := fs.getFileLock(fs.describeLockTarget(opened), isExclusive)
		lock.guardsSaves = isExclusive || opened.getAttributes().IsLockFile()
		// No other office knows of a file without a version, and the background confirms the lock before one does.
		isUnknown := isExclusive && opened.versionID == "" && opened.link == linkCurrent
		if !isUnknown {
			err = fs.confirmFileLock(op, lock)
		}
		lock.useTime = fs.now()
		// The adapter holds the lease of the file's name for an unconfirmed lock.
		isExcused := errors.Is(err, filesystem.ErrCutOff) || !isExclusive && isHolderUnreachable(err)
		if err != nil && (!isExcused || lock.isContested) {
			return err
		}
		isConfirmed := err == nil && !isUnknown
		if !isConfirmed && lock.guardsSaves {
			lock.addUnorderedUser(op)
		}
		holder := &fileLockHolder{file: opened, refusal: &api.Refusal{User: op.user, OpenTime: fs.readWallTime()}, generation: fs.lockGenerations[lock.fileID]}
		lock.holders = append(lock.holders, holder)
		fs.getShard(lock.key.DirectoryID).openFiles.noteChange(lock.key, true)
		result = filesystem.FileLock{Unlock: func() { fs.unlockFile(lock, holder) }, IsConfirmed: isConfirmed}
		return nil
	})
	return result, err
}

func isHolderUnreachable(err error) bool {
	busy, isBusy := errors.AsType[*filesystem.BusyError](err)
	return isBusy && busy.Refusal.GetUnreachable()
}

func (fs *FileSystem) formatFileLockKey(fileID string, isExclusive bool) namespace.Key {
	key := namespace.Key{DirectoryID: filesystem.FormatLockDirectoryID(fileID), Name: exclusiveLockName}
	if !isExclusive {
		key.Name = fs.getSharedLockName()
	}
	return key
}

func (fs *FileSystem) getFileLock(target lockTarget, isExclusive bool) *fileLock {
	key := fs.formatFileLockKey(target.fileID, isExclusive)
	lock := fs.fileLocks[key]
	if lock == nil {
		lock = &fileLock{key: key, useTime: fs.now()}
		fs.fileLocks[key] = lock
		fs.spawn(func() { fs.maintainFileLock(lock) })
	}
	lock.lockTarget = target
	return lock
}

func (fs *FileSystem) unlockFile(lock *fileLock, released *fileLockHolder) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	lock.holders = slices.DeleteFunc(lock.holders, func(holder *fileLockHolder) bool { return holder == released })
	lock.useTime = fs.now()
	fs.getShard(lock.key.DirectoryID).openFiles.noteChange(lock.key, true)
	fs.noteUnlock(lock.key)
	fs.changed.Broadcast()
}

// findFileLockRefusal returns the answer to a recall of key if a program holds its flock or a byte range of its file, and otherwise nil.
func (fs *FileSystem) findFileLockRefusal(key namespace.Key) *api.Refusal {
	if holder := fs.findLockHolder(key); holder != nil {
		return holder.refusal
	}
	return fs.findRangeLockRefusal(key)
}

func (fs *FileSystem) findLockHolder(key namespace.Key) *fileLockHolder {
	if lock := fs.fileLocks[key]; lock != nil {
		for _, holder := range lock.holders {
			if holder.generation == fs.lockGenerations[lock.fileID] {
				return holder
			}
		}
	}
	return nil
}

func (fs *FileSystem) isFileLockConfirmed(lock *fileLock) bool {
	return fs.isFenceValid(lock.key, lock.confirmedFence)
}

func (fs *FileSystem) isFenceValid(key namespace.Key, fence uint64) bool {
	return fence != 0 && fence == fs.leases.GetFence(key) && fs.isTermValid(fs.getShard(key.DirectoryID))
}

// confirmFileLock blocks until no other office can have a lock that conflicts with lock, and this one has the saves of their former holders.
func (fs *FileSystem) confirmFileLock(op *operation, lock *fileLock) error {
	lock.callCount++
	defer func() {
		lock.callCount--
		if fs.unlockNames(op); !lock.isExclusive() && fs.fileLocks[lock.getExclusiveKey()] == nil {
			fs.returnLeaseIfIdle(lock.getExclusiveKey()) // a shared lock needs it only for a moment
		}
	}()
	for {
		var err error
		if !fs.isFileLockConfirmed(lock) {
			err = fs.acquireFileLock(op, lock)
		}
		if err == nil {
			err = fs.enterMutex(op, &lockedName{key: lock.key, isFileLock: true})
		}
		if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && !busy.Refusal.GetUnreachable() {
			lock.isContested = true
		}
		if err != nil {
			return err
		}
		if fs.isFileLockConfirmed(lock) {
			fs.finishConfirmation(lock)
			return nil
		}
		fs.unlockNames(op)
		fs.sleep(retryInterval)
	}
}

// finishConfirmation makes the lease of lock guard the saves that it should, including those of unconfirmed holders.
func (fs *FileSystem) finishConfirmation(lock *fileLock) {
	held := fs.leases.Get(lock.key)
	if !lock.guardsSaves {
		held.MutexUIDs = nil
	} else if len(lock.unorderedUsers) > 0 {
		held.GuardSaves(lock.listUnorderedUIDs(), lock.useTime)
	}
	lock.isContested, lock.unorderedUsers, held.UseTime = false, nil, fs.now()
}

// acquireFileLock blocks. It leaves lock unconfirmed if a lease ends meanwhile.
func (fs *FileSystem) acquireFileLock(op *operation, lock *fileLock) (err error) {
	exclusiveKey := lock.getExclusiveKey()
	if err := fs.acquireLockLease(op, exclusiveKey, lock.key.Name); err != nil {
		return err
	}
	fs.markNameLocked(op, exclusiveKey)
	exclusiveFence := fs.leases.GetFence(exclusiveKey)
	if lock.isExclusive() {
		err = fs.recallSharedLocks(op, lock)
	} else {
		if fs.leases.Get(lock.key) == nil {
			err = fs.acquireLockLease(op, lock.key)
		}
		if err == nil {
			err = fs.sendLockNotice(op, lock)
		}
	}
	if held := fs.leases.Get(lock.key); err == nil && held != nil && exclusiveFence != 0 && exclusiveFence == fs.leases.GetFence(exclusiveKey) {
		lock.confirmedFence, held.GrantTime, held.IsOrdered = held.Fence, fs.now(), false
	}
	return err
}

// acquireLockLease blocks. Unlike the lease of a file's name, it is not reserved.
func (fs *FileSystem) acquireLockLease(op *operation, key namespace.Key, optionalNames ...string) error {
	if !fs.isConnected(fs.getShard(key.DirectoryID)) {
		return filesystem.ErrCutOff
	}
	fs.startAcquisition(&api.AcquireRequest{Key: key.Encode(), User: op.user, OptionalNames: optionalNames})
	err := fs.acquireForUser(op, key)
	if held := fs.leases.Get(key); held != nil {
		held.ReservedUntil = 0
	}
	return err
}

// recallSharedLocks blocks until no other office has the lease for shared locks.
func (fs *FileSystem) recallSharedLocks(op *operation, lock *fileLock) error {
	fs.blockingCallCount++
	keys, err := fs.listForeignLockKeys(op, lock.key.DirectoryID, sharedLockPrefix)
	if err != nil {
		return err
	}
	for _, key := range keys {
		lock.isContested = true
		if err := fs.acquireLockLease(op, key); err != nil {
			return err
		}
		fs.returnLeaseIfIdle(key)
	}
	return nil
}

// listForeignLockKeys blocks. It returns the leased names in directoryID that start with prefix and end with another office's ID.
func (fs *FileSystem) listForeignLockKeys(op *operation, directoryID, prefix string) (keys []namespace.Key, err error) {
	for after := ""; ; {
		request := &api.ListLocksRequest{Key: &api.Key{DirectoryId: directoryID}, IncludeIdle: true, Limit: maxListedFileLocks, Filter: &api.ListFilter{After: after}}
		response, err := fs.call(op, fs.getShard(directoryID), &api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: request}}, callTimeout)
		if err != nil {
			return nil, convertHubError(err)
		}
		for _, listed := range response.GetListLocks().GetLocks() {
			key := namespace.DecodeKey(listed.GetKey())
			if after = listed.GetPath(); strings.HasPrefix(key.Name, prefix) && !strings.HasSuffix(key.Name, identifier.Derive(fs.config.Office)) {
				keys = append(keys, key)
			}
		}
		if !response.GetListLocks().GetMore() {
			return keys, nil
		}
	}
}
