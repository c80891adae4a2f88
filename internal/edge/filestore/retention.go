package filestore

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/segment"
	"leasefs/internal/edge/filestore/task"
)

// retentionConfig holds the dependencies of a retentionTable.
type retentionConfig struct {
	PinLimit   uint64 // of the total size of the pinned bases
	Cache      *cache.Cache
	Segments   *segment.Store // knows the role
	Fetcher    *fetcher
	Prefetcher *prefetcher
	Warmer     *warmer
	// EstimateCacheCapacity returns, without I/O, what the cache can hold now.
	EstimateCacheCapacity func() uint64
	GetAvailableSpace     func() uint64 // of the disk
	Tasks                 *task.Group
}

// retentionTable counts the uses and the pins of each base. It is safe for concurrent use.
type retentionTable struct {
	config retentionConfig
	bases  *baseTable
	pinner *pinner
}

// newRetentionTable starts a task that fetches pinned bases.
func newRetentionTable(config retentionConfig) *retentionTable {
	t := &retentionTable{config: config, bases: newBaseTable(), pinner: newPinner(config)}
	config.Tasks.Go(t.pinner.run)
	return t
}

// countUse adds delta to the open files and retained drafts of base. It does not block.
func (t *retentionTable) countUse(base *api.Content, delta int) { t.bases.add(base, delta) }

// countDraft is countUse for the base of draft, which may be pinned.
func (t *retentionTable) countDraft(draft *api.Draft, delta int) {
	if draft.GetIsPinned() {
		t.pinner.add(draft.GetBase(), delta)
	} else {
		t.countUse(draft.GetBase(), delta)
	}
}

// getPinnedSize returns the space in the cache of the pins that are within the limit.
func (t *retentionTable) getPinnedSize() uint64 { return t.pinner.getPinnedSize() }

// GetPinProgress is that of content.Store.
func (t *retentionTable) GetPinProgress(base *api.Content) (cachedBytes uint64, isOverLimit bool) {
	return t.pinner.getProgress(base)
}

// ListUsedBases returns the bases that are in use, without their shortcuts.
func (t *retentionTable) ListUsedBases() []*api.Content {
	bases := t.bases.listRoots()
	for index, root := range bases {
		bases[index] = &api.Content{Size: root.Size, Depth: root.Depth, Chunks: root.Chunks}
	}
	return bases
}

// getRetention is cache.Config.GetRetention.
func (t *retentionTable) getRetention() cache.Retention {
	t.pinner.inspectUnmarked()
	return cache.Retention{PinnedSize: t.getPinnedSize(), InUse: t.listChunksInUse(), IsPinned: t.pinner.isPinned}
}

// listChunksInUse returns the chunks of the bases in use, so that they stay readable during an outage.
// It takes the smallest bases that fit in half of the cache that is not pinned; the hub keeps the others.
func (t *retentionTable) listChunksInUse() map[uint64]struct{} {
	roots := t.bases.listRoots()
	slices.SortFunc(roots, func(a, b *api.Content) int { return cmp.Compare(a.Size, b.Size) })

	capacity := t.config.EstimateCacheCapacity()
	inUse, budget := map[uint64]struct{}{}, (capacity-min(capacity, t.getPinnedSize()))/2
	for _, root := range roots {
		if estimateCachedSize(root) > budget {
			break
		}
		budget -= estimateCachedSize(root)
		t.config.Fetcher.visitLocalManifest(root, func(ref *api.ChunkRef) { inUse[chunk.GetPrefix(ref.Hash)] = struct{}{} })
	}
	return inUse
}
