package vfs

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// This file decides when other offices see the intermediate steps of an edit session.

const (
	// temporaryLifetime is how long a temporary name stays unpublished if savehint does not remember its creation.
	temporaryLifetime = 2 * time.Second
	// maxLockFileBytes tells a lock file from a copy in progress.
	maxLockFileBytes = 64 << 10
)

// isCommitDeferred reports whether record is a step of a save that other offices must not see by itself.
func (fs *FileSystem) isCommitDeferred(record *oplog.Record) bool {
	key := record.Key()
	if fs.log.GetLast(key) != record {
		return false
	}
	if fs.isPublicationOverdue(record) {
		return fs.isEmptyingDeferred(record)
	}
	own, isAwaited := fs.getSession(key), record.Group().Transfer.IsAwaited.Load()
	if record.IsDeletion() {
		// The operation that awaits the group may be the one that stops the idle timer.
		if own != nil && isAwaited && (own.IsAuxiliary() || fs.measureSessionIdleTime(own) > getRemovalDelay(own, record) || fs.now()-own.activityTime > maxRecallStall) {
			fs.endSessionIfUnused(key)
		}
		return fs.getSession(key) != nil && !fs.isRemovalFinal(own, record)
	}
	if !record.IsTemporary || isAwaited {
		return fs.isEmptyingDeferred(record)
	}
	isRecent := fs.now()-record.AppendTime < temporaryLifetime
	if temporary := fs.hints.GetTemporary(key); temporary != nil {
		isRecent = fs.hints.IsRecent(temporary, fs.now())
	} else if !isRecent && fs.now()-record.AppendTime < maxRecallStall {
		// The previous version of a document is deleted after a reopen, which may be slow.
		isRecent = slices.ContainsFunc(record.Group().Records, func(other *oplog.Record) bool {
			edited := fs.getSession(other.Key())
			return edited != nil && !edited.IsAuxiliary() && (fs.measureSessionIdleTime(edited) < savehint.Linger ||
				slices.ContainsFunc(edited.Members, func(member editsession.Member) bool { return member.CallCount > 0 }))
		})
	}
	return isRecent || fs.nameLockCounts[key] > 0 || fs.sessions.Find(editsession.WithReplacement(key), func(removed *editSession) bool {
		return fs.isDocumentMissing(removed) && !fs.isRemovalFinal(removed, fs.log.GetLast(removed.Key))
	}) != nil
}

// isPublicationOverdue reports whether record is too old to wait for the rest of a save. The wall clock can jump,
// so it counts only for a record from before a failover, which no other clock spans.
func (fs *FileSystem) isPublicationOverdue(record *oplog.Record) bool {
	age := fs.now() - record.AppendTime
	if own := fs.getSession(record.Key()); own != nil && own.saveTime == 0 {
		age = max(age, time.Duration(fs.readWallTime()-record.Mutation.GetSaveTime()))
	}
	return age >= savehint.MaxPublicationDelay
}

// hasNewFile reports whether a removed document has an unsaved file under its name, or one that is expected to replace it.
func (fs *FileSystem) hasNewFile(removed *editSession) bool {
	return fs.getLiveInode(removed.Key) != nil || fs.isMidSave(removed)
}

// isRemovalFinished reports whether no new file has followed the removal of a document within savehint.SaveGap.
func (fs *FileSystem) isRemovalFinished(removed *editSession) bool {
	return !fs.hasNewFile(removed) && fs.now()-removed.activityTime >= savehint.SaveGap
}

// isRemovalDrained reports whether a removal no longer waits for its replacement, because a mutex or WaitCommitted waits for it.
func (fs *FileSystem) isRemovalDrained(removed *editSession) bool {
	return removed.isRemovalAwaited || fs.drainCount > 0 && fs.now()-removed.activityTime >= savehint.SaveGap
}

// isRemovalFinal reports whether removal, the last record of own's name, commits although own has not ended.
// The other names of the group, its successors and any call that awaits it wait as long as removal does.
func (fs *FileSystem) isRemovalFinal(own *editSession, removal *oplog.Record) bool {
	if fs.isPublicationOverdue(removal) {
		return true
	}
	idleTime, group := fs.now()-own.activityTime, removal.Group()
	if !own.HasFileOpen() || idleTime < savehint.Linger {
		return false
	}
	remover, _ := own.FindMember(removal.Mutation.GetUser().GetUid())
	if remover.CallCount > 0 || (fs.isMidSave(own) || own.backup.Name != "") && !fs.isRemovalDrained(own) {
		return false
	}
	if !remover.HasFileOpen() {
		return !own.HasMember(removal.Mutation.GetUser().GetUid()) // the handle is a colleague's
	}
	// The remover's application may be saving if it has the renamed file open, or had it before a failover.
	maySave := removal.AppendTime <= own.beginTime || slices.ContainsFunc(own.writers, func(writer *handle) bool { return writer.node.link == linkCurrent })
	hasOtherNames := slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return other.Key() != own.Key })
	isFinished, isDrained, isAwaited := fs.isRemovalFinished(own), fs.drainCount > 0, group.Transfer.IsAwaited.Load()
	return hasOtherNames && (!maySave || isDrained || isAwaited) || isDrained && (isFinished || !own.HasHandle()) ||
		isFinished && idleTime >= savehint.RecreationGap && (isAwaited || fs.dispatcher.HasSuccessors(group))
}

