package clientcache

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/filesystem"
)

const (
	// firstCheckDelay lets Samba and its client finish an open. The delay doubles with each check, up to sweepInterval.
	firstCheckDelay = 25 * time.Millisecond
	// sweepInterval separates the checks of all grants. They find what no event announces, such as the lease of a named stream.
	sweepInterval = time.Second
	// idleTimeout ends caching through handles without a request. No break can reach a client that has dropped off
	// the network, and Samba makes other opens wait for it.
	idleTimeout = 10 * time.Second
	// retryInterval is the least time between two sweeps, and between two checks of WaitInvalidated.
	retryInterval      = 10 * time.Millisecond
	maxCachedProcesses = 4096
	// breakTimeout exceeds the time after which Samba ends a lease whose break is not acknowledged.
	breakTimeout = 45 * time.Second
)

// Breaker serves one mount. It is safe for concurrent use.
type Breaker struct {
	server            Server
	control           filesystem.CacheControl
	logger            *slog.Logger
	errorLog          rate.Sometimes
	connections       *lru.Cache[filesystem.ClientID, *connection]
	deletingHandles   *lru.Cache[handleKey, struct{}]         // have FILE_DELETE_ON_CLOSE
	directoryDeleters *lru.Cache[uint64, filesystem.ClientID] // by inode number; have asked for its deletion through their only handle
	sweepDue          chan struct{}
	hasRenamedLeases  atomic.Bool

	mutex         sync.Mutex // guards the fields below; never held during a call of server or control
	filesByInode  fileIndex[uint64]
	filesByNode   fileIndex[filesystem.NodeID]
	filesByPath   fileIndex[processPath]
	schedules     map[uint64]*schedule // by inode number; only for keys of filesByInode
	renamedLeases []*renamedLease
	sentBreaks    *simplelru.LRU[handleKey, sentBreak]
	sizeReports   *simplelru.LRU[clientInode, sizeReports]
}

// schedule is a series of checks of one inode.
type schedule struct {
	timer     *time.Timer
	dueTime   time.Time
	nextDelay time.Duration
}

func (s *schedule) resetTimer(delay time.Duration) {
	s.dueTime = time.Now().Add(delay)
	s.timer.Reset(delay)
}

// NewBreaker returns a Breaker without handles. The caller runs RunSweeps.
func NewBreaker(server Server, control filesystem.CacheControl, logger *slog.Logger) *Breaker {
	connections, _ := lru.New[filesystem.ClientID, *connection](maxCachedProcesses) // fails only for a size below 1
	breaker := &Breaker{
		server: server, control: control, logger: logger, errorLog: rate.Sometimes{Interval: time.Minute},
		connections: connections, sweepDue: make(chan struct{}, 1), schedules: map[uint64]*schedule{},
		filesByInode: fileIndex[uint64]{}, filesByNode: fileIndex[filesystem.NodeID]{}, filesByPath: fileIndex[processPath]{},
	}
	breaker.sizeReports, _ = simplelru.NewLRU[clientInode, sizeReports](maxSizeReports, nil) // likewise
	breaker.sentBreaks, _ = simplelru.NewLRU[handleKey, sentBreak](maxSentBreaks, nil)       // likewise
	breaker.deletingHandles, _ = lru.New[handleKey, struct{}](maxDeletingHandles)            // likewise
	breaker.directoryDeleters, _ = lru.New[uint64, filesystem.ClientID](maxDeletingHandles)  // likewise
	control.SetClientCaches(breaker)
	return breaker
}

func (b *Breaker) logError(err error) {
	if err != nil && !errors.Is(err, ErrNotRunning) {
		b.errorLog.Do(func() { b.logger.Error("an SMB client's cache could not be checked or invalidated", "error", err) })
	}
}

// Invalidate implements filesystem.ClientCaches.
func (b *Breaker) Invalidate(node filesystem.NodeID) {
	if node == filesystem.RootNode {
		b.requestSweep()
	} else {
		b.scheduleNodeChecks(node, 0)
	}
}

// ExpectGrant reports that Samba may be opening node without data access. That restores the rights of a broken lease.
func (b *Breaker) ExpectGrant(node filesystem.NodeID) { b.scheduleNodeChecks(node, firstCheckDelay) }

func (b *Breaker) requestSweep() {
	channel.Notify(b.sweepDue)
}

func (b *Breaker) scheduleNodeChecks(node filesystem.NodeID, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if files := b.filesByNode[node]; files != nil {
		b.scheduleChecks(files[0].open.Inode, delay) // a node keeps its inode number while it has handles
	}
}

// scheduleChecks requires the mutex. It restarts the inode's series, and never postpones a check that is due within delay.
func (b *Breaker) scheduleChecks(inode uint64, delay time.Duration) {
	if pending := b.schedules[inode]; pending != nil {
		if time.Until(pending.dueTime) > delay {
			pending.resetTimer(delay)
		}
		pending.nextDelay = firstCheckDelay
		return
	}
	started := &schedule{dueTime: time.Now().Add(delay), nextDelay: firstCheckDelay}
	b.schedules[inode] = started
	started.timer = time.AfterFunc(delay, func() {
		b.advanceSchedule(inode, started)
		b.checkInode(inode)
	})
}

func (b *Breaker) advanceSchedule(inode uint64, fired *schedule) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.schedules[inode] != fired {
		return
	}
	if fired.nextDelay < sweepInterval {
		fired.resetTimer(fired.nextDelay)
		fired.nextDelay *= 2
	} else {
		fired.timer.Stop()
		delete(b.schedules, inode)
	}
}

