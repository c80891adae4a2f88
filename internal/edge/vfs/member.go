package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/savehint"
)

// This file sends events to package editsession and carries out its effects.

// defaultRecoveryTimeout bounds a recovered membership while the lease term is unknown.
const defaultRecoveryTimeout = 30 * time.Minute

// stepSession applies event to an edit session, and returns the kind of the last effect.
func (fs *FileSystem) stepSession(stepped *editSession, event editsession.Event) (last editsession.EffectKind) {
	event.IsNameLocked = fs.nameLockCounts[stepped.Key] > 0
	wasOpen := stepped.IsOpenBy(event.UID)
	for _, effect := range fs.sessions.Step(&stepped.Session, event) {
		switch last = effect.Kind; last {
		case editsession.Persist:
			fs.storeSession(stepped)
		case editsession.Branch:
			fs.config.Logger.Warn("edit session lost its lease; its saves go to a conflict copy", "path", stepped.Path, "user", stepped.user.GetName())
		case editsession.RestartTimer:
			fs.restartTimer(fs.getMemberTimer(stepped, effect.UID), savehint.Linger)
		case editsession.RepeatTimer:
			fs.hints.Repeat(fs.getMemberTimer(stepped, effect.UID), savehint.Linger/2, fs.now())
		case editsession.StopTimer:
			if timer := stepped.timers[effect.UID]; timer != nil {
				fs.hints.Stop(timer, fs.now())
				delete(stepped.timers, effect.UID)
			}
		case editsession.End:
			fs.dropSession(stepped)
		}
	}
	if wasOpen && !stepped.IsOpenBy(event.UID) {
		fs.expireLostJournalHandles(stepped.Key, event.UID)
	}
	return last
}

// expireLostJournalHandles follows a user's last close of database. A handle on a journal that a failover has lost was part of
// a connection to that database. No later connection needs to reopen it, so it would keep the set's lease for a term.
func (fs *FileSystem) expireLostJournalHandles(database namespace.Key, uid uint32) {
	for _, key := range listJournalKeys(database) {
		if journal := fs.getSession(key); journal != nil {
			if member, _ := journal.FindMember(uid); member.Phase == editsession.Recovered {
				fs.stepSession(journal, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: fs.adviseMember(journal, uid)})
			}
		}
	}
}

// notifySession applies an event that has neither facts nor hints.
func (fs *FileSystem) notifySession(stepped *editSession, kind editsession.EventKind, uid uint32) {
	fs.stepSession(stepped, editsession.Event{Kind: kind, UID: uid})
}

func (fs *FileSystem) getMemberTimer(edited *editSession, uid uint32) *savehint.Timer {
	if edited.timers[uid] == nil {
		edited.timers[uid] = &savehint.Timer{DirectoryID: edited.Key.DirectoryID, UID: uid, OnExpiry: func() { fs.expireMember(edited, uid) }}
	}
	return edited.timers[uid]
}

// expireMember follows the expiry of a member's timer. A user whose handle was lost in a failover has a lease term to return.
func (fs *FileSystem) expireMember(edited *editSession, uid uint32) {
	timer, term := edited.timers[uid], fs.getShard(edited.Key.DirectoryID).term.Duration
	idleTime := fs.hints.MeasureIdleTime(timer, fs.now())
	member, _ := edited.FindMember(uid)
	isRemoved := edited.Content == editsession.Replacing && edited.saveTime > 0 // in this primary term
	switch {
	case isRemoved && member.Phase == editsession.Recovered && fs.isSaveExpected(edited):
		fs.hints.Repeat(timer, savehint.Linger, fs.now())
	case isRemoved: // nobody will reopen a name that has been removed
		fs.stepSession(edited, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: fs.adviseMember(edited, uid)})
	case edited.IsOpenBy(uid) && idleTime < term:
		fs.hints.Repeat(timer, max((term-idleTime).Truncate(time.Second), savehint.TickInterval), fs.now())
	case edited.IsOpenBy(uid) && term == 0 && idleTime < defaultRecoveryTimeout:
		fs.hints.Repeat(timer, savehint.Linger, fs.now())
	default:
		fs.stepSession(edited, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: fs.adviseMember(edited, uid)})
	}
}

// isSaveExpected reports whether any member of an edit session seems to be in a save, or may resume one.
func (fs *FileSystem) isSaveExpected(edited *editSession) bool {
	return slices.ContainsFunc(edited.Members, func(member editsession.Member) bool {
		hints := fs.adviseMember(edited, member.UID)
		return hints.IsSaving || hints.MayResumeSave || member.CallCount > 0
	})
}

// noteSessionStep records that an application has made a call in an edit session.
func (fs *FileSystem) noteSessionStep(edited *editSession) {
	edited.activityTime = fs.now()
	if running := fs.recalls[edited.Key]; running != nil {
		running.stepCount++
	}
	fs.noteSetStep(edited.Key)
}

// noteRecord precedes a record that puts inode under the name of an edit session, or removes the name if inode is nil.
func (fs *FileSystem) noteRecord(edited *editSession, uid uint32, inode *api.Inode) {
	event := editsession.Event{Kind: editsession.Save, UID: uid}
	if event.IsDirectory = isDirectory(inode); inode == nil {
		event.Kind = editsession.Remove
	}
	event.IsLeaseValid = fs.isTermValid(fs.getShard(edited.Key.DirectoryID)) && fs.leases.GetFence(edited.Key) == edited.Fence
	fs.stepSession(edited, event)
	fs.noteSessionStep(edited)
	fs.startMemberProbe(edited)
	fs.hints.NoteWrite(edited.Key, fs.now())
	edited.saveTime, edited.isReopened = fs.now(), false
	edited.isClosedForRename = edited.isClosedForRename && getContentID(inode) == getContentID(fs.getView(edited.Key).inode)
}

// sustainSessions keeps the user's edit sessions on key and on its document in use until op returns.
func (fs *FileSystem) sustainSessions(op *operation, key namespace.Key) {
	fs.beginCalls(op, append(fs.sessions.List(editsession.WithCompanion(key)), fs.getSession(key)))
}

// sustainTargets is sustainSessions for the closed documents that a temporary file at key may replace.
func (fs *FileSystem) sustainTargets(op *operation, key namespace.Key) {
	if temporary := fs.hints.GetTemporary(key); temporary != nil && temporary.UID == op.UID {
		fs.beginCalls(op, slices.DeleteFunc(fs.sessions.List(editsession.EditedBy(key.DirectoryID, op.UID)), func(edited *editSession) bool {
			return edited.IsOpenBy(op.UID) || !temporary.MayReplace(edited.Key)
		}))
	}
}

func (fs *FileSystem) beginCalls(op *operation, sessions []*editSession) {
	for _, own := range sessions {
		if own != nil && own.HasMember(op.UID) && !op.endsSessions && !slices.Contains(op.sustained, own) {
			fs.notifySession(own, editsession.BeginCall, op.UID)
			op.sustained = append(op.sustained, own)
		}
	}
}

// finishOperation releases what op has held.
func (fs *FileSystem) finishOperation(op *operation) {
	fs.removeOpening(op)
	fs.extendPathRetry(op)
	fs.unlockNames(op)
	fs.queueLocalChanges(op)
	fs.noteDirectoryUnlocks(op)
	for _, sustained := range op.sustained {
		fs.notifySession(sustained, editsession.EndCall, op.UID)
		fs.noteSessionStep(sustained)
	}
}
