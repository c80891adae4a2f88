package oplog

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// setGroups has the groups with a member of one file set.
type setGroups struct {
	sealed            []*Group // in the order in which they were sealed
	open              []*Group
	documentDirectory *api.Key
}

// SetID returns the record's file set. Companions, directories and recovery copies belong to none.
func (r *Record) SetID() (id namespace.SetID, isMember bool) {
	isMember = r.RemovedDirectoryID == "" && !r.Mutation.GetCompanion() && !r.isDetached() && !namespace.IsDirectory(r.Mutation.GetInode())
	return namespace.NewSetID(r.Key(), r.DocumentDirectory != nil), isMember
}

// HasSet reports whether a member of a set has a record.
func (l *Log) HasSet(id namespace.SetID) bool { return l.sets[id] != nil }

// HasSetBefore reports whether a set has a group that was begun before the record with sequence.
func (l *Log) HasSetBefore(id namespace.SetID, sequence uint64) bool {
	set := l.sets[id]
	isEarlier := func(group *Group) bool { return group.id < sequence }
	return set != nil && (len(set.sealed) > 0 && isEarlier(set.sealed[0]) || slices.ContainsFunc(set.open, isEarlier))
}

// ListOpenGroups returns the unsealed groups of a set.
func (l *Log) ListOpenGroups(id namespace.SetID) []*Group {
	if set := l.sets[id]; set != nil {
		return slices.Clone(set.open)
	}
	return nil
}

// GetDocumentDirectory returns the DocumentDirectory of the records in a directory, or nil.
func (l *Log) GetDocumentDirectory(directoryID string) *api.Key {
	if set := l.sets[namespace.SetID{DirectoryID: directoryID}]; set != nil {
		return set.documentDirectory
	}
	return nil
}

// SealTogether merges the first of some unsealed groups with the others that fit, and seals the result.
func (l *Log) SealTogether(groups []*Group) *Group {
	var writes []replica.Record
	selected, recordCount, directoryIDs := groups[:1:1], len(groups[0].Records), addDirectories(nil, groups[0])
	for _, next := range groups[1:] {
		if recordCount+len(next.Records) > getMaxRecords(next.Records) {
			continue
		}
		// A group spans at most two shards. That holds for two directories, and for those of an existing group.
		maxDirectories := max(2, len(directoryIDs), len(addDirectories(nil, next)))
		if next.Records[0].DocumentDirectory != nil { // the hub accepts more for a document directory
			maxDirectories = max(maxDirectories, namespace.MaxDocumentDirectories)
		}
		if extended := addDirectories(slices.Clip(directoryIDs), next); len(extended) <= maxDirectories {
			selected, recordCount, directoryIDs = append(selected, next), recordCount+len(next.Records), extended
		}
	}
	merged, movedRecords := l.mergeGroups(selected)
	for _, record := range movedRecords {
		writes = append(writes, record.Encode(record.formatStoreKey()))
	}
	l.store.Apply(append(writes, l.seal(merged)...)...)
	checker{l}.checkAcyclic(merged)
	return merged
}

// sealFullSets precedes the addition of records. It seals the open groups of a set that would no longer fit in one
// group, so that each commit leaves the set in a state that it has had.
func (s sealer) sealFullSets(records []*Record) {
	for _, record := range records {
		id, isMember := record.SetID()
		if open := s.log.ListOpenGroups(id); isMember && len(open) > 0 && countRecords(open)+len(records) > getMaxRecords(records) {
			s.log.SealTogether(open)
		}
	}
}

// IsFull reports whether a sealed group has no room for the records of a rename. A later group may have the rest of its save.
func (g *Group) IsFull() bool { return g.IsSealed && len(g.Records)+2 > getMaxRecords(g.Records) }

// ListSealedGroups returns the sealed groups of a set, in the order of their commits.
func (l *Log) ListSealedGroups(id namespace.SetID) []*Group {
	if set := l.sets[id]; set != nil {
		return slices.Clone(set.sealed)
	}
	return nil
}

// getMaxRecords returns the size up to which a group can take records.
func getMaxRecords(records []*Record) int {
	if slices.ContainsFunc(records, func(record *Record) bool {
		return record.DocumentDirectory != nil || record.Mutation.GetSharedSet() != nil
	}) {
		return namespace.MaxDocumentMutations
	}
	return namespace.MaxGroupMutations
}

