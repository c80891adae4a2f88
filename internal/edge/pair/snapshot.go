package pair

import (
	"maps"

	"leasefs/api"
)

// copyRecordsLocked blocks until a snapshot has replaced the standby's records, or s ends.
func (m *Machine) copyRecordsLocked(s *stream) {
	// The bytes go first, so that the log has to cover only the time that the records take.
	_, release, isReplicated := m.replicateCurrentDraftsLocked(s)
	if release(); !isReplicated {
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
	for pageIndex, start := uint64(0), ""; start != keyLimit; pageIndex++ {
		page, pageBytes, next := &api.PairCopy{PageIndex: pageIndex}, 0, keyLimit
		records.scanValues(s.snapshot, start, keyLimit, func(key string, value []byte) bool {
			if pageBytes >= maxPageBytes {
				next = key
				return false
			}
			record := records.decodeRecord(key, value)
			record.IsDraftMissing = record.GetDraft() != nil && records.drafts[key].isCorrupt
			page.Records, pageBytes = append(page.Records, record), pageBytes+estimateSize(record)
			return true
		})
		if start = next; start == keyLimit {
			page.History = history
		}
		if m.callStandbyLocked(s, &api.PairRequest{Body: &api.PairRequest_Copy{Copy: page}}, standbySyncTimeout) == nil {
			return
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
