package history

import (
	"cmp"
	"slices"
	"strings"
	"syscall"
)

// checkIntegrity verifies every read. A save by rename that failed halfway may leave the document missing
// until its user saves again.
func (d *document) checkIntegrity() {
	verifyContent := func(reader string, client Client, end Time, content *Content) {
		if content == nil {
			return
		}
		switch save := d.history.Saves[content.Save]; {
		case content.IsMissing:
			d.verify(RuleIntegrity, d.hasUnfinishedSave(client, end), "%s found no such file at %s", reader, formatTime(end))
		case content.IsTorn:
			d.verify(RuleIntegrity, false, "%s read a torn version of save %q at %s", reader, content.Save, formatTime(end))
		case content.HasWrongSize:
			d.verify(RuleIntegrity, false, "%s read save %s at %s through a handle whose size was another", reader, content.Save, formatTime(end))
		default:
			d.verify(RuleIntegrity, save != nil && save.Document == d.name && save.Start < end+d.history.Settings.ClockSkew,
				"%s read save %s at %s, which nobody had made", reader, content.Save, formatTime(end))
		}
	}
	for _, session := range d.sessions {
		verifyContent(session.describe(), session.Client, session.Open.End, session.Content)
	}
	for _, read := range d.reads {
		verifyContent(read.describe(), read.Client, read.End, read.Content)
	}
	for _, final := range d.finals {
		if final.Error == "" {
			verifyContent("the final read in "+final.Office, Client{}, never, &final.Head)
		}
		for _, conflictCopy := range final.Copies {
			if !conflictCopy.IsRecovery {
				verifyContent("the final read of "+conflictCopy.Name, Client{}, never, &conflictCopy.Content)
			}
		}
	}
}

// hasUnfinishedSave reports whether a fault has failed a save by rename, and its user's retry may not have reached client at readTime.
// Without a fault in its office, a save is refused before it removes the document or not at all.
func (d *document) hasUnfinishedSave(client Client, readTime Time) bool {
	return slices.ContainsFunc(d.saves, func(save *Save) bool {
		session := d.history.Sessions[save.Session]
		return session != nil && !save.IsAcknowledged && !save.IsInPlace && !save.HasKeptName && save.Start < readTime+d.history.Settings.ClockSkew &&
			readTime < d.findCommitDeadline(client.Office, d.findCommitDeadline(session.Office, max(save.End, save.RecoveryTime))) &&
			d.hasFault(session.Office, d.findContinued(session).Open.Start, max(save.Start, save.End),
				FaultCut, FaultLink, FaultFiler, FaultFailover, FaultHub, FaultHubMinority, FaultObjectStore)
	})
}

// checkExclusion verifies each grant that another office got while a session surely had the file open.
// That needs an outage of the holder's office (P2) that has lasted the whole regrant wait (P4).
func (d *document) checkExclusion() {
	heldUntil := make(map[string]Time)
	for _, save := range d.saves {
		if save.IsAcknowledged {
			heldUntil[save.Session] = save.Start
		}
	}
	skew, margin := d.history.Settings.ClockSkew, d.history.Settings.RegrantWait-d.history.Settings.LeaseTerm
	for _, holder := range d.sessions {
		if !holder.HasLock || holder.Open.Error != "" {
			continue
		}
		for _, other := range d.sessions {
			if !other.HasLock || other.Office == holder.Office || other.Open.Start < holder.Open.End+skew || other.Open.End+skew > heldUntil[holder.ID] {
				continue
			}
			const format = "%s got the file at %s, while %s had it open since %s"
			arguments := []any{other.describe(), formatTime(other.Open.End), holder.describe(), formatTime(holder.Open.End)}
			if other.Open.Error != "" {
				d.caseCounts[RuleP2]++
				continue
			}
			since := d.findContinued(holder).Open.Start
			if !d.hasOutage(holder.Office, 0, since, other.Open.End) {
				// The other session may be the one that lost its lease.
				continued := d.findContinued(other)
				d.verify(RuleP2, continued.Open.Start < holder.Open.End && d.hasOutage(other.Office, d.history.Settings.RegrantWait, continued.Open.Start, holder.Open.End),
					format+" in a healthy office", arguments...)
				continue
			}
			// The holder's lease was valid during its open, so the hub waits at least the margin after that.
			isLate := other.Open.End+skew-since >= margin && d.hasOutage(holder.Office, d.history.Settings.RegrantWait, since, other.Open.End)
			d.verify(RuleP4, isLate || d.findContinued(other).Open.Start < holder.Open.End, format+", before the regrant wait had passed", arguments...)
		}
	}
}

