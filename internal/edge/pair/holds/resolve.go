package holds

import (
	"cmp"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// Adopt precedes a primary term. It applies the holds that lack no answered write, in a batch that deletes their guards,
// and salvages the others. It returns that batch.
func (t *Table) Adopt() []*api.PairRecord {
	var records []replica.Record
	for _, hold := range t.List() {
		if !t.isComplete(hold) {
			t.adoptionWriter = 0
			t.abandon(hold)
			continue
		}
		delete(t.holds, hold.key)
		if t.adopted = append(t.adopted, hold); t.hasGuard(hold.key) {
			record := hold.stored.message.GetRecord()
			records = append(records, replica.Record{Key: hold.key, Value: record.GetValue(), Draft: record.GetDraft()}, replica.NewDeletion(replica.FormatGuardKey(hold.key)))
		}
	}
	var batch []*api.PairRecord
	if len(records) > 0 {
		batch = t.config.Store.AppendBatch(cmp.Or(t.adoptionWriter, t.config.Monitor.GenerateID()), records, false)
	}
	t.adoptionWriter = 0
	return batch
}

// DropAdopted follows a change of the rank or of the records, after which no partner takes the holds that Adopt has applied.
func (t *Table) DropAdopted() {
	for _, hold := range t.adopted {
		t.drop(hold)
	}
	t.adopted = nil
}

func (t *Table) isComplete(hold *Hold) bool {
	return !hold.isStoring && t.IsPresentRank(hold.stored.message.GetRank())
}

// IsPresentRank reports whether rank differs from the machine's only in its positions.
func (t *Table) IsPresentRank(rank *api.PairRank) bool {
	present := t.config.Store.State().GetRank()
	return rank != nil && rank.GetEpoch() == present.GetEpoch() && rank.GetRound() == present.GetRound() && rank.GetResumption() == present.GetResumption()
}

// LacksAny reports whether a guard has no hold that Adopt would apply.
func (t *Table) LacksAny() (lacksHold bool) {
	t.config.Store.Records().ScanValues(replica.PrefixHoldGuard, kv.ComputePrefixEnd(replica.PrefixHoldGuard), func(guardKey string, _ []byte) bool {
		hold := t.holds[strings.TrimPrefix(guardKey, replica.PrefixHoldGuard)]
		lacksHold = hold == nil || !t.isComplete(hold)
		return !lacksHold
	})
	return lacksHold
}

// Export returns the holds that lack no write that was answered under the machine's rank, and a reference to each of their drafts.
func (t *Table) Export() (messages []*api.PairHold, drafts []*drafttable.Entry) {
	for _, hold := range slices.Concat(t.List(), t.adopted) {
		if message := hold.latest.message; message.GetRank() == nil || t.IsPresentRank(message.GetRank()) {
			messages = append(messages, &api.PairHold{Record: message.GetRecord(), Writer: message.GetWriter(), Serial: message.GetSerial(), StreamId: hold.streamID})
			hold.latest.draft.Retain()
			drafts = append(drafts, hold.latest.draft)
		}
	}
	return messages, drafts
}

// Import starts to store the result of Export on a partner with the present rank, whose bytes this machine has received.
func (t *Table) Import(messages []*api.PairHold) {
	for _, message := range messages {
		if t.hasGuard(string(message.GetRecord().GetKey())) {
			hold := t.Put(message)
			if hold.streamID = message.GetStreamId(); hold.streamID != 0 {
				t.adoptionWriter = deriveImportWriter(hold.streamID)
			}
			t.startStore(hold)
		}
	}
}

// deriveImportWriter differs from streamID, with which the partner may have written another batch while it served alone.
func deriveImportWriter(streamID uint64) uint64 { return streamID ^ 2 }

// BeginFollowing precedes the first batch of a stream from the primary term writer, which has history.
func (t *Table) BeginFollowing(writer uint64, history *api.PairHistory) {
	t.adoptionWriter = 0
	t.DropAdopted()
	for _, hold := range t.List() {
		wasAdopted := slices.ContainsFunc(history.GetStamps(), func(stamp *api.PairStamp) bool {
			return stamp.GetWriter() == hold.streamID || stamp.GetWriter() == deriveImportWriter(hold.streamID)
		})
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
	t.adoptionWriter = streamID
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
