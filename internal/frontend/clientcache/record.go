package clientcache

import (
	"sync"
	"time"

	"leasefs/internal/core/filesystem"
)

// Linux's client keeps the rights of a lease when its connection ends. This file reports such leases to the file system.

// breakDeliveryTime bounds the time for which a request can be in flight that a client sent before it received a break.
// Samba's table is no proof of delivery: it shows no rights after a timeout too, and the break of a read lease has no acknowledgement.
const breakDeliveryTime = time.Second

// cacheRecords are the caches that a File is attached to.
type cacheRecords struct {
	mutex      sync.Mutex                       // held during calls of the file system that do not block
	breakTimes map[filesystem.CacheID]time.Time // when the lease was first seen without rights; zero while it has some
	waits      []func()                         // for records that may not be durable
	isClosed   bool
}

// updateRecords is called with the grants that the handle's connection has on its file.
func (f *File) updateRecords(grants []Grant) {
	records, control := &f.records, f.breaker.control
	records.mutex.Lock()
	defer records.mutex.Unlock()
	for _, grant := range grants {
		if grant.IsLease && grant.RetainedCache == "" {
			f.connection.hasOtherKey.Store(true)
		}
		if grant.RetainedCache == "" || records.isClosed {
			continue
		}
		f.connection.retainsCaches.Store(true)
		switch breakTime, isAttached := records.breakTimes[grant.RetainedCache]; {
		case grant.State != 0 && (!isAttached || !breakTime.IsZero()):
			if records.breakTimes == nil {
				records.breakTimes = map[filesystem.CacheID]time.Time{}
			}
			records.breakTimes[grant.RetainedCache] = time.Time{}
			records.waits = append(records.waits, control.RecordCache(f.open.Handle, grant.RetainedCache))
		case grant.State != 0 || !isAttached:
		case breakTime.IsZero():
			records.breakTimes[grant.RetainedCache] = time.Now()
		case f.connection.hasRequestAfter(breakTime.Add(breakDeliveryTime)):
			delete(records.breakTimes, grant.RetainedCache)
			control.DetachCache(f.open.Handle, grant.RetainedCache, filesystem.DetachInvalidated)
		}
	}
}

// waitForRecords blocks until the handle's records would survive a failover.
func (f *File) waitForRecords() {
	f.recordWait.Lock()
	defer f.recordWait.Unlock()
	f.records.mutex.Lock()
	waits := f.records.waits
	f.records.waits = nil
	f.records.mutex.Unlock()
	for _, waitDurable := range waits {
		waitDurable()
	}
}

// NeedsFlush reports whether the client may keep its cache across a reconnect, so that RecordClose must see the close.
func (f *File) NeedsFlush() bool { return f != nil && f.connection.mayRetainCaches() }

func (c *connection) mayRetainCaches() bool {
	return c.retainsCaches.Load() || !c.hasRecordedHandle.Load()
}

// hasOnlyLinuxKeys is false for a client with random lease keys, although one in 64 of those has a RetainedCache.
func (c *connection) hasOnlyLinuxKeys() bool { return c.retainsCaches.Load() && !c.hasOtherKey.Load() }

func (b *Breaker) mayRetainCaches(client filesystem.ClientID) bool {
	known, isKnown := b.connections.Get(client)
	return !isKnown || known.mayRetainCaches()
}

// RenumberForClient is CacheRecorder.RenumberClosedFile, unless the client is known not to be Linux's.
func (b *Breaker) RenumberForClient(client filesystem.ClientID, node filesystem.NodeID) bool {
	return b.mayRetainCaches(client) && b.control.RenumberClosedFile(node)
}

// RecordSave follows an fsync, after which the client's cache has the new version.
func (f *File) RecordSave() {
	if f == nil {
		return
	}
	f.records.mutex.Lock()
	defer f.records.mutex.Unlock()
	for cache, breakTime := range f.records.breakTimes {
		if breakTime.IsZero() {
			f.breaker.control.RecordCache(f.open.Handle, cache) // the former record is safe, so this one need not be durable
		}
	}
}

// RecordClose is called when Samba closes the handle. It calls isRequested, which reports whether the client asked
// for the close, only if the handle has a record.
func (f *File) RecordClose(isRequested func() bool) {
	if f == nil {
		return
	}
	f.records.mutex.Lock()
	defer f.records.mutex.Unlock()
	reason := filesystem.DetachDisconnected
	if len(f.records.breakTimes) > 0 && isRequested() {
		reason = filesystem.DetachClosed
	}
	for cache := range f.records.breakTimes {
		f.breaker.control.DetachCache(f.open.Handle, cache, reason)
	}
	f.records.breakTimes, f.records.isClosed = nil, true
}

// IsLinuxClient reports whether the handle's connection is known to be from Linux's client.
func (f *File) IsLinuxClient() bool {
	f.PrepareAccess()
	return f != nil && f.connection.retainsCaches.Load()
}
