package pair

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// Keys of the Store. COPY is "0" or "1": a snapshot is received beside the records that it will replace.
//
//	"m"                 PairState
//	COPY "r" key        writer and position of the batch, 8 bytes each, big-endian, then the value
//	COPY "d" key        Draft of that record
//	"x" SET INDEX       PairRecord that awaits salvage; SET is random, and both are 16 hex digits
//	"p" SEGMENT         bytes of a small draft; Config.Content owns these keys
const (
	stateKey      = "m"
	salvagePrefix = "x"
	formatVersion = 1 // of probes, which every version answers
	// stateVersion 2 keeps a program that would ignore the log of package logkv from opening the store.
	// Version 3 has spare segment files. Later versions have the filer records of their number.
	stateVersion = 6
	stampBytes   = 16
	// keyLimit is above every key of a record, because those start with an ASCII prefix.
	keyLimit = "\xff"
	// maxPageBytes bounds the messages that carry many records, and the time that reading them holds the mutex.
	maxPageBytes = 512 << 10
)

// recordSet is one copy of the records.
type recordSet struct {
	prefix string
	drafts map[string]*heldDraft // by key
}

func newRecordSet(isSecondCopy bool) *recordSet {
	set := &recordSet{prefix: "0", drafts: map[string]*heldDraft{}}
	if isSecondCopy {
		set.prefix = "1"
	}
	return set
}

func (s *recordSet) formatValueKey(key string) string { return s.prefix + "r" + key }
func (s *recordSet) formatDraftKey(key string) string { return s.prefix + "d" + key }

func (s *recordSet) listDraftKeys() []string { return slices.Sorted(maps.Keys(s.drafts)) }

// readRecord returns nil if key does not exist.
func (s *recordSet) readRecord(reader kv.Reader, key string) *api.PairRecord {
	value, isFound := reader.Get(s.formatValueKey(key))
	if !isFound {
		return nil
	}
	return s.decodeRecord(key, value)
}

func (s *recordSet) scanValues(reader kv.Reader, start, end string, visit func(key string, stampedValue []byte) bool) {
	prefix := s.formatValueKey("")
	reader.Scan(prefix+start, prefix+end, func(key string, value []byte) bool { return visit(key[len(prefix):], value) })
}

// readPage returns the first records in [start, end), and the start of the next page, which is end after the last.
func (s *recordSet) readPage(reader kv.Reader, start, end string) (records []*api.PairRecord, next string) {
	pageBytes, next := 0, end
	s.scanValues(reader, start, end, func(key string, value []byte) bool {
		if pageBytes >= maxPageBytes {
			next = key
			return false
		}
		records = append(records, s.decodeRecord(key, value))
		pageBytes += estimateSize(records[len(records)-1])
		return true
	})
	return records, next
}

func (s *recordSet) listSaveRecords(reader kv.Reader) (records []*api.PairRecord) {
	s.scanValues(reader, replica.PrefixSave, kv.ComputePrefixEnd(replica.PrefixSave), func(key string, value []byte) bool {
		records = append(records, s.decodeRecord(key, value))
		return true
	})
	return records
}

func decodeStamp(stampedValue []byte) *api.PairStamp {
	return &api.PairStamp{Writer: binary.BigEndian.Uint64(stampedValue), Position: binary.BigEndian.Uint64(stampedValue[8:])}
}

func (s *recordSet) decodeRecord(key string, stampedValue []byte) *api.PairRecord {
	return &api.PairRecord{Key: []byte(key), Value: bytes.Clone(stampedValue[stampBytes:]), Draft: s.getDraft(key), Stamp: decodeStamp(stampedValue)}
}

func (s *recordSet) getDraft(key string) *api.Draft {
	if held := s.drafts[key]; held != nil {
		return held.draft
	}
	return nil
}

