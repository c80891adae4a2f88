package filestore

import (
	"github.com/google/btree"

	"leasefs/api"
)

// extent maps the file range [start, end) to a segment, to zeros, or to the same range of the base.
type extent struct {
	start, end    uint64
	segmentID     string // empty for zeros and for the base
	segmentOffset uint64
	isBase        bool // never set inside an extentMap
}

// getLength is in bytes.
func (e extent) getLength() uint64 { return e.end - e.start }

// isZero reports whether e reads as zeros.
func (e extent) isZero() bool { return e.segmentID == "" && !e.isBase }

// clip returns the part of e inside [start, end), which must overlap it.
func (e extent) clip(start, end uint64) extent {
	if start > e.start {
		if e.segmentID != "" {
			e.segmentOffset += start - e.start
		}
		e.start = start
	}
	e.end = min(e.end, end)
	return e
}

func (e extent) isContinuedBy(next extent) bool {
	return e.end == next.start && e.segmentID == next.segmentID && e.isBase == next.isBase &&
		(e.segmentID == "" || e.segmentOffset+e.getLength() == next.segmentOffset)
}

// encode requires that e is not of the base.
func (e extent) encode() *api.Extent {
	return &api.Extent{FileOffset: e.start, Length: e.getLength(), SegmentId: e.segmentID, SegmentOffset: e.segmentOffset}
}

func decodeExtent(encoded *api.Extent) extent {
	return extent{
		start: encoded.GetFileOffset(), end: encoded.GetFileOffset() + encoded.GetLength(),
		segmentID: encoded.GetSegmentId(), segmentOffset: encoded.GetSegmentOffset(),
	}
}

// extentMap holds disjoint extents, none of which continues another. It is not safe for concurrent writes.
type extentMap struct{ tree *btree.BTreeG[extent] }

// newExtentMap orders by end, so the first extent that ends after an offset is one search away.
func newExtentMap() *extentMap {
	return &extentMap{btree.NewG(16, func(a, b extent) bool { return a.end < b.end })}
}

// getCount is the number of extents.
func (m *extentMap) getCount() int { return m.tree.Len() }

// clone takes constant time and counts as a write.
func (m *extentMap) clone() *extentMap { return &extentMap{m.tree.Clone()} }

// visitAll visits the extents in file order.
func (m *extentMap) visitAll(visit func(extent)) {
	m.tree.Ascend(func(next extent) bool {
		visit(next)
		return true
	})
}

// put overlays added, and passes the parts that it replaces to onReplace unless that is nil.
func (m *extentMap) put(added extent, onReplace func(extent)) {
	var touching []extent
	m.tree.AscendGreaterOrEqual(extent{end: added.start}, func(next extent) bool {
		if next.start <= added.end {
			touching = append(touching, next)
		}
		return next.start <= added.end
	})
	merged := added
	for _, old := range touching {
		m.tree.Delete(old)
		if onReplace != nil && old.start < added.end && old.end > added.start {
			onReplace(old.clip(added.start, added.end))
		}
		if old.start < added.start {
			if before := old.clip(0, added.start); before.isContinuedBy(added) {
				merged.start, merged.segmentOffset = before.start, before.segmentOffset
			} else {
				m.tree.ReplaceOrInsert(before)
			}
		}
		if old.end > added.end {
			if after := old.clip(added.end, old.end); added.isContinuedBy(after) {
				merged.end = after.end
			} else {
				m.tree.ReplaceOrInsert(after)
			}
		}
	}
	m.tree.ReplaceOrInsert(merged)
}

// view is a state of a file. Offsets without an extent read from base, and beyond it as zeros.
type view struct {
	size    uint64
	base    *api.Content
	extents *extentMap
}

// resolve returns the extent that starts at offset and ends at or before end.
func (v view) resolve(offset, end uint64) extent {
	result := extent{start: offset, end: end, isBase: offset < v.base.GetSize()}
	if result.isBase {
		result.end = min(end, v.base.GetSize())
	}
	v.extents.tree.AscendGreaterOrEqual(extent{end: offset + 1}, func(next extent) bool {
		if next.start <= offset {
			result = next.clip(offset, end)
		} else {
			result.end = min(result.end, next.start)
		}
		return false
	})
	return result
}

// resolveRange returns the extents that cover [start, end).
func (v view) resolveRange(start, end uint64) (extents []extent) {
	for ; start < end; start = extents[len(extents)-1].end {
		extents = append(extents, v.resolve(start, end))
	}
	return extents
}

// putEncoded overlays extents in order.
func (m *extentMap) putEncoded(extents []*api.Extent) {
	for _, encoded := range extents {
		m.put(decodeExtent(encoded), nil)
	}
}
