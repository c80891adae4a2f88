package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/cpugate"
	"leasefs/internal/hub/admission"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/objectstore"
)

// PackKeyPrefix starts the object key of every pack.
const PackKeyPrefix = "packs/"

const (
	chunkCacheBytes = 128 << 20
	indexCacheBytes = 32 << 20
	indexEntryBytes = 96
	// maxGapBytes is the unrequested span that is cheaper to read than a second request to the store.
	maxGapBytes = 256 << 10
	// streamConcurrency bounds the parallel store reads and delta computations of one stream.
	streamConcurrency = 8
	// baseGroupCount chunks load their bases together, which bounds those bases at 16 MiB.
	baseGroupCount = 16
	// usualIndexBytes are one encrypted block. They hold the index of a full pack, unless its files are small.
	usualIndexBytes = 16 << 10
	// maxPrefixBytes of chunks may be read together with a pack's index.
	maxPrefixBytes = 2 << 20
)

var (
	errMissingChunk = errors.New("chunk is missing or corrupt")
	packIDPattern   = regexp.MustCompile(`^[0-9a-z]{26}$`)
)

// GetPackKey returns the object key of a valid pack ID.
func GetPackKey(packID string) string { return PackKeyPrefix + packID[:2] + "/" + packID }

func validatePackID(packID string) error {
	if !packIDPattern.MatchString(packID) {
		return fmt.Errorf("%w: pack_id %.40q does not match %s", errInvalidRequest, packID, packIDPattern)
	}
	return nil
}

// decodeChunkList returns chunks whose Data is within message.
func decodeChunkList(message []byte) (chunks []*api.EncodedChunk, err error) {
	for len(message) > 0 {
		if len(chunks) > chunk.MaxPackChunkCount {
			return nil, fmt.Errorf("%w: pack has more than %d chunks", errInvalidRequest, chunk.MaxPackChunkCount)
		}
		var encoded *api.EncodedChunk
		if encoded, message, err = wire.ConsumeChunk(message); err != nil {
			return nil, fmt.Errorf("%w: decode chunk list: %w", errInvalidRequest, err)
		} else if encoded != nil {
			chunks = append(chunks, encoded)
		}
	}
	return chunks, nil
}

// cloneChunk copies a chunk without bases. arena may be nil.
func cloneChunk(encoded *api.EncodedChunk, arena *bufferpool.Arena) *api.EncodedChunk {
	return &api.EncodedChunk{Hash: encoded.Hash, Length: encoded.Length, Encoding: encoded.Encoding, Data: arena.Clone(encoded.Data)}
}

type chunkKey struct {
	packID string
	hash   chunk.Hash
}

type packIndex map[chunk.Hash]chunk.PackEntry

// packRepository reads and writes chunks in the object store. Cached chunks are verified and durable.
// A cached index may be stale, because another node can rewrite a pack. The cache shares no buffer with a request.
type packRepository struct {
	store          objectstore.Store
	chunks         *cache[chunkKey, *api.EncodedChunk]
	indexes        *cache[string, packIndex]
	backgroundGate *cpugate.Gate
}

func newPackRepository(store objectstore.Store) *packRepository {
	return &packRepository{
		store: store, backgroundGate: cpugate.New(),
		chunks: newCache[chunkKey](chunkCacheBytes, func(encoded *api.EncodedChunk) int { return cap(encoded.Data) },
			func(encoded *api.EncodedChunk) { bufferpool.Put(encoded.Data) }),
		indexes: newCache[string](indexCacheBytes, func(index packIndex) int { return len(index) * indexEntryBytes }, func(packIndex) {}),
	}
}

// deferChunk precedes the work on one chunk. On a saturated node, the requests that users wait for then go first.
func (r *packRepository) deferChunk(ctx context.Context) error {
	if origin, isStream := ctx.Value(callerKey{}).(*caller); isStream && origin.isBackground.Load() {
		return r.backgroundGate.Wait(ctx)
	}
	return nil
}

