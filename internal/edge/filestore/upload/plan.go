package upload

import (
	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/fetch"
)

// minHoleSize keeps short runs of zeros inside chunks, so that they do not fragment the manifest.
const minHoleSize = 64 << 10

// planItem is a range of a file. With a reference, the range is known to equal that chunk or hole.
type planItem struct {
	start, end uint64
	ref        *api.ChunkRef
}

// span is a range of a file that is zeros, equals the same range of source, or is changed.
type span struct {
	start, end uint64
	isZero     bool
	source     *api.Content
}

// classify returns a span that starts at offset.
func (u *upload) classify(offset uint64) span {
	current := u.view.Resolve(offset, u.view.Size)
	result := span{start: offset, end: current.End, isZero: current.IsZero()}
	if result.isZero && current.Length() >= minHoleSize {
		return result
	}
	if u.previous != nil && offset < u.previous.Content.Size {
		uploaded := u.previous.View.Resolve(offset, min(current.End, u.previous.Content.Size))
		if result.end = uploaded.End; uploaded == current.Clip(offset, uploaded.End) {
			return span{start: offset, end: uploaded.End, source: u.previous.Content}
		}
	}
	if current.IsBase {
		result.source = u.view.Base
	}
	return result
}

// mayReuseChunks reports whether the plan refers to the chunks of a span's source. It always keeps the holes.
func (u *upload) mayReuseChunks(current span) bool {
	return current.source != nil && (current.source != u.view.Base || !u.transfer.IgnoreStored)
}

// visitPlan covers the file, in order, with reusable references and the ranges between them, which must be
// chunked. It reads no file bytes.
func (u *upload) visitPlan(visit func(planItem) error) error {
	return u.visitSpans(func(current span) error { return u.visitSpan(current, visit) })
}

// listBaseRanges returns, without reading a manifest, ranges in the chunks of the base that the plan reads.
func (u *upload) listBaseRanges() (ranges []fetch.ByteRange) {
	addRange := func(start, end uint64) {
		for _, next := range u.view.ResolveRange(start, end) {
			if next.IsBase {
				ranges = append(ranges, fetch.ByteRange{Start: next.Start, End: next.End})
			}
		}
	}
	_ = u.visitSpans(func(current span) error {
		if !u.mayReuseChunks(current) || current.end-current.start < min(chunk.MinSize, u.view.Size) {
			addRange(current.start, current.end)
			return nil
		}
		if current.start > 0 {
			addRange(current.start, current.start+1)
		}
		if current.end < max(u.view.Size, current.source.Size) {
			addRange(current.end-1, current.end)
		}
		return nil
	})
	return ranges
}

// visitSpans covers the file, in order, with the longest spans.
func (u *upload) visitSpans(visit func(span) error) error {
	for offset := uint64(0); offset < u.view.Size; {
		current := u.classify(offset)
		for current.end < u.view.Size {
			next := u.classify(current.end)
			if next.isZero != current.isZero || next.source != current.source {
				break
			}
			current.end = next.end
		}
		if err := visit(current); err != nil {
			return err
		}
		offset = current.end
	}
	return nil
}

func (u *upload) visitSpan(current span, visit func(planItem) error) error {
	length := current.end - current.start
	if current.isZero {
		return visit(planZeros(current.start, current.end))
	}
	if current.source == nil || length < chunk.MinSize && length < u.view.Size {
		return visit(planItem{start: current.start, end: current.end})
	}
	return u.config.Fetcher.Walk(current.source, current.start, current.end, u.consumer, func(offset uint64, ref *api.ChunkRef) error {
		item := planItem{start: max(offset, current.start), end: min(offset+ref.Length, current.end)}
		if chunk.IsHole(ref) {
			return visit(planZeros(item.start, item.end))
		}
		// The last chunk ends where the file did, not at a boundary, so it joins any bytes that follow.
		isFinal := item.end == current.source.Size && item.end < u.view.Size
		if item.end-item.start == ref.Length && !isFinal && u.mayReuseChunks(current) {
			item.ref = ref
		}
		return visit(item)
	})
}

func planZeros(start, end uint64) planItem {
	item := planItem{start: start, end: end}
	if end-start >= minHoleSize {
		item.ref = &api.ChunkRef{Length: end - start}
	}
	return item
}
