package state

// The rejected changes of a shared set go to one copy of all its members: those beside the primary get a common stem, and the
// set's directory gets that stem too. The two places can be in different shards, which write their parts in any order.
//
// Key layout, below prefixCopied:
//
//	stem <copy ID>       api.BranchRecord with the stem, in the shard of the primary
//	primary <copy ID>    the members beside the primary have been copied

import (
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// deriveSharedCopyID returns the TreeId of the copy that save goes to.
func deriveSharedCopyID(save *api.Mutation) string {
	return identifier.Derive("shared", save.User.GetOffice(), save.SharedSet.GetCopyId())
}

// DeriveSharedConflictID returns the ID of the conflict whose copy is at copyKey, in the copy of the shared set of save.
func DeriveSharedConflictID(save *api.Mutation, copyKey namespace.Key) string {
	return identifier.Derive(deriveSharedCopyID(save), copyKey.String())
}

// ListSharedSaves returns the last of mutations for each copy of a shared set, with only the fields that describe the copy.
func ListSharedSaves(mutations []*api.Mutation) (saves []*api.Mutation) {
	for _, m := range slices.Backward(mutations) {
		if m.SharedSet.GetCopyId() != "" && m.Mode != api.Mutation_RECOVERY &&
			!slices.ContainsFunc(saves, func(save *api.Mutation) bool { return save.SharedSet.CopyId == m.SharedSet.CopyId }) {
			saves = append(saves, &api.Mutation{SharedSet: m.SharedSet, User: m.User, SaveTime: m.SaveTime})
		}
	}
	return saves
}

// reserveSharedStem returns the stem of the copy of save. The first call chooses it, in the shard of the primary.
func (w *copyWriter) reserveSharedStem(save *api.Mutation) (stem string) {
	set, storedKey := save.SharedSet, joinParts(prefixCopied, "stem", deriveSharedCopyID(save))
	if record := getRecord[api.BranchRecord](w.View, storedKey); record != nil {
		return record.CopyStem
	}
	getKey := func(suffix string) namespace.Key { return w.newKey(set.Key.DirectoryId, stem+suffix) }
	findOrdinal(false, func(ordinal int, _ bool) bool {
		stem = namespace.FormatSharedStem(set.Stem, save.User, time.Unix(0, save.SaveTime), ordinal)
		return w.Copies().isStemUnused(getKey(set.Suffixes[0])) && !slices.ContainsFunc(append([]string{set.DirectorySuffix}, set.Suffixes...),
			func(suffix string) bool { return !w.isCopyNameFree(getKey(suffix)) })
	})
	w.setValue(w.formatStemKey(getKey(set.Suffixes[0])), nil)
	w.putRecord(storedKey, &api.BranchRecord{CopyStem: stem})
	return stem
}

// sharedCopier writes this shard's parts of the copies of shared sets.
type sharedCopier struct {
	*change
	names         *nameTable
	copies        *copyWriter
	directories   *directoryTable
	group         *group
	sessionCopies *sessionCopier
	preserver     *preserver
}

// sharedPart is the copy of the members that a shared set has in one directory.
type sharedPart struct {
	save            *api.Mutation
	directoryID     string
	copyDirectoryID string
	setID           string            // empty beside the primary, where other files can have the stem
	spellings       map[string]string // of the copies beside the primary, by the name of the original
	isIncomplete    bool
}

func (p *sharedPart) contains(key namespace.Key) bool {
	return key.DirectoryID == p.directoryID && (p.spellings == nil || p.spellings[key.Name] != "")
}

// copySets takes the mutations that it has copied out of byKey, and out of the group's file sets.
func (s *sharedCopier) copySets(saves []*api.Mutation, byKey map[namespace.Key][]*mutation) {
	for _, save := range saves {
		if s.containsDirectory(save.SharedSet.Key.DirectoryId) {
			s.copyPrimary(save, byKey)
		}
		if directoryID := save.SharedSet.DirectoryId; directoryID != "" && s.containsDirectory(directoryID) {
			s.copyDirectory(save, byKey)
		}
	}
	s.group.sets = slices.DeleteFunc(s.group.sets, func(set *fileSet) bool {
		mutationCount := len(set.mutations)
		for name := range set.mutations {
			if byKey[set.getKey(name)] == nil {
				delete(set.mutations, name)
			}
		}
		return mutationCount > 0 && len(set.mutations) == 0
	})
}

func (s *sharedCopier) copyPrimary(save *api.Mutation, byKey map[namespace.Key][]*mutation) {
	set, stem := save.SharedSet, s.copies.reserveSharedStem(save)
	part := &sharedPart{save: save, directoryID: set.Key.DirectoryId, copyDirectoryID: set.Key.DirectoryId, spellings: map[string]string{}}
	var heads []*api.Entry
	for _, suffix := range set.Suffixes {
		key := namespace.Key{DirectoryID: part.directoryID, Name: strings.TrimSuffix(set.Key.Name, set.Suffixes[0]) + suffix}
		part.spellings[key.Name], heads = stem+suffix, append(heads, s.GetEntry(key))
	}
	if copiedKey := joinParts(prefixCopied, "primary", deriveSharedCopyID(save)); s.hasKey(copiedKey) {
		heads = nil
	} else {
		s.setValue(copiedKey, nil)
	}
	s.writePart(part, heads, byKey)
}

func (s *sharedCopier) copyDirectory(save *api.Mutation, byKey map[namespace.Key][]*mutation) {
	set, setID := save.SharedSet, identifier.Derive("set", deriveSharedCopyID(save), save.SharedSet.DirectoryId)
	part := &sharedPart{
		save: save, directoryID: set.DirectoryId, copyDirectoryID: namespace.DeriveCopyDirectoryID(setID, set.DirectoryId, s.machine.ShardCount), setID: setID,
	}
	var heads []*api.Entry
	if !s.Copies().HasDirectoryCopy(part.copyDirectoryID) {
		name := strings.TrimSuffix(set.Key.Name, set.Suffixes[0]) + set.DirectorySuffix
		s.directories.createTreeCopy(&api.DirectoryRemoval{
			TransactionId: setID, Key: &api.Key{DirectoryId: set.Key.DirectoryId, Name: name}, IsDocumentCopy: true, SharedSave: save,
			Directory: &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: name, FileId: part.copyDirectoryID},
		}, save.User)
		s.History().scanHeads(set.DirectoryId, func(key namespace.Key, head *api.Entry) bool {
			if !namespace.IsConflictName(key.Name) && !namespace.HasMutexExtension(key.Name) && s.findBase(save, key, head) != nil {
				head.Key = key.Encode()
				heads = append(heads, head)
			}
			part.isIncomplete = len(heads) > MaxCopiedMembers
			return !part.isIncomplete
		})
	}
	s.writePart(part, heads, byKey)
}

