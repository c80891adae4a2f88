package filestore

import (
	"math"
	"time"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/upload"
)

const (
	earlyUploadThreshold = 4 << 20   // sequential bytes that start a pass
	soloUploadThreshold  = 512 << 10 // the same without a standby
	// Most saves end within earlyUploadDelay, and would only share their cores with the hashing.
	earlyUploadDelay     = 250 * time.Millisecond
	earlyUploadRetryTime = 2 * time.Second

	// Without a standby, close waits for the upload. So a writer may be ahead of that by what the link carries in backlogTime.
	backlogTime     = 2 * time.Second
	minBacklogBytes = 4 << 20
	// maxUnprovenBacklogBytes applies while most bytes need no transfer, which says nothing of the next ones.
	maxUnprovenBacklogBytes = 16 << 20
	// maxPassFailureCount tells a link that is down from one stall, during which a writer could get gigabytes ahead.
	maxPassFailureCount = 2
	backlogPollTime     = 5 * time.Millisecond
)

// earlyUploadState follows the writes to a file, whose bytes are uploaded in passes while the application is
// still writing. The result is a checkpoint, from which Upload continues. file.mutex guards it.
type earlyUploadState struct {
	passEnd         uint64 // where the run of sequential writes was at the start of the last pass, or the start of the run
	writeEnd        uint64
	highestWriteEnd uint64 // of all runs
	unsentBytes     uint64 // written since the start of the last pass
	writtenBytes    uint64

	isRunning    bool // a pass is, and has not let the next one begin
	hasStarted   bool
	activeCount  int               // of passes with packs in flight
	failureCount int               // of consecutive passes
	transfer     *content.Transfer // of the last pass until it ends, which covers all that earlier ones have in flight

	durableBytes, sentBytes recentGrowth
}

// recentGrowth estimates by how much a counter has grown in the last backlogTime.
type recentGrowth struct {
	value      uint64
	growth     float64
	sampleTime time.Time
}

func (r *recentGrowth) addSample(value uint64, now time.Time) uint64 {
	if value = max(value, r.value); !r.sampleTime.IsZero() {
		r.growth = (r.growth + float64(value-r.value)) * math.Exp(-float64(now.Sub(r.sampleTime))/float64(backlogTime))
	}
	r.value, r.sampleTime = value, now
	return uint64(r.growth)
}

func (e *earlyUploadState) countBytesInFlight() uint64 {
	if e.transfer == nil {
		return 0
	}
	return e.transfer.RemainingBytes.Load()
}

// isDue makes a pass wait for as many new bytes as are in flight, because it hashes those again.
func (e *earlyUploadState) isDue(isSolo bool) bool {
	if !isSolo {
		return e.writeEnd-e.passEnd >= earlyUploadThreshold
	}
	return (e.writeEnd-e.passEnd >= soloUploadThreshold || e.unsentBytes > minBacklogBytes) && e.unsentBytes >= e.countBytesInFlight()
}

func (f *file) isSolo() bool { return f.store.segments.GetRole() == content.RoleSolo }

func (f *file) advanceEarlyUploadLocked(start, end uint64) {
	state := &f.earlyUpload
	if start > state.writeEnd+fetch.SequentialDistance || end+fetch.SequentialDistance < state.writeEnd {
		state.passEnd, state.writeEnd = start, start
	} else if start > state.writeEnd {
		state.passEnd += start - state.writeEnd // a gap does not count
	}
	state.writeEnd, state.highestWriteEnd = max(state.writeEnd, end), max(state.highestWriteEnd, end)
	state.unsentBytes = min(state.unsentBytes+end-start, f.view.Size)
	state.writtenBytes += end - start
	f.startPassIfDueLocked()
}

