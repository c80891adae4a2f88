// Package checkpoint remembers how much of each recently written file is durable at the hub.
//
// Invariant: a checkpoint is only a hint of what need not be uploaded again, so any may be forgotten.
package checkpoint

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/extent"
)

const (
	// MaxCount bounds the lineages of which an upload is remembered.
	MaxCount                 = 2048
	maxCheckpointExtentCount = 1 << 20 // in all checkpoints but the newest
)

// Checkpoint states that content is durable and equals the first content.Size bytes of view. Extents with
// the same location hold the same bytes for good, so a later upload skips every range that still resolves
// as in view. A lost checkpoint costs only the time to hash those ranges again.
type Checkpoint struct {
	View                 extent.View
	Content              *api.Content
	IsUnfinishedReupload bool // no chunk of content was reused, so an upload that ignores stored chunks may continue it
}

// Table holds the newest checkpoint of each recent lineage.
type Table struct {
	mutex       sync.Mutex
	checkpoints *simplelru.LRU[string, *Checkpoint]
	extentCount int
	transfers   map[string][]*content.Transfer // of the calls of Upload in progress, by lineage
}

// NewTable returns an empty table.
func NewTable() (table *Table, err error) {
	table = &Table{transfers: map[string][]*content.Transfer{}}
	table.checkpoints, err = simplelru.NewLRU(MaxCount, func(_ string, evicted *Checkpoint) {
		table.extentCount -= evicted.View.Extents.Count()
	})
	return table, err
}

// Get returns nil if lineageID has no checkpoint.
func (t *Table) Get(lineageID string) *Checkpoint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found, _ := t.checkpoints.Get(lineageID)
	return found
}

// Put replaces the checkpoint of lineageID. added must not change afterwards.
func (t *Table) Put(lineageID string, added *Checkpoint) {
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
	t.extentCount += added.View.Extents.Count()
	for _, transfer := range t.transfers[lineageID] {
		transfer.Partial.Store(added.Content)
	}
}

// Watch reports the checkpoints of a lineage to transfer, whichever upload makes them, until stop is called.
func (t *Table) Watch(lineageID string, transfer *content.Transfer) (stop func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.transfers[lineageID] = append(t.transfers[lineageID], transfer)
	if found, isPresent := t.checkpoints.Get(lineageID); isPresent {
		transfer.Partial.Store(found.Content)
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

// IsUploading reports whether a transfer watches lineageID.
func (t *Table) IsUploading(lineageID string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.transfers[lineageID]) > 0
}
