package idletime

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"

	"leasefs/internal/core/namespace"
)

// Purpose says which component must handle the expiry of a timer.
type Purpose uint8

// The purposes.
const (
	ForMember      Purpose = iota // a user without a handle in the edit session on the name
	ForPublication                // the new file in the edit session on the name
	ForTemporary                  // the Temporary with the name
	ForRetry                      // the second attempt of a call on the name, or after an outdated path if the name is empty
	ForSetSave                    // the save of the file set of the name, whose expiry needs no action
)

// Timer measures for how long one user's application could have made its next call in a directory, and has not.
type Timer struct {
	Purpose     Purpose
	DirectoryID string
	Name        string
	UID         uint32

	earlierIdleTime time.Duration // between the last Restart and start
	start           mark
	queue           *queue // nil unless the timer runs
	element         *list.Element
}

// Key returns the name that the timer is for.
func (t *Timer) Key() namespace.Key { return namespace.Key{DirectoryID: t.DirectoryID, Name: t.Name} }

// IsRunning reports whether the timer has been started, and has neither expired nor been stopped.
func (t *Timer) IsRunning() bool { return t.queue != nil }

// AddIdleTime counts idleTime, which preceded the last Restart, as if it had followed it. The next expiry stays as it is.
func (t *Timer) AddIdleTime(idleTime time.Duration) { t.earlierIdleTime += idleTime }

// queue holds the timers of one directory that have one timeout. They expire in order, so a stall of the
// directory postpones one queue instead of each timer.
type queue struct {
	directory *directory
	timeout   time.Duration
	timers    list.List
	checkTime time.Duration // the run time before which no timer expires
	heapIndex int
}

type queueHeap []*queue

func (h queueHeap) Len() int { return len(h) }

func (h queueHeap) Less(i, j int) bool { return cmp.Less(h[i].checkTime, h[j].checkTime) }

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *queueHeap) Push(value any) {
	value.(*queue).heapIndex = len(*h)
	*h = append(*h, value.(*queue))
}

func (h *queueHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// HasTimers reports whether any timer runs.
func (c *Clock) HasTimers() bool { return len(c.queues) > 0 }

// Restart sets the idle time of timer to zero, and makes it expire after timeout of idle time.
func (c *Clock) Restart(timer *Timer, timeout, now time.Duration) {
	c.Repeat(timer, timeout, now)
	timer.earlierIdleTime = 0
}

// Repeat keeps the idle time of timer, and makes it expire after a further timeout.
func (c *Clock) Repeat(timer *Timer, timeout, now time.Duration) {
	c.Stop(timer, now)
	runTime, timed := c.advance(now), c.openDirectory(timer.DirectoryID)
	if timed.queues == nil {
		timed.queues = map[time.Duration]*queue{}
	}
	if timed.queues[timeout] == nil {
		timed.queues[timeout] = &queue{directory: timed, timeout: timeout, checkTime: runTime + timeout}
		heap.Push(&c.queues, timed.queues[timeout])
	}
	timer.start, timer.queue = timed.newMark(timer.UID, runTime), timed.queues[timeout]
	timer.element = timer.queue.timers.PushBack(timer)
}

// Stop freezes the idle time of timer, if it runs, and cancels its expiry.
func (c *Clock) Stop(timer *Timer, now time.Duration) {
	left := timer.queue
	if left == nil {
		return
	}
	timer.earlierIdleTime = c.MeasureIdleTime(timer, now)
	left.timers.Remove(timer.element)
	timer.queue, timer.element = nil, nil
	if left.timers.Len() == 0 {
		heap.Remove(&c.queues, left.heapIndex)
		delete(left.directory.queues, left.timeout)
		c.dropDirectoryIfUnused(left.directory)
	}
}

// MeasureIdleTime returns the idle time since the last Restart of timer.
func (c *Clock) MeasureIdleTime(timer *Timer, now time.Duration) time.Duration {
	if timer.queue == nil {
		return timer.earlierIdleTime
	}
	return timer.earlierIdleTime + timer.queue.directory.measureIdleTime(timer.start, timer.UID, c.advance(now))
}

// PopExpired stops and returns a timer that has expired, or returns nil.
func (c *Clock) PopExpired(now time.Duration) *Timer {
	for runTime := c.advance(now); c.HasTimers() && c.queues[0].checkTime <= runTime; {
		due := c.queues[0]
		oldest := due.timers.Front().Value.(*Timer)
		remaining := due.timeout - due.directory.measureIdleTime(oldest.start, oldest.UID, runTime)
		if remaining <= 0 {
			c.Stop(oldest, now)
			return oldest
		}
		due.checkTime = runTime + min(remaining, Linger) // servedTime can make idle time jump
		heap.Fix(&c.queues, 0)
	}
	return nil
}
