package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// hasOutdatedResolution reports whether the group resolves a conflict that is no longer as its user saw it.
func (a *groupApplier) hasOutdatedResolution() bool {
	return !a.change.isResent && a.change.result.FinishedID == "" && slices.ContainsFunc(a.group.mutations, func(m *mutation) bool {
		if m.Resolution == nil {
			return false
		}
		conflict := a.change.getConflict(m.Resolution.ConflictId)
		if conflict == nil || conflict.Resolved || namespace.DecodeKey(conflict.Copy) != m.key {
			return true
		}
		original := namespace.DecodeKey(conflict.Original)
		return m.Resolution.OriginalVersionId != nil && a.change.containsDirectory(original.DirectoryID) &&
			a.change.getName(original).Head.VersionId != m.Resolution.GetOriginalVersionId()
	})
}

// displaces reports whether m, in an accepted group, puts a file in place of the directory head.
func (m *mutation) displaces(head *api.Inode) bool {
	return m.DisplacesDirectory && !m.isCompanion && namespace.IsDirectory(head)
}

// applyAccepted applies m. A directory that it displaces stays linked, because other shards may have its entries.
func (a *groupApplier) applyAccepted(m *mutation) {
	if !m.DisplacesDirectory {
		a.writer.applyMutation(m, m.Fence)
		return
	}
	head := a.change.getName(m.key).Head
	if a.writer.applyMutation(m, m.Fence); m.displaces(head.Inode) {
		id := identifier.Derive("displaced", m.VersionId)
		a.group.reportCopy(a.copies.writeCopy(
			&api.Conflict{Id: id, Original: m.Key, User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_NAME_COLLISION},
			&api.Entry{Inode: head.Inode, VersionId: id, SaveTime: m.SaveTime, User: m.User}))
	}
}

// recordResolution follows the application of m. A deletion has resolved its conflict already.
func (a *groupApplier) recordResolution(m *mutation) {
	if m.Resolution == nil || m.Inode == nil {
		return
	}
	a.names.resolveConflict(m.Resolution.ConflictId)
	wasHidden := a.names.findChange(m.key).before.Hidden
	a.names.updateHead(m.key, func(record *api.NameRecord) {
		record.Head.Hidden, record.Head.IsEditedCopy, record.ConflictId = wasHidden, false, ""
	})
}

// discardResolution empties a rejected group that resolves a conflict, so that no part of it takes effect.
func (g *group) discardResolution() {
	if slices.ContainsFunc(g.mutations, func(m *mutation) bool { return m.Resolution != nil }) {
		g.mutations = nil
	}
}
