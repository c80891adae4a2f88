// Package hubcall sends requests to the hub, and has the waits that end when a shard is disconnected.
//
// Invariant: a response is returned only if no catalog reset or hub restore has overtaken it, except by CallOnce.
package hubcall

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/replica"
)

const (
	// CallTimeout bounds one attempt of an ordinary request.
	CallTimeout = 5 * time.Second
	// RetryInterval is the pause between two attempts.
	RetryInterval = 50 * time.Millisecond
	// otherWorkInterval replaces PollInterval for a caller whose other requests wait behind this one.
	otherWorkInterval = 2 * time.Millisecond
)

// Caller sends requests under the lease sessions.
type Caller struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	edits       *edits.Table

	preloadedPrefix atomic.Pointer[string] // see SetPreloadedPrefix
}

// New returns a Caller with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, monitor *monitor.Monitor, nodes *nodes.Table,
	hub *hubsession.Sessions, nameLocks *namelocks.Table, edits *edits.Table,
) *Caller {
	return &Caller{
		config: config, primaryTerm: primaryTerm, catalog: catalog, monitor: monitor, nodes: nodes, hub: hub, nameLocks: nameLocks,
		edits: edits,
	}
}

// WaitUntil blocks on cond until isDone. It returns ErrCutOff once shard, if not nil, is disconnected.
func (c *Caller) WaitUntil(op *call.Operation, shard *hubsession.Shard, cond monitor.Condition, isDone func() bool) error {
	return c.waitAndProbe(op, shard, cond, isDone, nil)
}

// waitAndProbe is WaitUntil. Unless hasOtherWork is nil, it stores there the last result of op.HasOtherWork.
func (c *Caller) waitAndProbe(op *call.Operation, shard *hubsession.Shard, cond monitor.Condition, isDone func() bool, hasOtherWork *bool) error {
	interval := monitor.PollInterval
	if op.HasOtherWork != nil {
		interval = otherWorkInterval
	}
	isInterrupted := false
	for probeTime := c.monitor.Now(); ; {
		switch {
		case c.monitor.IsClosed():
			return filesystem.ErrClosed
		case isDone():
			return nil
		case shard != nil && !shard.IsConnected() && (!op.IsPartOfRecovery || !shard.IsRenewing()):
			return filesystem.ErrCutOff
		case isInterrupted:
			return filesystem.ErrInterrupted
		case (op.IsInterrupted != nil || op.HasOtherWork != nil) && c.monitor.Now() >= probeTime:
			// The probes read /proc. A broadcast during them is missed, so isDone is tested again before the wait.
			c.monitor.ReleaseMutexDuring(func() {
				isInterrupted = op.IsInterrupted != nil && op.IsInterrupted()
				if hasOtherWork != nil {
					*hasOtherWork = op.HasOtherWork != nil && op.HasOtherWork()
				}
			})
			probeTime = c.monitor.Now() + interval
		default:
			cond.WaitTimeout(interval)
		}
	}
}

// WaitInTask is WaitUntil for a change in this office, in a task or a step that no signal may interrupt.
func (c *Caller) WaitInTask(isDone func() bool) error {
	if !c.monitor.IsClosed() && isDone() {
		return nil
	}
	return c.WaitUntil(&call.Operation{}, nil, c.monitor.Changed(), isDone)
}

// WaitForHandOff is WaitUntil for waits that depend on another office, which op.MaxWait and op.HasOtherWork end.
func (c *Caller) WaitForHandOff(op *call.Operation, shard *hubsession.Shard, cond monitor.Condition, isDone func() bool) error {
	if !kernelcompat.MayWait(op) && !isDone() {
		return filesystem.ErrWouldBlock
	}
	hasOtherWork := false
	c.nameLocks.CountLockedWait(op, 1)
	defer c.nameLocks.CountLockedWait(op, -1)
	err := c.waitAndProbe(op, shard, cond, func() bool {
		return isDone() || op.MaxWait > 0 && c.monitor.Now()-op.Start >= op.MaxWait || hasOtherWork
	}, &hasOtherWork)
	if err == nil && !isDone() {
		return filesystem.ErrPending
	}
	return err
}

// CallOnce blocks on one request under the shard's lease session, which it closes if the hub no longer accepts it.
// The shard's extra timeout is added to timeout, because a slow shard would otherwise complete no attempt.
func (c *Caller) CallOnce(shard *hubsession.Shard, request *api.HubRequest, timeout time.Duration) (response *api.HubResponse, err error) {
	generation, attempt := shard.Generation(), c.newEnvelope(shard, request)
	timeout += shard.GetExtraTimeout()
	err = c.monitor.RunUnlocked(func() error {
		response, err = c.callHub(attempt, timeout)
		return err
	})
	if hubsession.IsSessionError(control.GetCode(err)) && shard.Generation() == generation {
		c.hub.CloseLeaseSession(shard)
	}
	return response, err
}

// newEnvelope returns the request for one attempt, because a request that was sent is immutable.
func (c *Caller) newEnvelope(shard *hubsession.Shard, request *api.HubRequest) *api.HubRequest {
	return &api.HubRequest{Epoch: shard.Epoch(), LeaseSessionId: c.primaryTerm.LeaseSessionID(), Body: request.GetBody()}
}

// IsRetryable reports whether a later attempt of a request that has failed with err may succeed.
func IsRetryable(err error) bool {
	code := control.GetCode(err)
	return err != nil && (code == api.HubError_UNAVAILABLE || hubsession.IsSessionError(code))
}

