package state

import (
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// fileSet is an api.FileSet during its group's log entry.
type fileSet struct {
	*api.FileSet
	id           namespace.SetID
	stems        namespace.StemRule
	ignoredNames []string // IgnoredNames without the databases
	known        map[string]*api.FileSetMember
	mutations    map[string][]*mutation // by name
	names        []string               // sorted; each has a mutation, or exists here or in the office
	hasCopy      bool                   // its branch has a copy, which goes on growing if only one member is left
	isIncomplete bool                   // names lacks some of the shard's files

	hasOmittedChange bool // another office has changed a file that names lacks
	isWholeDocument  bool
	appliedSave      *mutation // a save that has taken effect, and needs the applied copy of the set
}

// selectStemRule returns the rule by which the sender of mutations has formed their sets.
func selectStemRule(mutations []*api.Mutation) namespace.StemRule {
	if len(mutations) > 0 && mutations[0].Revision >= 5 {
		return namespace.PresentStems
	}
	return namespace.Format6Stems
}

func newFileSet(stems namespace.StemRule, message *api.FileSet) *fileSet {
	return &fileSet{FileSet: message, id: namespace.SetID{DirectoryID: message.DirectoryId, Stem: message.Stem}, stems: stems, ignoredNames: message.IgnoredNames}
}

// newStemSet returns the set of all files with the stem of key.
func newStemSet(stems namespace.StemRule, key namespace.Key) *fileSet {
	return newFileSet(stems, &api.FileSet{DirectoryId: key.DirectoryID, Stem: stems.NewSetID(key, false).Stem})
}

// includeDatabases stops ignoring each name whose journal is a member or has one of mutations. The office ignores what is
// named like a backup or an owner file, and the journal would be judged without its database.
func (s *fileSet) includeDatabases(mutations []*mutation) {
	hasJournal := map[namespace.Key]bool{}
	addKey := func(key namespace.Key) {
		if database, isJournal := namespace.GetDatabaseKey(key); isJournal {
			hasJournal[database] = true
		}
	}
	for _, m := range mutations {
		addKey(m.key)
	}
	for _, member := range s.Members {
		if member.VersionId != "" {
			addKey(s.getKey(member.Name))
		}
	}
	s.ignoredNames = slices.DeleteFunc(slices.Clone(s.IgnoredNames), func(name string) bool { return hasJournal[s.getKey(name)] })
}

func (s *fileSet) getKey(name string) namespace.Key {
	return namespace.Key{DirectoryID: s.DirectoryId, Name: name}
}

func (s *fileSet) contains(key namespace.Key) bool {
	return key.Name != "" && s.stems.Contains(s.id, key) && !slices.Contains(s.ignoredNames, key.Name)
}

// isSingleFile reports whether the rules for one name suffice.
func (s *fileSet) isSingleFile() bool { return len(s.names) < 2 && !s.hasCopy && s.Tree == nil }

// setChecker finds the members of the file sets of a group, and decides whether one is contested.
type setChecker struct {
	*change
	group         *group
	sessionCopies *sessionCopier

	isSetContested bool
	lacksTreeSave  bool // the group is salvaged, and the hub has all its saves
}

// loadFileSets finds the members of each set. It drops their mutations that the office's other machine has applied.
func (c *setChecker) loadFileSets(requested []*api.FileSet) {
	if len(c.groupMutations) == 0 { // only a tree, which needs revision 2, has such a part
		c.group.revision = 2
		for _, message := range requested {
			c.group.revision = max(c.group.revision, message.Tree.GetRevision())
		}
	}
	for _, message := range requested {
		set := newFileSet(c.stems, message)
		set.known, set.mutations = map[string]*api.FileSetMember{}, map[string][]*mutation{}
		if c.group.revision >= 5 {
			set.includeDatabases(c.group.mutations)
		}
		isStale := func(m *mutation) bool { return !m.isCompanion && set.contains(m.key) && c.isStale(m) }
		if message.IfStale && !slices.ContainsFunc(c.group.mutations, isStale) && !c.mayHaveLostLease(set) {
			continue
		}
		members := slices.Clip(message.Members)
		for _, m := range slices.Clone(c.group.mutations) {
			isSeparate := m.Mode == api.Mutation_RECOVERY && (c.group.revision < 2 || !message.Kept)
			if !set.contains(m.key) || m.isCompanion || isSeparate || namespace.IsDirectory(m.Inode) {
				continue
			}
			set.mutations[m.key.Name] = append(set.mutations[m.key.Name], m)
			if head := c.getName(m.key).Head; m.Inode != nil && m.VersionId == head.VersionId && !isWitnessed(head) {
				c.group.mutations = slices.DeleteFunc(c.group.mutations, func(other *mutation) bool { return slices.Contains(set.mutations[m.key.Name], other) })
				if delete(set.mutations, m.key.Name); c.group.revision > 0 { // message has the version before the group
					members = append(members, &api.FileSetMember{Name: m.key.Name, VersionId: m.VersionId, ContentId: m.Inode.ContentId})
				}
			}
		}
		if len(set.mutations) == 0 && (message.Tree == nil || !c.containsDirectory(message.DirectoryId)) {
			continue
		}
		set.names = slices.Collect(maps.Keys(set.mutations))
		for _, member := range members {
			if set.known[member.Name] = member; member.VersionId != "" && set.contains(set.getKey(member.Name)) {
				set.names = append(set.names, member.Name)
			}
		}
		c.addExistingMembers(set)
		c.applyTreeDeletions(set)
		slices.Sort(set.names)
		set.names = slices.Compact(set.names)
		set.hasCopy = c.group.revision > 0 && set.Kept && getRecord[api.BranchRecord](c.View, c.formatBranchKey(set)).GetSetId() != ""
		set.isWholeDocument = c.group.revision >= 2 && c.isWholeDocument(message)
		c.group.sets = append(c.group.sets, set)
	}
	c.lacksTreeSave = c.group.salvaged && len(c.groupMutations) > 0 && c.group.known == nil &&
		!slices.ContainsFunc(c.group.sets, func(set *fileSet) bool { return set.Tree != nil && c.findSaveToCopy(set) != nil })
	// A prepared group must not fail.
	c.isSetContested = c.result.FinishedID == "" && !c.group.mustTakeEffect && slices.ContainsFunc(c.group.sets, c.isContested)
}

// hasContestedSet describes the state before the group.
func (c *setChecker) hasContestedSet() bool { return c.isSetContested }

// MaxCopiedMembers bounds the files that one log entry finds in a set, and so copies.
const MaxCopiedMembers = 3 * namespace.MaxSetMembers

// addExistingMembers adds the files that the shard has to the names of set. Before revision 2, deleted names count against a lower limit.
func (c *setChecker) addExistingMembers(set *fileSet) {
	memberCount := 0
	addMember := func(key namespace.Key, head *api.Entry) {
		if !set.contains(key) || !c.addChangedMember(set, key, head) && (!namespace.HasContents(head.Inode) || head.Hidden) {
			return
		}
		if set.isIncomplete = memberCount == MaxCopiedMembers; set.isIncomplete {
			set.hasOmittedChange = set.mutations[key.Name] == nil && !c.isAtBase(set, key.Name)
		} else {
			set.names, memberCount = append(set.names, key.Name), memberCount+1
		}
	}
	if c.group.revision < 2 {
		for _, key := range c.listSetKeys(prefixName, set) {
			addMember(key, c.getName(key).Head)
		}
		return
	}
	names, namePrefix := set.stems.ListCandidates(set.id)
	for _, name := range names {
		addMember(set.getKey(name), c.getName(set.getKey(name)).Head)
	}
	prefix := joinParts(prefixName, set.DirectoryId) + namePrefix
	scanRecords(c.View, prefix, prefix, func(storedKey string, record *api.NameRecord) bool {
		addMember(splitKey(prefixName, storedKey), record.Head)
		return !set.hasOmittedChange
	})
}

// addChangedMember reports whether another office has changed or deleted a file that a sparse set omits, and then makes that a known member.
func (c *setChecker) addChangedMember(set *fileSet, key namespace.Key, head *api.Entry) bool {
	if !set.IsSparse || set.known[key.Name] != nil || set.mutations[key.Name] != nil {
		return false
	}
	base := c.History().findKnownHead(key, head, OfficeState{Office: c.holder.Office, FeedPosition: set.FeedPosition, OrphanTime: GetOrphanTime(set.Tree)})
	if base == head || !namespace.HasContents(base.GetInode()) || base.Hidden || namespace.HasMutexExtension(key.Name) {
		return false
	}
	set.known[key.Name] = &api.FileSetMember{Name: key.Name, VersionId: base.VersionId}
	return true
}

// mayHaveLostLease reports whether the lease on a member without a mutation may have ended since the request was built.
func (c *setChecker) mayHaveLostLease(set *fileSet) bool {
	if c.group.revision == 0 || c.isResent || !c.containsDirectory(set.DirectoryId) {
		return false
	}
	hasMissedRestore := c.group.known != nil
	return hasMissedRestore || set.RevocationCursor != nil && set.GetRevocationCursor() != c.GetSession(c.holder).GetRevocationCount()
}

// isStale reports whether m has lost its fence, or its base to a save that the office's other machine has sent.
func (c *setChecker) isStale(m *mutation) bool {
	if m.Fence == 0 || !m.isFenceCurrent {
		return m.Fence != 0
	}
	if m.BaseVersionId == "" { // a journal is created without a lease
		return !c.isResent && namespace.IsJournalName(m.key.Name) && !namespace.IsSharedMemoryName(m.key.Name) &&
			c.getName(m.key).Head.Inode.GetContent().GetSize() > 0 &&
			slices.IndexFunc(c.group.mutations, func(first *mutation) bool { return first.key == m.key }) == slices.Index(c.group.mutations, m)
	}
	return !c.isResent && c.getName(m.key).Head.VersionId != m.BaseVersionId &&
		!slices.ContainsFunc(c.group.mutations, func(other *mutation) bool { return other.VersionId == m.BaseVersionId })
}

// listSetKeys returns the keys of set that have a record under prefix.
func (v View) listSetKeys(prefix string, set *fileSet) (keys []namespace.Key) {
	names, namePrefix := set.stems.ListCandidates(set.id)
	for _, name := range names {
		if key := set.getKey(name); v.hasKey(joinKey(prefix, key)) {
			keys = append(keys, key)
		}
	}
	v.scanKeys(joinParts(prefix, set.DirectoryId)+namePrefix, func(storedKey string) bool {
		keys = append(keys, splitKey(prefix, storedKey))
		return len(keys) < 2*namespace.MaxSetMembers
	})
	return slices.DeleteFunc(keys, func(key namespace.Key) bool { return !set.contains(key) })
}

// ListLeasedMembers returns the names of a file set that have a lease of their own, or exist beneath a directory lease.
func (v LeaseView) ListLeasedMembers(message *api.FileSet) []namespace.Key {
	v.stems = namespace.PresentStems
	set := newFileSet(v.stems, message)
	return slices.DeleteFunc(slices.Concat(v.listSetKeys(prefixLease, set), v.listSetKeys(prefixName, set)), func(key namespace.Key) bool {
		_, isHeld := lease.Find(v, key)
		return !isHeld
	})
}

// isContested checks the members that the group leaves as they are. Any other mutation has its own base and fence.
func (c *setChecker) isContested(set *fileSet) bool {
	switch {
	case set.isSingleFile():
		return false
	case set.Kept || c.isResent:
		return set.Kept
	}
	return c.hasKey(c.formatBranchKey(set)) || (!c.group.salvaged || c.group.isReplay) && c.isLeasedElsewhere(set) || c.hasForeignSubdirectory(set) ||
		set.IsDirectoryMoved && slices.ContainsFunc(set.names, func(name string) bool {
			head := c.getName(set.getKey(name)).Head
			return head.Inode != nil && getFirstPosition(head) <= set.FeedPosition
		}) ||
		slices.ContainsFunc(set.names, func(name string) bool {
			return (set.mutations[name] == nil || c.passesOverJournal(set, name)) && !c.isAtBase(set, name) || c.hasLaterVersion(set, name)
		})
}

// passesOverJournal reports whether the group creates and deletes a journal whose head has records. That head would be
// replayed over the group's database. A reader leaves an empty journal and its index, which are harmless.
func (c *setChecker) passesOverJournal(set *fileSet, name string) bool {
	return c.group.revision >= 2 && namespace.IsJournalName(name) && !namespace.IsSharedMemoryName(name) && isTransient(set.mutations[name]) &&
		hasBytes(c.getName(set.getKey(name)).Head.Inode)
}

// isAtBase reports whether the head of a member is the state that the office has of it.
func (c *setChecker) isAtBase(set *fileSet, name string) bool {
	head, member := c.getName(set.getKey(name)).Head, set.known[name]
	// A branch does not follow the heads that the office's other machine has sent.
	// If it began after the head, a restore may have lost its version instead.
	mayBeLost := c.group.revision >= 3 && c.precedesRestore(set.FeedPosition) && getFirstPosition(head) <= set.FeedPosition
	mayLag := member == nil || !set.IfStale && !mayBeLost && c.findMemberCopy(set, member) == nil
	if head.User.GetOffice() == c.holder.Office && !c.group.salvaged && !set.Kept && mayLag {
		return true
	} else if member != nil {
		return head.VersionId == member.VersionId
	}
	if set.IsSparse && c.group.salvaged && head.User.GetOffice() == c.holder.Office && head.SaveTime <= set.Tree.GetSaveTime() {
		return true // the failed machine has saved it in another directory
	}
	return head.Inode == nil || getFirstPosition(head) <= set.FeedPosition
}

// isLeasedElsewhere ignores a lease on an absent name that has expired or is older than the office's own, because nothing recalls it.
func (c *setChecker) isLeasedElsewhere(set *fileSet) bool {
	var ownFence uint64
	for _, name := range set.names {
		if held, isHeld := lease.Find(c, set.getKey(name)); isHeld && held.Holder != c.holder {
			return true
		}
		for _, m := range set.mutations[name] {
			ownFence = max(ownFence, m.Fence)
		}
	}
	return slices.ContainsFunc(c.listSetKeys(prefixLease, set), func(key namespace.Key) bool {
		held, _ := c.GetLease(key)
		return held.Holder != c.holder && held.Fence > ownFence && c.getName(key).Head.Inode == nil && (c.group.revision < 3 || !c.IsExpired(held.Holder))
	})
}

// canApplyWhole reports whether a rejected group has a file set, and nobody contends for any of its names.
// From revision 2 on it applies only to salvaged requests; see isUncontested.
func (r *rejection) canApplyWhole(byKey map[namespace.Key][]*mutation) bool {
	if r.sets.hasContestedSet() || r.group.revision >= 2 && r.group.isPart || !slices.ContainsFunc(r.group.sets, func(set *fileSet) bool { return !set.isSingleFile() }) {
		return false
	}
	for key, mutations := range byKey {
		head := r.getName(key).Head.Inode
		if !r.isUncontended(mutations[0]) || slices.ContainsFunc(mutations, func(m *mutation) bool { return !m.canReplace(head) }) {
			return false
		}
	}
	return true
}

// applyWhole applies a rejected group with its renames and deletions: a journal that outlived its deletion would be
// replayed. Any other deletion in a part may be the source of a move that the other shard discards, so it is left out.
func (r *rejection) applyWhole(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	for _, key := range keys {
		mutations := byKey[key]
		last := mutations[len(mutations)-1]
		last.isSave = last.Inode != nil && !namespace.IsDirectory(last.Inode)
		// The office's other machine may have salvaged last into a copy. The heads need it too.
		isOnlyCopied := !r.keepSavesOfKey(key, mutations) && last.isSave && r.hasKey(r.sessionCopies.formatCopiedKey(last)) && r.findVersion(key, last.VersionId) == nil
		if last.Inode != nil && !isOnlyCopied || r.group.mayLeaveShard(last) {
			continue
		}
		held, isHeld := lease.Find(r, key)
		if r.isResent {
			held.Fence = last.Fence
		} else if !isHeld {
			held.Fence = r.AllocateFence()
		}
		r.writer.applyMutation(last, held.Fence)
		r.preserver.preserveVersions(last)
	}
}

// mayLeaveShard reports whether m can be the source of a move that another shard discards, as it may before revision 2.
func (g *group) mayLeaveShard(m *mutation) bool {
	return g.revision < 2 && g.isPart && m.Inode == nil && !namespace.IsJournalName(m.key.Name)
}
