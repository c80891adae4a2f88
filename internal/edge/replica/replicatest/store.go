// Package replicatest provides an in-memory replica.Store for tests.
package replicatest

import (
	"maps"
	"slices"

	"leasefs/internal/edge/replica"
)

// Store is a replica.Store whose zero value is empty. It is not safe for concurrent use.
type Store struct {
	records  map[string]replica.Record
	position uint64
}

// Get implements replica.Store.
func (s *Store) Get(key string) (replica.Record, bool) {
	record, isFound := s.records[key]
	return record, isFound
}

// Scan implements replica.Store.
func (s *Store) Scan(start, end string, visit func(replica.Record) bool) {
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if key >= start && key < end && !visit(s.records[key]) {
			return
		}
	}
}

// Apply implements replica.Store.
func (s *Store) Apply(records ...replica.Record) uint64 {
	if s.records == nil {
		s.records = map[string]replica.Record{}
	}
	for _, record := range records {
		if !record.Delete {
			s.records[record.Key] = record
			continue
		}
		maps.DeleteFunc(s.records, func(key string, _ replica.Record) bool {
			return key == record.Key || key > record.Key && key < record.End
		})
	}
	s.position++
	return s.position
}

// Len returns the number of records.
func (s *Store) Len() int { return len(s.records) }
