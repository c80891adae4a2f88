package state

// A save of a file set can reach the shard before the versions of the other members that it was made beside. They may be on
// the office's other machine, or in the commits of an office that has missed a restore. The copy gets them when they arrive.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

func formatMissingPrefix(key namespace.Key, contentID string) string {
	return joinParts(prefixMissing, key.DirectoryID, key.Name, contentID)
}

// listMissingMembers returns the members whose version at save is not in target. It omits journals, which
// may have been deleted before their commit, and fit only one version of their database.
func (s *setCopier) listMissingMembers(set *fileSet, target *setCopy, save *mutation) (missing []*api.FileSetMember) {
	if s.group.revision == 0 || save == nil {
		return nil
	}
	for _, name := range set.names {
		member, mutations := set.known[name], set.mutations[name]
		if member.GetContentId() == "" || namespace.IsJournalName(name) {
			continue
		}
		_, isCopied := target.keys[name]
		placeholder := &api.Inode{Name: name}
		if isCopied && s.sets.hasLaterVersion(set, name) ||
			!isCopied && mutations == nil && namespace.ValidateName(target.formatName(s.View, placeholder)) == nil && s.copies.isCopyNameFree(target.getKey(s.View, placeholder)) {
			missing = append(missing, member)
		}
	}
	return missing
}

// recordMissingJournal marks the copy of a salvaged set as incomplete if it lacks the version of a journal beside which
// its last save was made. Only a salvage that has the same save can add the journal; see takeIncompleteCopy.
func (s *setCopier) recordMissingJournal(set *fileSet) {
	if s.group.revision < 2 || !s.group.salvaged || !s.hasKey(s.sets.formatBranchKey(set)) {
		return
	}
	target := s.loadSetCopy(set)
	lacksJournal := slices.ContainsFunc(set.names, func(name string) bool {
		contentID := set.known[name].GetContentId()
		return namespace.IsJournalName(name) && contentID != "" && contentID != s.getName(target.keys[name]).Head.Inode.GetContentId()
	})
	for _, m := range slices.Backward(s.group.mutations) {
		if lacksJournal && m.isSave && slices.Contains(set.mutations[m.key.Name], m) {
			s.putRecord(s.formatIncompleteKey(m.Mutation), target.encode())
			return
		}
	}
}

// hasLaterVersion reports whether the last save of a salvaged set was made beside a later version of name than the group
// has for it. The records that the hub stores for a pair have gaps until their bytes are uploaded.
func (c *setChecker) hasLaterVersion(set *fileSet, name string) bool {
	member := set.known[name]
	return c.group.revision > 0 && c.group.salvaged && c.group.known == nil && member.GetVersionId() != "" && set.mutations[name] != nil && !namespace.IsJournalName(name) &&
		!slices.ContainsFunc(set.mutations[name], func(m *mutation) bool { return m.VersionId == member.VersionId || m.BaseVersionId == member.VersionId })
}

// continuesSalvagedJournal reports whether m follows a mutation of its journal that a salvage with gaps has lacked.
// Skipping m would leave that earlier journal beside a later database.
func (s *setCopier) continuesSalvagedJournal(m *mutation) bool {
	return s.group.revision > 0 && s.group.salvaged && namespace.IsJournalName(m.key.Name) &&
		slices.ContainsFunc(s.group.mutations, func(earlier *mutation) bool { return earlier.key == m.key })
}

// formatIncompleteKey returns the key of the BranchRecord of an incomplete copy that ends with save.
func (s *setCopier) formatIncompleteKey(save *api.Mutation) string {
	return joinParts(prefixBranch, s.holder.Office, save.VersionId)
}

// takeIncompleteCopy returns the incomplete copy of set that ends with a save of a salvaged group, or nil. The group
// continues that copy, because a later save may have superseded the missing version.
func (s *setCopier) takeIncompleteCopy(set *fileSet) *api.BranchRecord {
	for _, m := range s.groupMutations {
		if s.group.revision == 0 || !s.group.salvaged || !set.contains(namespace.DecodeKey(m.Key)) {
			continue
		}
		if record := getRecord[api.BranchRecord](s.View, s.formatIncompleteKey(m)); record != nil {
			s.deleteKey(s.formatIncompleteKey(m))
			return record
		}
	}
	return nil
}

// recordMissingMember makes completeSetCopies write member to the copy of conflict, which is in target.
func (s *setCopier) recordMissingMember(member *api.FileSetMember, target *setCopy, conflict *api.Conflict, save *mutation) {
	s.putRecord(joinParts(formatMissingPrefix(namespace.DecodeKey(conflict.Original), member.ContentId), target.SetId), &api.MissingMember{
		Conflict: conflict, CopyStem: target.CopyStem, LastVersionNumber: s.getName(namespace.DecodeKey(conflict.Copy)).LastVersionNumber,
		SaveConflictId: identifier.Derive(target.SetId, save.key.Name),
	})
	s.putRecord(s.formatIncompleteKey(save.Mutation), target.encode())
}

// completeSetCopies writes the contents of the group's mutations to the copies that lack them, and records the journals that its own copies lack.
func (s *setCopier) completeSetCopies() {
	for _, set := range s.group.sets {
		s.recordMissingJournal(set)
	}
	for _, arrived := range s.groupMutations {
		if arrived.Inode.GetContentId() == "" || arrived.Mode == api.Mutation_RECOVERY {
			continue
		}
		prefix := formatMissingPrefix(namespace.DecodeKey(arrived.Key), arrived.Inode.ContentId)
		for _, missing := range listRecords[api.MissingMember](s.View, prefix, prefix) {
			conflict, key := missing.Conflict, namespace.DecodeKey(missing.Conflict.Copy)
			s.deleteKey(joinParts(prefix, conflict.SetId))
			target := &setCopy{BranchRecord: &api.BranchRecord{CopyStem: missing.CopyStem}}
			conflict.OriginalPath, conflict.CopyPath = arrived.Inode.Name, target.formatName(s.View, arrived.Inode)
			if s.getName(key).LastVersionNumber != missing.LastVersionNumber || s.copies.isCopyNameLeased(key) || s.isLocked(key) ||
				s.getConflict(missing.SaveConflictId).GetResolved() || namespace.ValidateName(conflict.CopyPath) != nil {
				continue
			}
			s.listReplacedMember(key)
			s.copies.writeCopy(conflict, &api.Entry{Inode: arrived.Inode, VersionId: arrived.VersionId, SaveTime: arrived.SaveTime, User: conflict.User})
		}
	}
}

// listReplacedMember precedes a write to the copy at key of a version that has no proof that it derives from the head.
func (s *setCopier) listReplacedMember(key namespace.Key) {
	if head := s.getName(key).Head; hasBytes(head.Inode) {
		s.copies.listVersion(key, head, api.Conflict_UNSEEN_HEAD)
	}
}
