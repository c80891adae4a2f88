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
	"leasefs/internal/edge/vfs/saving"
)

// An office that holds every name of an empty directory knows that the hub will remove it, so it logs the removal
// like an unlink. It hands over none of those names until the hub has the removal. If another office uses the directory
// after those leases have expired, it stays, and nothing else changes.

// canLogRemoval reports whether only deletions that nobody is about to replace keep the hub from removing the directory at key.
func (r *Remover) canLogRemoval(key namespace.Key, directoryID string) bool {
	// The lease of a document directory keeps other offices out of its subdirectories.
	isInDocument := r.nodes.GetDirectoryByID(key.DirectoryID).FindDocumentRoot() != nil
	return (isInDocument || r.leases.HoldsEveryName(directoryID)) && r.hasOnlyDeletions(key, directoryID, isInDocument)
}

// hasOnlyDeletions is canLogRemoval without regard to leases.
func (r *Remover) hasOnlyDeletions(key namespace.Key, directoryID string, isInDocument bool) bool {
	return r.hub.GetShard(key.DirectoryID).IsCatalogFresh() && r.edits.GetSession(key) == nil && r.log.GetLast(key) == nil &&
		!slices.ContainsFunc(r.edits.ListLocalNames(directoryID), func(inside string) bool {
			return r.edits.GetSession(namespace.Key{DirectoryID: directoryID, Name: inside}) != nil
		}) &&
		!slices.ContainsFunc(r.log.ListRecordsIn(directoryID), func(record *oplog.Record) bool {
			return !record.IsDeletion() && !isInDocument || record.Mutation.GetMode() != api.Mutation_NORMAL
		})
}

// logRemoval may block. It returns false if the hub must decide.
func (r *Remover) logRemoval(op *call.Operation, name *call.Name, directoryID string) (isLogged bool, err error) {
	if !r.canLogRemoval(name.Key, directoryID) {
		return false, nil
	}
	if err := r.locker.LockCommitted(op, name); err != nil {
		return false, err
	}
	if directoryID, err = r.checkEmptyDirectory(op, name.Key); err != nil || !r.canLogRemoval(name.Key, directoryID) {
		return false, err
	}
	return true, r.finishRemoval(op, name, directoryID, r.saver.BeginNameChange(op, name))
}

// finishRemoval blocks. It logs the removal of the directory at name as the last record of change.
func (r *Remover) finishRemoval(op *call.Operation, name *call.Name, directoryID string, change *saving.NameChange) error {
	if removed := r.nodes.GetDirectoryByID(directoryID); removed != nil {
		r.nodes.UnlinkNode(removed, nodes.LinkRemoved)
	}
	record := &oplog.Record{RemovedDirectoryID: directoryID, AppendTime: r.monitor.Now(), Mutation: &api.Mutation{
		Key: name.Key.Encode(), Fence: name.Fence, BaseVersionId: r.tree.GetView(name.Key).VersionID, User: op.User, SaveTime: r.monitor.ReadWallTime(),
	}}
	r.leases.AddLoggedRemoval(record)
	err := r.saver.FinishNameChange(op, change, r.appender.AppendRecords([]*oplog.Record{record}, true))
	if r.log.GetLast(name.Key) != record {
		r.leases.ForgetLoggedRemoval(directoryID) // it has been withdrawn, or has committed
	}
	return err
}

// acquireAndLogRemoval blocks. It is logRemoval after a request for every name in the directory. If the response to that
// request is lost, the call fails without an effect, which a removal by the hub cannot guarantee.
func (r *Remover) acquireAndLogRemoval(op *call.Operation, name *call.Name, directoryID string) (isLogged bool, err error) {
	r.hub.CountBlockingCall()
	// op may be unable to restart. After any other failure than a cut, the hub's removal reports the cause.
	if err := r.acquirer.AcquireEveryName(&call.Operation{User: op.User}, directoryID); errors.Is(err, filesystem.ErrCutOff) {
		return false, call.ConvertReadError(err)
	}
	isLogged, err = r.logRemoval(op, name, directoryID)
	if held := r.leaseTable.GetDirectoryLease(directoryID); held != nil && !isLogged {
		r.leases.ReleaseLeases(held.Ref)
	}
	return isLogged, err
}

// logRemovalInDocument blocks. It is logRemoval for a subdirectory of a document directory, and hastens no commit, which would split the save in progress.
func (r *Remover) logRemovalInDocument(op *call.Operation, name *call.Name, directoryID string) (isLogged bool, err error) {
	for _, inside := range r.edits.ListLocalNames(directoryID) {
		key := namespace.Key{DirectoryID: directoryID, Name: inside}
		if err := r.locker.WaitUntilUnused(op, key); err != nil {
			return false, err
		}
		r.lifecycle.EndSessionIfUnused(key)
	}
	if err := r.locker.LockCommitted(op, name); err != nil {
		return false, err
	}
	return r.logRemoval(op, name, directoryID)
}

// CommitRemoval blocks until the hub has removed the directory of a logged removal, or has refused to.
func (r *Remover) CommitRemoval(group *oplog.Group) error {
	record := group.Records[0]
	if err := r.monitor.WaitDurable(r.log.Freeze(group, r.monitor.GenerateID())); err != nil {
		return err
	}
	send := func(isSalvaged bool) error {
		return r.sendDirectoryOperation(record.Key(), func() *api.HubRequest { return committer.NewRemovalRequest(record, group.OperationID, isSalvaged) })
	}
	err := send(record.Mutation.GetFence() == 0) // the removal of an unsent directory needs no lease
	if control.GetCode(err) == api.HubError_STALE_FENCE {
		err = send(true)
	}
	if hubcall.IsRetryable(err) {
		return err
	} else if err != nil {
		r.config.Logger.Warn("a removed directory stays, because another office has used it", "name", record.Key().String(), "error", err)
	}
	r.log.Remove(group)
	r.leases.ForgetLoggedRemoval(record.RemovedDirectoryID)
	r.leases.ReleaseLeases(r.idleLeases.ListIdleLeases(record.RemovedDirectoryID)...)
	return nil
}
