package apppolicy

import (
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// If the save of one member fails, the members before it are half a save. They wait for their user to repeat it, and otherwise go
// to a copy of the set, so that the original stays as its last whole save has left it.

// maxFailedSaveDelay bounds that wait while the user has a member open.
const maxFailedSaveDelay = time.Hour

// memberFailure is the loss of a user's writes to one member.
type memberFailure struct {
	key  namespace.Key
	time time.Duration
	// awaitsStep is set until the save has published a member. The records before that are of an earlier, whole save.
	awaitsStep bool
}

// isEndedBy reports whether step saves the member after all, or is a later attempt of the program. The steps with which it aborts
// are none. f may be nil.
func (f *memberFailure) isEndedBy(step *oplog.Record, now time.Duration) bool {
	return f != nil && (now-f.time > idletime.Linger || step.Key() == f.key && step.Draft.GetSize() > 0)
}

// NoteFailedMember follows the failure or the loss of the writes of the user uid to key. If the save in progress has reached
// that member already, it was whole, and the writes have begun another.
func (p *Policy) NoteFailedMember(key namespace.Key, uid uint32) {
	if !p.setSaves.hasSetLease(key) {
		return
	}
	saver := setSaver{p.sets.FindDocumentID(key), uid}
	save, _ := p.setSaves.bySaver.Peek(saver)
	if save != nil && !save.members[key] && (save.hasSeveralMembers || key != save.timer.Key()) && p.log.GetLast(save.timer.Key()) != nil {
		p.setSaves.failures[saver] = &memberFailure{key: key, time: p.monitor.Now()}
	}
}

// NoteFailedFirstMember is NoteFailedMember for a save whose other members are written and not yet published.
func (p *Policy) NoteFailedFirstMember(key namespace.Key, uid uint32) {
	saver := setSaver{p.sets.FindDocumentID(key), uid}
	if failure := p.setSaves.failures[saver]; !p.setSaves.hasSetLease(key) || failure != nil && !failure.awaitsStep {
		return
	}
	if !p.setSaves.bySaver.Contains(saver) { // its eviction bounds failures
		p.setSaves.bySaver.Add(saver, &setSave{members: map[namespace.Key]bool{}})
	}
	p.setSaves.failures[saver] = &memberFailure{key: key, time: p.monitor.Now(), awaitsStep: true}
}

// findFailure returns the failure of the save that record belongs to, or nil. The dispatcher asks about each record of a large save again and again.
func (s *setSaves) findFailure(record *oplog.Record) (setSaver, *memberFailure) {
	if len(s.failures) == 0 {
		return setSaver{}, nil
	}
	if _, isMember := record.SetID(); !isMember || !s.hasSetLease(record.Key()) {
		return setSaver{}, nil
	}
	saver := setSaver{s.sets.FindDocumentID(record.Key()), record.Mutation.GetUser().GetUid()}
	if failure := s.failures[saver]; failure != nil && !failure.awaitsStep {
		return saver, failure
	}
	return saver, nil
}

// AwaitsRepeatedSave reports whether the commit of record waits for the repetition of a failed save.
func (p *Policy) AwaitsRepeatedSave(record *oplog.Record) bool {
	saver, failure := p.setSaves.findFailure(record)
	if failure == nil || p.IsDraining() || record.Group().Transfer.IsAwaited.Load() {
		return false
	}
	id, _ := record.SetID()
	age := p.monitor.Now() - failure.time
	return age < idletime.StalledSaveTimeout || age < maxFailedSaveDelay &&
		slices.ContainsFunc(p.sets.ListDocumentSessions(id), func(edited *edits.Session) bool { return edited.State().IsOpenBy(saver.uid) })
}

// DivertFailedSetSaves precedes the commit of group, and sends its sets to their copies if it has a part of a failed save.
func (p *Policy) DivertFailedSetSaves(group *oplog.Group) {
	for _, record := range group.Records {
		if saver, failure := p.setSaves.findFailure(record); failure != nil {
			p.setSaves.bySaver.Remove(saver) // a later save does not continue it
			id, _ := record.SetID()
			p.branches.KeepBranch(id)
		}
	}
}
