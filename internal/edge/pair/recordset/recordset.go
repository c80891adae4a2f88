// Package recordset maps one copy of a machine's records, with their drafts, to keys of a kv.Store.
// It follows the locking rule of package monitor.
//
// COPY is "0" or "1": a snapshot is received beside the records that it will replace.
//
//	COPY "r" key        writer and position of the batch, 8 bytes each, big-endian, then the value
//	COPY "d" key        Draft of that record
//
// Invariant: a Set holds one reference to the draft of each of its records.
package recordset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	// KeyLimit is above every key of a record, because those start with an ASCII prefix.
	KeyLimit = "\xff"
	// MaxPageBytes bounds the messages that carry many records, and the time that reading them holds the mutex.
	MaxPageBytes = 512 << 10
	stampBytes   = 16
)

// Set is one copy of the records.
type Set struct {
	reader kv.Reader
	table  *drafttable.Table
	prefix string
	drafts map[string]*drafttable.Entry // by key
}

// New returns a Set without drafts.
func New(reader kv.Reader, table *drafttable.Table, isSecondCopy bool) *Set {
	set := &Set{reader: reader, table: table, prefix: "0", drafts: map[string]*drafttable.Entry{}}
	if isSecondCopy {
		set.prefix = "1"
	}
	return set
}

// RecoverDrafts holds the drafts of the stored records.
func (s *Set) RecoverDrafts() error {
	return ScanMessages(s.reader, s.formatDraftKey(""), func(key string, draft *api.Draft) {
		s.drafts[key] = s.table.HoldForRecord(draft, 0)
	})
}

// CloneAt returns a read-only Set on snapshot, which must be of the present state. Its ReadPage needs no mutex.
func (s *Set) CloneAt(snapshot kv.Reader) *Set {
	return &Set{reader: snapshot, prefix: s.prefix, drafts: maps.Clone(s.drafts)}
}

// WithoutDrafts returns a read-only Set that follows s and omits its drafts. It needs no mutex.
func (s *Set) WithoutDrafts() *Set { return &Set{reader: s.reader, prefix: s.prefix} }

func (s *Set) formatValueKey(key string) string { return s.prefix + "r" + key }
func (s *Set) formatDraftKey(key string) string { return s.prefix + "d" + key }

// ListDraftKeys returns, in order, the keys of the records with drafts.
func (s *Set) ListDraftKeys() []string { return slices.Sorted(maps.Keys(s.drafts)) }

// GetEntry returns nil if the record with key has no draft.
func (s *Set) GetEntry(key string) *drafttable.Entry { return s.drafts[key] }

// GetDraft returns nil if the record with key has none.
func (s *Set) GetDraft(key string) *api.Draft {
	if held := s.drafts[key]; held != nil {
		return held.Draft()
	}
	return nil
}

// HoldDrafts adds a reference to the draft of each record, and returns them in the order of the keys.
func (s *Set) HoldDrafts() (entries []*drafttable.Entry) {
	for _, key := range s.ListDraftKeys() {
		s.drafts[key].Retain()
		entries = append(entries, s.drafts[key])
	}
	return entries
}

// ResetFirstPositions makes all drafts precede the batches of a new primary term.
func (s *Set) ResetFirstPositions() {
	for _, held := range s.drafts {
		held.ResetFirstPosition()
	}
}

// ReadValue needs no mutex. The caller must not modify value.
func (s *Set) ReadValue(key string) (value []byte, isFound bool) {
	stampedValue, isFound := s.reader.Get(s.formatValueKey(key))
	if !isFound {
		return nil, false
	}
	return stampedValue[stampBytes:], true
}

// ReadRecord returns nil if key does not exist.
func (s *Set) ReadRecord(key string) *api.PairRecord {
	stampedValue, isFound := s.reader.Get(s.formatValueKey(key))
	if !isFound {
		return nil
	}
	return s.decodeRecord(key, stampedValue)
}

// ScanValues needs no mutex. It visits the keys in [start, end) until visit returns false. A value is valid only during its visit.
func (s *Set) ScanValues(start, end string, visit func(key string, value []byte) bool) {
	s.scanStampedValues(start, end, func(key string, stampedValue []byte) bool { return visit(key, stampedValue[stampBytes:]) })
}

// ScanStamps visits the keys in [start, end).
func (s *Set) ScanStamps(start, end string, visit func(key string, stamp *api.PairStamp)) {
	s.scanStampedValues(start, end, func(key string, stampedValue []byte) bool {
		visit(key, decodeStamp(stampedValue))
		return true
	})
}

