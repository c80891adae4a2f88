package lifecycle

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// LoadSessions indexes the edit sessions of the previous primary term.
func (d *Driver) LoadSessions() {
	replica.ScanPrefix(d.primaryTerm, edits.SessionPrefix, func(record replica.Record) {
		recovered := d.edits.DecodeSession(replica.Decode[api.EditSession](record))
		apppolicy.GetEvidence(recovered).NoteActivity(d.monitor.Now())
		d.indexSession(recovered, nil)
	})
}

// RecoverSessions continues the loaded edit sessions, once the log has what their handles had acknowledged.
func (d *Driver) RecoverSessions() {
	var temporaries []*oplog.Record
	for record := range d.log.Records {
		if record.IsTemporary && !record.IsDeletion() && d.log.GetLast(record.Key()) == record {
			temporaries = append(temporaries, record)
		}
	}
	slices.SortFunc(temporaries, func(a, b *oplog.Record) int { return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()) })
	for _, record := range temporaries {
		d.policy.TrackTemporary(record.Key(), record.Mutation.GetUser().GetUid(), idletime.FormerClient)
	}
	for _, recovered := range d.edits.ListSessions(editsession.All()) {
		d.edits.RecoverOwnerFileLock(recovered)
	}
	for _, recovered := range d.edits.ListSessions(editsession.All()) {
		d.recoverSession(recovered)
	}
}

// recoverSession completes a decoded edit session, and applies the failover to it.
func (d *Driver) recoverSession(recovered *edits.Session) {
	key, last := recovered.Key(), d.log.GetLast(recovered.Key())
	if d.edits.CompleteSession(recovered); last != nil {
		d.sets.StartMemberProbe(recovered)
	}
	d.observed.NoteLostHandles(recovered)
	d.StepSession(recovered, editsession.Event{Kind: editsession.Failover, Hints: editsession.Hints{IsSaving: d.edits.IsMidSave(recovered)}})
	if last == nil && recovered.Head().GetInode() == nil && (!recovered.IsPlaceholder() || recovered.State().Lease != editsession.Leased) {
		d.EndSession(recovered) // it would hide a file that another office creates
	} else if d.edits.GetSession(key) == recovered &&
		(recovered.State().IsBranch() || slices.ContainsFunc(recovered.State().Members, func(member editsession.Member) bool { return member.HadOwnerFile })) {
		d.edits.StoreSession(recovered)
	}
}