func (f *file) startPassIfDueLocked() {
	state := &f.earlyUpload
	awaitsEarlierPass := state.failureCount > 0 && state.activeCount > 0 // a retry would share its packs, and fail with them
	if state.isRunning || awaitsEarlierPass || f.isClosed || state.unsentBytes < soloUploadThreshold || !state.isDue(f.isSolo()) {
		return
	}
	isFirst := !state.hasStarted
	state.isRunning, state.hasStarted = true, true
	f.store.tasks.Go(func() {
		if isFirst && !f.isSolo() {
			f.store.tasks.Sleep(earlyUploadDelay)
		}
		f.runEarlyUploadPass()
	})
}

// waitForBacklog slows a writer to the rate of the link while there is no standby and the hub answers.
func (f *file) waitForBacklog() {
	for f.isBacklogFull() {
		if !f.store.tasks.Sleep(backlogPollTime) {
			return
		}
	}
}

func (f *file) isBacklogFull() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := &f.earlyUpload
	// The passes of other files can occupy the limiter, so that this file's are not even attempted.
	if !state.hasStarted || max(state.failureCount, f.store.uploader.CountFailedRounds()) >= maxPassFailureCount || f.isClosed || !f.isSolo() {
		return false
	}
	f.startPassIfDueLocked()
	backlog, now := state.unsentBytes+state.countBytesInFlight(), time.Now()
	durableBytes := state.durableBytes.addSample(state.writtenBytes-min(backlog, state.writtenBytes), now)
	return backlog > max(minBacklogBytes, min(durableBytes, maxUnprovenBacklogBytes), state.sentBytes.addSample(f.store.uploader.CountSentBytes(), now))
}

// runEarlyUploadPass blocks. Without a standby, the next pass may begin while the last bytes of this one are in flight.
func (f *file) runEarlyUploadPass() {
	store, state, isSolo := f.store, &f.earlyUpload, f.isSolo()
	f.mutex.Lock()
	if state.isRunning = !f.isClosed && state.isDue(isSolo); !state.isRunning {
		f.mutex.Unlock()
		return
	}
	pass := upload.EarlyPass{
		View:      extent.View{Size: f.view.Size, Base: f.view.Base, Extents: f.view.Extents.Clone()},
		LineageID: f.lineageID, Transfer: &content.Transfer{}, IsSpeculative: !isSolo,
	}
	if isSolo { // the backlog counts only the last pass, which must therefore cover every write
		pass.View.Size = min(pass.View.Size, state.highestWriteEnd)
	} else {
		pass.View.Size = min(pass.View.Size, state.writeEnd)
	}
	overlapsNextPass := isSolo && state.failureCount == 0
	pass.Transfer.RemainingBytes.Store(state.unsentBytes + state.countBytesInFlight())
	state.passEnd, state.unsentBytes, state.transfer = state.writeEnd, 0, pass.Transfer
	state.activeCount++
	truncateCount := f.truncateCount
	for _, use := range f.uses {
		use.segment.Retain()
		defer use.segment.Release()
	}
	f.mutex.Unlock()

	pass.IsObsolete = func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.truncateCount != truncateCount
	}
	waitUntilDurable, err := store.uploader.StartEarly(pass)
	if err == nil && overlapsNextPass {
		f.allowNextPass()
	} else {
		defer f.allowNextPass()
	}
	if err == nil {
		err = waitUntilDurable()
	}
	if err != nil {
		store.config.Logger.Debug("early upload failed", "error", err)
	}
	if failureCount := f.finishPass(pass.Transfer, err); err != nil && (failureCount >= maxPassFailureCount || !isSolo) {
		store.tasks.Sleep(earlyUploadRetryTime)
	}
}

// finishPass returns to the backlog what the pass with transfer has left, unless a later pass covers that.
func (f *file) finishPass(transfer *content.Transfer, err error) (failureCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := &f.earlyUpload
	if state.activeCount--; state.transfer == transfer {
		state.transfer, state.unsentBytes = nil, min(state.unsentBytes+transfer.RemainingBytes.Load(), f.view.Size)
		if state.failureCount++; err == nil {
			state.failureCount = 0
		}
	}
	return state.failureCount
}

func (f *file) allowNextPass() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.earlyUpload.isRunning = false
	f.startPassIfDueLocked()
}
