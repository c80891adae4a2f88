package vfs

// A client can replace a member of a file set that another client has open for writing. That handle is then outdated: its saves go to a
// copy. This file keeps the rest of such a save out of the original, and gives the copy the versions that its client has loaded.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/oplog"
)

// loadedSet is one client's state of a file set, while it has write handles on dependent members.
type loadedSet struct {
	document documentID
	uid      uint32
	client   filesystem.ClientID
	writers  []*handle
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
	isDisplaced bool    // another client's change has orphaned its file
	successor   *handle // the client's later write handle on the lost name
	isObsolete  bool    // the client has since saved under the lost name
	isDiverted  bool    // a save through it has begun to go to the copy
	isRefused   bool    // its save goes to the copy, and its file cannot
}

func (s *loadedSet) belongsTo(uid uint32, client filesystem.ClientID) bool {
	return s.uid == uid && s.client == client
}

// listLoadedSets returns the states that clients have of the set of key, if that is a dependent member.
func (fs *FileSystem) listLoadedSets(key namespace.Key) []*loadedSet {
	if len(fs.knowledge.loadedSets) == 0 || !fs.isDependentMember(key) {
		return nil
	}
	return fs.knowledge.loadedSets[fs.findDocumentID(key)]
}

// findLoadedSet may return nil.
func (fs *FileSystem) findLoadedSet(uid uint32, client filesystem.ClientID, key namespace.Key) *loadedSet {
	for _, set := range fs.listLoadedSets(key) {
		if set.belongsTo(uid, client) {
			return set
		}
	}
	return nil
}

// trackMember follows an open by a known client.
func (fs *FileSystem) trackMember(opened *handle) {
	key := opened.node.key
	set := fs.findLoadedSet(opened.uid, opened.client, key)
	if set == nil {
		if !opened.isWriter() || !fs.isDependentMember(key) {
			return
		}
		set = &loadedSet{document: fs.findDocumentID(key), uid: opened.uid, client: opened.client, formerMembers: map[namespace.Key]*formerMember{}}
		fs.knowledge.loadedSets[set.document] = append(fs.knowledge.loadedSets[set.document], set)
	}
	if opened.isWriter() {
		for _, writer := range set.writers {
			if lost := fs.findLostName(writer); lost != nil && lost.key == key {
				writer.successor = opened
			}
		}
		opened.loadedSet, set.writers = set, append(set.writers, opened)
	}
	if former := set.formerMembers[key]; former != nil {
		former.isReloaded = true
	}
	fs.dropReloadedMembers(set)
}

func (fs *FileSystem) untrackMember(closed *handle) {
	set, table := closed.loadedSet, fs.knowledge.loadedSets
	if set == nil {
		return
	}
	closed.loadedHandle = loadedHandle{}
	if set.writers = slices.DeleteFunc(set.writers, func(writer *handle) bool { return writer == closed }); len(set.writers) > 0 {
		fs.dropReloadedMembers(set)
	} else if table[set.document] = slices.DeleteFunc(table[set.document], func(other *loadedSet) bool { return other == set }); len(table[set.document]) == 0 {
		delete(table, set.document)
	}
}

// dropReloadedMembers does nothing while a handle is outdated, because that file belongs with the former versions.
func (fs *FileSystem) dropReloadedMembers(set *loadedSet) {
	if fs.findOutdatedWriter(set, namespace.Key{}) != nil {
		return
	}
	if maps.DeleteFunc(set.formerMembers, func(_ namespace.Key, former *formerMember) bool { return former.isReloaded }); len(set.formerMembers) == 0 {
		set.wallTime = 0
	}
}

// noteMemberRecords precedes the append of records.
func (fs *FileSystem) noteMemberRecords(records []*oplog.Record) {
	for _, record := range records {
		key, mutation := record.Key(), record.Mutation
		for _, set := range fs.listLoadedSets(key) {
			previous := fs.getView(key)
			switch {
			case mutation.GetMode() == api.Mutation_RECOVERY || getContentID(previous.inode) == getContentID(mutation.GetInode()):
			case set.belongsTo(mutation.GetUser().GetUid(), filesystem.ClientID(mutation.GetClient())):
				delete(set.formerMembers, key)
				set.wallTime = 0
				for _, writer := range set.writers {
					if lost := fs.findLostName(writer); lost != nil && lost.key == key {
						writer.isObsolete = true
					}
				}
			default:
				fs.keepFormerMember(set, key, previous, mutation.GetInode())
			}
		}
	}
}

