// Package loadedsets keeps the save of a program whose open members have been replaced out of the original set, and gives it one copy.
//
// Invariant: once a save has begun to go to the copy, each further change of that save goes there or fails.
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
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// A client can replace a member of a file set that another client has open for writing. That handle is then outdated: its saves go to a
// copy. This file keeps the rest of such a save out of the original, and gives the copy the versions that its client has loaded.

// Table has each client's state of the file sets that it edits.
type Table struct {
	config  *host.Config
	catalog *catalog.Catalog
	log     *oplog.Log
	monitor *monitor.Monitor
	nodes   *nodes.Table
	opens   *opens.Table
	hub     *hubsession.Sessions
	tree    *tree.Tree
	edits   *edits.Table
	sets    *filesets.Index

	endedWriters []*opens.Handle // see CheckEndedSets
	loadedSets   map[filesets.DocumentID][]*loadedSet
}

// New returns a Table with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table,
	hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, sets *filesets.Index,
) *Table {
	return &Table{
		config: config, catalog: catalog, log: log, monitor: monitor, nodes: nodes, opens: opens, hub: hub, tree: tree, edits: edits,
		sets: sets, loadedSets: map[filesets.DocumentID][]*loadedSet{},
	}
}

// loadedSet is one client's state of a file set, while it has write handles on dependent members.
type loadedSet struct {
	document filesets.DocumentID
	uid      uint32
	client   filesystem.ClientID
	writers  []*opens.Handle
	// formerMembers has the members that other clients have changed, as they were before.
	formerMembers map[namespace.Key]*formerMember
	isIncomplete  bool // formerMembers has reached its limit
	// feedPositions and wallTime precede the first of those changes since the client's own last one. wallTime is 0 without any.
	feedPositions []uint64
	wallTime      int64
	isShared      bool // another client has saved into a file of writers, so changes in place belong to this state
	hasLostName   bool // false if no writer can be outdated
}

type formerMember struct {
	versionID  string
	inode      *api.Inode
	isInPlace  bool
	isReloaded bool // the client has opened a later version
}

// loadedHandle is a write handle's part in a loadedSet.
type loadedHandle struct {
	loadedSet   *loadedSet
	isDisplaced bool          // another client's change has orphaned its file
	successor   *opens.Handle // the client's later write handle on the lost name
	isObsolete  bool          // the client has since saved under the lost name
	isDiverted  bool          // a save through it has begun to go to the copy
	isRefused   bool          // its save goes to the copy, and its file cannot
}

func getLoadedHandle(h *opens.Handle) *loadedHandle {
	return attachment.Get[loadedHandle](h.Attachments())
}

func (s *loadedSet) belongsTo(uid uint32, client filesystem.ClientID) bool {
	return s.uid == uid && s.client == client
}

// listLoadedSets returns the states that clients have of the set of key, if that is a dependent member.
func (t *Table) listLoadedSets(key namespace.Key) []*loadedSet {
	if len(t.loadedSets) == 0 || !t.sets.IsDependentMember(key) {
		return nil
	}
	return t.loadedSets[t.sets.FindDocumentID(key)]
}

// findLoadedSet may return nil.
func (t *Table) findLoadedSet(uid uint32, client filesystem.ClientID, key namespace.Key) *loadedSet {
	for _, set := range t.listLoadedSets(key) {
		if set.belongsTo(uid, client) {
			return set
		}
	}
	return nil
}

// TrackMember follows an open by a known client.
func (t *Table) TrackMember(opened *opens.Handle) {
	key := opened.Node().Key()
	set := t.findLoadedSet(opened.UID(), opened.Client(), key)
	if set == nil {
		if !opened.IsWriter() || !t.sets.IsDependentMember(key) {
			return
		}
		set = &loadedSet{document: t.sets.FindDocumentID(key), uid: opened.UID(), client: opened.Client(), formerMembers: map[namespace.Key]*formerMember{}}
		t.loadedSets[set.document] = append(t.loadedSets[set.document], set)
	}
	if opened.IsWriter() {
		for _, writer := range set.writers {
			if lost := t.findLostName(writer); lost != nil && lost.Key() == key {
				getLoadedHandle(writer).successor = opened
			}
		}
		getLoadedHandle(opened).loadedSet, set.writers = set, append(set.writers, opened)
	}
	if former := set.formerMembers[key]; former != nil {
		former.isReloaded = true
	}
	t.dropReloadedMembers(set)
}

// UntrackMember follows the release of a handle.
func (t *Table) UntrackMember(closed *opens.Handle) {
	set, table := getLoadedHandle(closed).loadedSet, t.loadedSets
	if set == nil {
		return
	}
	*getLoadedHandle(closed) = loadedHandle{}
	if set.writers = slices.DeleteFunc(set.writers, func(writer *opens.Handle) bool { return writer == closed }); len(set.writers) > 0 {
		t.dropReloadedMembers(set)
	} else if table[set.document] = slices.DeleteFunc(table[set.document], func(other *loadedSet) bool { return other == set }); len(table[set.document]) == 0 {
		delete(table, set.document)
	}
}

// dropReloadedMembers does nothing while a handle is outdated, because that file belongs with the former versions.
func (t *Table) dropReloadedMembers(set *loadedSet) {
	if t.findOutdatedWriter(set, namespace.Key{}) != nil {
		return
	}
	if maps.DeleteFunc(set.formerMembers, func(_ namespace.Key, former *formerMember) bool { return former.isReloaded }); len(set.formerMembers) == 0 {
		set.wallTime = 0
	}
}

