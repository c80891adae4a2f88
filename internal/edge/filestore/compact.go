package filestore

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/segment"
)

// minSegmentLimit is the length at which a small file's segment is full.
const minSegmentLimit = 32 << 20

// hasRoomLocked lets segments grow with the staged bytes, so that their number is logarithmic in the size.
func (f *file) hasRoomLocked(candidate *segment.Segment) bool {
	length, isAppendable := candidate.GetAppendOffset()
	if !isAppendable || length < minSegmentLimit {
		return isAppendable
	}
	_, liveBytes := f.sumUsesLocked()
	return length < liveBytes/8
}

func (f *file) sumUsesLocked() (totalBytes, liveBytes uint64) {
	for _, use := range f.uses {
		totalBytes += use.end
		liveBytes += use.liveBytes
	}
	return totalBytes, liveBytes
}

// compactIfDue bounds a file's segments to about twice its staged bytes, however often it is overwritten.
// When the active segment is full, it copies the live extents out of the sparsest segments. After a failure
// the file is unchanged, and the write that follows reports a failing disk. It requires writeMutex.
func (f *file) compactIfDue() {
	if f.lockLoaded(true) != nil {
		return
	}
	extents, truncateCount := f.selectExtentsToMoveLocked(), f.truncateCount
	defer f.store.reader.RetainExtents(extents)()
	f.mutex.Unlock()

	var batch []extent.Extent
	var data []byte
	for len(extents) > 0 {
		next := extents[0].Clip(0, extents[0].Start+uint64(segment.MaxAppendSize-len(data)))
		if next.End == extents[0].End {
			extents = extents[1:]
		} else {
			extents[0] = extents[0].Clip(next.End, extents[0].End)
		}
		batch, data = append(batch, next), append(data, make([]byte, next.Length())...)
		err := f.store.reader.ReadSegment(data[len(data)-int(next.Length()):], next)
		if err == nil && (len(data) == segment.MaxAppendSize || len(extents) == 0) {
			err = f.moveExtents(batch, data, truncateCount)
			batch, data = batch[:0], data[:0]
		}
		if err != nil {
			f.store.config.Logger.Warn("cannot compact a file's segments", "error", err)
			return
		}
	}
}

func (f *file) moveExtents(extents []extent.Extent, data []byte, truncateCount uint64) error {
	return f.stage(data, func(segmentID string, segmentOffset uint64) {
		if f.truncateCount != truncateCount {
			return // the copy would bring back truncated bytes
		}
		for _, moved := range extents {
			moved.SegmentID, moved.SegmentOffset = segmentID, segmentOffset
			f.putLocked(moved)
			segmentOffset += moved.Length()
		}
	})
}

func (f *file) selectExtentsToMoveLocked() (extents []extent.Extent) {
	if f.active != nil && f.hasRoomLocked(f.active) {
		return nil
	}
	totalBytes, liveBytes := f.sumUsesLocked()
	getDensity := func(use *segmentUse) float64 { return float64(use.liveBytes) / float64(use.end) }
	victims := map[string]bool{}
	for _, use := range slices.SortedFunc(maps.Values(f.uses), func(a, b *segmentUse) int { return cmp.Compare(getDensity(a), getDensity(b)) }) {
		if totalBytes <= 2*liveBytes+minSegmentLimit/2 {
			break
		}
		if !f.hasRoomLocked(use.segment) {
			victims[use.segment.ID()] = true
			totalBytes -= use.end - use.liveBytes
		}
	}
	if len(victims) == 0 {
		return nil
	}
	f.dropLogLocked()
	f.view.Extents.VisitAll(func(next extent.Extent) {
		if victims[next.SegmentID] {
			extents = append(extents, next)
		}
	})
	return extents
}
