package vfs

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/sched"
)

const (
	callTimeout   = 5 * time.Second
	retryInterval = 50 * time.Millisecond
	// pollInterval is how often a waiting task looks for conditions that only time changes.
	pollInterval = 100 * time.Millisecond
	// otherWorkInterval replaces pollInterval for a caller whose other requests wait behind this one.
	otherWorkInterval = 2 * time.Millisecond
)

// waitUntil blocks on cond until isDone. It returns ErrCutOff once shard, if not nil, is disconnected.
func (fs *FileSystem) waitUntil(op *operation, shard *shard, cond sched.Cond, isDone func() bool) error {
	interval := pollInterval
	if op.HasOtherWork != nil {
		interval = otherWorkInterval
	}
	isInterrupted := false
	for probeTime := fs.now(); ; {
		switch {
		case fs.isClosed:
			return filesystem.ErrClosed
		case isDone():
			return nil
		case shard != nil && !fs.isConnected(shard) && (!op.isPartOfRecovery || !fs.isRenewing(shard)):
			return filesystem.ErrCutOff
		case isInterrupted:
			return filesystem.ErrInterrupted
		case (op.IsInterrupted != nil || op.HasOtherWork != nil) && fs.now() >= probeTime:
			// The probes read /proc. A broadcast during them is missed, so isDone is tested again before the wait.
			sched.RunUnlocked(&fs.mutex, func() {
				isInterrupted = op.IsInterrupted != nil && op.IsInterrupted()
				op.hasOtherWork = op.isAwaitingHandOff && op.HasOtherWork != nil && op.HasOtherWork()
			})
			probeTime = fs.now() + interval
		default:
			cond.WaitTimeout(interval)
		}
	}
}

// waitForHandOff is waitUntil for waits that depend on another office, which op.MaxWait and op.HasOtherWork end.
func (fs *FileSystem) waitForHandOff(op *operation, shard *shard, cond sched.Cond, isDone func() bool) error {
	if !op.mayWait() && !isDone() {
		return filesystem.ErrWouldBlock
	}
	op.isAwaitingHandOff = true
	fs.countLockedWait(op, 1)
	defer fs.countLockedWait(op, -1)
	err := fs.waitUntil(op, shard, cond, func() bool {
		return isDone() || op.MaxWait > 0 && fs.now()-op.start >= op.MaxWait || op.hasOtherWork
	})
	op.isAwaitingHandOff, op.hasOtherWork = false, false
	if err == nil && !isDone() {
		return filesystem.ErrPending
	}
	return err
}

func (fs *FileSystem) countLockedWait(op *operation, delta int) {
	for _, call := range op.directoryCalls {
		if fs.lockedWaitCounts[call.DirectoryID()] += delta; fs.lockedWaitCounts[call.DirectoryID()] == 0 {
			delete(fs.lockedWaitCounts, call.DirectoryID())
		}
	}
}

// callOnce blocks on one request under the shard's lease session, which it closes if the hub no longer accepts it.
func (fs *FileSystem) callOnce(shard *shard, request *api.HubRequest, timeout time.Duration) (response *api.HubResponse, err error) {
	generation := shard.generation
	// A request that was sent is immutable, so each attempt gets its own envelope.
	attempt := &api.HubRequest{Epoch: shard.epoch, LeaseSessionId: fs.primaryTerm.LeaseSessionID(), Body: request.GetBody()}
	err = fs.runUnlocked(func() error {
		response, err = fs.callHub(attempt, timeout)
		return err
	})
	if isSessionError(control.GetCode(err)) && shard.generation == generation {
		fs.closeLeaseSession(shard)
	}
	return response, err
}

func isSessionError(code api.HubError_Code) bool {
	return code == api.HubError_STALE_EPOCH || code == api.HubError_SESSION_INACTIVE
}

func isRetryable(err error) bool {
	code := control.GetCode(err)
	return err != nil && (code == api.HubError_UNAVAILABLE || isSessionError(code))
}

// call blocks on an idempotent request and repeats it until the hub answers or the shard is disconnected.
// The entries in the response are safe to put in the catalog before the mutex is released.
func (fs *FileSystem) call(op *operation, shard *shard, request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	return fs.callRepeatedly(op, shard, timeout, repeatWithinEpoch(shard, request))
}

// repeatWithinEpoch returns the newAttempt of callRepeatedly for a request that does not change.
func repeatWithinEpoch(shard *shard, request *api.HubRequest) func() *api.HubRequest {
	epochStart, knowsEpoch := shard.epochStart, shard.lastGeneration != 0
	return func() *api.HubRequest {
		if knowsEpoch && shard.epochStart != epochStart { // request was built for the tree before the restore of a backup
			return nil
		}
		return request
	}
}

// callRepeatedly is call with a request from newAttempt for each attempt. It also returns ErrCutOff if that request is nil.
func (fs *FileSystem) callRepeatedly(op *operation, shard *shard, timeout time.Duration, newAttempt func() *api.HubRequest) (*api.HubResponse, error) {
	answered := fs.newCond()
	for {
		if err := fs.waitUntil(op, shard, fs.changed, func() bool { return fs.isOpen(shard) }); err != nil {
			return nil, err
		}
		request := newAttempt()
		if request == nil {
			return nil, filesystem.ErrCutOff
		}
		var response *api.HubResponse
		var callErr error
		var isAnswered bool
		resetCount := fs.resetCount
		fs.spawn(func() {
			response, callErr = fs.callOnce(shard, request, timeout)
			isAnswered = true
			answered.Broadcast()
		})
		if err := fs.waitUntil(op, shard, answered, func() bool { return isAnswered }); err != nil {
			return nil, err
		}
		if isRetryable(callErr) {
			fs.sleep(retryInterval)
		} else if resetCount == fs.resetCount {
			return response, callErr
		}
	}
}

func isRefusal(err error) bool {
	_, isBusy := errors.AsType[*filesystem.BusyError](err)
	return isBusy
}

// convertHubError returns the file system error for an error of the hub.
func convertHubError(err error) error {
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
