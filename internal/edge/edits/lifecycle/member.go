package lifecycle

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
)

// This file sends events to package editsession and carries out its effects.

// defaultRecoveryTimeout bounds a recovered membership while the lease term is unknown.
const defaultRecoveryTimeout = 30 * time.Minute

// StepSession applies event to an edit session, and returns the kind of the last effect.
func (d *Driver) StepSession(stepped *edits.Session, event editsession.Event) (last editsession.EffectKind) {

	wasOpen := stepped.State().IsOpenBy(event.UID)
	for _, effect := range d.edits.ApplySessionEvent(stepped, event) {
		switch last = effect.Kind; last {
		case editsession.RestartTimer:
			d.nameLocks.RestartTimer(apppolicy.GetEvidence(stepped).GetMemberTimer(effect.UID), idletime.Linger)
		case editsession.RepeatTimer:
			d.hints.Repeat(apppolicy.GetEvidence(stepped).GetMemberTimer(effect.UID), idletime.Linger/2, d.monitor.Now())
		case editsession.StopTimer:
			d.policy.StopMemberTimer(stepped, effect.UID)
		case editsession.End:
			d.dropSession(stepped)
		}
	}
	if wasOpen && !stepped.State().IsOpenBy(event.UID) {
		d.expireLostJournalHandles(stepped.Key(), event.UID)
	}
	return last
}

// expireLostJournalHandles follows a user's last close of database. A handle on a journal that a failover has lost was part of
// a connection to that database. No later connection needs to reopen it, so it would keep the set's lease for a term.
func (d *Driver) expireLostJournalHandles(database namespace.Key, uid uint32) {
	for _, key := range edits.ListJournalKeys(database) {
		if journal := d.edits.GetSession(key); journal != nil {
			if member, _ := journal.State().FindMember(uid); member.Phase == editsession.Recovered {
				d.StepSession(journal, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: d.policy.AdviseMember(journal, uid)})
			}
		}
	}
}

// NotifySession applies an event that has neither facts nor hints.
func (d *Driver) NotifySession(stepped *edits.Session, kind editsession.EventKind, uid uint32) {
	d.StepSession(stepped, editsession.Event{Kind: kind, UID: uid})
}

// ExpireMember follows the expiry of a member's timer. A user whose handle was lost in a failover has a lease term to return.
func (d *Driver) ExpireMember(edited *edits.Session, uid uint32) {
	timer, term := apppolicy.GetEvidence(edited).GetMemberTimer(uid), d.hub.GetShard(edited.Key().DirectoryID).Term().Duration
	idleTime := d.hints.MeasureIdleTime(timer, d.monitor.Now())
	member, _ := edited.State().FindMember(uid)
	isRemoved := edited.State().Content == editsession.Replacing && apppolicy.GetEvidence(edited).SaveTime() > 0 // in this primary term
	switch {
	case isRemoved && member.Phase == editsession.Recovered && d.policy.IsSaveExpected(edited):
		d.hints.Repeat(timer, idletime.Linger, d.monitor.Now())
	case isRemoved: // nobody will reopen a name that has been removed
		d.StepSession(edited, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: d.policy.AdviseMember(edited, uid)})
	case edited.State().IsOpenBy(uid) && idleTime < term:
		d.hints.Repeat(timer, max((term-idleTime).Truncate(time.Second), idletime.TickInterval), d.monitor.Now())
	case edited.State().IsOpenBy(uid) && term == 0 && idleTime < defaultRecoveryTimeout:
		d.hints.Repeat(timer, idletime.Linger, d.monitor.Now())
	default:
		d.StepSession(edited, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: d.policy.AdviseMember(edited, uid)})
	}
}

// noteSessionStep records that an application has made a call in an edit session.
func (d *Driver) noteSessionStep(edited *edits.Session) {
	apppolicy.GetEvidence(edited).NoteActivity(d.monitor.Now())
	d.leases.CountRecallStep(edited.Key())
	d.sets.NoteSetStep(edited.Key())
}

// noteRecord precedes a record that puts inode under the name of an edit session, or removes the name if inode is nil.
func (d *Driver) noteRecord(edited *edits.Session, uid uint32, inode *api.Inode) {

	event := editsession.Event{Kind: editsession.Save, UID: uid}
	if event.IsDirectory = namespace.IsDirectory(inode); inode == nil {
		event.Kind = editsession.Remove
	}
	event.IsLeaseValid = d.hub.GetShard(edited.Key().DirectoryID).IsTermValid() && d.leaseTable.GetFence(edited.Key()) == edited.State().Fence
	d.StepSession(edited, event)
	d.noteSessionStep(edited)
	d.sets.StartMemberProbe(edited)
	d.policy.NoteSave(edited, inode)
}

// ReportUnlink precedes the record that deletes the name of an edit session.
func (d *Driver) ReportUnlink(op *call.Operation, removed *edits.Session) {
	d.finishOwnedDocument(op, removed.Key())
	d.policy.NoteNameRemoval(op, removed, nil, nil)
}

// ReportRename follows the records of a rename between two edit sessions. The destination is in directory.
func (d *Driver) ReportRename(op *call.Operation, from, to *edits.Session, directory *nodes.Node) {
	d.finishOwnedDocument(op, from.Key())
	if d.policy.NoteRename(op, from, to, directory); !to.State().IsAuxiliary() {
		d.NotifySession(to, editsession.Replace, op.UID)
	}
}

func (d *Driver) finishOwnedDocument(op *call.Operation, removedKey namespace.Key) {
	if document := d.policy.FindFinishedDocument(removedKey); document != nil {
		d.NotifySession(document, editsession.Finish, op.UID)
	}
}

// pinnedSessions has the edit sessions that an operation keeps in use.
type pinnedSessions struct {
	sessions []*edits.Session
}

func getPinnedSessions(op *call.Operation) *pinnedSessions {
	return attachment.Get[pinnedSessions](&op.Attachments)
}

// SustainSessions keeps the user's edit sessions on key and on its document in use until op returns.
func (d *Driver) SustainSessions(op *call.Operation, key namespace.Key) {
	d.BeginCalls(op, append(d.edits.ListSessions(editsession.WithCompanion(key)), d.edits.GetSession(key)))
}

// SustainTargets is SustainSessions for the closed documents that a temporary file at key may replace.
func (d *Driver) SustainTargets(op *call.Operation, key namespace.Key) {
	if temporary := d.hints.GetTemporary(key); temporary != nil && temporary.UID == op.UID {
		d.BeginCalls(op, slices.DeleteFunc(d.edits.ListSessions(editsession.EditedBy(key.DirectoryID, op.UID)), func(edited *edits.Session) bool {
			return edited.State().IsOpenBy(op.UID) || !temporary.MayReplace(edited.Key())
		}))
	}
}

// BeginCalls keeps those of sessions that the user of op is a member of in use until op returns. It ignores nil.
func (d *Driver) BeginCalls(op *call.Operation, sessions []*edits.Session) {
	for _, own := range sessions {
		if own != nil && own.State().HasMember(op.UID) && !op.EndsSessions && !slices.Contains(getPinnedSessions(op).sessions, own) {
			d.NotifySession(own, editsession.BeginCall, op.UID)
			getPinnedSessions(op).sessions = append(getPinnedSessions(op).sessions, own)
		}
	}
}

// EndCalls follows op, and lets the edit sessions of BeginCalls end.
func (d *Driver) EndCalls(op *call.Operation) {
	for _, pinned := range getPinnedSessions(op).sessions {
		d.NotifySession(pinned, editsession.EndCall, op.UID)
		d.noteSessionStep(pinned)
	}
}
