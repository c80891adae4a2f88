package loadedsets

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
)

// A program whose open members have lost their names goes on saving the set that it has loaded. Those saves go to one copy of that set.

// maxOrphanedMembers bounds the closed members of one directory whose versions an OrphanedSet records.
const maxOrphanedMembers = 256

// OrphanedSet is the state of a file set that a program sees through its handles.
type OrphanedSet struct {
	id                 string // of the branch or tree, and of the edit session of each save
	document           filesets.DocumentID
	feedPositions      []uint64
	wallTime           int64
	membersByDirectory map[string][]*api.FileSetMember
	isSaved            map[namespace.Key]bool // the copy has a save of the member
}

// orphanState is a node's part in an OrphanedSet.
type orphanState struct {
	orphanedSet *OrphanedSet // nil unless other members of its file set were orphaned with it
}

func getOrphanState(n *nodes.Node) *orphanState { return attachment.Get[orphanState](n.Attachments()) }

// FindOrphanedSetOf returns the set whose copy gets the saves of orphan, or nil.
func FindOrphanedSetOf(orphan *nodes.Node) *OrphanedSet { return getOrphanState(orphan).orphanedSet }

// JoinOrphans follows the orphaning of members of one set. A single one stays by itself unless it is dependent.
func (t *Table) JoinOrphans(orphans ...*nodes.Node) {
	if len(orphans) == 0 || len(orphans) == 1 && !t.sets.IsDependentMember(orphans[0].Key()) {
		return
	}
	set := t.findOrphanedSet(orphans[0])
	if set == nil {
		set = t.newOrphanedSet(t.sets.FindDocumentID(orphans[0].Key()))
	}
	for _, orphan := range orphans {
		t.addOrphan(set, orphan)
	}
}

func (t *Table) newOrphanedSet(document filesets.DocumentID) *OrphanedSet {
	return &OrphanedSet{t.monitor.GenerateID(), document, t.hub.ListFeedPositions(), t.monitor.ReadWallTime(), map[string][]*api.FileSetMember{},
		map[namespace.Key]bool{}}
}

func (t *Table) addOrphan(set *OrphanedSet, orphan *nodes.Node) {
	if getOrphanState(orphan).orphanedSet = set; set.membersByDirectory[orphan.Key().DirectoryID] == nil {
		set.membersByDirectory[orphan.Key().DirectoryID] = t.listLoadedMembers(orphan, set.document.Root.Name != "")
	}
	set.noteVersion(orphan.Key(), t.tree.GetView(orphan.Key()).VersionID, t.tree.GetView(orphan.Key()).Inode)
}

// findOrphanedSet returns the set of another member that a writer of orphan has open, or nil.
func (t *Table) findOrphanedSet(orphan *nodes.Node) (found *OrphanedSet) {
	document := t.sets.FindDocumentID(orphan.Key())
	for open := range t.opens.AllHandles() {
		set := getOrphanState(open.Node()).orphanedSet
		if set != nil && set.document == document && (found == nil || cmp.Or(cmp.Compare(set.wallTime, found.wallTime), cmp.Compare(set.id, found.id)) > 0) &&
			open.Node().Key() != orphan.Key() &&
			slices.ContainsFunc(opens.ListWriters(orphan), func(writer *opens.Handle) bool {
				return writer.UID() == open.UID() && writer.Client() == open.Client()
			}) {
			found = set
		}
	}
	return found
}

// listLoadedMembers returns the versions of the files beside orphan in its set, without the uncommitted ones of other users.
func (t *Table) listLoadedMembers(orphan *nodes.Node, isInDocument bool) (members []*api.FileSetMember) {
	entries, _ := t.catalog.ListSetEntries(namespace.NewSetID(orphan.Key(), isInDocument), maxOrphanedMembers)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		key := namespace.Key{DirectoryID: orphan.Key().DirectoryID, Name: name}
		base := t.tree.GetBaseEntry(key)
		member := &api.FileSetMember{Name: name, VersionId: base.GetVersionId(), ContentId: base.GetInode().GetContentId()}
		for _, record := range t.log.GetQueue(key) {
			if slices.ContainsFunc(opens.ListWriters(orphan), func(writer *opens.Handle) bool { return writer.UID() == record.Mutation.GetUser().GetUid() }) {
				member.VersionId, member.ContentId = record.Mutation.GetVersionId(), record.Mutation.GetInode().GetContentId()
				record.MayBeCopied = record.MayBeCopied || !record.IsDeletion()
			}
		}
		if t.sets.CanBeMember(entries[name]) {
			members = append(members, member)
		}
	}
	return members
}