// NoteMemberRecords precedes the append of records.
func (t *Table) NoteMemberRecords(records []*oplog.Record) {
	for _, record := range records {
		key, mutation := record.Key(), record.Mutation
		for _, set := range t.listLoadedSets(key) {
			previous := t.tree.GetView(key)
			switch {
			case mutation.GetMode() == api.Mutation_RECOVERY || nodes.GetContentID(previous.Inode) == nodes.GetContentID(mutation.GetInode()):
			case set.belongsTo(mutation.GetUser().GetUid(), filesystem.ClientID(mutation.GetClient())):
				delete(set.formerMembers, key)
				set.wallTime = 0
				for _, writer := range set.writers {
					if lost := t.findLostName(writer); lost != nil && lost.Key() == key {
						getLoadedHandle(writer).isObsolete = true
					}
				}
			default:
				t.keepFormerMember(set, key, previous, mutation.GetInode())
			}
		}
	}
}

// NoteRemoteMember precedes a change of the catalog.
func (t *Table) NoteRemoteMember(change catalog.Change) {
	key, previous, next := namespace.DecodeKey(change.Entry.GetKey()), change.Previous.GetInode(), change.Entry.GetInode()
	for _, set := range t.listLoadedSets(key) {
		isNew := change.Previous != nil || change.Entry.GetPosition() > t.hub.GetShard(key.DirectoryID).Cursor() && t.catalog.IsListed(key.DirectoryID)
		if isNew && !t.nodes.IsOwnChange(change.Entry) && nodes.GetContentID(previous) != nodes.GetContentID(next) {
			t.keepFormerMember(set, key, nodes.View{Inode: previous, VersionID: change.Previous.GetVersionId()}, next)
		}
	}
}

// keepFormerMember precedes another client's change of key from previous to next, which is nil for a deletion.
func (t *Table) keepFormerMember(set *loadedSet, key namespace.Key, previous nodes.View, next *api.Inode) {
	isInPlace := previous.Inode.GetFileId() == next.GetFileId()
	switch {
	case namespace.IsDirectory(previous.Inode) || namespace.IsDirectory(next):
	case set.formerMembers[key] != nil:
		if set.formerMembers[key].isReloaded = false; next == nil && set.formerMembers[key].inode == nil && !set.hasLostName {
			delete(set.formerMembers, key) // a temporary file
		}
	case isInPlace && slices.ContainsFunc(set.writers, func(writer *opens.Handle) bool { return writer.Node() == t.nodes.GetLinked(key) }):
		set.isShared, set.wallTime = true, 0
		maps.DeleteFunc(set.formerMembers, func(_ namespace.Key, former *formerMember) bool { return former.isInPlace || former.inode == nil })
	case set.isShared && (isInPlace || previous.Inode == nil):
	case len(set.formerMembers) >= namespace.MaxSetMembers:
		set.isIncomplete = true
	default:
		set.formerMembers[key] = &formerMember{versionID: previous.VersionID, inode: previous.Inode, isInPlace: isInPlace}
		if last := t.log.GetLast(key); last != nil && !last.IsDeletion() {
			last.MayBeCopied = true
		}
		if set.wallTime == 0 {
			set.feedPositions, set.wallTime = t.hub.ListFeedPositions(), t.monitor.ReadWallTime()
		}
	}
}

// NoteLostName follows the orphaning or the rename of the file of writer by op. It reports whether a save in progress must go to
// the copy at once, since no further write may follow.
func (t *Table) NoteLostName(op *call.Operation, writer *opens.Handle) (mustDivert bool) {
	member := getLoadedHandle(writer)
	set := member.loadedSet
	if set == nil || set.belongsTo(op.UID, op.Client) {
		return false
	}
	set.hasLostName, member.isDisplaced = true, writer.Node().Link() == nodes.LinkOrphaned
	return member.isDisplaced && slices.ContainsFunc(set.writers, func(other *opens.Handle) bool {
		return slices.Contains(workingcopy.Get(other.Node()).UnsavedWriters(), other)
	})
}

// findLostName returns the node under whose key the saves through writer are copied, if another client has replaced its file.
func (t *Table) findLostName(writer *opens.Handle) *nodes.Node {
	lost := cmp.Or(writer.FormerName(), writer.Node())
	isReplaced := getLoadedHandle(writer).isDisplaced && writer.Node().Link() == nodes.LinkOrphaned ||
		writer.FormerName() != nil && t.tree.GetLiveInode(lost.Key()) != nil
	if !isReplaced || !slices.Contains(t.listLoadedSets(lost.Key()), getLoadedHandle(writer).loadedSet) {
		return nil
	}
	return lost
}

// findOutdatedWriter returns a handle that has lost a name other than ignoredKey, which its client has not reopened, or nil.
func (t *Table) findOutdatedWriter(set *loadedSet, ignoredKey namespace.Key) *opens.Handle {
	if set == nil || !set.hasLostName {
		return nil
	}
	for _, writer := range set.writers {
		isReopened := getLoadedHandle(writer).isObsolete ||
			getLoadedHandle(writer).successor != nil && getLoadedHandle(getLoadedHandle(writer).successor).loadedSet == set
		if lost := t.findLostName(writer); lost != nil && lost.Key() != ignoredKey && !isReopened {
			return writer
		}
	}
	return nil
}
