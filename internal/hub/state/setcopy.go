package state

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// setCopy is the conflict copy of a file set.
type setCopy struct {
	*api.BranchRecord
	keys map[string]namespace.Key // of the copies, by the name of the original
}

func (s *setCopy) formatName(v View, original *api.Inode) string {
	if s.CopyStem == "" {
		return original.Name
	}
	_, suffix := v.stems.SplitName(original.Name)
	return s.CopyStem + suffix
}

func (s *setCopy) getKey(v View, original *api.Inode) namespace.Key {
	return v.newKey(s.CopyDirectoryId, s.formatName(v, original))
}

func (c *setChecker) formatBranchKey(set *fileSet) string {
	return joinParts(prefixBranch, c.holder.Office, set.BranchId)
}

func (s *sessionCopier) formatCopiedKey(m *mutation) string {
	return joinParts(prefixCopied, s.deriveConflictID(m))
}

// findMemberCopy returns the key of the conflict copy that has received the save of member, or nil.
func (c *setChecker) findMemberCopy(set *fileSet, member *api.FileSetMember) *api.Key {
	save := &mutation{Mutation: &api.Mutation{VersionId: member.VersionId}, key: set.getKey(member.Name)}
	return cmp.Or(getRecord[api.Key](c.View, c.sessionCopies.formatCopiedKey(save)), getRecord[api.Key](c.View, formatCopiedVersionKey(save)))
}

func formatCopiedVersionKey(m *mutation) string {
	return joinParts(joinKey(prefixCopiedVersion, m.key), m.VersionId)
}

// indexCopiedVersion lets the copy of any office's file set find the version of m in the conflict copy at copyKey.
func (s *sessionCopier) indexCopiedVersion(m *mutation, copyKey *api.Key) {
	if s.group.revision > 0 {
		s.putRecord(formatCopiedVersionKey(m), copyKey)
	}
}

// setCopier writes the copies of file sets.
type setCopier struct {
	*change
	names         *nameTable
	copies        *copyWriter
	group         *group
	edits         *editTable
	sessionCopies *sessionCopier
	sets          *setChecker
	placer        *setPlacer
	preserver     *preserver
}

func (s *setCopier) loadSetCopy(set *fileSet) *setCopy {
	record := getRecord[api.BranchRecord](s.View, s.sets.formatBranchKey(set))
	if record == nil {
		record = s.takeIncompleteCopy(set)
	}
	return newSetCopy(record)
}

// newSetCopy decodes record, which may be nil.
func newSetCopy(record *api.BranchRecord) *setCopy {
	loaded := &setCopy{cmp.Or(record, &api.BranchRecord{}), map[string]namespace.Key{}}
	for _, member := range loaded.Copies {
		loaded.keys[member.Name] = namespace.DecodeKey(member.Copy)
	}
	return loaded
}

func (s *setCopy) encode() *api.BranchRecord {
	s.Copies = nil
	for _, name := range slices.Sorted(maps.Keys(s.keys)) {
		s.Copies = append(s.Copies, &api.MemberCopy{Name: name, Copy: s.keys[name].Encode()})
	}
	return s.BranchRecord
}

func (s *setCopier) storeSetCopy(set *fileSet, stored *setCopy) {
	s.putRecord(s.sets.formatBranchKey(set), stored.encode())
}

// recordSingleCopy remembers the visible copy of the only member of set, which a later member will need beside it.
func (s *setCopier) recordSingleCopy(set *fileSet) {
	for _, m := range slices.Backward(set.mutations[set.names[0]]) {
		if conflict := s.getConflict(s.edits.getEdit(m).GetConflictId()); conflict != nil && !conflict.Applied {
			s.storeSetCopy(set, &setCopy{&api.BranchRecord{}, map[string]namespace.Key{m.key.Name: namespace.DecodeKey(conflict.Copy)}})
			s.putRecord(s.sessionCopies.formatCopiedKey(m), conflict.Copy)
			return
		}
	}
}

// findSaveToCopy returns the last save of set that the hub lacks, or nil if the heads already hold the office's work.
func (c *setChecker) findSaveToCopy(set *fileSet) (save *mutation) {
	for _, m := range c.group.mutations {
		if m.isSave && slices.Contains(set.mutations[m.key.Name], m) && !c.sessionCopies.isAlreadyKept(m) {
			save = m
		}
	}
	return save
}

