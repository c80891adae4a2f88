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
	known        map[string]*api.FileSetMember
	mutations    map[string][]*mutation // by name
	names        []string               // sorted; each has a mutation, or exists here or in the office
	hasCopy      bool                   // its branch has a copy, which goes on growing if only one member is left
	isIncomplete bool                   // names lacks some of the shard's files

	hasOmittedChange bool // another office has changed a file that names lacks
	isWholeDocument  bool
	appliedSave      *mutation // a save that has taken effect, and needs the applied copy of the set
}

func (s *fileSet) getKey(name string) namespace.Key {
	return namespace.Key{DirectoryID: s.DirectoryId, Name: name}
}

func (s *fileSet) contains(key namespace.Key) bool {
	return key.Name != "" && s.id.Contains(key) && !slices.Contains(s.IgnoredNames, key.Name)
}

// isSingleFile reports whether the rules for one name suffice.
func (s *fileSet) isSingleFile() bool { return len(s.names) < 2 && !s.hasCopy && s.Tree == nil }

// loadFileSets finds the members of each set. It drops their mutations that the office's other machine has applied.
func (g *group) loadFileSets(requested []*api.FileSet) {
	if len(g.groupMutations) == 0 { // only a tree, which needs revision 2, has such a part
		g.revision = 2
		for _, message := range requested {
			g.revision = max(g.revision, message.Tree.GetRevision())
		}
	}
	for _, message := range requested {
		set := &fileSet{
			FileSet: message, id: namespace.SetID{DirectoryID: message.DirectoryId, Stem: message.Stem},
			known: map[string]*api.FileSetMember{}, mutations: map[string][]*mutation{},
		}
		isStale := func(m *mutation) bool { return !m.isCompanion && set.contains(m.key) && g.isStale(m) }
		if message.IfStale && !slices.ContainsFunc(g.mutations, isStale) && !g.mayHaveLostLease(set) {
			continue
		}
		members := slices.Clip(message.Members)
		for _, m := range slices.Clone(g.mutations) {
			isSeparate := m.Mode == api.Mutation_RECOVERY && (g.revision < 2 || !message.Kept)
			if !set.contains(m.key) || m.isCompanion || isSeparate || namespace.IsDirectory(m.Inode) {
				continue
			}
			set.mutations[m.key.Name] = append(set.mutations[m.key.Name], m)
			if head := g.getName(m.key).Head; m.Inode != nil && m.VersionId == head.VersionId && !isWitnessed(head) {
				g.mutations = slices.DeleteFunc(g.mutations, func(other *mutation) bool { return slices.Contains(set.mutations[m.key.Name], other) })
				if delete(set.mutations, m.key.Name); g.revision > 0 { // message has the version before the group
					members = append(members, &api.FileSetMember{Name: m.key.Name, VersionId: m.VersionId, ContentId: m.Inode.ContentId})
				}
			}
		}
		if len(set.mutations) == 0 && (message.Tree == nil || !g.containsDirectory(message.DirectoryId)) {
			continue
		}
		set.names = slices.Collect(maps.Keys(set.mutations))
		for _, member := range members {
			if set.known[member.Name] = member; member.VersionId != "" && set.contains(set.getKey(member.Name)) {
				set.names = append(set.names, member.Name)
			}
		}
		g.addExistingMembers(set)
		g.applyTreeDeletions(set)
		slices.Sort(set.names)
		set.names = slices.Compact(set.names)
		set.hasCopy = g.revision > 0 && set.Kept && getRecord[api.BranchRecord](g.View, g.formatBranchKey(set)).GetSetId() != ""
		set.isWholeDocument = g.revision >= 2 && g.isWholeDocument(message)
		g.sets = append(g.sets, set)
	}
	g.lacksTreeSave = g.salvaged && len(g.groupMutations) > 0 && g.known == nil &&
		!slices.ContainsFunc(g.sets, func(set *fileSet) bool { return set.Tree != nil && g.findSaveToCopy(set) != nil })
}

// MaxCopiedMembers bounds the files that one log entry finds in a set, and so copies.
const MaxCopiedMembers = 3 * namespace.MaxSetMembers

