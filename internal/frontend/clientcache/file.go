package clientcache

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// Open describes a handle that the process of an SMB connection has opened on the mount.
type Open struct {
	Client     filesystem.ClientID
	ThreadID   uint32 // the process's main thread
	Handle     filesystem.HandleID
	Node       filesystem.NodeID
	Inode      uint64
	Size       uint64
	ModifyTime int64 // from GetReportedModifyTime
	IsWritable bool
	IsLocked   bool // the file has a byte-range lock
	HasStreams bool // named ones
}

// File is a registered Open. The methods of a nil File do nothing.
type File struct {
	open       Open
	breaker    *Breaker
	connection *connection
	processPath
	openTime   time.Time
	lastAccess atomic.Int64 // nanoseconds after openTime
	// isRecorded is set once Samba's table has had the handle, which is some time after the mount's reply.
	isRecorded                     atomic.Bool
	isAccessed, isWriteTimeCleared atomic.Bool
	firstAccess, markCached        sync.Once
	records                        cacheRecords
	recordWait                     sync.Mutex // held during waitForRecords
	knownSize                      uint64     // see findKnownSize
	firstBreakTime                 time.Time  // of the first access, if that has broken all rights
	modifyTime                     int64      // see GetReportedModifyTime; guarded by the breaker's mutex
	hasFailedRead                  atomic.Bool
	isShared                       atomic.Bool // a local program may write the file, or have a lock on it
	pages                          atomic.Pointer[cachedPages]
}

type processPath struct {
	processID uint64 // as in Grant
	path      string // at the open
}

// fileIndex has no empty values.
type fileIndex[K comparable] map[K][]*File

func (i fileIndex[K]) add(key K, file *File) { i[key] = append(i[key], file) }

func (i fileIndex[K]) remove(key K, file *File) {
	if i[key] = slices.DeleteFunc(i[key], func(other *File) bool { return other == file }); len(i[key]) == 0 {
		delete(i, key)
	}
}

// AddFile registers a handle before the mount replies to its open.
func (b *Breaker) AddFile(open Open) *File {
	if !b.server.AllowsCaching() {
		return nil
	}
	opener := b.getConnection(open)
	opener.recordRequest()
	file := &File{open: open, breaker: b, openTime: time.Now(), connection: opener, processPath: processPath{opener.processID, b.control.GetFoldedPath(open.Handle)}}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	file.isShared.Store(open.IsLocked)
	file.modifyTime = open.ModifyTime
	file.knownSize = b.findKnownSize(file)
	b.filesByInode.add(open.Inode, file)
	b.filesByNode.add(open.Node, file)
	b.filesByPath.add(file.processPath, file)
	b.scheduleChecks(open.Inode, firstCheckDelay)
	return file
}

// CheckOpen returns the error with which the open of the new handle must fail, as in filesystem.CacheRecorder.
func (f *File) CheckOpen() error {
	switch {
	case f == nil:
		return nil
	case f.hasStaleCache():
		return filesystem.ErrStale
	}
	if err := f.breaker.control.CheckDetachedCaches(f.open.Handle); err != nil {
		return err
	}
	return f.checkKnownSize()
}

// hasStaleCache reports whether the client could answer reads of the new handle with the bytes of an earlier one.
// The open must then be repeated, because the process cannot send a break while it is blocked in the open.
func (f *File) hasStaleCache() bool {
	if f.path == "" {
		return false
	}
	b := f.breaker
	b.mutex.Lock()
	related := slices.Concat(b.filesByPath[f.processPath], b.filesByInode[f.open.Inode])
	b.mutex.Unlock()
	return slices.ContainsFunc(related, func(other *File) bool {
		return other != f && other.processID == f.processID && other.isOutdated() &&
			slices.Contains(b.checkInode(other.open.Inode).staleProcessIDs, f.processID)
	})
}

// PrepareAccess precedes each read and write. At the first one Samba has recorded its grant, so the file system
// learns whether the client caches, and a break is queued ahead of the reply.
func (f *File) PrepareAccess() {
	if f != nil {
		f.lastAccess.Store(int64(time.Since(f.openTime)))
		f.connection.recordRequest()
		f.firstAccess.Do(func() {
			f.isAccessed.Store(true)
			result := f.breaker.checkInode(f.open.Inode)
			if result.hasWriteCache && (f.isShared.Load() || f.isOutdated()) {
				f.startPageTracking()
			}
			if result.isUnreadable {
				f.reportCaching()
			} else if slices.Contains(result.staleProcessIDs, f.processID) {
				f.firstBreakTime = time.Now()
			}
		})
		f.waitForRecords()
	}
}

// NeedsDirectIO reports whether the client may have asked for a lease, so that PrepareAccess must see its first read.
func (f *File) NeedsDirectIO() bool {
	return f != nil && (f.connection.isCaching.Load() || !f.connection.hasRecordedHandle.Load())
}

func (f *File) isOutdated() bool { return f.breaker.control.IsOutdated(f.open.Handle) }

// isActive is always true for a database's shared memory, which a client uses through a mapping, without requests. After a break
// the client would send SQLite's shared locks, Samba would refuse the write-back of the locked page, and the client would discard it.
func (f *File) isActive() bool {
	return namespace.IsSharedMemoryName(f.path) || time.Since(f.openTime)-time.Duration(f.lastAccess.Load()) < idleTimeout
}

// isOpening reports whether the client may not have processed the reply to the open yet. Linux's client would
// acknowledge a break at that time, and then take the rights of the reply.
func (f *File) isOpening() bool {
	return !f.isAccessed.Load() && time.Since(f.openTime) < firstCheckDelay
}

func (f *File) reportCaching() {
	f.markCached.Do(func() { f.breaker.control.MarkCached(f.open.Handle) })
}

// Remove precedes the release of the handle.
func (f *File) Remove() {
	if f == nil {
		return
	}
	f.RecordClose(func() bool { return false })
	b := f.breaker
	b.mutex.Lock()
	b.filesByInode.remove(f.open.Inode, f)
	b.filesByNode.remove(f.open.Node, f)
	b.filesByPath.remove(f.processPath, f)
	if pending := b.schedules[f.open.Inode]; pending != nil && b.filesByInode[f.open.Inode] == nil {
		pending.timer.Stop()
		delete(b.schedules, f.open.Inode)
	}
	b.mutex.Unlock()
	b.checkInode(f.open.Inode) // an SMB handle without data access has no handle on the mount, and keeps the lease
}