// checkWriteOpens verifies that a write-open sees every earlier commit (P3), and needs a valid lease (P2).
func (d *document) checkWriteOpens() {
	for _, session := range d.sessions {
		if !session.HasLock {
			continue
		}
		// A reopen that continues an edit session stays on that session's branch.
		first := d.findContinued(session)
		if d.isKnownExpired(session.Office, session.Open) {
			d.verify(RuleP2, session.Open.Error != "" || first != session,
				"%s opened the file for writing at %s, after the lease had expired", session.describe(), formatTime(session.Open.End))
		}
		if session.Open.Error != "" || session.Content == nil || session.Content.Save == "" {
			continue
		}
		missed, isOutdated := d.findMissedCommit(session.Content.Save, first.Open.Start)
		d.verify(RuleP3, !isOutdated,
			"the write-open of %s at %s saw save %s, although %s was committed by %s",
			session.describe(), formatTime(session.Open.Start), session.Content.Save, missed.save, formatTime(missed.time))
	}
}

// isRefused reports whether a step of save failed because its office lacked a lease.
func (d *document) isRefused(save *Save) bool {
	office, start := d.getOffice(save.ID), save.Start
	// Only the partner can acknowledge a save during a cut, so the pair has then recovered from every earlier fault.
	if save.IsAcknowledged && slices.ContainsFunc(d.history.Faults, func(cut *Fault) bool {
		return cut.Kind == FaultCut && cut.Office == office && cut.Injected < save.Start && save.End < cut.Removed
	}) {
		start += recoveryTime
	}
	return save.IsRefused || save.IsWriteProtected && !d.hasFault(office, start, save.End, FaultFiler, FaultFailover)
}

// checkRefusals verifies that an open edit session keeps saving, whatever has become of its lease.
func (d *document) checkRefusals() {
	for _, save := range d.saves {
		if session := d.history.Sessions[save.Session]; session != nil && session.HasLock {
			// While connected, a write-open that follows a finished save in place does not continue a branch.
			isNewOpen := save.IsAcknowledged && save.IsInPlace &&
				(d.hasOutage(session.Office, d.history.Settings.LeaseTerm, d.findContinued(session).Open.Start, save.End) || d.hasUnconfirmedTerm(session.Office, save.End))
			d.verify(RuleProgress, !d.isRefused(save) || isNewOpen, "%s had the file open, and its %s save at %s was refused: %s",
				session.describe(), session.Style, formatTime(save.Start), save.Error)
		}
	}
}

// hasUnconfirmedTerm reports whether an office is cut off at openTime, and its standby has returned during that outage without
// having seen a renewal for a term. A refusal may then be the only answer that keeps P3 if the primary's clock has been frozen.
func (d *document) hasUnconfirmedTerm(office string, openTime Time) bool {
	outages := d.listOutages(office)
	index := slices.IndexFunc(outages, func(outage interval) bool { return outage.start <= openTime && openTime <= outage.end })
	return index >= 0 && d.hasFault(office, openTime, openTime, FaultCut, FaultLink, FaultHub) && slices.ContainsFunc(d.history.Faults, func(absence *Fault) bool {
		return absence.Kind == FaultFailover && absence.Office == office && outages[index].start <= absence.End && absence.Removed <= openTime &&
			absence.Start-renewalAge+d.history.Settings.LeaseTerm <= openTime
	})
}

// checkErrors verifies that no call fails with ESTALE, which applications do not retry.
func (d *document) checkErrors() {
	verifyCall := func(client Client, call Call) {
		if call.Error != "" {
			d.verify(RuleProgress, !strings.Contains(call.Error, syscall.ESTALE.Error()), "%s at %s: %s", client.describe(), formatTime(call.End), call.Error)
		}
	}
	for _, session := range d.sessions {
		verifyCall(session.Client, session.Open)
	}
	for _, save := range d.saves {
		if session := d.history.Sessions[save.Session]; session != nil {
			verifyCall(session.Client, save.Call)
		}
	}
	for _, read := range d.reads {
		verifyCall(read.Client, read.Call)
	}
	for _, creation := range d.creations {
		verifyCall(creation.Client, creation.Call)
	}
	for _, move := range d.moves {
		verifyCall(move.Client, move.Call)
	}
}

