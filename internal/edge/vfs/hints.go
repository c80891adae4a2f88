package vfs

import (
	"cmp"
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// This file reports the steps of saves to package savehint, and asks it for the hints of package editsession.

// saveEvidence is what the calls of an application suggest about its save of a document.
type saveEvidence struct {
	backup            namespace.Key       // where the document has been renamed to, if that looks like a step of a save
	mayBeRecreated    bool                // the last removal was an unlink of a saved document, or a rename to backup
	isDeletedByReader bool                // it was an unlink by a client that has loaded the document
	editor            filesystem.ClientID // has made the last save of this primary term, or has since opened the document alone
	saveTime          time.Duration       // of the last record
	closeTime         time.Duration       // of the last write handle
	isReopened        bool                // since saveTime
	// closesBeforeSaving is set if the application begins each save with the calls that also end an edit.
	closesBeforeSaving bool
	// isClosedForRename is set if the last save was a rename by a client that had the document open when it began that save.
	isClosedForRename      bool
	wasFlushedBeforeRename bool                // all write handles were; the kernel may release them later
	ownerFileWriter        filesystem.ClientID // another office that gets the document can replace or remove that file
	isCopiedFromTemporary  bool                // a write-open has been a step of a save with a temporary file
	wasLocal               bool                // see provenance.Save
}

// isEditingBeside reports whether a user edits another document in the directory of key.
func (fs *FileSystem) isEditingBeside(uid uint32, key namespace.Key) bool {
	return fs.sessions.Find(editsession.EditedBy(key.DirectoryID, uid), func(edited *editSession) bool { return edited.Key != key }) != nil
}

// isTemporaryName reports whether a file that a user creates at key needs no lease.
func (fs *FileSystem) isTemporaryName(uid uint32, key namespace.Key) bool {
	if fs.config.Patterns.IsTemporary(key.Name) {
		return fs.isEditingBeside(uid, key)
	}
	return slices.ContainsFunc(savehint.ListExtendedNames(key.Name), func(name string) bool {
		edited := fs.getSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name})
		return edited != nil && !edited.IsAuxiliary() && edited.IsOpenBy(uid)
	})
}

// isPartOfSave reports whether key is a temporary or companion name beside a document that the user edits.
func (fs *FileSystem) isPartOfSave(uid uint32, key namespace.Key) bool {
	document := fs.findDocumentSession(key)
	return document != nil && document.HasMember(uid) || fs.isTemporaryName(uid, key)
}

func (fs *FileSystem) adviseMember(edited *editSession, uid uint32) editsession.Hints {
	if edited.IsAuxiliary() {
		return editsession.Hints{}
	}
	isOutdated := edited.IsBranch() && fs.isConnected(fs.getShard(edited.Key.DirectoryID))
	observed := savehint.Observation{
		IsUrgent: isOutdated || fs.drainCount > 0, HasReplacement: fs.isMidSave(edited) && !fs.isRemovalDrained(edited),
		HasBackup: edited.backup.Name != "" && fs.isDocumentMissing(edited) && fs.getLiveInode(edited.backup) != nil,
	}
	observed.IsDeletedByReader = edited.isDeletedByReader && edited.mayBeRecreated && fs.isDocumentMissing(edited)
	observed.Member, _ = edited.FindMember(uid)
	if timer := edited.timers[uid]; timer != nil {
		observed.IdleTime = fs.hints.MeasureIdleTime(timer, fs.now())
	}
	hasTemporary := false
	for _, temporary := range fs.hints.ListTemporaries(edited.Key.DirectoryID, uid) {
		if !temporary.MayReplace(edited.Key) {
			continue
		}
		linked, isUnpublished := fs.linkedNodes[temporary.Key()], fs.isUnpublishedTemporary(temporary.Key())
		hasTemporary, observed.HasUnpublishedTemporary = true, observed.HasUnpublishedTemporary || isUnpublished
		observed.HasOpenTemporary = observed.HasOpenTemporary || linked != nil && len(linked.writers) > 0
		observed.HasFlushingTemporary = observed.HasFlushingTemporary || isUnpublished && linked != nil && linked.isSaving
		observed.IsSavePending = observed.IsSavePending || fs.isSavePending(edited, temporary) && fs.describeHead(uid, temporary.Key()).Size > 0
		observed.HasRecentTemporary = observed.HasRecentTemporary || isUnpublished && fs.hints.IsRecent(temporary, fs.now())
	}
	owner := namespace.Key{DirectoryID: edited.Key.DirectoryID, Name: savehint.FormatLibreOfficeOwner(edited.Key.Name)}
	// The program removes its owner file until it has created its temporary file, which is empty at first.
	observed.IsLibreOfficeSaving = edited.closesBeforeSaving && hasTemporary && (observed.HasRecentTemporary || fs.getLiveInode(owner) != nil)
	observed.AwaitsReopen = edited.IsBranch() && edited.awaitsReopen() && (fs.hasOwnerFile(edited, uid) || edited.ownerFileWriter != 0 && edited.isHandleReplaced())
	observed.HasOpenCompanion = fs.hasOpenCompanion(edited, func(writer *handle) bool { return writer.uid == uid })
	return observed.Advise()
}

