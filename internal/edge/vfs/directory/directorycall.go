package directory

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	directoryTimeout = 20 * time.Second
	// directoryRetryTime is how long a user's operation is repeated. The kernel locks its directories meanwhile.
	directoryRetryTime = 30 * time.Second
	// The time from the last renewal to the deadline doubles with each attempt that fails while renewals arrive. With the
	// margin for clock drift, the first ends within DisconnectTimeout and the longest within directoryTimeout.
	minAttemptLifetime = 3750 * time.Millisecond
	maxAttemptLifetime = 4 * minAttemptLifetime
)

// directoryCall is the attempts of one move or removal.
type directoryCall struct {
	request      *api.HubRequest
	coordinator  *hubsession.Shard
	attemptCount int
	attemptTime  time.Duration // of the last attempt
	lifetime     time.Duration // likewise
	expiryTime   time.Duration // by which the deadlines of all attempts have passed
}

// newAttempt returns a copy of the request with a deadline.
func (c *directoryCall) newAttempt(now time.Duration) *api.HubRequest {
	clock, clockTime := c.coordinator.HubClock(), c.coordinator.HubClockTime()
	if c.attemptCount > 0 && clockTime > c.attemptTime {
		c.lifetime = min(2*c.lifetime, maxAttemptLifetime)
	}
	c.attemptCount, c.attemptTime, c.expiryTime = c.attemptCount+1, now, max(c.expiryTime, clockTime+lease.ComputeRegrantWait(c.lifetime))
	attempt, deadline := proto.CloneOf(c.request), &api.HubClock{RaftTerm: clock.GetRaftTerm(), Time: clock.GetTime() + int64(c.lifetime)}
	if move := attempt.GetMoveDirectory(); move != nil {
		move.Deadline = deadline
	} else {
		attempt.GetRemoveDirectory().Deadline = deadline
	}
	return attempt
}

// callDirectoryOperation blocks. Only a failed attempt lets a signal or directoryRetryTime end it, since the hub usually applies one in flight.
// It returns ErrOutcomeUnknown if an attempt has had no answer, and ErrUnavailable if it has sent none.
func (r *Remover) callDirectoryOperation(op *call.Operation, name *call.Name, request *api.HubRequest) error {
	r.hub.CountBlockingCall()
	shard, retryEnd, isAbandoned := r.hub.GetShard(name.Key.DirectoryID), r.monitor.Now()+directoryRetryTime, false
	attempts := &directoryCall{request: request, coordinator: shard, lifetime: minAttemptLifetime}
	if move := request.GetMoveDirectory(); move != nil {
		attempts.coordinator = r.hub.Shards()[namespace.SelectMoveCoordinator(move, uint32(len(r.hub.Shards())))]
	}
	for expiredCount := 0; ; {
		err := r.sendDirectoryOperation(name.Key, func() *api.HubRequest {
			if isAbandoned = attempts.attemptCount > 0 && (r.monitor.Now() >= retryEnd || r.hubCalls.IsInterrupted(op)); isAbandoned {
				return nil
			}
			return attempts.newAttempt(r.monitor.Now())
		})
		isUnanswered := errors.Is(err, filesystem.ErrCutOff)
		canRepeat := func() bool { return isUnanswered && !isAbandoned && shard.IsConnected() }
		// A delayed earlier attempt can follow a refusal. Once all have expired, the answer to one more is final.
		isRefusalUncertain := err != nil && !isUnanswered && attempts.attemptCount > expiredCount+1
		if isUnanswered || isRefusalUncertain {
			r.monitor.WaitForChange(attempts.expiryTime-r.monitor.Now(), func() bool { return r.monitor.IsClosed() || canRepeat() })
		}
		switch {
		case canRepeat():
		case isRefusalUncertain && !r.monitor.IsClosed():
			expiredCount = attempts.attemptCount
		case isUnanswered && attempts.attemptCount > 0:
			return filesystem.ErrOutcomeUnknown
		default:
			return hubcall.ConvertHubError(call.ConvertReadError(err))
		}
	}
}

// sendDirectoryOperation blocks. See CallRepeatedly for newAttempt.
func (r *Remover) sendDirectoryOperation(key namespace.Key, newAttempt func() *api.HubRequest) error {
	response, err := r.hubCalls.CallRepeatedly(&call.Operation{}, r.hub.GetShard(key.DirectoryID), directoryTimeout, newAttempt)
	if err != nil {
		return err
	}
	r.entryWriter.Put(response.GetDirectory().GetEntries()...)
	r.nodes.NoteCommittedLinks(response.GetDirectory().GetEntries(), nil)
	return nil
}
