package state

import (
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// An outdated save can replace a member of a file set that is useless by itself. Its visible copy is then a copy of the
// whole set, as it was before that save.

// preserveSet copies the set of m, with unseen as the version of its name. It returns false if a single copy is enough.
func (p *preserver) preserveSet(m *mutation, unseen *api.Entry) bool {
	if p.group.revision < 2 || m.Companion && !m.carriesOnlyDisplacedVersion() {
		return false
	}
	if m.key != namespace.DecodeKey(m.Key) { // both saves have gone to the copy of a set
		return p.requestDocumentCopy(m, unseen)
	}
	set := p.findPreservedSet(m.key)
	keys := p.listSetKeys(prefixName, set)
	if !set.contains(m.key) {
		return false
	}
	if m.Replaced.GetDisplaced() != nil || len(keys) > namespace.MaxSetMembers || set.Stem != "" && m.DocumentRoot != nil ||
		set.Stem == "" && p.wasPartOfTree(set, keys, m, unseen) {
		return p.requestDocumentCopy(m, unseen)
	}
	// Files with one stem may be unrelated, and keeping the copy would revert them.
	replacedNames := append(p.listReplacedMembers(set), m.key.Name)
	isKnownFormat := slices.ContainsFunc(replacedNames, namespace.HasMultiFileSuffix)
	versions := map[string]*api.Entry{m.key.Name: unseen}
	keys = slices.DeleteFunc(keys, func(key namespace.Key) bool {
		isMember := set.Stem == "" || slices.Contains(replacedNames, key.Name) || isKnownFormat && namespace.HasMultiFileSuffix(key.Name)
		return !isMember || key == m.key || namespace.HasMutexExtension(key.Name)
	})
	start := p.findSaveStart(keys, m, unseen)
	for _, key := range keys {
		if version := p.findVersionBeforeSave(key, m, unseen, start); namespace.HasContents(version.GetInode()) && !version.Hidden {
			versions[key.Name] = version
		}
	}
	for _, journal := range p.findJournals(m, unseen) {
		versions[journal.Key.Name] = journal
	}
	if len(versions) < 2 {
		return false
	}
	p.writePreservedSet(set, m.key.Name, versions)
	return true
}

// findPreservedSet returns the set of key as the request describes it, or else the files with its stem.
func (p *preserver) findPreservedSet(key namespace.Key) *fileSet {
	for _, message := range p.group.requestedSets {
		if set := newFileSet(p.stems, message); p.stems.Contains(set.id, key) {
			return set
		}
	}
	return newStemSet(p.stems, key)
}

// wasPartOfTree reports whether a set without a stem, whose names are keys, was only one of the directories of its document before the save of m.
func (p *preserver) wasPartOfTree(set *fileSet, keys []namespace.Key, m *mutation, unseen *api.Entry) bool {
	return set.Tree != nil || !namespace.IsDocumentDirectory(set.DocumentDirectory.GetKey().GetName()) ||
		slices.ContainsFunc(keys, func(key namespace.Key) bool {
			return namespace.IsDirectory(p.findVersionBeforeSave(key, m, unseen, saveStart{}).GetInode())
		})
}

// listReplacedMembers returns the documents of set that the group replaces without proof. A backup that it renames aside is none.
func (p *preserver) listReplacedMembers(set *fileSet) (names []string) {
	for _, m := range p.group.mutations {
		isBackup := slices.ContainsFunc(m.Moves, func(move *api.Move) bool { return move.IsArrival && move.IsBackup })
		if set.contains(m.key) && m.isSave && m.Replaced != nil && !m.isCompanion && !isBackup && !namespace.IsJournalName(m.key.Name) {
			names = append(names, m.key.Name)
		}
	}
	return names
}

// saveStart is the last change of a set by others before an outdated save. It may build on the saver's earlier changes.
type saveStart struct {
	mutationCount int   // of the group, up to that change
	commitTime    int64 // 0 unless it is in an earlier group than the save, and a later one than the unseen version
}

func (p *preserver) findSaveStart(keys []namespace.Key, m *mutation, unseen *api.Entry) (start saveStart) {
	for index, other := range p.group.mutations[:max(slices.Index(p.group.mutations, m), 0)] {
		if other.VersionId == unseen.VersionId || !isBySaver(other.newVersion(0), unseen, m.User, m.Client) && slices.Contains(keys, other.key) {
			start.mutationCount = index + 1
		}
	}
	for _, key := range keys {
		version := p.findVersionBeforeSave(key, m, unseen, saveStart{})
		if version.GetCommitTime() > unseen.CommitTime && !namespace.IsConflictName(key.Name) {
			start.commitTime = max(start.commitTime, version.CommitTime)
		}
	}
	return start
}

// findVersionBeforeSave returns the last head of key, without the changes that the user of m has made since unseen and start.
// A save of a set can take several groups, and one group can have several saves. It returns nil if there is none.
func (p *preserver) findVersionBeforeSave(key namespace.Key, m *mutation, unseen *api.Entry, start saveStart) *api.Entry {
	earlier := p.group.mutations
	if index := slices.Index(earlier, m); index >= 0 && p.group.revision >= 3 {
		earlier = earlier[:index]
	}
	for index, other := range slices.Backward(earlier) {
		if other.key == key && (index < start.mutationCount || !isBySaver(other.newVersion(0), unseen, m.User, m.Client)) {
			return other.newVersion(0)
		}
	}
	var before uint64
	if changed := p.names.findChange(key); changed != nil {
		before = changed.before.VersionNumber + 1
	}
	return p.History().findLastHead(key, before, func(version *api.Entry) bool {
		// Before control version 6, an announcement raised the position of a deletion, but not its time.
		isLater := getFirstPosition(version) > getFirstPosition(unseen) && version.CommitTime >= unseen.CommitTime && version.CommitTime > start.commitTime
		isLater = isLater && (p.group.revision < 4 || version.Inode != nil || version.CommitTime > unseen.CommitTime)
		return !isLater || !isBySaver(version, unseen, m.User, m.Client)
	})
}

// isBySaver reports whether the user of an outdated save has made version, and not with the other client that has made unseen.
func isBySaver(version, unseen *api.Entry, saver *api.User, saverClient uint64) bool {
	return version.User.GetOffice() == saver.GetOffice() && version.User.GetUid() == saver.GetUid() &&
		(version.Client == 0 || version.Client != unseen.Client || version.Client == saverClient)
}

// writePreservedSet writes the copy of versions, by name, under the author of the one at unseenName.
func (p *preserver) writePreservedSet(set *fileSet, unseenName string, versions map[string]*api.Entry) {
	unseen, names := versions[unseenName], slices.Sorted(maps.Keys(versions))
	author := getAuthor(unseen)
	var inodes []*api.Inode
	for _, name := range names {
		inodes = append(inodes, versions[name].Inode)
	}
	unseenID := deriveUnseenID(set.getKey(unseenName), unseen.VersionId)
	target := p.placer.placeSetCopy(set, &mutation{
		Mutation: &api.Mutation{VersionId: unseenID, Inode: unseen.Inode, User: author, SaveTime: unseen.SaveTime}, key: set.getKey(unseenName),
	}, inodes)
	for _, name := range names {
		key, version := set.getKey(name), versions[name]
		conflict := &api.Conflict{
			Id: identifier.Derive(target.SetId, name), SetId: target.SetId, Original: key.Encode(), Copy: target.getKey(p.View, version.Inode).Encode(),
			OriginalPath: version.Inode.Name, CopyPath: target.formatName(p.View, version.Inode), User: author, SaveTime: unseen.SaveTime, Cause: api.Conflict_UNSEEN_HEAD,
		}
		if set.Stem == "" {
			conflict.TreeId = target.SetId
		}
		if name == unseenName {
			conflict.Id = unseenID
		}
		p.group.reportCopy(p.copies.writeCopy(conflict, &api.Entry{Inode: version.Inode, VersionId: version.VersionId, SaveTime: version.SaveTime, User: author}))
		p.putRecord(formatPreservedKey(key, version.VersionId), conflict.Copy)
	}
}

func formatPreservedKey(key namespace.Key, versionID string) string {
	return joinParts(prefixCopied, deriveUnseenID(key, versionID))
}

// IsInPreservedSet reports whether the copy of a set for an outdated save still holds a version of key.
func (v CopyView) IsInPreservedSet(key namespace.Key, versionID string) bool {
	copyKey := getRecord[api.Key](v.View, formatPreservedKey(key, versionID))
	if copyKey == nil {
		return false
	}
	head := v.getName(namespace.DecodeKey(copyKey)).Head
	return head.Inode != nil && head.VersionId == versionID
}
