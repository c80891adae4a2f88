package editsession

import "slices"

// transition is one Step in progress.
type transition struct {
	State
	event    Event
	effects  []Effect
	answer   []Effect
	hasEnded bool
}

// Step returns the state after event, and the effects to carry out in order. It does not change state.
// After End the returned state is void.
func Step(state State, event Event) (State, []Effect) {
	t := transition{State: state, event: event}
	t.Members = slices.Clone(state.Members)
	t.applyEvent()
	if !t.hasEnded && !isStoredAlike(state, t.State) {
		t.emit(Persist)
	}
	return t.State, append(t.effects, t.answer...)
}

// isStoredAlike reports whether two states are equal in all that Failover needs and the operation log does not hold.
func isStoredAlike(a, b State) bool {
	return a.Lease == b.Lease && a.Fence == b.Fence &&
		slices.EqualFunc(a.Members, b.Members, func(a, b Member) bool {
			return a.UID == b.UID && a.HasFileOpen() == b.HasFileOpen() && (a.Phase == Suspended) == (b.Phase == Suspended) &&
				(a.Phase == Recovered) == (b.Phase == Recovered)
		})
}

func (t *transition) emit(kind EffectKind) {
	t.effects = append(t.effects, Effect{kind, t.event.UID})
}

func (t *transition) applyEvent() {
	switch t.event.Kind {
	case RequestOpen, RequestChange, RequestAttributes:
		t.answer = []Effect{{t.answerRequest(), t.event.UID}}
	case Join, OpenToEdit, OpenToWrite:
		if !t.HasMember(t.event.UID) {
			t.Members = append(t.Members, Member{UID: t.event.UID})
		}
	case Save, Remove:
		t.changeContent()
	case Recall:
		if !t.endIfUnused() {
			t.emit(Refuse)
		}
	case Grant:
		t.acceptGrant()
	case LoseLease:
		t.branch()
	case Publish:
		if t.Role == Temporary {
			t.Role = Document
		}
	case Failover:
		t.recoverMembers()
	case Terminate:
		t.end()
	}
	if index := t.findMemberIndex(t.event.UID); index >= 0 {
		t.advanceMember(&t.Members[index])
	}
}

func (t *transition) answerRequest() EffectKind {
	event := t.event
	if member, isMember := t.FindMember(event.UID); isMember && event.Kind == RequestOpen && t.Content == Intact {
		isOutdated := t.IsBranch() && t.Role == Document && (event.IsConnected || event.MayBeExpired) && !t.MayReopen(event)
		switch {
		case isOutdated && member.Phase == Open && event.IsConnected && event.IsLatest:
			return RequireLease
		case isOutdated && member.Phase == Open:
			return Refuse
		case isOutdated || member.Phase == Suspended:
			t.removeMember()
		}
	}
	isMember := t.HasMember(event.UID) || event.Kind == RequestAttributes
	switch {
	case !isMember && t.endIfUnused():
		return RequireLease
	case !isMember && !t.HasHandle() && slices.ContainsFunc(t.Members, func(member Member) bool { return member.Phase == Recovered && member.HadShareMode }),
		!isMember && (t.IsBranch() || t.Content == Replacing && event.IsSaving):
		return Refuse
	case t.IsAuxiliary() || t.IsBranch() || isMember && event.Kind != RequestOpen:
		return Admit
	}
	return RequireLease
}

func (t *transition) changeContent() {
	if t.Lease == Leased && !t.event.IsLeaseValid {
		t.branch()
	}
	if t.event.IsDirectory {
		t.Role = Directory
	} else if t.Role == Directory {
		t.Role = Document
	}
	if t.event.Kind == Save {
		t.Content = Intact
	} else if t.Content == Intact {
		t.Content = Replacing
		for _, member := range t.Members {
			if member.Phase == Recovered && member.UID != t.event.UID {
				t.effects = append(t.effects, Effect{RestartTimer, member.UID})
			}
		}
	}
}

// acceptGrant gives a provisional edit session its fence, unless the name has changed since it began.
func (t *transition) acceptGrant() {
	switch {
	case t.Lease != Provisional || t.IsAuxiliary():
	case t.event.IsLatest:
		t.Lease, t.Fence = Leased, t.event.Fence
	default:
		t.branch()
	}
}