// noteRemoteMember precedes a change of the catalog.
func (fs *FileSystem) noteRemoteMember(change catalog.Change) {
	key, previous, next := namespace.DecodeKey(change.Entry.GetKey()), change.Previous.GetInode(), change.Entry.GetInode()
	for _, set := range fs.listLoadedSets(key) {
		isNew := change.Previous != nil || change.Entry.GetPosition() > fs.getShard(key.DirectoryID).Cursor && fs.catalog.IsListed(key.DirectoryID)
		if isNew && !fs.isOwnChange(change.Entry) && getContentID(previous) != getContentID(next) {
			fs.keepFormerMember(set, key, view{inode: previous, versionID: change.Previous.GetVersionId()}, next)
		}
	}
}

// keepFormerMember precedes another client's change of key from previous to next, which is nil for a deletion.
func (fs *FileSystem) keepFormerMember(set *loadedSet, key namespace.Key, previous view, next *api.Inode) {
	isInPlace := previous.inode.GetFileId() == next.GetFileId()
	switch {
	case isDirectory(previous.inode) || isDirectory(next):
	case set.formerMembers[key] != nil:
		if set.formerMembers[key].isReloaded = false; next == nil && set.formerMembers[key].inode == nil && !set.hasLostName {
			delete(set.formerMembers, key) // a temporary file
		}
	case isInPlace && slices.ContainsFunc(set.writers, func(writer *handle) bool { return writer.node == fs.linkedNodes[key] }):
		set.isShared, set.wallTime = true, 0
		maps.DeleteFunc(set.formerMembers, func(_ namespace.Key, former *formerMember) bool { return former.isInPlace || former.inode == nil })
	case set.isShared && (isInPlace || previous.inode == nil):
	case len(set.formerMembers) >= namespace.MaxSetMembers:
		set.isIncomplete = true
	default:
		set.formerMembers[key] = &formerMember{versionID: previous.versionID, inode: previous.inode, isInPlace: isInPlace}
		if last := fs.log.GetLast(key); last != nil && !last.IsDeletion() {
			last.MayBeCopied = true
		}
		if set.wallTime == 0 {
			set.feedPositions, set.wallTime = fs.listFeedPositions(), fs.readWallTime()
		}
	}
}

// noteLostName follows the orphaning or the rename of a file by op. A save in progress goes to the copy at once, since no further write may follow.
func (fs *FileSystem) noteLostName(op *operation, file *node) {
	for _, writer := range file.writers {
		set := writer.loadedSet
		if set == nil || set.belongsTo(op.UID, op.Client) {
			continue
		}
		set.hasLostName, writer.isDisplaced = true, file.link == linkOrphaned
		if writer.isDisplaced && slices.ContainsFunc(set.writers, func(other *handle) bool { return slices.Contains(other.node.unsavedWriters, other) }) {
			fs.divertSave(writer)
		}
	}
}

// findLostName returns the node under whose key the saves through writer are copied, if another client has replaced its file.
func (fs *FileSystem) findLostName(writer *handle) *node {
	lost := cmp.Or(writer.formerName, writer.node)
	isReplaced := writer.isDisplaced && writer.node.link == linkOrphaned || writer.formerName != nil && fs.getLiveInode(lost.key) != nil
	if !isReplaced || !slices.Contains(fs.listLoadedSets(lost.key), writer.loadedSet) {
		return nil
	}
	return lost
}

// findOutdatedWriter returns a handle that has lost a name other than ignoredKey, which its client has not reopened, or nil.
func (fs *FileSystem) findOutdatedWriter(set *loadedSet, ignoredKey namespace.Key) *handle {
	if set == nil || !set.hasLostName {
		return nil
	}
	for _, writer := range set.writers {
		isReopened := writer.isObsolete || writer.successor != nil && writer.successor.loadedSet == set
		if lost := fs.findLostName(writer); lost != nil && lost.key != ignoredKey && !isReopened {
			return writer
		}
	}
	return nil
}