// hasOpenCompanion reports whether a companion of a document has a write handle for which isMatch is true.
func (fs *FileSystem) hasOpenCompanion(edited *editSession, isMatch func(*handle) bool) bool {
	return slices.ContainsFunc(edited.Companions, func(name string) bool {
		open := fs.getSession(namespace.Key{DirectoryID: edited.Key.DirectoryID, Name: name})
		return open != nil && open.IsCompanion() && slices.ContainsFunc(open.writers, isMatch)
	})
}

// adviseSession returns the hints that say whether an edit session without a handle is in use.
func (fs *FileSystem) adviseSession(edited *editSession) editsession.Hints {
	return editsession.Hints{IsSaving: slices.ContainsFunc(edited.Members, func(member editsession.Member) bool { return fs.adviseMember(edited, member.UID).IsSaving })}
}

// isMidSave reports whether a document is missing, and a file exists that is expected to replace it.
func (fs *FileSystem) isMidSave(edited *editSession) bool {
	return fs.isDocumentMissing(edited) && slices.ContainsFunc(edited.Replacements, func(key namespace.Key) bool { return fs.getLiveInode(key) != nil })
}

// followsSaveStep reports whether a write-open of a document by op is part of a save that its client has in progress.
// That lasts while its temporary file exists, unless a step was refused. A reopen is its last step if the editor has an owner file.
// In a cut-off office, where a refusal would stop the editor's next saves, it also is if the editor replaces the file or uses a temporary one.
func (fs *FileSystem) followsSaveStep(op *operation, edited *editSession) bool {
	hadOwnerFile := op.Client != 0 && edited.ownerFileWriter == op.Client
	isHandleReplaced := edited.isHandleReplaced()
	member, _ := edited.FindMember(op.UID)
	needsReopen := isHandleReplaced || member.IsEditor && (edited.replaced != nil || edited.isCopiedFromTemporary)
	if edited.editor == op.Client && edited.saveTime > 0 && edited.awaitsReopen() &&
		(!edited.HasHandle() || isHandleReplaced || fs.now()-edited.saveTime < savehint.Linger) &&
		(fs.hasOwnerFile(edited, op.UID) || isHandleReplaced && hadOwnerFile || needsReopen && !fs.isConnected(fs.getShard(edited.Key.DirectoryID))) {
		return true
	}
	return fs.hasTemporaryOfSave(op, edited)
}

// hasTemporaryOfSave reports whether the client of op has a temporary file of a save of the document that is in progress.
func (fs *FileSystem) hasTemporaryOfSave(op *operation, edited *editSession) bool {
	return slices.ContainsFunc(fs.hints.ListTemporaries(edited.Key.DirectoryID, op.UID), func(temporary *savehint.Temporary) bool {
		return temporary.Client == uint64(op.Client) && temporary.MayReplace(edited.Key) && !temporary.IsSaveRefused &&
			(fs.hints.MeasureAge(temporary, fs.now()) < savehint.Linger || fs.isSavePending(edited, temporary))
	})
}

// noteRefusedStep follows a refused call. If that was a rename or a deletion, the temporary files of its client may be leftovers.
func (fs *FileSystem) noteRefusedStep(op *operation) {
	for _, name := range op.names {
		for _, temporary := range fs.hints.ListTemporaries(name.key.DirectoryID, op.UID) {
			temporary.IsSaveRefused = temporary.IsSaveRefused || name.intent == intentChange && temporary.Client == uint64(op.Client)
		}
	}
}

