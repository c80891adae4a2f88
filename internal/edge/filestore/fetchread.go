package filestore

import (
	"fmt"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

var chunkBuffers = sync.Pool{New: func() any { return new(cache.Buffer) }}

// contentSource says for whom and how urgently chunks are fetched. One goroutine uses it at a time.
type contentSource struct {
	reader        cache.Reader
	demand        *demand
	hasDownloaded bool // it began a download that nobody else had begun
}

// newContentSource returns a contentSource that the caller ends with endContentSource.
func newContentSource(reader cache.Reader, getPriority packstore.PriorityFunc) *contentSource {
	return &contentSource{reader: reader, demand: newDemand(getPriority)}
}

// endContentSource cancels the downloads that only ended needs. It does not block.
func (f *fetcher) endContentSource(ended *contentSource) { f.endDemand(ended.demand) }

// readContent fills data from root at start, fetching all missing chunks together.
func (f *fetcher) readContent(data []byte, root *api.Content, start uint64, source *contentSource) error {
	end := start + uint64(len(data))
	copyChunk := func(offset uint64, ref *api.ChunkRef, chunkData []byte) error {
		if uint64(len(chunkData)) != ref.Length {
			return fmt.Errorf("%w: chunk %x has %d bytes, but its reference has %d", content.ErrCorrupt, ref.Hash, len(chunkData), ref.Length)
		}
		copy(data[max(offset, start)-start:], chunkData[max(offset, start)-offset:])
		return nil
	}
	buffer := chunkBuffers.Get().(*cache.Buffer)
	defer chunkBuffers.Put(buffer)
	var missing []*api.ChunkRef
	var missingOffsets []uint64
	err := f.walk(root, start, end, source, func(offset uint64, ref *api.ChunkRef) error {
		if chunk.IsHole(ref) {
			clear(data[max(offset, start)-start : min(offset+ref.Length, end)-start])
			return nil
		}
		if offset >= start && offset+ref.Length <= end && f.config.Cache.ReadInto(data[offset-start:][:ref.Length], ref, source.reader) {
			return nil
		}
		if chunkData := f.getLocal(ref, source.reader, buffer); chunkData != nil {
			return copyChunk(offset, ref, chunkData)
		}
		missing, missingOffsets = append(missing, ref), append(missingOffsets, offset)
		return nil
	})
	if err != nil || len(missing) == 0 {
		return err
	}
	return f.fetch(missing, source, func(index int, chunkData []byte) error {
		return copyChunk(missingOffsets[index], missing[index], chunkData)
	})
}
