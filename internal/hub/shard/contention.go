package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// maxContentions limits the names with waiters in one shard.
const maxContentions = 1 << 17

// contention is a name that at least one request waits for or is acquiring.
type contention struct {
	lease.Queue
	key         namespace.Key
	changed     sched.Cond
	changeCount uint64 // rises when the name's holder may have changed

	recalled   *recallQueue // the holder's; nil while no recall is outstanding
	fence      uint64
	recallTime time.Duration // when the recall is next sent
	progress   *api.RecallProgress
	notice     *lockNotice // set if the recall only tells the holder of a shared lock
}

func (n *contention) wakeWaiters() {
	n.changeCount++
	n.changed.Broadcast()
}

func (n *contention) cancelRecall() {
	if n.recalled != nil {
		n.recalled.recalls = slices.DeleteFunc(n.recalled.recalls, func(other *contention) bool { return other == n })
	}
	n.recalled, n.progress = nil, nil
}

// recallTable has the names that requests wait for, and the recalls that their holders are to get.
type recallTable struct {
	*term
	sessions *sessionTable

	contentions map[namespace.Key]*contention
	queues      map[lease.Holder]*recallQueue // of unexpired sessions
	idleRecalls map[namespace.Key]*idleRecall
}

func newRecallTable(t *term, sessions *sessionTable) *recallTable {
	return &recallTable{
		term: t, sessions: sessions, contentions: map[namespace.Key]*contention{}, queues: map[lease.Holder]*recallQueue{},
		idleRecalls: map[namespace.Key]*idleRecall{},
	}
}

func (r *recallTable) isContendedLocked(key namespace.Key) bool { return r.contentions[key] != nil }

func (r *recallTable) listContendedKeysLocked() []namespace.Key {
	return slices.Collect(maps.Keys(r.contentions))
}

// describeWaitersLocked returns the users of other sessions than holder who wait for key, and the progress of its recall.
func (r *recallTable) describeWaitersLocked(key namespace.Key, holder lease.Holder) (users []*api.User, progress *api.RecallProgress) {
	name := r.contentions[key]
	if name == nil {
		return nil, nil
	}
	for _, waiter := range name.ListWaiters(r.Scheduler.Now()) {
		if waiter.Holder != holder {
			users = append(users, cmp.Or(waiter.Successor.GetRequest().GetUser(), &api.User{Office: waiter.Holder.Office}))
		}
	}
	return users, name.progress
}

func (r *recallTable) findFirstWaiterLocked(name *contention) *lease.Waiter {
	now := r.Scheduler.Now()
	return name.FindFirst(now, func(holder lease.Holder) bool {
		session := r.sessions.findSessionLocked(holder)
		return session != nil && session.isReachable(now)
	})
}

// listSuccessors returns the request of the first waiter for each of releases, if it is in progress and not that of holder.
func (r *recallTable) listSuccessors(holder lease.Holder, releases []*api.LeaseRelease) (successors []*api.Successor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, release := range releases {
		if name := r.contentions[namespace.DecodeKey(release.Key)]; name != nil {
			if waiter := r.findFirstWaiterLocked(name); waiter != nil && waiter.IsPresent() && waiter.Holder != holder {
				successors = append(successors, waiter.Successor)
			}
		}
	}
	return successors
}

func (r *recallTable) observeReleasesLocked(result *state.Result) {
	for _, granted := range result.Successors {
		if name := r.contentions[namespace.DecodeKey(granted.Successor.Request.Key)]; name != nil {
			name.Grant(granted.Successor, granted.Grants)
			name.wakeWaiters()
		}
	}
	for _, key := range result.Released {
		r.settleIdleRecallLocked(key)
		if name := r.contentions[key]; name != nil {
			name.cancelRecall()
			name.wakeWaiters()
		}
		if key.Name == "" {
			r.wakeContentionsLocked(func(other namespace.Key) bool { return other.DirectoryID == key.DirectoryID })
		}
	}
}

func (r *recallTable) observeExpiryLocked(holder lease.Holder) {
	if queue := r.queues[holder]; queue != nil {
		delete(r.queues, holder)
		queue.changed.Broadcast()
	}
	r.wakeAllWaitersLocked()
}

func (r *recallTable) wakeAllPollsLocked() {
	for session := range r.sessions.iterateSessionsLocked() {
		r.getQueueLocked(session).changed.Broadcast()
	}
}

func (r *recallTable) wakeAllWaitersLocked() {
	r.wakeContentionsLocked(func(namespace.Key) bool { return true })
}

func (r *recallTable) dropUnusedContentionsLocked() {
	for _, name := range r.contentions {
		r.dropIfUnusedLocked(name)
	}
}

func (r *recallTable) dropIfUnusedLocked(name *contention) {
	if len(name.ListWaiters(r.Scheduler.Now())) > 0 {
		return
	}
	name.cancelRecall()
	if r.contentions[name.key] == name {
		delete(r.contentions, name.key)
	}
}

func (r *recallTable) wakeContentionsLocked(isAffected func(namespace.Key) bool) {
	var names []*contention
	for key, name := range r.contentions {
		if isAffected(key) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b *contention) int { return a.key.Compare(b.key) })
	for _, name := range names {
		name.wakeWaiters()
	}
}
