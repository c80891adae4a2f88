package filestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/randomid"
	"leasefs/internal/edge/filestore/segment"
)

// segmentUse is a file's reference to one segment.
type segmentUse struct {
	segment   *segment.Segment
	end       uint64 // the file needs nothing beyond
	liveBytes uint64 // in the file's extents; unknown until they are loaded
}

// file implements content.File. Lock order: writeMutex, mutex, that of readAhead.
type file struct {
	store     *Store
	readAhead *fetch.ReadAhead

	writeMutex sync.Mutex // serializes writes, compaction and the loading of the extent log

	mutex         sync.Mutex  // never held across I/O
	view          extent.View // Extents is nil until the extent log is loaded
	log           extent.Log
	recent        *extent.Map // the extents put since log.newest; nil without a log
	uses          map[string]*segmentUse
	active        *segment.Segment // a reference to the segment for appends, or nil
	lineageID     string
	truncateCount uint64
	isClosed      bool
	earlyUpload   earlyUploadState
}

// Open implements content.Store.
func (s *Store) Open(draft *api.Draft) content.File {
	f := &file{
		store: s, readAhead: s.fetcher.NewReadAhead(),
		view: extent.View{Size: draft.GetSize(), Base: draft.GetBase()},
		uses: map[string]*segmentUse{}, lineageID: draft.GetLineageId(),
	}
	s.retention.CountUse(f.view.Base, 1)
	for _, ref := range draft.GetSegments() {
		f.addUseLocked(ref.Id, ref.BlockCount*segment.PayloadSize)
	}
	inline := extent.NewMap()
	inline.PutEncoded(draft.GetExtents())
	if f.log.Newest = draft.GetExtentLog(); f.log.Newest != nil {
		f.recent = inline
	} else {
		f.installExtentsLocked(inline)
	}
	return f
}

func (f *file) addUseLocked(id string, end uint64) *segmentUse {
	use := f.uses[id]
	if use == nil {
		use = &segmentUse{segment: f.store.segments.Acquire(id)}
		f.uses[id] = use
	}
	use.end = max(use.end, end)
	return use
}

func (f *file) dropUseIfDeadLocked(id string) {
	if use := f.uses[id]; use != nil && use.liveBytes == 0 && !f.log.SegmentIDs[id] {
		delete(f.uses, id)
		use.segment.Release()
	}
}

func (f *file) countLiveBytesLocked(added extent.Extent) {
	if added.SegmentID != "" {
		f.addUseLocked(added.SegmentID, added.SegmentOffset+added.Length()).liveBytes += added.Length()
	}
}

func (f *file) installExtentsLocked(extents *extent.Map) {
	f.view.Extents = extents
	extents.VisitAll(f.countLiveBytesLocked)
	for id := range f.uses {
		f.dropUseIfDeadLocked(id)
	}
}

// lockLoaded acquires mutex on an open file whose extents are loaded. It requires writeMutex if
// holdsWriteMutex is set. After an error, mutex is not held.
func (f *file) lockLoaded(holdsWriteMutex bool) error {
	f.mutex.Lock()
	if f.isClosed {
		f.mutex.Unlock()
		return fs.ErrClosed
	}
	if f.view.Extents != nil {
		return nil
	}
	newest := f.log.Newest
	f.mutex.Unlock()
	if !holdsWriteMutex {
		f.writeMutex.Lock()
		defer f.writeMutex.Unlock()
		return f.lockLoaded(true)
	}
	extents, log, err := extent.ReadLog(newest, f.store.reader.ReadSegment)
	f.mutex.Lock()
	if f.view.Extents == nil && err == nil { // neither truncated to nothing nor closed in the meantime
		f.recent.VisitAll(func(next extent.Extent) { extents.Put(next, nil) })
		f.log = log
		f.installExtentsLocked(extents)
	}
	isLoaded := f.view.Extents != nil
	f.mutex.Unlock()
	if !isLoaded {
		return err
	}
	return f.lockLoaded(true)
}

func (f *file) putLocked(added extent.Extent) {
	if f.recent != nil {
		f.recent.Put(added, nil)
	}
	if f.view.Extents == nil {
		return
	}
	f.countLiveBytesLocked(added)
	f.view.Extents.Put(added, func(replaced extent.Extent) {
		if replaced.SegmentID != "" {
			f.uses[replaced.SegmentID].liveBytes -= replaced.Length()
			f.dropUseIfDeadLocked(replaced.SegmentID)
		}
	})
	if f.recent != nil && f.log.ExtentCount+f.recent.Count() > 2*f.view.Extents.Count()+extent.MaxInlineCount {
		f.dropLogLocked()
	}
}

// dropLogLocked makes the next snapshot record all extents, which must be loaded.
func (f *file) dropLogLocked() {
	segmentIDs := f.log.SegmentIDs
	f.log, f.recent = extent.Log{}, nil
	for id := range segmentIDs {
		f.dropUseIfDeadLocked(id)
	}
}

// ReadAt implements content.File.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at negative offset %d", offset)
	}
	if err := f.lockLoaded(false); err != nil {
		return 0, err
	}
	start := min(uint64(offset), f.view.Size)
	end := min(start+uint64(len(data)), f.view.Size)
	extents, lineageID := f.view.ResolveRange(start, end), f.lineageID
	defer f.store.reader.RetainExtents(extents)()
	var base *api.Content
	if slices.ContainsFunc(extents, func(next extent.Extent) bool { return next.IsBase }) {
		base = f.view.Base
	}
	read := f.readAhead.BeginRead(base, start, end)
	defer f.readAhead.EndRead(read)
	f.mutex.Unlock()

	if err := f.store.reader.ReadExtents(data, extents, base, lineageID, read.Consumer()); err != nil {
		return 0, fmt.Errorf("read %d bytes at offset %d: %w", end-start, start, err)
	}
	if end-start < uint64(len(data)) {
		return int(end - start), io.EOF
	}
	return len(data), nil
}

