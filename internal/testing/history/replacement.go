package history

import (
	"cmp"
	"path"
	"slices"
)

// checkDisplacedCopy verifies the copy of a head that a save has replaced without proof that it derives from it.
func (d *document) checkDisplacedCopy(conflictCopy Copy, head *Save) {
	replacements := d.listPossibleReplacements(head)
	if conflictCopy.IsApplied { // a listed copy
		d.verify(RuleCause, slices.ContainsFunc(replacements, func(replacement *Save) bool {
			return d.isUnlocked(replacement) || d.mayHaveLostProof(replacement) || d.isReload(replacement, head) || d.mayLackRecords(replacement)
		}), "%q holds save %s, made at %s, although an editor with a lock replaced it", conflictCopy.Name, head.ID, formatTime(head.Start))
		isVisible := d.includes(d.finals[0].Head.Save, head.ID) ||
			slices.ContainsFunc(d.finals[0].Copies, func(other Copy) bool { return !other.IsApplied && d.includes(other.Content.Save, head.ID) })
		d.verify(RuleVisibility, isVisible || len(replacements) == 0 ||
			slices.ContainsFunc(replacements, func(replacement *Save) bool {
				return !d.knewOlderVersion(replacement, head) && (!d.continuesBranch(replacement) || d.includes(replacement.ID, head.ID))
			}),
			"%q, which holds save %s of %s, is only listed, although the client that replaced it knew an older version",
			conflictCopy.Name, head.ID, formatTime(head.Start))
		return
	}
	d.verify(RuleCause, slices.ContainsFunc(replacements, func(replacement *Save) bool {
		return replacement.IsUncooperative || d.followsLostEdit(replacement, head) || d.isUnlocked(replacement) && (!d.includes(replacement.ID, head.ID) || d.followsOutage(replacement))
	}), "%q holds save %s, made at %s, as a head that was replaced unseen, although every editor had read it", conflictCopy.Name, head.ID, formatTime(head.Start))
}

// listPossibleReplacements returns the saves that may have been the next head after head.
func (d *document) listPossibleReplacements(head *Save) (replacements []*Save) {
	commitTime, replacedTime := never, never
	for _, observed := range d.commits {
		if observed.save == head.ID {
			commitTime = min(commitTime, observed.time)
		} else if d.history.Saves[observed.save].Start > commitTime || d.includes(observed.save, head.ID) {
			replacedTime = min(replacedTime, observed.time)
		}
	}
	for _, save := range d.saves {
		parent := d.history.Saves[save.Parent]
		// An editor that has loaded a version from after the commit of head found head replaced already.
		hasLoadedLater := parent != nil && parent.Start > commitTime && d.getOffice(parent.ID) != d.getOffice(save.ID)
		if (save.IsAcknowledged || !d.isRefused(save)) && !d.includes(head.ID, save.ID) && !hasLoadedLater &&
			save.Start < replacedTime && cmp.Or(save.End, never)+d.history.Settings.ClockSkew > head.Start {
			replacements = append(replacements, save)
		}
	}
	return replacements
}

// isReload reports whether head is another user's, and the user of save may have known another version before. A reload is no proof.
func (d *document) isReload(save, head *Save) bool {
	saver := d.history.Sessions[save.Session]
	if saver == nil || d.isSavedBy(head, saver.Client) {
		return false
	}
	return slices.ContainsFunc(d.sessions, func(other *Session) bool {
		return other.Office == saver.Office && other.User == saver.User && other.Open.Start < saver.Open.Start && other.Open.Error == "" &&
			(other.Content == nil || other.Content.Save != head.ID)
	}) || slices.ContainsFunc(d.saves, func(other *Save) bool { return other.Start < saver.Open.Start && d.isSavedBy(other, saver.Client) })
}

// mayLackRecords reports whether a filer that was out of sync may have taken over in the office of save. No read is proof after that.
func (d *document) mayLackRecords(save *Save) bool {
	return d.hasFault(d.getOffice(save.ID), 0, cmp.Or(save.End, never), FaultFiler)
}

