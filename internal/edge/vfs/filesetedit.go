package vfs

import (
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// memberWriteTimeout is how long unpublished writes to one member hold back the saves of the others.
const memberWriteTimeout = 5 * time.Second

// maxProbedMembers bounds the entries that findOtherMembers reads.
const maxProbedMembers = 16

// noteSessionBegin indexes a new or recovered edit session by its file set.
func (fs *FileSystem) noteSessionBegin(begun *editSession) {
	begun.beginTime = fs.now()
	documentDirectory := fs.findDocumentDirectory(begun.Key.DirectoryID)
	if documentDirectory == nil {
		documentDirectory, _ = begun.findDocumentKeys()
	}
	fs.fileSets.AddEditedName(begun.Key, documentDirectory)
	begun.needsMemberProbe = begun.head.GetInode().GetKind() == api.Kind_KIND_FILE && !begun.IsAuxiliary() && documentDirectory == nil
	if fs.log.GetLast(begun.Key) != nil {
		fs.startMemberProbe(begun)
	}
}

// startMemberProbe precedes the commit of an edit session's first record, so a write-open without a save scans nothing.
func (fs *FileSystem) startMemberProbe(edited *editSession) {
	if edited.needsMemberProbe {
		edited.needsMemberProbe = false
		edited.hasOtherMembers.Store(true)
		fs.scheduler.Go(func() { fs.findOtherMembers(edited) })
	}
}

// findOtherMembers runs without the mutex, and sets hasOtherMembers.
func (fs *FileSystem) findOtherMembers(edited *editSession) {
	entries, _ := fs.catalog.ListSetEntries(namespace.NewSetID(edited.Key, false), maxProbedMembers)
	for _, name := range append(fs.config.Patterns.ListLikelyCompanions(edited.Key.Name), edited.Key.Name) {
		delete(entries, name)
	}
	maps.DeleteFunc(entries, func(_ string, entry *api.Entry) bool { return entry.GetInode() == nil || !fs.canBeMember(entry) })
	edited.hasOtherMembers.Store(len(entries) > 0)
}

// noteSessionEnd follows the removal of an edit session. The other members may still depend on its lost lease.
func (fs *FileSystem) noteSessionEnd(ended *editSession) {
	id := fs.fileSets.RemoveEditedName(ended.Key)
	if fs.isSetEdited(id) && fs.hasLostFence(ended) && !ended.IsCompanion() && ended.Role != editsession.Directory {
		fs.beginBranch(id)
	}
	if branch := fs.fileSets.GetBranch(id); branch != nil {
		branch.MarkClosed(ended.Key.Name)
		fs.reviewBranch(id, false)
	}
	if last := fs.log.GetLast(ended.Key); last != nil {
		fs.dispatcher.Wake(last.Group())
		fs.workDue.Broadcast()
	}
}

// listSetSessions returns the edit sessions on the members of a set, in name order.
func (fs *FileSystem) listSetSessions(id namespace.SetID) (sessions []*editSession) {
	for _, name := range fs.fileSets.ListEditedNames(id) {
		if edited := fs.getMemberSession(id, name); edited != nil {
			sessions = append(sessions, edited)
		}
	}
	return sessions
}

// getMemberSession returns the edit session on a name of a set, or nil if it has none or is no member.
func (fs *FileSystem) getMemberSession(id namespace.SetID, name string) *editSession {
	edited := fs.getSession(namespace.Key{DirectoryID: id.DirectoryID, Name: name})
	if edited == nil || edited.IsCompanion() || edited.Role == editsession.Directory || fs.config.Patterns.IsOwnerFile(name) {
		return nil
	}
	return edited
}

// isOnBranch reports whether this office shows its own state of key, because its set has diverged.
func (fs *FileSystem) isOnBranch(key namespace.Key) bool {
	return fs.fileSets.FindBranch(key).IsDiverged() && !isDirectory(fs.getView(key).inode)
}

// getBaseEntry returns what key holds in this office without its edit session and its uncommitted records.
func (fs *FileSystem) getBaseEntry(key namespace.Key) *api.Entry {
	if branch := fs.fileSets.FindBranch(key); branch.IsDiverged() && branch.GetMember(key.Name) != nil && !isDirectory(fs.catalog.Get(key).GetInode()) {
		return branch.GetMember(key.Name)
	}
	return fs.catalog.Get(key)
}

// followsBranch reports whether op changes key as part of a diverged set, and so needs no lease. That lasts until its user
// has closed all members. A program that saves them one after another may go on to each member once.
// To load a further member, the user must have one open, or the same client must have saved one in this primary term.
func (fs *FileSystem) followsBranch(op *operation, name *lockedName) (bool, error) {
	if name.intent != intentAttributes && name.intent != intentMake {
		if err := fs.checkEndedSets(op, name.key); err != nil {
			return false, err
		}
	}
	branch := fs.fileSets.FindBranch(name.key)
	if name.intent == intentMake || fs.isBranchDirectory(name.key) {
		return !op.endsSessions && fs.followsTree(op, name.key), nil
	}
	if !fs.isOnBranch(name.key) || op.endsSessions {
		return false, nil
	}
	var err error
	var recovered []*editSession
	own := fs.getSession(name.key)
	// An SMB client reopens its lost handles without telling its application, whose writes must not land on another set.
	beginsNewEdit := func(lost *editSession) bool {
		return op.readsContent && lost.isOnlyRecoveredBy(op.UID) && (!op.IsRemote || !lost.Members[0].HadShareMode)
	}
	isNewEdit := own != nil && beginsNewEdit(own)
	isFirstLoad := op.readsContent && own == nil || isNewEdit
	for _, edited := range fs.listBranchSessions(branch) {
		member, isMember := edited.FindMember(op.UID)
		saver, hasSaved := edited.idsBySaver[op.UID]
		mayLoad := member.Phase == editsession.Open || hasSaved && saver.client == op.Client
		isOwn, isInUse := isMember && (mayLoad || !isFirstLoad) || name.intent == intentAttributes, fs.isInUse(edited)
		switch {
		case edited.Key == name.key:
		case isOwn && (isInUse || !branch.WasClosed(name.key.Name) && fs.getSession(name.key) == nil && fs.log.GetLast(name.key) == nil):
			return true, nil
		case edited.isOnlyRecoveredBy(op.UID) && (isNewEdit || own == nil && beginsNewEdit(edited)) &&
			fs.isConnected(fs.getShard(name.key.DirectoryID)):
			recovered = append(recovered, edited)
		case isInUse:
			err = &filesystem.BusyError{Refusal: edited.newRefusal()}
		}
	}
	if err == nil { // the handles that a failover has lost keep the branch no longer
		for _, lost := range recovered {
			fs.endSession(lost)
		}
	}
	return false, err
}

// followsTree is followsBranch for a directory or a symlink at key. Anybody but an editor of the tree needs the lease for a new one.
func (fs *FileSystem) followsTree(op *operation, key namespace.Key) bool {
	branch := fs.fileSets.FindBranch(key)
	return fs.isBranchDirectory(key) || branch.GetTreeID() != "" && fs.isOnBranch(key) && namespace.IsDocumentSubdirectory(key.Name) &&
		slices.ContainsFunc(fs.listBranchSessions(branch), func(edited *editSession) bool { return edited.IsOpenBy(op.UID) && edited.HasHandle() })
}

// isOnlyRecoveredBy reports whether the edit session remains only for a handle of uid that a failover has lost, outside a save.
func (s *editSession) isOnlyRecoveredBy(uid uint32) bool {
	return len(s.Members) == 1 && s.Members[0].UID == uid && s.Members[0].Phase == editsession.Recovered && s.Content == editsession.Intact
}

// isBranchEnding reports whether a new edit of key must wait, because the office still shows a branch that nobody uses.
func (fs *FileSystem) isBranchEnding(key namespace.Key) bool {
	branch := fs.fileSets.FindBranch(key)
	return branch.IsDiverged() && fs.getSession(key) == nil && !slices.ContainsFunc(fs.listBranchSessions(branch), fs.isInUse)
}

// drainBranch hastens the end of the branch of key, if isBranchEnding.
func (fs *FileSystem) drainBranch(key namespace.Key) {
	if !fs.isBranchEnding(key) {
		return
	}
	for _, branch := range fs.fileSets.FindBranch(key).ListTree() {
		for _, edited := range fs.listSetSessions(branch.ID) {
			fs.endSessionIfUnused(edited.Key)
		}
		for _, group := range fs.log.ListOpenGroups(branch.ID) {
			fs.prioritizeGroup(group)
		}
	}
}

func listJournalKeys(database namespace.Key) (keys []namespace.Key) {
	for _, name := range namespace.ListJournalNames(database.Name) {
		keys = append(keys, namespace.Key{DirectoryID: database.DirectoryID, Name: name})
	}
	return keys
}

// GetSetActivity implements committer.Office.
func (fs commitOffice) GetSetActivity(record *oplog.Record) (activity committer.SetActivity) {
	id, _ := record.SetID()
	if own := fs.getSession(record.Key()); own != nil && own.hasOtherMembers.Load() {
		activity = committer.SetEdited
	}
	for _, edited := range fs.listDocumentSessions(id) {
		if edited.Key == record.Key() || !edited.HasMember(record.Mutation.GetUser().GetUid()) ||
			edited.IsTemporary() && !namespace.IsJournalName(edited.Key.Name) && fs.getLiveInode(edited.Key) == nil {
			continue
		}
		if activity = max(activity, committer.SetEdited); !fs.isMemberBeingWritten(edited.Key) {
			continue
		}
		if activity = committer.SetWritten; fs.now()-max(edited.saveTime, edited.beginTime) > memberWriteTimeout && fs.isDependentMember(edited.Key) {
			return committer.SetUnfinished
		}
	}
	if activity == committer.SetWritten {
		return activity
	}
	isOtherMember := func(key namespace.Key) bool {
		return key != record.Key() && key.Name != "" && (key.DirectoryID == id.DirectoryID && id.Contains(key) || fs.isInSameDocument(record, key.DirectoryID))
	}
	for key, running := range fs.acquisitions {
		if !running.isDone && isOtherMember(key) {
			return committer.SetWritten
		}
	}
	for key := range fs.nameLockCounts {
		if isOtherMember(key) {
			return committer.SetWritten
		}
	}
	return activity
}

// IsBeingReplaced implements committer.Office.
func (fs commitOffice) IsBeingReplaced(record *oplog.Record) bool {
	edited, linked := fs.getSession(record.Key()), fs.linkedNodes[record.Key()]
	if linked != nil && (record.IsDeletion() && fs.log.GetLast(record.Key()) == record || linked.isSaving || linked.activeWriteCount > 0 || linked.hasUnpublishedChanges()) {
		return true
	}
	// A failover has lost the evidence of a save in progress.
	return edited != nil && (fs.isMidSave(edited) || edited.HasFileOpen() && !edited.HasHandle()) ||
		fs.nameLockCounts[record.Key()] > 0
}

func (fs *FileSystem) isMemberBeingWritten(key namespace.Key) bool {
	written := fs.linkedNodes[key]
	if written == nil || namespace.IsSharedMemoryName(key.Name) {
		return false
	}
	idleTime := time.Duration(fs.readWallTime() - max(written.writeTime, written.inode.GetChangeTime()))
	return written.isSaving || written.activeWriteCount > 0 || written.hasUnpublishedChanges() && idleTime < memberWriteTimeout
}
