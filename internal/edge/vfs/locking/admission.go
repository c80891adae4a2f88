package locking

import (
	"errors"
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/replica"
)

// followsBranch reports whether op changes key as part of a diverged set, and so needs no lease. That lasts until its user
// has closed all members, and has finished the save that was in progress then.
// To load a further member, the user must have one open, or the same client must have saved one in this primary term.
// Only a client that has a member open may load one that is open already.
func (l *Locker) followsBranch(op *call.Operation, name *call.Name) (bool, error) {
	if name.Intent != call.IntentAttributes && name.Intent != call.IntentMake {
		if err := l.loadedSets.CheckEndedSets(op, name.Key); err != nil {
			return false, err
		}
	}
	branch := l.sets.FindBranch(name.Key)
	if name.Intent == call.IntentMake || l.tree.IsBranchDirectory(name.Key) {
		return !op.EndsSessions && l.lifecycle.FollowsTree(op, name.Key), nil
	}
	if !l.tree.IsOnBranch(name.Key) || op.EndsSessions {
		return false, nil
	}
	var err error
	var recovered []*edits.Session
	own := l.edits.GetSession(name.Key)
	// An SMB client reopens its lost handles without telling its application, whose writes must not land on another set.
	beginsNewEdit := func(lost *edits.Session) bool {
		member, isMember := lost.State().FindMember(op.UID)
		return op.ReadsContent && isMember && member.Phase == editsession.Recovered && lost.State().Content == editsession.Intact &&
			(!op.IsRemote || !member.HadShareMode)
	}
	isNewEdit := own != nil && beginsNewEdit(own)
	isFirstLoad := op.ReadsContent && own == nil || isNewEdit
	sessions, isConnected := l.sets.ListBranchSessions(branch), l.hub.GetShard(name.Key.DirectoryID).IsConnected()
	if op.ReadsContent && own != nil && own.State().HasHandle() && !slices.ContainsFunc(sessions, func(edited *edits.Session) bool { return edited.HasWriterOf(op.Client) }) {
		return false, nil // a second program begins a new edit, so the rule for a single document applies
	}
	if l.policy.ContinuesSetSave(op, name.Key) {
		return true, nil
	}
	for _, edited := range sessions {
		member, isMember := edited.State().FindMember(op.UID)
		mayLoad := member.Phase == editsession.Open || edited.IsLastSaver(op.UID, op.Client)
		isOwn, isInUse := isMember && (mayLoad || !isFirstLoad) || name.Intent == call.IntentAttributes, l.policy.IsInUse(edited)
		switch {
		case edited.Key() == name.Key:
			if isNewEdit && isConnected && edited.CanEndFor(op.UID) && len(edited.State().Members) > 1 { // the request itself ends a single one
				recovered = append(recovered, edited)
			}
		case isOwn && (isInUse || !branch.WasClosed(name.Key.Name) && l.edits.GetSession(name.Key) == nil && l.log.GetLast(name.Key) == nil):
			return true, nil
		case edited.CanEndFor(op.UID) && (isNewEdit || own == nil && beginsNewEdit(edited)) && isConnected:
			recovered = append(recovered, edited)
		case isInUse:
			err = &filesystem.BusyError{Refusal: edited.NewRefusal()}
		}
	}
	if err == nil { // the handles that a failover has lost keep the branch no longer
		for _, lost := range recovered {
			l.lifecycle.EndSession(lost)
		}
	}
	return false, err
}