// followsLostEdit reports whether the user of save had another version than head open when the office lost its leases or a machine,
// and has made no head in another session since. The filer cannot tell that user's reload from the reopen of a save.
func (d *document) followsLostEdit(save, head *Save) bool {
	saver := d.history.Sessions[save.Session]
	if saver == nil || !saver.HasLock || d.isRejected(save) {
		return false
	}
	for _, earlier := range slices.Backward(d.sessions) {
		if earlier.Office != saver.Office || earlier.User != saver.User || earlier.Open.Start > saver.Open.Start || earlier.Open.Error != "" {
			continue
		}
		end, hasSaved := min(cmp.Or(earlier.End, never), save.Start), false
		if head.Session == earlier.ID || earlier.Content != nil && earlier.Content.Save == head.ID && !d.hasEarlierSave(earlier, save) {
			continue // the buffer had head
		}
		for _, own := range d.saves {
			if own.Session == earlier.ID && own.Start < save.Start {
				hasLostMachine, hasLostLease := d.findLosses(own)
				if hasSaved = hasSaved || own.IsAcknowledged; hasLostMachine || hasLostLease {
					return true
				}
			}
		}
		if d.hasOutage(saver.Office, d.history.Settings.LeaseTerm, earlier.Open.Start, end) || d.hasFault(saver.Office, earlier.Open.Start, end, FaultFiler, FaultFailover) {
			return true
		} else if hasSaved {
			break
		}
	}
	return false
}

// hasEarlierSave reports whether session made a save before later.
func (d *document) hasEarlierSave(session *Session, later *Save) bool {
	return slices.ContainsFunc(d.saves, func(own *Save) bool { return own.Session == session.ID && own.Start < later.Start })
}

// continuesBranch reports whether the previous save of the same editor became a conflict copy.
func (d *document) continuesBranch(save *Save) bool {
	parent := d.history.Saves[save.Parent]
	return parent != nil && parent.Session == save.Session && d.isRejected(parent)
}

// isRejected reports whether save became a visible copy instead of the head.
func (d *document) isRejected(save *Save) bool {
	return slices.ContainsFunc(d.finals[0].Copies, func(kept Copy) bool {
		return kept.Content.Save == save.ID && !kept.IsApplied && !kept.IsDisplaced && !kept.IsRecovery
	})
}

// followsLoad reports whether the client of save had read another user's version at any earlier time.
func (d *document) followsLoad(save *Save) bool {
	known, saver := d.history.Saves[save.Known], d.history.Sessions[save.Session]
	if known == nil || saver == nil {
		return false
	}
	author := d.history.Sessions[known.Session]
	return author == nil || author.User != saver.User || d.followsLoad(known)
}

// knewOlderVersion reports whether the last version that the client of save knew precedes head, and the two clients are not both blind writers.
func (d *document) knewOlderVersion(save, head *Save) bool {
	known, saver := d.history.Saves[save.Known], d.history.Sessions[save.Session]
	if known == nil || saver == nil || known == head || !d.includes(head.ID, known.ID) || d.includes(save.ID, head.ID) {
		return false
	}
	return d.followsLoad(save) || d.followsLoad(head)
}

// mayHaveLostProof reports whether the office of save lost a machine or its lease between the open and the commit, or the
// user's last temporary file in the directory was still there at the open. A read beside it may be a step of that save.
func (d *document) mayHaveLostProof(save *Save) bool {
	session := d.history.Sessions[save.Session]
	if session == nil {
		return false
	}
	last := &Save{}
	for _, other := range d.savesByUser[officeUser{session.Office, session.User}] {
		if !other.IsInPlace && last.Start < other.Start && other.Start < session.Open.End && path.Dir(other.Document) == path.Dir(d.name) &&
			d.history.Sessions[other.Session].Machine == session.Machine {
			last = other
		}
	}
	hasLostMachine, hasLostLease := d.findLosses(save)
	return last.Error != "" || hasLostMachine || hasLostLease || d.hasFault(session.Office, session.Open.Start, save.End, FaultFailover)
}

// followsOutage reports whether the office of save had a fault since the user's previous save.
// A read-only read then does not count, because a preview pane reads in the same way.
func (d *document) followsOutage(save *Save) bool {
	session, since := d.history.Sessions[save.Session], Time(0)
	for _, earlier := range d.saves {
		if d.isSavedBy(earlier, session.Client) && earlier.IsAcknowledged && earlier.End <= session.Open.Start {
			since = earlier.Start
		}
	}
	return d.hasOutage(session.Office, 0, since, cmp.Or(save.End, never))
}