// isHandleReplaced reports whether the editor must reopen the document after its save by rename. A later close has ended the edit instead.
func (s *editSession) isHandleReplaced() bool {
	return s.isClosedForRename && (s.wasFlushedBeforeRename || s.closeTime <= s.saveTime || s.closesBeforeSaving)
}

// awaitsReopen reports whether the document has been saved, and not reopened since. An application that closes its document
// to save it reopens it any number of times, until it removes its owner file.
func (s *editSession) awaitsReopen() bool {
	return s.hasSaved && (!s.isReopened || s.closesBeforeSaving && s.editor != 0 && s.ownerFileWriter == s.editor)
}

// hasOwnerFile reports whether a user of this office has written an owner file of a document.
func (fs *FileSystem) hasOwnerFile(edited *editSession, uid uint32) bool {
	return slices.ContainsFunc(fs.config.Patterns.ListPossibleOwners(edited.Key.Name), func(name string) bool {
		return fs.isAuthor(uid, fs.getLiveInode(namespace.Key{DirectoryID: edited.Key.DirectoryID, Name: name}))
	})
}

// setOwnerFileWriter updates the documents that a user edits, if key is their owner file. client is 0 for its removal.
func (fs *FileSystem) setOwnerFileWriter(uid uint32, key namespace.Key, client filesystem.ClientID) {
	if !fs.config.Patterns.IsOwnerFile(key.Name) {
		return
	}
	for edited := range fs.sessions.Select(editsession.EditedBy(key.DirectoryID, uid)) {
		if slices.Contains(fs.config.Patterns.ListPossibleOwners(edited.Key.Name), key.Name) {
			edited.ownerFileWriter = client
		}
	}
}

// isSavePending reports whether the editor of a closed document is still running, has created temporary since its last save,
// and has closed the document within savehint.SaveGap of writing it. LibreOffice closes the document first.
func (fs *FileSystem) isSavePending(edited *editSession, temporary *savehint.Temporary) bool {
	timer := edited.timers[temporary.UID]
	if timer == nil || temporary.Client != uint64(edited.editor) || !fs.config.Patterns.IsTemporary(temporary.Name) || temporary.IsRewritten() {
		return false
	}
	idleTime := fs.hints.MeasureIdleTime(timer, fs.now())
	return temporary.CreationTime >= max(edited.beginTime, edited.saveTime) && (edited.closesBeforeSaving || temporary.CreationTime <= edited.closeTime) &&
		fs.hints.MeasureIdleTime(&temporary.Timer, fs.now())-idleTime < savehint.SaveGap &&
		fs.getLiveInode(temporary.Key()) != nil && !temporary.HasClientEnded
}

// measureSessionIdleTime returns the shortest idle time of an edit session and its members.
func (fs *FileSystem) measureSessionIdleTime(idle *editSession) time.Duration {
	idleTime := fs.now() - idle.activityTime
	for _, timer := range idle.timers {
		idleTime = min(idleTime, fs.hints.MeasureIdleTime(timer, fs.now()))
	}
	return idleTime
}

// trackTemporary remembers a new file that may be a save of a document beside it, for as long as a save could use it.
func (fs *FileSystem) trackTemporary(key namespace.Key, uid uint32, client uint64) {
	temporary := &savehint.Temporary{Timer: savehint.Timer{DirectoryID: key.DirectoryID, UID: uid}, Name: key.Name, Client: client, CreationTime: fs.now()}
	temporary.OnExpiry = func() {
		isUsable := fs.getSession(key) != nil || fs.isUnpublishedTemporary(key) || fs.isEditingBeside(uid, key)
		if isUsable && fs.getLiveInode(key) != nil && fs.hints.MeasureIdleTime(&temporary.Timer, fs.now()) < savehint.StalledSaveTimeout {
			fs.hints.Repeat(&temporary.Timer, savehint.SaveGap, fs.now())
			fs.spawn(func() { temporary.HasClientEnded = fs.hasClientEnded(filesystem.ClientID(temporary.Client)) })
		} else {
			fs.hints.RemoveTemporary(key, fs.now())
		}
	}
	fs.hints.AddTemporary(temporary, fs.now())
	fs.startIdleTimers()
}

// hasClientEnded blocks. A process that is closing a file can hold a lock that the probe needs.
func (fs *FileSystem) hasClientEnded(client filesystem.ClientID) bool {
	isRunning := fs.config.IsClientRunning == nil
	err := fs.runUnlocked(func() error {
		isRunning = isRunning || fs.config.IsClientRunning(client)
		return nil
	})
	return err == nil && !isRunning
}

