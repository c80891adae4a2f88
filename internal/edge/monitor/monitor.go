// Package monitor is the only package of the edge core that releases the mutex or waits.
//
// The core follows the discipline of package sched. Each function of a component or a sequence requires the mutex, unless its
// comment says otherwise. One that releases the mutex says that it blocks, and its caller must validate its state again.
//
// Invariant: a task that Spawn starts does not run once the file system has closed.
package monitor

import (
	"sync"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/replica"
)

// PollInterval is how often a waiting task looks for conditions that only time changes.
const PollInterval = 100 * time.Millisecond

// Monitor has the mutex that guards all components, and its condition variables.
type Monitor struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm

	mutex    sched.CombiningMutex
	isClosed bool
	// changed is broadcast when a lease, edit session, name lock or group changes, or a shard is renewed.
	changed Condition
	// heartbeatDue, workDue and fillDue wake the heartbeat, dispatch and catalog fill tasks.
	heartbeatDue Condition
	workDue      Condition
	fillDue      Condition
	timerStarted Condition
}

// New returns a Monitor with its collaborators.
func New(config *host.Config, primaryTerm replica.PrimaryTerm) *Monitor {
	m := &Monitor{config: config, primaryTerm: primaryTerm}
	m.initConditions()
	return m
}

// IsClosed reports whether the file system has stopped.
func (m *Monitor) IsClosed() bool { return m.isClosed }

// Changed is broadcast when a lease, edit session, name lock or group changes, or a shard is renewed.
func (m *Monitor) Changed() Condition { return m.changed }

// HeartbeatDue wakes the heartbeat task.
func (m *Monitor) HeartbeatDue() Condition { return m.heartbeatDue }

// WorkDue wakes the task that starts commits.
func (m *Monitor) WorkDue() Condition { return m.workDue }

// FillDue wakes the tasks that fill the catalog and follow the pins.
func (m *Monitor) FillDue() Condition { return m.fillDue }

// TimerStarted wakes the task that runs the idle timers.
func (m *Monitor) TimerStarted() Condition { return m.timerStarted }

// Condition is a condition variable of the mutex.
type Condition struct{ cond sched.Cond }

// NewCondition returns a condition variable of the mutex.
func (m *Monitor) NewCondition() Condition { return Condition{m.config.Scheduler.NewCond(&m.mutex)} }

// Broadcast wakes all tasks that wait for c.
func (c Condition) Broadcast() { c.cond.Broadcast() }

// Wait blocks until the next broadcast.
func (c Condition) Wait() { c.cond.Wait() }

// WaitTimeout blocks until the next broadcast, for at most timeout.
func (c Condition) WaitTimeout(timeout time.Duration) { c.cond.WaitTimeout(timeout) }

func (m *Monitor) initConditions() {
	m.changed, m.heartbeatDue, m.workDue, m.fillDue, m.timerStarted = m.NewCondition(), m.NewCondition(), m.NewCondition(), m.NewCondition(), m.NewCondition()
}

// Run calls section with the mutex held. Under contention it is much cheaper than Lock.
func (m *Monitor) Run(section func()) { m.mutex.Run(section) }

// Lock takes the mutex.
func (m *Monitor) Lock() { m.mutex.Lock() }

// Unlock releases the mutex.
func (m *Monitor) Unlock() { m.mutex.Unlock() }

// GetMutex returns the mutex, for a collaborator that has condition variables of its own.
func (m *Monitor) GetMutex() sync.Locker { return &m.mutex }

// MarkClosed ends each wait, and each task at its next step.
func (m *Monitor) MarkClosed() {
	m.isClosed = true
	for _, cond := range []Condition{m.changed, m.heartbeatDue, m.workDue, m.fillDue, m.timerStarted} {
		cond.Broadcast()
	}
}

// ReleaseMutexDuring blocks on call.
func (m *Monitor) ReleaseMutexDuring(call func()) { sched.RunUnlocked(&m.mutex, call) }

// WaitForChange blocks on the condition changed until isDone, for at most timeout, and returns the last result of isDone.
func (m *Monitor) WaitForChange(timeout time.Duration, isDone func() bool) bool {
	return sched.WaitUntil(m.config.Scheduler, m.changed.cond, timeout, isDone)
}

// Now returns the reading of the monotonic clock. It does not need the mutex.
func (m *Monitor) Now() time.Duration { return m.config.Scheduler.Now() }

// ReadWallTime returns the Unix time in nanoseconds. It does not need the mutex.
func (m *Monitor) ReadWallTime() int64 { return m.config.Scheduler.WallTime().UnixNano() }

// GenerateID returns a random ID. It does not need the mutex.
func (m *Monitor) GenerateID() string { return identifier.Generate(m.config.Scheduler) }

// Spawn runs task in the background with the mutex held.
func (m *Monitor) Spawn(task func()) { m.spawnWith((*sched.CombiningMutex).Run, task) }

// SpawnUrgent is Spawn for a task that keeps the office reachable. It gets the mutex ahead of users' calls, so it must not
// conclude anything from the absence of such a call, like the release of a handle.
func (m *Monitor) SpawnUrgent(task func()) { m.spawnWith((*sched.CombiningMutex).RunUrgent, task) }

func (m *Monitor) spawnWith(runSection func(*sched.CombiningMutex, func()), task func()) {
	m.config.Scheduler.Go(func() {
		runSection(&m.mutex, func() {
			if !m.isClosed {
				task()
			}
		})
	})
}

// RunUnlocked blocks on call. It returns ErrClosed if the file system closed meanwhile.
func (m *Monitor) RunUnlocked(call func() error) (err error) {
	m.ReleaseMutexDuring(func() { err = call() })
	if m.isClosed {
		return filesystem.ErrClosed
	}
	return err
}

// Sleep blocks for duration.
func (m *Monitor) Sleep(duration time.Duration) {
	m.ReleaseMutexDuring(func() { m.config.Scheduler.Sleep(duration) })
}

// WaitDurable blocks until position is fsynced in two places.
func (m *Monitor) WaitDurable(position uint64) error {
	return m.RunUnlocked(func() error { return m.primaryTerm.WaitDurable(position) })
}
