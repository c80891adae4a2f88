package filestore

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
)

const (
	maxCheckpointCount       = 2048
	maxCheckpointExtentCount = 1 << 20 // in all checkpoints but the newest
)

// checkpoint states that content is durable and equals the first content.Size bytes of view. Extents with
// the same location hold the same bytes for good, so a later upload skips every range that still resolves
// as in view. A lost checkpoint costs only the time to hash those ranges again.
type checkpoint struct {
	view    view
	content *api.Content
}

// checkpointTable holds the newest checkpoint of each recent lineage.
type checkpointTable struct {
	mutex       sync.Mutex
	checkpoints *simplelru.LRU[string, *checkpoint]
	extentCount int
	uploadCount map[string]int // calls of Upload in progress
}

func newCheckpointTable() *checkpointTable {
	table := &checkpointTable{uploadCount: map[string]int{}}
	table.checkpoints = must(simplelru.NewLRU(maxCheckpointCount, func(_ string, evicted *checkpoint) {
		table.extentCount -= evicted.view.extents.getCount()
	}))
	return table
}

func (t *checkpointTable) get(lineageID string) *checkpoint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found, _ := t.checkpoints.Get(lineageID)
	return found
}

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
}

func (t *checkpointTable) countUpload(lineageID string, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uploadCount[lineageID] += delta; t.uploadCount[lineageID] == 0 {
		delete(t.uploadCount, lineageID)
	}
}

func (t *checkpointTable) isUploading(lineageID string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.uploadCount[lineageID] > 0
}