// getRemovalDelay returns the idle time after which an awaited group commits with removal, the last record of own's name.
// Somebody who waits for another name of the group, such as the backup, must not cut a save in two.
func getRemovalDelay(own *editSession, removal *oplog.Record) time.Duration {
	if own.mayBeRecreated && slices.ContainsFunc(removal.Group().Records, func(other *oplog.Record) bool { return other.Key() != own.Key }) {
		return savehint.Linger
	}
	return savehint.HandOffDelay
}

// isAwaitingApplication reports whether record is a step of a save that an open application has yet to finish.
func (fs *FileSystem) isAwaitingApplication(record *oplog.Record) bool {
	isBeingWritten := func(key namespace.Key) bool {
		return fs.linkedNodes[key] != nil && len(fs.linkedNodes[key].writers) > 0
	}
	isUnfinished := func(open *editSession) bool {
		return open != nil && open.HasHandle() && fs.isDocumentMissing(open) &&
			(open.IsTemporary() || slices.ContainsFunc(append(slices.Clone(open.Replacements), open.Key), isBeingWritten))
	}
	own := fs.getSession(record.Key())
	return isUnfinished(own) && !fs.isRemovalFinal(own, fs.log.GetLast(own.Key)) || record.IsTemporary && fs.sessions.Find(editsession.WithReplacement(record.Key()), isUnfinished) != nil
}

// sealGroupsOfThirdShard precedes the append of records. The hub commits a group on at most two shards.
func (fs *FileSystem) sealGroupsOfThirdShard(records []*oplog.Record) {
	shards := map[*shard]bool{}
	for _, record := range records {
		shards[fs.getShard(record.Key().DirectoryID)] = true
	}
	for _, record := range records {
		last := fs.log.GetLast(record.Key())
		if last == nil || last.Group().IsSealed {
			continue
		}
		for _, other := range last.Group().Records {
			shards[fs.getShard(other.Key().DirectoryID)] = true
		}
		if len(shards) > 2 {
			fs.log.Seal(last.Group())
		}
	}
}

// scheduleNewFilePublication lets other offices list a small new file that its application keeps open without
// flushing it. They could otherwise neither see the name nor create it.
func (fs *FileSystem) scheduleNewFilePublication(op *operation, joined *editSession, created *node) {
	timeout := savehint.SaveGap
	if fs.config.Patterns.IsLockFile(joined.Key.Name) {
		timeout = savehint.Linger / 2
	}
	user := op.user
	fs.hints.Stop(&joined.publicationTimer, fs.now())
	joined.publicationTimer = savehint.Timer{DirectoryID: joined.Key.DirectoryID, UID: op.UID, OnExpiry: func() { fs.publishNewFile(user, joined, created) }}
	fs.restartTimer(&joined.publicationTimer, timeout)
}

// publishNewFile publishes the bytes of a lock file beside an open document.
// Of any other file it publishes only what has been acknowledged, which may be the bare name.
func (fs *FileSystem) publishNewFile(user *api.User, joined *editSession, created *node) {
	isUnpublished := fs.linkedNodes[joined.Key] == created && len(created.writers) > created.releasingCount && created.versionID == ""
	switch {
	case !isUnpublished || created.failure != nil || created.isTorn() || created.file.Size() > maxLockFileBytes:
	case joined.IsCompanion() && fs.isOwnerFileInUse(joined.Key):
		fs.publishOwnerFileSoon(created)
	case fs.config.Patterns.IsLockFile(joined.Key.Name) && !fs.config.Patterns.IsOwnerFile(joined.Key.Name) && fs.isEditingBeside(user.GetUid(), joined.Key):
		fs.publishOwnerFileSoon(created)
	case fs.isDocumentMissing(joined): // the file replaces a document, which must not become empty
	case created.isSaving || created.activeWriteCount > 0 || fs.isBesideLibreOfficeSave(joined.Key, user.GetUid()):
		fs.hints.Repeat(&joined.publicationTimer, savehint.SaveGap, fs.now())
	case created.flushed != nil:
		fs.publishFlushed(created)
	default:
		fs.appendSavedState(joined, user, created, newUnsavedInode(created.inode), content.NewDraft(nil))
	}
}

// newUnsavedInode returns the inode of the empty version that stands for a file until its first save.
func newUnsavedInode(created *api.Inode) *api.Inode {
	inode := proto.CloneOf(created)
	inode.Content, inode.ContentId = nil, deriveUnsavedContentID(inode)
	return inode
}

// deriveUnsavedContentID returns the content ID of the empty version that stands for a file until its first save.
func deriveUnsavedContentID(inode *api.Inode) string {
	return identifier.Derive("unsaved", inode.GetFileId())
}

// isBesideLibreOfficeSave reports whether key is a temporary file that LibreOffice, which creates it before it has the bytes, may still write.
func (fs *FileSystem) isBesideLibreOfficeSave(key namespace.Key, uid uint32) bool {
	edited := fs.sessions.Find(editsession.EditedBy(key.DirectoryID, uid), nil)
	return fs.isUnpublishedTemporary(key) && edited != nil && edited.closesBeforeSaving && !edited.HasHandle() && fs.adviseMember(edited, uid).IsSaving
}