// checkResult is the state of an inode's grants before the breaks of that check.
type checkResult struct {
	staleProcessIDs []uint64 // their clients have rights and may have none
	isUnreadable    bool
	hasWriteCache   bool
}

// checkInode breaks the grants on a file that exceed what their handles allow.
func (b *Breaker) checkInode(inode uint64) (result checkResult) {
	// A handle is registered before its grant is recorded, so in this order no grant lacks its handle.
	grants, err := b.server.ListGrants(inode)
	if b.logError(err); len(grants) == 0 {
		return checkResult{isUnreadable: err != nil}
	}
	grantsByProcess, filesByProcess := map[uint64][]Grant{}, fileIndex[uint64]{}
	for _, grant := range grants {
		result.hasWriteCache = result.hasWriteCache || grant.State&Write != 0
		grantsByProcess[grant.ProcessID] = append(grantsByProcess[grant.ProcessID], grant)
	}
	b.mutex.Lock()
	files := slices.Clone(b.filesByInode[inode])
	b.mutex.Unlock()
	for _, file := range files {
		filesByProcess.add(file.processID, file)
		if file.isOutdated() {
			isCleared, err := b.server.ClearWriteTime(inode, !file.isWriteTimeCleared.Load())
			file.isWriteTimeCleared.CompareAndSwap(false, isCleared)
			b.logError(err)
		}
	}
	for processID, grants := range grantsByProcess {
		if b.checkProcess(grants, filesByProcess[processID]) {
			result.staleProcessIDs = append(result.staleProcessIDs, processID)
		}
	}
	return result
}

// checkProcess is checkInode for the grants and handles of one connection, which share the client's cache.
func (b *Breaker) checkProcess(grants []Grant, files []*File) (isStale bool) {
	hasRights := slices.ContainsFunc(grants, func(grant Grant) bool { return grant.State != 0 })
	isCaching := hasRights || slices.ContainsFunc(grants, func(grant Grant) bool { return grant.IsLease })
	for _, file := range files {
		file.updateRecords(grants)
	}
	isStale = hasRights && (len(files) == 0 || slices.ContainsFunc(files, (*File).isOutdated) || slices.ContainsFunc(files, (*File).mayFillZeros))
	allowed := Read | Write
	if isStale || !slices.ContainsFunc(files, (*File).isActive) {
		allowed = 0
	} else if slices.ContainsFunc(files, func(file *File) bool { return file.isShared.Load() }) ||
		!slices.ContainsFunc(files, func(file *File) bool { return file.open.IsWritable }) { // only a write handle keeps the office's lease
		allowed = Read
	}
	for _, file := range files {
		if len(grants) >= len(files) {
			file.isRecorded.Store(true)
			file.connection.hasRecordedHandle.Store(true)
		}
		if isCaching {
			file.connection.isCaching.Store(true)
			file.reportCaching()
		}
	}
	if len(files) == 0 || !files[len(files)-1].isOpening() { // otherwise a check is scheduled
		for _, grant := range grants {
			b.limitGrant(grant, allowed)
		}
	}
	return isStale
}

// RunSweeps checks all grants periodically and on request, until done is closed.
func (b *Breaker) RunSweeps(done <-chan struct{}) {
	for ticks := time.Tick(sweepInterval); ; time.Sleep(retryInterval) {
		select {
		case <-done:
			return
		case <-ticks:
		case <-b.sweepDue:
		}
		inodes, err := b.server.ListOpenInodes()
		b.logError(err)
		for _, inode := range inodes {
			b.checkInode(inode)
		}
		b.dropClosedLeases()
	}
}

// WaitInvalidated implements filesystem.ClientCaches.
func (b *Breaker) WaitInvalidated(timeout time.Duration) error {
	b.mutex.Lock()
	files := slices.Concat(slices.Collect(maps.Values(b.filesByInode))...)
	b.mutex.Unlock()
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if files = slices.DeleteFunc(files, b.isCoherent); len(files) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("SMB clients still cache %d outdated handles after %s: %w", len(files), timeout, filesystem.ErrUnavailable)
		}
	}
}

// EndWriteCaching blocks until the clients that have node open have sent their cached writes and byte-range locks.
// Samba waits for that before a second client's open, but does not know of local programs.
func (b *Breaker) EndWriteCaching(node filesystem.NodeID, isInterrupted func() bool) error {
	if b == nil {
		return nil
	}
	for deadline := time.Now().Add(breakTimeout); ; time.Sleep(retryInterval) {
		b.mutex.Lock()
		files := slices.Clone(b.filesByNode[node])
		b.mutex.Unlock()
		for _, file := range files {
			file.isShared.Store(true)
		}
		switch {
		case len(files) == 0 || !b.checkInode(files[0].open.Inode).hasWriteCache:
			return nil
		case isInterrupted():
			return filesystem.ErrInterrupted
		case time.Now().After(deadline):
			return fmt.Errorf("an SMB client still caches writes after %s: %w", breakTimeout, filesystem.ErrUnavailable)
		}
	}
}

// isCoherent reports whether a handle is released, is current, or has a grant without rights.
func (b *Breaker) isCoherent(file *File) bool {
	b.mutex.Lock()
	isOpen := slices.Contains(b.filesByNode[file.open.Node], file)
	b.mutex.Unlock()
	if !isOpen || !file.isOutdated() {
		return true
	}
	wasRecorded := file.isRecorded.Load()
	result := b.checkInode(file.open.Inode)
	return wasRecorded && !result.isUnreadable && !slices.Contains(result.staleProcessIDs, file.processID)
}
