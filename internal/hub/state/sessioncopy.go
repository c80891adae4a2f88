package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

func (g *group) deriveConflictID(m *mutation) string {
	return identifier.Derive("save", g.holder.Office, m.key.String(), m.VersionId)
}

// isAlreadyKept reports whether the version of m has been the head or a conflict copy, or the head has its bytes.
// Both machines of a pair can send one save, under different operation and edit session IDs.
func (g *group) isAlreadyKept(m *mutation) bool {
	return g.getConflict(g.deriveConflictID(m)) != nil || g.findVersion(m.key, m.VersionId) != nil || g.hasKey(g.formatCopiedKey(m)) || g.equalsOtherHead(m)
}

// equalsOtherHead reports whether somebody else has made the same change as m.
func (g *group) equalsOtherHead(m *mutation) bool {
	head := g.getName(m.key).Head
	return m.ComparesWithHead && m.IsSave && !m.ChangesPermissions && m.Mode != api.Mutation_RECOVERY && head.User.GetOffice() != g.holder.Office &&
		haveEqualBytes(m.Inode, head.Inode) && (g.revision < 2 || namespace.HaveEqualStreams(m.Inode, head.Inode)) &&
		!slices.ContainsFunc(g.mutations, func(other *mutation) bool { return other.key == m.key && other.BaseVersionId == head.VersionId })
}

// writeSessionCopy creates or updates the conflict copy of the edit session and key of m.
// A possibly incomplete save replaces no complete one.
func (g *group) writeSessionCopy(m *mutation, base string, cause api.Conflict_Cause, isApplied bool) {
	if isApplied && g.followsReplacedFence(m) {
		return
	}
	if set := findAppliedSet(g, m); isApplied && set != nil {
		set.appliedSave = m
		return
	}
	edit := g.getEdit(m)
	conflict := g.findGrowingConflict(edit.GetConflictId())
	if conflict != nil && m.Replaced != nil && g.getName(namespace.DecodeKey(conflict.Copy)).Head.VersionId == m.Replaced.VersionId {
		conflict = nil // m has no proof that it derives from the copy
	}
	isSeparate := m.Mode == api.Mutation_RECOVERY && conflict != nil && conflict.Cause != api.Conflict_RECOVERY
	if m.Mode == api.Mutation_RECOVERY {
		cause = api.Conflict_RECOVERY
	}
	if (!m.IsSave && m.ChangesPermissions || m.FollowsRejectedRestriction) && cause == api.Conflict_LEASE_LOST {
		cause = api.Conflict_PERMISSIONS
	}
	originalID := base
	if edit.GetConflictId() != "" {
		originalID = edit.OriginalVersionId
	}
	if conflict == nil || isSeparate {
		conflict = &api.Conflict{Id: g.deriveConflictID(m), Original: m.Key, Cause: cause}
	} else if conflict.Cause == api.Conflict_RECOVERY {
		conflict.Cause = cause
	}
	conflict.User, conflict.SaveTime, conflict.Applied, conflict.Resolved = m.User, m.SaveTime, isApplied, false
	version := m.newVersion(0)
	version.Inode = proto.CloneOf(m.Inode)
	if originalID != "" && !m.HasExactPermissions {
		if original := g.findVersion(m.key, originalID).GetInode(); original.GetKind() == m.Inode.Kind && original.FileId != m.Inode.FileId {
			version.Inode.Mode, version.Inode.Uid, version.Inode.Gid = original.Mode, original.Uid, original.Gid
			version.Inode.Xattrs = original.Xattrs
		}
	}
	if m.ComparesWithHead && m.Mode == api.Mutation_RECOVERY && conflict.Copy == nil {
		g.reserveCopyStem(conflict, version.Inode)
	}
	g.reportCopy(g.writeCopy(conflict, version))
	if !isApplied && m.Mode != api.Mutation_RECOVERY {
		g.indexCopiedVersion(m, conflict.Copy)
	}
	if !isSeparate {
		g.updateEdit(m, func(edit *api.EditRecord) {
			edit.ConflictId, edit.OriginalVersionId = conflict.Id, originalID
			edit.CopiedFileId, edit.CopiedContentId = m.Inode.FileId, m.Inode.ContentId
		})
	}
}

// reserveCopyStem names a new copy with a stem that no other copy has or gets, so that it joins no file set.
func (g *group) reserveCopyStem(conflict *api.Conflict, original *api.Inode) {
	conflict.OriginalPath, conflict.CopyPath = original.Name, g.chooseEligibleConflictName(conflict, original, g.isStemUnused)
	key := g.newKey(conflict.Original.DirectoryId, conflict.CopyPath)
	conflict.Copy = key.Encode()
	g.setValue(formatStemKey(key), nil)
}

// findGrowingConflict returns nil if the conflict does not exist, or somebody holds or has changed its copy.
func (g *group) findGrowingConflict(conflictID string) *api.Conflict {
	conflict := g.getConflict(conflictID)
	if conflict == nil {
		return nil
	}
	key := namespace.DecodeKey(conflict.Copy)
	hadStopped := g.isResent && g.resentCopies != nil && !g.isResentCopy(key)
	if hadStopped || g.isCopyNameLeased(key) || g.getName(key).Head.ConflictId != conflictID {
		return nil
	}
	return conflict
}

// getCopiedInode returns the identity of the contents in the copy of the edit session and key of m, or nil.
func (g *group) getCopiedInode(m *mutation) *api.Inode {
	edit := g.getEdit(m)
	if edit.GetConflictId() == "" {
		return nil
	}
	return &api.Inode{FileId: edit.CopiedFileId, ContentId: edit.CopiedContentId}
}

// freezeCopies makes the sessions of mutations start new copies, unless their copies hold kept.
// The user has deleted the contents or renamed them, perhaps to another shard, so no save supersedes them.
func (g *group) freezeCopies(mutations []*mutation, kept *api.Inode) {
	for _, m := range mutations {
		if copied := g.getCopiedInode(m); copied != nil && !haveSameContents(copied, kept) {
			g.updateEdit(m, func(edit *api.EditRecord) { edit.ConflictId = "" })
		}
	}
}