// copySet applies the mutations of set to its copy, and returns the contents that they have displaced there.
// A new copy also gets the members that have no mutation.
func (s *setCopier) copySet(set *fileSet) (displaced []*api.Inode) {
	target, transaction := s.loadSetCopy(set), s.findTransactionSave(set)
	save := cmp.Or(s.sets.findSaveToCopy(set), transaction)
	if save == nil && target.SetId == "" {
		save = s.sets.newTreeSave(set)
	}
	var inodes []*api.Inode
	for _, name := range set.names {
		for _, m := range set.mutations[name] {
			if m.Inode != nil {
				inodes = append(inodes, m.Inode)
			}
		}
	}
	cause := api.Conflict_LEASE_LOST
	if !s.group.salvaged && set.Tree == nil && !slices.ContainsFunc(set.Members, func(member *api.FileSetMember) bool { return member.VersionId != "" }) {
		cause = api.Conflict_NAME_COLLISION
	}
	newConflict := func(name string, inode *api.Inode, by *mutation) *api.Conflict {
		return &api.Conflict{
			Id: identifier.Derive(target.SetId, name), SetId: target.SetId, Original: set.getKey(name).Encode(), Copy: target.getKey(s.View, inode).Encode(),
			OriginalPath: inode.Name, CopyPath: target.formatName(s.View, inode), User: by.User, SaveTime: by.SaveTime, Cause: cause,
			IsSetIncomplete: s.isCopyIncomplete(set, target), TreeId: s.getTreeID(set, target),
		}
	}
	writeMember := func(name string, version *api.Entry, by *mutation) {
		target.keys[name] = target.getKey(s.View, version.Inode)
		s.group.reportCopy(s.copies.writeCopy(newConflict(name, version.Inode, by), version))
	}
	writeBase := func(name string, base *api.Entry) {
		writeMember(name, &api.Entry{Inode: base.Inode, VersionId: base.VersionId, SaveTime: base.SaveTime, User: save.User}, save)
	}
	if !s.canUpdateCopy(target, inodes) {
		if save == nil {
			s.sets.recordTreeDeletions(set)
			return nil
		}
		bases := map[string]*api.Entry{}
		for _, name := range set.names {
			if set.mutations[name] != nil {
				continue
			}
			if base := s.findBase(set, name, save, target); base.GetInode() != nil {
				bases[name], inodes = base, append(inodes, base.Inode)
			}
		}
		target = s.placer.placeSetCopy(set, save, inodes)
		s.recordReplacedBases(set, target)
		for _, name := range slices.Sorted(maps.Keys(bases)) {
			writeBase(name, bases[name])
		}
	}
	for _, name := range set.names {
		versionID := s.getName(target.keys[name]).Head.VersionId
		for _, m := range set.mutations[name] {
			previous := s.getName(target.keys[name]).Head.Inode
			if previous != nil && previous.ContentId != m.Inode.GetContentId() {
				displaced = append(displaced, previous)
			}
			// The copy's version has never been a head. It stays listed if m does not follow it, or deletes it without proof.
			if m.BaseVersionId != versionID || m.Inode == nil && m.Replaced != nil {
				s.preserver.keepIfDifferent(&mutation{Mutation: m.Mutation, key: target.keys[name]}, versionID, false)
			}
			versionID = m.VersionId
			if m.Inode != nil {
				writeMember(name, m.newVersion(0), m)
				s.putRecord(s.sessionCopies.formatCopiedKey(m), target.keys[name].Encode())
				s.sessionCopies.indexCopiedVersion(m, target.keys[name].Encode())
				s.preserver.preserveVersions(&mutation{Mutation: m.Mutation, key: target.keys[name]}) // another user's save in the same branch
			} else if previous != nil && !s.group.isReplacedLater(m) && !s.group.mayLeaveShard(m) {
				s.names.writeHead(target.keys[name], m.newVersion(s.getName(target.keys[name]).Head.Fence))
				s.group.reportCopy(target.keys[name].Encode())
			}
		}
	}
	for _, member := range s.listMissingMembers(set, target, save) {
		if base := s.findBase(set, member.Name, save, target); base.GetInode() != nil {
			s.listReplacedMember(target.keys[member.Name])
			writeBase(member.Name, base)
		} else {
			s.recordMissingMember(member, target, newConflict(member.Name, &api.Inode{Name: member.Name}, save), save)
		}
	}
	if transaction != nil {
		s.putRecord(s.sessionCopies.formatCopiedKey(transaction), target.getKey(s.View, transaction.Inode).Encode())
	}
	s.storeSetCopy(set, target)
	return displaced
}

