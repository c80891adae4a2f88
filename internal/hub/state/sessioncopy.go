package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// sessionCopier keeps the rejected saves of an edit session in one growing copy.
type sessionCopier struct {
	*change
	copies *copyWriter
	group  *group
	edits  *editTable
	writer *mutationWriter
}

func (s *sessionCopier) deriveConflictID(m *mutation) string {
	return identifier.Derive("save", s.holder.Office, m.key.String(), m.VersionId)
}

// isAlreadyKept reports whether the version of m has been the head or a conflict copy, or the head has its bytes.
// Both machines of a pair can send one save, under different operation and edit session IDs.
func (s *sessionCopier) isAlreadyKept(m *mutation) bool {
	return s.getConflict(s.deriveConflictID(m)) != nil || s.findVersion(m.key, m.VersionId) != nil || s.hasKey(s.formatCopiedKey(m)) || s.equalsOtherHead(m)
}

// equalsOtherHead reports whether somebody else has made the same change as m.
func (s *sessionCopier) equalsOtherHead(m *mutation) bool {
	head := s.getName(m.key).Head
	return m.ComparesWithHead && m.IsSave && !m.ChangesPermissions && m.Mode != api.Mutation_RECOVERY && head.User.GetOffice() != s.holder.Office &&
		haveEqualBytes(m.Inode, head.Inode) && (s.group.revision < 2 || namespace.HaveEqualStreams(m.Inode, head.Inode)) &&
		!slices.ContainsFunc(s.group.mutations, func(other *mutation) bool { return other.key == m.key && other.BaseVersionId == head.VersionId })
}

// writeSessionCopy creates or updates the conflict copy of the edit session and key of m.
// A possibly incomplete save replaces no complete one.
func (s *sessionCopier) writeSessionCopy(m *mutation, base string, cause api.Conflict_Cause, isApplied bool) {
	if isApplied && s.followsReplacedFence(m) {
		return
	}
	if set := s.group.findAppliedSet(m); isApplied && set != nil {
		set.appliedSave = m
		return
	}
	edit := s.edits.getEdit(m)
	conflict := s.findGrowingConflict(edit.GetConflictId())
	if conflict != nil && m.Replaced != nil && s.getName(namespace.DecodeKey(conflict.Copy)).Head.VersionId == m.Replaced.VersionId {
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
		conflict = &api.Conflict{Id: s.deriveConflictID(m), Original: m.Key, Cause: cause}
	} else if conflict.Cause == api.Conflict_RECOVERY {
		conflict.Cause = cause
	}
	conflict.User, conflict.SaveTime, conflict.Applied, conflict.Resolved = m.User, m.SaveTime, isApplied, false
	version := m.newVersion(0)
	version.Inode = proto.CloneOf(m.Inode)
	if originalID != "" && !m.HasExactPermissions {
		if original := s.findVersion(m.key, originalID).GetInode(); original.GetKind() == m.Inode.Kind && original.FileId != m.Inode.FileId {
			version.Inode.Mode, version.Inode.Uid, version.Inode.Gid = original.Mode, original.Uid, original.Gid
			version.Inode.Xattrs = original.Xattrs
		}
	}
	if m.ComparesWithHead && m.Mode == api.Mutation_RECOVERY && conflict.Copy == nil {
		s.reserveCopyStem(conflict, version.Inode)
	}
	s.group.reportCopy(s.copies.writeCopy(conflict, version))
	if !isApplied && m.Mode != api.Mutation_RECOVERY {
		s.indexCopiedVersion(m, conflict.Copy)
	}
	if !isSeparate {
		s.edits.updateEdit(m, func(edit *api.EditRecord) {
			edit.ConflictId, edit.OriginalVersionId = conflict.Id, originalID
			edit.CopiedFileId, edit.CopiedContentId = m.Inode.FileId, m.Inode.ContentId
		})
	}
}

// reserveCopyStem names a new copy with a stem that no other copy has or gets, so that it joins no file set.
func (s *sessionCopier) reserveCopyStem(conflict *api.Conflict, original *api.Inode) {
	conflict.OriginalPath, conflict.CopyPath = original.Name, s.copies.chooseEligibleConflictName(conflict, original, s.Copies().isStemUnused)
	key := s.newKey(conflict.Original.DirectoryId, conflict.CopyPath)
	conflict.Copy = key.Encode()
	s.setValue(s.formatStemKey(key), nil)
}

// findGrowingConflict returns nil if the conflict does not exist, or somebody holds or has changed its copy.
func (s *sessionCopier) findGrowingConflict(conflictID string) *api.Conflict {
	conflict := s.getConflict(conflictID)
	if conflict == nil {
		return nil
	}
	key := namespace.DecodeKey(conflict.Copy)
	hadStopped := s.isResent && s.copies.listResentCopies() != nil && !s.copies.isResentCopy(key)
	if hadStopped || s.copies.isCopyNameLeased(key) || s.getName(key).Head.ConflictId != conflictID {
		return nil
	}
	return conflict
}

// getCopiedInode returns the identity of the contents in the copy of the edit session and key of m, or nil.
func (s *sessionCopier) getCopiedInode(m *mutation) *api.Inode {
	edit := s.edits.getEdit(m)
	if edit.GetConflictId() == "" {
		return nil
	}
	return &api.Inode{FileId: edit.CopiedFileId, ContentId: edit.CopiedContentId}
}

// freezeCopies makes the sessions of mutations start new copies, unless their copies hold kept.
// The user has deleted the contents or renamed them, perhaps to another shard, so no save supersedes them.
func (s *sessionCopier) freezeCopies(mutations []*mutation, kept *api.Inode) {
	for _, m := range mutations {
		if copied := s.getCopiedInode(m); copied != nil && !haveSameContents(copied, kept) {
			s.edits.updateEdit(m, func(edit *api.EditRecord) { edit.ConflictId = "" })
		}
	}
}
