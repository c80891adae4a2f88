package lease

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// Holder identifies a lease session.
type Holder struct {
	Office    string
	SessionID string
}

// DecodeHolder converts from any message that names a session.
func DecodeHolder(message interface {
	GetOffice() string
	GetLeaseSessionId() string
}) Holder {
	return Holder{Office: message.GetOffice(), SessionID: message.GetLeaseSessionId()}
}

// Encode converts to the wire form.
func (h Holder) Encode() *api.LeaseHolder {
	return &api.LeaseHolder{Office: h.Office, LeaseSessionId: h.SessionID}
}

// Lease is the right of one session to write a name, or the names of a directory.
type Lease struct {
	Holder Holder
	Fence  uint64
	User   *api.User // who asked for it
}

// Reader reads a lease table.
type Reader interface {
	// GetLease returns the lease recorded under exactly key.
	GetLease(key namespace.Key) (Lease, bool)
	// IsExcluded reports whether key is a conflict copy, or was excluded from its directory's lease.
	IsExcluded(key namespace.Key) bool
	IsExpired(holder Holder) bool
}

// Table is a lease table during one log entry.
type Table interface {
	Reader
	PutLease(key namespace.Key, lease Lease)
	// DeleteLease also drops the exclusions of a directory lease.
	DeleteLease(key namespace.Key, holder Holder)
	AddExclusion(key namespace.Key)
	AddRevocation(key namespace.Key, lease Lease)
	// AllocateFence returns a number above all that it has returned.
	AllocateFence() uint64
}

// Find returns the lease under which key may be written: its own, or the directory lease that covers it.
func Find(table Reader, key namespace.Key) (lease Lease, found bool) {
	if lease, found = table.GetLease(key); found || key.Name == "" {
		return lease, found
	}
	if lease, found = table.GetLease(key.Directory()); found && !table.IsExcluded(key) {
		return lease, true
	}
	return Lease{}, false
}

// IsCurrent reports whether fence is the current grant of key, and was given to holder.
// Expiry alone does not end a grant; a revocation does.
func IsCurrent(table Reader, key namespace.Key, holder Holder, fence uint64) bool {
	lease, found := Find(table, key)
	return found && lease.Holder == holder && lease.Fence == fence
}

// Materialize turns a name that holder writes under fence into a name lease, which outlives the
// directory lease. It returns false if fence is not current.
func Materialize(table Table, key namespace.Key, holder Holder, fence uint64) bool {
	if lease, found := table.GetLease(key); found {
		return lease.Holder == holder && lease.Fence == fence
	}
	lease, found := Find(table, key)
	if !found || lease.Holder != holder || lease.Fence != fence {
		return false
	}
	table.PutLease(key, lease)
	return true
}

// AcquireIfFree grants key unless another session holds it, even an expired one.
// A session that already holds key keeps its fence.
func AcquireIfFree(table Table, key namespace.Key, holder Holder, user *api.User) (fence uint64, granted bool) {
	lease, found := Find(table, key)
	if found {
		return lease.Fence, Materialize(table, key, holder, lease.Fence)
	}
	fence = table.AllocateFence()
	table.PutLease(key, Lease{Holder: holder, Fence: fence, User: user})
	return fence, true
}

// Acquire is AcquireIfFree after revoking key, and nothing else, from an expired session.
func Acquire(table Table, key namespace.Key, holder Holder, user *api.User) (fence uint64, granted bool) {
	RevokeIfExpired(table, key, holder)
	return AcquireIfFree(table, key, holder, user)
}

// RevokeIfExpired takes key from an expired session other than holder.
func RevokeIfExpired(table Table, key namespace.Key, holder Holder) {
	if lease, found := Find(table, key); found && lease.Holder != holder && table.IsExpired(lease.Holder) {
		Release(table, key, lease.Holder, lease.Fence, nil)
		table.AddRevocation(key, lease)
	}
}

// Keep turns those of names that the directory lease on key covers into name leases.
func Keep(table Table, key namespace.Key, holder Holder, fence uint64, names []string) {
	for _, name := range names {
		Materialize(table, namespace.Key{DirectoryID: key.DirectoryID, Name: name}, holder, fence)
	}
}

// Release ends a lease, and returns false if fence is not current. A released name never falls under the
// present directory lease again. keepNames of a directory lease stay as name leases.
func Release(table Table, key namespace.Key, holder Holder, fence uint64, keepNames []string) bool {
	if !IsCurrent(table, key, holder, fence) {
		return false
	}
	if key.Name == "" {
		Keep(table, key, holder, fence, keepNames)
	} else if _, found := table.GetLease(key.Directory()); found {
		table.AddExclusion(key)
	}
	table.DeleteLease(key, holder)
	return true
}

// MaxAwaitedCommits bounds api.LeaseRelease.After.
const MaxAwaitedCommits = 8

// RecallPollCount polls of an office are outstanding for each shard, so that one waits at the hub while the other's response travels.
const RecallPollCount = 2

// MaxExclusions limits the names that a directory lease leaves out when it is granted.
const MaxExclusions = 10000
