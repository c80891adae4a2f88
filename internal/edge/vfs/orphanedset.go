package vfs

// A program whose open members have lost their names goes on saving the set that it has loaded. Those saves go to one copy of that set.

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// maxOrphanedMembers bounds the closed members of one directory whose versions an orphanedSet records.
const maxOrphanedMembers = 256

// orphanedSet is the state of a file set that a program sees through its handles.
type orphanedSet struct {
	id                 string // of the branch or tree, and of the edit session of each save
	document           documentID
	feedPositions      []uint64
	wallTime           int64
	membersByDirectory map[string][]*api.FileSetMember
	isSaved            map[namespace.Key]bool // the copy has a save of the member
}

// documentID identifies a set with a stem, or all the sets of a document directory.
type documentID struct {
	set  namespace.SetID
	root namespace.Key
}

func (fs *FileSystem) findDocumentID(key namespace.Key) documentID {
	if root := fs.findDocumentRoot(key.DirectoryID); root != nil {
		return documentID{root: namespace.DecodeKey(root)}
	}
	return documentID{set: namespace.NewSetID(key, false)}
}

// isDependentMember reports whether the file at key is known to be useless without the rest of its set.
func (fs *FileSystem) isDependentMember(key namespace.Key) bool {
	return namespace.IsDependentMember(key.Name, fs.findDocumentRoot(key.DirectoryID) != nil) && !fs.isCompanion(key)
}

// joinOrphans follows the orphaning of members of one set. A single one stays by itself unless it is dependent.
func (fs *FileSystem) joinOrphans(orphans ...*node) {
	if len(orphans) == 0 || len(orphans) == 1 && !fs.isDependentMember(orphans[0].key) {
		return
	}
	set := fs.findOrphanedSet(orphans[0])
	if set == nil {
		set = fs.newOrphanedSet(fs.findDocumentID(orphans[0].key))
	}
	for _, orphan := range orphans {
		fs.addOrphan(set, orphan)
	}
}

func (fs *FileSystem) newOrphanedSet(document documentID) *orphanedSet {
	return &orphanedSet{fs.generateID(), document, fs.listFeedPositions(), fs.readWallTime(), map[string][]*api.FileSetMember{}, map[namespace.Key]bool{}}
}

func (fs *FileSystem) addOrphan(set *orphanedSet, orphan *node) {
	if orphan.orphanedSet = set; set.membersByDirectory[orphan.key.DirectoryID] == nil {
		set.membersByDirectory[orphan.key.DirectoryID] = fs.listLoadedMembers(orphan, set.document.root.Name != "")
	}
	set.noteVersion(orphan.key, fs.getView(orphan.key).versionID, fs.getView(orphan.key).inode)
}

// findOrphanedSet returns the set of another member that a writer of orphan has open, or nil.
func (fs *FileSystem) findOrphanedSet(orphan *node) (found *orphanedSet) {
	document := fs.findDocumentID(orphan.key)
	for _, open := range fs.handles {
		set := open.node.orphanedSet
		if set != nil && set.document == document && (found == nil || cmp.Or(cmp.Compare(set.wallTime, found.wallTime), cmp.Compare(set.id, found.id)) > 0) &&
			open.node.key != orphan.key && slices.ContainsFunc(orphan.writers, func(writer *handle) bool { return writer.uid == open.uid && writer.client == open.client }) {
			found = set
		}
	}
	return found
}

