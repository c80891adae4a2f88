package filestore

import (
	"time"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/upload"
)

const (
	earlyUploadThreshold = 4 << 20 // sequential bytes that start a pass
	// Most saves end within earlyUploadDelay, and would only share their cores with the hashing.
	earlyUploadDelay = 250 * time.Millisecond
	// Without a standby, close waits for the upload. A writer this far ahead of it waits instead.
	maxWriteThroughBacklog = 16 << 20
	backlogPollTime        = 5 * time.Millisecond
	earlyUploadRetryTime   = 2 * time.Second
)

// earlyUploadState follows a run of sequential writes, whose bytes are uploaded while the application is
// still writing. The result is a checkpoint, from which Upload continues. file.mutex guards it.
type earlyUploadState struct {
	passEnd    uint64 // where the run was at the start of the last pass, or the start of the run
	writeEnd   uint64
	isRunning  bool
	hasStarted bool
	hasFailed  bool              // the last pass that ended did
	transfer   *content.Transfer // of the pass in progress
}

func (e *earlyUploadState) isDue() bool { return e.writeEnd-e.passEnd >= earlyUploadThreshold }

func (f *file) advanceEarlyUploadLocked(start, end uint64) {
	state := &f.earlyUpload
	if start > state.writeEnd+fetch.SequentialDistance || end+fetch.SequentialDistance < state.writeEnd {
		state.passEnd, state.writeEnd = start, start
	} else if start > state.writeEnd {
		state.passEnd += start - state.writeEnd // a gap does not count
	}
	state.writeEnd = max(state.writeEnd, end)
	if state.isDue() && !state.isRunning {
		isFirst := !state.hasStarted
		state.isRunning, state.hasStarted = true, true
		f.store.tasks.Go(func() {
			if isFirst && f.store.segments.GetRole() != content.RoleSolo {
				f.store.tasks.Sleep(earlyUploadDelay)
			}
			for f.runEarlyUploadPass() {
			}
		})
	}
}

// waitForBacklog slows a writer to the rate of the link while there is no standby and the hub answers.
func (f *file) waitForBacklog() {
	for f.isBacklogFull() && f.store.segments.GetRole() == content.RoleSolo {
		if !f.store.tasks.Sleep(backlogPollTime) {
			return
		}
	}
}

func (f *file) isBacklogFull() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := &f.earlyUpload
	backlog := state.writeEnd - state.passEnd
	if state.transfer != nil {
		backlog += state.transfer.RemainingBytes.Load()
	}
	return state.isRunning && !state.hasFailed && !f.isClosed && backlog > maxWriteThroughBacklog
}

func (f *file) runEarlyUploadPass() (shouldContinue bool) {
	store, state := f.store, &f.earlyUpload
	f.mutex.Lock()
	if state.isRunning = !f.isClosed && state.isDue(); !state.isRunning {
		f.mutex.Unlock()
		return false
	}
	state.passEnd = state.writeEnd
	truncateCount := f.truncateCount
	state.transfer = &content.Transfer{}
	pass := upload.EarlyPass{
		View:      extent.View{Size: min(f.view.Size, state.writeEnd), Base: f.view.Base, Extents: f.view.Extents.Clone()},
		LineageID: f.lineageID, Transfer: state.transfer, IsSpeculative: store.segments.GetRole() != content.RoleSolo,
	}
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
	err := store.uploader.UploadEarly(pass)
	f.mutex.Lock()
	state.transfer, state.hasFailed = nil, err != nil
	f.mutex.Unlock()
	if err != nil {
		store.config.Logger.Debug("early upload failed", "error", err)
		return store.tasks.Sleep(earlyUploadRetryTime)
	}
	return true
}
