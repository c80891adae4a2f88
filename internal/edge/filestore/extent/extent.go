// Package extent maps the ranges of a working copy to staged bytes, zeros and its base, and defines the stored log of such maps.
//
// Invariant: the extents of a Map are disjoint, and none continues another.
package extent

import (
	"github.com/google/btree"

	"leasefs/api"
)

// Extent maps the file range [start, end) to a segment, to zeros, or to the same range of the base.
type Extent struct {
	Start, End    uint64
	SegmentID     string // empty for zeros and for the base
	SegmentOffset uint64
	IsBase        bool // never set inside an Map
}

// Length is in bytes.
func (e Extent) Length() uint64 { return e.End - e.Start }

// IsZero reports whether e reads as zeros.
func (e Extent) IsZero() bool { return e.SegmentID == "" && !e.IsBase }

// Clip returns the part of e inside [start, end), which must overlap it.
func (e Extent) Clip(start, end uint64) Extent {
	if start > e.Start {
		if e.SegmentID != "" {
			e.SegmentOffset += start - e.Start
		}
		e.Start = start
	}
	e.End = min(e.End, end)
	return e
}

func (e Extent) isContinuedBy(next Extent) bool {
	return e.End == next.Start && e.SegmentID == next.SegmentID && e.IsBase == next.IsBase &&
		(e.SegmentID == "" || e.SegmentOffset+e.Length() == next.SegmentOffset)
}

// Encode requires that e is not of the base.
func (e Extent) Encode() *api.Extent {
	return &api.Extent{FileOffset: e.Start, Length: e.Length(), SegmentId: e.SegmentID, SegmentOffset: e.SegmentOffset}
}

func decodeExtent(encoded *api.Extent) Extent {
	return Extent{
		Start: encoded.GetFileOffset(), End: encoded.GetFileOffset() + encoded.GetLength(),
		SegmentID: encoded.GetSegmentId(), SegmentOffset: encoded.GetSegmentOffset(),
	}
}

// Map holds disjoint extents, none of which continues another. It is not safe for concurrent writes.
type Map struct{ tree *btree.BTreeG[Extent] }

// NewMap orders by end, so the first extent that ends after an offset is one search away.
func NewMap() *Map {
	return &Map{btree.NewG(16, func(a, b Extent) bool { return a.End < b.End })}
}

// Count is the number of extents.
func (m *Map) Count() int { return m.tree.Len() }

// Clone takes constant time and counts as a write.
func (m *Map) Clone() *Map { return &Map{m.tree.Clone()} }

// VisitAll visits the extents in file order.
func (m *Map) VisitAll(visit func(Extent)) {
	m.tree.Ascend(func(next Extent) bool {
		visit(next)
		return true
	})
}

// Put overlays added, and passes the parts that it replaces to onReplace unless that is nil.
func (m *Map) Put(added Extent, onReplace func(Extent)) {
	var touching []Extent
	m.tree.AscendGreaterOrEqual(Extent{End: added.Start}, func(next Extent) bool {
		if next.Start <= added.End {
			touching = append(touching, next)
		}
		return next.Start <= added.End
	})
	merged := added
	for _, old := range touching {
		m.tree.Delete(old)
		if onReplace != nil && old.Start < added.End && old.End > added.Start {
			onReplace(old.Clip(added.Start, added.End))
		}
		if old.Start < added.Start {
			if before := old.Clip(0, added.Start); before.isContinuedBy(added) {
				merged.Start, merged.SegmentOffset = before.Start, before.SegmentOffset
			} else {
				m.tree.ReplaceOrInsert(before)
			}
		}
		if old.End > added.End {
			if after := old.Clip(added.End, old.End); added.isContinuedBy(after) {
				merged.End = after.End
			} else {
				m.tree.ReplaceOrInsert(after)
			}
		}
	}
	m.tree.ReplaceOrInsert(merged)
}

// View is a state of a file. Offsets without an extent read from base, and beyond it as zeros.
type View struct {
	Size    uint64
	Base    *api.Content
	Extents *Map
}

// Resolve returns the extent that starts at offset and ends at or before end.
func (v View) Resolve(offset, end uint64) Extent {
	result := Extent{Start: offset, End: end, IsBase: offset < v.Base.GetSize()}
	if result.IsBase {
		result.End = min(end, v.Base.GetSize())
	}
	v.Extents.tree.AscendGreaterOrEqual(Extent{End: offset + 1}, func(next Extent) bool {
		if next.Start <= offset {
			result = next.Clip(offset, end)
		} else {
			result.End = min(result.End, next.Start)
		}
		return false
	})
	return result
}

// ResolveRange returns the extents that cover [start, end).
func (v View) ResolveRange(start, end uint64) (extents []Extent) {
	for ; start < end; start = extents[len(extents)-1].End {
		extents = append(extents, v.Resolve(start, end))
	}
	return extents
}

// PutEncoded overlays extents in order.
func (m *Map) PutEncoded(extents []*api.Extent) {
	for _, encoded := range extents {
		m.Put(decodeExtent(encoded), nil)
	}
}
