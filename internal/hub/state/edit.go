package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// editTable records what the shard has taken from each edit session.
type editTable struct {
	*change
}

func (t *editTable) formatEditKey(editSessionID string, key namespace.Key) string {
	return joinParts(prefixEdit, t.holder.Office, editSessionID, key.DirectoryID, key.Name)
}

// getEdit returns nil if nothing is recorded for the edit session and key of m.
func (t *editTable) getEdit(m *mutation) *api.EditRecord {
	if m.EditSessionId == "" {
		return nil
	}
	return getRecord[api.EditRecord](t.View, t.formatEditKey(m.EditSessionId, m.key))
}

func (t *editTable) updateEdit(m *mutation, update func(*api.EditRecord)) {
	if m.EditSessionId == "" {
		return
	}
	edit := t.getEdit(m)
	if edit == nil {
		edit = &api.EditRecord{}
	}
	update(edit)
	t.putRecord(t.formatEditKey(m.EditSessionId, m.key), edit)
}

func (t *editTable) isSuperseded(m *mutation) bool {
	return slices.ContainsFunc([]string{m.EditSessionId, m.SalvagedSessionId}, func(editSessionID string) bool {
		if editSessionID == "" {
			return false
		}
		edit := getRecord[api.EditRecord](t.View, t.formatEditKey(editSessionID, m.key))
		return edit != nil && m.Sequence <= edit.Sequence
	})
}

// recordSequence makes the shard skip m and its predecessors when they are sent again, also as a salvaged flush record.
func (t *editTable) recordSequence(m *mutation) {
	flushed := &mutation{Mutation: &api.Mutation{EditSessionId: m.FlushSessionId, Sequence: m.FlushSequence}, key: m.key}
	for _, recorded := range []*mutation{m, flushed} {
		t.updateEdit(recorded, func(edit *api.EditRecord) { edit.Sequence = max(edit.Sequence, recorded.Sequence) })
	}
}