func (s *Set) scanStampedValues(start, end string, visit func(key string, stampedValue []byte) bool) {
	prefix := s.formatValueKey("")
	s.reader.Scan(prefix+start, prefix+end, func(key string, value []byte) bool { return visit(key[len(prefix):], value) })
}

// ReadPage returns the first records in [start, end), and the start of the next page, which is end after the last.
func (s *Set) ReadPage(start, end string) (records []*api.PairRecord, next string) {
	pageBytes, next := 0, end
	s.scanStampedValues(start, end, func(key string, value []byte) bool {
		if pageBytes >= MaxPageBytes {
			next = key
			return false
		}
		records = append(records, s.decodeRecord(key, value))
		pageBytes += batchlog.EstimateSize(records[len(records)-1])
		return true
	})
	return records, next
}

// ListSaveRecords returns the records with replica.PrefixSave.
func (s *Set) ListSaveRecords() (records []*api.PairRecord) {
	s.scanStampedValues(replica.PrefixSave, kv.ComputePrefixEnd(replica.PrefixSave), func(key string, value []byte) bool {
		records = append(records, s.decodeRecord(key, value))
		return true
	})
	return records
}

func decodeStamp(stampedValue []byte) *api.PairStamp {
	return &api.PairStamp{Writer: binary.BigEndian.Uint64(stampedValue), Position: binary.BigEndian.Uint64(stampedValue[8:])}
}

func (s *Set) decodeRecord(key string, stampedValue []byte) *api.PairRecord {
	return &api.PairRecord{Key: []byte(key), Value: bytes.Clone(stampedValue[stampBytes:]), Draft: s.GetDraft(key), Stamp: decodeStamp(stampedValue)}
}

// StageRecords moves the references to drafts, and returns the writes that apply records to s.
// The caller applies them before it releases the mutex.
func (s *Set) StageRecords(records []*api.PairRecord) []kv.Write {
	writes := make([]kv.Write, 0, len(records)+1)
	for _, record := range records {
		write := kv.Write{Key: s.formatValueKey(string(record.GetKey())), Delete: record.GetDelete()}
		key := write.Key[len(write.Key)-len(record.GetKey()):]
		if write.Delete && len(record.GetEnd()) > 0 {
			write.End = s.formatValueKey(string(record.GetEnd()))
			writes = append(writes, write)
			continue
		}
		if !write.Delete {
			write.Value = make([]byte, stampBytes, stampBytes+len(record.GetValue()))
			binary.BigEndian.PutUint64(write.Value, record.GetStamp().GetWriter())
			binary.BigEndian.PutUint64(write.Value[8:], record.GetStamp().GetPosition())
			write.Value = append(write.Value, record.GetValue()...)
		}
		writes = append(writes, write)
		if replaced := s.drafts[key]; replaced != nil {
			s.table.ReleaseAfterFlush(replaced)
			delete(s.drafts, key)
			writes = append(writes, kv.Write{Key: s.formatDraftKey(key), Delete: true})
		}
		if !write.Delete && record.GetDraft() != nil {
			s.drafts[key] = s.table.HoldForRecord(record.GetDraft(), record.GetStamp().GetPosition())
			writes = append(writes, kv.Write{Key: s.formatDraftKey(key), Value: wire.MustMarshal(record.GetDraft())})
		}
	}
	return writes
}

// StageClear is StageRecords for the deletion of the keys in [start, end), with their drafts.
func (s *Set) StageClear(start, end string) []kv.Write {
	for _, key := range s.ListDraftKeys() {
		if start <= key && key < end {
			s.table.ReleaseAfterFlush(s.drafts[key])
			delete(s.drafts, key)
		}
	}
	return []kv.Write{
		{Key: s.formatValueKey(start), End: s.formatValueKey(end), Delete: true},
		{Key: s.formatDraftKey(start), End: s.formatDraftKey(end), Delete: true},
	}
}

// ScanMessages visits the messages under prefix, with the rest of their keys.
func ScanMessages[M any, P interface {
	*M
	proto.Message
}](reader kv.Reader, prefix string, visit func(key string, message P)) (err error) {
	reader.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key string, value []byte) bool {
		message := P(new(M))
		if err = proto.Unmarshal(value, message); err != nil {
			err = fmt.Errorf("decode key %q: %w", key, err)
			return false
		}
		visit(key[len(prefix):], message)
		return true
	})
	return err
}
