package oplog

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// The members of a shared set are valid only together, and have no common stem or directory. So their records join one group
// until that is sealed, and the groups commit in order. Each commit leaves the set in a state that it has had in this office.

// findSharedSet returns the lease key of the shared set of the record.
func (r *Record) findSharedSet() (leaseKey namespace.Key, isFound bool) {
	return namespace.DecodeKey(r.Mutation.GetSharedSet().GetKey()), r.Mutation.GetSharedSet() != nil && !r.isDetached()
}

// sharedSetIndex has the records of each shared set by its lease key, oldest first.
type sharedSetIndex map[namespace.Key][]*Record

func (i sharedSetIndex) addRecord(record *Record) {
	if leaseKey, isFound := record.findSharedSet(); isFound {
		i[leaseKey] = append(i[leaseKey], record)
	}
}

func (i sharedSetIndex) removeRecord(record *Record) {
	leaseKey, _ := record.findSharedSet()
	if i[leaseKey] = removeElement(i[leaseKey], record); len(i[leaseKey]) == 0 {
		delete(i, leaseKey)
	}
}

// addSharedGroups adds to groups, which records are about to join, the open groups of their shared sets.
// It seals one instead if the result could span three shards.
func (l *Log) addSharedGroups(groups []*Group, records []*Record) (extended []*Group, writes []replica.Record) {
	for _, record := range records {
		leaseKey, isFound := record.findSharedSet()
		earlier := l.sharedSets[leaseKey]
		if !isFound || len(earlier) == 0 {
			continue
		}
		switch last := earlier[len(earlier)-1].group; {
		case last.IsSealed || slices.Contains(groups, last):
		case countDirectories(append([]*Group{last, {Records: records}}, groups...)) <= 2:
			groups = append(groups, last)
		default:
			writes = append(writes, l.seal(last)...)
		}
	}
	return groups, writes
}

// inheritSharedCopy makes record go to the same copy as the earlier changes under its lease, if the hub rejects them.
func (i sharedSetIndex) inheritSharedCopy(record *Record) {
	leaseKey, isFound := record.findSharedSet()
	if !isFound || len(i[leaseKey]) == 0 {
		return
	}
	if own, last := record.Mutation.GetSharedSet(), i[leaseKey][len(i[leaseKey])-1].Mutation.GetSharedSet(); own.GetFence() == last.GetFence() {
		own.CopyId, own.FeedPositions, own.DirectoryFence = last.GetCopyId(), last.GetFeedPositions(), max(own.GetDirectoryFence(), last.GetDirectoryFence())
	}
}

// GetOldestSharedSet returns a shared set as its oldest record describes it, or nil.
func (l *Log) GetOldestSharedSet(leaseKey namespace.Key) *api.SharedSet {
	if records := l.sharedSets[leaseKey]; len(records) > 0 {
		return records[0].Mutation.GetSharedSet()
	}
	return nil
}

// ListSharedSetKeys returns the sorted lease keys in a directory whose shared sets have records.
func (l *Log) ListSharedSetKeys(directoryID string) (leaseKeys []namespace.Key) {
	for leaseKey := range l.sharedSets {
		if leaseKey.DirectoryID == directoryID {
			leaseKeys = append(leaseKeys, leaseKey)
		}
	}
	slices.SortFunc(leaseKeys, namespace.Key.Compare)
	return leaseKeys
}

// GetLastSharedGroup returns the group with the newest record of a shared set, or nil.
func (l *Log) GetLastSharedGroup(leaseKey namespace.Key) *Group {
	if records := l.sharedSets[leaseKey]; len(records) > 0 {
		return records[len(records)-1].group
	}
	return nil
}

// appendPredecessor adds the oldest group of the shared set of record, unless that is its own.
func (i sharedSetIndex) appendPredecessor(predecessors []*Group, record *Record) []*Group {
	if leaseKey, isFound := record.findSharedSet(); isFound && i[leaseKey][0].group != record.group {
		return append(predecessors, i[leaseKey][0].group)
	}
	return predecessors
}

// ListSharedGroups returns the groups of the shared set of group, oldest first, or nil if it is of none.
func (l *Log) ListSharedGroups(group *Group) (groups []*Group) {
	index := slices.IndexFunc(group.Records, func(record *Record) bool {
		_, isFound := record.findSharedSet()
		return isFound
	})
	if index < 0 {
		return nil
	}
	leaseKey, _ := group.Records[index].findSharedSet()
	for _, record := range l.sharedSets[leaseKey] {
		if !slices.Contains(groups, record.group) {
			groups = append(groups, record.group)
		}
	}
	return groups
}
