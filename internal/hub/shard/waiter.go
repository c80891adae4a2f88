package shard

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// recheckInterval is how soon a waiter notices that a holder or an earlier waiter has fallen silent.
const recheckInterval = 250 * time.Millisecond

// queuedCall is a call's position in the queue of one name.
type queuedCall struct {
	*call
	recalls *recallTable
	name    *contention
	waiter  *lease.Waiter
	waitEnd time.Duration
}

func (r *recallTable) joinQueueLocked(c *call, key namespace.Key, successor *api.Successor, waitEnd time.Duration) (*queuedCall, *api.HubError) {
	name := r.contentions[key]
	if name == nil {
		if len(r.contentions) >= maxContentions {
			return nil, state.NewError(api.HubError_UNAVAILABLE, "%d names of shard %d already have waiters", maxContentions, c.Machine.Shard)
		}
		name = &contention{key: key, changed: c.newCond()}
		r.contentions[key] = name
	}
	waiter, err := name.Join(c.Scheduler.Now(), c.holder, successor)
	if err != nil {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "wait for %q: %v", key, err)
	}
	return &queuedCall{call: c, recalls: r, name: name, waiter: waiter, waitEnd: waitEnd}, nil
}

func (q *queuedCall) leaveQueueLocked(isPending bool) {
	q.name.Leave(q.Scheduler.Now(), q.waiter, isPending)
	q.recalls.dropIfUnusedLocked(q.name)
	if !isPending {
		q.name.wakeWaiters()
	}
}

// findOtherHolderLocked returns the unexpired session other than the requester's that holds the name, if any.
// It releases the mutex for the read, and isCurrent is false if the holder may have changed meanwhile.
func (q *queuedCall) findOtherHolderLocked() (held lease.Lease, otherHolder *leaseSession, isCurrent bool) {
	changeCount := q.name.changeCount
	sched.RunUnlocked(&q.mutex, func() {
		// After a failure the name looks free, and the next command of this term is refused.
		_ = q.readState(func(view state.View) { held, _ = lease.Find(view, q.name.key) })
	})
	if held.Holder != q.holder {
		otherHolder = q.recalls.sessions.findSessionLocked(held.Holder)
	}
	return held, otherHolder, changeCount == q.name.changeCount
}

// recallFromLocked asks otherHolder for held, unless that recall is outstanding.
func (q *queuedCall) recallFromLocked(otherHolder *leaseSession, held lease.Lease) {
	queue := q.recalls.getQueueLocked(otherHolder)
	if q.name.recalled == queue && q.name.fence == held.Fence {
		return
	}
	q.name.cancelRecall()
	q.name.recalled, q.name.fence, q.name.recallTime = queue, held.Fence, 0
	queue.recalls = append(queue.recalls, q.name)
	queue.changed.Broadcast()
}

func (q *queuedCall) isFirstLocked() bool { return q.recalls.findFirstWaiterLocked(q.name) == q.waiter }

// findGrantsLocked returns what a release has granted to request, or nil.
func (q *queuedCall) findGrantsLocked(request *api.AcquireRequest) []*api.Grant {
	if q.waiter.Successor.GetRequest() != request {
		return nil
	}
	return q.waiter.Grants
}

// checkRefusalLocked returns BUSY if the holder has refused.
func (q *queuedCall) checkRefusalLocked() *api.HubError {
	if q.waiter.Refusal == nil {
		return nil
	}
	return newBusyError(q.name.key, q.waiter.Refusal)
}

// checkReachableLocked returns BUSY if otherHolder is cut off, and its lease outlasts the wait.
func (q *queuedCall) checkReachableLocked(held lease.Lease, otherHolder *leaseSession) *api.HubError {
	now := q.Scheduler.Now()
	remainingWait := otherHolder.timer.ComputeRemainingWait(now)
	if otherHolder.isReachable(now) || remainingWait == 0 || now+remainingWait <= q.waitEnd {
		return nil
	}
	return q.confirmErrorLocked(newBusyError(q.name.key, otherHolder.describeUnreachable(now, q.name.key, held.User)))
}

// awaitChangeLocked returns false once the wait has ended.
func (q *queuedCall) awaitChangeLocked() bool {
	remaining := q.waitEnd - q.Scheduler.Now()
	if remaining > 0 {
		q.name.changed.WaitTimeout(min(remaining, recheckInterval))
	}
	return remaining > 0
}

func (q *queuedCall) awaitReleaseLocked() *api.HubError {
	for !q.isClosed {
		if err := q.checkRefusalLocked(); err != nil {
			return err
		}
		held, otherHolder, isCurrent := q.findOtherHolderLocked()
		if !isCurrent {
			continue
		}
		if otherHolder == nil {
			return nil
		}
		q.recallFromLocked(otherHolder, held)
		if err := q.checkReachableLocked(held, otherHolder); err != nil {
			return err
		}
		if !q.awaitChangeLocked() {
			return newBusyError(q.name.key, &api.Refusal{User: &api.User{Office: held.Holder.Office}})
		}
	}
	return errRetry
}

func newBusyError(key namespace.Key, refusal *api.Refusal) *api.HubError {
	condition := "in use"
	if refusal.Unreachable {
		condition = "leased for another " + time.Duration(refusal.AvailableIn).Round(time.Second).String() + " to an unreachable holder"
	}
	err := state.NewError(api.HubError_BUSY, "%q is %s in office %q", key, condition, refusal.GetUser().GetOffice())
	err.Refusal = refusal
	return err
}
