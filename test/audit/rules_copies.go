package main

import (
	"math"
	"path"
	"slices"
	"time"
)

// maxComparedSize bounds the versions whose words the filer compares.
const maxComparedSize = 1 << 20

// checkConflictCauses requires a lost lease, a failed filer or another user's removal of the open file for the copy of
// a rejected save. A recovery copy may also hold a failed save. The copy of a replaced head needs a cause in the save that replaced it.
func (c *checker) checkConflictCauses(v *verdict) {
	removals := c.getRemovals()
	hasCause := func(save event) bool {
		if slices.ContainsFunc(removals[getPoolID(save.Path)], func(e event) bool {
			return e.Office == save.Office && e.Transport != save.Transport && e.Start < save.End
		}) {
			return true
		}
		save.Start = c.getSessionStart(save)
		return c.faults.mayHaveLostLease(save) || c.faults.hasFault(save.Office, save.Start, save.End+recoveryTime, faultFiler) ||
			save.Parent == "" && c.faults.hasFault(save.Office, save.Start, save.End, disconnections...)
	}
	for _, conflict := range c.getSuccesses(kindConflict) {
		save := c.writes[conflict.Content]
		if save.Path != conflict.Path {
			continue
		}
		if conflict.Detail != causeUnseenHead {
			v.require(hasCause(save) || conflict.Detail == causeRecovery && !save.isAcknowledged(), "a conflict copy has no cause", conflict, save)
			continue
		}
		successors := c.getSuccessors(save)
		v.require(slices.ContainsFunc(successors, func(next event) bool {
			return c.mayKnowOlderVersion(save, next) || c.mayUndoEdit(save, next) || c.followsLostEdit(save, next) ||
				conflict.Listed && (hasCause(next) || c.mayLackProof(next) || c.isReload(save, next) || c.mayLackRecords(next))
		}), "a replaced version was kept without a cause", append([]event{conflict}, successors...)...)
	}
}

// checkVisibility requires a file in the tree for work that a client replaced with an older version. A listed copy is
// enough only if the filer cannot know that the client's version was older.
func (c *checker) checkVisibility(v *verdict) {
	visible, hasCommittedDescendant := c.getVisibleContents(), map[string]bool{}
	for _, versions := range c.versions {
		for _, version := range versions { // Its parent need not be a version, because a later save supersedes an uncommitted one.
			c.addAncestors(hasCommittedDescendant, c.writes[version.Content].Parent)
		}
	}
	for _, conflict := range c.getSuccesses(kindConflict) {
		if replaced := c.writes[conflict.Content]; conflict.Listed && replaced.Path == conflict.Path {
			staleSaves := slices.DeleteFunc(c.getSuccessors(replaced), func(next event) bool { return c.isDerived(next.Content, replaced.Content) })
			v.require(visible[replaced.Content] || hasCommittedDescendant[replaced.Content] || slices.ContainsFunc(staleSaves, func(next event) bool { return c.mayLookCurrent(replaced, next) }),
				"work that a stale save replaced is only in a listed copy", append([]event{conflict}, staleSaves...)...)
		}
	}
}

// checkFailedSaves requires that a save whose write, fsync or close the filer refused is no version of its document.
// A client that has lost its connection has no answer, so its save can have succeeded.
func (c *checker) checkFailedSaves(v *verdict) {
	for _, save := range c.byKind[kindSave] {
		if isSavedInPlace(save.Path) && slices.Contains([]string{"EROFS", "ENOSPC", "EACCES", "EIO"}, save.Error) {
			v.require(!c.isCommitted(save), "a refused save became the head", save)
		}
	}
}

func isSavedInPlace(name string) bool {
	return path.Ext(name) == styleInPlace || path.Ext(name) == styleTruncate
}

func (c *checker) isCommitted(save event) bool { return c.isCommittedBefore(save, math.MaxInt64) }

func (c *checker) isCommittedBefore(save event, deadline time.Duration) bool {
	return slices.ContainsFunc(c.versions[save.Path], func(version event) bool { return version.Content == save.Content && version.End < deadline })
}

func (c *checker) isDerived(content, ancestor string) bool {
	ancestors := map[string]bool{}
	c.addAncestors(ancestors, content)
	return ancestors[ancestor]
}

// getSuccessors returns the saves that can have replaced save: all that ran before the next version was committed.
func (c *checker) getSuccessors(save event) []event {
	versions, deadline := c.versions[save.Path], time.Duration(math.MaxInt64)
	versions = versions[slices.IndexFunc(versions, func(e event) bool { return e.Content == save.Content })+1:]
	if index := slices.IndexFunc(versions, func(e event) bool { return e.Start > save.Start && e.Size > 0 && e.Content != save.Content }); index >= 0 {
		deadline = versions[index].End + clockTolerance
	}
	return slices.DeleteFunc(slices.Clone(c.writesByPath[save.Path]), func(e event) bool { return e == save || e.End < save.Start || e.Start > deadline })
}

// mayKnowOlderVersion reports whether the last version that the filer counts as known to the client of next can be older
// than replaced. A head that was committed during the office's outage becomes known only through a write handle.
func (c *checker) mayKnowOlderVersion(replaced, next event) bool {
	isFromOutage := path.Ext(next.Path) == styleNoHandle && slices.ContainsFunc(c.versions[replaced.Path], func(version event) bool {
		return version.Content == replaced.Content && version.Office != next.Office && c.faults.hasFault(next.Office, version.End, version.End+renewalAge, disconnections...)
	})
	// Concurrent sessions share a process on the mount, but no SMB connection.
	hasOlderOpen := next.Transport != transportSMB && slices.ContainsFunc(c.byKind[kindRead], func(read event) bool {
		return read.Path == next.Path && isSameUser(read, next) && read.Error == "" && c.writes[read.Content].Start < replaced.Start &&
			read.overlaps(c.sessionStarts[next.Session], next.Start)
	})
	return !c.isDerived(next.Content, replaced.Content) || isFromOutage || hasOlderOpen || c.mayHaveLostRecord(next)
}

