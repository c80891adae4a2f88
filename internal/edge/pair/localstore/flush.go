package localstore

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/storage/kv"
)

const (
	// DiskCheckInterval is the longest that the fsync of a batch is deferred.
	DiskCheckInterval = time.Second
	// diskTimeout is the longest fsync of a working disk. It is long because a failover ends open handles.
	diskTimeout = 10 * time.Second
	// diskProbeInterval makes an idle machine notice a hung disk too.
	diskProbeInterval = 5 * time.Second
	// flushDelay postpones the fsync of batches that nobody waits for, so that a save finds the disk idle.
	flushDelay = 5 * time.Millisecond
)

var errDiskHung = errors.New("an fsync has not returned within the disk timeout")

// Flusher is the group commit of a Store: each flush fsyncs all that was applied during the previous one.
type Flusher struct {
	monitor  *monitor.Monitor
	drafts   *drafttable.Table
	database kv.Store
	state    State

	appliedCount, syncedCount uint64 // of the Store's calls of kv.Store.Apply
	syncedPosition            uint64
	syncedRank                *api.PairRank
	dueCount, duePosition     uint64 // the batches after these are deferred
	scheduledCount            uint64 // at the last call of ScheduleFlush

	isFlushScheduled bool
	isFlushing       bool
	flushStartTime   time.Duration // on the run clock
	isHung           bool
}

// AppliedCount counts the Store's atomic writes. Unlike the position, it does not go back when the records are replaced.
func (f *Flusher) AppliedCount() uint64 { return f.appliedCount }

// SyncedCount is the AppliedCount that is fsynced.
func (f *Flusher) SyncedCount() uint64 { return f.syncedCount }

// SyncedPosition is the position at SyncedCount.
func (f *Flusher) SyncedPosition() uint64 { return f.syncedPosition }

// SyncedRank is the rank at SyncedCount.
func (f *Flusher) SyncedRank() *api.PairRank { return f.syncedRank }

// DuePosition is the position at the last StartFlush.
func (f *Flusher) DuePosition() uint64 { return f.duePosition }

// IsHung reports whether the flush in progress has exceeded the disk timeout.
func (f *Flusher) IsHung() bool { return f.isHung }

// IsAvailable reports whether the machine may take part in a quorum.
func (f *Flusher) IsAvailable() bool { return f.syncedCount > 0 && !f.isHung }

func (f *Flusher) getAppliedPosition() uint64 {
	return batchlog.GetHead(f.state.GetHistory()).GetPosition()
}

// Run blocks until the monitor closes. It calls onSynced after each flush.
func (f *Flusher) Run(onSynced func(wasAvailable bool)) {
	for !f.monitor.IsClosed() {
		if f.syncedCount >= f.dueCount {
			f.monitor.WorkDue.Wait()
			continue
		}
		appliedCount, position, rank := f.appliedCount, f.getAppliedPosition(), f.state.GetRank()
		flush, isSynced := f.syncDisk()
		if !isSynced {
			return
		}
		wasAvailable := f.IsAvailable()
		f.syncedCount, f.syncedPosition, f.syncedRank, f.isHung = appliedCount, position, rank, false
		f.drafts.FinishFlush(flush)
		onSynced(wasAvailable)
	}
}

// syncDisk fsyncs the drafts and then the records. It returns false if the monitor is closed.
func (f *Flusher) syncDisk() (flush drafttable.Flush, isSynced bool) {
	f.isFlushing, f.flushStartTime = true, f.monitor.RunClock().Now()
	defer func() {
		f.isFlushing = false
		f.monitor.ProgressMade.Broadcast()
	}()
	if flush, isSynced = f.drafts.BeginFlush(); isSynced {
		f.monitor.RunUnlocked(f.database.Sync)
	}
	return flush, !f.monitor.IsClosed()
}

// StartFlush has everything applied so far fsynced, here and on the standby.
func (f *Flusher) StartFlush() {
	if f.dueCount != f.appliedCount {
		f.dueCount, f.duePosition = f.appliedCount, f.getAppliedPosition()
		f.monitor.WorkDue.Broadcast()
	}
}

// ScheduleFlush calls StartFlush within flushDelay, unless a caller that waits has done so for all that is applied now.
func (f *Flusher) ScheduleFlush() {
	if f.scheduledCount = f.appliedCount; f.isFlushScheduled {
		return
	}
	f.isFlushScheduled = true
	f.monitor.Spawn(func() {
		for f.dueCount < f.scheduledCount && !f.monitor.IsClosed() {
			scheduledCount := f.scheduledCount
			if f.monitor.Sleep(flushDelay); f.dueCount < scheduledCount {
				f.StartFlush()
			}
		}
		f.isFlushScheduled = false
	})
}

// WaitForSync blocks until everything applied so far is fsynced. It returns false if the monitor is closed.
func (f *Flusher) WaitForSync() bool {
	f.StartFlush()
	for appliedCount := f.appliedCount; !f.monitor.IsClosed() && f.syncedCount < appliedCount; {
		f.monitor.ProgressMade.Wait()
	}
	return !f.monitor.IsClosed()
}

// WaitUntilIdle blocks while a flush is in progress.
func (f *Flusher) WaitUntilIdle() {
	for f.isFlushing {
		f.monitor.ProgressMade.Wait()
	}
}

// RunWatchdog blocks until the monitor closes. It flushes deferred batches, and calls onHung when a flush exceeds the disk timeout.
func (s *Store) RunWatchdog(onHung func(cause error)) {
	for f := s.flusher; f.monitor.Sleep(DiskCheckInterval); {
		f.StartFlush()
		switch elapsed := f.monitor.RunClock().Now() - f.flushStartTime; {
		case !f.isFlushing && elapsed >= diskProbeInterval:
			s.Commit(nil)
		case f.isFlushing && elapsed >= diskTimeout && !f.isHung:
			f.monitor.Logger.Error("leaving the pair", "error", errDiskHung, "timeout", diskTimeout)
			f.isHung = true
			onHung(errDiskHung)
		}
	}
}
