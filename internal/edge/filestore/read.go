package filestore

import (
	"errors"
	"fmt"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

var chunkBuffers = sync.Pool{New: func() any { return new(cache.Buffer) }}

// contentSource says where, for whom and how urgently the bytes of extents are read.
type contentSource struct {
	base          *api.Content
	lineageID     string
	reader        cache.Reader
	demand        *demand
	hasDownloaded bool // the reader began a download that nobody else had begun
}

// retainExtents keeps the segments of extents until release is called.
func (s *Store) retainExtents(extents []extent) (release func()) {
	var ids []string
	for _, next := range extents {
		if next.segmentID != "" && (len(ids) == 0 || ids[len(ids)-1] != next.segmentID) {
			ids = append(ids, s.segments.Acquire(next.segmentID).ID())
		}
	}
	return func() {
		for _, id := range ids {
			s.segments.Release(id)
		}
	}
}

// readExtents reads consecutive extents into the start of data.
func (s *Store) readExtents(data []byte, extents []extent, source *contentSource) error {
	// One pass over the base, beneath the staged extents, reads each chunk once and fetches them together.
	var baseStart, baseEnd uint64
	for _, next := range extents {
		if next.isBase {
			if baseEnd == 0 {
				baseStart = next.start
			}
			baseEnd = next.end
		}
	}
	if baseEnd > 0 {
		if err := s.readContent(data[baseStart-extents[0].start:baseEnd-extents[0].start], source.base, baseStart, source); err != nil {
			return err
		}
	}
	for _, next := range extents {
		part := data[next.start-extents[0].start:][:next.getLength()]
		if next.isZero() {
			clear(part)
		} else if !next.isBase {
			if err := s.readStaged(part, next, source); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStaged reads from the hub what is damaged on both machines but was uploaded before.
func (s *Store) readStaged(data []byte, staged extent, source *contentSource) error {
	err := s.readSegment(data, staged)
	if errors.Is(err, content.ErrCorrupt) {
		if uploaded := s.checkpoints.get(source.lineageID); uploaded != nil &&
			staged.end <= uploaded.content.Size && uploaded.view.resolve(staged.start, staged.end) == staged {
			return s.readContent(data, uploaded.content, staged.start, source)
		}
	}
	return err
}

func (s *Store) readSegment(data []byte, staged extent) error {
	source := s.segments.Acquire(staged.segmentID)
	defer source.Release()
	return source.Read(data, staged.segmentOffset)
}

// readContent fills data from root at start, fetching all missing chunks together.
func (s *Store) readContent(data []byte, root *api.Content, start uint64, source *contentSource) error {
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
	err := s.fetcher.walk(root, start, end, source, func(offset uint64, ref *api.ChunkRef) error {
		if chunk.IsHole(ref) {
			clear(data[max(offset, start)-start : min(offset+ref.Length, end)-start])
			return nil
		}
		if offset >= start && offset+ref.Length <= end && s.cache.ReadInto(data[offset-start:][:ref.Length], ref, source.reader) {
			return nil
		}
		if chunkData := s.fetcher.getLocal(ref, source.reader, buffer); chunkData != nil {
			return copyChunk(offset, ref, chunkData)
		}
		missing, missingOffsets = append(missing, ref), append(missingOffsets, offset)
		return nil
	})
	if err != nil || len(missing) == 0 {
		return err
	}
	return s.fetcher.fetch(missing, source, func(index int, chunkData []byte) error {
		return copyChunk(missingOffsets[index], missing[index], chunkData)
	})
}
