package oplog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// Append adds the records of one operation, whose names are distinct, and stores them atomically with
// otherWrites. It assigns their sequence numbers. If endsGroup is set, later records start a new group.
func (l *Log) Append(records []*Record, endsGroup bool, otherWrites ...replica.Record) (position uint64) {
	// A mkdir, an rmdir or a change to a directory's permissions stands alone: records inside the directory wait for it, so it must not join their group.
	standsAlone := records[0].IsNewDirectory() || records[0].RemovedDirectoryID != "" || records[0].changesDirectoryPermissions() || records[0].isDetached()
	writes := append(sealer{l}.sealBeforeBarrier(records[0]), l.amendUnsentDirectory(records[0])...)
	writes = append(writes, sealer{l}.sealDisplacedSaves(records)...)
	sealer{l}.sealRemovedContents(records)
	sealer{l}.sealFullSets(records)
	openGroups := l.listOpenGroups(records)
	if !standsAlone {
		openGroups = l.addLargeDocuments(l.addVacatingGroups(openGroups, records), records)
		var seals []replica.Record
		openGroups, seals = l.addSharedGroups(openGroups, records)
		writes = append(writes, seals...)
	}
	if standsAlone || slices.ContainsFunc(records, l.followsCompanion) || countRecords(openGroups)+len(records) > getMaxRecords(records) {
		for _, group := range openGroups {
			writes = append(writes, l.seal(group)...)
		}
		openGroups = nil
	}
	group, movedRecords := l.mergeGroups(openGroups)

	var deletions []replica.Record
	for _, record := range records {
		record.Mutation.Sequence = l.nextSequence
		l.nextSequence++
		l.sharedSets.inheritSharedCopy(record)
		var superseded *Record
		for previous := l.GetLast(record.Key()); canSupersede(record, previous); previous = l.GetLast(record.Key()) {
			superseded = previous
			inheritFrom(record, previous)
			inheritLineage(record, previous)
			deletions = append(deletions, l.unlink(previous))
			movedRecords = slices.DeleteFunc(movedRecords, func(moved *Record) bool { return moved == previous })
		}
		if !record.IsDeletion() || record.Mutation.GetBaseVersionId() != "" {
			l.link(record, group)
			writes = append(writes, record.Encode(record.formatStoreKey()))
		} else if superseded != nil {
			l.noteVacated(record, records)
			writes = append(writes, l.forgetMember(superseded, group, records)...)
		}
	}
	for _, record := range movedRecords {
		writes = append(writes, record.Encode(record.formatStoreKey()))
	}
	if len(deletions) > 0 {
		l.leaveSets(group, group.Records)
	}
	l.markChanged(group)
	if len(group.Records) == 0 {
		l.dropGroup(group)
	} else if endsGroup || standsAlone {
		writes = append(writes, l.seal(group)...)
	}
	checker{l}.checkAcyclic(group)
	return l.store.Apply(slices.Concat(writes, deletions, otherWrites)...)
}

// sealer seals the groups that the records of an append must not join, or must not let later records join.
type sealer struct{ log *Log }

// sealDisplacedSaves seals the groups that records will wait for, so that no later record makes those wait for records in turn.
func (s sealer) sealDisplacedSaves(records []*Record) (writes []replica.Record) {
	for _, record := range records {
		if saved := s.log.findDisplacedSave(record); saved != nil && !saved.group.IsSealed && !slices.Contains(s.log.listOpenGroups(records), saved.group) {
			writes = append(writes, s.log.seal(saved.group)...)
		}
	}
	return writes
}

// sealRemovedContents precedes the append of records. It seals the groups that an rmdir waits for, so that no record that waits
// for the rmdir can join them. Within a document directory, that would split the save, so it waits until the name is used again.
func (s sealer) sealRemovedContents(records []*Record) {
	for _, record := range records {
		if record.DocumentDirectory == nil {
			s.sealContents(record)
		} else if last := s.log.GetLast(record.Key()); last != nil {
			s.sealContents(last)
		}
	}
}

// sealContents seals the groups beneath the directory that removal removes, each with the other open groups of its file sets.
// It has no effect unless removal is an rmdir.
func (s sealer) sealContents(removal *Record) {
	if removal.RemovedDirectoryID == "" {
		return
	}
	for _, inside := range s.log.ListRecordsIn(removal.RemovedDirectoryID) {
		if inside.DocumentDirectory != nil {
			s.sealContents(inside)
		}
		if !inside.group.IsSealed {
			id, _ := inside.SetID()
			s.log.SealTogether(append([]*Group{inside.group}, removeElement(s.log.ListOpenGroups(id), inside.group)...))
		}
	}
}

