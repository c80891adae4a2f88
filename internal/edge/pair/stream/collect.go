package stream

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// collectUserRecords blocks to adopt the replica.PrefixUser records that only the standby has, and to merge
// those of reads that it served alone, so that the snapshot keeps them. It returns false if s ends.
func (s *Sender) collectUserRecords() bool {
	store := s.config.Store
	for startKey := []byte(replica.PrefixUser); len(startKey) > 0; {
		collect := &api.PairCollect{History: store.State().GetHistory(), StartKey: startKey}
		response := s.callStandby(&api.PairRequest{Body: &api.PairRequest_Collect{Collect: collect}}, standbySyncTimeout)
		if response == nil {
			return false
		}
		var adopted []replica.Record
		for _, record := range response.GetRecords() {
			unmatched := replica.Record{Key: string(record.GetKey()), Value: record.GetValue()}
			if own := store.Records().ReadRecord(unmatched.Key); own == nil {
				adopted = append(adopted, unmatched)
			} else if strings.HasPrefix(unmatched.Key, replica.PrefixObservedVersions) {
				merged := provenance.NewRecord(replica.Decode[api.ObservedVersions](replica.Record{Key: unmatched.Key, Value: own.GetValue()}))
				merged.Merge(provenance.NewRecord(replica.Decode[api.ObservedVersions](unmatched)))
				adopted = append(adopted, replica.NewRecord(unmatched.Key, merged.ObservedVersions))
			}
		}
		if len(adopted) > 0 {
			s.hooks.AdoptRecords(adopted)
		}
		startKey = response.GetNextKey()
	}
	return true
}

// ListUnmatchedUserRecords returns one page. The write markers of an earlier lease session follow the last one.
func (r *Receiver) ListUnmatchedUserRecords(collect *api.PairCollect) (records []*api.PairRecord, nextKey []byte) {
	store, prefix := r.config.Store, replica.PrefixUser
	if strings.HasPrefix(string(collect.GetStartKey()), replica.PrefixWriteMarker) {
		prefix = replica.PrefixWriteMarker
	}
	end := kv.ComputePrefixEnd(prefix)
	records, next := store.Records().ReadPage(min(max(string(collect.GetStartKey()), prefix), end), end)
	if next != end {
		nextKey = []byte(next)
	} else if prefix == replica.PrefixUser && collect.GetHistory().GetLeaseSessionId() != store.State().GetHistory().GetLeaseSessionId() {
		nextKey = []byte(replica.PrefixWriteMarker)
	}
	return slices.DeleteFunc(records, func(record *api.PairRecord) bool {
		return batchlog.IncludesBatch(collect.GetHistory(), record.GetStamp())
	}), nextKey
}
