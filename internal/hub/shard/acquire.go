package shard

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

const (
	// maxContentions limits the names with waiters in one shard.
	maxContentions = 1 << 17
	// recheckInterval is how soon a waiter notices that a holder or an earlier waiter has fallen silent.
	recheckInterval = 250 * time.Millisecond
	// minReportRemainingBytes takes longer on a 50 Mbit/s link than the longest round trip.
	minReportRemainingBytes = 2 << 20
)

// contention is a name that at least one request waits for or is acquiring.
type contention struct {
	lease.Queue
	key         namespace.Key
	changed     sched.Cond
	changeCount uint64 // rises when the name's holder may have changed

	recalled   *leaseSession // nil while no recall is outstanding
	fence      uint64
	recallTime time.Duration // when the recall is next sent
	progress   *api.RecallProgress
	notice     *lockNotice // set if the recall only tells the holder of a shared lock
}

func (n *contention) wakeWaiters() {
	n.changeCount++
	n.changed.Broadcast()
}

func (l *leader) wakeContentionsLocked(isAffected func(namespace.Key) bool) {
	var names []*contention
	for key, name := range l.contentions {
		if isAffected(key) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b *contention) int { return a.key.Compare(b.key) })
	for _, name := range names {
		name.wakeWaiters()
	}
}

func (l *leader) observeReleasesLocked(result *state.Result) {
	for _, granted := range result.Successors {
		if name := l.contentions[namespace.DecodeKey(granted.Successor.Request.Key)]; name != nil {
			name.Grant(granted.Successor, granted.Grants)
			name.wakeWaiters()
		}
	}
	for _, key := range result.Released {
		if name := l.contentions[key]; name != nil {
			name.cancelRecall()
			name.wakeWaiters()
		}
		if key.Name == "" {
			l.wakeContentionsLocked(func(other namespace.Key) bool { return other.DirectoryID == key.DirectoryID })
		}
	}
}

func (l *leader) findFirstWaiterLocked(name *contention) *lease.Waiter {
	now := l.Scheduler.Now()
	return name.FindFirst(now, func(holder lease.Holder) bool {
		return l.sessions[holder] != nil && l.sessions[holder].isReachable(now)
	})
}

// queuedCall is a call's position in the queue of one name.
type queuedCall struct {
	*call
	name    *contention
	waiter  *lease.Waiter
	waitEnd time.Duration
}

func (c *call) joinQueueLocked(key namespace.Key, successor *api.Successor, waitEnd time.Duration) (*queuedCall, *api.HubError) {
	name := c.contentions[key]
	if name == nil {
		if len(c.contentions) >= maxContentions {
			return nil, state.NewError(api.HubError_UNAVAILABLE, "%d names of shard %d already have waiters", maxContentions, c.Machine.Shard)
		}
		name = &contention{key: key, changed: c.newCond()}
		c.contentions[key] = name
	}
	waiter, err := name.Join(c.Scheduler.Now(), c.holder, successor)
	if err != nil {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "wait for %q: %v", key, err)
	}
	return &queuedCall{call: c, name: name, waiter: waiter, waitEnd: waitEnd}, nil
}

func (q *queuedCall) leaveQueueLocked(isPending bool) {
	q.name.Leave(q.Scheduler.Now(), q.waiter, isPending)
	q.dropIfUnusedLocked(q.name)
	if !isPending {
		q.name.wakeWaiters()
	}
}

func (l *leader) dropIfUnusedLocked(name *contention) {
	if len(name.ListWaiters(l.Scheduler.Now())) > 0 {
		return
	}
	name.cancelRecall()
	if l.contentions[name.key] == name {
		delete(l.contentions, name.key)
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
		otherHolder = q.sessions[held.Holder]
	}
	return held, otherHolder, changeCount == q.name.changeCount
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

func newBusyError(key namespace.Key, refusal *api.Refusal) *api.HubError {
	condition := "in use"
	if refusal.Unreachable {
		condition = "leased for another " + time.Duration(refusal.AvailableIn).Round(time.Second).String() + " to an unreachable holder"
	}
	err := state.NewError(api.HubError_BUSY, "%q is %s in office %q", key, condition, refusal.GetUser().GetOffice())
	err.Refusal = refusal
	return err
}

func (c *call) proposeAcquire(request *api.AcquireRequest) ([]*api.Grant, *api.HubError) {
	result, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_Acquire{Acquire: request}})
	if err != nil {
		return nil, err
	}
	return result.Grants, nil
}

func (c *call) acquireLeases(request *api.AcquireRequest) (response *api.AcquireResponse, err *api.HubError) {
	if request.SharedLockFileId != "" {
		return c.deliverLockNotice(request)
	}
	key := namespace.DecodeKey(request.Key)
	if key.Name == "" {
		response = &api.AcquireResponse{}
		if err = c.recallDirectory(request); err == nil {
			response.Grants, err = c.proposeAcquire(request)
		}
	} else {
		response, err = c.acquireName(key, request)
	}
	if err != nil {
		return nil, err
	}
	return response, c.readState(func(view state.View) {
		removal := view.GetRemoval(key.DirectoryID)
		response.IsDirectoryRemoved = removal != nil && removal.RestoringUser == nil
		response.HasEntries = key.Name == "" && !view.IsEmpty(key.DirectoryID)
	})
}