// amendUnsentDirectory gives the permissions of change to the earlier records of a directory that the hub does not
// know yet. Programs set them after mkdir, and a merge must not take the initial ones for a restriction.
func (l *Log) amendUnsentDirectory(change *Record) (writes []replica.Record) {
	directory := change.Mutation.GetInode()
	creation := l.GetNewDirectory(directory.GetFileId())
	if !change.changesDirectoryPermissions() || creation == nil || creation.Group().IsClaimed() || creation.Group().OperationID != "" {
		return nil
	}
	if slices.ContainsFunc(append(slices.Clone(l.GetQueue(change.Key())), change), func(record *Record) bool { return len(record.RevokingDirectoryIDs) > 0 }) {
		return nil
	}
	followsRestriction := len(change.RestrictedAncestorIDs) > 0 || l.HasRestriction(change.Key().DirectoryID)
	if followsRestriction && !change.Mutation.GetIsRestriction() && len(l.ListRecordsIn(directory.GetFileId())) > 0 {
		return nil // the earlier records may commit before that restriction, and the hub may reject it
	}
	for _, earlier := range l.GetQueue(change.Key()) {
		if earlier.Mutation.GetInode().GetFileId() == directory.GetFileId() {
			earlier.Mutation = proto.CloneOf(earlier.Mutation)
			access.CopyPermissions(earlier.Mutation.GetInode(), directory)
			writes = append(writes, earlier.Encode(earlier.formatStoreKey()))
		}
	}
	return writes
}

// followsCompanion reports whether an ordinary record builds on a companion's. The hub applies a group's
// companions last, and only if it can, so the two cannot share a group.
func (l *Log) followsCompanion(record *Record) bool {
	last := l.GetLast(record.Key())
	return last != nil && last.Mutation.GetCompanion() && !record.Mutation.GetCompanion()
}

// listOpenGroups returns the unsealed groups that touch the names of records.
func (l *Log) listOpenGroups(records []*Record) []*Group {
	var groups []*Group
	for _, record := range records {
		last := l.GetLast(record.Key())
		if last != nil && !record.isDetached() && !last.group.IsSealed && !slices.Contains(groups, last.group) {
			groups = append(groups, last.group)
		}
	}
	return groups
}

// mergeGroups returns one group with the records of groups, and the records whose group changed.
func (l *Log) mergeGroups(groups []*Group) (merged *Group, movedRecords []*Record) {
	if len(groups) == 0 {
		return l.addGroup(l.nextSequence), nil
	}
	merged = slices.MinFunc(groups, func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
	for _, group := range groups {
		if group != merged {
			movedRecords = append(movedRecords, group.Records...)
			l.dropGroup(group)
			merged.Transfer.IsAwaited.CompareAndSwap(false, group.Transfer.IsAwaited.Load())
		}
	}
	for _, record := range movedRecords {
		record.group = merged
		l.joinSet(record)
	}
	merged.Records = append(merged.Records, movedRecords...)
	slices.SortFunc(merged.Records, func(a, b *Record) int { return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()) })
	return merged, movedRecords
}

func canSupersede(record, previous *Record) bool {
	if previous == nil || previous.group.IsSealed || record.isDetached() || !keepsLineageOf(record, previous) {
		return false
	}
	newer, older := record.Mutation, previous.Mutation
	switch {
	case newer.GetUser().GetUid() != older.GetUser().GetUid(), !namespace.HaveEqualUIDs(newer.GetCoauthors(), older.GetCoauthors()):
		return false
	case newer.GetCompanion() != older.GetCompanion():
		return false
	case older.GetPreserveVersionId() != "", older.GetReplaced() != nil && record.IsDeletion():
		return false
	case older.GetReplaced() != nil && newer.GetReplaced() != nil && older.GetReplaced().GetVersionId() != newer.GetReplaced().GetVersionId():
		return false
	case record.IsDeletion():
		// Once the name is back to absent, an earlier deletion and what precedes it must stay. So must a journal that a copy of its database needs.
		return record.DiscardsPrevious && newer.GetBaseVersionId() != "" && (!previous.MayBeCopied || !namespace.IsJournalName(record.Key().Name))
	case previous.MayBeCopied, newer.GetReplaced() != nil && newer.GetReplaced().GetVersionId() == older.GetVersionId():
		return false
	}
	return newer.GetEditSessionId() == older.GetEditSessionId()
}

func inheritFrom(record, previous *Record) {
	newer, older := record.Mutation, previous.Mutation
	record.SupersededTime = cmp.Or(previous.SupersededTime, previous.AppendTime)
	newer.BaseVersionId, record.KeepsContents = older.GetBaseVersionId(), record.KeepsContents && previous.KeepsContents
	if older.GetFlushSessionId() != "" {
		newer.FlushSessionId, newer.FlushSequence = older.GetFlushSessionId(), older.GetFlushSequence()
	}
	if !record.IsDeletion() {
		newer.ChangesPermissions = newer.GetChangesPermissions() || older.GetChangesPermissions()
		newer.IsSave = newer.GetIsSave() || older.GetIsSave()
		if newer.GetReplaced() == nil || older.GetReplaced().GetVisible() {
			newer.Replaced = older.GetReplaced()
		}
	}
}
