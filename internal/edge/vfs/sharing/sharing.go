// Package sharing lets the participants of a shared set work in several offices, by moving the set's lease between their calls.
// It passes all other calls on unchanged.
//
// Invariant: a participant reads a member other than a log, or changes any, only while its office has a valid lease on the set.
package sharing

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
)

// ErrLeaseLost fails the calls of a participant whose earlier calls another office may not have seen.
var ErrLeaseLost = errors.New("this office has lost the lease on a shared file set in use; close all its files and open them again")

// Holder begins and ends the holds of participants.
type Holder struct {
	monitor      *monitor.Monitor
	hub          *hubsession.Sessions
	tree         *tree.Tree
	edits        *edits.Table
	retries      *kernelcompat.Retries
	hubCalls     *hubcall.Caller
	leases       *leases.Manager
	sets         *filesets.Index
	readerLocks  *readerlocks.Table
	participants *participants.Table
	lifecycle    *lifecycle.Driver
	acquirer     *acquire.Acquirer
	locker       *locking.Locker
	runner       *runner.Runner
}

// NewHolder returns a Holder with its collaborators.
func NewHolder(
	monitor *monitor.Monitor, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, retries *kernelcompat.Retries,
	hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, readerLocks *readerlocks.Table, participants *participants.Table,
	lifecycle *lifecycle.Driver, acquirer *acquire.Acquirer, locker *locking.Locker, runner *runner.Runner,
) *Holder {
	return &Holder{
		monitor: monitor, hub: hub, tree: tree, edits: edits, retries: retries, hubCalls: hubCalls, leases: leases, sets: sets,
		readerLocks: readerLocks, participants: participants, lifecycle: lifecycle, acquirer: acquirer, locker: locker, runner: runner,
	}
}

// beginHold blocks while it is another office's turn. It returns nil if the caller of op is no participant of the set of member.
// A change of a log runs under the kernel's lock of that file, which the office's other holds may need before they can end, so it does not wait for them.
func (h *Holder) beginHold(op *call.Operation, member namespace.Key, isLogChange bool) (*participants.Use, error) {
	leaseKey, _, _ := h.participants.FindSet(member)
	if h.participants.FindLogHandle(leaseKey, op.Caller) == nil {
		return nil, nil
	}
	if kernelcompat.MayWait(op) {
		if err := h.hubCalls.WaitForHandOff(op, nil, h.monitor.Changed(), func() bool {
			return !h.participants.MustYield(leaseKey, op.Caller) || h.retries.FindExpectedRetry(member) != nil ||
				isLogChange && h.participants.HasConfirmedHold(leaseKey)
		}); err != nil {
			return nil, err
		}
	}
	if err := h.checkAccess(op.Caller, member); err != nil {
		return nil, err
	}
	return h.participants.AddHold(leaseKey, op.Caller), nil
}

// checkAccess precedes a call on member. It fails for a participant that is lost, or whose office cannot have the lease.
func (h *Holder) checkAccess(caller filesystem.Caller, member namespace.Key) error {
	leaseKey, _, _ := h.participants.FindSet(member)
	if h.participants.FindLogHandle(leaseKey, caller) == nil {
		return nil
	}
	if err := h.checkParticipant(leaseKey, caller); err != nil {
		return err
	}
	if !h.hub.GetShard(leaseKey.DirectoryID).IsConnected() && !h.leases.IsLeaseValid(leaseKey) && !h.tree.IsInsideUnsentDirectory(member) {
		return filesystem.ErrCutOff
	}
	return nil
}

// checkParticipant returns ErrLeaseLost if a change of the set that this office has acknowledged has been, or will be, rejected.
func (h *Holder) checkParticipant(leaseKey namespace.Key, caller filesystem.Caller) error {
	if !h.leases.IsReleaseWaiting(leaseKey) && // the outcome of that commit will tell
		(h.sets.HasLostSharedChanges(leaseKey) || slices.ContainsFunc(h.sets.ListChangedMembers(leaseKey), h.locker.HasRecordsToBeRejected)) {
		h.participants.NoteRejection(leaseKey)
	}
	if log := h.participants.FindLogHandle(leaseKey, caller); log != nil && h.participants.IsLost(log) {
		return ErrLeaseLost
	}
	return nil
}

// lockForReading blocks until the office has the latest version of a node under the lease of its set, which hold then keeps.
func (h *Holder) lockForReading(op *call.Operation, hold *participants.Use, id filesystem.NodeID) error {
	op.ReadsContent = true
	file, name, err := h.locker.LockNode(op, id, call.IntentAttributes)
	if err != nil {
		return err
	}
	hold.SetReaderLock(file, h.readerLocks.AddRangeLockHolder(file, &api.Refusal{User: op.User, OpenTime: h.monitor.ReadWallTime()}, name.Fence))
	h.sets.NoteSetStep(name.Key)
	return nil
}

// confirmHold may block. It follows the call on member for which hold was begun, which the rules of other files may have
// admitted without a lease.
func (h *Holder) confirmHold(caller filesystem.Caller, hold *participants.Use, member namespace.Key) error {
	caller.IsNonblocking = false
	return h.runner.RunChange(caller, func(op *call.Operation) error {
		if h.tree.IsInsideUnsentDirectory(member) {
			return nil
		}
		if !h.leases.IsLeaseValid(hold.LeaseKey()) {
			if err := h.acquirer.WaitForLease(op, hold.LeaseKey()); err != nil {
				return err
			}
		}
		if h.edits.HasBranch(member) || h.tree.IsOnBranch(member) {
			return ErrLeaseLost
		}
		h.participants.ConfirmHold(hold)
		return h.checkParticipant(hold.LeaseKey(), caller)
	})
}

// endHold takes the mutex. hold may be nil.
func (h *Holder) endHold(hold *participants.Use) {
	if hold == nil {
		return
	}
	h.monitor.Lock()
	defer h.monitor.Unlock()
	if file, lock := hold.ReaderLock(); lock != nil {
		h.readerLocks.RemoveRangeLockHolder(file, lock)
	}
	h.participants.Remove(hold)
	h.lifecycle.NoteHoldEnd(hold.LeaseKey())
}

// Calls implements the calls of a filesystem.FileSystem that open a file or use a handle.
type Calls struct {
	filesystem.HandleCalls
	filesystem.AttributeCalls

	opener       filesystem.OpenCalls
	config       *host.Config
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	opens        *opens.Table
	hubCalls     *hubcall.Caller
	participants *participants.Table
	runner       *runner.Runner
	holder       *Holder
}

// NewCalls returns the calls that are made of those for ordinary files.
func NewCalls(
	config *host.Config, monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table, hubCalls *hubcall.Caller,
	participants *participants.Table, runner *runner.Runner, handleCalls filesystem.HandleCalls, opener filesystem.OpenCalls,
	attributeCalls filesystem.AttributeCalls, holder *Holder,
) *Calls {
	return &Calls{
		HandleCalls: handleCalls, AttributeCalls: attributeCalls, opener: opener, config: config, monitor: monitor, nodes: nodes, opens: opens,
		hubCalls: hubCalls, participants: participants, runner: runner, holder: holder,
	}
}
