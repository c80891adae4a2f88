package salvage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// StageUnmatched is StageRecords for what this machine would lose if replacements, which have history, replaced its
// save records. partnerHistory is the latest that is known of the partner.
func (q *Queue) StageUnmatched(history *api.PairHistory, replacements []*api.PairRecord, partnerHistory *api.PairHistory) []kv.Write {
	return q.StageRecords(q.listUnmatched(history, replacements), q.findAbandonedSession(partnerHistory))
}

// listUnmatched returns the machine's save records that history does not descend from, with the others of their units.
// A record is matched also if its replacement has the same batch, bytes or value, or if any of replacements has its save.
func (q *Queue) listUnmatched(history *api.PairHistory, replacements []*api.PairRecord) []*api.PairRecord {
	replacementsByKey := map[string]*api.PairRecord{}
	for _, record := range replacements {
		replacementsByKey[string(record.GetKey())] = record
	}
	getDraftsBySave := sync.OnceValue(func() map[string]*api.Draft {
		drafts := map[string]*api.Draft{}
		for _, record := range replacements {
			if saveID := classifyRecord(record, q.config.GetSaveID); saveID != "" && !record.GetIsDraftMissing() {
				drafts[saveID] = record.GetDraft()
			}
		}
		return drafts
	})
	hasSameSave := func(record *api.PairRecord) bool {
		draft := getDraftsBySave()[classifyRecord(record, q.config.GetSaveID)]
		return draft != nil && proto.Equal(draft, record.GetDraft())
	}
	isMatched := func(record *api.PairRecord) bool {
		if batchlog.IncludesBatch(history, record.GetStamp()) {
			return true
		}
		other := replacementsByKey[string(record.GetKey())]
		hasSameValue := other != nil && !other.GetIsDraftMissing() && bytes.Equal(record.GetValue(), other.GetValue())
		hasSameBytes := len(record.GetDraft().GetSegments()) > 0 && record.GetDraft() == other.GetDraft()
		return hasSameBytes || hasSameValue || proto.Equal(record.GetStamp(), other.GetStamp()) || hasSameSave(record)
	}
	getUnit := func(record *api.PairRecord) string {
		return cmp.Or(classifyRecord(record, q.config.GetUnit), string(record.GetKey()))
	}
	records, isUnmatched := q.config.Store.Records().ListSaveRecords(), map[string]bool{}
	for _, record := range records {
		if !isMatched(record) {
			isUnmatched[getUnit(record)] = true
		}
	}
	return slices.DeleteFunc(records, func(record *api.PairRecord) bool { return len(isUnmatched) == 0 || !isUnmatched[getUnit(record)] })
}

// classifyRecord returns "" if classify is nil.
func classifyRecord(record *api.PairRecord, classify func(replica.Record) string) string {
	if classify == nil {
		return ""
	}
	return classify(replica.Record{Key: string(record.GetKey()), Value: record.GetValue()})
}

// findAbandonedSession returns the lease session of this machine's records if the partner has started another one.
// The partner then lacked the last state of that lease session, so this machine has it.
func (q *Queue) findAbandonedSession(partnerHistory *api.PairHistory) (sessionID string) {
	if own := q.config.Store.State().GetHistory().GetLeaseSessionId(); own != cmp.Or(partnerHistory.GetLeaseSessionId(), own) {
		return own
	}
	return ""
}
