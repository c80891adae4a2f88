package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// hasOutdatedResolution reports whether the group resolves a conflict that is no longer as its user saw it.
func (g *group) hasOutdatedResolution() bool {
	return !g.isResent && g.result.FinishedID == "" && slices.ContainsFunc(g.mutations, func(m *mutation) bool {
		if m.Resolution == nil {
			return false
		}
		conflict := g.getConflict(m.Resolution.ConflictId)
		if conflict == nil || conflict.Resolved || namespace.DecodeKey(conflict.Copy) != m.key {
			return true
		}
		original := namespace.DecodeKey(conflict.Original)
		return m.Resolution.OriginalVersionId != nil && g.containsDirectory(original.DirectoryID) &&
			g.getName(original).Head.VersionId != m.Resolution.GetOriginalVersionId()
	})
}

// recordResolution follows the application of m. A deletion has resolved its conflict already.
func (g *group) recordResolution(m *mutation) {
	if m.Resolution == nil || m.Inode == nil {
		return
	}
	g.resolveConflict(m.Resolution.ConflictId)
	wasHidden := g.nameIndex[m.key].before.Hidden
	g.updateHead(m.key, func(record *api.NameRecord) {
		record.Head.Hidden, record.Head.IsEditedCopy, record.ConflictId = wasHidden, false, ""
	})
}

// discardResolution empties a rejected group that resolves a conflict, so that no part of it takes effect.
func (g *group) discardResolution() {
	if slices.ContainsFunc(g.mutations, func(m *mutation) bool { return m.Resolution != nil }) {
		g.mutations = nil
	}
}
