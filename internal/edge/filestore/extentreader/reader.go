// Package extentreader reads the extents of a working copy from its segments and its base.
//
// Invariant: staged bytes are read from the hub only if a checkpoint has the same extent.
package extentreader

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/checkpoint"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/segment"
)

// Reader is safe for concurrent use.
type Reader struct {
	segments    *segment.Store
	fetcher     *fetch.Fetcher
	checkpoints *checkpoint.Table
}

// New returns a Reader without state of its own.
func New(segments *segment.Store, fetcher *fetch.Fetcher, checkpoints *checkpoint.Table) *Reader {
	return &Reader{segments: segments, fetcher: fetcher, checkpoints: checkpoints}
}

// RetainExtents keeps the segments of extents until release is called.
func (r *Reader) RetainExtents(extents []extent.Extent) (release func()) {
	var ids []string
	for _, next := range extents {
		if next.SegmentID != "" && (len(ids) == 0 || ids[len(ids)-1] != next.SegmentID) {
			ids = append(ids, r.segments.Acquire(next.SegmentID).ID())
		}
	}
	return func() {
		for _, id := range ids {
			r.segments.Release(id)
		}
	}
}

// ReadExtents reads consecutive extents of a file with base and lineageID into the start of data.
func (r *Reader) ReadExtents(data []byte, extents []extent.Extent, base *api.Content, lineageID string, consumer *fetch.Consumer) error {
	// One pass over the base, beneath the staged extents, reads each chunk once and fetches them together.
	var baseStart, baseEnd uint64
	for _, next := range extents {
		if next.IsBase {
			if baseEnd == 0 {
				baseStart = next.Start
			}
			baseEnd = next.End
		}
	}
	if baseEnd > 0 {
		if err := r.fetcher.ReadContent(data[baseStart-extents[0].Start:baseEnd-extents[0].Start], base, baseStart, consumer); err != nil {
			return err
		}
	}
	for _, next := range extents {
		part := data[next.Start-extents[0].Start:][:next.Length()]
		if next.IsZero() {
			clear(part)
		} else if !next.IsBase {
			if err := r.readStaged(part, next, lineageID, consumer); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStaged reads from the hub what is damaged on both machines but was uploaded before.
func (r *Reader) readStaged(data []byte, staged extent.Extent, lineageID string, consumer *fetch.Consumer) error {
	err := r.ReadSegment(data, staged)
	if errors.Is(err, content.ErrCorrupt) {
		if uploaded := r.checkpoints.Get(lineageID); uploaded != nil &&
			staged.End <= uploaded.Content.Size && uploaded.View.Resolve(staged.Start, staged.End) == staged {
			return r.fetcher.ReadContent(data, uploaded.Content, staged.Start, consumer)
		}
	}
	return err
}

// ReadSegment fills data from the start of staged, without turning to the hub.
func (r *Reader) ReadSegment(data []byte, staged extent.Extent) error {
	source := r.segments.Acquire(staged.SegmentID)
	defer source.Release()
	return source.Read(data, staged.SegmentOffset)
}