// mayHaveLostRecord reports whether a filer failed between the session's first read and save.
func (c *checker) mayHaveLostRecord(save event) bool {
	return c.faults.hasFault(save.Office, c.sessionStarts[save.Session], save.End, faultFiler)
}

// mayLackRecords reports whether a filer that was out of sync can have taken over in the office of save. No read is proof after that.
func (c *checker) mayLackRecords(save event) bool {
	return c.faults.hasFault(save.Office, 0, save.End, faultFiler)
}

// mayLackProof reports whether the client of save read without a write handle, or its office's lease can have moved since.
// A read is no proof either if it follows a temporary file of the same client, with which the save can have begun.
func (c *checker) mayLackProof(save event) bool {
	return path.Ext(save.Path) == styleNoHandle || slices.ContainsFunc(c.opensByPath[save.Path], func(open event) bool {
		return open.Office != save.Office && !isRefusal(open.Error) && open.overlaps(c.sessionStarts[save.Session], save.End)
	}) || slices.ContainsFunc(c.byKind[kindSave], func(other event) bool {
		if other.Error != "" {
			other.End += abandonedSaveTimeout
		}
		return other.overlaps(c.sessionStarts[save.Session], save.Start-1) && hasTemporaryBeside(other, save)
	})
}

// listEarlierUses returns the calls, before the session of next, from which its user can know another version than replaced.
func (c *checker) listEarlierUses(replaced, next event) []event {
	return slices.DeleteFunc(slices.Concat(c.opensByPath[next.Path], c.writesByPath[next.Path], c.byKind[kindRead]), func(e event) bool {
		return e.Path != next.Path || !isSameUser(e, next) || e.End >= c.sessionStarts[next.Session] || e.Content == replaced.Content || isRefusal(e.Error)
	})
}

// isReload reports whether replaced can be another client's, and the user of next can have known another version. A reload is no proof.
func (c *checker) isReload(replaced, next event) bool {
	isOtherConnection := next.Transport == transportSMB && next.Session != replaced.Session
	return (isOtherConnection || !isSameUser(replaced, next)) && len(c.listEarlierUses(replaced, next)) > 0
}

// mayUndoEdit reports whether the bytes of next are much closer to an older version that its user knew than to replaced.
// The filer compares them after a reload.
func (c *checker) mayUndoEdit(replaced, next event) bool {
	measureDistance := func(other event) int { return max(other.SharedSize-next.SharedSize, next.SharedSize-other.SharedSize) }
	return max(replaced.Size, next.Size) <= maxComparedSize && slices.ContainsFunc(c.listEarlierUses(replaced, next), func(e event) bool {
		older, isKnown := c.writes[e.Content]
		return isKnown && 4*measureDistance(older) < measureDistance(replaced)
	})
}

// followsLostEdit reports whether the user of next was editing another version than replaced when the office lost the lease or the
// handle, and has committed no save in a later session since.
func (c *checker) followsLostEdit(replaced, next event) bool {
	// The filer cannot tell whether an open that its failure has interrupted had returned.
	edits := slices.Concat(c.holds[next.Path], slices.DeleteFunc(slices.Clone(c.opensByPath[next.Path]), func(open event) bool {
		return !slices.Contains(disconnectionErrors, open.Error)
	}))
	if path.Ext(next.Path) == styleNoHandle {
		edits = slices.DeleteFunc(slices.Clone(c.writesByPath[next.Path]), func(save event) bool { return !save.isAcknowledged() || c.isCommitted(save) })
	}
	return slices.ContainsFunc(edits, func(hold event) bool {
		isLost := c.mayHaveLostHandle(hold) || c.faults.mayHaveLostLease(hold)
		return isSameUser(hold, next) && hold.Start < next.Start && hold.Session != replaced.Session && isLost &&
			!slices.ContainsFunc(c.writesByPath[next.Path], func(own event) bool {
				return isSameUser(own, next) && own.Session != hold.Session && own.Start > hold.End && own.End < c.sessionStarts[next.Session] &&
					c.isCommitted(own) && !c.faults.mayHaveLostLease(own)
			})
	})
}

// mayLookCurrent reports whether the filer can lack evidence that next derives from a version older than replaced:
// it has no record, or the user read replaced in another window. The user's own version counts as older only if the
// author of replaced knew what it replaced.
func (c *checker) mayLookCurrent(replaced, next event) bool {
	return next.Parent == "" || isSameUser(c.writes[next.Parent], next) && c.isBlind(replaced) || c.mayHaveLostRecord(next) ||
		slices.ContainsFunc(c.byKind[kindRead], func(read event) bool {
			return read.Content == replaced.Content && isSameUser(read, next) && read.Start < next.End
		})
}

// isBlind reports whether save, or the first of its user's consecutive versions, replaced a version that need not count as known.
func (c *checker) isBlind(save event) bool {
	versions := c.versions[save.Path]
	index := slices.IndexFunc(versions, func(version event) bool { return version.Content == save.Content })
	for ; index > 0; index-- {
		previous := c.writes[versions[index-1].Content]
		if isUnknown := c.mayKnowOlderVersion(previous, save); isUnknown || !isSameUser(previous, save) {
			return isUnknown
		}
	}
	return true
}

func isSameUser(a, b event) bool {
	return a.Office == b.Office && a.Transport == b.Transport && a.User == b.User
}
