package holds

import (
	"leasefs/api"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

// StoreAll starts to store every hold. Call it when the partner is lost, and whenever the rank rises without one.
func (t *Table) StoreAll() {
	for _, hold := range t.List() {
		t.startStore(hold)
	}
}

// IsStoring reports whether the bytes of a hold are being fsynced.
func (t *Table) IsStoring() bool { return t.storingCount > 0 }

// WaitStored blocks until the present state of hold is fsynced on this machine, hold leaves the table, or the monitor closes.
func (t *Table) WaitStored(hold *Hold) error {
	monitor, flusher, serial := t.config.Monitor, t.config.Store.Flusher(), hold.Serial()
	if hold.stored.message.GetSerial() < serial {
		t.startStore(hold)
	}
	for t.Contains(hold) && !monitor.IsClosed() && hold.stored.message.GetSerial() < serial {
		if !hold.isStoring {
			return hold.storeError
		}
		monitor.ProgressMade.Wait()
	}
	for storedCount := hold.storedCount; !monitor.IsClosed() && flusher.SyncedCount() < storedCount; {
		monitor.ProgressMade.Wait()
	}
	return nil
}

func (t *Table) startStore(hold *Hold) {
	if hold.dueRank = t.config.Store.State().GetRank(); hold.isStoring {
		return
	}
	hold.isStoring = true
	t.storingCount++
	t.config.Monitor.Spawn(func() {
		for hold.dueRank != nil && t.isNeeded(hold) {
			t.storeLatest(hold)
			t.config.Monitor.ProgressMade.Broadcast()
		}
		hold.isStoring = false
		if t.storingCount--; hold.isAbandoned && !t.config.Monitor.IsClosed() {
			t.salvageStored(hold)
		}
		t.config.Monitor.ProgressMade.Broadcast()
	})
}

func (t *Table) isNeeded(hold *Hold) bool {
	return (t.Contains(hold) || hold.isAbandoned) && !t.config.Monitor.IsClosed()
}

// storeLatest blocks to fsync the bytes of hold, and then commits its record.
func (t *Table) storeLatest(hold *Hold) {
	drafts, latest, rank := t.config.Drafts, hold.latest, hold.dueRank
	latest.draft.Retain()
	var err error
	if hold.dueRank = nil; !drafts.Log(latest.draft) {
		err = drafts.Sync(latest.draft)
	}
	if hold.storeError = err; err != nil {
		t.config.Monitor.Logger.Error("cannot store unsaved writes", "error", err)
		t.adoptionWriter = 0
	}
	if err != nil || !t.isNeeded(hold) {
		drafts.Release(latest.draft)
		return
	}
	if hold.stored.message != nil {
		drafts.ReleaseAfterFlush(hold.stored.draft)
	}
	t.commitStored(hold, latest, rank)
}

// commitStored makes synced the stored state of hold.
func (t *Table) commitStored(hold *Hold, synced version, rank *api.PairRank) {
	hold.stored = version{draft: synced.draft, message: &api.PairHold{
		Record: synced.message.GetRecord(), Writer: synced.message.GetWriter(), Serial: synced.message.GetSerial(), StreamId: hold.streamID, Rank: rank,
	}}
	t.config.Store.Commit([]kv.Write{{Key: keyPrefix + hold.key, Value: wire.MustMarshal(hold.stored.message)}})
	hold.storedCount = t.config.Store.Flusher().AppliedCount()
}

// deleteStored commits the deletion of the stored state of hold, if it has one, atomically with otherWrites.
func (t *Table) deleteStored(hold *Hold, otherWrites ...kv.Write) {
	if hold.stored.message != nil {
		t.config.Drafts.ReleaseAfterFlush(hold.stored.draft)
		t.config.Store.Commit(append(otherWrites, kv.Write{Key: keyPrefix + hold.key, Delete: true}))
		hold.stored = version{}
	}
}
