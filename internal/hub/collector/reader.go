package collector

import (
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/hub/blob"
	"leasefs/internal/storage/objectstore"
)

const maxCachedIndexes = 1024 // at most 48 KiB each

// chunkKey identifies a stored chunk.
type chunkKey struct {
	packID string
	hash   string
}

func getChunkKey(ref *api.ChunkRef) chunkKey { return chunkKey{ref.PackId, string(ref.Hash)} }

func isMissing(err error) bool {
	return errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrInvalidArgument)
}

// packReader reads pack indexes and manifest nodes. Unlike the blob service it caches no chunks, and it lives
// for one generation, so it never reports a chunk that an earlier generation has collected.
type packReader struct {
	store   objectstore.Store
	indexes *lru.Cache[string, []chunk.PackEntry]
}

func newPackReader(store objectstore.Store) *packReader {
	indexes, _ := lru.New[string, []chunk.PackEntry](maxCachedIndexes) // fails only for a size below one
	return &packReader{store: store, indexes: indexes}
}

func (r *packReader) loadIndex(ctx context.Context, packID string) ([]chunk.PackEntry, error) {
	if entries, isCached := r.indexes.Get(packID); isCached {
		return entries, nil
	}
	if len(packID) < 2 {
		return nil, fmt.Errorf("%w: pack ID %q", chunk.ErrCorrupt, packID)
	}
	entries, _, err := blob.ReadPackIndex(ctx, r.store, packID, 0)
	if err != nil {
		return nil, fmt.Errorf("read pack %s: %w", packID, err)
	}
	r.indexes.Add(packID, entries)
	return entries, nil
}

func (r *packReader) findEntry(ctx context.Context, ref *api.ChunkRef) (chunk.PackEntry, error) {
	entries, err := r.loadIndex(ctx, ref.PackId)
	if err != nil {
		return chunk.PackEntry{}, err
	}
	for index := range entries {
		if string(entries[index].Hash[:]) == string(ref.Hash) {
			return entries[index], nil
		}
	}
	return chunk.PackEntry{}, fmt.Errorf("%w: pack %s has no chunk %x", chunk.ErrCorrupt, ref.PackId, ref.Hash)
}

// loadChunk returns the verified bytes of ref.
func (r *packReader) loadChunk(ctx context.Context, ref *api.ChunkRef) ([]byte, error) {
	data, err := r.readChunk(ctx, ref)
	if errors.Is(err, chunk.ErrCorrupt) {
		// The pack may have been compacted since its index was read.
		r.indexes.Remove(ref.PackId)
		return r.readChunk(ctx, ref)
	}
	return data, err
}

// loadNode returns the child that ref locates in a node of parentDepth.
func (r *packReader) loadNode(ctx context.Context, ref *api.ChunkRef, parentDepth uint32) (*api.Content, error) {
	data, err := r.loadChunk(ctx, ref)
	if err != nil {
		return nil, err
	}
	node, err := chunk.DecodeNode(data)
	if err == nil && node.Depth != parentDepth-1 {
		err = fmt.Errorf("%w: index chunk %x has depth %d, expected %d", chunk.ErrCorrupt, ref.Hash, node.Depth, parentDepth-1)
	}
	return node, err
}

func (r *packReader) readChunk(ctx context.Context, ref *api.ChunkRef) ([]byte, error) {
	entry, err := r.findEntry(ctx, ref)
	if err != nil {
		return nil, err
	}
	stored, err := r.store.Get(ctx, blob.GetPackKey(ref.PackId), int64(entry.Offset), int64(max(entry.StoredLength, 1)))
	if err != nil {
		return nil, fmt.Errorf("read pack %s: %w", ref.PackId, err)
	}
	return chunk.Decode(entry.NewChunk(stored), nil)
}

// forEach calls work concurrently for each of items, and returns the first error.
func forEach[T any](ctx context.Context, items []T, work func(ctx context.Context, index int, item T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(storeConcurrency)
	for index, item := range items {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			return work(groupCtx, index, item)
		})
	}
	return group.Wait()
}