// addExistingMembers adds the files that the shard has to the names of set. Before revision 2, deleted names count against a lower limit.
func (g *group) addExistingMembers(set *fileSet) {
	memberCount := 0
	addMember := func(key namespace.Key, head *api.Entry) {
		if !set.contains(key) || !g.addChangedMember(set, key, head) && (!namespace.HasContents(head.Inode) || head.Hidden) {
			return
		}
		if set.isIncomplete = memberCount == MaxCopiedMembers; set.isIncomplete {
			set.hasOmittedChange = set.mutations[key.Name] == nil && !g.isAtBase(set, key.Name)
		} else {
			set.names, memberCount = append(set.names, key.Name), memberCount+1
		}
	}
	if g.revision < 2 {
		for _, key := range g.listSetKeys(prefixName, set) {
			addMember(key, g.getName(key).Head)
		}
		return
	}
	names, namePrefix := set.id.ListCandidates()
	for _, name := range names {
		addMember(set.getKey(name), g.getName(set.getKey(name)).Head)
	}
	prefix := joinParts(prefixName, set.DirectoryId) + namePrefix
	scanRecords(g.View, prefix, prefix, func(storedKey string, record *api.NameRecord) bool {
		addMember(splitKey(prefixName, storedKey), record.Head)
		return !set.hasOmittedChange
	})
}

// addChangedMember reports whether another office has changed or deleted a file that a sparse set omits, and then makes that a known member.
func (g *group) addChangedMember(set *fileSet, key namespace.Key, head *api.Entry) bool {
	if !set.IsSparse || set.known[key.Name] != nil || set.mutations[key.Name] != nil {
		return false
	}
	base := g.findKnownHead(key, head, OfficeState{g.holder.Office, set.FeedPosition, GetOrphanTime(set.Tree)})
	if base == head || !namespace.HasContents(base.GetInode()) || base.Hidden || namespace.HasMutexExtension(key.Name) {
		return false
	}
	set.known[key.Name] = &api.FileSetMember{Name: key.Name, VersionId: base.VersionId}
	return true
}

// mayHaveLostLease reports whether the lease on a member without a mutation may have ended since the request was built.
func (g *group) mayHaveLostLease(set *fileSet) bool {
	if g.revision == 0 || g.isResent || !g.containsDirectory(set.DirectoryId) {
		return false
	}
	hasMissedRestore := g.known != nil
	return hasMissedRestore || set.RevocationCursor != nil && set.GetRevocationCursor() != g.GetSession(g.holder).GetRevocationCount()
}

// isStale reports whether m has lost its fence, or its base to a save that the office's other machine has sent.
func (g *group) isStale(m *mutation) bool {
	if m.Fence == 0 || !m.isFenceCurrent {
		return m.Fence != 0
	}
	if m.BaseVersionId == "" { // a journal is created without a lease
		return !g.isResent && namespace.IsJournalName(m.key.Name) && !namespace.IsSharedMemoryName(m.key.Name) &&
			g.getName(m.key).Head.Inode.GetContent().GetSize() > 0 &&
			slices.IndexFunc(g.mutations, func(first *mutation) bool { return first.key == m.key }) == slices.Index(g.mutations, m)
	}
	return !g.isResent && g.getName(m.key).Head.VersionId != m.BaseVersionId &&
		!slices.ContainsFunc(g.mutations, func(other *mutation) bool { return other.VersionId == m.BaseVersionId })
}

