package shard

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// deliverLockNotice returns once the holder of the request's name has answered the notice of a shared lock, or the name has no other
// unexpired holder. The notice travels like a recall, but has a contention of its own and moves no lease.
func (r *recallTable) deliverLockNotice(c *call, request *api.AcquireRequest) (*api.AcquireResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := r.sessions.getSessionLocked(c); err != nil {
		return nil, c.confirmErrorLocked(err)
	}
	name := &contention{key: namespace.DecodeKey(request.Key), changed: c.newCond(), notice: &lockNotice{id: c.Scheduler.Uint64() | 1, fileID: request.SharedLockFileId}}
	defer name.cancelRecall()
	queued := &queuedCall{call: c, recalls: r, name: name, waitEnd: c.computeWaitEnd(request.Wait)}
	for !name.notice.isAnswered {
		held, otherHolder, isCurrent := queued.findOtherHolderLocked()
		if !isCurrent {
			continue
		} else if otherHolder == nil {
			return &api.AcquireResponse{}, c.confirmErrorLocked(nil)
		}
		queued.recallFromLocked(otherHolder, held)
		if err := queued.checkReachableLocked(held, otherHolder); err != nil {
			return nil, err
		} else if !queued.awaitChangeLocked() {
			return &api.AcquireResponse{Pending: true}, nil
		}
	}
	if name.notice.refusal != nil {
		return nil, newBusyError(name.key, name.notice.refusal)
	}
	return &api.AcquireResponse{}, nil
}

type lockNotice struct {
	id         uint64
	fileID     string
	isAnswered bool
	refusal    *api.Refusal
}

func (q *recallQueue) answerLockNotice(answer *api.AnswerRecallRequest) {
	for _, name := range q.recalls {
		if name.notice != nil && name.notice.id == answer.LockNoticeId {
			name.notice.isAnswered, name.notice.refusal = true, answer.Refusal
			name.wakeWaiters()
		}
	}
}
