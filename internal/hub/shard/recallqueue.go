package shard

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
)

const (
	recallInterval     = time.Second
	maxAwaitedContents = 16 // in one response
	// maxRecallsPerResponse also limits the leases that a directory removal recalls at a time.
	maxRecallsPerResponse = 4096
)

// recallQueue has the outstanding recalls of one lease session.
type recallQueue struct {
	recalls []*contention
	polls   []*call // the WaitRecalls in progress, oldest first
	changed sched.Cond

	// For the next response.
	uneditedKeys    []*api.Key
	awaitedContents []*api.Entry // the latest of each name
	idleLeases      []*api.LeaseRef
}

func (r *recallTable) getQueueLocked(session *leaseSession) *recallQueue {
	if r.queues[session.holder] == nil {
		r.queues[session.holder] = &recallQueue{changed: r.newCond()}
	}
	return r.queues[session.holder]
}

// takeDueRecalls returns the recalls to send now, and when the next one is due.
func (q *recallQueue) takeDueRecalls(now time.Duration) (response *api.WaitRecallsResponse, nextTime time.Duration) {
	response, nextTime = &api.WaitRecallsResponse{UneditedKeys: q.uneditedKeys, AwaitedContents: q.awaitedContents}, now+recallInterval
	idleCount := min(len(q.idleLeases), maxRecallsPerResponse)
	response.IdleRecalls, q.idleLeases, q.uneditedKeys = q.idleLeases[:idleCount:idleCount], q.idleLeases[idleCount:], nil
	q.awaitedContents = nil
	for _, name := range q.recalls {
		if name.recallTime <= now && len(response.Recalls)+len(response.LockNotices) < maxRecallsPerResponse {
			name.recallTime = now + recallInterval
			if ref := (&api.LeaseRef{Key: name.key.Encode(), Fence: name.fence}); name.notice != nil {
				response.LockNotices = append(response.LockNotices, &api.LockNotice{Lease: ref, Id: name.notice.id, FileId: name.notice.fileID})
			} else {
				response.Recalls = append(response.Recalls, ref)
			}
			if slices.ContainsFunc(name.ListWaiters(now), func(waiter *lease.Waiter) bool { return waiter.Successor.GetRequest().GetDirectoryLease() }) {
				response.BurstDirectoryIds = append(response.BurstDirectoryIds, name.key.DirectoryID)
			}
		}
		nextTime = min(nextTime, name.recallTime)
	}
	slices.Sort(response.BurstDirectoryIds)
	response.BurstDirectoryIds = slices.Compact(response.BurstDirectoryIds)
	return response, nextTime
}

// offerNameLocked tells editor that key is free again, unless it has expired or has maxRecallsPerResponse unsent offers.
func (r *recallTable) offerNameLocked(editor lease.Holder, key *api.Key) {
	if queue := r.queues[editor]; queue != nil && len(queue.uneditedKeys) < maxRecallsPerResponse {
		queue.uneditedKeys = append(queue.uneditedKeys, key)
		queue.changed.Broadcast()
	}
}

// offerContentsLocked lets the first waiter for name download content, which may be nil, before its grant.
func (r *recallTable) offerContentsLocked(name *contention, content *api.Content) {
	waiter := r.findFirstWaiterLocked(name)
	if waiter == nil || waiter.Successor == nil || content.GetSize() == 0 {
		return
	}
	queue := r.getQueueLocked(r.sessions.findSessionLocked(waiter.Holder))
	queue.awaitedContents = slices.DeleteFunc(queue.awaitedContents, func(earlier *api.Entry) bool { return namespace.DecodeKey(earlier.Key) == name.key })
	if len(queue.awaitedContents) < maxAwaitedContents {
		queue.awaitedContents = append(queue.awaitedContents, &api.Entry{Key: name.key.Encode(), Inode: &api.Inode{Content: content}})
		queue.changed.Broadcast()
	}
}

// observeChangesLocked offers the new heads of the names that are being recalled.
func (r *recallTable) observeChangesLocked(heads []*api.Entry) {
	for _, head := range heads {
		if name := r.contentions[namespace.DecodeKey(head.Key)]; name != nil && name.recalled != nil {
			r.offerContentsLocked(name, head.Inode.GetContent())
		}
	}
}

// addPoll also removes the polls that belong to a dead connection, each of which would delay a recall by recallInterval.
// The node that such a poll has entered still forwards it to each new leader.
func (q *recallQueue) addPoll(c *call, followsFailure bool) {
	index := len(q.polls)
	for index > 0 && q.polls[index-1].waitStart > c.waitStart {
		index--
	}
	q.polls = slices.Insert(q.polls, index, c)
	deadCount := max(len(q.polls)-lease.RecallPollCount, 0)
	if followsFailure {
		deadCount = max(deadCount, index)
		for _, name := range q.recalls {
			name.recallTime = 0
		}
	}
	if q.polls = slices.Delete(q.polls, 0, deadCount); deadCount > 0 {
		q.changed.Broadcast()
	}
}

// waitRecalls serves the newest poll first, because an older one may belong to a dead connection.
func (r *recallTable) waitRecalls(c *call, request *api.WaitRecallsRequest) (*api.WaitRecallsResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session, err := r.sessions.getSessionLocked(c)
	if err != nil {
		return nil, c.confirmErrorLocked(err)
	}
	queue := r.getQueueLocked(session)
	queue.addPoll(c, request.FollowsFailure)
	defer func() {
		queue.polls = slices.DeleteFunc(queue.polls, func(poll *call) bool { return poll == c })
		queue.changed.Broadcast()
	}()
	for waitEnd := c.computeWaitEnd(request.Wait); ; {
		now, wakeTime := c.Scheduler.Now(), waitEnd
		if current, err := r.sessions.getSessionLocked(c); current != session || !slices.Contains(queue.polls, c) {
			return &api.WaitRecallsResponse{}, err
		}
		if queue.polls[len(queue.polls)-1] == c && len(queue.recalls)+len(queue.awaitedContents)+len(queue.uneditedKeys)+len(queue.idleLeases) > 0 {
			response, nextTime := queue.takeDueRecalls(now)
			if response.Recalls != nil || response.LockNotices != nil || response.AwaitedContents != nil || response.UneditedKeys != nil || len(response.IdleRecalls) > 0 {
				return response, nil
			}
			wakeTime = min(wakeTime, nextTime)
		}
		if now >= waitEnd {
			return &api.WaitRecallsResponse{}, nil
		}
		queue.changed.WaitTimeout(wakeTime - now)
	}
}

func (r *recallTable) answerRecall(c *call, request *api.AnswerRecallRequest) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session, err := r.sessions.getSessionLocked(c)
	if err != nil {
		return c.confirmErrorLocked(err)
	}
	session.contactTime = c.Scheduler.Now()
	queue := r.getQueueLocked(session)
	if request.LockNoticeId != 0 {
		queue.answerLockNotice(request)
		return nil
	}
	if len(request.KeptNames) > 0 {
		for _, name := range request.KeptNames {
			r.settleIdleRecallLocked(namespace.Key{DirectoryID: request.Lease.Key.DirectoryId, Name: name})
		}
		return nil
	}
	name := r.contentions[namespace.DecodeKey(request.Lease.Key)]
	if name == nil || name.recalled != queue || name.fence != request.Lease.Fence {
		return nil
	}
	if name.progress = request.Progress; request.Refusal != nil {
		name.Refuse(c.holder, request.Refusal)
		name.cancelRecall()
		name.wakeWaiters()
	} else {
		r.offerContentsLocked(name, request.Progress.GetPartial())
	}
	return nil
}
