package writethrough

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/localstore"
)

// MergeDelta returns the primary's save records and history as of its last acknowledgement, made from the records of
// store and those stored at the hub. It returns nil if they lack a change or the bytes of one.
func MergeDelta(store *localstore.Store, drafts *drafttable.Table, floor *api.PairRank, stored []*api.PairRecord) ([]*api.PairRecord, *api.PairHistory) {
	found := findDelta(store.State().GetDiskId(), floor, stored)
	if found == nil {
		return nil, nil
	}
	merged := selectLatestRecords(found.GetHistory(), store.Records().ListSaveRecords(), stored)
	var records []*api.PairRecord
	var mergedDigest recordDigest
	for _, key := range slices.Sorted(maps.Keys(merged)) {
		record, held := merged[key], store.Records().GetEntry(key)
		if record.GetIsDraftMissing() {
			var digest drafttable.Digest
			copy(digest[:], record.GetDraftDigest())
			if held = drafts.Find(digest); held == nil {
				return nil, nil
			}
			record = &api.PairRecord{Key: record.GetKey(), Value: record.GetValue(), Stamp: record.GetStamp(), Draft: held.Draft()}
		}
		if held != nil && record.GetDraft() == held.Draft() && !held.IsSynced() {
			return nil, nil // the partner must salvage its copy of the damaged bytes
		}
		mergedDigest.toggleRecord(key, record.GetStamp())
		records = append(records, record)
	}
	if !bytes.Equal(mergedDigest[:], found.GetRecordDigest()) {
		return nil, nil
	}
	return records, found.GetHistory()
}

// findDelta returns the delta among stored that names diskID and floor, or nil.
func findDelta(diskID uint64, floor *api.PairRank, stored []*api.PairRecord) *api.PairDelta {
	for _, record := range stored {
		found := &api.PairDelta{}
		if string(record.GetKey()) == deltaKey && proto.Unmarshal(record.GetValue(), found) == nil &&
			found.GetDiskId() == diskID && found.GetFloor().Compare(floor) == 0 {
			return found
		}
	}
	return nil
}

// selectLatestRecords returns, by key, the latest of stored and of those local records that are in history.
func selectLatestRecords(history *api.PairHistory, local, stored []*api.PairRecord) map[string]*api.PairRecord {
	latest := map[string]*api.PairRecord{}
	for _, record := range local {
		if batchlog.IncludesBatch(history, record.GetStamp()) {
			latest[string(record.GetKey())] = record
		}
	}
	for _, record := range stored {
		key, isTombstone := strings.CutPrefix(string(record.GetKey()), tombstonePrefix)
		position, latestPosition := record.GetStamp().GetPosition(), latest[key].GetStamp().GetPosition()
		if key != deltaKey && (position > latestPosition || position == latestPosition && latest[key].GetIsDraftMissing()) {
			if latest[key] = record; isTombstone {
				latest[key] = &api.PairRecord{Stamp: record.GetStamp(), Delete: true}
			}
		}
	}
	maps.DeleteFunc(latest, func(_ string, record *api.PairRecord) bool { return record.GetDelete() })
	return latest
}
