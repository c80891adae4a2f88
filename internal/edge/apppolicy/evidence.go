package apppolicy

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// This file reports the steps of saves to package savehint, and asks it for the hints of package editsession.

// Evidence is what the calls of an application suggest about its save of a document.
type Evidence struct {
	session           *edits.Session
	backup            namespace.Key       // where the document has been renamed to, if that looks like a step of a save
	mayBeRecreated    bool                // the last removal was an unlink of a saved document, or a rename to backup
	isDeletedByReader bool                // it was an unlink by a client that has loaded the document
	editor            filesystem.ClientID // has made the last save of this primary term, or has since opened the document alone
	saveTime          time.Duration       // of the last record
	placementTime     time.Duration       // of the last record that was no removal
	closeTime         time.Duration       // of the last write handle
	isReopened        bool                // since saveTime
	hasFailedRename   bool                // a rename to the document's name has failed since saveTime
	// closesBeforeSaving is set if the application begins each save with the calls that also end an edit.
	closesBeforeSaving bool
	// isClosedForRename is set if the last save was a rename by a client that had the document open when it began that save.
	isClosedForRename      bool
	wasFlushedBeforeRename bool                // all write handles were; the kernel may release them later
	ownerFileWriter        filesystem.ClientID // another office that gets the document can replace or remove that file
	isCopiedFromTemporary  bool                // a write-open has been a step of a save with a temporary file

	timers           map[uint32]*idletime.Timer // of the members without a handle, by UID
	publicationTimer idletime.Timer             // of a new file
	isRemovalAwaited bool                       // by the next holder of a mutex
	activityTime     time.Duration
}

// Editor returns the client that has made the last save of this primary term, or has since opened the document alone.
func (e *Evidence) Editor() filesystem.ClientID { return e.editor }

// SetEditor follows a save by editor.
func (e *Evidence) SetEditor(editor filesystem.ClientID) { e.editor = editor }

// SaveTime returns the time of the last record, or 0 if this primary term has none.
func (e *Evidence) SaveTime() time.Duration { return e.saveTime }

// IsInterrupted reports whether a failover, or a failed rename to the document's name, has followed the last record.
func (e *Evidence) IsInterrupted() bool { return e.saveTime == 0 || e.hasFailedRename }

// NoteFailedRename follows a rename to destination that has returned an error.
func (p *Policy) NoteFailedRename(destination namespace.Key) {
	if edited := p.edits.GetSession(destination); edited != nil {
		GetEvidence(edited).hasFailedRename = true
	}
}

// SetRemovalAwaited says whether the next holder of a mutex waits for the removal of the document.
func (e *Evidence) SetRemovalAwaited(isRemovalAwaited bool) { e.isRemovalAwaited = isRemovalAwaited }

// ActivityTime returns the time of the last call in the edit session.
func (e *Evidence) ActivityTime() time.Duration { return e.activityTime }

// GetEvidence returns the evidence about the saves in s.
func GetEvidence(s *edits.Session) *Evidence {
	evidence := attachment.Get[Evidence](s.Attachments())
	if evidence.session == nil {
		evidence.session, evidence.timers = s, map[uint32]*idletime.Timer{}
	}
	return evidence
}

// NoteActivity records that an application has made a call in the edit session.
func (e *Evidence) NoteActivity(now time.Duration) { e.activityTime = now }

// NoteClose records the end of a write handle.
func (e *Evidence) NoteClose(closeTime time.Duration) { e.closeTime = max(e.closeTime, closeTime) }

// NoteSave precedes a record that puts inode under the name of an edit session, or removes the name if inode is nil.
func (p *Policy) NoteSave(edited *edits.Session, inode *api.Inode) {
	evidence := GetEvidence(edited)
	p.hints.NoteWrite(edited.Key(), p.monitor.Now())
	if evidence.saveTime, evidence.isReopened, evidence.hasFailedRename = p.monitor.Now(), false, false; inode != nil {
		evidence.placementTime = evidence.saveTime
	}
	evidence.isClosedForRename = evidence.isClosedForRename && nodes.GetContentID(inode) == nodes.GetContentID(p.tree.GetView(edited.Key()).Inode)
}

// GetMemberTimer returns the idle timer of a member without a handle, and adds a stopped one if it has none.
func (e *Evidence) GetMemberTimer(uid uint32) *idletime.Timer {
	if key := e.session.Key(); e.timers[uid] == nil {
		e.timers[uid] = &idletime.Timer{Purpose: idletime.ForMember, DirectoryID: key.DirectoryID, Name: key.Name, UID: uid}
	}
	return e.timers[uid]
}

// StopMemberTimer stops and drops the timer of a member, if it has one.
func (p *Policy) StopMemberTimer(edited *edits.Session, uid uint32) {
	if timers := GetEvidence(edited).timers; timers[uid] != nil {
		p.hints.Stop(timers[uid], p.monitor.Now())
		delete(timers, uid)
	}
}

