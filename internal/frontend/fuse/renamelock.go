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

// lookUpPreemptibly is lookUpAfterWait. It returns ErrWouldBlock if preemptRenames has chosen it.
func (m *restartManager) lookUpPreemptibly(origin request, name string) (filesystem.Attributes, error) {
	var blocked *blockedLookup
	preemptible := origin
	preemptible.caller.IsInterrupted = func() bool {
		if blocked == nil {
			blocked = &blockedLookup{unlocked: make(chan struct{})}
			m.blockedLookups.Store(origin.threadID, blocked)
		}
		return blocked.isPreempted.Load() || origin.caller.IsInterrupted()
	}
	attributes, err := m.lookUpAfterWait(preemptible, name)
	if blocked == nil {
		return attributes, err
	}
	// A lookup that has waited in order to move an entry itself is answered, because the file system reports the move only once.
	if m.blockedLookups.CompareAndDelete(origin.threadID, blocked); !blocked.isPreempted.Load() || attributes.FormerParent != 0 {
		close(blocked.unlocked)
		return attributes, err
	}
	if err == nil {
		m.fileSystem.Forget(attributes.Node, 1)
	}
	m.add(origin.threadID, &restart{directory: origin.node, runDry: func(isInterrupted func() bool) error {
		close(blocked.unlocked)
		origin.caller.IsInterrupted = isInterrupted
		if found, err := m.fileSystem.Lookup(origin.caller, origin.node, name); err == nil { // the repetition reports an error
			m.dropFormerEntry(found)
			m.fileSystem.Forget(found.Node, 1)
		}
		return filesystem.ErrReady
	}})
	m.connection.InvalidateAttributes(uint64(origin.node))
	return filesystem.Attributes{}, filesystem.ErrWouldBlock
}

// preemptRenames blocks until the renames that wait in a lookup have released their locks.
// It leaves those that have used up their one repetition.
func (m *restartManager) preemptRenames() {
	var preempted []*blockedLookup
	for key, value := range m.blockedLookups.Range {
		threadID, blocked := key.(uint32), value.(*blockedLookup)
		if _, _, isRename := procinfo.ReadRenamePaths(threadID); isRename && m.get(threadID) == nil {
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

// dropFormerEntry precedes the entry of a directory that another office has moved. To move its own former entry, the kernel
// needs a lock that any waiting rename between directories holds, and fails the lookup with ESTALE without it.
func (m *restartManager) dropFormerEntry(attributes filesystem.Attributes) {
	if attributes.FormerParent == 0 {
		return
	}
	isFormerParentLocked := m.movingLookups.add(attributes)
	defer m.movingLookups.remove(attributes.Parent)
	m.preemptRenames()
	if isFormerParentLocked { // that lookup may be waiting for this one, and a waiting invalidation denies the kernel the former parent's lock
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		m.connection.InvalidateName(uint64(attributes.FormerParent), attributes.FormerName)
	}()
	// Only a later lookup of a moved directory is sure not to be waiting for this request.
	for isWaiting := true; isWaiting; isWaiting = m.movingLookups.contains(attributes.FormerParent) {
		select {
		case <-done:
			return
		case <-time.After(filesystem.CacheLifetime):
		}
	}
}

// movingLookups counts the lookups in dropFormerEntry by their directory, on which each has the kernel's shared lock.
type movingLookups struct {
	mutex  sync.Mutex
	counts map[filesystem.NodeID]int
}

// add counts the lookup of moved, and reports whether an earlier one has locked its former parent.
func (l *movingLookups) add(moved filesystem.Attributes) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[filesystem.NodeID]int{}
	}
	l.counts[moved.Parent]++
	return l.counts[moved.FormerParent] > 0
}

func (l *movingLookups) remove(directory filesystem.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[directory]--; l.counts[directory] == 0 {
		delete(l.counts, directory)
	}
}

func (l *movingLookups) contains(directory filesystem.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counts[directory] > 0
}