// classifyName may block. It applies the rules under which a name is used without asking for its lease.
func (l *Locker) classifyName(op *call.Operation, name *call.Name) (needsNoLease bool, err error) {
	if isAdmitted, err := l.requestAdmission(op, name); isAdmitted || err != nil {
		return isAdmitted, err
	}
	if name.Intent == call.IntentMake {
		return false, nil
	}
	key := name.Key
	document := l.edits.FindDocumentSession(key)
	isNewFile := (name.Intent == call.IntentOpen || name.Intent == call.IntentPlaceFile) && l.tree.GetView(key).Inode == nil
	switch {
	case l.policy.IsUsedAsDocument(op, name):
	case document == nil && l.edits.IsOwnerFileOfClosedDocument(key): // LibreOffice creates it before it opens the document
		name.Role = editsession.Companion
		return false, nil
	case document != nil && l.config.Patterns.IsOwnerFile(key.Name):
		// Its creation must succeed in one office only. The lease has usually come with the document's.
		name.Role = editsession.Companion
		l.edits.UpdateLoss(document)
		if document.State().IsBranch() {
			return !l.policy.MayShowOutdatedVersion(op, name), nil
		}
		return !isNewFile && !l.policy.OpensCommittedFile(op, name), nil
	case document != nil && document.State().HasMember(op.UID) && name.Intent != call.IntentOpen:
		name.Role = editsession.Companion
		// Another office may be editing the backup. Its lease has usually come with the document's.
		if l.edits.UpdateLoss(document); l.tree.GetLiveInode(key) != nil && l.leases.CoverName(key) == nil && !document.State().IsBranch() {
			return false, nil
		}
	case l.edits.IsUnpublishedTemporary(key) || isNewFile && l.edits.GetSession(key) == nil && l.edits.IsTemporaryName(op.UID, key):
		name.Role = editsession.Temporary
	}
	return name.Role != editsession.Document, nil
}

// requestAdmission may block. It reports whether the edit session on name, if there is one, lets op proceed without a lease.
func (l *Locker) requestAdmission(op *call.Operation, name *call.Name) (isAdmitted bool, err error) {
	shard := l.hub.GetShard(name.Key.DirectoryID)
	// The answer to a write-open of a branch depends on whether the link works, and on handles that are about to be released.
	if err := l.hubCalls.WaitUntil(op, nil, l.monitor.Changed(), func() bool {
		edited := l.edits.GetSession(name.Key)
		if edited == nil {
			return true
		}
		name.FollowsSaveStep = name.FollowsSaveStep || name.Intent == call.IntentOpen && l.policy.FollowsSaveStep(op, edited)
		if l.edits.UpdateLoss(edited); edited.State().IsBranch() && edited.IsPlaceholder() {
			l.lifecycle.EndSession(edited)
		}
		switch {
		case name.Intent != call.IntentOpen:
			return true
		case !shard.IsConnected(): // a handle that its client has closed must not admit the next one
			return name.FollowsSaveStep || !shard.MayHaveExpired() || !edited.HasWriterOf(op.Client) ||
				!edited.IsBeingReleased() && (!l.edits.IsBeingClosed(edited) || l.monitor.Now()-op.Start > edits.MaxHandOffDelay)
		}
		return !edited.State().IsBranch() || shard.IsOpen() && (!l.edits.IsBeingClosed(edited) || l.monitor.Now()-op.Start > ReleaseGrace)
	}); err != nil {
		return false, err
	}
	edited := l.edits.GetSession(name.Key)
	if edited == nil {
		return false, nil
	}
	event := editsession.Event{Kind: editsession.RequestChange, UID: op.UID, Hints: l.policy.AdviseSession(edited)}
	switch name.Intent {
	case call.IntentAttributes:
		event.Kind = editsession.RequestAttributes
	case call.IntentOpen:
		isOnBranch, _ := l.followsBranch(op, name) // LockName reports a refusal
		if l.edits.GetSession(name.Key) != edited {
			return false, nil
		}
		event = l.newOpenRequest(op, edited, name.FollowsSaveStep || isOnBranch)
		// A restored hub renews the term of an office before it serves it.
		event.MayBeExpired = !event.IsConnected && (shard.MayHaveExpired() || shard.HasListedLeases() && l.leaseTable.GetFence(name.Key) != edited.State().Fence)
		event.IsLatest = edited.State().IsBranch() && l.edits.IsDescendedFrom(edited, l.catalog.Get(name.Key))
	}
	switch l.lifecycle.StepSession(edited, event) {
	case editsession.Refuse:
		return false, &filesystem.BusyError{Refusal: edited.NewRefusal()}
	case editsession.Admit:
		if edited.State().IsBranch() && name.Intent == call.IntentOpen && edited.IsUnconfirmed(op.UID) {
			return false, &filesystem.BusyError{Refusal: edited.NewRefusal()}
		}
		name.Role = edited.State().Role
		return true, nil
	}
	return false, nil
}

