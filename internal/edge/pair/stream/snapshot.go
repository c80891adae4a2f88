package stream

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// cacheEnd separates the replica.PrefixCache records, which have no drafts, from all others.
var cacheEnd = kv.ComputePrefixEnd(replica.PrefixCache)

// uploadedSnapshotWriter ends the history of a snapshot with uploaded drafts. No primary's history includes that batch, so
// the standby gets another snapshot before it counts.
const uploadedSnapshotWriter = 1

// copyRecords blocks until a snapshot has replaced the standby's records, or s ends.
//
// A standby that needsSpace releases the bytes of its old records only when a snapshot replaces them. It therefore first
// gets one whose drafts are in their uploaded form, which has no bytes.
func (s *Sender) copyRecords(needsSpace bool) {
	if !s.collectUserRecords() {
		return
	}
	var pageIndex uint64
	if needsSpace {
		if pageIndex = s.sendSnapshot(pageIndex, true); s.isEnded {
			return
		}
	}
	// The bytes go first, so that the log has to cover only the time that the records take.
	drafts := s.config.Store.Records().HoldDrafts()
	isReplicated := s.replicateDrafts(drafts)
	if s.config.Drafts.Release(drafts...); isReplicated {
		s.sendSnapshot(pageIndex, false)
	}
}

// sendSnapshot blocks until the standby has installed a snapshot whose first page has pageIndex, or s ends.
func (s *Sender) sendSnapshot(pageIndex uint64, usesUploadedDrafts bool) (nextPageIndex uint64) {
	store := s.config.Store
	pageIndex, cacheRecords := s.copyCache(pageIndex)
	if s.isEnded {
		return
	}
	history := store.State().GetHistory()
	records, snapshot := store.NewSnapshot()
	s.snapshot, s.receivedPosition = snapshot, store.Position()
	defer s.closeSnapshot()
	drafts := records.HoldDrafts()
	defer s.config.Drafts.Release(drafts...)
	uploaded := map[*drafttable.Entry]*api.Draft{}
	if usesUploadedDrafts {
		history = batchlog.ExtendHistory(history, uploadedSnapshotWriter)
		for _, held := range drafts {
			uploaded[held] = held.Uploaded()
		}
	}
	if !s.replicateDrafts(slices.DeleteFunc(slices.Clone(drafts), func(held *drafttable.Entry) bool { return uploaded[held] != nil })) {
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
			if held := records.GetEntry(string(record.GetKey())); uploaded[held] != nil {
				record.Draft = uploaded[held]
			} else {
				record.IsDraftMissing = held != nil && held.IsCorrupt()
			}
		}
		page.Records, cacheRecords = append(cacheRecords, page.Records...), nil
		if start == recordset.KeyLimit {
			page.History = history
		}
		if !s.sendPage(page) {
			return
		}
	}
	return pageIndex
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
func (s *Sender) copyCache(pageIndex uint64) (nextPageIndex uint64, unsent []*api.PairRecord) {
	store := s.config.Store
	cache, position := store.Records().WithoutDrafts(), store.Position()
	for start := ""; ; pageIndex++ {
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
			return pageIndex, unsent
		}
		if !s.sendPage(&api.PairCopy{PageIndex: pageIndex, Records: unsent}) {
			return 0, nil
		}
	}
}
