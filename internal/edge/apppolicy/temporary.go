package apppolicy

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/workingcopy"
)

// IsTemporaryFile reports whether written is a new file that a rename is expected to put in place.
func (p *Policy) IsTemporaryFile(written *nodes.Node) bool {
	temporary, uid := p.hints.GetTemporary(written.Key()), workingcopy.Get(written).Editor().GetUid()
	return p.edits.IsUnpublishedTemporary(written.Key()) || temporary != nil && temporary.UID == uid && p.edits.IsTemporaryName(uid, written.Key())
}

// hasTemporaryOfSave reports whether the client of op has a temporary file of a save of the document that is in progress.
func (p *Policy) hasTemporaryOfSave(op *call.Operation, edited *edits.Session) bool {
	return slices.ContainsFunc(p.hints.ListTemporaries(edited.Key().DirectoryID, op.UID), func(temporary *idletime.Temporary) bool {
		return temporary.Client == uint64(op.Client) && temporary.MayReplace(edited.Key()) && !temporary.IsSaveRefused &&
			(p.hints.MeasureAge(temporary, p.monitor.Now()) < idletime.Linger || p.isSavePending(edited, temporary))
	})
}

// NoteRefusedStep follows a refused call. If that was a rename or a deletion, the temporary files of its client may be leftovers.
func (p *Policy) NoteRefusedStep(op *call.Operation) {
	for _, name := range op.Names {
		for _, temporary := range p.hints.ListTemporaries(name.Key.DirectoryID, op.UID) {
			temporary.IsSaveRefused = temporary.IsSaveRefused || name.Intent == call.IntentChange && temporary.Client == uint64(op.Client)
		}
	}
}

// isSavePending reports whether the editor of a closed document is still running, has created temporary since its last save,
// and has closed the document within idletime.SaveGap of writing it. LibreOffice closes the document first.
// The save stays pending while it deletes a backup or removes the document.
func (p *Policy) isSavePending(edited *edits.Session, temporary *idletime.Temporary) bool {
	evidence := GetEvidence(edited)
	if evidence.timers[temporary.UID] == nil || temporary.Client != uint64(evidence.editor) || !p.config.Patterns.IsTemporary(temporary.Name) || temporary.IsRewritten() {
		return false
	}
	return temporary.CreationTime >= max(edited.BeginTime(), evidence.placementTime) && (evidence.closesBeforeSaving || temporary.CreationTime <= evidence.closeTime) &&
		p.hints.MeasureIdleTime(&temporary.Timer, p.monitor.Now())-(p.monitor.Now()-evidence.closeTime) < idletime.SaveGap &&
		p.tree.GetLiveInode(temporary.Key()) != nil && !temporary.HasClientEnded
}

// TrackTemporary remembers a new file that may be a save of a document beside it, for as long as a save could use it.
func (p *Policy) TrackTemporary(key namespace.Key, uid uint32, client uint64) {
	timer := idletime.Timer{Purpose: idletime.ForTemporary, DirectoryID: key.DirectoryID, Name: key.Name, UID: uid}
	p.hints.AddTemporary(&idletime.Temporary{Timer: timer, Client: client, CreationTime: p.monitor.Now()}, p.monitor.Now())
	p.monitor.TimerStarted().Broadcast()
}

// ReviewTemporary follows the expiry of the timer of the temporary file at key.
func (p *Policy) ReviewTemporary(key namespace.Key) {
	temporary := p.hints.GetTemporary(key)
	isUsable := p.edits.GetSession(key) != nil || p.edits.IsUnpublishedTemporary(key) || p.edits.IsEditingBeside(temporary.UID, key)
	if isUsable && p.tree.GetLiveInode(key) != nil && p.hints.MeasureIdleTime(&temporary.Timer, p.monitor.Now()) < idletime.StalledSaveTimeout {
		p.hints.Repeat(&temporary.Timer, idletime.SaveGap, p.monitor.Now())
		p.monitor.Spawn(func() { temporary.HasClientEnded = p.hasClientEnded(filesystem.ClientID(temporary.Client)) })
	} else {
		p.hints.RemoveTemporary(key, p.monitor.Now())
	}
}

// hasClientEnded blocks. A process that is closing a file can hold a lock that the probe needs.
func (p *Policy) hasClientEnded(client filesystem.ClientID) bool {
	isRunning := p.config.IsClientRunning == nil
	err := p.monitor.RunUnlocked(func() error {
		isRunning = isRunning || p.config.IsClientRunning(client)
		return nil
	})
	return err == nil && !isRunning
}

// NoteRenameAttempt records that a temporary file at source is a save of destination, even if the rename waits or fails.
func (p *Policy) NoteRenameAttempt(uid uint32, source, destination namespace.Key) {
	if temporary := p.hints.GetTemporary(source); temporary != nil && !p.edits.IsPartOfSave(uid, destination) {
		temporary.SetTarget(destination)
	}
}

// IsOwnTemporary reports whether a user has put a file under a temporary name in a save that may still be in progress.
// However long that save has stalled, a file that the hub has never had is nobody else's.
func (p *Policy) IsOwnTemporary(uid uint32, key namespace.Key) bool {
	current, last := p.tree.GetView(key), p.log.GetLast(key)
	placer, isUnpublished := current.Entry.GetUser(), last != nil && p.catalog.Get(key).GetInode() == nil
	if last != nil {
		placer = last.Mutation.GetUser()
	} else if temporary := p.hints.GetTemporary(key); temporary == nil || temporary.UID != uid || current.Entry.GetConflictId() != "" {
		return false // an earlier save has left it, or the hub has placed it
	}
	return current.Inode.GetKind() == api.Kind_KIND_FILE && placer.GetOffice() == p.config.Office && placer.GetUid() == uid &&
		p.config.Patterns.IsTemporary(key.Name) && (isUnpublished || p.edits.IsEditingBeside(uid, key))
}

// IsOwnNewFile reports whether the client of op has created and written the file at name. Its rename may then complete a
// save, even if the file is committed and the destination is absent.
func (p *Policy) IsOwnNewFile(op *call.Operation, name *call.Name) bool {
	current := p.tree.GetView(name.Key)
	if current.Entry.GetVersionNumber() > 2 { // the first may be the empty version
		return false
	}
	_, record := p.observed.FindObservedVersions(observed.ListObservationKeys(op.UID, name.Directory, name.Key.Name))
	origin := record.FindOrigin(nodes.GetContentID(current.Inode))
	return origin.Start != nil && origin.Client == uint64(op.Client)
}

// IsOwnTemporaryFile reports whether inode, which has the name of from, is a temporary file of a user. The name alone does
// not tell, since anybody's document can be renamed to it.
func (p *Policy) IsOwnTemporaryFile(uid uint32, from *edits.Session, inode *api.Inode) bool {
	wasDocument := inode.GetOrigin() != nil && !p.config.Patterns.IsTemporary(inode.GetOrigin().GetKey().GetName())
	return inode.GetUid() == uid && !wasDocument && (from.State().IsTemporary() || p.hints.GetTemporary(from.Key()) != nil)
}