// checkOutdatedSet refuses to create, empty, rename or delete key for a client with an outdated handle on another member.
// An open that loads the file is admitted, and routeMemberChange judges its writes.
func (fs *FileSystem) checkOutdatedSet(op *operation, key namespace.Key) error {
	if outdated := fs.findOutdatedWriter(fs.findLoadedSet(op.UID, op.Client, key), key); outdated != nil && !op.readsContent {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: outdated.user}}
	}
	return nil
}

// routeMemberChange precedes a change through writer. If its client has an outdated handle, the change goes to the copy of the set or fails.
func (fs *FileSystem) routeMemberChange(writer *handle) error {
	set := writer.loadedSet
	if set == nil || !set.hasLostName {
		return nil
	}
	outdated, hasName := writer, fs.findLostName(writer) == nil
	if hasName {
		if outdated = fs.findOutdatedWriter(set, namespace.Key{}); outdated == nil && !writer.isRefused || !fs.isCurrentMember(writer) {
			return nil
		}
	} else if writer.successor, writer.isObsolete = nil, false; writer.isDiverted {
		return nil
	}
	if set.isIncomplete || hasName && (writer.isRefused || set.formerMembers[writer.node.key] != nil || !fs.canOrphanMember(writer)) {
		err := fmt.Errorf("another program has replaced a member of the file set of %q; open the set again: %w", writer.node.inode.GetName(), filesystem.ErrStale)
		if slices.Contains(writer.node.listSavingWriters(), writer) {
			fs.failSave(writer.node, &saveFailure{cause: err})
		}
		return err
	}
	fs.divertSave(outdated)
	return nil
}

// isCurrentMember reports whether the file of writer has a name in its loadedSet.
func (fs *FileSystem) isCurrentMember(writer *handle) bool {
	return writer.node.link == linkCurrent && writer.formerName == nil && slices.Contains(fs.listLoadedSets(writer.node.key), writer.loadedSet)
}

// canOrphanMember reports whether the file of writer can leave its name without taking another client's saves, or leaving the name absent.
func (fs *FileSystem) canOrphanMember(writer *handle) bool {
	edited := fs.getSession(writer.node.key)
	return (edited == nil || !fs.isDocumentMissing(edited)) &&
		!slices.ContainsFunc(writer.node.writers, func(other *handle) bool { return !writer.loadedSet.belongsTo(other.uid, other.client) })
}

// divertSave makes the members that the client of outdated has open for writing share the copy of that handle.
func (fs *FileSystem) divertSave(outdated *handle) {
	set := outdated.loadedSet
	copied := cmp.Or(fs.findLostName(outdated).orphanedSet, fs.newOrphanedSet(set.document))
	if len(copied.isSaved) == 0 && set.wallTime != 0 && set.wallTime < copied.wallTime {
		copied.feedPositions, copied.wallTime = set.feedPositions, set.wallTime
	}
	for _, writer := range set.writers {
		if file := writer.node; fs.isCurrentMember(writer) && set.formerMembers[file.key] == nil {
			if writer.isRefused = writer.isRefused || !fs.canOrphanMember(writer); !writer.isRefused {
				fs.orphanCurrentFile(file)
				for _, own := range file.writers {
					own.isDisplaced = true
				}
			}
		}
		if lost := fs.findLostName(writer); lost != nil {
			if lost.orphanedSet == nil {
				fs.addOrphan(copied, lost)
			}
			writer.isDiverted = writer.isDiverted || lost.orphanedSet == copied
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(set.formerMembers), func(a, b namespace.Key) int { return cmp.Compare(a.Name, b.Name) }) {
		if former := set.formerMembers[key]; copied.membersByDirectory[key.DirectoryID] != nil && !copied.isSaved[key] {
			copied.noteVersion(key, former.versionID, former.inode)
		}
	}
}
