package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

const (
	itemPrefix      = replica.PrefixCache + "fill/item/"
	knownPrefix     = replica.PrefixCache + "fill/known/"
	lengthKey       = replica.PrefixCache + "fill/length"
	headKey         = replica.PrefixCache + "fill/head"
	unorderedPrefix = replica.PrefixCache + "queue/"

	// maxExaminedItems bounds the work of one call.
	maxExaminedItems = 256
)

// directoryQueue has every known directory once, in the order in which they became known. Items are passed and
// never deleted, so that rewind takes one write however large the tree is.
type directoryQueue struct {
	store  replica.Store
	length uint64
	// Of the items in [headIndex, nextIndex), only those in pending have not been passed.
	headIndex, nextIndex uint64
	pending              []queueItem
	isUnorderedDrained   bool
}

type queueItem struct {
	index       uint64
	directoryID string
}

func loadDirectoryQueue(store replica.Store) directoryQueue {
	headIndex := replica.Load[wrapperspb.UInt64Value](store, headKey).GetValue()
	return directoryQueue{store: store, length: replica.Load[wrapperspb.UInt64Value](store, lengthKey).GetValue(), headIndex: headIndex, nextIndex: headIndex}
}

func formatItemKey(index uint64) string { return fmt.Sprintf("%s%016x", itemPrefix, index) }

// readItem only reads the store.
func (q *directoryQueue) readItem(index uint64) (directoryID string) {
	record, _ := q.store.Get(formatItemKey(index))
	return string(record.Value)
}

// getExaminedEnd returns the index before which the next listPending stops.
func (q *directoryQueue) getExaminedEnd() uint64 { return min(q.length, q.nextIndex+maxExaminedItems) }

// addDirectories appends those of directoryIDs that are not in the queue.
func (q *directoryQueue) addDirectories(directoryIDs ...string) {
	var records []replica.Record
	for _, directoryID := range slices.Compact(slices.Sorted(slices.Values(directoryIDs))) {
		if _, isKnown := q.store.Get(knownPrefix + directoryID); !isKnown {
			records = append(records, newMarker(knownPrefix+directoryID), replica.Record{Key: formatItemKey(q.length), Value: []byte(directoryID)})
			q.length++
		}
	}
	if len(records) > 0 {
		q.store.Apply(append(records, replica.NewRecord(lengthKey, wrapperspb.UInt64(q.length)))...)
	}
}

// drainUnordered moves some of the items that an earlier version has left.
func (q *directoryQueue) drainUnordered() {
	var directoryIDs []string
	q.store.Scan(unorderedPrefix, kv.ComputePrefixEnd(unorderedPrefix), func(record replica.Record) bool {
		directoryIDs = append(directoryIDs, record.Key[len(unorderedPrefix):])
		return len(directoryIDs) < maxExaminedItems
	})
	if q.isUnorderedDrained = len(directoryIDs) < maxExaminedItems; len(directoryIDs) > 0 {
		q.addDirectories(directoryIDs...)
		q.store.Apply(replica.Record{Key: unorderedPrefix, End: unorderedPrefix + directoryIDs[len(directoryIDs)-1] + "\x00", Delete: true})
	}
}

// listPending passes the items for which isDone holds, and returns up to limit of the first others.
func (q *directoryQueue) listPending(limit int, isDone func(directoryID string) bool) (directoryIDs []string, hasMore bool) {
	if !q.isUnorderedDrained {
		q.drainUnordered()
	}
	q.pending = slices.DeleteFunc(q.pending, func(item queueItem) bool { return isDone(item.directoryID) })
	for endIndex := q.getExaminedEnd(); len(q.pending) < limit && q.nextIndex < endIndex; q.nextIndex++ {
		if directoryID := q.readItem(q.nextIndex); !isDone(directoryID) {
			q.pending = append(q.pending, queueItem{q.nextIndex, directoryID})
		}
	}
	headIndex := q.nextIndex
	for _, item := range q.pending {
		directoryIDs, headIndex = append(directoryIDs, item.directoryID), min(headIndex, item.index)
	}
	q.setHead(headIndex)
	return directoryIDs[:min(limit, len(directoryIDs))], q.nextIndex < q.length || !q.isUnorderedDrained
}

func (q *directoryQueue) setHead(index uint64) {
	if index != q.headIndex {
		q.headIndex = index
		q.store.Apply(replica.NewRecord(headKey, wrapperspb.UInt64(index)))
	}
}

// rewind makes listPending examine all items again.
func (q *directoryQueue) rewind() {
	q.nextIndex, q.pending = 0, nil
	q.setHead(0)
}