// checkLabels verifies that a label identifies the bytes, and that an old version says that it may be stale.
func (d *document) checkLabels() {
	savesByVersion := make(map[string]string)
	for _, read := range d.reads {
		if read.Label == nil || read.Content == nil || read.Content.IsTorn {
			continue
		}
		label, save := read.Label, read.Content.Save
		if !label.IsUncommitted && !label.IsBranch {
			previous, isKnown := savesByVersion[label.VersionID]
			d.verify(RuleP3, label.VersionID != "" && (!isKnown || previous == save),
				"%s read save %s at %s with the label %q, which is that of save %q", read.describe(), save, formatTime(read.End), label.VersionID, previous)
			savesByVersion[label.VersionID] = save
		}
		if missed, isOutdated := d.findMissedCommit(save, read.Start-labelDelay); isOutdated {
			d.verify(RuleP3, label.MayBeStale || label.IsBranch, "%s read save %s at %s without the stale label, although %s was committed by %s",
				read.describe(), save, formatTime(read.Start), missed.save, formatTime(missed.time))
		}
	}
}

// checkProgress verifies the final state and reports whether there is one.
func (d *document) checkProgress() bool {
	if len(d.finals) == 0 {
		d.verify(RuleProgress, false, "the record has no final state")
		return false
	}
	first := d.finals[0]
	for _, final := range d.finals {
		d.verify(RuleProgress, final.Error == "", "%s: %s", final.Office, final.Error)
		d.verify(RuleProgress, final.Path == first.Path && final.Head == first.Head && slices.Equal(final.Copies, first.Copies),
			"offices disagree: %+v and %+v", *final, *first)
	}
	return true
}

// checkSurvival verifies that every acknowledged save is, or is an ancestor of, the head or a conflict copy.
func (d *document) checkSurvival() {
	final := d.finals[0]
	deletions := slices.DeleteFunc(slices.Clone(d.saves), func(save *Save) bool { return !save.MayHaveDeleted })
	for _, save := range d.saves {
		if !save.IsAcknowledged || slices.ContainsFunc(deletions, func(deletion *Save) bool { return d.includes(deletion.ID, save.ID) }) {
			continue
		}
		isInCopy := slices.ContainsFunc(final.Copies, func(conflictCopy Copy) bool { return d.preserves(conflictCopy.Content, save) })
		isInCopy = isInCopy || slices.ContainsFunc(final.MovedSaves, func(id string) bool {
			return d.history.Saves[id] != nil && d.history.Saves[id].IsAcknowledged && d.includes(id, save.ID)
		})
		office := d.getOffice(save.ID)
		if d.isKnownExpired(office, save.Call) {
			d.verify(RuleP5, isInCopy, "save %s, made in %s at %s under an expired lease, is in no conflict copy", save.ID, office, formatTime(save.End))
		}
		d.verify(RuleP1, isInCopy || d.preserves(final.Head, save),
			"save %s, acknowledged in %s at %s, is neither in the head (%s) nor in a conflict copy", save.ID, office, formatTime(save.End), final.Head.Save)
	}
}

// preserves reports whether content holds the work of save.
func (d *document) preserves(content Content, save *Save) bool {
	return !content.IsTorn && !content.IsMissing && d.includes(content.Save, save.ID)
}