// noteWriteOpen follows the creation of a write handle.
func (fs *FileSystem) noteWriteOpen(op *operation, joined *editSession, opened *node) {
	if document := fs.findDocumentSession(joined.Key); document != nil && savehint.IsLibreOfficeOwner(joined.Key.Name) {
		document.closesBeforeSaving = true
	}
	fs.setOwnerFileWriter(op.UID, joined.Key, op.Client)
	joined.isCopiedFromTemporary = joined.isCopiedFromTemporary || fs.hasTemporaryOfSave(op, joined)
	if joined.isReopened = true; len(joined.writers) == 1 {
		joined.editor = op.Client
	}
	if temporary := fs.hints.GetTemporary(joined.Key); temporary != nil {
		temporary.SetTarget(namespace.Key{})
	}
	if opened.versionID != "" || len(opened.writers) > 1 {
		return // the file is not new
	}
	if joined.IsTemporary() || fs.config.Patterns.IsTemporary(joined.Key.Name) {
		fs.trackTemporary(joined.Key, op.UID, uint64(op.Client))
		fs.noteLateReplacement(op, joined.Key)
	}
	fs.scheduleNewFilePublication(op, joined, opened)
}

// noteRenameAttempt records that a temporary file at source is a save of destination, even if the rename waits or fails.
func (fs *FileSystem) noteRenameAttempt(uid uint32, source, destination namespace.Key) {
	if temporary := fs.hints.GetTemporary(source); temporary != nil && !fs.isPartOfSave(uid, destination) {
		temporary.SetTarget(destination)
	}
}

// noteRename follows the records of a rename between two edit sessions. The destination is in directory.
func (fs *FileSystem) noteRename(op *operation, from, to *editSession, directory *node) {
	temporary := fs.hints.GetTemporary(from.Key)
	if temporary != nil && to.IsTemporary() {
		fs.trackTemporary(to.Key, op.UID, uint64(op.Client))
	}
	fs.noteNameRemoval(op, from, to, directory)
	if !to.IsAuxiliary() {
		fs.notifySession(to, editsession.Replace, op.UID)
		to.editor = op.Client
		to.wasFlushedBeforeRename = !slices.ContainsFunc(to.writers, func(writer *handle) bool { return writer.flushTime == 0 })
		to.isClosedForRename = to.IsOpenBy(op.UID) || to.closesBeforeSaving || temporary != nil && temporary.CreationTime <= to.closeTime
	}
}

// noteNameRemoval follows an unlink, for which to and directory are nil, or a rename.
func (fs *FileSystem) noteNameRemoval(op *operation, from, to *editSession, directory *node) {
	wasTracked := fs.hints.GetTemporary(from.Key) != nil
	fs.hints.RemoveTemporary(from.Key, fs.now())
	if document := fs.findDocumentSession(from.Key); document != nil && savehint.IsLibreOfficeOwner(from.Key.Name) {
		document.closesBeforeSaving = true
	} else if document != nil && fs.config.Patterns.IsOwnerFile(from.Key.Name) {
		fs.notifySession(document, editsession.Finish, op.UID)
	}
	fs.setOwnerFileWriter(op.UID, from.Key, 0)
	fs.followReplacement(from.Key, to)
	hadReplacements := len(from.Replacements) > 0
	from.Replacements, from.backup, from.mayBeRecreated, from.isRemovalAwaited = nil, namespace.Key{}, false, false
	if !from.IsAuxiliary() && !wasTracked && fs.isExistingDocument(from) {
		fs.predictReplacement(op, from, to, directory)
	}
	if hadReplacements || len(from.Replacements) > 0 {
		fs.sessions.Put(&from.Session, from)
		fs.storeSession(from)
	}
}

// noteLateReplacement follows the creation of a temporary file at key. A save may first delete its document, or move it to the backup.
func (fs *FileSystem) noteLateReplacement(op *operation, key namespace.Key) {
	for _, removed := range fs.sessions.List(editsession.EditedBy(key.DirectoryID, op.UID)) {
		if removed.Key == key || !removed.mayBeRecreated || !fs.isDocumentMissing(removed) || fs.hasNewFile(removed) {
			continue
		}
		member, _ := removed.FindMember(op.UID)
		isRemover := fs.log.GetLast(removed.Key).Mutation.GetClient() == uint64(op.Client)
		if (member.IsEditor || removed.backup.Name != "") && (isRemover || savehint.ContainsStem(key.Name, removed.Key.Name)) {
			removed.Replacements = append(slices.Clone(removed.Replacements), key)
			fs.sessions.Put(&removed.Session, removed)
			fs.storeSession(removed)
		}
	}
}

