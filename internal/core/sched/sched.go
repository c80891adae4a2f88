// Package sched is the only source of time, randomness and concurrency for protocol code.
//
// Invariant: protocol code uses no go statement, channel, context or timer, and lets no map iteration order affect
// its behavior. It guards its state with a sync.Mutex, which it never holds across a call that blocks,
// and reacquires that mutex with defer. A simulation can then run it one task at a time, end a task by
// unwinding it, and replay a seed exactly.
package sched

import (
	"sync"
	"time"
)

// Scheduler belongs to one machine.
type Scheduler interface {
	// Now reads a monotonic clock that includes suspended time. Readings are comparable within one BootID.
	Now() time.Duration
	// BootID changes when the origin of Now does.
	BootID() string
	// WallTime is for display only; it may step.
	WallTime() time.Time
	// Uint64 returns an unpredictable number.
	Uint64() uint64
	// Go starts a task.
	Go(task func())
	// Sleep blocks for duration.
	Sleep(duration time.Duration)
	// NewCond returns a condition variable on locker.
	NewCond(locker sync.Locker) Cond
}

// Cond is a condition variable. Every method requires its locker to be held.
type Cond interface {
	// Wait blocks until the next Broadcast.
	Wait()
	// WaitTimeout blocks until the next Broadcast, or for timeout.
	WaitTimeout(timeout time.Duration)
	// Broadcast wakes all waiting tasks.
	Broadcast()
}

// RunLocked holds locker while section runs.
func RunLocked(locker sync.Locker, section func()) {
	if combining, isCombining := locker.(*CombiningMutex); isCombining {
		combining.Run(section)
		return
	}
	locker.Lock()
	defer locker.Unlock()
	section()
}

// RunUnlocked releases locker while blockingCall runs.
func RunUnlocked(locker sync.Locker, blockingCall func()) {
	if combining, isCombining := locker.(*CombiningMutex); isCombining {
		combining.RunUnlocked(blockingCall)
		return
	}
	locker.Unlock()
	defer locker.Lock()
	blockingCall()
}

// WaitUntil waits on cond until isDone returns true, and returns false if timeout passes first.
func WaitUntil(scheduler Scheduler, cond Cond, timeout time.Duration, isDone func() bool) bool {
	deadline := scheduler.Now() + timeout
	for !isDone() {
		remaining := deadline - scheduler.Now()
		if remaining <= 0 {
			return false
		}
		cond.WaitTimeout(remaining)
	}
	return true
}
