package filestore

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/segment"
)

// extentReader is safe for concurrent use.
type extentReader struct {
	segments    *segment.Store
	fetcher     *fetcher
	checkpoints *checkpointTable
}

// newExtentReader returns an extentReader without state of its own.
func newExtentReader(segments *segment.Store, fetcher *fetcher, checkpoints *checkpointTable) *extentReader {
	return &extentReader{segments: segments, fetcher: fetcher, checkpoints: checkpoints}
}

// retainExtents keeps the segments of extents until release is called.
func (r *extentReader) retainExtents(extents []extent) (release func()) {
	var ids []string
	for _, next := range extents {
		if next.segmentID != "" && (len(ids) == 0 || ids[len(ids)-1] != next.segmentID) {
			ids = append(ids, r.segments.Acquire(next.segmentID).ID())
		}
	}
	return func() {
		for _, id := range ids {
			r.segments.Release(id)
		}
	}
}

// readExtents reads consecutive extents of a file with base and lineageID into the start of data.
func (r *extentReader) readExtents(data []byte, extents []extent, base *api.Content, lineageID string, source *contentSource) error {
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
		if err := r.fetcher.readContent(data[baseStart-extents[0].start:baseEnd-extents[0].start], base, baseStart, source); err != nil {
			return err
		}
	}
	for _, next := range extents {
		part := data[next.start-extents[0].start:][:next.getLength()]
		if next.isZero() {
			clear(part)
		} else if !next.isBase {
			if err := r.readStaged(part, next, lineageID, source); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStaged reads from the hub what is damaged on both machines but was uploaded before.
func (r *extentReader) readStaged(data []byte, staged extent, lineageID string, source *contentSource) error {
	err := r.readSegment(data, staged)
	if errors.Is(err, content.ErrCorrupt) {
		if uploaded := r.checkpoints.get(lineageID); uploaded != nil &&
			staged.end <= uploaded.content.Size && uploaded.view.resolve(staged.start, staged.end) == staged {
			return r.fetcher.readContent(data, uploaded.content, staged.start, source)
		}
	}
	return err
}

// readSegment fills data from the start of staged, without turning to the hub.
func (r *extentReader) readSegment(data []byte, staged extent) error {
	source := r.segments.Acquire(staged.segmentID)
	defer source.Release()
	return source.Read(data, staged.segmentOffset)
}
