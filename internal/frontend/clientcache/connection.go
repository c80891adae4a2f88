package clientcache

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"leasefs/internal/core/filesystem"
)

// connection is the smbd process of one client.
type connection struct {
	processID           uint64 // as in Grant; with 0, its grants match no handle and are broken
	hasRecordedHandle   atomic.Bool
	isCaching           atomic.Bool   // one of its handles has had a lease or an oplock
	retainsCaches       atomic.Bool   // one of its grants has had a RetainedCache
	hasOtherKey         atomic.Bool   // one of its leases has had none
	lastDirectoryOpenID atomic.Uint64 // see takeNewHandle
	startTime           time.Time
	lastRequest         atomic.Int64 // nanoseconds after startTime
}

func (c *connection) recordRequest() { c.lastRequest.Store(int64(time.Since(c.startTime))) }

func (c *connection) hasRequestAfter(limit time.Time) bool {
	return c.startTime.Add(time.Duration(c.lastRequest.Load())).After(limit)
}

func (b *Breaker) getConnection(open Open) *connection {
	if cached, isCached := b.connections.Get(open.Client); isCached {
		return cached
	}
	processID, err := findNamespacedID(open.ThreadID)
	found := &connection{processID: processID, startTime: time.Now()}
	if b.logError(err); err == nil && open.Client != 0 {
		b.connections.Add(open.Client, found)
	}
	return found
}

// CountHandles returns the number of SMB handles that the process of client has on inode, or false if the server's table is unreadable.
func (b *Breaker) CountHandles(client filesystem.ClientID, threadID uint32, inode uint64) (handleCount int, isKnown bool) {
	if !b.server.AllowsCaching() {
		return 0, false
	}
	grants, err := b.server.ListGrants(inode)
	b.logError(err)
	processID := b.getConnection(Open{Client: client, ThreadID: threadID}).processID
	for _, grant := range grants {
		if grant.ProcessID == processID {
			handleCount++
		}
	}
	return handleCount, err == nil && processID != 0
}

// IsDeletionPending is for filesystem.Caller. It is false if the server's table is unreadable.
func (b *Breaker) IsDeletionPending(inode uint64) bool {
	processIDs, _, err := b.server.ListDeletingProcesses(inode)
	b.logError(err)
	return len(processIDs) > 0
}

// IsDeletionAccepted is IsDeletionPending without the handles that only have the right to delete.
func (b *Breaker) IsDeletionAccepted(inode uint64) bool {
	processIDs, isPending, err := b.server.ListDeletingProcesses(inode)
	b.logError(err)
	return isPending || b.hasDeleteOnClose(inode, processIDs)
}

// MayRequestDeletion reports whether the process of client has a handle with the right to delete inode, whose deletion is not accepted yet.
func (b *Breaker) MayRequestDeletion(client filesystem.ClientID, threadID uint32, inode uint64) bool {
	if !b.server.AllowsCaching() {
		return false
	}
	processIDs, isPending, err := b.server.ListDeletingProcesses(inode)
	b.logError(err)
	return len(processIDs) > 0 && !isPending && slices.Contains(processIDs, b.getConnection(Open{Client: client, ThreadID: threadID}).processID)
}

// findNamespacedID returns the ID that a thread has in its own PID namespace.
func findNamespacedID(threadID uint32) (uint64, error) {
	process, err := procfs.NewProc(int(threadID))
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return 0, err
	}
	if len(status.NSpids) == 0 {
		return 0, fmt.Errorf("the status of thread %d has no NSpid", threadID)
	}
	return status.NSpids[len(status.NSpids)-1], nil
}