// canUpdateCopy reports whether nobody holds, has changed or has resolved a member of target, and inodes fit into it.
func (s *setCopier) canUpdateCopy(target *setCopy, inodes []*api.Inode) bool {
	if target.SetId == "" {
		return false
	}
	for name, key := range target.keys {
		head := s.getName(key).Head
		isUnchanged := head.ConflictId == identifier.Derive(target.SetId, name) && !s.getConflict(head.ConflictId).GetResolved()
		if head.Inode == nil {
			isUnchanged = s.Copies().isDeletedByBranch(key, head)
		}
		if !isUnchanged || s.copies.isCopyNameLeased(key) || s.isLocked(key) {
			return false
		}
	}
	return !slices.ContainsFunc(inodes, func(inode *api.Inode) bool {
		_, isCopied := target.keys[s.foldName(inode.Name)]
		return namespace.ValidateName(target.formatName(s.View, inode)) != nil || !isCopied && !s.copies.isCopyNameFree(target.getKey(s.View, inode)) ||
			s.isResent && !s.copies.isResentCopy(target.getKey(s.View, inode))
	})
}

// isDeletedByBranch reports whether the deletion of the copy at key has kept its fence. A user's needs a new lease.
func (v CopyView) isDeletedByBranch(key namespace.Key, deletion *api.Entry) bool {
	previous := getRecord[api.VersionRecord](v.View, formatVersionKey(key, deletion.VersionNumber-1)).GetVersion()
	return previous.GetConflictId() != "" && previous.Fence == deletion.Fence
}

// findBase returns the version that the office had of a member at save, or nil. former may have its earlier saves.
func (s *setCopier) findBase(set *fileSet, name string, save *mutation, former *setCopy) (base *api.Entry) {
	key, member := set.getKey(name), set.known[name]
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal && s.group.revision > 0 && member == nil && set.mutations[database.Name] != nil {
		return nil // the program that saved the database would have had it open
	}
	if s.sets.isAtBase(set, name) {
		return s.getName(key).Head
	}
	isBase := func(version *api.Entry) bool {
		if member == nil { // an announcement raises the position of a deletion, so any deletion may be the base
			// An office has its own versions before the feed brings them. In revision 0 a resent version has no first position.
			mayPrecede := version.User.GetOffice() == s.holder.Office || s.group.revision == 0 && set.FeedPosition < s.shard.RestoreFence
			return version.Inode == nil || getFirstPosition(version) <= set.FeedPosition || mayPrecede && version.SaveTime <= save.SaveTime
		}
		return version.VersionId == member.VersionId || member.ContentId != "" && version.Inode.GetContentId() == member.ContentId
	}
	search := func(searched namespace.Key) {
		remaining := maxLimitingVersions
		s.ScanVersions(searched, 0, func(version *api.Entry, wasHead bool) bool {
			if remaining--; (wasHead || member != nil && isWitnessed(version)) && isBase(version) {
				base = version
			}
			return base == nil && remaining > 0
		})
	}
	for _, skipped := range s.groupMutations { // a later save has superseded it, so no history may have it
		if skipped.Inode != nil && skipped.VersionId == member.GetVersionId() && namespace.DecodeKey(skipped.Key) == key {
			return (&mutation{Mutation: skipped}).newVersion(0)
		}
	}
	if search(key); base == nil && member.GetVersionId() != "" {
		copyKey := former.keys[name]
		if recorded := s.sets.findMemberCopy(set, member); recorded != nil {
			copyKey = namespace.DecodeKey(recorded)
		}
		if search(copyKey); base != nil {
			base.Inode.Name = cmp.Or(s.getConflict(base.ConflictId).GetOriginalPath(), name)
		}
	}
	return base
}
