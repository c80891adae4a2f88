package drafttable

import "slices"

func (t *Table) markDamaged(held *Entry) {
	if t.lacksBytes = true; !slices.Contains(t.damaged, held) {
		t.damaged = append(t.damaged, held)
	}
}

// IsDamaged reports whether the bytes of held, which may be nil, have failed their verification on this machine.
func (t *Table) IsDamaged(held *Entry) bool {
	return slices.Contains(t.damaged, held) && !held.isSynced
}

// HasDamaged forgets the damaged drafts that are repaired or no longer needed, and reports whether any is left.
func (t *Table) HasDamaged() bool {
	t.damaged = slices.DeleteFunc(t.damaged, func(held *Entry) bool { return held.isSynced || held.referenceCount == 0 })
	return len(t.damaged) > 0
}

// LacksBytes reports whether the next catch-up of this machine must be a snapshot, which restores the bytes.
func (t *Table) LacksBytes() bool { return t.lacksBytes }

// MarkBytesRestored follows a snapshot.
func (t *Table) MarkBytesRestored() { t.lacksBytes = false }

// RepairDamaged blocks for one attempt to verify each damaged draft, which reads its bad blocks from the standby.
// It stops once isCanceled returns true.
func (t *Table) RepairDamaged(isCanceled func() bool) {
	for _, held := range slices.Clone(t.damaged) {
		if isCanceled() || held.referenceCount == 0 {
			continue
		}
		held.Retain()
		if err := t.Sync(held); err != nil {
			t.monitor.Logger.Warn("cannot repair a stored save from the partner", "error", err)
		} else {
			held.isCorrupt = false
		}
		t.Release(held)
	}
	if !isCanceled() && !t.HasDamaged() {
		t.MarkBytesRestored()
	}
}
