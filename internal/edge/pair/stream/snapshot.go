package stream

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// cacheEnd separates the replica.PrefixCache records, which have no drafts, from all others.
var cacheEnd = kv.ComputePrefixEnd(replica.PrefixCache)

// copyRecords blocks until a snapshot has replaced the standby's records, or s ends.
func (s *Sender) copyRecords() {
	if !s.collectUserRecords() {
		return
	}
	// The bytes go first, so that the log has to cover only the time that the records take.
	store := s.config.Store
	drafts := store.Records().HoldDrafts()
	isReplicated := s.replicateDrafts(drafts)
	if s.config.Drafts.Release(drafts...); !isReplicated {
		return
	}
	pageIndex, cacheRecords := s.copyCache()
	if s.isEnded {
		return
	}
	history := store.State().GetHistory()
	records, snapshot := store.NewSnapshot()
	s.snapshot, s.receivedPosition = snapshot, store.Position()
	defer s.closeSnapshot()
	drafts = records.HoldDrafts()
	defer s.config.Drafts.Release(drafts...)
	if !s.replicateDrafts(drafts) {
		return
	}
	for start := cacheEnd; start != recordset.KeyLimit; pageIndex++ {
		page := &api.PairCopy{PageIndex: pageIndex}
		s.snapshot = nil // the end of s must not close it during the read
		s.config.Monitor.RunUnlocked(func() { page.Records, start = records.ReadPage(start, recordset.KeyLimit) })
		if s.snapshot = snapshot; s.isEnded {
			return
		}
		for _, record := range page.GetRecords() {
			record.IsDraftMissing = record.GetDraft() != nil && records.GetEntry(string(record.GetKey())).IsCorrupt()
		}
		page.Records, cacheRecords = append(cacheRecords, page.Records...), nil
		if start == recordset.KeyLimit {
			page.History = history
		}
		if !s.sendPage(page) {
			return
		}
	}
}

func (s *Sender) closeSnapshot() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot = nil
	}
}

func (s *Sender) sendPage(page *api.PairCopy) (isStored bool) {
	return s.callStandby(&api.PairRequest{Body: &api.PairRequest_Copy{Copy: page}}, standbySyncTimeout) != nil
}

// copyCache blocks to send the records below cacheEnd, or until s ends. A catalog takes longer to copy than
// the log lasts, so each page is read from the present records and followed by the changes since the last page.
// The unsent records make the copy current as of the return.
func (s *Sender) copyCache() (pageCount uint64, unsent []*api.PairRecord) {
	store := s.config.Store
	cache, position := store.Records().WithoutDrafts(), store.Position()
	for start := ""; ; pageCount++ {
		s.config.Monitor.RunUnlocked(func() { unsent, start = cache.ReadPage(start, cacheEnd) })
		if s.isEnded {
			return 0, nil
		}
		changes, isComplete := s.log.ListRecordsAfter(position)
		if position = store.Position(); !isComplete {
			s.End(errLogTrimmed)
			return 0, nil
		}
		unsent = slices.DeleteFunc(append(unsent, changes...), func(record *api.PairRecord) bool { return string(record.GetKey()) >= cacheEnd })
		if start == cacheEnd {
			return pageCount, unsent
		}
		if !s.sendPage(&api.PairCopy{PageIndex: pageCount, Records: unsent}) {
			return 0, nil
		}
	}
}
