package holds

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

// Adopt precedes a primary term. It applies the holds that lack no answered write, in a batch that deletes their guards,
// and salvages the others. It returns that batch.
func (t *Table) Adopt() []*api.PairRecord {
	var records []replica.Record
	var adopted []*Hold
	for _, hold := range t.List() {
		if !t.isComplete(hold) {
			t.completeStreamID = 0
			t.abandon(hold)
			continue
		}
		if adopted = append(adopted, hold); t.hasGuard(hold.key) {
			record := hold.stored.message.GetRecord()
			records = append(records, replica.Record{Key: hold.key, Value: record.GetValue(), Draft: record.GetDraft()}, replica.NewDeletion(replica.FormatGuardKey(hold.key)))
		}
	}
	var batch []*api.PairRecord
	if len(records) > 0 { // its writer tells the former primary that its holds need no salvage
		batch = t.config.Store.AppendBatch(cmp.Or(t.completeStreamID, t.config.Monitor.GenerateID()), records, false)
	}
	for _, hold := range adopted {
		t.drop(hold)
	}
	t.completeStreamID = 0
	return batch
}

func (t *Table) isComplete(hold *Hold) bool {
	stored, present := hold.stored.message.GetRank(), t.config.Store.State().GetRank()
	return stored != nil && !hold.isStoring &&
		stored.GetEpoch() == present.GetEpoch() && stored.GetRound() == present.GetRound() && stored.GetResumption() == present.GetResumption()
}

// BeginFollowing precedes the first batch of a stream from the primary term writer, which has history.
func (t *Table) BeginFollowing(writer uint64, history *api.PairHistory) {
	t.completeStreamID = 0
	for _, hold := range t.List() {
		wasAdopted := slices.ContainsFunc(history.GetStamps(), func(stamp *api.PairStamp) bool { return stamp.GetWriter() == hold.streamID })
		switch {
		case hold.latest.message.GetWriter() == writer: // it stays until that term has sent it again
		case wasAdopted, t.isComplete(hold) && !t.hasGuard(hold.key):
			t.drop(hold)
		default:
			t.abandon(hold)
		}
	}
}

// BecomeMember follows the batch from which the primary of streamID waits for this machine. It has sent all its holds by then.
func (t *Table) BecomeMember(streamID uint64) {
	t.completeStreamID = streamID
	for _, hold := range t.List() {
		if hold.dueRank = nil; hold.streamID != streamID {
			t.drop(hold)
		} else {
			t.deleteStored(hold) // the primary has stored it too, or a later one
		}
	}
}

// NotePairing follows a pairing on the primary. Its stored holds are now outdated, and remain only for a crash of both machines.
// They get the ID of the stream, so that they are not salvaged if the standby adopts their successors.
func (t *Table) NotePairing() {
	for _, hold := range t.List() {
		if hold.stored.message != nil {
			t.commitStored(hold, hold.stored, hold.stored.message.GetRank())
		}
	}
}

func (t *Table) abandon(hold *Hold) {
	hold.isAbandoned = true
	if t.remove(hold); !hold.isStoring {
		t.salvageStored(hold)
	}
}

// salvageStored discards a later state that is only in memory, because no call has been answered with it.
func (t *Table) salvageStored(hold *Hold) {
	if stored := hold.stored.message; stored != nil {
		t.deleteStored(hold, t.config.Salvage.StageRecords([]*api.PairRecord{stored.GetRecord()}, "")...)
	}
	t.config.Drafts.Release(hold.latest.draft)
}
