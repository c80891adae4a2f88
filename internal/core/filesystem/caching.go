package filesystem

import "time"

// CacheControl is the part of a FileSystem that serves an adapter whose remote clients cache files.
// That adapter keeps the caches coherent with the changes that its remote clients make, and passes on each open and close.
type CacheControl interface {
	CacheRecorder
	// SetClientCaches sets the receiver of invalidations.
	SetClientCaches(caches ClientCaches)
	// IsOutdated reports whether the handle's path may lead to other bytes than its client has cached.
	// It stays true, and is true for an unknown handle.
	IsOutdated(handle HandleID) bool
	// MarkCached precedes the first Read through a handle whose client caches data. Such a client reads bytes that
	// its program has not asked for, and reads no byte twice.
	MarkCached(handle HandleID)
	// GetFoldedPath returns the path of a handle's file, or "" if it has none.
	GetFoldedPath(handle HandleID) string
	// MarkHandlesLost precedes the end of a remote client's connection that it has not asked for. Its documents stay locked, as after a failover.
	MarkHandlesLost(client ClientID)
}

// ClientCaches stands for the caches of all remote clients.
type ClientCaches interface {
	// Invalidate reports that the handles of node, or all handles for RootNode, may be outdated.
	// It must neither block nor call the FileSystem.
	Invalidate(node NodeID)
	// WaitInvalidated waits until no client caches through a handle that is outdated at the call.
	WaitInvalidated(timeout time.Duration) error
}

// CacheID identifies one client's cache of one file, and stays the same when the client reconnects.
type CacheID string

// DetachReason says why a handle no longer stands for a cache.
type DetachReason int

// The reasons of CacheRecorder.DetachCache.
const (
	DetachDisconnected DetachReason = iota // the client may keep the handle and the cache
	DetachClosed                           // the client has closed the handle, and drops the cache with its last one
	DetachInvalidated                      // the client has dropped the cache
)

// CacheRecorder tracks the caches that a client keeps across a reconnect. Such a client drops a cache when an open
// shows it another inode number.
type CacheRecorder interface {
	// RecordCache attaches a handle to a cache of its present version. If that cache has missed a change,
	// the handle becomes outdated. Call waitDurable before the client gets any bytes.
	RecordCache(handle HandleID, cache CacheID) (waitDurable func())
	// DetachCache undoes RecordCache, before the handle is released.
	DetachCache(handle HandleID, cache CacheID, reason DetachReason)
	// CheckDetachedCaches follows a remote open, which must fail with its error. If a cache has missed a change of
	// the file, the file gets another inode number and the error is ErrStale. If other handles prevent that,
	// a write-open by the cache's user gets a *BusyError.
	CheckDetachedCaches(handle HandleID) error
	// RenumberClosedFile gives the file of node another inode number, and reports false if a handle prevents that.
	RenumberClosedFile(node NodeID) bool
	// RenumberGrownFile follows a remote open whose client knows a smaller size. The file gets another inode number, and the error
	// is ErrStale. If other handles prevent that, it is a *BusyError, or nil for a reader of a file that is still being written.
	// hasOtherHandles includes those that only the adapter knows.
	RenumberGrownFile(handle HandleID, hasOtherHandles bool) error
}