// addLargeDocuments adds to groups, which records are about to join, the open groups of a document directory that has
// outgrown an ordinary group. Its save then waits as one group, and not as many that each look for the others.
func (l *Log) addLargeDocuments(groups []*Group, records []*Record) []*Group {
	for _, record := range records {
		id, isMember := record.SetID()
		if open := l.ListOpenGroups(id); isMember && id.Stem == "" && countRecords(open) >= namespace.MaxGroupMutations {
			extended := slices.Concat(groups, slices.DeleteFunc(open, func(group *Group) bool { return slices.Contains(groups, group) }))
			// A group spans at most two shards.
			if countDirectories(append(extended, &Group{Records: records})) <= 2 {
				groups = extended
			}
		}
	}
	return groups
}

func countRecords(groups []*Group) (count int) {
	for _, group := range groups {
		count += len(group.Records)
	}
	return count
}

func countDirectories(groups []*Group) int { return len(addDirectories(nil, groups...)) }

// addDirectories appends the directories of groups that directoryIDs lacks.
func addDirectories(directoryIDs []string, groups ...*Group) []string {
	for _, group := range groups {
		for _, record := range group.Records {
			if directoryID := record.Key().DirectoryID; !slices.Contains(directoryIDs, directoryID) {
				directoryIDs = append(directoryIDs, directoryID)
			}
		}
	}
	return directoryIDs
}

// joinSet adds the group of record to the record's set.
func (l *Log) joinSet(record *Record) {
	id, isMember := record.SetID()
	if !isMember || slices.Contains(record.group.Sets, id) {
		return
	}
	if l.sets[id] == nil {
		l.sets[id] = &setGroups{documentDirectory: record.DocumentDirectory}
	}
	record.group.Sets, l.sets[id].open = append(record.group.Sets, id), append(l.sets[id].open, record.group)
}

// leaveSets takes group out of the sets in which it has no record any more.
func (l *Log) leaveSets(group *Group, remaining []*Record) {
	hasRecord := map[namespace.SetID]bool{} // the group of a shared model has thousands of sets
	for _, record := range remaining {
		if id, isMember := record.SetID(); isMember {
			hasRecord[id] = true
		}
	}
	group.Sets = slices.DeleteFunc(group.Sets, func(id namespace.SetID) bool {
		if hasRecord[id] {
			return false
		}
		set := l.sets[id]
		if group.IsSealed {
			set.sealed = removeElement(set.sealed, group)
		} else {
			set.open = removeElement(set.open, group)
		}
		if len(set.sealed)+len(set.open) == 0 {
			delete(l.sets, id)
		}
		return true
	})
}

// markSealed puts group behind the sealed groups of its sets.
func (l *Log) markSealed(group *Group, order uint64) {
	if order == 0 { // format 1 has no order, and a guessed one could make a cycle
		l.leaveSets(group, nil)
	}
	group.IsSealed, group.sealOrder, l.lastSealOrder = true, order, max(l.lastSealOrder, order)
	for _, id := range group.Sets {
		set := l.sets[id]
		set.open, set.sealed = removeElement(set.open, group), append(set.sealed, group)
	}
}

// findSetPredecessor returns the group of a set that commits immediately before group, or nil.
func (l *Log) findSetPredecessor(id namespace.SetID, group *Group) *Group {
	sealed := l.sets[id].sealed
	index := len(sealed)
	if group.IsSealed {
		index, _ = slices.BinarySearchFunc(sealed, group, compareSealOrder)
	}
	if index == 0 {
		return nil
	}
	return sealed[index-1]
}

func compareSealOrder(a, b *Group) int { return cmp.Compare(a.sealOrder, b.sealOrder) }

