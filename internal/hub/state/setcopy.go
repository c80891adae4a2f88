package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// setCopy is the conflict copy of a file set.
type setCopy struct {
	*api.BranchRecord
	keys map[string]namespace.Key // of the copies, by the name of the original
}

func (s *setCopy) formatName(original *api.Inode) string {
	if s.CopyStem == "" {
		return original.Name
	}
	_, suffix := namespace.SplitSetName(original.Name)
	return s.CopyStem + suffix
}

func (s *setCopy) getKey(v View, original *api.Inode) namespace.Key {
	return v.newKey(s.CopyDirectoryId, s.formatName(original))
}

func (g *group) formatBranchKey(set *fileSet) string {
	return joinParts(prefixBranch, g.holder.Office, set.BranchId)
}

func (g *group) formatCopiedKey(m *mutation) string {
	return joinParts(prefixCopied, g.deriveConflictID(m))
}

// findMemberCopy returns the key of the conflict copy that has received the save of member, or nil.
func (g *group) findMemberCopy(set *fileSet, member *api.FileSetMember) *api.Key {
	save := &mutation{Mutation: &api.Mutation{VersionId: member.VersionId}, key: set.getKey(member.Name)}
	return cmp.Or(getRecord[api.Key](g.View, g.formatCopiedKey(save)), getRecord[api.Key](g.View, formatCopiedVersionKey(save)))
}

func formatCopiedVersionKey(m *mutation) string {
	return joinParts(joinKey(prefixCopiedVersion, m.key), m.VersionId)
}

// indexCopiedVersion lets the copy of any office's file set find the version of m in the conflict copy at copyKey.
func (g *group) indexCopiedVersion(m *mutation, copyKey *api.Key) {
	if g.revision > 0 {
		g.putRecord(formatCopiedVersionKey(m), copyKey)
	}
}

