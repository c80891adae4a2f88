// Package batchlog holds the latest batches of records in memory, and defines the history that orders batches
// across primaries. It performs no I/O.
//
// Invariant: the batches of a Log have consecutive positions, and a history is never modified.
package batchlog

import (
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// recordOverheadBytes estimates the memory of a record beyond its key, value and draft.
const recordOverheadBytes = 200

// Log holds the batches of a primary term until the standby has fsynced them.
type Log struct {
	maxBytes      int
	startPosition uint64 // of the batch before batches[0]
	batches       []loggedBatch
	byteCount     int
}

type loggedBatch struct {
	records   []*api.PairRecord
	byteCount int
}

// New returns a Log whose first batch follows startPosition. It drops its oldest batches beyond maxBytes.
func New(startPosition uint64, maxBytes int) *Log {
	return &Log{maxBytes: maxBytes, startPosition: startPosition}
}

// StartPosition is that of the last batch that the Log does not hold.
func (l *Log) StartPosition() uint64 { return l.startPosition }

// ByteCount estimates the memory of the batches.
func (l *Log) ByteCount() int { return l.byteCount }

// AppendBatch takes ownership of records.
func (l *Log) AppendBatch(records []*api.PairRecord) {
	batch := loggedBatch{records: records, byteCount: recordOverheadBytes}
	for _, record := range records {
		batch.byteCount += EstimateSize(record)
	}
	l.batches, l.byteCount = append(l.batches, batch), l.byteCount+batch.byteCount
	for l.byteCount > l.maxBytes {
		l.TrimThrough(l.startPosition + 1)
	}
}

// TrimThrough drops the batches up to position.
func (l *Log) TrimThrough(position uint64) {
	for l.startPosition < position {
		l.byteCount -= l.batches[0].byteCount
		l.batches[0] = loggedBatch{}
		l.batches = l.batches[1:]
		l.startPosition++
	}
}

// ListRecordsAfter returns the records of the batches after position, in a new slice.
// It returns false if the Log no longer reaches back to position.
func (l *Log) ListRecordsAfter(position uint64) (records []*api.PairRecord, isComplete bool) {
	if position < l.startPosition {
		return nil, false
	}
	for _, batch := range l.batches[position-l.startPosition:] {
		records = append(records, batch.records...)
	}
	return records, true
}

// EstimateSize returns the bytes that record takes in memory, which exceed those in a message.
func EstimateSize(record *api.PairRecord) int {
	size := recordOverheadBytes + len(record.GetKey()) + len(record.GetValue())
	if record.GetDraft() != nil {
		size += proto.Size(record.GetDraft())
	}
	return size
}