// put verifies chunks, replaces its deltas with whole chunks, and stores the pack.
func (r *packRepository) put(ctx context.Context, packID string, chunks []*api.EncodedChunk, memory *admission.Reservation) error {
	totalLength, deltaLength := 0, 0
	for _, encoded := range chunks {
		totalLength += int(encoded.Length)
		if encoded.Encoding == api.ChunkEncoding_CHUNK_ENCODING_DELTA {
			deltaLength += int(encoded.Length)
		}
	}
	if len(chunks) == 0 || len(chunks) > chunk.MaxPackChunkCount || totalLength > chunk.MaxPackSize {
		return fmt.Errorf("%w: pack has %d chunks and %d bytes; the limits are %d and %d",
			errInvalidRequest, len(chunks), totalLength, chunk.MaxPackChunkCount, chunk.MaxPackSize)
	}
	if err := memory.Grow(deltaLength); err != nil {
		return err
	}
	getBases := func(index int) []*api.ChunkRef { return chunks[index].Bases }
	err := r.runWithBases(ctx, len(chunks), getBases, func(ctx context.Context, index int) (err error) {
		chunks[index], err = r.verifyChunk(ctx, chunks[index])
		return err
	})
	if err != nil {
		return err
	}
	pack, err := chunk.EncodePack(chunks)
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	defer bufferpool.Put(pack)
	err = r.store.Create(ctx, GetPackKey(packID), pack)
	if errors.Is(err, objectstore.ErrExists) {
		err = r.replacePack(ctx, packID, pack, chunks)
	}
	if err != nil {
		return fmt.Errorf("store pack %s: %w", packID, err)
	}
	for _, encoded := range chunks {
		r.chunks.put(chunkKey{packID, chunk.Hash(encoded.Hash)}, cloneChunk(encoded, nil))
	}
	return nil
}

// verifyChunk returns the form of an uploaded chunk that is stored.
func (r *packRepository) verifyChunk(ctx context.Context, encoded *api.EncodedChunk) (*api.EncodedChunk, error) {
	isDelta := encoded.Encoding == api.ChunkEncoding_CHUNK_ENCODING_DELTA
	if !isDelta && len(encoded.Bases) > 0 {
		return nil, fmt.Errorf("%w: chunk %x has bases and encoding %s", errInvalidRequest, encoded.Hash, encoded.Encoding)
	}
	if !isDelta {
		if err := chunk.Verify(encoded); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalidRequest, err)
		}
		return encoded, nil
	}
	baseData, err := r.loadBases(ctx, encoded.Bases)
	if err != nil {
		return nil, err
	}
	data, err := chunk.Decode(encoded, baseData)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	defer bufferpool.Put(data)
	return chunk.Encode(chunk.Hash(encoded.Hash), data), nil
}

// replacePack handles a repeated upload. It repairs a corrupt pack, and refuses to drop a stored chunk.
func (r *packRepository) replacePack(ctx context.Context, packID string, pack []byte, chunks []*api.EncodedChunk) error {
	stored, err := r.store.Get(ctx, GetPackKey(packID), 0, int64(max(len(pack)+1, chunk.MaxPackIndexSize)))
	if err != nil && !errors.Is(err, chunk.ErrCorrupt) || bytes.Equal(stored, pack) {
		return err
	}
	entries, _ := chunk.DecodePackIndex(stored) // a corrupt index locates no chunk
	for _, entry := range entries {
		if !slices.ContainsFunc(chunks, func(encoded *api.EncodedChunk) bool { return bytes.Equal(encoded.Hash, entry.Hash[:]) }) {
			return fmt.Errorf("%w: pack_id is in use by a pack with chunk %x", errInvalidRequest, entry.Hash)
		}
	}
	return r.store.Put(ctx, GetPackKey(packID), pack)
}

// read returns an encoded ChunkList with the chunk of each request, as a delta if the request's bases are available.
func (r *packRepository) read(ctx context.Context, requests []*api.ChunkRequest, memory *admission.Reservation) ([]byte, error) {
	refs := make([]*api.ChunkRef, len(requests))
	maxBytes := 0
	for index, request := range requests {
		refs[index] = request.Chunk
		maxBytes += int(min(request.Chunk.GetLength(), chunk.MaxSize))
	}
	if len(refs) == 0 || len(refs) > chunk.MaxPackChunkCount || maxBytes > chunk.MaxPackSize {
		return nil, fmt.Errorf("%w: read of %d chunks and %d bytes; the limits are %d and %d",
			errInvalidRequest, len(refs), maxBytes, chunk.MaxPackChunkCount, chunk.MaxPackSize)
	}
	if err := memory.Grow(maxBytes); err != nil {
		return nil, err
	}
	var arena bufferpool.Arena
	defer arena.Release()
	chunks, err := r.loadChunks(ctx, refs, &arena)
	if err != nil {
		return nil, err
	}
	// The lengths in the references are the caller's claim, and an index chunk's is not its own.
	loadedBytes := 0
	for _, encoded := range chunks {
		loadedBytes += len(encoded.Data)
	}
	if loadedBytes > chunk.MaxPackSize {
		return nil, fmt.Errorf("%w: read of %d bytes exceeds %d", errInvalidRequest, loadedBytes, chunk.MaxPackSize)
	}
	if err := memory.Grow(max(0, loadedBytes-maxBytes)); err != nil {
		return nil, err
	}
	getBases := func(index int) []*api.ChunkRef { return requests[index].Bases }
	err = r.runWithBases(ctx, len(chunks), getBases, func(ctx context.Context, index int) error {
		bases := getBases(index)
		baseData, err := r.loadBases(ctx, bases)
		if len(bases) == 0 || errors.Is(err, errMissingChunk) {
			return nil
		} else if err != nil {
			return err
		}
		data, err := chunk.Decode(chunks[index], nil)
		if err == nil {
			chunks[index] = chunk.EncodeDelta(chunk.Hash(chunks[index].Hash), data, bases, baseData)
		}
		bufferpool.Put(data)
		return err
	})
	if err != nil {
		return nil, err
	}
	return wire.MarshalChunks(chunks)
}

