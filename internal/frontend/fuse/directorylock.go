package fuse

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/device"
)

// The kernel holds a directory's lock during each change of its names, so a change must not wait for another office
// or an upload. It returns ESTALE instead. The kernel then unlocks the directory, walks the path once more and repeats
// the change. On that walk it checks the directory's mode, with a GETATTR under no lock, and the change waits there.

// restartTimeout bounds the time from an ESTALE to the next request of the system call.
const restartTimeout = 30 * time.Second

// restart is a system call that has used up its one repetition.
type restart struct {
	directory filesystem.NodeID
	// runDry waits until the change can proceed. It is nil if there is nothing to wait for.
	runDry func(isInterrupted func() bool) error
	// A change of attributes waits in the lookup of the name that awaited has, which then gives the kernel revision.
	awaited  filesystem.Attributes
	revision filesystem.Revision
	expiry   *time.Timer
}

// restartManager keeps requests from waiting under the kernel's locks, here and in inodelock.go and renamelock.go.
type restartManager struct {
	fileSystem filesystem.FileSystem
	connection *device.Connection

	restarts, blockedLookups sync.Map // by thread ID
	movingLookups            movingLookups
	// dryRunCounts counts the restarts that have runDry, by directory modulo its length.
	dryRunCounts [1024]atomic.Int32
}

func (m *restartManager) getDryRunCount(node filesystem.NodeID) *atomic.Int32 {
	return &m.dryRunCounts[node%filesystem.NodeID(len(m.dryRunCounts))]
}

// mayHaveDryRun reports whether a restart may need the next GETATTR of node.
func (m *restartManager) mayHaveDryRun(node filesystem.NodeID) bool {
	return m.getDryRunCount(node).Load() > 0
}

// expectRepetition precedes an ESTALE, after which the kernel repeats the thread's system call.
func (m *restartManager) expectRepetition(threadID uint32) { m.add(threadID, &restart{}) }

func (m *restartManager) add(threadID uint32, added *restart) {
	m.remove(threadID)
	if added.runDry != nil {
		m.getDryRunCount(added.directory).Add(1)
	}
	added.expiry = time.AfterFunc(restartTimeout, func() { m.removeIfCurrent(threadID, added) })
	m.restarts.Store(threadID, added)
}

func (m *restartManager) get(threadID uint32) *restart {
	value, _ := m.restarts.Load(threadID)
	found, _ := value.(*restart)
	return found
}

// remove reports whether the thread had a restart.
func (m *restartManager) remove(threadID uint32) bool {
	found := m.get(threadID)
	if found != nil {
		found.expiry.Stop()
		m.removeIfCurrent(threadID, found)
	}
	return found != nil
}

func (m *restartManager) removeIfCurrent(threadID uint32, removed *restart) {
	if m.restarts.CompareAndDelete(threadID, removed) && removed.runDry != nil {
		m.getDryRunCount(removed.directory).Add(-1)
	}
}

// changeNames runs change, which the kernel has requested under the lock of the directory origin.node.
// It may call change again after the reply, when the buffers of the request are invalid.
func (m *restartManager) changeNames(origin request, change func(request) error) error {
	previous := m.get(origin.threadID)
	followsDryRun := previous != nil && previous.directory == origin.node
	// The threads of another PID namespace all have ID 0.
	origin.caller.IsNonblocking = !m.remove(origin.threadID) && origin.threadID != 0
	err := change(origin)
	if followsDryRun && errors.Is(err, filesystem.ErrStale) {
		// Another office has changed the path during the system call, and the kernel does not resolve it a third time.
		return &filesystem.BusyError{}
	}
	if errors.Is(err, filesystem.ErrWouldBlock) {
		m.add(origin.threadID, &restart{directory: origin.node, runDry: func(isInterrupted func() bool) error {
			origin.caller.IsNonblocking, origin.caller.IsDryRun, origin.caller.IsInterrupted = false, true, isInterrupted
			return change(origin)
		}})
		m.connection.InvalidateAttributes(uint64(origin.node))
	}
	return err
}

// takeWait precedes a GETATTR of node. It returns nil unless the thread's restart waits in that request.
// A failure of wait ends the system call, whose repetition would wait again.
func (m *restartManager) takeWait(threadID uint32, node filesystem.NodeID) (wait func(isInterrupted func() bool) error) {
	waiting := m.get(threadID)
	if waiting == nil || waiting.runDry == nil || waiting.directory != node {
		return nil
	}
	m.remove(threadID)
	return func(isInterrupted func() bool) error {
		if err := waiting.runDry(isInterrupted); !filesystem.AllowsRepetition(err) {
			return err
		}
		m.add(threadID, &restart{directory: node})
		return nil
	}
}
