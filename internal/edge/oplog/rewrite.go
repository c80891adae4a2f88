package oplog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// Rewrite replaces the mutation of an unclaimed record, or drops the record if Mutation is nil.
type Rewrite struct {
	Record            *Record
	Mutation          *api.Mutation
	DocumentDirectory *api.Key
	FeedPosition      uint64
}

// ListRecordsIn returns the records of a directory, including those that can only become recovery copies.
func (l *Log) ListRecordsIn(directoryID string) []*Record {
	records := slices.Clone(l.detached[directoryID])
	for _, name := range slices.Sorted(l.AllNames(directoryID)) {
		records = append(records, l.queues[directoryID][name]...)
	}
	return records
}

// ApplyRewrites changes records atomically, to move or remove a directory that the hub has never seen.
// The records keep their groups and their order, and their new names must have no other records.
func (l *Log) ApplyRewrites(rewrites []Rewrite) (position uint64) {
	slices.SortFunc(rewrites, func(a, b Rewrite) int {
		return cmp.Compare(a.Record.Mutation.GetSequence(), b.Record.Mutation.GetSequence())
	})
	for _, rewrite := range rewrites {
		if rewrite.Mutation != nil {
			l.removeFromNameIndex(rewrite.Record)
		}
	}
	writes := l.rewriteOrigins(rewrites)
	for _, rewrite := range rewrites {
		record, group := rewrite.Record, rewrite.Record.group
		if rewrite.Mutation == nil {
			writes = append(writes, l.unlink(record))
		} else {
			record.Mutation, record.DocumentDirectory, record.FeedPosition = rewrite.Mutation, rewrite.DocumentDirectory, rewrite.FeedPosition
			l.indexByName(record)
			l.joinSetInOrder(record)
			writes = append(writes, record.Encode(record.formatStoreKey()))
		}
		l.leaveSets(group, group.Records)
		if l.markChanged(group); len(group.Records) == 0 {
			l.dropGroup(group)
			writes = append(writes, replica.NewDeletion(formatGroupKey(group.id)))
		}
	}
	return l.store.Apply(writes...)
}

// rewriteOrigins precedes rewrites. An origin in a directory that gets a new ID follows it, and one in a directory
// that is dropped gives way to the origin of the version that it names.
func (l *Log) rewriteOrigins(rewrites []Rewrite) (writes []replica.Record) {
	newIDs, earlierOrigins, rewritten := map[string]string{}, map[string]*api.Origin{}, map[*Record]*api.Mutation{}
	for _, rewrite := range rewrites {
		former := rewrite.Record.Mutation
		if rewritten[rewrite.Record] = rewrite.Mutation; namespace.IsDirectory(former.GetInode()) {
			newIDs[former.GetInode().GetFileId()] = rewrite.Mutation.GetInode().GetFileId()
		} else if rewrite.Mutation == nil {
			earlierOrigins[former.GetVersionId()] = former.GetInode().GetOrigin()
		}
	}
	for record := range l.Records {
		origin := record.Mutation.GetInode().GetOrigin()
		newID, isChanged := newIDs[origin.GetKey().GetDirectoryId()]
		mutation, isRewritten := rewritten[record]
		if !isChanged || isRewritten && mutation == nil {
			continue
		}
		if origin = proto.CloneOf(origin); newID != "" {
			origin.Key.DirectoryId = newID
		}
		for isDropped := newID == ""; isDropped; _, isDropped = newIDs[origin.GetKey().GetDirectoryId()] {
			origin = earlierOrigins[origin.GetVersionId()]
		}
		if isRewritten {
			mutation.Inode.Origin = origin
			continue
		}
		record.Mutation = proto.CloneOf(record.Mutation)
		record.Mutation.Inode.Origin = origin
		writes = append(writes, record.Encode(record.formatStoreKey()))
	}
	return writes
}

// joinSetInOrder is joinSet for a group that may be sealed.
func (l *Log) joinSetInOrder(record *Record) {
	group, setCount := record.group, len(record.group.Sets)
	if l.joinSet(record); group.IsSealed && len(group.Sets) > setCount {
		set := l.sets[group.Sets[setCount]]
		index, _ := slices.BinarySearchFunc(set.sealed, group, compareSealOrder)
		set.open, set.sealed = removeElement(set.open, group), slices.Insert(set.sealed, index, group)
	}
}

// closesCycle reports whether group must not wait for predecessor, because that waits for group. Groups wait only for
// those that were sealed before them, except that a rewrite can move a directory into one that was made later.
// The moved directory then commits before its new parent, whose ID it already has.
func (l *Log) closesCycle(group, predecessor *Group) bool {
	if predecessor == group { // a resolution makes a directory and its entries in one group
		return true
	}
	if !group.IsSealed || predecessor.sealOrder <= group.sealOrder || !predecessor.Records[0].IsNewDirectory() {
		return false
	}
	isVisited := map[*Group]bool{predecessor: true}
	for pending := []*Group{predecessor}; len(pending) > 0 && !isVisited[group]; pending = pending[1:] {
		for _, next := range l.listDependencies(pending[0]) {
			if !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		}
	}
	return isVisited[group]
}
