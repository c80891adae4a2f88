package namelocks

import (
	"slices"
	"time"

	"leasefs/internal/edge/call"
	"leasefs/internal/edge/idletime"
)

// This file tells idletime.Clock when the kernel holds the lock on a directory.

// NoteDirectoryLock records that the adapter holds a directory's lock until op returns.
func (t *Table) NoteDirectoryLock(op *call.Operation, directoryID string) {
	locks := getHeldLocks(op)
	if !op.IsDryRun && !slices.ContainsFunc(locks.directoryCalls, func(other *idletime.Call) bool { return other.DirectoryID() == directoryID }) {
		begun := &idletime.Call{UID: op.UID, IsAwaitingTimers: &op.EndsSessions}
		t.hints.BeginCall(begun, directoryID, t.monitor.Now())
		locks.directoryCalls = append(locks.directoryCalls, begun)
	}
}

// NoteDirectoryUnlocks follows op, and reports whether the adapter has held a directory's lock for it.
func (t *Table) NoteDirectoryUnlocks(op *call.Operation) (hadLocks bool) {
	calls := getHeldLocks(op).directoryCalls
	for _, ended := range calls {
		t.hints.EndCall(ended, t.monitor.Now())
	}
	return len(calls) > 0
}

// RestartTimer makes timer expire after timeout of idle time.
func (t *Table) RestartTimer(timer *idletime.Timer, timeout time.Duration) {
	t.hints.Restart(timer, timeout, t.monitor.Now())
	t.monitor.TimerStarted().Broadcast()
}

// CountLockedWait adds delta to the waits in each directory whose lock the adapter holds for op.
func (t *Table) CountLockedWait(op *call.Operation, delta int) {
	for _, call := range getHeldLocks(op).directoryCalls {
		if t.lockedWaitCounts[call.DirectoryID()] += delta; t.lockedWaitCounts[call.DirectoryID()] == 0 {
			delete(t.lockedWaitCounts, call.DirectoryID())
		}
	}
}
