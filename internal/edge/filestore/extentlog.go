package filestore

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/net/wire"
)

// A draft lists at most maxInlineExtentCount extents. More go to the extent log, a chain of
// api.ExtentLogRecord in the file's segments, each of which overlays the one before. The chain starts
// again with a record of all extents once it is twice as long as that, so a snapshot costs amortized time
// and space proportional to the writes since the last one.
const (
	maxInlineExtentCount = 16
	maxLogRecordSize     = 1 << 30 // about 80 million extents
	numbersPerExtent     = 4
)

// encodeLogRecord returns the record with extents that follows the one at previous, which may be nil.
func encodeLogRecord(previous *api.Extent, extents *extentMap) []byte {
	record := &api.ExtentLogRecord{Previous: previous, Extents: make([]uint64, 0, extents.getCount()*numbersPerExtent)}
	indexes := map[string]uint64{"": 0}
	end := uint64(0)
	extents.visitAll(func(next extent) {
		if _, isListed := indexes[next.segmentID]; !isListed {
			record.SegmentIds = append(record.SegmentIds, next.segmentID)
			indexes[next.segmentID] = uint64(len(record.SegmentIds))
		}
		record.Extents = append(record.Extents, next.start-end, next.getLength(), indexes[next.segmentID], next.segmentOffset)
		end = next.end
	})
	return wire.MustMarshal(record)
}

func decodeLogRecord(data []byte) (previous *api.Extent, extents []extent, err error) {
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
		extents = append(extents, extent{start: start, end: end, segmentID: segmentIDs[numbers[2]], segmentOffset: numbers[3]})
	}
	return record.Previous, extents, nil
}

// extentLog describes a chain of records.
type extentLog struct {
	newest      *api.Extent
	extentCount int
	segmentIDs  map[string]bool // where the records are
}

// readExtentLog returns the extents of the chain that ends with newest, which may be nil.
func readExtentLog(newest *api.Extent, readSegment func(data []byte, location extent) error) (*extentMap, extentLog, error) {
	log := extentLog{newest: newest, segmentIDs: map[string]bool{}}
	var records [][]extent
	for location := newest; location != nil; {
		if location.Length > maxLogRecordSize {
			return nil, log, fmt.Errorf("%w: extent log record of %d bytes", content.ErrCorrupt, location.Length)
		}
		data := make([]byte, location.Length)
		if err := readSegment(data, decodeExtent(location)); err != nil {
			return nil, log, fmt.Errorf("read the extent log: %w", err)
		}
		log.segmentIDs[location.SegmentId] = true
		previous, extents, err := decodeLogRecord(data)
		if err != nil {
			return nil, log, err
		}
		location, records, log.extentCount = previous, append(records, extents), log.extentCount+len(extents)
	}
	result := newExtentMap()
	for _, record := range slices.Backward(records) {
		for _, next := range record {
			result.put(next, nil)
		}
	}
	return result, log, nil
}
