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
// Only the records of an unsent directory, and those in it, may be dropped.
type Rewrite struct {
	Record             *Record
	RemovedDirectoryID string
	Mutation           *api.Mutation
	DocumentDirectory  *api.Key
	FeedPosition       uint64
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
	checker{l}.checkDroppable(rewrites)
	for _, rewrite := range rewrites {
		if rewrite.Mutation != nil {
			l.removeFromNameIndex(rewrite.Record)
		}
	}
	writes := l.rewriteReferences(rewrites)
	for _, rewrite := range rewrites {
		record, group := rewrite.Record, rewrite.Record.group
		if rewrite.Mutation == nil {
			writes = append(writes, l.unlink(record))
		} else {
			record.Mutation, record.DocumentDirectory, record.FeedPosition = rewrite.Mutation, rewrite.DocumentDirectory, rewrite.FeedPosition
			record.RemovedDirectoryID = rewrite.RemovedDirectoryID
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
	for _, rewrite := range rewrites {
		checker{l}.checkAcyclic(rewrite.Record.group)
	}
	return l.store.Apply(writes...)
}

// rewriteReferences precedes rewrites. An origin or a displaced version in a directory that gets a new ID follows it.
// An origin in a directory that is dropped gives way to the origin of the version that it names.
func (l *Log) rewriteReferences(rewrites []Rewrite) (writes []replica.Record) {
	newIDs, earlierOrigins, rewritten := map[string]string{}, map[string]*api.Origin{}, map[*Record]*api.Mutation{}
	for _, rewrite := range rewrites {
		if former := rewrite.Record.Mutation.GetInode(); namespace.IsDirectory(former) {
			newIDs[former.GetFileId()] = rewrite.Mutation.GetInode().GetFileId()
		} else if rewrite.Mutation == nil {
			earlierOrigins[rewrite.Record.Mutation.GetVersionId()] = former.GetOrigin()
		}
		rewritten[rewrite.Record] = rewrite.Mutation
	}
	for record := range l.Records {
		originID, isOriginChanged := newIDs[record.Mutation.GetInode().GetOrigin().GetKey().GetDirectoryId()]
		displacedID := newIDs[record.Mutation.GetReplaced().GetDisplaced().GetKey().GetDirectoryId()]
		mutation, isRewritten := rewritten[record]
		if !isOriginChanged && displacedID == "" || isRewritten && mutation == nil {
			continue
		}
		if !isRewritten {
			record.Mutation = proto.CloneOf(record.Mutation)
			mutation = record.Mutation
		}
		if originID != "" {
			mutation.Inode.Origin.Key.DirectoryId = originID
		}
		for isDropped := isOriginChanged && originID == ""; isDropped; _, isDropped = newIDs[mutation.Inode.Origin.GetKey().GetDirectoryId()] {
			mutation.Inode.Origin = earlierOrigins[mutation.Inode.Origin.GetVersionId()]
		}
		if displacedID != "" {
			mutation.Replaced.Displaced.Key.DirectoryId = displacedID
		}
		if !isRewritten {
			writes = append(writes, record.Encode(record.formatStoreKey()))
		}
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
// those that were sealed before them, with two exceptions:
//   - A rewrite can move a directory into one that was made later. The moved directory then commits before its new parent,
//     whose ID it already has.
//   - A stored log can have an rmdir that has not sealed the groups inside, which later records have joined. It then goes first,
//     and the hub keeps the directory.
func (l *Log) closesCycle(group, predecessor *Group) bool {
	if predecessor == group { // a resolution makes a directory and its entries in one group
		return true
	}
	first, last := group.Records[0], predecessor.Records[len(predecessor.Records)-1]
	hasLaterParent := group.IsSealed && predecessor.sealOrder > group.sealOrder && predecessor.Records[0].IsNewDirectory()
	hasLaterContents := first.RemovedDirectoryID != "" && last.Mutation.GetSequence() > first.Mutation.GetSequence()
	if !hasLaterParent && !hasLaterContents {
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
