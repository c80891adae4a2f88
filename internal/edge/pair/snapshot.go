package pair

import (
	"maps"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// cacheEnd separates the replica.PrefixCache records, which have no drafts, from all others.
var cacheEnd = kv.ComputePrefixEnd(replica.PrefixCache)

// copyRecordsLocked blocks until a snapshot has replaced the standby's records, or s ends.
func (m *Machine) copyRecordsLocked(s *stream) {
	if !m.collectUserRecordsLocked(s) {
		return
	}
	// The bytes go first, so that the log has to cover only the time that the records take.
	_, release, isReplicated := m.replicateCurrentDraftsLocked(s)
	if release(); !isReplicated {
		return
	}
	pageIndex, cacheRecords := m.copyCacheLocked(s)
	if m.stream != s {
		return
	}
	history := m.state.GetHistory()
	s.snapshot, s.receivedPosition = m.config.Store.NewSnapshot(), m.getPositionLocked()
	defer s.closeSnapshot()
	records, release, isReplicated := m.replicateCurrentDraftsLocked(s)
	defer release()
	if !isReplicated {
		return
	}
	for start := cacheEnd; start != keyLimit; pageIndex++ {
		page := &api.PairCopy{PageIndex: pageIndex}
		snapshot := s.snapshot
		s.snapshot = nil // the end of s must not close it during the read
		sched.RunUnlocked(&m.mutex, func() { page.Records, start = records.readPage(snapshot, start, keyLimit) })
		if s.snapshot = snapshot; m.stream != s {
			return
		}
		for _, record := range page.GetRecords() {
			record.IsDraftMissing = record.GetDraft() != nil && records.drafts[string(record.GetKey())].isCorrupt
		}
		page.Records, cacheRecords = append(cacheRecords, page.Records...), nil
		if start == keyLimit {
			page.History = history
		}
		if m.callStandbyLocked(s, &api.PairRequest{Body: &api.PairRequest_Copy{Copy: page}}, standbySyncTimeout) == nil {
			return
		}
	}
}

// copyCacheLocked blocks to send the records below cacheEnd, or until s ends. A catalog takes longer to copy than
// the log lasts, so each page is read from the present records and followed by the changes since the last page.
// The unsent records make the copy current as of the return.
func (m *Machine) copyCacheLocked(s *stream) (pageCount uint64, unsent []*api.PairRecord) {
	cache, position := &recordSet{prefix: m.records.prefix}, m.getPositionLocked()
	for start := ""; ; pageCount++ {
		sched.RunUnlocked(&m.mutex, func() { unsent, start = cache.readPage(m.config.Store, start, cacheEnd) })
		if m.stream != s {
			return 0, nil
		}
		batches, isComplete := m.primaryTerm.log.getBatchesAfter(position)
		if position = m.getPositionLocked(); !isComplete {
			m.endStreamLocked(s, errLogTrimmed)
			return 0, nil
		}
		for _, batch := range batches {
			unsent = append(unsent, batch.records...)
		}
		unsent = slices.DeleteFunc(unsent, func(record *api.PairRecord) bool { return string(record.GetKey()) >= cacheEnd })
		if start == cacheEnd {
			return pageCount, unsent
		}
		page := &api.PairCopy{PageIndex: pageCount, Records: unsent}
		if m.callStandbyLocked(s, &api.PairRequest{Body: &api.PairRequest_Copy{Copy: page}}, standbySyncTimeout) == nil {
			return 0, nil
		}
	}
}

// replicateCurrentDraftsLocked blocks to copy the drafts of all records as of the call, and holds them until release.
func (m *Machine) replicateCurrentDraftsLocked(s *stream) (records *recordSet, release func(), isReplicated bool) {
	records = &recordSet{prefix: m.records.prefix, drafts: maps.Clone(m.records.drafts)}
	var drafts []*heldDraft
	for _, key := range records.listDraftKeys() {
		records.drafts[key].referenceCount++
		drafts = append(drafts, records.drafts[key])
	}
	return records, func() { m.releaseDraftsLocked(drafts...) }, m.replicateDraftsLocked(s, drafts)
}

// collectUserRecordsLocked blocks to adopt the replica.PrefixUser records that only the standby has, and to merge
// those of reads that it served alone, so that the snapshot keeps them. It returns false if s ends.
func (m *Machine) collectUserRecordsLocked(s *stream) bool {
	for startKey := []byte(replica.PrefixUser); len(startKey) > 0; {
		collect := &api.PairCollect{History: m.state.GetHistory(), StartKey: startKey}
		response := m.callStandbyLocked(s, &api.PairRequest{Body: &api.PairRequest_Collect{Collect: collect}}, standbySyncTimeout)
		if response == nil {
			return false
		}
		var adopted []replica.Record
		for _, record := range response.GetRecords() {
			unmatched := replica.Record{Key: string(record.GetKey()), Value: record.GetValue()}
			if own := m.records.readRecord(m.config.Store, unmatched.Key); own == nil {
				adopted = append(adopted, unmatched)
			} else if strings.HasPrefix(unmatched.Key, replica.PrefixKnowledge) {
				merged := provenance.NewRecord(replica.Decode[api.KnowledgeRecord](replica.Record{Key: unmatched.Key, Value: own.GetValue()}))
				merged.Merge(provenance.NewRecord(replica.Decode[api.KnowledgeRecord](unmatched)))
				adopted = append(adopted, replica.NewRecord(unmatched.Key, merged.KnowledgeRecord))
			}
		}
		if len(adopted) > 0 {
			m.primaryTerm.applyLocked(adopted)
		}
		startKey = response.GetNextKey()
	}
	return true
}

// listUnmatchedUserRecordsLocked returns one page. The write markers of an earlier lease session follow the last one.
func (m *Machine) listUnmatchedUserRecordsLocked(collect *api.PairCollect) (records []*api.PairRecord, nextKey []byte) {
	prefix := replica.PrefixUser
	if strings.HasPrefix(string(collect.GetStartKey()), replica.PrefixWriteMarker) {
		prefix = replica.PrefixWriteMarker
	}
	end := kv.ComputePrefixEnd(prefix)
	records, next := m.records.readPage(m.config.Store, min(max(string(collect.GetStartKey()), prefix), end), end)
	if next != end {
		nextKey = []byte(next)
	} else if prefix == replica.PrefixUser && collect.GetHistory().GetLeaseSessionId() != m.state.GetHistory().GetLeaseSessionId() {
		nextKey = []byte(replica.PrefixWriteMarker)
	}
	return slices.DeleteFunc(records, func(record *api.PairRecord) bool {
		return includesBatch(collect.GetHistory(), record.GetStamp())
	}), nextKey
}
