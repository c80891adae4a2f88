package vfs

// A move or removal of a directory must not take effect after its call has failed. So each attempt has a deadline by
// the hub's clock, and the call outlasts that deadline unless it knows the outcome.

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
)

const (
	directoryTimeout = 20 * time.Second
	// directoryRetryTime is how long a user's operation is repeated. The kernel locks its directories meanwhile.
	directoryRetryTime = 30 * time.Second
	// The time from the last renewal to the deadline doubles with each attempt that fails while renewals arrive. With the
	// margin for clock drift, the first ends within disconnectTimeout and the longest within directoryTimeout.
	minAttemptLifetime = 3750 * time.Millisecond
	maxAttemptLifetime = 4 * minAttemptLifetime
)

// directoryCall is the attempts of one move or removal.
type directoryCall struct {
	request      *api.HubRequest
	coordinator  *shard
	attemptCount int
	attemptTime  time.Duration // of the last attempt
	lifetime     time.Duration // likewise
	expiryTime   time.Duration // by which the deadlines of all attempts have passed
}

// newAttempt returns a copy of the request with a deadline.
func (c *directoryCall) newAttempt(now time.Duration) *api.HubRequest {
	clock, clockTime := c.coordinator.hubClock, c.coordinator.hubClockTime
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
func (fs *FileSystem) callDirectoryOperation(op *operation, name *lockedName, request *api.HubRequest) error {
	fs.blockingCallCount++
	shard, retryEnd, isAbandoned := fs.getShard(name.key.DirectoryID), fs.now()+directoryRetryTime, false
	call := &directoryCall{request: request, coordinator: shard, lifetime: minAttemptLifetime}
	if move := request.GetMoveDirectory(); move != nil {
		call.coordinator = fs.shards[namespace.SelectMoveCoordinator(move, uint32(len(fs.shards)))]
	}
	for {
		err := fs.sendDirectoryOperation(name.key, func() *api.HubRequest {
			if isAbandoned = call.attemptCount > 0 && (fs.now() >= retryEnd || fs.isInterrupted(op)); isAbandoned {
				return nil
			}
			return call.newAttempt(fs.now())
		})
		isUnanswered := errors.Is(err, filesystem.ErrCutOff)
		canRepeat := func() bool { return isUnanswered && !isAbandoned && fs.isConnected(shard) }
		if isUnanswered || err != nil && call.attemptCount > 1 {
			sched.WaitUntil(fs.scheduler, fs.changed, call.expiryTime-fs.now(), func() bool { return fs.isClosed || canRepeat() })
		}
		switch {
		case canRepeat():
		case isUnanswered && call.attemptCount > 0:
			return filesystem.ErrOutcomeUnknown
		default:
			return convertHubError(convertReadError(err))
		}
	}
}

// isInterrupted blocks.
func (fs *FileSystem) isInterrupted(op *operation) (isInterrupted bool) {
	if op.IsInterrupted != nil {
		sched.RunUnlocked(&fs.mutex, func() { isInterrupted = op.IsInterrupted() })
	}
	return isInterrupted
}

// sendDirectoryOperation blocks. See callRepeatedly for newAttempt.
func (fs *FileSystem) sendDirectoryOperation(key namespace.Key, newAttempt func() *api.HubRequest) error {
	response, err := fs.callRepeatedly(&operation{}, fs.getShard(key.DirectoryID), directoryTimeout, newAttempt)
	if err != nil {
		return err
	}
	fs.catalog.Put(response.GetDirectory().GetEntries()...)
	fs.noteCommittedLinks(response.GetDirectory().GetEntries(), nil)
	return nil
}
