package filestore

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/chunk"
	"leasefs/internal/edge/filestore/cache"
)

// contentKey identifies a manifest by the hashes in its root.
type contentKey = [sha256.Size]byte

func getContentKey(root *api.Content) contentKey {
	digest := sha256.New()
	for _, ref := range root.GetChunks() {
		digest.Write(ref.GetHash())
	}
	return contentKey(digest.Sum(nil))
}

// pinTable counts the open files and retained drafts of each base.
type pinTable struct {
	mutex sync.Mutex
	pins  map[contentKey]pin
}

type pin struct {
	root  *api.Content
	count int
}

func newPinTable() *pinTable { return &pinTable{pins: map[contentKey]pin{}} }

func (t *pinTable) add(root *api.Content, delta int) {
	if root.GetSize() == 0 {
		return
	}
	key := getContentKey(root)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := t.pins[key].count + delta; count > 0 {
		t.pins[key] = pin{root, count}
	} else {
		delete(t.pins, key)
	}
}

// listPinnedChunks returns the chunks of the bases in use, so that they stay readable during an outage.
// It takes the smallest bases that fit in half of the cache; the hub keeps the others.
func (s *Store) listPinnedChunks() map[uint64]struct{} {
	var roots []*api.Content
	s.pins.mutex.Lock()
	for _, next := range s.pins.pins {
		roots = append(roots, next.root)
	}
	s.pins.mutex.Unlock()
	slices.SortFunc(roots, func(a, b *api.Content) int { return cmp.Compare(a.Size, b.Size) })

	const overheadPerRoot = 512 // cache record headers dominate in tiny files
	pinned, budget := map[uint64]struct{}{}, s.estimateCacheCapacity()/2
	for _, root := range roots {
		if root.Size+overheadPerRoot > budget {
			break
		}
		budget -= root.Size + overheadPerRoot
		s.visitLocalManifest(root, func(ref *api.ChunkRef) { pinned[chunk.GetPrefix(ref.Hash)] = struct{}{} })
	}
	return pinned
}

// visitLocalManifest visits the index and data chunks of root, except those beneath an uncached index chunk.
func (s *Store) visitLocalManifest(root *api.Content, visit func(*api.ChunkRef)) {
	// An invalid manifest is reported to its reader.
	_ = chunk.Walk(root, 0, root.GetSize(), func(parent *api.Content, index int) (*api.Content, error) {
		visit(parent.Chunks[index])
		return s.fetcher.getLocalNode(parent.Chunks[index], cache.NoReader), nil
	}, func(_ uint64, ref *api.ChunkRef) error {
		if !chunk.IsHole(ref) {
			visit(ref)
		}
		return nil
	})
}
