package catalog

import (
	"fmt"
	"path"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/internal/edge/replica"
	"leasefs/internal/kv"
)

const lastNumberKey = replica.PrefixCache + "unlisted"

// queuePrefixes has the unordered part of the queue that an earlier version may have left, then the ordered part.
var queuePrefixes = [2]string{replica.PrefixCache + "queue/", lastNumberKey + "/"}

// directoryQueue is a durable first-in, first-out queue of directory IDs. It may hold an ID twice.
type directoryQueue struct {
	store      replica.Store
	lastNumber uint64
	// headKeys spare each scan the deleted keys before the head, which the store has yet to compact.
	headKeys [len(queuePrefixes)]string
}

func loadDirectoryQueue(store replica.Store) directoryQueue {
	return directoryQueue{store: store, lastNumber: replica.Load[wrapperspb.UInt64Value](store, lastNumberKey).GetValue(), headKeys: queuePrefixes}
}

// stagePush returns the records that append directoryID. The caller applies them.
func (q *directoryQueue) stagePush(directoryID string) []replica.Record {
	q.lastNumber++
	return []replica.Record{
		newMarker(fmt.Sprintf("%s%016x/%s", queuePrefixes[1], q.lastNumber, directoryID)),
		replica.NewRecord(lastNumberKey, wrapperspb.UInt64(q.lastNumber)),
	}
}

// filterHead visits the first limit IDs, and removes those that isKept rejects. It returns false if the queue was empty.
func (q *directoryQueue) filterHead(limit int, isKept func(directoryID string) bool) bool {
	var deletions []replica.Record
	visitCount := 0
	for part := 0; part < len(queuePrefixes) && visitCount < limit; part++ {
		isHead := true
		q.store.Scan(q.headKeys[part], kv.ComputePrefixEnd(queuePrefixes[part]), func(record replica.Record) bool {
			if isKept(path.Base(record.Key)) {
				isHead = false
			} else if deletions = append(deletions, replica.NewDeletion(record.Key)); isHead {
				q.headKeys[part] = record.Key
			}
			visitCount++
			return visitCount < limit
		})
	}
	if len(deletions) > 0 {
		q.store.Apply(deletions...)
	}
	return visitCount > 0
}
