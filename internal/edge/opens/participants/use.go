package participants

import (
	"sync/atomic"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
)

// Use is a log handle, or a hold: any other handle, byte-range lock or log write of a participant.
type Use struct {
	leaseKey  namespace.Key
	caller    filesystem.Caller
	handle    filesystem.HandleID // 0 for a lock, a log write, and an open in progress
	isLog     bool
	isLost    bool
	hasRead   atomic.Bool
	lostWrite atomic.Pointer[error] // see NoteLostWrite
	startTime time.Duration
	fence     uint64 // of the set's lease; 0 for a log handle, an unconfirmed hold, and in a directory that the hub does not know

	followedCount int // see NoteLogSize
	lockedFile    *nodes.Node
	readerLock    *readerlocks.RangeLockHolder
}

// LeaseKey returns the name whose lease covers the set.
func (u *Use) LeaseKey() namespace.Key { return u.leaseKey }

// Caller returns the user and the client.
func (u *Use) Caller() filesystem.Caller { return u.caller }

// IsLog reports whether the use is a log handle.
func (u *Use) IsLog() bool { return u.isLog }

// NoteRead follows a read through the handle. It needs no mutex.
func (u *Use) NoteRead() { u.hasRead.Store(true) }

// NoteLostWrite records the failure of a write through a log handle that no call of the program has returned. It needs no mutex.
func (u *Use) NoteLostWrite(cause error) { u.lostWrite.Store(&cause) }

// CheckLostWrite returns the last argument of NoteLostWrite, or nil. It needs no mutex.
func (u *Use) CheckLostWrite() error {
	if cause := u.lostWrite.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (u *Use) belongsTo(caller filesystem.Caller) bool {
	return u.caller.UID == caller.UID && u.caller.Client == caller.Client
}

// NoteLogSize records that the client knows the size of log: it has just opened or resized it.
func (u *Use) NoteLogSize(log *nodes.Node) { u.followedCount = log.CountFollowedVersions() }

// HasLogBeenReplaced reports whether log has taken another version than its own saves since NoteLogSize.
func (u *Use) HasLogBeenReplaced(log *nodes.Node) bool {
	return u.followedCount != log.CountFollowedVersions()
}

// SetReaderLock stores the lock with which a read-only handle on file keeps the lease.
func (u *Use) SetReaderLock(file *nodes.Node, lock *readerlocks.RangeLockHolder) {
	u.lockedFile, u.readerLock = file, lock
}

// ReaderLock returns the arguments of SetReaderLock, or nil.
func (u *Use) ReaderLock() (*nodes.Node, *readerlocks.RangeLockHolder) {
	return u.lockedFile, u.readerLock
}
