package multiraft

import (
	"time"

	"leasefs/internal/kv"
	"leasefs/internal/sched"
)

const (
	// idleSyncInterval bounds how long a stalled disk goes unnoticed, and how far stored stamps trail.
	idleSyncInterval = 500 * time.Millisecond
	diskStallTimeout = time.Second
	// diskSlowTimeout is lower, so that leadership stays where it is when all disks stall together.
	diskSlowTimeout = 250 * time.Millisecond
	// maxQueuedJobs is the backlog above which messages from peers are dropped.
	maxQueuedJobs = 1 << 16
)

// job is a unit of the worker: either runLocked, or writes.
type job struct {
	runLocked func()

	writes   []kv.Write
	mustSync bool
	// onDurableLocked is called, in order, once this and all earlier jobs with mustSync are durable.
	onDurableLocked func()
}

type pipeline struct {
	jobs        []job
	jobReady    sched.Cond
	syncChanged sched.Cond // signals nextSync and the end of an fsync
	nextSync    []func()   // wait for an fsync that has not begun
	currentSync []func()   // wait for the fsync in progress
	isSyncing   bool
	syncStart   time.Duration
}

func (h *Host) enqueueLocked(next job) {
	h.pipeline.jobs = append(h.pipeline.jobs, next)
	h.pipeline.jobReady.Broadcast()
}

func (h *Host) isBackloggedLocked() bool {
	return len(h.pipeline.jobs)+len(h.pipeline.nextSync) > maxQueuedJobs
}

func (h *Host) isDiskStalledLocked() bool { return h.isSyncSlowerLocked(diskStallTimeout) }

func (h *Host) isSyncSlowerLocked(limit time.Duration) bool {
	return h.pipeline.isSyncing && h.scheduler.Now()-h.pipeline.syncStart > limit
}

func (h *Host) runWorkerLocked() {
	p := &h.pipeline
	for !h.isClosed {
		switch {
		case len(p.jobs) == 0:
			p.jobReady.Wait()
		case p.jobs[0].runLocked != nil:
			runLocked := p.jobs[0].runLocked
			p.jobs[0], p.jobs = job{}, p.jobs[1:]
			runLocked()
		default:
			h.writeBatchLocked()
		}
	}
}

// writeBatchLocked writes the leading jobs of the queue as one batch.
func (h *Host) writeBatchLocked() {
	p := &h.pipeline
	var writes []kv.Write
	jobCount := 0
	for ; jobCount < len(p.jobs) && p.jobs[jobCount].runLocked == nil; jobCount++ {
		writes = append(writes, p.jobs[jobCount].writes...)
	}
	jobs := p.jobs[:jobCount:jobCount]
	p.jobs = p.jobs[jobCount:]
	if len(writes) > 0 {
		sched.RunUnlocked(&h.mutex, func() { h.config.Store.Apply(writes) })
	}
	for _, written := range jobs {
		switch {
		case written.onDurableLocked == nil:
		case written.mustSync || len(p.nextSync) > 0:
			p.nextSync = append(p.nextSync, written.onDurableLocked)
			p.syncChanged.Broadcast()
		case len(p.currentSync) > 0:
			p.currentSync = append(p.currentSync, written.onDurableLocked)
		default:
			written.onDurableLocked()
		}
	}
	clear(jobs)
}

func (h *Host) runSyncerLocked() {
	p := &h.pipeline
	p.syncStart = h.scheduler.Now()
	for {
		sched.WaitUntil(h.scheduler, p.syncChanged, idleSyncInterval, func() bool { return h.isClosed || len(p.nextSync) > 0 })
		if h.isClosed {
			return
		}
		now := h.scheduler.Now()
		counter, writes := h.prepareSyncLocked(now - p.syncStart)
		p.currentSync, p.nextSync, p.isSyncing, p.syncStart = p.nextSync, nil, true, now
		sched.RunUnlocked(&h.mutex, func() {
			h.config.Store.Apply(writes)
			h.config.Store.Sync()
		})
		h.identity.counter = counter
		callbacks := p.currentSync
		p.currentSync, p.isSyncing = nil, false
		for _, onDurableLocked := range callbacks {
			onDurableLocked()
		}
		p.syncChanged.Broadcast()
	}
}
