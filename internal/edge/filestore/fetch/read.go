package fetch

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

// Consumer says for whom and how urgently chunks are fetched. One goroutine uses it at a time.
type Consumer struct {
	reader        cache.Reader
	demand        *demand
	hasDownloaded bool // it began a download that nobody else had begun
}

// NewConsumer returns a Consumer that the caller ends with EndConsumer.
func NewConsumer(reader cache.Reader, getPriority packstore.PriorityFunc) *Consumer {
	return &Consumer{reader: reader, demand: newDemand(getPriority)}
}

// EndConsumer cancels the downloads that only ended needs. It does not block.
func (f *Fetcher) EndConsumer(ended *Consumer) { f.endDemand(ended.demand) }

// CountReads returns the bytes of ReadContent, and those of them that were not in this machine's cache yet.
func (f *Fetcher) CountReads() (readBytes, missedBytes uint64) {
	return f.readBytes.Load(), f.missedBytes.Load()
}

// ReadContent fills data from root at start, fetching all missing chunks together.
func (f *Fetcher) ReadContent(data []byte, root *api.Content, start uint64, consumer *Consumer) error {
	end := start + uint64(len(data))
	copyPart := func(offset uint64, ref *api.ChunkRef, chunkData []byte) error {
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
	var missedBytes uint64
	err := f.Walk(root, start, end, consumer, func(offset uint64, ref *api.ChunkRef) error {
		if chunk.IsHole(ref) {
			clear(data[max(offset, start)-start : min(offset+ref.Length, end)-start])
			return nil
		}
		if offset >= start && offset+ref.Length <= end && f.config.Cache.ReadInto(data[offset-start:][:ref.Length], ref, consumer.reader) {
			return nil
		}
		if chunkData := f.GetLocal(ref, consumer.reader, buffer); chunkData != nil {
			return copyPart(offset, ref, chunkData)
		}
		missedBytes += min(offset+ref.Length, end) - max(offset, start)
		missing, missingOffsets = append(missing, ref), append(missingOffsets, offset)
		return nil
	})
	if f.readBytes.Add(uint64(len(data))); err != nil || len(missing) == 0 {
		return err
	}
	f.missedBytes.Add(missedBytes)
	return f.fetch(missing, consumer, func(index int, chunkData []byte) error {
		return copyPart(missingOffsets[index], missing[index], chunkData)
	})
}
