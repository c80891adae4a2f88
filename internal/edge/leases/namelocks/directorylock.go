package namelocks

import (
	"slices"
	"time"

	"leasefs/internal/edge/call"
	"leasefs/internal/edge/savehint"
)

// This file tells savehint.Clock when the kernel holds the lock on a directory, and runs its timers.

// maxExpiriesPerLock bounds the time for which a burst of expired timers holds the mutex.
const maxExpiriesPerLock = 256

// NoteDirectoryLock records that the adapter holds a directory's lock until op returns.
func (t *Table) NoteDirectoryLock(op *call.Operation, directoryID string) {
	locks := getHeldLocks(op)
	if !op.IsDryRun && !slices.ContainsFunc(locks.directoryCalls, func(other *savehint.Call) bool { return other.DirectoryID() == directoryID }) {
		begun := &savehint.Call{UID: op.UID, IsAwaitingTimers: &op.EndsSessions}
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
func (t *Table) RestartTimer(timer *savehint.Timer, timeout time.Duration) {
	t.hints.Restart(timer, timeout, t.monitor.Now())
	t.StartIdleTimers()
}

// StartIdleTimers must follow the start of a timer.
func (t *Table) StartIdleTimers() {
	if !t.areIdleTimersRunning {
		t.areIdleTimersRunning = true
		t.monitor.Spawn(t.runIdleTimers)
	}
}

func (t *Table) runIdleTimers() {
	for expiryCount := 1; !t.monitor.IsClosed() && t.hints.HasTimers(); expiryCount++ {
		timer := t.hints.PopExpired(t.monitor.Now())
		if timer == nil {
			t.monitor.Sleep(savehint.TickInterval)
		} else if timer.OnExpiry(); expiryCount%maxExpiriesPerLock == 0 {
			t.monitor.Sleep(time.Millisecond)
		}
	}
	t.areIdleTimersRunning = false
}

// CountLockedWait adds delta to the waits in each directory whose lock the adapter holds for op.
func (t *Table) CountLockedWait(op *call.Operation, delta int) {
	for _, call := range getHeldLocks(op).directoryCalls {
		if t.lockedWaitCounts[call.DirectoryID()] += delta; t.lockedWaitCounts[call.DirectoryID()] == 0 {
			delete(t.lockedWaitCounts, call.DirectoryID())
		}
	}
}
