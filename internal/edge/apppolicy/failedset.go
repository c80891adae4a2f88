package apppolicy

import (
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// If the save of one member fails, the members before it may be half a save, so their commit waits for their user to save again.
// They are never diverted: they may also be a whole save, or the user may repeat only the failed member.

// maxFailedSaveDelay bounds that wait while the user has a member open.
const maxFailedSaveDelay = time.Hour

// memberFailure is the loss of a user's writes to one member.
type memberFailure struct {
	key  namespace.Key
	uid  uint32
	time time.Duration
	// awaitsStep is set until the save has published a member. The records before that are of an earlier, whole save.
	awaitsStep bool
}

// isEndedBy reports whether step saves the member after all, is a later attempt of the program, or is another user's.
// The steps with which the program aborts are none of these.
func (f *memberFailure) isEndedBy(step *oplog.Record, now time.Duration) bool {
	return now-f.time > idletime.Linger || step.Key() == f.key && step.Draft.GetSize() > 0 || step.Mutation.GetUser().GetUid() != f.uid
}

// NoteFailedMember follows the failure or the loss of the writes of the user uid to key. If the save in progress has reached
// that member already, it was whole, and the writes have begun another.
func (p *Policy) NoteFailedMember(key namespace.Key, uid uint32) {
	if !p.setSaves.hasSetLease(key) {
		return
	}
	document := p.sets.FindDocumentID(key)
	save, _ := p.setSaves.bySaver.Peek(setSaver{document, uid})
	if save != nil && !save.members[key] && (save.hasSeveralMembers || key != save.timer.Key()) && p.log.GetLast(save.timer.Key()) != nil {
		p.setSaves.failures.Add(document, &memberFailure{key: key, uid: uid, time: p.monitor.Now()})
	}
}

// NoteFailedFirstMember is NoteFailedMember for a save whose other members are written and not yet published.
func (p *Policy) NoteFailedFirstMember(key namespace.Key, uid uint32) {
	document := p.sets.FindDocumentID(key)
	if last, _ := p.setSaves.failures.Peek(document); p.setSaves.hasSetLease(key) && (last == nil || last.awaitsStep) {
		p.setSaves.failures.Add(document, &memberFailure{key: key, uid: uid, time: p.monitor.Now(), awaitsStep: true})
	}
}

// AwaitsRepeatedSave reports whether the commit of record waits for the repetition of a failed save.
func (p *Policy) AwaitsRepeatedSave(record *oplog.Record) bool {
	id, isMember := record.SetID()
	if p.setSaves.failures.Len() == 0 || !isMember || !p.setSaves.hasSetLease(record.Key()) {
		return false
	}
	failure, _ := p.setSaves.failures.Peek(p.sets.FindDocumentID(record.Key()))
	if failure == nil || failure.awaitsStep || failure.uid != record.Mutation.GetUser().GetUid() || record.KeepsContents ||
		p.isDrained(record.Key()) || p.fileSets.GetBranch(id).IsDiverged() {
		return false
	}
	age := p.monitor.Now() - failure.time
	return age < idletime.StalledSaveTimeout || age < maxFailedSaveDelay &&
		slices.ContainsFunc(p.sets.ListDocumentSessions(id), func(edited *edits.Session) bool { return edited.State().IsOpenBy(failure.uid) })
}