func (s *OrphanedSet) noteVersion(key namespace.Key, versionID string, inode *api.Inode) {
	member := &api.FileSetMember{Name: key.Name, VersionId: versionID, ContentId: inode.GetContentId()}
	s.membersByDirectory[key.DirectoryID] = fileset.MergeMembers([]*api.FileSetMember{member}, s.membersByDirectory[key.DirectoryID])
}

// MarkRecord makes the recovery copy of a member update the copy of the set.
func (s *OrphanedSet) MarkRecord(record *oplog.Record) {
	key, mutation := record.Key(), record.Mutation
	mutation.EditSessionId, record.OtherMembers = s.id, s.membersByDirectory[key.DirectoryID]
	record.FeedPosition = s.feedPositions[namespace.SelectShard(key.DirectoryID, uint32(len(s.feedPositions)))]
	if s.document.Root.Name != "" {
		mutation.FeedPositions, mutation.OrphanTime = s.feedPositions, s.wallTime
	}
	s.noteVersion(key, mutation.GetVersionId(), mutation.GetInode())
	s.isSaved[key] = true
}

// DescribeOrphanedSet returns nil unless MarkRecord has been called for record.
func (t *Table) DescribeOrphanedSet(record *oplog.Record) *api.FileSet {
	mutation := record.Mutation
	if mutation.GetMode() != api.Mutation_RECOVERY || len(record.OtherMembers) == 0 {
		return nil
	}
	id, _ := record.SetID()
	set := fileset.NewBranchAt(id, mutation.GetEditSessionId(), record.FeedPosition, record.DocumentDirectory).Encode(record.OtherMembers)
	set.Kept, set.IgnoredNames = true, t.config.Patterns.ListStemCompanions(id.Stem)
	if id.Stem == "" && mutation.GetOrphanTime() != 0 {
		set.Tree = &api.DocumentTree{
			Id: mutation.GetEditSessionId(), Root: mutation.GetDocumentRoot(), FeedPositions: mutation.GetFeedPositions(), User: mutation.GetUser(),
			SaveTime: mutation.GetOrphanTime(), IsOrphaned: true,
		}
		set.BranchId, set.IsSparse = namespace.DeriveTreeBranchID(set.GetTree().GetId(), id.DirectoryID), true
	}
	return set
}

// CheckEndedSets refuses a change of key by a client that still has a handle on another member whose edit session has been ended.
// That would be half of its save. The refusal ends once the client opens that member again.
func (t *Table) CheckEndedSets(op *call.Operation, key namespace.Key) error {
	isOwn := func(writer *opens.Handle) bool {
		return writer.UID() == op.UID && writer.Client() == op.Client && op.Client != 0
	}
	isInSet := func(writer *opens.Handle) bool {
		return isOwn(writer) && getOrphanState(writer.Node()).orphanedSet.document == t.sets.FindDocumentID(key)
	}
	isReopened := slices.ContainsFunc(t.endedWriters, func(writer *opens.Handle) bool { return isOwn(writer) && writer.Node().Key() == key })
	t.endedWriters = slices.DeleteFunc(t.endedWriters, func(writer *opens.Handle) bool {
		return t.opens.Get(writer.ID()) != writer || isReopened && isInSet(writer)
	})
	if index := slices.IndexFunc(t.endedWriters, isInSet); index >= 0 && t.sets.IsDependentMember(key) {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: t.endedWriters[index].User()}}
	}
	if err := t.checkMovedSet(op, key); err != nil {
		return err
	}
	return t.checkOutdatedSet(op, key)
}

// AddEndedWriters follows the orphaning of files whose edit sessions an administrator has ended.
func (t *Table) AddEndedWriters(orphans []*nodes.Node) {
	for _, orphan := range orphans {
		if t.sets.IsDependentMember(orphan.Key()) {
			t.endedWriters = append(t.endedWriters, opens.ListWriters(orphan)...)
		}
	}
}
