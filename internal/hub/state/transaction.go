package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

func getOperationID(part *api.TransactionPart) string {
	// All but one of these are empty.
	return part.GetCommit().GetOperationId() + part.GetRemoveDirectory().GetOperationId() + part.GetMoveDirectory().GetOperationId()
}

// transactionTable prepares, decides and finishes transactions.
type transactionTable struct {
	*change
	names       *nameTable
	leases      *leaseTable
	directories *directoryTable
	collector   *collector
	commits     *committer
}

// prepareTransaction votes on part. After the vote PREPARED, locks keep finishTransaction from failing.
func (t *transactionTable) prepareTransaction(part *api.TransactionPart) *api.HubError {
	t.result.Prepare = &api.PrepareResult{Vote: api.PrepareResult_PREPARED, Time: t.command.Time}
	if outcome := t.GetOutcome(t.holder.Office, getOperationID(part)); outcome != nil {
		t.result.Prepare.Vote = api.PrepareResult_COMPLETED
		if outcome.Rejected {
			t.result.Prepare.Vote = api.PrepareResult_REJECTED
		}
		return nil
	}
	preparedKey := joinParts(prefixPrepared, part.TransactionId)
	if record := getRecord[api.PreparedRecord](t.View, preparedKey); record != nil {
		t.result.Prepare.Directory = t.directories.getDepartingDirectory(part)
		return nil
	}
	if err := t.checkEpoch(); err != nil && !part.GetCommit().GetSalvaged() && !part.GetCommit().GetIsStaged() && !part.GetRemoveDirectory().GetSalvaged() {
		return err
	}
	if err := t.collector.checkVerified(part.GetCommit()); err != nil {
		return err
	}
	if err := t.commits.checkTreesAreDescribed(part.GetCommit()); err != nil {
		return err
	}
	if err := t.commits.checkDirectoryGeneration(part.GetCommit()); err != nil {
		return err
	}
	var lockedKeys []namespace.Key
	var err *api.HubError
	switch work := part.Work.(type) {
	case *api.TransactionPart_Commit:
		lockedKeys = t.prepareCommit(work.Commit, getVerdict(part))
	case *api.TransactionPart_RemoveDirectory:
		lockedKeys, err = t.directories.prepareRemoval(work.RemoveDirectory)
	case *api.TransactionPart_MoveDirectory:
		lockedKeys, err = t.directories.prepareMove(work.MoveDirectory)
	}
	if lockedKeys == nil {
		return err
	}
	record := &api.PreparedRecord{Part: part, Requester: t.requester}
	for _, key := range lockedKeys {
		t.setValue(joinKey(prefixLock, key), nil)
		record.LockedKeys = append(record.LockedKeys, key.Encode())
	}
	t.putRecord(preparedKey, record)
	t.shard.PreparedCount++
	t.result.Prepare.Directory = t.directories.getDepartingDirectory(part)
	t.result.Prepared = part
	return nil
}

func getVerdict(part *api.TransactionPart) verdict {
	if part.Reject {
		return verdictUncontested
	}
	return verdictOpen
}

// prepareCommit returns the keys to lock, or nil if the group cannot take effect now.
func (t *transactionTable) prepareCommit(request *api.CommitRequest, otherShard verdict) []namespace.Key {
	keys := append([]namespace.Key{}, ListMutationKeys(request.Mutations)...) // not nil for a part with only the sets of a tree
	if t.blockIfLocked(keys...) {
		return nil
	}
	var trial *group
	revert := t.names.runBehindBarrier(func() { trial = t.commits.applyGroup(request, otherShard) })
	if revert == nil {
		return nil
	}
	revert()
	if trial.outcome.Rejected && (otherShard == verdictOpen || !trial.isWhole) {
		t.result.Prepare.Vote = api.PrepareResult_REJECTED
		return nil
	}
	for _, mutation := range request.Mutations {
		key := namespace.DecodeKey(mutation.Key)
		lease.Materialize(t.leases, key, t.holder, mutation.Fence)
		if otherShard == verdictUncontested && !slices.Contains(keys, key.Directory()) {
			keys = append(keys, key.Directory()) // a new directory lease would cover a name that has no lease
		}
	}
	for _, copyKey := range trial.outcome.Copies {
		if key := namespace.DecodeKey(copyKey); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// decideTransaction records the first decision that reaches the coordinator, and applies it there.
func (t *transactionTable) decideTransaction(decision *api.TransactionDecision) {
	if recorded := t.Transactions().GetDecision(decision.TransactionId); recorded != nil {
		decision = recorded
	} else {
		t.putRecord(joinParts(prefixDecision, decision.TransactionId), decision)
		if decision.Committed && decision.ChangesParent {
			t.putRecord(keyLastMove, decision)
		}
	}
	t.result.Decision = decision
	t.finishTransaction(decision)
}

func (t *transactionTable) finishTransaction(decision *api.TransactionDecision) {
	preparedKey := joinParts(prefixPrepared, decision.TransactionId)
	record := getRecord[api.PreparedRecord](t.View, preparedKey)
	if record == nil {
		return
	}
	t.deleteKey(preparedKey)
	t.shard.PreparedCount--
	t.result.FinishedID = decision.TransactionId
	for _, key := range record.LockedKeys {
		t.deleteKey(joinKey(prefixLock, namespace.DecodeKey(key)))
	}
	if decision.Committed {
		t.setRequester(record.Requester)
		outcome := &api.OutcomeRecord{}
		switch work := record.Part.Work.(type) {
		case *api.TransactionPart_Commit:
			outcome = t.commits.applyGroup(work.Commit, getVerdict(record.Part)).outcome
		case *api.TransactionPart_RemoveDirectory:
			t.directories.removeDirectory(work.RemoveDirectory, decision)
		case *api.TransactionPart_MoveDirectory:
			t.directories.moveDirectory(work.MoveDirectory, decision.Directory)
		}
		t.putOutcome(getOperationID(record.Part), outcome)
	}
	for _, key := range record.LockedKeys {
		t.names.clearUnusedAnnouncement(namespace.DecodeKey(key))
		t.names.reportRestoration(key.DirectoryId)
	}
}
