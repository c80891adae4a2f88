// Package limiter bounds the bytes of a file store's transfers in flight, and grants them by priority.
//
// Invariant: a pool exceeds MaxPoolSize only with a single grant, and no waiter is passed over for good.
package limiter

import (
	"context"
	"slices"
	"sync"
	"time"

	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/task"
)

// Limits of the pools.
const (
	// SmallTransferSize is the largest remainder of a transfer that uses the pool for small ones.
	SmallTransferSize = 4 << 20
	MinPoolSize       = 16 << 20
	MaxPoolSize       = 96 << 20 // fills 1 Gbit/s at a round trip of 250 ms, with an object store that takes 500 ms
	// HubTime is the delay, beyond a round trip, with which a pool still fills the link.
	HubTime           = 750 * time.Millisecond
	oldestGrantPeriod = 8 // every such grant of a pool goes to its oldest waiter
	priorityPollTime  = 20 * time.Millisecond
)

// Limiter bounds the bytes in flight. Each class has one pool for small transfers and one for large ones,
// so that neither an awaited nor a small transfer waits for memory behind a large one.
type Limiter struct {
	tasks          *task.Group
	estimateWindow func() uint64

	mutex     sync.Mutex
	pools     [2 * (packstore.ClassPrefetch + 1)]pool
	waiters   []*Grant // oldest first
	isPolling bool
}

type pool struct {
	usedBytes  uint64
	grantCount int
}

// Grant is a share of a pool.
type Grant struct {
	limiter     *Limiter
	getPriority packstore.PriorityFunc
	size        uint64
	pool        *pool
	ready       chan struct{}
}

// New returns a Limiter with empty pools. estimateWindow gives their size, within MinPoolSize and MaxPoolSize.
func New(tasks *task.Group, estimateWindow func() uint64) *Limiter {
	return &Limiter{tasks: tasks, estimateWindow: estimateWindow}
}

// Acquire waits for size bytes. It fails only when the store closes.
func (l *Limiter) Acquire(size uint64, getPriority packstore.PriorityFunc) (*Grant, error) {
	return l.AcquireContext(l.tasks.Context(), size, getPriority)
}

// AcquireContext is Acquire that fails when ctx ends, which must be no later than the store closes.
func (l *Limiter) AcquireContext(ctx context.Context, size uint64, getPriority packstore.PriorityFunc) (*Grant, error) {
	request := &Grant{limiter: l, getPriority: getPriority, size: size, ready: make(chan struct{})}
	l.mutex.Lock()
	l.waiters = append(l.waiters, request)
	if l.dispatchLocked(); len(l.waiters) > 0 && !l.isPolling {
		l.isPolling = true
		l.tasks.Go(l.pollPriorities)
	}
	l.mutex.Unlock()
	select {
	case <-request.ready:
		return request, nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.pool != nil { // it was granted meanwhile
		return request, nil
	}
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter *Grant) bool { return waiter == request })
	return nil, ctx.Err()
}

// pollPriorities notices a waiter that has moved to another pool, and a faster link.
func (l *Limiter) pollPriorities() {
	for isPolling := true; isPolling && l.tasks.Sleep(priorityPollTime); {
		l.mutex.Lock()
		l.dispatchLocked()
		isPolling = len(l.waiters) > 0
		l.isPolling = isPolling
		l.mutex.Unlock()
	}
}

func (l *Limiter) dispatchLocked() {
	poolSize := min(max(l.estimateWindow(), MinPoolSize), MaxPoolSize)
	for hasGranted := true; hasGranted; {
		hasGranted = false
		var heads [len(l.pools)]*Grant
		var headPriorities [len(l.pools)]packstore.Priority
		for _, waiter := range l.waiters {
			priority := waiter.getPriority()
			index := 2 * priority.Class
			if priority.RemainingBytes > SmallTransferSize {
				index++
			}
			if heads[index] == nil || priority.IsBefore(headPriorities[index]) && (l.pools[index].grantCount+1)%oldestGrantPeriod != 0 {
				heads[index], headPriorities[index] = waiter, priority
			}
		}
		for index, head := range heads {
			target := &l.pools[index]
			if head == nil || target.usedBytes > 0 && target.usedBytes+head.size > poolSize {
				continue
			}
			target.usedBytes += head.size
			target.grantCount++
			head.pool, hasGranted = target, true
			l.waiters = slices.DeleteFunc(l.waiters, func(waiter *Grant) bool { return waiter == head })
			close(head.ready)
		}
	}
}

// Shrink returns all but size bytes to the pool.
func (g *Grant) Shrink(size uint64) {
	g.limiter.mutex.Lock()
	defer g.limiter.mutex.Unlock()
	size = min(size, g.size)
	g.pool.usedBytes -= g.size - size
	g.size = size
	g.limiter.dispatchLocked()
}

// Release returns the whole grant.
func (g *Grant) Release() { g.Shrink(0) }