// checkCauses verifies that each conflict copy holds work that would otherwise be lost, and that its
// office lost a lease or a machine, or an editor without a lock replaced it.
func (d *document) checkCauses() {
	final := d.finals[0]
	for index, conflictCopy := range final.Copies {
		save := d.history.Saves[conflictCopy.Content.Save]
		if save == nil || conflictCopy.Content.IsTorn {
			continue
		}
		if conflictCopy.IsDisplaced {
			d.checkDisplacedCopy(conflictCopy, save)
			continue
		}
		if slices.ContainsFunc(d.saves, func(other *Save) bool { return other.IsUncooperative }) {
			d.verify(RuleCause, d.hasUncooperativeCause(conflictCopy, save), "%q holds save %s, made at %s, although no save failed, and no file, lease or machine was lost",
				conflictCopy.Name, save.ID, formatTime(save.Start))
			continue
		}
		hasLostMachine, hasLostLease := d.findLosses(save)
		d.verify(RuleCause, hasLostMachine || hasLostLease, "%q holds save %s, made at %s, although %q lost neither its lease nor a machine",
			conflictCopy.Name, save.ID, formatTime(save.Start), d.getOffice(save.ID))
		if !conflictCopy.IsApplied {
			d.verify(RuleCause, !d.isRedundant(conflictCopy), "%q holds save %s, made at %s, which the head already includes", conflictCopy.Name, save.ID, formatTime(save.Start))
			d.verify(RuleCause, !slices.ContainsFunc(final.Copies[:index], func(other Copy) bool { return other.Content == conflictCopy.Content }),
				"%q repeats another copy of save %s", conflictCopy.Name, save.ID)
		}
	}
}

// isRedundant reports whether the head includes a copy's save through editors with locks. One without
// a lock can read a save before its rejection, and bring it back afterwards.
func (d *document) isRedundant(conflictCopy Copy) bool {
	head, copied := d.finals[0].Head, conflictCopy.Content.Save
	if head.IsTorn || !d.includes(head.Save, copied) {
		return false
	}
	// Until that editor's commit, the line of descent cannot leave the office.
	isBroughtBack := false
	for save := d.history.Saves[head.Save]; save.ID != copied; save = d.history.Saves[save.Parent] {
		isBroughtBack = d.getOffice(save.ID) == d.getOffice(copied) && (isBroughtBack || d.isUnlocked(save))
	}
	return !isBroughtBack
}

func (d *document) isSavedBy(save *Save, client Client) bool {
	saver := d.history.Sessions[save.Session]
	return saver != nil && saver.Office == client.Office && saver.User == client.User
}

func (d *document) isUnlocked(save *Save) bool {
	session := d.history.Sessions[save.Session]
	return save.IsUncooperative || session != nil && !session.HasLock || d.hasLeftBranch(save)
}

// hasLeftBranch reports whether the previous save of an editor that closes and reopens its file ended a branch.
// The reopen got the latest commit, which the editor did not read and P1 requires in a copy.
func (d *document) hasLeftBranch(save *Save) bool {
	parent := d.history.Saves[save.Parent]
	if parent == nil || !parent.IsInPlace || parent.Session != save.Session || len(d.finals) == 0 {
		return false
	}
	copies := d.finals[0].Copies
	return slices.ContainsFunc(copies, func(kept Copy) bool { return kept.Content.Save == parent.ID && !kept.IsApplied && !kept.IsDisplaced }) &&
		slices.ContainsFunc(copies, func(kept Copy) bool { return kept.IsDisplaced && !kept.IsApplied })
}

// findLosses reports which faults can explain why save did not simply become the head.
func (d *document) findLosses(save *Save) (hasLostMachine, hasLostLease bool) {
	session := d.history.Sessions[save.Session]
	if session == nil {
		return false, false
	}
	return d.findLossesSince(save, d.findContinued(session).Open.Start)
}

// findLossesSince is findLosses for an edit session that began at start.
func (d *document) findLossesSince(save *Save, start Time) (hasLostMachine, hasLostLease bool) {
	office := d.getOffice(save.ID)
	end := d.findCommitDeadline(office, max(save.End, save.Start))
	// A partner that was in sync has every acknowledged save, and keeps the leases if it reaches the hub.
	hasLostMachine = d.hasFault(office, start, end, FaultFiler) ||
		d.hasFault(office, start, end, FaultFailover) && (!save.IsAcknowledged || d.hasFault(office, start, end, FaultCut, FaultLink, FaultHub))
	return hasLostMachine, d.hasOutage(office, d.history.Settings.LeaseTerm, start, end)
}

// findCommitDeadline returns recoveryTime after saveTime, or after the faults that follow one another from then on.
func (d *document) findCommitDeadline(office string, saveTime Time) Time {
	end := saveTime
	for isExtended := true; isExtended; {
		isExtended = false
		for _, fault := range d.history.Faults {
			if cmp.Or(fault.Office, office) == office && fault.Start <= end+recoveryTime && fault.End > end {
				end, isExtended = fault.End, true
			}
		}
	}
	return end + recoveryTime
}