// recallDirectory acts on AcquireRequest.recalls_directory.
func (c *call) recallDirectory(request *api.AcquireRequest) *api.HubError {
	if !request.RecallsDirectory {
		return nil
	}
	var keys []namespace.Key
	if err := c.readState(func(view state.View) {
		keys = view.ListForeignLeases(request.Key.DirectoryId, c.holder, maxRecallsPerResponse)
	}); err != nil {
		return err
	}
	return c.recallLeases(keys)
}

func (c *call) acquireName(key namespace.Key, request *api.AcquireRequest) (response *api.AcquireResponse, err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session, err := c.getGenerationLocked(request.Generation)
	if err != nil {
		return nil, c.confirmErrorLocked(err)
	}
	session.contactTime = c.Scheduler.Now()
	queued, err := c.joinQueueLocked(key, &api.Successor{Requester: c.requester, Request: request}, c.computeWaitEnd(request.Wait))
	if err != nil {
		return nil, err
	}
	defer func() { queued.leaveQueueLocked(response.GetPending()) }()
	if response, err = queued.awaitGrantLocked(request); err == nil {
		response.Grants = c.recentHolders.markMigratory(response.Grants, c.holder.Office, c.Scheduler.Now())
		c.addEarlierChangesLocked(request, response)
	}
	return response, err
}

// addEarlierChangesLocked orders the holder's reads in the directory after the grants of response.
func (c *call) addEarlierChangesLocked(request *api.AcquireRequest, response *api.AcquireResponse) {
	if len(response.Grants) == 0 {
		return
	}
	var isComplete bool
	if response.Entries, isComplete = c.feed.listChangesIn(request.Key.GetDirectoryId(), request.FeedCursor); isComplete {
		return
	}
	response.Grants = slices.Clone(response.Grants)
	for index, grant := range response.Grants {
		response.Grants[index] = proto.CloneOf(grant)
		response.Grants[index].FeedPosition = c.feed.position
	}
}

func (q *queuedCall) awaitGrantLocked(request *api.AcquireRequest) (*api.AcquireResponse, *api.HubError) {
	for {
		if q.waiter.Grants != nil && q.waiter.Successor.Request == request {
			return &api.AcquireResponse{Grants: q.waiter.Grants}, nil
		}
		if err := q.checkRefusalLocked(); err != nil {
			return nil, err
		}
		if _, err := q.getGenerationLocked(request.Generation); err != nil {
			return nil, err
		}
		held, otherHolder, isCurrent := q.findOtherHolderLocked()
		switch {
		case !isCurrent:
			continue
		case otherHolder != nil:
			q.recentHolders.noteHolder(q.name.key, held.Holder.Office, q.Scheduler.Now(), false)
			q.name.startRecall(otherHolder, held.Fence)
			if err := q.checkReachableLocked(held, otherHolder); err != nil {
				return nil, err
			}
		case request.IsSpeculative && held.Fence != 0 && held.Holder != q.holder:
			return nil, newBusyError(q.name.key, &api.Refusal{User: held.User, Unreachable: true})
		case held.Holder == q.holder || q.findFirstWaiterLocked(q.name) == q.waiter:
			var grants []*api.Grant
			var err *api.HubError
			sched.RunUnlocked(&q.mutex, func() { grants, err = q.proposeAcquire(request) })
			if err != nil || grants != nil {
				return &api.AcquireResponse{Grants: grants}, err
			}
			continue
		}
		if q.hasChunksToReport() || !q.awaitChangeLocked() {
			q.waiter.ReportedBytes = q.name.progress.GetPartial().GetSize()
			return &api.AcquireResponse{Pending: true, Progress: q.name.progress}, nil
		}
	}
}

// hasChunksToReport reports whether the waiter should hear now of chunks that it can fetch. Near the end of
// an upload it does not, because a release that arrives between two requests costs a round trip.
func (q *queuedCall) hasChunksToReport() bool {
	progress := q.name.progress
	return progress.GetPartial().GetSize() > q.waiter.ReportedBytes && progress.RemainingBytes >= minReportRemainingBytes
}

// releaseLeases grants each name to its first waiter in the entry of the release.
func (c *call) releaseLeases(request *api.ReleaseRequest) *api.HubError {
	command := &api.ReleaseCommand{Leases: request.Leases}
	c.mutex.Lock()
	for _, release := range request.Leases {
		if name := c.contentions[namespace.DecodeKey(release.Key)]; name != nil {
			if waiter := c.findFirstWaiterLocked(name); waiter != nil && waiter.IsPresent() && waiter.Holder != c.holder {
				command.Successors = append(command.Successors, waiter.Successor)
			}
		}
	}
	c.mutex.Unlock()
	_, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_Release{Release: command}})
	return err
}
