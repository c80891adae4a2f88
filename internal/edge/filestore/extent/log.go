package extent

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/net/wire"
)

// A draft lists at most MaxInlineCount extents. More go to the extent log, a chain of
// api.ExtentLogRecord in the file's segments, each of which overlays the one before. The chain starts
// again with a record of all extents once it is twice as long as that, so a snapshot costs amortized time
// and space proportional to the writes since the last one.
const (
	MaxInlineCount   = 16
	maxLogRecordSize = 1 << 30 // about 80 million extents
	numbersPerExtent = 4
)

// EncodeLogRecord returns the record with extents that follows the one at previous, which may be nil.
func EncodeLogRecord(previous *api.Extent, extents *Map) []byte {
	record := &api.ExtentLogRecord{Previous: previous, Extents: make([]uint64, 0, extents.Count()*numbersPerExtent)}
	indexes := map[string]uint64{"": 0}
	end := uint64(0)
	extents.VisitAll(func(next Extent) {
		if _, isListed := indexes[next.SegmentID]; !isListed {
			record.SegmentIds = append(record.SegmentIds, next.SegmentID)
			indexes[next.SegmentID] = uint64(len(record.SegmentIds))
		}
		record.Extents = append(record.Extents, next.Start-end, next.Length(), indexes[next.SegmentID], next.SegmentOffset)
		end = next.End
	})
	return wire.MustMarshal(record)
}

func decodeLogRecord(data []byte) (previous *api.Extent, extents []Extent, err error) {
	record := &api.ExtentLogRecord{}
	if err := proto.Unmarshal(data, record); err != nil {
		return nil, nil, fmt.Errorf("%w: decode an extent log record: %w", content.ErrCorrupt, err)
	}
	segmentIDs, end := append([]string{""}, record.SegmentIds...), uint64(0)
	for numbers := range slices.Chunk(record.Extents, numbersPerExtent) {
		if len(numbers) < numbersPerExtent || numbers[0] > math.MaxInt64-end || numbers[1] == 0 ||
			numbers[1] > math.MaxInt64-end-numbers[0] || numbers[2] >= uint64(len(segmentIDs)) {
			return nil, nil, fmt.Errorf("%w: extent %d of a log record is %v", content.ErrCorrupt, len(extents), numbers)
		}
		start := end + numbers[0]
		end = start + numbers[1]
		extents = append(extents, Extent{Start: start, End: end, SegmentID: segmentIDs[numbers[2]], SegmentOffset: numbers[3]})
	}
	return record.Previous, extents, nil
}

// Log describes a chain of records.
type Log struct {
	Newest      *api.Extent
	ExtentCount int
	SegmentIDs  map[string]bool // where the records are
}

// ReadLog returns the extents of the chain that ends with newest, which may be nil.
func ReadLog(newest *api.Extent, readSegment func(data []byte, location Extent) error) (*Map, Log, error) {
	log := Log{Newest: newest, SegmentIDs: map[string]bool{}}
	var records [][]Extent
	for location := newest; location != nil; {
		if location.Length > maxLogRecordSize {
			return nil, log, fmt.Errorf("%w: extent log record of %d bytes", content.ErrCorrupt, location.Length)
		}
		data := make([]byte, location.Length)
		if err := readSegment(data, decodeExtent(location)); err != nil {
			return nil, log, fmt.Errorf("read the extent log: %w", err)
		}
		log.SegmentIDs[location.SegmentId] = true
		previous, extents, err := decodeLogRecord(data)
		if err != nil {
			return nil, log, err
		}
		location, records, log.ExtentCount = previous, append(records, extents), log.ExtentCount+len(extents)
	}
	result := NewMap()
	for _, record := range slices.Backward(records) {
		for _, next := range record {
			result.Put(next, nil)
		}
	}
	return result, log, nil
}
