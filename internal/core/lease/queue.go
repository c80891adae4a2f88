package lease

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

const (
	// MaxWaiters limits the sessions that wait for one name.
	MaxWaiters = 1024
	// RetryGrace is how long a waiter keeps its position between two requests.
	RetryGrace = 1500 * time.Millisecond
)

// Waiter is one session's position in a Queue.
type Waiter struct {
	Holder Holder
	// Successor is the waiter's latest request. It is nil if the waiter only needs the name to be released.
	Successor *api.Successor
	Grants    []*api.Grant // set when a release has granted Successor
	Refusal   *api.Refusal // set when the holder has refused

	requestCount int
	graceEnd     time.Duration
}

// IsPresent reports whether a request of the waiter is in progress, so that a grant would reach it.
func (w *Waiter) IsPresent() bool { return w.requestCount > 0 }

// Queue orders the waiters for one name. The zero value is empty.
type Queue struct {
	waiters []*Waiter
}

// Join adds a request to the waiter of holder, which is new unless it is present or within RetryGrace.
// successor is nil for a waiter that never takes the name.
func (q *Queue) Join(now time.Duration, holder Holder, successor *api.Successor) (*Waiter, error) {
	index := slices.IndexFunc(q.ListWaiters(now), func(waiter *Waiter) bool {
		return waiter.Holder == holder && (waiter.Successor == nil) == (successor == nil)
	})
	if index < 0 {
		if index = len(q.waiters); index == MaxWaiters {
			return nil, fmt.Errorf("%d lease sessions are already waiting for the name", MaxWaiters)
		}
		q.waiters = append(q.waiters, &Waiter{Holder: holder})
	}
	waiter := q.waiters[index]
	waiter.Successor = successor
	waiter.requestCount++
	return waiter, nil
}

// Leave ends a request. If it ends as pending, the waiter keeps its position for RetryGrace.
func (q *Queue) Leave(now time.Duration, waiter *Waiter, isPending bool) {
	waiter.requestCount--
	waiter.graceEnd = 0
	if isPending {
		waiter.graceEnd = now + RetryGrace
	}
}

// ListWaiters returns the waiters in order of arrival.
func (q *Queue) ListWaiters(now time.Duration) []*Waiter {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *Waiter) bool {
		return !waiter.IsPresent() && now >= waiter.graceEnd
	})
	return q.waiters
}

// FindFirst returns the waiter that is next to get the name, or nil.
func (q *Queue) FindFirst(now time.Duration, isReachable func(Holder) bool) *Waiter {
	for _, waiter := range q.ListWaiters(now) {
		if waiter.Successor != nil && isReachable(waiter.Holder) {
			return waiter
		}
	}
	return nil
}

// Grant removes the waiter whose request a release has granted, so that no retry finds those grants after
// they may have been released. Its requests in progress return them.
func (q *Queue) Grant(successor *api.Successor, grants []*api.Grant) {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *Waiter) bool {
		if !proto.Equal(waiter.Successor, successor) {
			return false
		}
		waiter.Grants = grants
		return true
	})
}

// Refuse passes the holder's refusal to the other waiters and removes them. A machine without a partner
// asks for a lease that it holds in order to confirm it, and would take a refusal for the loss of that lease.
func (q *Queue) Refuse(holder Holder, refusal *api.Refusal) {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *Waiter) bool {
		if waiter.Holder != holder {
			waiter.Refusal = refusal
		}
		return waiter.Holder != holder
	})
}
