package oplog

import (
	"slices"
	"strconv"

	"leasefs/internal/core/identifier"
	"leasefs/internal/edge/replica"
)

// This file takes records out of a claimed group that cannot commit as it is.

// SelectPrefix returns the frozen group, or else a group of its first records that commits by itself and is in no log.
// It has at most maxCount records, unless it would then end between the two halves of a rename.
func (g *Group) SelectPrefix(maxCount int) *Group {
	isBoundary := func(count int) bool { return count == len(g.Records) || !g.Records[count-1].IsDeletion() }
	count := max(min(maxCount, len(g.Records)), 1)
	for count > 1 && !isBoundary(count) {
		count--
	}
	for !isBoundary(count) {
		count++
	}
	if count == len(g.Records) {
		return g
	}
	return g.selectRecords(g.Records[:count], identifier.Derive(g.OperationID, strconv.Itoa(count)))
}

// SelectRest returns what RemovePrefix will leave of the group, in no log. It returns nil if that is nothing.
func (g *Group) SelectRest(prefix *Group) *Group {
	if prefix == g {
		return nil
	}
	return g.selectRecords(g.Records[len(prefix.Records):], deriveRestID(prefix))
}

func deriveRestID(prefix *Group) string { return identifier.Derive(prefix.OperationID, "rest") }

func (g *Group) selectRecords(records []*Record, operationID string) *Group {
	selected := &Group{Records: slices.Clone(records), IsSealed: true, OperationID: operationID}
	for _, id := range g.Sets {
		if len(selected.ListSetRecords(id)) > 0 {
			selected.Sets = append(selected.Sets, id)
		}
	}
	return selected
}

// RemovePrefix drops a result of SelectPrefix or SelectRest whose outcome the hub has recorded. The rest gets a new operation ID.
func (l *Log) RemovePrefix(prefix *Group) {
	checkCommitted(prefix)
	if group := prefix.Records[0].group; group != prefix {
		group.OperationID = deriveRestID(prefix)
		l.store.Apply(l.extractRecords(group, prefix.Records)...)
	} else {
		l.Remove(group)
	}
}

// ReplaceByCopies drops extracted from its frozen group, and appends copies atomically. extracted has all of the group's
// records of its names, and copies can only become recovery copies.
func (l *Log) ReplaceByCopies(extracted, copies []*Record) (position uint64) {
	var writes []replica.Record
	for _, record := range copies {
		group := l.addGroup(l.nextSequence)
		record.Mutation.Sequence = l.nextSequence
		l.nextSequence++
		l.link(record, group)
		writes = append(append(writes, record.Encode(record.formatStoreKey())), l.seal(group)...)
	}
	return l.store.Apply(append(writes, l.extractRecords(extracted[0].group, extracted)...)...)
}

func (l *Log) extractRecords(group *Group, records []*Record) (writes []replica.Record) {
	for _, record := range slices.Clone(records) {
		writes = append(writes, l.unlink(record))
	}
	if len(group.Records) == 0 {
		l.dropGroup(group)
		return append(writes, replica.NewDeletion(formatGroupKey(group.id)))
	}
	l.leaveSets(group, group.Records)
	return append(writes, encodeSeal(group))
}
