// Package monitor is the mutex, the condition variables and the clocks that the components of one pair.Machine share.
//
// Every method of such a component requires the mutex, unless its comment says otherwise.
// A method that blocks releases the mutex meanwhile.
//
// Invariant: the run clock never goes back, and never runs faster than the machine's.
package monitor

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"leasefs/internal/core/sched"
)

// ErrClosed is the cause of all that Close ends.
var ErrClosed = errors.New("the machine is stopping")

// Monitor holds no state of the protocol. Its exported fields never change.
type Monitor struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger

	// There are several conditions so that a save wakes few tasks.
	RoleChanged          sched.Cond
	WorkDue              sched.Cond // a batch was applied, or an upload ended
	ProgressMade         sched.Cond // something became durable
	StreamMoved          sched.Cond // batches were sent or received
	ConfirmationEnded    sched.Cond
	DurablePositionMoved sched.Cond
	HoldSent             sched.Cond

	mutex    sync.Mutex
	isClosed bool
	runClock RunClock
}

// New returns an unlocked Monitor.
func New(scheduler sched.Scheduler, logger *slog.Logger) *Monitor {
	m := &Monitor{Scheduler: scheduler, Logger: logger, runClock: RunClock{scheduler: scheduler}}
	for _, cond := range m.listConds() {
		*cond = scheduler.NewCond(&m.mutex)
	}
	return m
}

func (m *Monitor) listConds() []*sched.Cond {
	return []*sched.Cond{&m.RoleChanged, &m.WorkDue, &m.ProgressMade, &m.StreamMoved, &m.ConfirmationEnded, &m.DurablePositionMoved, &m.HoldSent}
}

// Lock acquires the mutex.
func (m *Monitor) Lock() { m.mutex.Lock() }

// Unlock releases the mutex.
func (m *Monitor) Unlock() { m.mutex.Unlock() }

// RunUnlocked releases the mutex while blockingCall runs.
func (m *Monitor) RunUnlocked(blockingCall func()) { sched.RunUnlocked(&m.mutex, blockingCall) }

// BroadcastAll signals every condition.
func (m *Monitor) BroadcastAll() {
	for _, cond := range m.listConds() {
		(*cond).Broadcast()
	}
}

// Close makes all tasks end.
func (m *Monitor) Close() {
	m.isClosed = true
	m.BroadcastAll()
}

// IsClosed reports whether Close was called.
func (m *Monitor) IsClosed() bool { return m.isClosed }

// Spawn starts task, which runs with the mutex held.
func (m *Monitor) Spawn(task func()) {
	m.Scheduler.Go(func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		task()
	})
}

// WaitUntil waits on cond until isDone returns true, and returns false if timeout passes first.
func (m *Monitor) WaitUntil(cond sched.Cond, timeout time.Duration, isDone func() bool) bool {
	return sched.WaitUntil(m.Scheduler, cond, timeout, isDone)
}

// Sleep returns false, early, if the Monitor is closed.
func (m *Monitor) Sleep(duration time.Duration) bool {
	return !m.WaitUntil(m.RoleChanged, duration, m.IsClosed)
}

// Now reads the machine's clock.
func (m *Monitor) Now() time.Duration { return m.Scheduler.Now() }

// RunClock returns the clock of the failure detectors.
func (m *Monitor) RunClock() *RunClock { return &m.runClock }

// GenerateID returns a random number other than 0.
func (m *Monitor) GenerateID() uint64 { return m.Scheduler.Uint64() | 1 }