// WriteAt implements content.File.
func (f *file) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	if offset < 0 || offset > math.MaxInt64-int64(len(data)) {
		return 0, fmt.Errorf("write of %d bytes at offset %d is out of range", len(data), offset)
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for part := range slices.Chunk(data, segment.MaxAppendSize) {
		if err := f.writePart(part, uint64(offset)+uint64(writtenCount)); err != nil {
			return writtenCount, fmt.Errorf("write %d bytes at offset %d: %w", len(data), offset, err)
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}

func (f *file) writePart(data []byte, offset uint64) error {
	f.waitForBacklog()
	f.compactIfDue()
	return f.stage(data, func(segmentID string, segmentOffset uint64) {
		end := offset + uint64(len(data))
		f.putLocked(extent.Extent{Start: offset, End: end, SegmentID: segmentID, SegmentOffset: segmentOffset})
		f.view.Size = max(f.view.Size, end)
		if f.lineageID == "" {
			f.lineageID = randomid.Generate()
		}
		f.advanceEarlyUploadLocked(offset, end)
	})
}

// stage appends data to the active segment and then calls record under mutex. It requires writeMutex.
func (f *file) stage(data []byte, record func(segmentID string, segmentOffset uint64)) error {
	if err := f.lockLoaded(true); err != nil {
		return err
	}
	target := f.getActiveLocked()
	target.Retain()
	defer target.Release()
	f.mutex.Unlock()

	// Flushing first keeps memory bounded while the disk fails.
	if err := errors.Join(f.store.reserveSpace(uint64(len(data))), target.FlushIfLarge()); err != nil {
		return err
	}
	segmentOffset := target.Append(data)
	if err := target.FlushIfLarge(); err != nil {
		return err
	}
	if err := f.lockLoaded(true); err != nil {
		return err
	}
	defer f.mutex.Unlock()
	record(target.ID(), segmentOffset)
	return nil
}

// getActiveLocked prefers a segment of the opened draft, so that reopening a file does not add segments.
func (f *file) getActiveLocked() *segment.Segment {
	if f.active != nil && f.hasRoomLocked(f.active) {
		return f.active
	}
	f.releaseActiveLocked()
	for _, use := range f.uses {
		if f.hasRoomLocked(use.segment) {
			f.active = use.segment
			f.active.Retain()
			return f.active
		}
	}
	f.active = f.store.segments.Create(randomid.Generate())
	return f.active
}

func (f *file) releaseActiveLocked() {
	if f.active != nil {
		f.active.Release()
		f.active = nil
	}
}

// Truncate implements content.File.
func (f *file) Truncate(size uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	size = min(size, math.MaxInt64)
	switch {
	case f.isClosed:
		return
	case size == 0:
		f.clearLocked()
	case size < f.view.Size:
		f.truncateCount++
		f.putLocked(extent.Extent{Start: size, End: f.view.Size})
	}
	f.view.Size = size
}

// ZeroRange implements content.File.
func (f *file) ZeroRange(start, end uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if end = min(end, f.view.Size); start < end && !f.isClosed {
		f.truncateCount++
		f.putLocked(extent.Extent{Start: start, End: end})
	}
}

func (f *file) clearLocked() {
	f.truncateCount++
	f.readAhead.Stop()
	f.releaseActiveLocked()
	for _, use := range f.uses {
		use.segment.Release()
	}
	clear(f.uses)
	f.store.retention.CountUse(f.view.Base, -1)
	f.view, f.log, f.recent = extent.View{Extents: extent.NewMap()}, extent.Log{}, nil
}

// Size implements content.File.
func (f *file) Size() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.view.Size
}

// Snapshot implements content.File.
func (f *file) Snapshot() *api.Draft {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		panic("snapshot of a closed file") // an empty draft in its place would lose data
	}
	inline := f.view.Extents
	if f.recent != nil {
		inline = f.recent
	}
	if inline.Count() > extent.MaxInlineCount && f.view.Extents != nil {
		f.appendToLogLocked(inline)
		inline = f.recent
	}
	draft := &api.Draft{Size: f.view.Size, Base: f.view.Base, ExtentLog: f.log.Newest}
	inline.VisitAll(func(next extent.Extent) { draft.Extents = append(draft.Extents, next.Encode()) })
	for _, id := range slices.Sorted(maps.Keys(f.uses)) {
		draft.Segments = append(draft.Segments, f.uses[id].segment.Seal(f.uses[id].end))
		draft.LineageId = f.lineageID
	}
	f.store.Retain(draft)
	return draft
}

func (f *file) appendToLogLocked(extents *extent.Map) {
	record, target := extent.EncodeLogRecord(f.log.Newest, extents), f.getActiveLocked()
	f.log.Newest = &api.Extent{SegmentId: target.ID(), SegmentOffset: target.Append(record), Length: uint64(len(record))}
	f.log.ExtentCount += extents.Count()
	if f.log.SegmentIDs == nil {
		f.log.SegmentIDs = map[string]bool{}
	}
	f.log.SegmentIDs[target.ID()] = true
	f.addUseLocked(target.ID(), f.log.Newest.SegmentOffset+f.log.Newest.Length)
	f.recent = extent.NewMap()
}

// Close implements content.File.
func (f *file) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readAhead.Stop() {
		f.store.warmer.Announce(f.view.Base)
	}
	f.isClosed = true
	f.clearLocked()
}
