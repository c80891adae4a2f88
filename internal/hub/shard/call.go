package shard

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

// errRetry makes the router deliver the request again, to the leader that it then knows.
var errRetry = state.NewError(api.HubError_UNAVAILABLE, "the shard's leader has changed")

// call is one request on a leader. It refers to no component: each takes it as a parameter, like a context.
type call struct {
	*term
	requester  *api.Requester // nil for the hub's own work
	holder     lease.Holder
	isSalvaged bool          // the barrier then includes the requester's own catalog
	waitStart  time.Duration // when the request reached the hub
	deadline   time.Duration
}

func (c *call) getRemainingTime() time.Duration { return c.deadline - c.Scheduler.Now() }

// computeWaitEnd returns when a long poll must be answered.
func (c *call) computeWaitEnd(wait int64) time.Duration {
	return min(c.waitStart+time.Duration(wait), c.deadline)
}

// ConvertRaftError returns whether the router should retry after err, and otherwise the caller's error.
func ConvertRaftError(err error) (shouldRetry bool, hubError *api.HubError) {
	switch {
	case errors.Is(err, multiraft.ErrNotLeader), errors.Is(err, multiraft.ErrUnknown):
		return true, errRetry
	case errors.Is(err, multiraft.ErrOverloaded):
		return false, state.NewError(api.HubError_UNAVAILABLE, "%v", err)
	default:
		return false, state.NewError(api.HubError_INVALID, "%v", err)
	}
}

func (c *call) confirmLeadership() *api.HubError {
	if term, err := c.group.ConfirmLeadership(c.getRemainingTime()); err != nil || term != c.raftTerm {
		return errRetry
	}
	return nil
}

// readConfirmed is a linearizable readState.
func (c *call) readConfirmed(read func(state.View)) *api.HubError {
	if err := c.confirmLeadership(); err != nil {
		return err
	}
	return c.readState(read)
}

// waitLocked waits on cond until isDone returns true.
func (c *call) waitLocked(cond sched.Cond, subject string, isDone func() bool) *api.HubError {
	if !sched.WaitUntil(c.Scheduler, cond, c.getRemainingTime(), func() bool { return c.isClosed || isDone() }) {
		return state.NewError(api.HubError_UNAVAILABLE, "timeout waiting for %s in shard %d", subject, c.Machine.Shard)
	}
	if c.isClosed {
		return errRetry
	}
	return nil
}

// callShard sends the body of request to another shard, or this one, on behalf of the requester.
func (c *call) callShard(shard uint32, request *api.ForwardRequest) (*api.ForwardResponse, *api.HubError) {
	request.Group, request.Requester = shard, c.requester
	return c.Router.Call(request, c.getRemainingTime())
}

// callShards is a concurrent callShard.
func (c *call) callShards(shards []uint32, newRequest func(shard uint32) *api.ForwardRequest) ([]*api.ForwardResponse, *api.HubError) {
	var requests []*api.ForwardRequest
	for _, shard := range shards {
		request := newRequest(shard)
		request.Group, request.Requester = shard, c.requester
		requests = append(requests, request)
	}
	return c.Router.CallAll(requests, c.getRemainingTime())
}

// confirmErrorLocked returns err once this leader's memory is known to have been current. Without the
// check, a deposed leader would deny the sessions that were opened after it.
func (c *call) confirmErrorLocked(err *api.HubError) *api.HubError {
	sched.RunUnlocked(&c.mutex, func() {
		if confirmErr := c.confirmLeadership(); confirmErr != nil {
			err = confirmErr
		}
	})
	return err
}