// newOpenRequest returns the event for a write-open of edited by op.
func (l *Locker) newOpenRequest(op *call.Operation, edited *edits.Session, followsSaveStep bool) editsession.Event {
	request := editsession.Event{Kind: editsession.RequestOpen, UID: op.UID, Hints: l.policy.AdviseSession(edited)}
	request.IsConnected, request.HasClientHandle = l.hub.GetShard(edited.Key().DirectoryID).IsConnected(), edited.HasWriterOf(op.Client)
	request.FollowsSaveStep = followsSaveStep
	return request
}

// lockWhileCutOff lets open edit sessions keep saving, and new names be created provisionally.
func (l *Locker) lockWhileCutOff(op *call.Operation, name *call.Name) error {
	if l.policy.IsOwnTemporary(op.UID, name.Key) && !l.policy.MayShowOutdatedVersion(op, name) {
		name.Role = editsession.Temporary // a slow save has published it
	}
	session := l.edits.GetSession(name.Key)
	mayContinue := session != nil && session.State().HasMember(op.UID) && !session.IsUnconfirmed(op.UID)
	if mayContinue && name.Intent == call.IntentOpen &&
		(l.hub.GetShard(name.Key.DirectoryID).MayHaveExpired() || name.IsTermUnconfirmed && !session.State().IsOpenBy(op.UID)) {
		request := l.newOpenRequest(op, session, name.FollowsSaveStep || l.policy.FollowsSaveStep(op, session))
		request.IsConnected = false // the call has failed to reach the hub, so another office may have committed
		mayContinue = session.State().MayReopen(request)
	}
	switch {
	case mayContinue, name.Role != editsession.Document && !l.isForeignOwnerFile(name) && !l.policy.MayShowOutdatedVersion(op, name):
	case l.policy.MayChangeAsBackup(op, name):
		name.IsBackup = true
	case !l.tree.IsProvisional(name.Key) || session != nil && session.State().Fence != 0:
		return l.findCutOffCause(name.Key)
	default:
		// An expired lease on the absent name must not make the new file look leased.
		if held := l.leaseTable.Get(name.Key); held != nil && !l.tree.HasUnsentRemoval(name.Key) {
			l.leases.ReleaseLeases(held.Ref)
		}
	}
	name.Fence = 0
	l.MarkNameLocked(op, name.Key)
	return l.confirmEpoch(op, name)
}

// findCutOffCause may block. It returns replica.ErrNoQuorum if the lease on key is valid and no second party is left
// to confirm it, and otherwise filesystem.ErrCutOff.
func (l *Locker) findCutOffCause(key namespace.Key) error {
	if l.primaryTerm.State().Mode != replica.ModePaired && l.leases.IsLeaseValid(key) {
		if err := l.monitor.RunUnlocked(func() error { return l.primaryTerm.Confirm(replica.ClockReading{}, 0) }); errors.Is(err, replica.ErrNoQuorum) {
			return err
		}
	}
	return filesystem.ErrCutOff
}

// isForeignOwnerFile reports whether name is a committed file that only looks like a companion of one of this office's edits.
func (l *Locker) isForeignOwnerFile(name *call.Name) bool {
	return name.Role == editsession.Companion && l.edits.FindDocumentSession(name.Key) == nil && l.log.GetLast(name.Key) == nil &&
		l.tree.GetView(name.Key).Inode != nil
}