// listLoadedMembers returns the versions of the files beside orphan in its set, without the uncommitted ones of other users.
func (fs *FileSystem) listLoadedMembers(orphan *node, isInDocument bool) (members []*api.FileSetMember) {
	entries, _ := fs.catalog.ListSetEntries(namespace.NewSetID(orphan.key, isInDocument), maxOrphanedMembers)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		key := namespace.Key{DirectoryID: orphan.key.DirectoryID, Name: name}
		base := fs.getBaseEntry(key)
		member := &api.FileSetMember{Name: name, VersionId: base.GetVersionId(), ContentId: base.GetInode().GetContentId()}
		for _, record := range fs.log.GetQueue(key) {
			if slices.ContainsFunc(orphan.writers, func(writer *handle) bool { return writer.uid == record.Mutation.GetUser().GetUid() }) {
				member.VersionId, member.ContentId = record.Mutation.GetVersionId(), record.Mutation.GetInode().GetContentId()
				record.MayBeCopied = record.MayBeCopied || !record.IsDeletion()
			}
		}
		if fs.canBeMember(entries[name]) {
			members = append(members, member)
		}
	}
	return members
}

func (s *orphanedSet) noteVersion(key namespace.Key, versionID string, inode *api.Inode) {
	member := &api.FileSetMember{Name: key.Name, VersionId: versionID, ContentId: inode.GetContentId()}
	s.membersByDirectory[key.DirectoryID] = fileset.MergeMembers([]*api.FileSetMember{member}, s.membersByDirectory[key.DirectoryID])
}

// markRecord makes the recovery copy of a member update the copy of the set.
func (s *orphanedSet) markRecord(record *oplog.Record) {
	key, mutation := record.Key(), record.Mutation
	mutation.EditSessionId, record.OtherMembers = s.id, s.membersByDirectory[key.DirectoryID]
	record.FeedPosition = s.feedPositions[namespace.SelectShard(key.DirectoryID, uint32(len(s.feedPositions)))]
	if s.document.root.Name != "" {
		mutation.FeedPositions, mutation.OrphanTime = s.feedPositions, s.wallTime
	}
	s.noteVersion(key, mutation.GetVersionId(), mutation.GetInode())
	s.isSaved[key] = true
}

// describeOrphanedSet returns nil unless markRecord has been called for record.
func (fs *FileSystem) describeOrphanedSet(record *oplog.Record) *api.FileSet {
	mutation := record.Mutation
	if mutation.GetMode() != api.Mutation_RECOVERY || len(record.OtherMembers) == 0 {
		return nil
	}
	id, _ := record.SetID()
	set := fileset.NewBranchAt(id, mutation.GetEditSessionId(), record.FeedPosition, record.DocumentDirectory).Encode(record.OtherMembers)
	set.Kept, set.IgnoredNames = true, fs.config.Patterns.ListStemCompanions(id.Stem)
	if id.Stem == "" && mutation.GetOrphanTime() != 0 {
		set.Tree = &api.DocumentTree{
			Id: mutation.GetEditSessionId(), Root: mutation.GetDocumentRoot(), FeedPositions: mutation.GetFeedPositions(), User: mutation.GetUser(),
			SaveTime: mutation.GetOrphanTime(), IsOrphaned: true,
		}
		set.BranchId, set.IsSparse = namespace.DeriveTreeBranchID(set.GetTree().GetId(), id.DirectoryID), true
	}
	return set
}

// checkEndedSets refuses a change of key by a client that still has a handle on another member whose edit session has been ended.
// That would be half of its save. The refusal ends once the client opens that member again.
func (fs *FileSystem) checkEndedSets(op *operation, key namespace.Key) error {
	isOwn := func(writer *handle) bool { return writer.uid == op.UID && writer.client == op.Client && op.Client != 0 }
	isInSet := func(writer *handle) bool {
		return isOwn(writer) && writer.node.orphanedSet.document == fs.findDocumentID(key)
	}
	isReopened := slices.ContainsFunc(fs.endedWriters, func(writer *handle) bool { return isOwn(writer) && writer.node.key == key })
	fs.endedWriters = slices.DeleteFunc(fs.endedWriters, func(writer *handle) bool { return fs.handles[writer.id] != writer || isReopened && isInSet(writer) })
	if index := slices.IndexFunc(fs.endedWriters, isInSet); index >= 0 && fs.isDependentMember(key) {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: fs.endedWriters[index].user}}
	}
	return fs.checkOutdatedSet(op, key)
}
