package fuse

import (
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// A rename between directories looks up its names under the kernel's lock of all such renames. The kernel needs that lock
// to move its entry of a directory that another office has moved, and fails that lookup with ESTALE without it. So that lookup
// preempts the renames whose lookups wait for the hub: they restart, and wait under no lock as in directorylock.go.

// preemptionTimeout bounds the wait for the preempted renames. A blocked call notices its preemption within 100 ms.
const preemptionTimeout = time.Second

// blockedLookup is a lookup that waits in the file system.
type blockedLookup struct {
	isPreempted atomic.Bool
	unlocked    chan struct{} // closed when the kernel has released the locks of its system call
}

// blockedLookupTable holds the blocked lookups by thread ID. The zero value is empty.
type blockedLookupTable struct{ lookups sync.Map }

// lookUpPreemptibly is lookUpAfterWait. It returns ErrWouldBlock if preemptRenames has chosen it.
func (a *adapter) lookUpPreemptibly(origin request, name string) (filesystem.Attributes, error) {
	var blocked *blockedLookup
	preemptible := origin
	preemptible.caller.IsInterrupted = func() bool {
		if blocked == nil {
			blocked = &blockedLookup{unlocked: make(chan struct{})}
			a.blockedLookups.lookups.Store(origin.threadID, blocked)
		}
		return blocked.isPreempted.Load() || origin.caller.IsInterrupted()
	}
	attributes, err := a.lookUpAfterWait(preemptible, name)
	if blocked == nil {
		return attributes, err
	}
	// A lookup that has waited in order to move an entry itself is answered, because the file system reports the move only once.
	if a.blockedLookups.lookups.CompareAndDelete(origin.threadID, blocked); !blocked.isPreempted.Load() || attributes.FormerParent != 0 {
		close(blocked.unlocked)
		return attributes, err
	}
	if err == nil {
		a.fileSystem.Forget(attributes.Node, 1)
	}
	a.restarts.add(origin.threadID, &restart{directory: origin.node, runDry: func(isInterrupted func() bool) error {
		close(blocked.unlocked)
		origin.caller.IsInterrupted = isInterrupted
		if found, err := a.fileSystem.Lookup(origin.caller, origin.node, name); err == nil { // the repetition reports an error
			a.dropFormerEntry(found)
			a.fileSystem.Forget(found.Node, 1)
		}
		return filesystem.ErrReady
	}})
	a.connection.InvalidateAttributes(uint64(origin.node))
	return filesystem.Attributes{}, filesystem.ErrWouldBlock
}

// preemptRenames blocks until the renames that wait in a lookup have released their locks.
// It leaves those that have used up their one repetition.
func (a *adapter) preemptRenames() {
	var preempted []*blockedLookup
	for key, value := range a.blockedLookups.lookups.Range {
		threadID, blocked := key.(uint32), value.(*blockedLookup)
		if _, _, isRename := procinfo.ReadRenamePaths(threadID); isRename && a.restarts.get(threadID) == nil {
			blocked.isPreempted.Store(true)
			preempted = append(preempted, blocked)
		}
	}
	timeout := time.After(preemptionTimeout)
	for _, blocked := range preempted {
		select {
		case <-blocked.unlocked:
		case <-timeout:
			return
		}
	}
}
