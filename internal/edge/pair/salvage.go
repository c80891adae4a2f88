package pair

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	salvageRetryInterval = time.Second
	// maxSalvageRetryInterval applies to a set that keeps failing, as one with a damaged save does.
	maxSalvageRetryInterval = 30 * time.Second
	salvageIDLength         = 16
)

// salvageSet holds records that the serving machine may lack, until the hub has their saves.
type salvageSet struct {
	id                 string
	abandonedSessionID string // see Config.Salvage
	records            []replica.Record
	drafts             []*heldDraft
	failureCount       int
}

// listUnmatchedLocked returns the machine's save records that history does not descend from, with the others of their units.
// A record is matched also if its replacement has the same batch, bytes or value, or if any of replacements has its save.
func (m *Machine) listUnmatchedLocked(history *api.PairHistory, replacements []*api.PairRecord) []*api.PairRecord {
	replacementsByKey := map[string]*api.PairRecord{}
	for _, record := range replacements {
		replacementsByKey[string(record.GetKey())] = record
	}
	getDraftsBySave := sync.OnceValue(func() map[string]*api.Draft {
		drafts := map[string]*api.Draft{}
		for _, record := range replacements {
			if saveID := m.getSaveID(record); saveID != "" && !record.GetIsDraftMissing() {
				drafts[saveID] = record.GetDraft()
			}
		}
		return drafts
	})
	hasSameSave := func(record *api.PairRecord) bool {
		draft := getDraftsBySave()[m.getSaveID(record)]
		return draft != nil && proto.Equal(draft, record.GetDraft())
	}
	isMatched := func(record *api.PairRecord) bool {
		if includesBatch(history, record.GetStamp()) {
			return true
		}
		other := replacementsByKey[string(record.GetKey())]
		hasSameValue := other != nil && !other.GetIsDraftMissing() && bytes.Equal(record.GetValue(), other.GetValue())
		hasSameBytes := len(record.GetDraft().GetSegments()) > 0 && record.GetDraft() == other.GetDraft()
		return hasSameBytes || hasSameValue || proto.Equal(record.GetStamp(), other.GetStamp()) || hasSameSave(record)
	}
	getUnit := func(record *api.PairRecord) (unit string) {
		if m.config.GetSalvageUnit != nil {
			unit = m.config.GetSalvageUnit(replica.Record{Key: string(record.GetKey()), Value: record.GetValue()})
		}
		return cmp.Or(unit, string(record.GetKey()))
	}
	records, isUnmatched := m.records.listSaveRecords(m.config.Store), map[string]bool{}
	for _, record := range records {
		if !isMatched(record) {
			isUnmatched[getUnit(record)] = true
		}
	}
	return slices.DeleteFunc(records, func(record *api.PairRecord) bool { return len(isUnmatched) == 0 || !isUnmatched[getUnit(record)] })
}

func (m *Machine) getSaveID(record *api.PairRecord) string {
	if m.config.GetSaveID == nil {
		return ""
	}
	return m.config.GetSaveID(replica.Record{Key: string(record.GetKey()), Value: record.GetValue()})
}

// findAbandonedSessionLocked returns the lease session of this machine's records if the partner, which has history, has
// started another one. The partner then lacked the last state of that lease session, so this machine has it.
func (m *Machine) findAbandonedSessionLocked(history *api.PairHistory) (sessionID string) {
	if own := m.state.GetHistory().GetLeaseSessionId(); own != cmp.Or(history.GetLeaseSessionId(), own) {
		return own
	}
	return ""
}

// stageSalvageLocked queues records for salvage, and returns the writes that make the queue durable.
func (m *Machine) stageSalvageLocked(records []*api.PairRecord, abandonedSessionID string) (writes []kv.Write) {
	id := fmt.Sprintf("%0*x", salvageIDLength, m.generateID())
	for index, record := range records {
		record = proto.CloneOf(record)
		record.AbandonedSessionId = abandonedSessionID
		m.queueForSalvageLocked(id, record)
		writes = append(writes, kv.Write{Key: fmt.Sprintf("%s%s%016x", salvagePrefix, id, index), Value: wire.MustMarshal(record)})
	}
	m.roleChanged.Broadcast()
	return writes
}

func (m *Machine) queueForSalvageLocked(id string, record *api.PairRecord) {
	if len(m.salvage) == 0 || m.salvage[len(m.salvage)-1].id != id {
		m.salvage = append(m.salvage, &salvageSet{id: id, abandonedSessionID: record.GetAbandonedSessionId()})
	}
	set := m.salvage[len(m.salvage)-1]
	set.records = append(set.records, replica.Record{Key: string(record.GetKey()), Value: record.GetValue(), Draft: record.GetDraft()})
	if record.GetDraft() != nil {
		set.drafts = append(set.drafts, m.holdDraftLocked(record.GetDraft()))
	}
}

func (m *Machine) recoverSalvageLocked() error {
	return scanMessages(m.config.Store, salvagePrefix, func(key string, record *api.PairRecord) {
		m.queueForSalvageLocked(key[:salvageIDLength], record)
	})
}

// runSalvagerLocked takes the sets in turn, so that one that keeps failing delays no other.
func (m *Machine) runSalvagerLocked() {
	for !m.isClosed {
		if len(m.salvage) == 0 {
			m.roleChanged.Wait()
			continue
		}
		set := m.salvage[0]
		var err error
		sched.RunUnlocked(&m.mutex, func() { err = m.config.Salvage(set.records, set.abandonedSessionID) })
		if m.isClosed {
			return
		}
		if m.salvage = m.salvage[1:]; err != nil {
			m.logger.Warn("cannot salvage saves yet", "record_count", len(set.records), "error", err)
			m.salvage = append(m.salvage, set)
			set.failureCount++
			m.sleepLocked(min(time.Duration(1+set.failureCount/30)*salvageRetryInterval, maxSalvageRetryInterval))
			continue
		}
		m.logger.Info("salvaged the saves that the serving machine may lack", "record_count", len(set.records))
		m.disk.replacedDrafts = append(m.disk.replacedDrafts, set.drafts...)
		m.commitLocked([]kv.Write{{Key: salvagePrefix + set.id, End: kv.ComputePrefixEnd(salvagePrefix + set.id), Delete: true}})
	}
}

func (m *Machine) countSalvageLocked() (recordCount uint32) {
	for _, set := range m.salvage {
		recordCount += uint32(len(set.records))
	}
	return recordCount
}

func (m *Machine) countOfficeSalvageLocked() int {
	return int(m.countSalvageLocked() + m.state.GetPartnerSalvageCount())
}

// storePartnerSalvageCountLocked keeps recordCount across restarts, because the partner may stop before it has finished.
func (m *Machine) storePartnerSalvageCountLocked(recordCount uint32) {
	if recordCount != m.state.GetPartnerSalvageCount() && !m.isClosed {
		m.state.PartnerSalvageCount = recordCount
		m.commitLocked(nil)
	}
}

// WaitSalvaged blocks until Status.SalvageCount is 0, and fails if timeout passes first.
func (m *Machine) WaitSalvaged(timeout time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sched.WaitUntil(m.config.Scheduler, m.progressMade, timeout, func() bool { return m.isClosed || m.countOfficeSalvageLocked() == 0 })
	if m.countOfficeSalvageLocked() > 0 {
		return fmt.Errorf("%d records on %s and %d on %s await salvage after %s",
			m.countSalvageLocked(), m.config.Machine, m.state.GetPartnerSalvageCount(), m.config.Partner, timeout)
	}
	return nil
}