// removeElement takes constant time for the first and the last element.
func removeElement[T comparable](elements []T, removed T) []T {
	switch last := len(elements) - 1; {
	case last < 0:
		return elements
	case elements[last] == removed:
		return slices.Delete(elements, last, last+1)
	case elements[0] == removed:
		clear(elements[:1])
		return elements[1:]
	}
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// ListSets returns the sets that have records, in no particular order.
func (l *Log) ListSets() []namespace.SetID { return slices.Collect(maps.Keys(l.sets)) }

// ListSetRecords returns the records of group that are members of a set.
func (g *Group) ListSetRecords(id namespace.SetID) []*Record {
	return slices.DeleteFunc(slices.Clone(g.Records), func(record *Record) bool {
		other, isMember := record.SetID()
		return !isMember || other != id
	})
}

// ListRecentRecords returns up to limit records of a set, starting with those that commit last.
func (l *Log) ListRecentRecords(id namespace.SetID, limit int) (records []*Record) {
	set := cmp.Or(l.sets[id], &setGroups{})
	for _, groups := range [][]*Group{set.open, set.sealed} {
		for _, group := range slices.Backward(groups) {
			for _, record := range slices.Backward(group.Records) {
				if len(records) >= limit {
					return records
				} else if other, isMember := record.SetID(); isMember && other == id {
					records = append(records, record)
				}
			}
		}
	}
	return records
}

// forgetMember takes the name of discarded, which was created and removed within group and which the hub will
// therefore never see, out of the OtherMembers of its set's records and of appended.
func (l *Log) forgetMember(discarded *Record, group *Group, appended []*Record) (writes []replica.Record) {
	key := discarded.Key()
	forget := func(record *Record) (isChanged bool) {
		index := slices.IndexFunc(record.OtherMembers, func(member *api.FileSetMember) bool { return member.GetName() == key.Name })
		if isChanged = index >= 0 && record.Key().DirectoryID == key.DirectoryID; isChanged {
			record.OtherMembers = slices.Concat(record.OtherMembers[:index], record.OtherMembers[index+1:])
		}
		return isChanged
	}
	id, _ := discarded.SetID()
	set := cmp.Or(l.sets[id], &setGroups{})
	for _, other := range slices.Concat(set.sealed, set.open) {
		for _, record := range slices.Backward(other.Records) {
			if record.Mutation.GetSequence() < group.id {
				break
			}
			if forget(record) {
				writes = append(writes, record.Encode(record.formatStoreKey()))
			}
		}
	}
	for _, record := range appended {
		forget(record)
	}
	return writes
}

// ForgetDiscardedMembers is forgetMember for the log of an earlier release, which kept such names in OtherMembers.
// The hub would take them for files that another office has deleted.
func (l *Log) ForgetDiscardedMembers(isCommitted func(namespace.Key) bool) {
	for record := range l.Records {
		memberCount := len(record.OtherMembers)
		record.OtherMembers = slices.DeleteFunc(record.OtherMembers, func(member *api.FileSetMember) bool {
			key := namespace.Key{DirectoryID: record.Key().DirectoryID, Name: member.GetName()}
			return member.GetVersionId() != "" && l.GetLast(key) == nil && !isCommitted(key)
		})
		if len(record.OtherMembers) < memberCount {
			l.store.Apply(record.Encode(record.formatStoreKey()))
		}
	}
}

// ListOtherMembers returns the OtherMembers of record without the names that only a later group creates.
func (l *Log) ListOtherMembers(record *Record) []*api.FileSetMember {
	return slices.DeleteFunc(slices.Clone(record.OtherMembers), func(member *api.FileSetMember) bool {
		queue := l.GetQueue(namespace.Key{DirectoryID: record.Key().DirectoryID, Name: member.GetName()})
		return len(queue) > 0 && queue[0].group != record.group && queue[0].Mutation.GetBaseVersionId() == ""
	})
}

// listCopiedMembers returns the earlier records whose versions belong in the copy of a set that record, a recovery copy, updates.
// The hub can copy only the versions that it has.
func (l *Log) listCopiedMembers(record *Record) (members []*Record) {
	if !record.isDetached() {
		return nil
	}
	for _, member := range record.OtherMembers {
		for _, saved := range l.GetQueue(namespace.Key{DirectoryID: record.Key().DirectoryID, Name: member.GetName()}) {
			if !saved.IsDeletion() && saved.Mutation.GetVersionId() == member.GetVersionId() && saved.group != record.group {
				members = append(members, saved)
			}
		}
	}
	return members
}