// stageRecordsLocked moves the references to drafts, and returns the writes that apply records to set.
// The caller applies them before it releases the mutex.
func (m *Machine) stageRecordsLocked(set *recordSet, records []*api.PairRecord) []kv.Write {
	writes := make([]kv.Write, 0, len(records)+1)
	for _, record := range records {
		key := string(record.GetKey())
		write := kv.Write{Key: set.formatValueKey(key), Delete: record.GetDelete()}
		if write.Delete && len(record.GetEnd()) > 0 {
			write.End = set.formatValueKey(string(record.GetEnd()))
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
		if replaced := set.drafts[key]; replaced != nil {
			m.disk.replacedDrafts = append(m.disk.replacedDrafts, replaced)
			delete(set.drafts, key)
			writes = append(writes, kv.Write{Key: set.formatDraftKey(key), Delete: true})
		}
		if !write.Delete && record.GetDraft() != nil {
			held := m.holdForRecordLocked(record.GetDraft())
			held.firstPosition = min(held.firstPosition, record.GetStamp().GetPosition())
			set.drafts[key] = held
			writes = append(writes, kv.Write{Key: set.formatDraftKey(key), Value: wire.MustMarshal(record.GetDraft())})
		}
	}
	return writes
}

// stageClearLocked is stageRecordsLocked for the deletion of the keys in [start, end), with their drafts.
func (m *Machine) stageClearLocked(set *recordSet, start, end string) []kv.Write {
	for _, key := range set.listDraftKeys() {
		if start <= key && key < end {
			m.disk.replacedDrafts = append(m.disk.replacedDrafts, set.drafts[key])
			delete(set.drafts, key)
		}
	}
	return []kv.Write{
		{Key: set.formatValueKey(start), End: set.formatValueKey(end), Delete: true},
		{Key: set.formatDraftKey(start), End: set.formatDraftKey(end), Delete: true},
	}
}

// commitLocked applies writes atomically with the present state, and starts their fsync.
func (m *Machine) commitLocked(writes []kv.Write) {
	m.storeLocked(writes)
	m.startFlushLocked()
}

func (m *Machine) storeLocked(writes []kv.Write) {
	m.config.Store.Apply(append(writes, kv.Write{Key: stateKey, Value: wire.MustMarshal(m.state)}))
	m.disk.appliedCount++
}

// recoverLocked loads the state and retains the drafts of all records.
func (m *Machine) recoverLocked() error {
	store := m.config.Store
	m.state = &api.PairState{FormatVersion: stateVersion, DiskId: m.generateID(), Primary: min(m.config.Machine, m.config.Partner)}
	if encoded, isFound := store.Get(stateKey); isFound {
		if err := proto.Unmarshal(encoded, m.state); err != nil {
			return fmt.Errorf("decode the pair state: %w", err)
		}
	}
	if version := m.state.GetFormatVersion(); version == 0 || version > stateVersion {
		return fmt.Errorf("the pair state has format version %d; this program reads versions 1 to %d", version, stateVersion)
	}
	m.state.FormatVersion = stateVersion
	if store, isFingerprinted := store.(interface{ Fingerprint() string }); isFingerprinted {
		if previous := m.state.GetDiskFingerprint(); previous != "" && previous != store.Fingerprint() {
			m.logger.Warn("the data directory is a copy, so it may be an old one")
			m.state.IsDiskCopied, m.state.DiskId = true, m.generateID()
		}
		m.state.DiskFingerprint = store.Fingerprint()
	}
	m.checkWitnessLocked()
	m.records = newRecordSet(m.state.GetUsesSecondCopy())
	draftPrefix := m.records.formatDraftKey("")
	err := scanMessages(store, draftPrefix, func(key string, draft *api.Draft) {
		m.records.drafts[key] = m.holdForRecordLocked(draft)
	})
	if err != nil {
		return err
	}
	if err := m.recoverSalvageLocked(); err != nil {
		return err
	}
	m.commitLocked(m.stageClearLocked(newRecordSet(!m.state.GetUsesSecondCopy()), "", keyLimit))
	m.config.Content.Sweep()
	return nil
}

// scanMessages visits the messages under prefix, with the rest of their keys.
func scanMessages[M any, P interface {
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

func estimateSize(record *api.PairRecord) int {
	size := recordOverheadBytes + len(record.GetKey()) + len(record.GetValue())
	if record.GetDraft() != nil {
		size += proto.Size(record.GetDraft())
	}
	return size
}