// isExistingDocument reports whether the file that has just been removed is committed, or older than its edit session or than
// savehint.SaveGap. No save begins by removing a file that it has only just created.
func (fs *FileSystem) isExistingDocument(removed *editSession) bool {
	return removed.head.GetInode() != nil || slices.ContainsFunc(fs.log.GetQueue(removed.Key), func(record *oplog.Record) bool {
		return !record.IsDeletion() && (record.SessionOpenTime != removed.openTime || fs.now()-cmp.Or(record.SupersededTime, record.AppendTime) > savehint.SaveGap)
	})
}

// followReplacement precedes the removal of key, which may be expected to replace a document. to is nil for an unlink.
func (fs *FileSystem) followReplacement(key namespace.Key, to *editSession) {
	for _, waiting := range fs.sessions.List(editsession.WithReplacement(key)) {
		if waiting == to || to != nil && to.IsAuxiliary() { // the save goes on
			continue
		}
		waiting.Replacements = slices.DeleteFunc(slices.Clone(waiting.Replacements), func(other namespace.Key) bool { return other == key })
		fs.sessions.Put(&waiting.Session, waiting)
		fs.storeSession(waiting)
	}
}

// listNewFilesOfCaller returns the files beside from or to that the client of op has just created, whatever their names are.
func (fs *FileSystem) listNewFilesOfCaller(op *operation, from, to *editSession) (keys []namespace.Key) {
	for _, directoryID := range slices.Compact([]string{from.Key.DirectoryID, to.Key.DirectoryID}) {
		for written := range fs.sessions.Select(editsession.InDirectory(directoryID)) {
			isNew := written.hasSaved && !written.IsAuxiliary() && fs.getLiveInode(written.Key).GetBirthTime() >= written.openTime
			if written != from && written != to && written.editor == op.Client && isNew {
				keys = append(keys, written.Key)
			}
		}
	}
	return keys
}

// predictReplacement sets the Replacements and the backup of a document that op has removed.
func (fs *FileSystem) predictReplacement(op *operation, from, to *editSession, directory *node) {
	member, _ := from.FindMember(op.UID)
	isEditor := member.IsEditor || member.HasFileOpen()
	temporaries := fs.hints.ListTemporaries(from.Key.DirectoryID, op.UID)
	isSaveStep := to == nil // a rename to an ordinary name is none
	if to != nil && fs.config.Patterns.IsBackup(to.Key.Name, from.Key.Name) {
		from.backup = to.Key
	}
	if to != nil && to.Key.DirectoryID != from.Key.DirectoryID {
		temporaries = slices.Concat(temporaries, fs.hints.ListTemporaries(to.Key.DirectoryID, op.UID))
		// A directory that the user has just made holds the new version, whatever their names are.
		isNew := directory.inode.GetUid() == op.UID && fs.readWallTime()-directory.inode.GetBirthTime() < int64(savehint.SaveGap)
		if isSaveStep = isNew; fs.config.Patterns.IsBackup(directory.key.Name, from.Key.Name) {
			from.backup = to.Key
		}
	}
	hasBackup := from.backup.Name != ""
	from.mayBeRecreated, from.isDeletedByReader = hasBackup || to == nil, false
	if directory := fs.directoryNodes[from.Key.DirectoryID]; to == nil && directory != nil && !fs.config.Patterns.IsLockFile(from.Key.Name) && !namespace.IsJournalName(from.Key.Name) {
		_, record := fs.findKnowledge(listKnowledgeKeys(op.UID, directory, from.Key.Name))
		from.isDeletedByReader = record.HasLoaded(uint64(op.Client))
	}
	if to != nil && isEditor && (hasBackup || isSaveStep) {
		from.Replacements = fs.listNewFilesOfCaller(op, from, to)
	}
	for _, temporary := range temporaries {
		if temporary.MayReplace(from.Key) && (isEditor && isSaveStep || hasBackup) && fs.hints.IsRecent(temporary, fs.now()) {
			from.Replacements = append(from.Replacements, temporary.Key())
		}
	}
}
