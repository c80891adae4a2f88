// Package retention tells the cache which chunks to keep: those of pinned files, which it fetches, and those in use.
//
// Invariant: the pins and the bases in use never fill the cache, so an eviction always finds a victim.
package retention

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/segment"
	"leasefs/internal/edge/filestore/task"
	"leasefs/internal/edge/filestore/warmer"
)

// Config holds the dependencies of a Table.
type Config struct {
	PinLimit   uint64 // of the total size of the pinned bases
	Cache      *cache.Cache
	Segments   *segment.Store // knows the role
	Fetcher    *fetch.Fetcher
	Prefetcher *fetch.Prefetcher
	Warmer     *warmer.Warmer
	// EstimateCacheCapacity returns, without I/O, what the cache can hold now.
	EstimateCacheCapacity func() uint64
	GetAvailableSpace     func() uint64 // of the disk
	Tasks                 *task.Group
}

// Table counts the uses and the pins of each base. It is safe for concurrent use.
type Table struct {
	config Config
	bases  *baseTable
	pinner *pinner
}

// NewTable starts a task that fetches pinned bases.
func NewTable(config Config) *Table {
	t := &Table{config: config, bases: newBaseTable(), pinner: newPinner(config)}
	config.Tasks.Go(t.pinner.run)
	return t
}

// CountUse adds delta to the open files and retained drafts of base. It does not block.
func (t *Table) CountUse(base *api.Content, delta int) { t.bases.add(base, delta) }

// CountDraft is CountUse for the base of draft, which may be pinned.
func (t *Table) CountDraft(draft *api.Draft, delta int) {
	if draft.GetIsPinned() {
		t.pinner.add(draft.GetBase(), delta)
	} else {
		t.CountUse(draft.GetBase(), delta)
	}
}

// GetPinnedSize returns the space in the cache of the pins that are within the limit.
func (t *Table) GetPinnedSize() uint64 { return t.pinner.getPinnedSize() }

// GetPinProgress is that of content.Store.
func (t *Table) GetPinProgress(base *api.Content) (cachedBytes uint64, isOverLimit bool) {
	return t.pinner.getProgress(base)
}

// ListUsedBases returns the bases that are in use, without their shortcuts.
func (t *Table) ListUsedBases() []*api.Content {
	bases := t.bases.listRoots()
	for index, root := range bases {
		bases[index] = &api.Content{Size: root.Size, Depth: root.Depth, Chunks: root.Chunks}
	}
	return bases
}

// GetRetention is cache.Config.GetRetention.
func (t *Table) GetRetention() cache.Retention {
	t.pinner.inspectUnmarked()
	return cache.Retention{PinnedSize: t.GetPinnedSize(), InUse: t.listChunksInUse(), IsPinned: t.pinner.isPinned}
}

// listChunksInUse returns the chunks of the bases in use, so that they stay readable during an outage.
// It takes the smallest bases that fit in half of the cache that is not pinned; the hub keeps the others.
func (t *Table) listChunksInUse() map[uint64]struct{} {
	roots := t.bases.listRoots()
	slices.SortFunc(roots, func(a, b *api.Content) int { return cmp.Compare(a.Size, b.Size) })

	capacity := t.config.EstimateCacheCapacity()
	inUse, budget := map[uint64]struct{}{}, (capacity-min(capacity, t.GetPinnedSize()))/2
	for _, root := range roots {
		if estimateCachedSize(root) > budget {
			break
		}
		budget -= estimateCachedSize(root)
		t.config.Fetcher.VisitLocalManifest(root, func(ref *api.ChunkRef) { inUse[chunk.GetPrefix(ref.Hash)] = struct{}{} })
	}
	return inUse
}
