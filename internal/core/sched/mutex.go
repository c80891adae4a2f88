package sched

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"
)

const (
	// maxWakeBatch is the number of callers that the combiner wakes with one system call.
	maxWakeBatch = 8
	// maxIdleCoroutines bounds the stacks that a combiner keeps for later sections.
	maxIdleCoroutines = 1024
)

// CombiningMutex is a mutex whose contended critical sections all run on one goroutine, the combiner.
//
// Large critical sections take a third of the time there, because that processor's caches keep their code and data,
// and it makes no system calls between them. Each runs in a coroutine, so that it can release the mutex with RunUnlocked.
// A caller that finds the mutex free runs its coroutine itself, so that the combiner can continue it after a RunUnlocked.
// Until the first contention, which a simulation never has, there are no coroutines. See journal/mutex-handover.md.
//
// Urgent sections have a queue of their own. The two queues take turns, so neither starves the other.
//
// It suits only an outermost lock, and no goroutine that is locked to its thread.
type CombiningMutex struct {
	queueMutex         sync.Mutex
	isLocked           bool
	isHolderUrgent     bool // changes only with the holder
	queue, urgentQueue []*waiter

	// The holder of the mutex owns these.
	running     *coroutine // nil unless a coroutine is the holder
	idle        []*coroutine
	hasCombined bool
}

// waiter is a blocked caller. Without a section, it waits to become the holder.
type waiter struct {
	section   func()
	coroutine *coroutine // has the section between its start and its end
	isUrgent  bool
	wake      chan []*waiter
}

var waiters = sync.Pool{New: func() any { return &waiter{wake: make(chan []*waiter, 1)} }}

// coroutine runs one section after another. It yields the call of each RunUnlocked, and nil at the end of a section.
type coroutine struct {
	section      func()
	blockingCall func()
	resume       func() (func(), bool)
	stop         func()
	yield        func(func()) bool
}

func newCoroutine() *coroutine {
	c := &coroutine{}
	c.resume, c.stop = iter.Pull(func(yield func(func()) bool) {
		defer repanicWithStack()
		for c.yield = yield; ; {
			if c.section(); !yield(nil) {
				return
			}
		}
	})
	return c
}

// repanicWithStack adds the stack to a panic, because iter.Pull raises it again on another goroutine.
func repanicWithStack() {
	if value := recover(); value != nil {
		panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

// Run calls section with the mutex held. section must release it only with RunUnlocked.
func (m *CombiningMutex) Run(section func()) { m.runSection(section, false) }

// RunUrgent is Run for a section that overtakes the waiting ordinary ones, at its start and after each RunUnlocked.
func (m *CombiningMutex) RunUrgent(section func()) { m.runSection(section, true) }

func (m *CombiningMutex) runSection(section func(), isUrgent bool) {
	w := waiters.Get().(*waiter)
	w.section, w.isUrgent = section, isUrgent
	isHolder := m.lockOrEnqueue(w)
	if isHolder && !m.hasCombined {
		defer m.Unlock()
		w.recycle()
		section()
		return
	}
	for ; ; isHolder = m.lockOrEnqueue(w) {
		if isHolder {
			m.resumeSection(w)
			m.Unlock()
		} else {
			w.wait()
		}
		if w.coroutine == nil {
			w.recycle()
			return
		}
		w.coroutine.blockingCall()
	}
}

// Lock implements sync.Locker. Under contention it costs two switches of threads, during which the mutex is unused.
func (m *CombiningMutex) Lock() { m.acquireLock(false) }

func (m *CombiningMutex) acquireLock(isUrgent bool) {
	w := waiters.Get().(*waiter)
	if w.isUrgent = isUrgent; !m.lockOrEnqueue(w) {
		w.wait()
	}
	w.recycle()
}

// TryLock locks m if it is free, and reports whether it was.
func (m *CombiningMutex) TryLock() (wasFree bool) {
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	wasFree, m.isLocked = !m.isLocked, true
	return wasFree
}

// lockOrEnqueue reports whether the caller has become the holder.
func (m *CombiningMutex) lockOrEnqueue(w *waiter) (isHolder bool) {
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	switch isHolder, m.isLocked = !m.isLocked, true; {
	case isHolder:
		m.isHolderUrgent = w.isUrgent
	case w.isUrgent:
		m.urgentQueue = append(m.urgentQueue, w)
	default:
		m.queue = append(m.queue, w)
	}
	return isHolder
}

// Unlock implements sync.Locker.
func (m *CombiningMutex) Unlock() {
	if next := m.takeNext(); next == nil {
		return
	} else if next.section == nil {
		next.wake <- nil
	} else {
		go m.combine(next)
	}
}

// takeNext returns the next holder, or unlocks the mutex and returns nil.
func (m *CombiningMutex) takeNext() *waiter {
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	queue := &m.queue
	if m.isHolderUrgent = len(m.urgentQueue) > 0 && (!m.isHolderUrgent || len(m.queue) == 0); m.isHolderUrgent {
		queue = &m.urgentQueue
	}
	if m.isLocked = len(*queue) > 0; !m.isLocked {
		return nil
	}
	next := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return next
}

// combine runs sections until it has unlocked the mutex or passed it on.
func (m *CombiningMutex) combine(next *waiter) {
	var served []*waiter
	for m.hasCombined = true; next != nil && next.section != nil; next = m.takeNext() {
		m.resumeSection(next)
		if served = append(served, next); len(served) == maxWakeBatch || next.isUrgent {
			wakeAll(served)
			served = nil
		}
	}
	if wakeAll(served); next != nil {
		next.wake <- nil
	}
}

func (m *CombiningMutex) resumeSection(w *waiter) {
	if w.coroutine == nil {
		if last := len(m.idle) - 1; last >= 0 {
			w.coroutine, m.idle = m.idle[last], m.idle[:last]
		} else {
			w.coroutine = newCoroutine()
		}
		w.coroutine.section = w.section
	}
	c := w.coroutine
	m.running = c
	c.blockingCall, _ = c.resume()
	if m.running = nil; c.blockingCall != nil {
		return
	}
	if w.coroutine, c.section = nil, nil; len(m.idle) < maxIdleCoroutines {
		m.idle = append(m.idle, c)
	} else {
		c.stop()
	}
}

// RunUnlocked releases the mutex while blockingCall runs, on the goroutine that has called Run or Lock.
func (m *CombiningMutex) RunUnlocked(blockingCall func()) {
	if m.running != nil {
		m.running.yield(blockingCall)
		return
	}
	defer m.acquireLock(m.isHolderUrgent)
	m.Unlock()
	blockingCall()
}

// wakeAll wakes the first of served, which wakes the others.
func wakeAll(served []*waiter) {
	if len(served) > 0 {
		served[0].wake <- served[1:]
	}
}

func (w *waiter) recycle() {
	w.section = nil
	waiters.Put(w)
}

func (w *waiter) wait() {
	for _, other := range <-w.wake {
		other.wake <- nil
	}
}
