package filestore

import (
	"errors"
	"time"

	"leasefs/internal/edge/content"
)

const (
	earlyUploadThreshold = 4 << 20 // sequential bytes that start a pass
	earlyUploadRetryTime = 2 * time.Second
)

// earlyUploadState follows a run of sequential writes, whose bytes are uploaded while the application is
// still writing. The result is a checkpoint, from which Upload continues. file.mutex guards it.
type earlyUploadState struct {
	passEnd   uint64 // where the run was at the start of the last pass, or the start of the run
	writeEnd  uint64
	isRunning bool
}

func (e *earlyUploadState) isDue() bool { return e.writeEnd-e.passEnd >= earlyUploadThreshold }

func (f *file) advanceEarlyUploadLocked(start, end uint64) {
	state := &f.earlyUpload
	if start > state.writeEnd+sequentialDistance || end+sequentialDistance < state.writeEnd {
		state.passEnd, state.writeEnd = start, start
	} else if start > state.writeEnd {
		state.passEnd += start - state.writeEnd // a gap does not count
	}
	state.writeEnd = max(state.writeEnd, end)
	if state.isDue() && !state.isRunning {
		state.isRunning = true
		f.store.tasks.Go(func() {
			for f.runEarlyUploadPass() {
			}
		})
	}
}

func (f *file) runEarlyUploadPass() (shouldContinue bool) {
	store, state := f.store, &f.earlyUpload
	f.mutex.Lock()
	if state.isRunning = !f.isClosed && state.isDue(); !state.isRunning {
		f.mutex.Unlock()
		return false
	}
	state.passEnd = state.writeEnd
	lineageID, truncateCount := f.lineageID, f.truncateCount
	pass := store.newUpload(view{min(f.size, state.writeEnd), f.base, f.extents.clone()}, lineageID, &content.Transfer{})
	for _, use := range f.uses {
		use.segment.Retain()
		defer use.segment.Release()
	}
	f.mutex.Unlock()

	pass.shouldStop = func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.truncateCount != truncateCount || store.checkpoints.isUploading(lineageID)
	}
	if _, err := pass.run(); err != nil && !errors.Is(err, errEarlyUploadStopped) {
		store.config.Logger.Debug("early upload failed", "error", err)
		return store.tasks.Sleep(earlyUploadRetryTime)
	}
	return true
}
