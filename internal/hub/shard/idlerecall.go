package shard

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// An idle recall asks a holder for leases that nobody waits for yet. It is sent once, and no waiter learns of its refusal.

// idleRecall has the leases that one request with is_ahead waits for.
type idleRecall struct {
	pendingCount int
	settled      sched.Cond
}

// acquireAhead acts on AcquireRequest.is_ahead.
func (s *leaseService) acquireAhead(c *call, request *api.AcquireRequest) (response *api.AcquireResponse, err *api.HubError) {
	keys, leases, err := listForeignLeases(c, request)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.checkSessionLocked(c, request); err != nil {
		return nil, err
	}
	s.recallIdleLocked(c, keys, leases, c.computeWaitEnd(request.Wait))
	uncontended := &api.AcquireRequest{
		Key: request.Key, Generation: request.Generation, User: request.User, DirectoryLease: request.DirectoryLease, IsAhead: true,
		RecallsDirectory: request.RecallsDirectory,
		OptionalNames: slices.DeleteFunc(slices.Clone(request.OptionalNames), func(name string) bool {
			return s.recalls.isContendedLocked(namespace.Key{DirectoryID: request.Key.DirectoryId, Name: name})
		}),
	}
	response = &api.AcquireResponse{}
	if sched.RunUnlocked(&c.mutex, func() { response.Grants, err = s.proposeAcquire(c, uncontended) }); err != nil {
		return nil, err
	}
	s.addEarlierChangesLocked(c, request, response)
	return response, nil
}

// listForeignLeases returns the name leases of other sessions that request recalls, and their keys.
func listForeignLeases(c *call, request *api.AcquireRequest) (keys []namespace.Key, leases map[namespace.Key]lease.Lease, err *api.HubError) {
	if request.Wait == 0 {
		return nil, nil, nil
	}
	leases = map[namespace.Key]lease.Lease{}
	err = c.readState(func(view state.View) {
		if request.RecallsDirectory {
			keys = view.Leases().ListForeignLeases(request.Key.DirectoryId, c.holder, maxRecallsPerResponse)
		} else {
			for _, name := range request.OptionalNames {
				keys = append(keys, namespace.Key{DirectoryID: request.Key.DirectoryId, Name: name})
			}
		}
		keys = slices.DeleteFunc(keys, func(key namespace.Key) bool {
			held, isHeld := view.GetLease(key)
			leases[key] = held
			return !isHeld || held.Holder == c.holder || key.Name == ""
		})
	})
	return keys, leases, err
}

// recallIdleLocked blocks until the reachable holders have released or kept the leases on keys, or until waitEnd.
func (s *leaseService) recallIdleLocked(c *call, keys []namespace.Key, leases map[namespace.Key]lease.Lease, waitEnd time.Duration) {
	r, now := s.recalls, c.Scheduler.Now()
	recall := &idleRecall{settled: c.newCond()}
	for _, key := range keys {
		holder := s.sessions.findSessionLocked(leases[key].Holder)
		if holder == nil || !holder.isReachable(now) || r.idleRecalls[key] != nil || r.isContendedLocked(key) || len(r.idleRecalls) >= maxContentions {
			continue
		}
		queue := r.getQueueLocked(holder)
		queue.idleLeases = append(queue.idleLeases, &api.LeaseRef{Key: key.Encode(), Fence: leases[key].Fence})
		queue.changed.Broadcast()
		r.idleRecalls[key] = recall
		recall.pendingCount++
		s.recentHolders.noteHolder(key, holder.holder.Office, now, false)
	}
	sched.WaitUntil(c.Scheduler, recall.settled, waitEnd-now, func() bool { return recall.pendingCount == 0 || c.isClosed })
	if recall.pendingCount == 0 {
		return
	}
	var queues []*recallQueue
	for _, key := range keys {
		if queue := r.queues[leases[key].Holder]; queue != nil && !slices.Contains(queues, queue) {
			queues = append(queues, queue)
			queue.idleLeases = slices.DeleteFunc(queue.idleLeases, func(ref *api.LeaseRef) bool { return r.idleRecalls[namespace.DecodeKey(ref.Key)] == recall })
		}
	}
	for _, key := range keys {
		if r.idleRecalls[key] == recall {
			delete(r.idleRecalls, key)
		}
	}
}

// settleIdleRecallLocked follows the release of key, or its holder's answer that it keeps the lease.
func (r *recallTable) settleIdleRecallLocked(key namespace.Key) {
	if recall := r.idleRecalls[key]; recall != nil {
		delete(r.idleRecalls, key)
		if recall.pendingCount--; recall.pendingCount == 0 {
			recall.settled.Broadcast()
		}
	}
}

// findIdleRecalled returns the keys of those of releases that an idle recall waits for.
func (r *recallTable) findIdleRecalled(releases []*api.LeaseRelease) map[namespace.Key]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isRecalled := map[namespace.Key]bool{}
	for _, release := range releases {
		if key := namespace.DecodeKey(release.Key); r.idleRecalls[key] != nil {
			isRecalled[key] = true
		}
	}
	return isRecalled
}
