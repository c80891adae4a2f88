package filestore

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

const (
	// maxCheckpointCount bounds the lineages of which an upload is remembered.
	maxCheckpointCount       = 2048
	maxCheckpointExtentCount = 1 << 20 // in all checkpoints but the newest
)

// checkpoint states that content is durable and equals the first content.Size bytes of view. Extents with
// the same location hold the same bytes for good, so a later upload skips every range that still resolves
// as in view. A lost checkpoint costs only the time to hash those ranges again.
type checkpoint struct {
	view                 view
	content              *api.Content
	isUnfinishedReupload bool // no chunk of content was reused, so an upload that ignores stored chunks may continue it
}

// checkpointTable holds the newest checkpoint of each recent lineage.
type checkpointTable struct {
	mutex       sync.Mutex
	checkpoints *simplelru.LRU[string, *checkpoint]
	extentCount int
	transfers   map[string][]*content.Transfer // of the calls of Upload in progress, by lineage
}

// newCheckpointTable returns an empty table.
func newCheckpointTable() (table *checkpointTable, err error) {
	table = &checkpointTable{transfers: map[string][]*content.Transfer{}}
	table.checkpoints, err = simplelru.NewLRU(maxCheckpointCount, func(_ string, evicted *checkpoint) {
		table.extentCount -= evicted.view.extents.getCount()
	})
	return table, err
}

// get returns nil if lineageID has no checkpoint.
func (t *checkpointTable) get(lineageID string) *checkpoint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found, _ := t.checkpoints.Get(lineageID)
	return found
}

// put replaces the checkpoint of lineageID. added must not change afterwards.
func (t *checkpointTable) put(lineageID string, added *checkpoint) {
	if lineageID == "" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkpoints.Remove(lineageID)
	for t.extentCount > maxCheckpointExtentCount {
		t.checkpoints.RemoveOldest()
	}
	t.checkpoints.Add(lineageID, added)
	t.extentCount += added.view.extents.getCount()
	for _, transfer := range t.transfers[lineageID] {
		transfer.Partial.Store(added.content)
	}
}

// watch reports the checkpoints of a lineage to transfer, whichever upload makes them, until stop is called.
func (t *checkpointTable) watch(lineageID string, transfer *content.Transfer) (stop func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.transfers[lineageID] = append(t.transfers[lineageID], transfer)
	if found, isPresent := t.checkpoints.Get(lineageID); isPresent {
		transfer.Partial.Store(found.content)
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.transfers[lineageID], transfer)
		if t.transfers[lineageID] = slices.Delete(t.transfers[lineageID], index, index+1); len(t.transfers[lineageID]) == 0 {
			delete(t.transfers, lineageID)
		}
	}
}

// isUploading reports whether a transfer watches lineageID.
func (t *checkpointTable) isUploading(lineageID string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.transfers[lineageID]) > 0
}