// runWithBases is runParallel for work that loads bases. The bases of neighboring chunks are mostly neighbors in
// one pack, so it first caches those of each group with few requests to the store.
func (r *packRepository) runWithBases(ctx context.Context, count int, getBases func(index int) []*api.ChunkRef, work func(ctx context.Context, index int) error) error {
	return runParallel(ctx, (count+baseGroupCount-1)/baseGroupCount, func(ctx context.Context, groupIndex int) error {
		start := groupIndex * baseGroupCount
		groupCount := min(baseGroupCount, count-start)
		var bases []*api.ChunkRef
		for offset := range groupCount {
			if refs := getBases(start + offset); len(refs) <= chunk.MaxBaseCount {
				bases = append(bases, refs...)
			}
		}
		var arena bufferpool.Arena
		_, err := r.loadChunks(ctx, bases, &arena)
		if arena.Release(); err != nil && !errors.Is(err, errMissingChunk) {
			return err
		}
		return runParallel(ctx, groupCount, func(ctx context.Context, offset int) error {
			if err := r.deferChunk(ctx); err != nil {
				return err
			}
			return work(ctx, start+offset)
		})
	})
}

func (r *packRepository) loadBases(ctx context.Context, bases []*api.ChunkRef) ([][]byte, error) {
	if len(bases) > chunk.MaxBaseCount {
		return nil, fmt.Errorf("%w: %d bases exceed %d", errInvalidRequest, len(bases), chunk.MaxBaseCount)
	}
	var arena bufferpool.Arena
	defer arena.Release()
	chunks, err := r.loadChunks(ctx, bases, &arena)
	baseData := make([][]byte, len(chunks))
	for index := 0; index < len(chunks) && err == nil; index++ {
		baseData[index], err = chunk.Decode(chunks[index], nil)
	}
	return baseData, err
}

// loadChunks returns the verified chunk of each reference, with its Data in arena.
func (r *packRepository) loadChunks(ctx context.Context, refs []*api.ChunkRef, arena *bufferpool.Arena) ([]*api.EncodedChunk, error) {
	chunks := make([]*api.EncodedChunk, len(refs))
	copies := map[chunkKey]*api.EncodedChunk{} // a request may name one chunk many times
	var packIDs []string
	missingIndexes := map[string][]int{}
	for index, ref := range refs {
		if err := validatePackID(ref.GetPackId()); err != nil {
			return nil, err
		}
		if len(ref.Hash) != len(chunk.Hash{}) {
			return nil, fmt.Errorf("%w: chunk hash has %d bytes", errInvalidRequest, len(ref.Hash))
		}
		key := chunkKey{ref.PackId, chunk.Hash(ref.Hash)}
		if copies[key] == nil {
			r.chunks.read(key, func(cached *api.EncodedChunk) { copies[key] = cloneChunk(cached, arena) })
		}
		if chunks[index] = copies[key]; chunks[index] == nil {
			if missingIndexes[ref.PackId] == nil {
				packIDs = append(packIDs, ref.PackId)
			}
			missingIndexes[ref.PackId] = append(missingIndexes[ref.PackId], index)
		}
	}
	return chunks, runParallel(ctx, len(packIDs), func(ctx context.Context, packNumber int) error {
		packID := packIDs[packNumber]
		var hashes []chunk.Hash
		maxBytes := 0
		for _, index := range missingIndexes[packID] {
			hashes = append(hashes, chunk.Hash(refs[index].Hash))
			maxBytes += int(min(refs[index].Length, chunk.MaxSize))
		}
		loaded, err := r.readPack(ctx, packID, hashes, min(maxBytes, maxPrefixBytes), arena)
		if errors.Is(err, chunk.ErrCorrupt) {
			// The pack may have been rewritten since its index was read.
			r.indexes.remove(packID)
			loaded, err = r.readPack(ctx, packID, hashes, 0, arena)
		}
		if errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) {
			return fmt.Errorf("%w: pack %s: %w", errMissingChunk, packID, err)
		}
		for _, index := range missingIndexes[packID] {
			chunks[index] = loaded[chunk.Hash(refs[index].Hash)]
		}
		return err
	})
}

