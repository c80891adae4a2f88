package warmer

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/fetch"
)

const maxCacheReadSize = fetch.MaxBatchSize + chunk.MaxSize

// Serve answers the partner's requests for the cache, and passes all others to the segments.
func (w *Warmer) Serve(request *api.SegmentRequest) (*api.SegmentResponse, error) {
	if read := request.GetCacheRead(); read != nil {
		return w.serveCacheRead(read)
	}
	if list := request.GetCacheList(); list != nil {
		response := &api.SegmentResponse{}
		response.Prefixes, response.NextSlab = w.config.Cache.ListSlab(list.FirstSlab)
		return response, nil
	}
	if root := request.GetWarm(); root != nil {
		enqueue(w.copyQueue, root)
	}
	return w.config.Segments.Serve(request)
}

// serveCacheRead answers the leading requests whose chunks fit in one response.
func (w *Warmer) serveCacheRead(read *api.CacheRead) (*api.SegmentResponse, error) {
	count := len(read.Chunks) + len(read.Prefixes)
	if count > fetch.MaxBatchChunkCount || slices.ContainsFunc(read.Chunks, func(ref *api.ChunkRef) bool { return len(ref.GetHash()) != sha256.Size }) {
		return nil, fmt.Errorf("cache read of %d chunks exceeds the limit of %d or has an invalid hash", count, fetch.MaxBatchChunkCount)
	}
	response := &api.SegmentResponse{}
	for index, size := 0, 0; index < count && size <= maxCacheReadSize; index++ {
		var data []byte
		if index < len(read.Chunks) {
			data = w.config.Fetcher.GetLocal(read.Chunks[index], cache.NoReader, nil)
		} else {
			var ref *api.ChunkRef
			ref, data = w.config.Cache.Get(read.Prefixes[index-len(read.Chunks)], cache.NoReader, nil)
			response.Refs = append(response.Refs, cmp.Or(ref, &api.ChunkRef{}))
		}
		response.Chunks, size = append(response.Chunks, data), size+len(data)
	}
	return response, nil
}
