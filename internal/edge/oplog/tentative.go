package oplog

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// Checkpoint is the state of some names before an operation that may have to be withdrawn.
type Checkpoint struct {
	// Supersedable has the records of unsealed groups. The caller retains their drafts.
	Supersedable []*Record
	// Appended has the records of the operation, once Hold has been called.
	Appended     []*Record
	keys         []namespace.Key
	nextSequence uint64
	lastRecords  []*Record // of keys, after the operation
	superseded   []*Record
	amended      []amendment // before Hold, all records that the operation may amend
}

// amendment is what a change of permissions does to an earlier record of its directory.
type amendment struct {
	record          *Record
	before, after   *api.Mutation
	wasWideningHeld bool // the record has waited for revocations before the change
}

// NewCheckpoint precedes an operation on keys.
func (l *Log) NewCheckpoint(keys ...namespace.Key) *Checkpoint {
	checkpoint := &Checkpoint{nextSequence: l.nextSequence}
	for _, key := range keys {
		if !slices.Contains(checkpoint.keys, key) {
			checkpoint.keys = append(checkpoint.keys, key)
			checkpoint.Supersedable = append(checkpoint.Supersedable, l.listNewest(key, func(record *Record) bool { return !record.group.IsSealed })...)
			for _, record := range l.listNewest(key, func(record *Record) bool { return namespace.IsDirectory(record.Mutation.GetInode()) }) {
				checkpoint.amended = append(checkpoint.amended, amendment{record: record, before: record.Mutation, wasWideningHeld: len(record.RevokingDirectoryIDs) > 0})
			}
		}
	}
	return checkpoint
}

// listNewest returns the longest suffix of the queue of key whose records are selected.
func (l *Log) listNewest(key namespace.Key, isSelected func(*Record) bool) []*Record {
	queue := l.GetQueue(key)
	start := len(queue)
	for start > 0 && isSelected(queue[start-1]) {
		start--
	}
	return queue[start:]
}

// Hold follows the operation, and makes its records tentative until Confirm or Withdraw.
func (l *Log) Hold(checkpoint *Checkpoint) {
	for _, key := range checkpoint.keys {
		appended := l.listNewest(key, func(record *Record) bool { return record.Mutation.GetSequence() >= checkpoint.nextSequence })
		checkpoint.Appended, checkpoint.lastRecords = append(checkpoint.Appended, appended...), append(checkpoint.lastRecords, l.GetLast(key))
	}
	checkpoint.amended = slices.DeleteFunc(checkpoint.amended, func(former amendment) bool { return former.record.Mutation == former.before })
	for index := range checkpoint.amended {
		checkpoint.amended[index].after = checkpoint.amended[index].record.Mutation
	}
	for _, record := range checkpoint.listTentativeRecords() {
		record.holdCount++
	}
	for _, record := range checkpoint.Supersedable {
		if !slices.Contains(record.group.Records, record) {
			checkpoint.superseded = append(checkpoint.superseded, record)
		}
	}
}

func (c *Checkpoint) listTentativeRecords() []*Record {
	records := slices.Clone(c.Appended)
	for _, former := range c.amended {
		records = append(records, former.record)
	}
	return records
}

// Confirm lets the records of the operation commit.
func (l *Log) Confirm(checkpoint *Checkpoint) {
	for _, record := range checkpoint.listTentativeRecords() {
		record.holdCount--
		l.markChanged(record.group)
	}
}

// HasTentativeRecord reports whether the group must not start, because an operation may still withdraw a record.
func (g *Group) HasTentativeRecord() bool {
	return slices.ContainsFunc(g.Records, func(record *Record) bool { return record.holdCount > 0 })
}

// CanWithdraw reports whether no later record builds on those of the operation.
func (l *Log) CanWithdraw(checkpoint *Checkpoint) bool {
	for index, key := range checkpoint.keys {
		if last := l.GetLast(key); last != checkpoint.lastRecords[index] && (last != nil || slices.Contains(checkpoint.Appended, checkpoint.lastRecords[index])) {
			return false
		}
	}
	// A canceled widening has not followed the outcomes of its revocations.
	if slices.ContainsFunc(checkpoint.amended, func(former amendment) bool {
		return former.wasWideningHeld || former.record.Mutation != former.after || !slices.Contains(former.record.group.Records, former.record)
	}) {
		return false
	}
	return !slices.ContainsFunc(checkpoint.Appended, func(record *Record) bool {
		return record.IsNewDirectory() && len(l.ListRecordsIn(record.Mutation.GetInode().GetFileId())) > 0
	})
}

// Withdraw takes the records of the operation out of the log, and restores those that it has superseded or amended, atomically with otherWrites.
func (l *Log) Withdraw(checkpoint *Checkpoint, otherWrites ...replica.Record) (position uint64) {
	var group *Group
	var writes []replica.Record
	l.Confirm(checkpoint)
	for _, former := range checkpoint.amended {
		former.record.Mutation = former.before
		writes = append(writes, former.record.Encode(former.record.formatStoreKey()))
	}
	for _, record := range slices.Backward(checkpoint.Appended) {
		if group != nil && group != record.group && len(group.Records) == 0 { // each change of a directory's permissions stands alone
			l.dropGroup(group)
			writes = append(writes, replica.NewDeletion(formatGroupKey(group.id)))
		}
		group, writes = record.group, append(writes, l.unlink(record))
	}
	if group == nil {
		group = l.addGroup(l.nextSequence)
		l.nextSequence++
	}
	for _, record := range checkpoint.superseded {
		record.group = group
		l.joinSetInOrder(record)
		l.link(record, group)
		writes = append(writes, record.Encode(record.formatStoreKey()))
	}
	slices.SortFunc(group.Records, func(a, b *Record) int { return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()) })
	l.leaveSets(group, group.Records)
	if l.markChanged(group); len(group.Records) == 0 {
		l.dropGroup(group)
		writes = append(writes, replica.NewDeletion(formatGroupKey(group.id)))
	}
	return l.store.Apply(append(writes, otherWrites...)...)
}