// StartPublicationTimer starts the timer that expires when the new file of the user uid in an edit session should become visible.
func (p *Policy) StartPublicationTimer(joined *edits.Session, uid uint32) {
	timeout := idletime.SaveGap
	if p.config.Patterns.IsLockFile(joined.Key().Name) {
		timeout = idletime.Linger / 2
	}
	p.StopPublicationTimer(joined)
	GetEvidence(joined).publicationTimer = idletime.Timer{Purpose: idletime.ForPublication, DirectoryID: joined.Key().DirectoryID, Name: joined.Key().Name, UID: uid}
	p.nameLocks.RestartTimer(&GetEvidence(joined).publicationTimer, timeout)
}

// RepeatPublicationTimer defers the publication of the new file of an edit session.
func (p *Policy) RepeatPublicationTimer(joined *edits.Session) {
	p.hints.Repeat(&GetEvidence(joined).publicationTimer, idletime.SaveGap, p.monitor.Now())
}

// StopPublicationTimer cancels the publication of the new file of an edit session.
func (p *Policy) StopPublicationTimer(joined *edits.Session) {
	p.hints.Stop(&GetEvidence(joined).publicationTimer, p.monitor.Now())
}

// FollowsSaveStep reports whether a write-open of a document by op is part of a save that its client has in progress.
// That lasts while its temporary file exists, unless a step was refused. A reopen is its last step if the editor has an owner file.
// In a cut-off office, where a refusal would stop the editor's next saves, it also is if the editor replaces the file or uses a temporary one.
func (p *Policy) FollowsSaveStep(op *call.Operation, edited *edits.Session) bool {
	evidence := GetEvidence(edited)
	hadOwnerFile := op.Client != 0 && evidence.ownerFileWriter == op.Client
	isHandleReplaced := evidence.isHandleReplaced()
	member, _ := edited.State().FindMember(op.UID)
	needsReopen := isHandleReplaced || member.IsEditor && (edited.Replaced() != nil || evidence.isCopiedFromTemporary)
	if evidence.editor == op.Client && evidence.saveTime > 0 && evidence.awaitsReopen() &&
		(!edited.State().HasHandle() || isHandleReplaced || p.monitor.Now()-evidence.saveTime < idletime.Linger) &&
		(p.edits.HasOwnerFile(edited, op.UID) || isHandleReplaced && hadOwnerFile || needsReopen && !p.hub.GetShard(edited.Key().DirectoryID).IsConnected()) {
		return true
	}
	return p.hasTemporaryOfSave(op, edited)
}

// isHandleReplaced reports whether the editor must reopen the document after its save by rename. A later close has ended the edit instead.
func (e *Evidence) isHandleReplaced() bool {
	return e.isClosedForRename && (e.wasFlushedBeforeRename || e.closeTime <= e.saveTime || e.closesBeforeSaving)
}

// awaitsReopen reports whether the document has been saved, and not reopened since. An application that closes its document
// to save it reopens it any number of times, until it removes its owner file.
func (e *Evidence) awaitsReopen() bool {
	return e.session.HasSaved() && (!e.isReopened || e.closesBeforeSaving && e.editor != 0 && e.ownerFileWriter == e.editor)
}

// setOwnerFileWriter updates the documents that a user edits, if key is their owner file. client is 0 for its removal.
func (p *Policy) setOwnerFileWriter(uid uint32, key namespace.Key, client filesystem.ClientID) {
	if !p.config.Patterns.IsOwnerFile(key.Name) {
		return
	}
	for edited := range p.edits.SelectSessions(editsession.EditedBy(key.DirectoryID, uid)) {
		if slices.Contains(p.config.Patterns.ListPossibleOwners(edited.Key().Name), key.Name) {
			GetEvidence(edited).ownerFileWriter = client
		}
	}
}

// NoteWriteOpen follows the creation of a write handle, and reports whether its file is new.
func (p *Policy) NoteWriteOpen(op *call.Operation, joined *edits.Session, opened *nodes.Node) (isNewFile bool) {
	evidence := GetEvidence(joined)
	if document := p.edits.FindDocumentSession(joined.Key()); document != nil && p.config.Patterns.IsClosingOwner(joined.Key().Name) {
		GetEvidence(document).closesBeforeSaving = true
	}
	p.setOwnerFileWriter(op.UID, joined.Key(), op.Client)
	evidence.isCopiedFromTemporary = evidence.isCopiedFromTemporary || p.hasTemporaryOfSave(op, joined)
	if evidence.isReopened = true; len(joined.Writers()) == 1 {
		evidence.editor = op.Client
	}
	if temporary := p.hints.GetTemporary(joined.Key()); temporary != nil {
		temporary.SetTarget(namespace.Key{})
	}
	if opened.VersionID() != "" || len(opens.ListWriters(opened)) > 1 {
		return false
	}
	if joined.State().IsTemporary() || p.config.Patterns.IsTemporary(joined.Key().Name) {
		p.TrackTemporary(joined.Key(), op.UID, uint64(op.Client))
		p.noteLateReplacement(op, joined.Key())
	}
	return true
}