// branch leaves a companion alone. It commits under whichever lease the office has then, and the hub checks its base.
func (t *transition) branch() {
	if !t.IsBranch() && !t.IsCompanion() {
		t.Lease = Branched
		t.emit(Branch)
	}
}

// advanceMember applies the event to the member who caused it.
func (t *transition) advanceMember(member *Member) {
	setIdlePhase := func(phase Phase) {
		if !member.HasFileOpen() {
			member.Phase = phase
		}
	}
	switch t.event.Kind {
	case OpenToEdit, OpenToWrite:
		member.Phase, member.IsEditor = Open, member.IsEditor || t.event.Kind == OpenToEdit
		member.HandleCount, member.HadOwnerFile = member.HandleCount+1, false
		t.emit(StopTimer)
	case Close:
		if member.HandleCount--; member.HandleCount == 0 {
			member.Phase, member.IsEditor = Closed, member.IsEditor || t.event.IsSaving
			if t.event.IsHandleLost && t.Role == Document {
				member.Phase, member.HadShareMode = Recovered, true
			}
		}
	case BeginCall:
		member.CallCount++
		return
	case EndCall:
		member.CallCount = max(member.CallCount-1, 0) // the user may have left and joined during the call
		if member.Phase == Recovered {                // a user who repeats a refused open must not keep the lock of a lost handle
			return
		}
	case Save, Remove:
		if member.Phase != Reopening || t.event.Kind == Remove {
			setIdlePhase(Closed)
		}
	case Replace:
		if setIdlePhase(Finished); member.IsEditor {
			setIdlePhase(Reopening)
		}
	case Finish:
		if member.HadOwnerFile && member.Phase == Recovered {
			member.Phase, member.HadOwnerFile = Closed, false
		}
		if t.Content == Intact && member.Phase != Suspended {
			setIdlePhase(Finished)
		}
	case Timeout:
		t.expireMember(member)
		return
	case Join:
	default:
		return
	}
	if member.Phase != Open {
		t.emit(RestartTimer)
	}
}

func (t *transition) expireMember(member *Member) {
	switch {
	case member.Phase == Open:
	case member.CallCount > 0 || t.event.IsSaving:
		if member.Phase == Recovered {
			member.Phase = Closed
		}
		t.emit(RepeatTimer)
	case t.event.MayResumeSave:
		member.Phase = Suspended
		t.emit(RepeatTimer)
	default:
		if t.removeMember(); len(t.Members) == 0 {
			t.endIfUnused()
		}
	}
}

func (t *transition) removeMember() {
	t.Members = slices.DeleteFunc(t.Members, func(member Member) bool { return member.UID == t.event.UID })
	t.emit(StopTimer)
}

// recoverMembers keeps the lock for clients, which reopen a document after a failover but not its companions.
// An open file that looks temporary may be a document.
// Any time may have passed since the other members closed the file, unless they are between the renames of a save.
func (t *transition) recoverMembers() {
	t.Members = slices.DeleteFunc(t.Members, func(member Member) bool { return member.Phase == Suspended })
	for index, member := range t.Members {
		recovered := Member{UID: member.UID, Phase: Suspended}
		switch {
		case t.IsCompanion() || t.IsTemporary() && (t.Content != Intact || !member.HasFileOpen()):
			recovered.Phase = Closed
		case member.HasFileOpen():
			recovered.Phase, recovered.IsEditor = Recovered, true
			recovered.HadOwnerFile, recovered.HadShareMode = member.HadOwnerFile, member.HadShareMode
		case t.Content == Replacing && t.event.IsSaving:
			recovered.Phase, recovered.IsEditor = Closed, true
		}
		t.Members[index] = recovered
		t.effects = append(t.effects, Effect{RestartTimer, member.UID})
	}
	if len(t.Members) == 0 {
		t.end()
	}
}

func (t *transition) endIfUnused() bool {
	if !t.IsInUse(t.event.Hints) && !t.event.IsNameLocked {
		t.end()
	}
	return t.hasEnded
}

func (t *transition) end() {
	for _, member := range t.Members {
		t.effects = append(t.effects, Effect{StopTimer, member.UID})
	}
	t.Members, t.hasEnded = nil, true
	t.emit(End)
}
