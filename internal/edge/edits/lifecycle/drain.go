package lifecycle

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
)

// FollowsTree is followsBranch for a directory or a symlink at key. Anybody but an editor of the tree needs the lease for a new one.
func (d *Driver) FollowsTree(op *call.Operation, key namespace.Key) bool {
	branch := d.fileSets.FindBranch(key)
	return d.tree.IsBranchDirectory(key) || branch.GetTreeID() != "" && d.tree.IsOnBranch(key) && namespace.IsDocumentSubdirectory(key.Name) &&
		(d.policy.ContinuesSetSave(op, key) ||
			slices.ContainsFunc(d.sets.ListBranchSessions(branch), func(edited *edits.Session) bool { return edited.State().IsOpenBy(op.UID) && edited.State().HasHandle() }))
}

// NoteSetStep is apppolicy.Policy.NoteSetStep.
func (d *Driver) NoteSetStep(record *oplog.Record) { d.policy.NoteSetStep(record) }

// DrainBranch hastens the end of the branch of key, if IsBranchEnding.
func (d *Driver) DrainBranch(key namespace.Key) {
	if !d.policy.IsBranchEnding(key) {
		return
	}
	for _, branch := range d.fileSets.FindBranch(key).ListTree() {
		for _, edited := range d.sets.ListSetSessions(branch.ID) {
			d.EndSessionIfUnused(edited.Key())
		}
		for _, group := range d.log.ListOpenGroups(branch.ID) {
			d.leases.PrioritizeGroup(group)
		}
	}
}

// PublishStalledRemovals precedes the hand-off of held. If it is a mutex, its next holder waits for the earlier holders' removals
// from before sequence.
func (d *Driver) PublishStalledRemovals(held *leaseclient.Lease, sequence uint64) {
	if !held.IsMutex {
		return
	}
	var removedKeys []namespace.Key
	for record := range d.log.Records {
		if record.Mutation.GetSequence() >= sequence {
			break
		}
		if !record.IsDeletion() || !ordering.PrecedesUnlock(record, held) || !slices.Contains(held.MutexUIDs, record.Mutation.GetUser().GetUid()) ||
			d.log.GetLast(record.Key()) != record {
			continue
		}
		removedKeys = append(removedKeys, record.Key())
	}
	d.DrainStalledRemovals(removedKeys)
}

// DrainStalledRemovals stops the removals of closed documents at keys from waiting for a replacement, if they are finished or
// have been idle for MaxRecallStall.
func (d *Driver) DrainStalledRemovals(keys []namespace.Key) {
	for _, key := range keys {
		if removed := d.edits.GetSession(key); removed != nil && !removed.State().HasFileOpen() &&
			(d.policy.IsRemovalFinished(removed) || d.monitor.Now()-apppolicy.GetEvidence(removed).ActivityTime() > apppolicy.MaxRecallStall) {
			apppolicy.GetEvidence(removed).SetRemovalAwaited(true)
			d.DrainName(key)
		}
	}
}

// IsCommitDeferred reports whether record is a step of a save that other offices must not see by itself.
func (d *Driver) IsCommitDeferred(record *oplog.Record) bool {
	key := record.Key()
	if d.HasSharedWriter(record) {
		return true
	}
	if d.log.GetLast(key) != record {
		return false
	}
	if d.policy.IsPublicationOverdue(record) {
		return d.policy.IsEmptyingDeferred(record)
	}
	own, isAwaited := d.edits.GetSession(key), record.Group().Transfer.IsAwaited.Load()
	if record.IsDeletion() {
		if first := d.log.GetQueue(key)[0]; own != nil && own.State().IsAuxiliary() && first.Group() == record.Group() && first.Mutation.GetBaseVersionId() == "" {
			return false // a save has removed the backup that it made, and no office misses that name
		}
		// The operation that awaits the group may be the one that stops the idle timer.
		if own != nil && isAwaited && (own.State().IsAuxiliary() || d.policy.MeasureSessionIdleTime(own) > apppolicy.GetRemovalDelay(own, record) ||
			d.monitor.Now()-apppolicy.GetEvidence(own).ActivityTime() > apppolicy.MaxRecallStall) {
			d.EndSessionIfUnused(key)
		}
		return d.edits.GetSession(key) != nil && !d.policy.IsRemovalFinal(own, record)
	}
	if !record.IsTemporary || isAwaited {
		return d.policy.IsEmptyingDeferred(record)
	}
	isRecent := d.monitor.Now()-record.AppendTime < apppolicy.TemporaryLifetime
	if temporary := d.hints.GetTemporary(key); temporary != nil {
		isRecent = d.hints.IsRecent(temporary, d.monitor.Now())
	} else if !isRecent && d.monitor.Now()-record.AppendTime < apppolicy.MaxRecallStall {
		// The previous version of a document is deleted after a reopen, which may be slow.
		isRecent = slices.ContainsFunc(record.Group().Records, func(other *oplog.Record) bool {
			edited := d.edits.GetSession(other.Key())
			return edited != nil && !edited.State().IsAuxiliary() && (d.policy.MeasureSessionIdleTime(edited) < idletime.Linger ||
				slices.ContainsFunc(edited.State().Members, func(member editsession.Member) bool { return member.CallCount > 0 }))
		})
	}
	return isRecent || d.nameLocks.CountNameLocks(key) > 0 || d.edits.FindSession(editsession.WithReplacement(key), func(removed *edits.Session) bool {
		return d.edits.IsDocumentMissing(removed) && !d.policy.IsRemovalFinal(removed, d.log.GetLast(removed.Key()))
	}) != nil
}

// DrainName ends the edit session on key unless it is in use, and gives the name's commits priority.
func (d *Driver) DrainName(key namespace.Key) {
	d.EndSessionIfUnused(key)
	for _, record := range d.log.GetQueue(key) {
		d.leases.PrioritizeGroup(record.Group())
	}
}