func (g *group) loadSetCopy(set *fileSet) *setCopy {
	record := getRecord[api.BranchRecord](g.View, g.formatBranchKey(set))
	if record == nil {
		record = g.takeIncompleteCopy(set)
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

func (g *group) storeSetCopy(set *fileSet, stored *setCopy) {
	g.putRecord(g.formatBranchKey(set), stored.encode())
}

// recordSingleCopy remembers the visible copy of the only member of set, which a later member will need beside it.
func (g *group) recordSingleCopy(set *fileSet) {
	for _, m := range slices.Backward(set.mutations[set.names[0]]) {
		if conflict := g.getConflict(g.getEdit(m).GetConflictId()); conflict != nil && !conflict.Applied {
			g.storeSetCopy(set, &setCopy{&api.BranchRecord{}, map[string]namespace.Key{m.key.Name: namespace.DecodeKey(conflict.Copy)}})
			g.putRecord(g.formatCopiedKey(m), conflict.Copy)
			return
		}
	}
}

// findSaveToCopy returns the last save of set that the hub lacks, or nil if the heads already hold the office's work.
func (g *group) findSaveToCopy(set *fileSet) (save *mutation) {
	for _, m := range g.mutations {
		if m.isSave && slices.Contains(set.mutations[m.key.Name], m) && !g.isAlreadyKept(m) {
			save = m
		}
	}
	return save
}

// copySet applies the mutations of set to its copy, and returns the contents that they have displaced there.
// A new copy also gets the members that have no mutation.
func (g *group) copySet(set *fileSet) (displaced []*api.Inode) {
	target, transaction := g.loadSetCopy(set), findTransactionSave(g, set)
	save := cmp.Or(g.findSaveToCopy(set), transaction)
	if save == nil && target.SetId == "" {
		save = g.newTreeSave(set)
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
	if !g.salvaged && set.Tree == nil && !slices.ContainsFunc(set.Members, func(member *api.FileSetMember) bool { return member.VersionId != "" }) {
		cause = api.Conflict_NAME_COLLISION
	}
	newConflict := func(name string, inode *api.Inode, by *mutation) *api.Conflict {
		return &api.Conflict{
			Id: identifier.Derive(target.SetId, name), SetId: target.SetId, Original: set.getKey(name).Encode(), Copy: target.getKey(g.View, inode).Encode(),
			OriginalPath: inode.Name, CopyPath: target.formatName(inode), User: by.User, SaveTime: by.SaveTime, Cause: cause,
			IsSetIncomplete: g.isCopyIncomplete(set, target), TreeId: g.getTreeID(set, target),
		}
	}
	writeMember := func(name string, version *api.Entry, by *mutation) {
		target.keys[name] = target.getKey(g.View, version.Inode)
		g.reportCopy(g.writeCopy(newConflict(name, version.Inode, by), version))
	}
	writeBase := func(name string, base *api.Entry) {
		writeMember(name, &api.Entry{Inode: base.Inode, VersionId: base.VersionId, SaveTime: base.SaveTime, User: save.User}, save)
	}
	if !g.canUpdateCopy(target, inodes) {
		if save == nil {
			g.recordTreeDeletions(set)
			return nil
		}
		bases := map[string]*api.Entry{}
		for _, name := range set.names {
			if set.mutations[name] != nil {
				continue
			}
			if base := g.findBase(set, name, save, target); base.GetInode() != nil {
				bases[name], inodes = base, append(inodes, base.Inode)
			}
		}
		target = g.placeSetCopy(set, save, inodes)
		g.recordReplacedBases(set, target)
		for _, name := range slices.Sorted(maps.Keys(bases)) {
			writeBase(name, bases[name])
		}
	}
	for _, name := range set.names {
		versionID := g.getName(target.keys[name]).Head.VersionId
		for _, m := range set.mutations[name] {
			previous := g.getName(target.keys[name]).Head.Inode
			if previous != nil && previous.ContentId != m.Inode.GetContentId() {
				displaced = append(displaced, previous)
			}
			// The copy's version has never been a head. It stays listed if m does not follow it, or deletes it without proof.
			if m.BaseVersionId != versionID || m.Inode == nil && m.Replaced != nil {
				g.keepIfDifferent(&mutation{Mutation: m.Mutation, key: target.keys[name]}, versionID, false)
			}
			versionID = m.VersionId
			if m.Inode != nil {
				writeMember(name, m.newVersion(0), m)
				g.putRecord(g.formatCopiedKey(m), target.keys[name].Encode())
				g.indexCopiedVersion(m, target.keys[name].Encode())
				g.preserveVersions(&mutation{Mutation: m.Mutation, key: target.keys[name]}) // a colleague's save in the same branch
			} else if previous != nil && !g.isReplacedLater(m) && !g.mayLeaveShard(m) {
				g.writeHead(target.keys[name], m.newVersion(g.getName(target.keys[name]).Head.Fence))
				g.reportCopy(target.keys[name].Encode())
			}
		}
	}
	for _, member := range g.listMissingMembers(set, target, save) {
		if base := g.findBase(set, member.Name, save, target); base.GetInode() != nil {
			g.listReplacedMember(target.keys[member.Name])
			writeBase(member.Name, base)
		} else {
			g.recordMissingMember(member, target, newConflict(member.Name, &api.Inode{Name: member.Name}, save), save)
		}
	}
	if transaction != nil {
		g.putRecord(g.formatCopiedKey(transaction), target.getKey(g.View, transaction.Inode).Encode())
	}
	g.storeSetCopy(set, target)
	return displaced
}

// canUpdateCopy reports whether nobody holds, has changed or has resolved a member of target, and inodes fit into it.
func (g *group) canUpdateCopy(target *setCopy, inodes []*api.Inode) bool {
	if target.SetId == "" {
		return false
	}
	for name, key := range target.keys {
		head := g.getName(key).Head
		isUnchanged := head.ConflictId == identifier.Derive(target.SetId, name) && !g.getConflict(head.ConflictId).GetResolved()
		if head.Inode == nil {
			isUnchanged = g.isDeletedByBranch(key, head)
		}
		if !isUnchanged || g.isCopyNameLeased(key) || g.isLocked(key) {
			return false
		}
	}
	return !slices.ContainsFunc(inodes, func(inode *api.Inode) bool {
		_, isCopied := target.keys[g.foldName(inode.Name)]
		return namespace.ValidateName(target.formatName(inode)) != nil || !isCopied && !g.isCopyNameFree(target.getKey(g.View, inode)) ||
			g.isResent && !g.isResentCopy(target.getKey(g.View, inode))
	})
}

// isDeletedByBranch reports whether the deletion of the copy at key has kept its fence. A user's needs a new lease.
func (v View) isDeletedByBranch(key namespace.Key, deletion *api.Entry) bool {
	previous := getRecord[api.VersionRecord](v, formatVersionKey(key, deletion.VersionNumber-1)).GetVersion()
	return previous.GetConflictId() != "" && previous.Fence == deletion.Fence
}

// findBase returns the version that the office had of a member at save, or nil. former may have its earlier saves.
func (g *group) findBase(set *fileSet, name string, save *mutation, former *setCopy) (base *api.Entry) {
	key, member := set.getKey(name), set.known[name]
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal && g.revision > 0 && member == nil && set.mutations[database.Name] != nil {
		return nil // the program that saved the database would have had it open
	}
	if g.isAtBase(set, name) {
		return g.getName(key).Head
	}
	isBase := func(version *api.Entry) bool {
		if member == nil { // an announcement raises the position of a deletion, so any deletion may be the base
			// An office has its own versions before the feed brings them. In revision 0 a resent version has no first position.
			mayPrecede := version.User.GetOffice() == g.holder.Office || g.revision == 0 && set.FeedPosition < g.shard.RestoreFence
			return version.Inode == nil || getFirstPosition(version) <= set.FeedPosition || mayPrecede && version.SaveTime <= save.SaveTime
		}
		return version.VersionId == member.VersionId || member.ContentId != "" && version.Inode.GetContentId() == member.ContentId
	}
	search := func(searched namespace.Key) {
		remaining := maxLimitingVersions
		g.ScanVersions(searched, 0, func(version *api.Entry, wasHead bool) bool {
			if remaining--; (wasHead || member != nil && isWitnessed(version)) && isBase(version) {
				base = version
			}
			return base == nil && remaining > 0
		})
	}
	for _, skipped := range g.groupMutations { // a later save has superseded it, so no history may have it
		if skipped.Inode != nil && skipped.VersionId == member.GetVersionId() && namespace.DecodeKey(skipped.Key) == key {
			return (&mutation{Mutation: skipped}).newVersion(0)
		}
	}
	if search(key); base == nil && member.GetVersionId() != "" {
		copyKey := former.keys[name]
		if recorded := g.findMemberCopy(set, member); recorded != nil {
			copyKey = namespace.DecodeKey(recorded)
		}
		if search(copyKey); base != nil {
			base.Inode.Name = cmp.Or(g.getConflict(base.ConflictId).GetOriginalPath(), name)
		}
	}
	return base
}

// placeSetCopy chooses the stem or directory of a new copy, so that the names of all inodes are free.
func (g *group) placeSetCopy(set *fileSet, save *mutation, inodes []*api.Inode) *setCopy {
	placed := &setCopy{&api.BranchRecord{SetId: identifier.Derive("set", g.deriveConflictID(save)), CopyDirectoryId: set.DirectoryId}, map[string]namespace.Key{}}
	if set.Stem == "" {
		if set.Tree != nil && !g.hasKey(g.formatBranchKey(set)) {
			placed.SetId = g.deriveTreeSetID(set.Tree, set.DirectoryId)
		}
		placed.CopyDirectoryId = g.createDocumentCopy(set, placed.SetId, save.User)
		return placed
	}
	var spellings []string
	for _, inode := range inodes {
		spellings = append(spellings, inode.Name)
	}
	findOrdinal(g.isResent, func(ordinal int, mustBeResent bool) bool {
		placed.CopyStem = namespace.FormatConflictStem(spellings, save.User, time.Unix(0, save.SaveTime), ordinal)
		return (!mustBeResent || g.isResentCopy(placed.getKey(g.View, save.Inode))) && g.isStemUnused(placed.getKey(g.View, save.Inode)) &&
			!slices.ContainsFunc(inodes, func(inode *api.Inode) bool { return !g.isCopyNameFree(placed.getKey(g.View, inode)) })
	})
	g.setValue(formatStemKey(placed.getKey(g.View, save.Inode)), nil)
	return placed
}

// formatStemKey returns the key that reserves the stem of key for the copy of one set. Any other copy with
// that stem would be taken for a member.
func formatStemKey(key namespace.Key) string {
	return joinParts(prefixCopied, key.DirectoryID, namespace.NewSetID(key, false).Stem)
}

func (v View) isStemUnused(key namespace.Key) bool {
	set := &fileSet{FileSet: &api.FileSet{DirectoryId: key.DirectoryID}, id: namespace.NewSetID(key, false)}
	return !v.hasKey(formatStemKey(key)) &&
		!slices.ContainsFunc(v.listSetKeys(prefixName, set), func(other namespace.Key) bool { return v.getName(other).Head.Inode != nil })
}

// createDocumentCopy returns the ID of a new directory in this shard, so that this log entry can fill it. Its parent may
// be in another shard. It is therefore recorded as removed, and its first entry makes the leader link it.
func (g *group) createDocumentCopy(set *fileSet, setID string, user *api.User) (directoryID string) {
	removal := g.newDocumentCopy(setID, set.DirectoryId, set.DocumentDirectory, set.Tree, set.Tree.GetAncestors())
	if set.Tree != nil {
		g.createTreeCopy(removal, user)
	} else {
		g.putRecord(joinParts(prefixRemoval, removal.Directory.FileId), removal)
		if g.revision >= 2 { // its first entry may be a colleague's
			g.startRestoration(removal.Directory.FileId, user)
		}
	}
	return removal.Directory.FileId
}

// deriveLocalDirectoryID returns an ID that belongs to this shard.
func (c *change) deriveLocalDirectoryID(seed string) string {
	return namespace.DeriveDirectoryIDInShard(seed, c.machine.Shard, c.machine.ShardCount)
}

// nameDocumentCopy returns the key and inode under which the directory of createDocumentCopy is linked.
func (c *change) nameDocumentCopy(removal *api.DirectoryRemoval) (namespace.Key, *api.Inode) {
	directory := proto.CloneOf(removal.Directory)
	switch current := c.getName(namespace.DecodeKey(removal.Key)).Head.Inode; {
	case namespace.IsDirectory(current) && directory.Mode == 0: // the office did not know the inode
		directory = proto.CloneOf(current)
		directory.FileId = removal.Directory.FileId
	case namespace.IsDirectory(current):
		access.Restrict(directory, current, removal.RestoringUser.GetUid())
	case directory.Mode == 0:
		directory.Mode, directory.Uid = 0o700, removal.RestoringUser.GetUid()
	}
	key := namespace.Key{DirectoryID: cmp.Or(removal.ParentCopy.GetDirectory().GetFileId(), removal.Key.DirectoryId), Name: removal.Key.Name}
	if removal.ParentCopy == nil || !c.isCopyNameFree(key) || namespace.ValidateName(directory.Name) != nil {
		// The name is chosen as for a file, so that it keeps its extension.
		directory.Name = c.chooseConflictName(
			&api.Conflict{Original: key.Encode(), User: removal.RestoringUser, SaveTime: removal.RestoreTime}, &api.Inode{Name: directory.Name})
	}
	return c.newKey(key.DirectoryID, directory.Name), directory
}