// readPack reads chunks of one pack, with one ranged read for each run of nearby chunks. If it needs the
// index, it reads prefixBytes more, because a file is mostly read from the start of a pack.
func (r *packRepository) readPack(
	ctx context.Context, packID string, hashes []chunk.Hash, prefixBytes int, arena *bufferpool.Arena,
) (map[chunk.Hash]*api.EncodedChunk, error) {
	index, prefix, err := r.loadIndex(ctx, packID, prefixBytes)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(prefix)
	var entries []chunk.PackEntry
	for _, hash := range hashes {
		entry, isPresent := index[hash]
		if !isPresent {
			return nil, fmt.Errorf("%w: the index has no chunk %x", chunk.ErrCorrupt, hash)
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b chunk.PackEntry) int { return cmp.Compare(a.Offset, b.Offset) })
	entries = slices.Compact(entries)
	loaded := map[chunk.Hash]*api.EncodedChunk{}
	for len(entries) > 0 {
		start, end, runLength := entries[0].Offset, entries[0].Offset, 0
		for ; runLength < len(entries) && entries[runLength].Offset <= end+maxGapBytes; runLength++ {
			end = entries[runLength].Offset + entries[runLength].StoredLength
		}
		data, isInPrefix := prefix[min(int(start), len(prefix)):], int(end) <= len(prefix)
		if !isInPrefix {
			if data, err = r.store.Get(ctx, GetPackKey(packID), int64(start), int64(max(1, end-start))); err != nil {
				return nil, err
			}
		}
		if len(data) < int(end-start) {
			return nil, fmt.Errorf("%w: the pack ends before offset %d", chunk.ErrCorrupt, end)
		}
		for _, entry := range entries[:runLength] {
			encoded := entry.NewChunk(arena.Clone(data[entry.Offset-start:][:entry.StoredLength]))
			if err := chunk.Verify(encoded); err != nil {
				return nil, err
			}
			loaded[entry.Hash] = encoded
			r.chunks.put(chunkKey{packID, entry.Hash}, cloneChunk(encoded, nil))
		}
		if entries = entries[runLength:]; !isInPrefix {
			bufferpool.Put(data)
		}
	}
	return loaded, nil
}

// loadIndex also returns the start of the pack, unless the index was cached.
func (r *packRepository) loadIndex(ctx context.Context, packID string, prefixBytes int) (index packIndex, prefix []byte, err error) {
	if r.indexes.read(packID, func(cached packIndex) { index = cached }); index != nil {
		return index, nil, nil
	}
	// Most batches of a long file start inside a pack, so the prefix nearly doubles the bytes read from the store.
	if origin, isStream := ctx.Value(callerKey{}).(*caller); isStream && (origin.skipsPrefix || origin.isBackground.Load()) {
		prefixBytes = 0
	}
	entries, prefix, err := ReadPackIndex(ctx, r.store, packID, prefixBytes)
	if err != nil {
		return nil, nil, err
	}
	index = make(packIndex, len(entries))
	for _, entry := range entries {
		index[entry.Hash] = entry
	}
	r.indexes.put(packID, index)
	return index, prefix, nil
}

// ReadPackIndex returns the index of a pack, and the start of the pack with about chunkBytes after the index.
func ReadPackIndex(ctx context.Context, store objectstore.Store, packID string, chunkBytes int) (entries []chunk.PackEntry, prefix []byte, err error) {
	length := usualIndexBytes + chunkBytes
	if prefix, err = store.Get(ctx, GetPackKey(packID), 0, int64(length)); err == nil && len(prefix) == length && chunk.MeasurePackIndex(prefix) > length {
		prefix, err = store.Get(ctx, GetPackKey(packID), 0, int64(chunk.MaxPackIndexSize+chunkBytes))
	}
	if err == nil {
		entries, err = chunk.DecodePackIndex(prefix)
	}
	return entries, prefix, err
}

// runParallel calls work for each index below count, and returns the first error.
func runParallel(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(streamConcurrency)
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, index)
		})
	}
	return group.Wait()
}
