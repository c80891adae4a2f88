// Package clientcache limits what SMB clients cache to what the file system allows.
//
// Samba grants SMB leases and oplocks without asking the file system, and breaks them only for its own clients.
// A Breaker compares Samba's table of grants with the handles that Samba has on the mount, and breaks the excess.
// It compares states and not events, so a grant that follows an invalidation, or a lost message, is corrected too.
//
// Invariants:
//   - No client keeps the right to cache a handle. A close acknowledges a save and ends an edit session, and an open
//     checks the version and the office's lease, so the mount must see both.
//   - A connection keeps no right on a file if one of its handles is outdated, or if it uses none on the mount.
//   - A connection caches writes and byte-range locks only while it has a write handle, which keeps the office's lease.
//   - An open does not succeed while its connection may have other contents cached for that path or file.
//   - The file system has a record of each cache that would outlive its connection, before that cache gets any bytes.
package clientcache

import (
	"errors"

	"leasefs/internal/core/filesystem"
)

// ErrNotRunning is the error of a Server that is starting or has stopped.
var ErrNotRunning = errors.New("smbd is not running")

// State is a set of the caching rights of MS-SMB2.
type State uint8

// The rights have their values on the wire.
const (
	Read State = 1 << iota
	Handle
	Write
)

// Grant is Samba's record of one open SMB handle.
type Grant struct {
	Inode     uint64
	ProcessID uint64 // of the connection, in Samba's PID namespace
	OpenID    uint64 // identifies the handle in that process
	UID       uint32
	MayDelete bool
	IsLease   bool   // false for an oplock, and for a handle that asked for neither
	LeaseKey  string // in Samba's table of leases
	State     State  // what the client may still be using
	// TargetState is what remains when the client has acknowledged the breaks that it has been sent.
	TargetState State
	// RetainedCache is empty unless the client would keep its rights across a reconnect.
	RetainedCache filesystem.CacheID
	// IsQueryOnly says that the handle can only read attributes and caches nothing. No share mode applies to it or results from it.
	IsQueryOnly bool
}

// LeasePath is the path under which the server accepts an open with the key of a lease.
type LeasePath struct {
	Path string
	// IsFormer makes it accept another file than the lease's there, or none. That open gets no lease.
	IsFormer bool
}

// Server is the SMB server.
type Server interface {
	// AllowsCaching is false if the server grants neither leases nor oplocks.
	AllowsCaching() bool
	// ListGrants returns the handles that are open on the file with that inode number.
	ListGrants(inode uint64) ([]Grant, error)
	// ListOpenInodes returns the inode numbers of the files that have a handle with a lease or an oplock.
	ListOpenInodes() ([]uint64, error)
	// ListDeletingProcesses returns the processes whose close may delete the file: those that have the right to, or all that
	// have it open if isPending is set. A client has then been told that its deletion succeeds.
	ListDeletingProcesses(inode uint64) (processIDs []uint64, isPending bool, err error)
	// ChangeLeasePath calls change under the lock of the grant's lease, unless that has ended.
	ChangeLeasePath(grant Grant, change func(*LeasePath)) error
	// ClearWriteTime makes the server report the file's own write time, and not the one from its first open. With includesSetTime
	// it also drops one that a client has set. It returns false if the server's record is in use.
	ClearWriteTime(inode uint64, includesSetTime bool) (isCleared bool, err error)
	// BreakGrant asks the client to keep at most state. It does not wait, and returns EAGAIN if the process's queue is full.
	BreakGrant(grant Grant, state State) error
	// RevertBreak makes the server forget the lease's break in progress, or give Read back to a lease without rights, and tells
	// the client nothing. The caller then breaks the lease from state to at most targetState. Both are 0 if it has ended.
	RevertBreak(grant Grant) (state, targetState State, err error)
}
