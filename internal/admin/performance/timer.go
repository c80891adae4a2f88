package performance

import (
	"errors"
	"sync"
	"time"

	"leasefs/internal/core/filesystem"
)

// maxRetryPause is the longest time between two attempts of one open.
const maxRetryPause = 3 * time.Second

// timedFileSystem measures opens and saves.
type timedFileSystem struct {
	filesystem.FileSystem
	recorder *Recorder

	mutex        sync.Mutex
	pendingOpens map[filesystem.ClientID]pendingOpen
}

// pendingOpen is a write-open that Samba or the kernel will repeat.
type pendingOpen struct{ startTime, lastAttemptTime time.Time }

// TimeCalls returns base with its opens and saves recorded.
func (r *Recorder) TimeCalls(base filesystem.FileSystem) filesystem.FileSystem {
	return &timedFileSystem{FileSystem: base, recorder: r, pendingOpens: map[filesystem.ClientID]pendingOpen{}}
}

// recordWriteOpen counts the attempts of one open together.
func (f *timedFileSystem) recordWriteOpen(caller filesystem.Caller, startTime time.Time, err error) {
	now := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if pending, isPending := f.pendingOpens[caller.Client]; isPending {
		if delete(f.pendingOpens, caller.Client); startTime.Sub(pending.lastAttemptTime) < maxRetryPause {
			startTime = pending.startTime
		}
	}
	if !errors.Is(err, filesystem.ErrPending) && !errors.Is(err, filesystem.ErrStale) && !errors.Is(err, filesystem.ErrWouldBlock) {
		f.recorder.writeOpens.add(now.Sub(startTime))
		return
	}
	if len(f.pendingOpens) >= maxPendingOpens {
		clear(f.pendingOpens)
	}
	f.pendingOpens[caller.Client] = pendingOpen{startTime, now}
}

// maxPendingOpens bounds the records of clients that have given up.
const maxPendingOpens = 4096

func (f *timedFileSystem) Create(
	caller filesystem.Caller, parent filesystem.NodeID, name string, mode uint32, flags filesystem.OpenFlags,
) (filesystem.Attributes, filesystem.OpenResult, error) {
	startTime := time.Now()
	attributes, result, err := f.FileSystem.Create(caller, parent, name, mode, flags)
	f.recordWriteOpen(caller, startTime, err)
	return attributes, result, err
}

func (f *timedFileSystem) Open(caller filesystem.Caller, node filesystem.NodeID, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if !flags.Write {
		return f.FileSystem.Open(caller, node, flags)
	}
	startTime := time.Now()
	result, err := f.FileSystem.Open(caller, node, flags)
	f.recordWriteOpen(caller, startTime, err)
	return result, err
}

func (f *timedFileSystem) Flush(handle filesystem.HandleID) error {
	defer f.recorder.saves.addSince(time.Now())
	return f.FileSystem.Flush(handle)
}

func (f *timedFileSystem) Fsync(handle filesystem.HandleID) error {
	defer f.recorder.saves.addSince(time.Now())
	return f.FileSystem.Fsync(handle)
}