// findBase returns the file that the office had under key when it made the changes of save, or nil. The positions alone miss
// a version that came with a grant, or whose transaction a restored hub has finished again.
func (s *sharedCopier) findBase(save *api.Mutation, key namespace.Key, head *api.Entry) *api.Entry {
	set := save.SharedSet
	office := OfficeState{Office: s.holder.Office, FeedPosition: set.FeedPositions[namespace.SelectShard(key.DirectoryID, s.machine.ShardCount)], Fence: set.Fence}
	if key.DirectoryID == set.DirectoryId {
		office.Fence = set.DirectoryFence
	}
	if base := s.History().findKnownHead(key, head, office); namespace.HasContents(base.GetInode()) && !base.Hidden {
		return base
	}
	return nil
}

// writePart copies the bases of heads, and then applies the mutations of the part to the copy.
func (s *sharedCopier) writePart(part *sharedPart, heads []*api.Entry, byKey map[namespace.Key][]*mutation) {
	isCopied := func(m *mutation) bool {
		return m.SharedSet.GetCopyId() == part.save.SharedSet.CopyId && m.Mode != api.Mutation_RECOVERY && !namespace.IsDirectory(m.Inode)
	}
	for _, head := range heads {
		key := namespace.DecodeKey(head.Key)
		if base := s.findBase(part.save, key, head); base != nil && !slices.ContainsFunc(byKey[key], isCopied) && s.canWrite(part, key) {
			s.writeMember(part, key, &api.Entry{Inode: base.Inode, VersionId: base.VersionId, SaveTime: base.SaveTime, User: part.save.User})
		}
	}
	for _, m := range s.group.mutations {
		if m.isCompanion || !part.contains(m.key) || !isCopied(m) || !s.canWrite(part, m.key) {
			continue
		}
		if byKey[m.key] = slices.DeleteFunc(byKey[m.key], func(other *mutation) bool { return other == m }); len(byKey[m.key]) == 0 {
			delete(byKey, m.key)
		}
		copyKey := s.getCopyKey(part, m.key)
		if head := s.getName(copyKey).Head; m.Inode != nil {
			s.writeMember(part, m.key, m.newVersion(0))
			s.putRecord(s.sessionCopies.formatCopiedKey(m), copyKey.Encode())
			s.sessionCopies.indexCopiedVersion(m, copyKey.Encode())
			s.preserver.preserveVersions(&mutation{Mutation: m.Mutation, key: copyKey})
		} else if head.Inode != nil && !s.group.isReplacedLater(m) {
			s.names.writeHead(copyKey, m.newVersion(head.Fence))
			s.group.reportCopy(copyKey.Encode())
		}
	}
}

func (s *sharedCopier) getCopyKey(part *sharedPart, key namespace.Key) namespace.Key {
	if part.spellings == nil {
		return namespace.Key{DirectoryID: part.copyDirectoryID, Name: key.Name}
	}
	return s.newKey(part.copyDirectoryID, part.spellings[key.Name])
}

// canWrite reports whether nobody holds, has changed or has resolved the copy of key. Otherwise it marks the whole copy as incomplete.
func (s *sharedCopier) canWrite(part *sharedPart, key namespace.Key) bool {
	copyKey := s.getCopyKey(part, key)
	head := s.getName(copyKey).Head
	isUnchanged := head.ConflictId == DeriveSharedConflictID(part.save, copyKey) && !s.getConflict(head.ConflictId).GetResolved()
	if head.Inode == nil {
		isUnchanged = head.VersionNumber == 0 || s.getConflict(DeriveSharedConflictID(part.save, copyKey)) == nil || s.Copies().isDeletedByBranch(copyKey, head)
	}
	if isUnchanged && !s.copies.isCopyNameLeased(copyKey) && !s.isLocked(copyKey) {
		return true
	}
	s.setValue(formatIncompleteTreeKey(deriveSharedCopyID(part.save)), nil)
	return false
}

func (s *sharedCopier) writeMember(part *sharedPart, key namespace.Key, version *api.Entry) {
	copyKey, spelling := s.getCopyKey(part, key), version.Inode.Name
	if part.spellings != nil {
		spelling = part.spellings[key.Name]
	}
	s.group.reportCopy(s.copies.writeCopy(&api.Conflict{
		Id: DeriveSharedConflictID(part.save, copyKey), SetId: part.setID, TreeId: deriveSharedCopyID(part.save), Original: key.Encode(), Copy: copyKey.Encode(),
		OriginalPath: version.Inode.Name, CopyPath: spelling, User: version.User, SaveTime: part.save.SaveTime, Cause: api.Conflict_LEASE_LOST,
		IsSetIncomplete: part.isIncomplete,
	}, version))
}
