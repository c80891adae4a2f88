package directory

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/vfs/hubcall"
)

// An office that holds every name of an empty directory knows that the hub will remove it, so it logs the removal
// like an unlink. It hands over none of those names until the hub has the removal. If another office uses the directory
// after those leases have expired, it stays, and nothing else changes.

// canLogRemoval reports whether only deletions that nobody is about to replace keep the hub from removing the directory at key.
func (o *Operations) canLogRemoval(key namespace.Key, directoryID string) bool {
	return o.leases.HoldsEveryName(directoryID) && o.hub.GetShard(key.DirectoryID).IsCatalogFresh() && o.edits.GetSession(key) == nil && o.log.GetLast(key) == nil &&
		!slices.ContainsFunc(o.edits.ListLocalNames(directoryID), func(inside string) bool {
			return o.edits.GetSession(namespace.Key{DirectoryID: directoryID, Name: inside}) != nil
		}) &&
		!slices.ContainsFunc(o.log.ListRecordsIn(directoryID), func(record *oplog.Record) bool {
			return !record.IsDeletion() || record.Mutation.GetMode() != api.Mutation_NORMAL
		})
}

// logRemoval may block. It returns false if the hub must decide.
func (o *Operations) logRemoval(op *call.Operation, name *call.Name, directoryID string) (isLogged bool, err error) {
	if !o.canLogRemoval(name.Key, directoryID) {
		return false, nil
	}
	if err := o.locker.LockCommitted(op, name); err != nil {
		return false, err
	}
	if directoryID, err = o.checkEmptyDirectory(op, name.Key); err != nil || !o.canLogRemoval(name.Key, directoryID) {
		return false, err
	}
	change := o.saver.BeginNameChange(op, name)
	if removed := o.nodes.GetDirectoryByID(directoryID); removed != nil {
		o.nodes.UnlinkNode(removed, nodes.LinkRemoved)
	}
	record := &oplog.Record{RemovedDirectoryID: directoryID, AppendTime: o.monitor.Now(), Mutation: &api.Mutation{
		Key: name.Key.Encode(), Fence: name.Fence, BaseVersionId: o.tree.GetView(name.Key).VersionID, User: op.User, SaveTime: o.monitor.ReadWallTime(),
	}}
	o.leases.AddLoggedRemoval(record)
	if err = o.saver.FinishNameChange(op, change, o.appender.AppendRecords([]*oplog.Record{record}, true)); o.log.GetLast(name.Key) != record {
		o.leases.ForgetLoggedRemoval(directoryID) // it has been withdrawn, or has committed
	}
	return true, err
}

// acquireAndLogRemoval blocks. It is logRemoval after a request for every name in the directory. If the response to that
// request is lost, the call fails without an effect, which a removal by the hub cannot guarantee.
func (o *Operations) acquireAndLogRemoval(op *call.Operation, name *call.Name, directoryID string) (isLogged bool, err error) {
	o.hub.CountBlockingCall()
	// op may be unable to restart. After any other failure than a cut, the hub's removal reports the cause.
	if err := o.acquirer.AcquireEveryName(&call.Operation{User: op.User}, directoryID); errors.Is(err, filesystem.ErrCutOff) {
		return false, call.ConvertReadError(err)
	}
	isLogged, err = o.logRemoval(op, name, directoryID)
	if held := o.leaseTable.GetDirectoryLease(directoryID); held != nil && !isLogged {
		o.leases.SurrenderLeases(held.Ref)
	}
	return isLogged, err
}

// CommitRemoval blocks until the hub has removed the directory of a logged removal, or has refused to.
func (o *Operations) CommitRemoval(group *oplog.Group) error {
	record := group.Records[0]
	if err := o.monitor.WaitDurable(o.log.Freeze(group, o.monitor.GenerateID())); err != nil {
		return err
	}
	send := func(isSalvaged bool) error {
		return o.sendDirectoryOperation(record.Key(), func() *api.HubRequest { return committer.NewRemovalRequest(record, group.OperationID, isSalvaged) })
	}
	err := send(false)
	if control.GetCode(err) == api.HubError_STALE_FENCE {
		err = send(true)
	}
	if hubcall.IsRetryable(err) {
		return err
	} else if err != nil {
		o.config.Logger.Warn("a removed directory stays, because another office has used it", "name", record.Key().String(), "error", err)
	}
	o.log.Remove(group)
	o.leases.ForgetLoggedRemoval(record.RemovedDirectoryID)
	o.leases.SurrenderLeases(o.idleLeases.ListIdleLeases(record.RemovedDirectoryID)...)
	return nil
}
