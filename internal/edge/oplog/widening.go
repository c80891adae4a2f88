package oplog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// A change that lets more users search a directory commits after the earlier records beneath it that remove contents or
// restrict them. Other offices would otherwise show those contents to users who could never reach them.
// No record of another name waits for such a widening. Once a record that others do wait for follows it, the groups that
// it awaits are sealed, so that no later record can join them and close a cycle.
// If such a record fails, the widening gets Mutation.must_not_widen, and the hub lists it as a conflict.

// revokesAccess reports whether the record removes, replaces or restricts an earlier version.
func (r *Record) revokesAccess() bool {
	mutation := r.Mutation
	return mutation.GetIsRestriction() || mutation.GetBaseVersionId() != "" && !r.KeepsContents && !namespace.IsDirectory(mutation.GetInode())
}

// ListRevokingDirectories returns the sorted IDs of the directories for which ListRevocations is not empty.
func (l *Log) ListRevokingDirectories() []string { return slices.Sorted(maps.Keys(l.revocations)) }

// ListRevocations returns the records of a directory that remove, replace or restrict an earlier version.
func (l *Log) ListRevocations(directoryID string) []*Record {
	return slices.Clone(l.revocations[directoryID])
}

// isBarrier reports whether records of other names may wait for the record, even if it follows a widening.
func (r *Record) isBarrier() bool { return r.IsDeletion() || r.Mutation.GetIsRestriction() }

// listAwaitedRevocations yields the groups for which record waits as a widening. The ID of a group is not above the
// sequence number of any record that it has superseded.
func (l *Log) listAwaitedRevocations(record *Record) iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		if len(record.RevokingDirectoryIDs) == 0 {
			return
		}
		queue := l.GetQueue(record.Key())
		later := queue[slices.Index(queue, record)+1:]
		barrierIndex := slices.IndexFunc(later, (*Record).isBarrier)
		for _, directoryID := range record.RevokingDirectoryIDs {
			for _, revocation := range slices.Backward(l.revocations[directoryID]) {
				group := revocation.group
				precedesBarrier := barrierIndex < 0 || group.IsSealed && group.sealOrder < later[barrierIndex].group.sealOrder
				if precedesBarrier && group.id < record.Mutation.GetSequence() && group != record.group && !yield(group) {
					return
				}
			}
		}
	}
}

// FailRevocation precedes the removal of a record that has left the earlier contents of its name in the directory. It
// forbids the widenings that wait for record, and has no effect if that revokes nothing.
func (l *Log) FailRevocation(record *Record) {
	if !record.revokesAccess() {
		return
	}
	record.HasFailed = true
	var widenings []*Record
	for _, changes := range l.permissionChanges {
		for _, change := range changes {
			if !change.Mutation.GetMustNotWiden() && record.group.id < change.Mutation.GetSequence() && slices.Contains(change.RevokingDirectoryIDs, record.Key().DirectoryID) {
				widenings = append(widenings, change)
			}
		}
	}
	slices.SortFunc(widenings, func(a, b *Record) int { return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()) })
	for _, widening := range widenings {
		widening.Mutation = proto.CloneOf(widening.Mutation)
		widening.Mutation.MustNotWiden = true
		l.store.Apply(widening.Encode(widening.formatStoreKey()))
	}
}

// CancelWidenings precedes a restriction of the directory at key, whose last commit is committed. The records of key that
// wait for revocations, and the later ones, then admit no new user, and wait no longer.
func (l *Log) CancelWidenings(key namespace.Key, committed *api.Inode) {
	queue := l.GetQueue(key)
	start := slices.IndexFunc(queue, func(record *Record) bool {
		return len(record.RevokingDirectoryIDs) > 0 && !record.group.IsClaimed() && record.group.OperationID == ""
	})
	if start < 0 {
		return
	}
	limit := committed
	if start > 0 {
		limit = queue[start-1].Mutation.GetInode()
	}
	var writes []replica.Record
	for _, record := range queue[start:] {
		if record.IsDeletion() || record.Mutation.GetInode().GetFileId() != limit.GetFileId() {
			break
		}
		record.Mutation, record.RevokingDirectoryIDs = proto.CloneOf(record.Mutation), nil
		access.Restrict(record.Mutation.GetInode(), limit, access.RootUID)
		l.markChanged(record.group)
		writes = append(writes, record.Encode(record.formatStoreKey()))
	}
	l.store.Apply(writes...)
}

// sealBeforeBarrier precedes the append of record. It seals all that the widenings of its name wait for.
func (s sealer) sealBeforeBarrier(record *Record) (writes []replica.Record) {
	if last := s.log.GetLast(record.Key()); !record.isBarrier() || last == nil || !namespace.IsDirectory(last.Mutation.GetInode()) {
		return nil
	}
	isVisited := map[*Group]bool{}
	var sealGroup func(*Group)
	sealGroup = func(group *Group) {
		if !isVisited[group] {
			isVisited[group] = true
			for _, predecessor := range s.log.listDependencies(group) {
				sealGroup(predecessor)
			}
			writes = append(writes, s.log.seal(group)...)
		}
	}
	for _, earlier := range s.log.GetQueue(record.Key()) {
		for group := range s.log.listAwaitedRevocations(earlier) {
			sealGroup(group)
		}
	}
	return writes
}
