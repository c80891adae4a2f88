package directory

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/hubcall"
)

// Revocations commits what a move must not expose.
type Revocations struct {
	catalog   *catalog.Catalog
	log       *oplog.Log
	monitor   *monitor.Monitor
	hub       *hubsession.Sessions
	tree      *tree.Tree
	edits     *edits.Table
	hubCalls  *hubcall.Caller
	leases    *leases.Manager
	policy    *apppolicy.Policy
	ordering  *ordering.Order
	lifecycle *lifecycle.Driver
}

// NewRevocations returns a Revocations with its collaborators.
func NewRevocations(
	catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table,
	hubCalls *hubcall.Caller, leases *leases.Manager, policy *apppolicy.Policy, ordering *ordering.Order, lifecycle *lifecycle.Driver,
) *Revocations {
	return &Revocations{
		catalog: catalog, log: log, monitor: monitor, hub: hub, tree: tree, edits: edits, hubCalls: hubCalls, leases: leases, policy: policy,
		ordering: ordering, lifecycle: lifecycle,
	}
}

// commitRevocations blocks before a directory moves to where more users can reach it. The hub would otherwise show them
// what has been removed, replaced or restricted beneath it. It refuses the move if one of those changes fails.
func (r *Revocations) commitRevocations(op *call.Operation, directoryID string, source, destination *call.Name) error {
	if !access.WidensSearch(r.tree.ListAncestorInodes(source.Directory), r.tree.ListAncestorInodes(destination.Directory)) {
		return nil
	}
	var revocations []*oplog.Record
	for _, revokingID := range r.leases.ListRevokingDirectories(directoryID) {
		revocations = append(revocations, r.log.ListRevocations(revokingID)...)
	}
	for _, revocation := range revocations {
		if err := r.commitRevocation(op, revocation, directoryID); err != nil {
			return err
		} else if revocation.HasFailed {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: r.catalog.Get(revocation.Key()).GetUser()}}
		}
	}
	if session := r.edits.FindRejectedSessionBeneath(directoryID); session != nil {
		return &filesystem.BusyError{Refusal: session.NewRefusal()}
	}
	return nil
}

// commitRevocation blocks until the hub has revocation, unless that is a step of a save in progress, which
// leaves the document in its directory. A deletion that an open handle defers is published at once.
func (r *Revocations) commitRevocation(op *call.Operation, revocation *oplog.Record, directoryID string) error {
	key := revocation.Key()
	isSaveStep := func(record *oplog.Record) bool {
		session := r.edits.GetSession(record.Key())
		isMissing := session != nil && record.IsDeletion() && r.log.GetLast(record.Key()) == record
		hasBackup := slices.ContainsFunc(record.Mutation.GetMoves(), func(move *api.Move) bool {
			backup := namespace.DecodeKey(move.GetKey())
			return move.GetIsBackup() && !move.GetIsArrival() && r.tree.GetLiveInode(backup) != nil && r.leases.MayBeWithin(backup.DirectoryID, directoryID)
		})
		return isMissing && (hasBackup || r.edits.HasNewFile(session)) || r.policy.IsAwaitingApplication(record)
	}
	isSettled := func() bool {
		group := revocation.Group()
		return !slices.Contains(r.log.GetQueue(key), revocation) || !group.IsSealed && slices.ContainsFunc(group.Records, isSaveStep)
	}
	isHeldByHandle := func(record *oplog.Record) bool {
		session := r.edits.GetSession(record.Key())
		return record.IsDeletion() && session != nil && session.State().HasHandle() && r.lifecycle.IsCommitDeferred(record)
	}
	if isSettled() {
		return nil
	} else if !kernelcompat.MayWait(op) {
		return filesystem.ErrWouldBlock
	}
	probe := r.ordering.NewStallProbe(key)
	err := r.hubCalls.WaitUntil(op, r.hub.GetShard(key.DirectoryID), r.monitor.Changed(), func() bool {
		if !isSettled() {
			if group := revocation.Group(); !group.IsSealed && slices.ContainsFunc(group.Records, isHeldByHandle) {
				r.log.Seal(group)
				r.monitor.WorkDue().Broadcast()
			}
			r.leases.PrioritizeGroup(revocation.Group())
		}
		return isSettled() || r.ordering.DetectStall(probe)
	})
	if probe.Refusal() != nil {
		return probe.Refusal()
	}
	return err
}