// Call blocks on an idempotent request and repeats it until the hub answers or the shard is disconnected.
// The entries in the response are safe to put in the catalog before the mutex is released.
func (c *Caller) Call(op *call.Operation, shard *hubsession.Shard, request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	return c.CallRepeatedly(op, shard, timeout, RepeatWithinEpoch(shard, request))
}

// RepeatWithinEpoch returns the newAttempt of CallRepeatedly for a request that does not change.
func RepeatWithinEpoch(shard *hubsession.Shard, request *api.HubRequest) func() *api.HubRequest {
	epochStart, knowsEpoch := shard.EpochStart(), shard.LastGeneration() != 0
	return func() *api.HubRequest {
		if knowsEpoch && shard.EpochStart() != epochStart { // request was built for the tree before the restore of a backup
			return nil
		}
		return request
	}
}

// CallRepeatedly is call with a request from newAttempt for each attempt. It also returns ErrCutOff if that request is nil.
func (c *Caller) CallRepeatedly(op *call.Operation, shard *hubsession.Shard, timeout time.Duration, newAttempt func() *api.HubRequest) (*api.HubResponse, error) {
	answered := c.monitor.NewCondition()
	for {
		if err := c.WaitUntil(op, shard, c.monitor.Changed(), func() bool { return shard.IsOpen() }); err != nil {
			return nil, err
		}
		request := newAttempt()
		if request == nil {
			return nil, filesystem.ErrCutOff
		}
		var response *api.HubResponse
		var callErr error
		var isAnswered bool
		resetCount := c.hub.ResetCount()
		c.monitor.Spawn(func() {
			response, callErr = c.CallOnce(shard, request, timeout)
			isAnswered = true
			answered.Broadcast()
		})
		if err := c.WaitUntil(op, shard, answered, func() bool { return isAnswered }); err != nil {
			return nil, err
		}
		if IsRetryable(callErr) {
			c.monitor.Sleep(RetryInterval)
		} else if resetCount == c.hub.ResetCount() {
			return response, callErr
		}
	}
}

// ConvertHubError returns the file system error for an error of the hub.
func ConvertHubError(err error) error {
	hubError, isHubError := errors.AsType[*control.Error](err)
	if !isHubError {
		return err
	}
	var converted error
	switch hubError.GetCode() {
	case api.HubError_BUSY:
		return &filesystem.BusyError{Refusal: hubError.GetRefusal()}
	case api.HubError_NOT_FOUND:
		converted = filesystem.ErrNotFound
	case api.HubError_EXISTS:
		converted = filesystem.ErrExists
	case api.HubError_NOT_EMPTY:
		converted = filesystem.ErrNotEmpty
	case api.HubError_CYCLE, api.HubError_INVALID:
		converted = filesystem.ErrInvalid
	case api.HubError_STALE_FENCE:
		converted = filesystem.ErrCutOff
	default:
		return err
	}
	return fmt.Errorf("%w: %s", converted, hubError.GetMessage())
}

// IsInterrupted blocks.
func (c *Caller) IsInterrupted(op *call.Operation) (isInterrupted bool) {
	if op.IsInterrupted != nil {
		c.monitor.ReleaseMutexDuring(func() { isInterrupted = op.IsInterrupted() })
	}
	return isInterrupted
}

// CallAllShards blocks on one request that is under the lease sessions of several shards.
func (c *Caller) CallAllShards(request *api.HubRequest, timeout time.Duration) (response *api.HubResponse, err error) {
	request.Epoch, request.LeaseSessionId = c.primaryTerm.State().Epoch, c.primaryTerm.LeaseSessionID()
	err = c.monitor.RunUnlocked(func() error {
		response, err = c.callHub(request, timeout)
		return err
	})
	return response, err
}

// AnswerRecall sends answer in the background, without the mutex.
func (c *Caller) AnswerRecall(ref leaseclient.Ref, answer *api.AnswerRecallRequest) {
	answer.Lease = &api.LeaseRef{Key: ref.Key.Encode(), Fence: ref.Fence}
	request := c.newEnvelope(c.hub.GetShard(ref.Key.DirectoryID), &api.HubRequest{Body: &api.HubRequest_AnswerRecall{AnswerRecall: answer}})
	c.config.Scheduler.Go(func() { _, _ = control.Call(c.config.Hub, request, CallTimeout) }) // the hub repeats a recall whose answer is lost
}

// WaitForRenewal may block. A term that has lapsed on a working link, as after a failover, is about to
// be renewed, and a save that did not wait would go to a conflict copy for no reason.
func (c *Caller) WaitForRenewal(directoryID string) error {
	shard := c.hub.GetShard(directoryID)
	return c.WaitInTask(func() bool { return shard.IsTermValid() || !shard.IsConnected() })
}

// WaitForFeeds blocks until the catalog has the commits of all connected shards from before since.
func (c *Caller) WaitForFeeds(op *call.Operation, since time.Duration) error {
	isCurrent := func() bool {
		return !slices.ContainsFunc(c.hub.Shards(), func(shard *hubsession.Shard) bool { return shard.CurrentTime() < since && shard.IsConnected() })
	}
	if !isCurrent() {
		c.hub.CountBlockingCall()
		c.monitor.HeartbeatDue().Broadcast()
	}
	return c.WaitForHandOff(op, nil, c.monitor.Changed(), isCurrent)
}
