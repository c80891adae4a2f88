package drafttable

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

const fullDiskRetryInterval = time.Second

// Flush holds the drafts of the batches that one fsync of the records covers.
type Flush struct {
	unsynced []*Entry
	replaced []*Entry
}

// HoldForRecord is Hold for a record of the batch at position. The next Flush fsyncs the draft.
func (t *Table) HoldForRecord(draft *api.Draft, position uint64) *Entry {
	held := t.Hold(draft)
	held.firstPosition = min(held.firstPosition, position)
	if !held.isSynced {
		t.nextFlush.unsynced = append(t.nextFlush.unsynced, held)
	}
	return held
}

// ReleaseAfterFlush releases entries at the end of the next Flush, when no crash can restore their records.
func (t *Table) ReleaseAfterFlush(entries ...*Entry) {
	t.nextFlush.replaced = append(t.nextFlush.replaced, entries...)
}

// BeginFlush blocks to fsync the drafts of the records that were applied before the call. It returns false if the monitor closes.
func (t *Table) BeginFlush() (flush Flush, isSynced bool) {
	flush, t.nextFlush = t.nextFlush, Flush{}
	for _, held := range flush.unsynced {
		err := t.Sync(held)
		for ; errors.Is(err, content.ErrNoSpace) && !t.monitor.IsClosed(); err = t.Sync(held) {
			t.monitor.Sleep(fullDiskRetryInterval)
		}
		if t.monitor.IsClosed() {
			return flush, false
		}
		if err != nil {
			t.monitor.Logger.Error("a stored save lacks bytes on this machine", "error", err)
			t.markDamaged(held)
		}
	}
	return flush, true
}

// FinishFlush follows the fsync of the records of flush.
func (t *Table) FinishFlush(flush Flush) { t.Release(flush.replaced...) }