// listSetKeys returns the keys of set that have a record under prefix.
func (v View) listSetKeys(prefix string, set *fileSet) (keys []namespace.Key) {
	names, namePrefix := set.id.ListCandidates()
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
func (v View) ListLeasedMembers(message *api.FileSet) []namespace.Key {
	set := &fileSet{FileSet: message, id: namespace.SetID{DirectoryID: message.DirectoryId, Stem: message.Stem}}
	return slices.DeleteFunc(slices.Concat(v.listSetKeys(prefixLease, set), v.listSetKeys(prefixName, set)), func(key namespace.Key) bool {
		_, isHeld := lease.Find(v, key)
		return !isHeld
	})
}

// hasContestedSet is false for a prepared group, which must not fail.
func (g *group) hasContestedSet() bool {
	return g.result.FinishedID == "" && slices.ContainsFunc(g.sets, g.isContested)
}

// isContested checks the members that the group leaves as they are. Any other mutation has its own base and fence.
func (g *group) isContested(set *fileSet) bool {
	switch {
	case set.isSingleFile():
		return false
	case set.Kept || g.isResent:
		return set.Kept
	}
	return g.hasKey(g.formatBranchKey(set)) || (!g.salvaged || g.isReplay()) && g.isLeasedElsewhere(set) || g.hasForeignSubdirectory(set) ||
		slices.ContainsFunc(set.names, func(name string) bool {
			return (set.mutations[name] == nil || g.passesOverJournal(set, name)) && !g.isAtBase(set, name) || g.hasLaterVersion(set, name)
		})
}

// passesOverJournal reports whether the group creates and deletes a journal whose head has records. That head would be
// replayed over the group's database. A reader leaves an empty journal and its index, which are harmless.
func (g *group) passesOverJournal(set *fileSet, name string) bool {
	return g.revision >= 2 && namespace.IsJournalName(name) && !namespace.IsSharedMemoryName(name) && isTransient(set.mutations[name]) &&
		hasBytes(g.getName(set.getKey(name)).Head.Inode)
}

// isAtBase reports whether the head of a member is the state that the office has of it.
func (g *group) isAtBase(set *fileSet, name string) bool {
	head, member := g.getName(set.getKey(name)).Head, set.known[name]
	// A branch does not follow the heads that the office's other machine has sent.
	// If it began after the head, a restore may have lost its version instead.
	mayBeLost := g.revision >= 3 && g.precedesRestore(set.FeedPosition) && getFirstPosition(head) <= set.FeedPosition
	mayLag := member == nil || !set.IfStale && !mayBeLost && g.findMemberCopy(set, member) == nil
	if head.User.GetOffice() == g.holder.Office && !g.salvaged && !set.Kept && mayLag {
		return true
	} else if member != nil {
		return head.VersionId == member.VersionId
	}
	if set.IsSparse && g.salvaged && head.User.GetOffice() == g.holder.Office && head.SaveTime <= set.Tree.GetSaveTime() {
		return true // the failed machine has saved it in another directory
	}
	return head.Inode == nil || getFirstPosition(head) <= set.FeedPosition
}

// isLeasedElsewhere ignores a lease on an absent name that has expired or is older than the office's own, because nothing recalls it.
func (g *group) isLeasedElsewhere(set *fileSet) bool {
	var ownFence uint64
	for _, name := range set.names {
		if held, isHeld := lease.Find(g, set.getKey(name)); isHeld && held.Holder != g.holder {
			return true
		}
		for _, m := range set.mutations[name] {
			ownFence = max(ownFence, m.Fence)
		}
	}
	return slices.ContainsFunc(g.listSetKeys(prefixLease, set), func(key namespace.Key) bool {
		held, _ := g.GetLease(key)
		return held.Holder != g.holder && held.Fence > ownFence && g.getName(key).Head.Inode == nil && (g.revision < 3 || !g.IsExpired(held.Holder))
	})
}

// canApplyWhole reports whether a rejected group has a file set, and nobody contends for any of its names.
// From revision 2 on it applies only to salvaged requests; see isUncontested.
func (g *group) canApplyWhole(byKey map[namespace.Key][]*mutation) bool {
	if g.isSetContested || g.revision >= 2 && g.isPart || !slices.ContainsFunc(g.sets, func(set *fileSet) bool { return !set.isSingleFile() }) {
		return false
	}
	for key, mutations := range byKey {
		head := g.getName(key).Head.Inode
		if !g.isUncontended(mutations[0]) || slices.ContainsFunc(mutations, func(m *mutation) bool { return !m.canReplace(head) }) {
			return false
		}
	}
	return true
}

// applyWhole applies a rejected group with its renames and deletions: a journal that outlived its deletion would be
// replayed. Any other deletion in a part may be the source of a move that the other shard discards, so it is left out.
func (g *group) applyWhole(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	for _, key := range keys {
		mutations := byKey[key]
		last := mutations[len(mutations)-1]
		last.isSave = last.Inode != nil && !namespace.IsDirectory(last.Inode)
		// The office's other machine may have salvaged last into a copy. The heads need it too.
		isOnlyCopied := !g.keepSavesOfKey(key, mutations) && last.isSave && g.hasKey(g.formatCopiedKey(last)) && g.findVersion(key, last.VersionId) == nil
		if last.Inode != nil && !isOnlyCopied || g.mayLeaveShard(last) {
			continue
		}
		held, isHeld := lease.Find(g, key)
		if g.isResent {
			held.Fence = last.Fence
		} else if !isHeld {
			held.Fence = g.AllocateFence()
		}
		g.applyMutation(last, held.Fence)
		g.preserveVersions(last)
	}
}

// mayLeaveShard reports whether m can be the source of a move that another shard discards, as it may before revision 2.
func (g *group) mayLeaveShard(m *mutation) bool {
	return g.revision < 2 && g.isPart && m.Inode == nil && !namespace.IsJournalName(m.key.Name)
}
