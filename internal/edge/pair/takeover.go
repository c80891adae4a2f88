package pair

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/edge/pair/writethrough"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

var errDraftsRepaired = errors.New("damaged saves are replaced with their copies at the hub")

// canUseStoredRecordsLocked reports whether the hub holds every acknowledged save. A disk that the holder did
// not know may have replaced one with which it paired, and acknowledged more saves, during an outage.
func (m *Machine) canUseStoredRecordsLocked(entry *api.RegistryEntry) bool {
	return entry.GetIsDrained() && slices.Contains(entry.GetDiskIds(), m.store.State().GetDiskId())
}

// replaceRecordsLocked blocks to prepare the takeover of a machine that is out of sync. It continues from the
// hub's records if they are complete, by themselves or with its own, and otherwise starts a new lease session and salvages them.
func (m *Machine) replaceRecordsLocked(entry *api.RegistryEntry) (isReplaced bool) {
	stored, isListed := m.registry.ListRecords(entry.GetEpoch())
	if !isListed {
		return false
	}
	var writes []kv.Write
	history := entry.GetHistory()
	merged, mergedHistory := writethrough.MergeDelta(m.store, m.drafts, entry.GetFloor(), stored)
	stored = filterByPrefix(stored, replica.PrefixSave)
	switch {
	case m.canUseStoredRecordsLocked(entry):
	case mergedHistory != nil:
		m.monitor.Logger.Info("continuing from this disk and the changes at the hub")
		stored, history = merged, mergedHistory
	default:
		history = &api.PairHistory{LeaseSessionId: identifier.Generate(m.config.Scheduler)}
		m.monitor.Logger.Warn("taking over without some acknowledged saves", "lease_session", history.GetLeaseSessionId())
		markers := filterByPrefix(slices.Concat(m.store.Records().ListSaveRecords(), stored), replica.PrefixWriteMarker)
		if stored = slices.DeleteFunc(stored, (*api.PairRecord).GetIsDraftMissing); len(stored) > 0 {
			stored = append(stored, &api.PairRecord{Key: []byte(replica.KeyPartialLog), Value: []byte(entry.GetHistory().GetLeaseSessionId())})
		}
		writes = m.salvage.StageRecords(stored, "")
		stored = markers
	}
	writes = append(writes, m.salvage.StageUnmatched(history, stored, entry.GetHistory())...)
	m.store.ReplaceForTakeover(entry.GetEpoch(), history, stored, writes)
	m.holds.DropAdopted()
	return true
}

// filterByPrefix returns, in the same array, the records whose keys have prefix.
func filterByPrefix(records []*api.PairRecord, prefix string) []*api.PairRecord {
	return slices.DeleteFunc(records, func(record *api.PairRecord) bool { return !strings.HasPrefix(string(record.GetKey()), prefix) })
}

// listIntactCopiesLocked may block. It returns the hub's copies of the records with damaged drafts, which the
// first updates under epoch would delete. A machine that was out of sync has just read those records.
func (m *Machine) listIntactCopiesLocked(epoch uint64) (copies []replica.Record, isListed bool) {
	if m.claim.isOutOfSync || !m.drafts.HasDamaged() {
		return nil, true
	}
	stored, isListed := m.registry.ListRecords(epoch)
	for _, record := range stored {
		key, local := string(record.GetKey()), m.store.Records()
		if m.drafts.IsDamaged(local.GetEntry(key)) && !record.GetIsDraftMissing() && proto.Equal(record.GetStamp(), local.ReadRecord(key).GetStamp()) {
			copies = append(copies, replica.Record{Key: key, Value: record.GetValue(), Draft: record.GetDraft()})
		}
	}
	return copies, isListed && m.mayClaimLocked()
}
