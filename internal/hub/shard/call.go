package shard

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

// errRetry makes the router deliver the request again, to the leader that it then knows.
var errRetry = state.NewError(api.HubError_UNAVAILABLE, "the shard's leader has changed")

// call is one request on a leader.
type call struct {
	*leader
	requester *api.Requester // nil for the hub's own work
	holder    lease.Holder
	salvaged  bool
	waitStart time.Duration // when the request reached the hub
	deadline  time.Duration
}

func (c *call) getRemainingTime() time.Duration { return c.deadline - c.Scheduler.Now() }

// computeWaitEnd returns when a long poll must be answered.
func (c *call) computeWaitEnd(wait int64) time.Duration {
	return min(c.waitStart+time.Duration(wait), c.deadline)
}

func (c *call) selectShard(directoryID string) uint32 {
	return namespace.SelectShard(directoryID, c.Machine.ShardCount)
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
	if term, err := c.group.ConfirmLeadership(c.getRemainingTime()); err != nil || term != c.term {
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

// retryWhileBlocked repeats attempt after each finished transaction until it is no longer blocked.
func (c *call) retryWhileBlocked(attempt func() (isBlocked bool, err *api.HubError)) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		finishCount, isBlocked := c.finishCount, false
		var err *api.HubError
		sched.RunUnlocked(&c.mutex, func() { isBlocked, err = attempt() })
		if !isBlocked {
			return err
		}
		if err := c.waitLocked(c.transactionDone, "a transaction", func() bool { return c.finishCount != finishCount }); err != nil {
			return err
		}
	}
}

// executeCommand commits command on behalf of the requester, and returns its result or its error.
func (c *call) executeCommand(command *api.ShardCommand) (result *state.Result, err *api.HubError) {
	command.Requester = c.requester
	err = c.retryWhileBlocked(func() (bool, *api.HubError) {
		if result, err = c.proposeWhenAdmitted(command); err != nil {
			return false, err
		}
		return result.IsBlocked, result.Error
	})
	if err == nil {
		err = c.awaitArchiveIfShared(command, result)
	}
	return result, err
}

// executeBehindBarrier is executeCommand for a command that may create names. The names that are known
// to be announced at position are waited for first, which saves a log entry.
func (c *call) executeBehindBarrier(command *api.ShardCommand, position uint64) (*state.Result, *api.HubError) {
	for {
		var err *api.HubError
		if command.BarrierPosition, err = c.awaitBarrier(position); err != nil {
			return nil, err
		}
		result, err := c.executeCommand(command)
		if err != nil || result.Announced == nil {
			return result, err
		}
		command.AnnouncedKeys = append(command.AnnouncedKeys, result.Announced...)
		position = result.Position
	}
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
