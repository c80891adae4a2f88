package main

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"
)

var rules = map[string]func(*checker, *verdict){
	"P1-durable":       (*checker).checkDurability,
	"P2-expiry":        (*checker).checkExpiry,
	"P2-fence":         (*checker).checkFences,
	"P2-create":        (*checker).checkExclusiveCreates,
	"P2-P4-exclusion":  (*checker).checkExclusion,
	"P3-write-open":    (*checker).checkWriteOpens,
	"P3-stale-label":   (*checker).checkStaleLabels,
	"P3-version-label": (*checker).checkVersionLabels,
	"P4-idle-lease":    (*checker).checkIdleLeases,
	"P5-copy":          (*checker).checkConflictCopies,
	"conflict-cause":   (*checker).checkConflictCauses,
	"visibility":       (*checker).checkVisibility,
	"failed-save":      (*checker).checkFailedSaves,
	"file-set":         func(c *checker, v *verdict) { setChecker{&c.history}.checkFileSets(v) },
	"file-set-open":    func(c *checker, v *verdict) { setChecker{&c.history}.checkSetOpens(v) },
	"model-log":        func(c *checker, v *verdict) { segmentChecker{&c.history}.checkModelLogs(v) },
	"unflushed-write":  func(c *checker, v *verdict) { segmentChecker{&c.history}.checkUnflushedWrites(v) },
	"leases-ahead":     (*checker).checkLeasesAhead,
	"user-block":       func(c *checker, v *verdict) { commandChecker{&c.history}.checkBlocks(v) },
	"revert":           func(c *checker, v *verdict) { commandChecker{&c.history}.checkReverts(v) },
	"quota":            func(c *checker, v *verdict) { commandChecker{&c.history}.checkQuotas(v) },
	"final-call":       (*checker).checkFinalCalls,
	"mode":             (*checker).checkModes,
	"permissions":      (*checker).checkPermissions,
	"database":         (*checker).checkDatabases,
	"database-access":  (*checker).checkDatabaseAccess,
	"database-read":    (*checker).checkDatabaseReads,
	"coverage":         (*checker).checkCoverage,
	"integrity":        (*checker).checkIntegrity,
	"presence":         (*checker).checkPresence,
	"namespace":        (*checker).checkNamespace,
	"convergence":      (*checker).checkConvergence,
	"save-progress":    (*checker).checkSaveProgress,
	"refusal":          (*checker).checkRefusals,
	"offline-marker":   (*checker).checkOfflineMarker,
}

// getVisibleContents returns the whole files of the final tree and their ancestors. A backup or temporary file does not count.
func (c *checker) getVisibleContents() map[string]bool {
	contents := map[string]bool{}
	for _, entry := range c.getSuccesses(kindEntry) {
		if !entry.Torn && (entry.Path == c.writes[entry.Content].Path || isConflictCopy(entry.Path) || getPoolID(entry.Path) != "") {
			c.addAncestors(contents, entry.Content)
		}
	}
	return contents
}

// checkDurability requires each acknowledged save and directory to be, or to be an ancestor of, a file in the tree or a
// readable listed copy. The history does not count.
func (c *checker) checkDurability(v *verdict) {
	kept := c.getVisibleContents()
	for _, conflict := range c.getSuccesses(kindConflict) {
		if conflict.Listed && !conflict.Torn && conflict.Path == c.writes[conflict.Content].Path {
			c.addAncestors(kept, conflict.Content)
		}
	}
	// A save that stops between its renames leaves the previous version under the name of its backup.
	for _, entry := range c.getSuccesses(kindEntry) {
		document := c.writes[entry.Content].Path
		if !entry.Torn && path.Dir(entry.Path) == path.Dir(document) && c.findInterruptedSave(event{Path: document, Start: entry.Start, End: entry.End}).Parent == entry.Content {
			c.addAncestors(kept, entry.Content)
		}
	}
	removals := c.getRemovals()
	for _, e := range c.getEvents(kindOpen, kindRead, kindProbe) {
		if e.Error == "ENOENT" && path.Ext(e.Path) == styleWord {
			c.addAncestors(kept, c.findInterruptedSave(e).Parent) // The application itself deleted that version.
		}
	}
	for _, e := range c.getSuccesses(kindSave, kindMkdir) {
		// A removal in another office takes only the saves that can have reached the hub. A save after a removal is
		// discarded only if one process made both, which is the office's mount client.
		cut, isExpired := c.faults.findExpiringCut(e)
		isRemoved := slices.ContainsFunc(removals[getPoolID(e.Path)], func(removal event) bool {
			if removal.Kind == kindUnlink { // The client was killed, so the call has no recorded end.
				removal.End += c.regrantWait
			}
			if removal.Office == e.Office {
				return removal.End >= e.Start || removal.Transport == transportMount && e.Transport == transportMount
			}
			return removal.End > e.Start && (!isExpired || removal.End > cut.End-clockTolerance)
		})
		v.require(kept[e.Content] || isRemoved, "an acknowledged change is in no file and no conflict copy", e)
	}
}

// getRemovals returns the removals that can have taken effect, by pool ID. That of a killed client is its unlink event.
func (c *checker) getRemovals() map[string][]event {
	bySession, removals := map[string]event{}, map[string][]event{}
	for _, e := range c.getEvents(kindUnlink, kindRemove) {
		bySession[e.Session] = e
	}
	for _, e := range bySession {
		if !slices.Contains([]string{"EACCES", "EROFS", "ENOENT", "ENOTEMPTY"}, e.Error) {
			removals[e.Content] = append(removals[e.Content], e)
		}
	}
	return removals
}

// findInterruptedSave returns an unacknowledged save that can have left the document missing for
// observation. A committed save that started after it, and long enough before observation, rules that out.
func (c *checker) findInterruptedSave(observation event) (latest event) {
	deadline := observation.Start - clockTolerance
	if observation.Kind == kindRead {
		deadline -= labelDelay
	}
	for _, outage := range c.faults.getOutages(observation.Office, disconnections...) {
		if outage.overlaps(observation.Start, observation.End) {
			deadline = min(deadline, outage.Start-labelDelay)
		}
	}
	repair := c.writes[c.getHead(observation.Path, deadline).Content]
	for _, write := range c.writesByPath[observation.Path] {
		if c.mayHaveStoppedInGap(write) && write.Start >= max(repair.Start, latest.Start) && write.Start < observation.End {
			latest = write
		}
	}
	return latest
}

// mayHaveStoppedInGap reports whether save has failed after a removal of its document that was not refused.
// A client that was killed has recorded no result.
func (c *checker) mayHaveStoppedInGap(save event) bool {
	return !save.isAcknowledged() && save.Parent != "" && slices.Contains(stylesWithGap, path.Ext(save.Path)) &&
		(save.Kind == kindWrite || slices.ContainsFunc(c.vacates[save.Session], func(removal event) bool {
			return removal.Path == save.Path && removal.Content == save.Parent && !slices.Contains(refusalErrors, removal.Error)
		}))
}

// isReopen reports whether open continues an edit session of the same user.
func (c *checker) isReopen(open event) bool {
	return slices.ContainsFunc(slices.Concat(c.holds[open.Path], c.writesByPath[open.Path]), func(e event) bool {
		return e.Office == open.Office && e.User == open.User && e.Start < open.Start && open.Start < c.getReopenDeadline(e)
	})
}

// isBranchReopen reports whether open is no grant, but continues an edit session that has lost its lease.
// In a connected office, it must directly follow a save of the same application.
func (c *checker) isBranchReopen(open event) bool {
	session := event{Office: open.Office, Start: c.getSessionStart(open), End: open.End}
	followsSave := slices.ContainsFunc(c.writesByPath[open.Path], func(save event) bool { return save.Session == open.Session && save.Start < open.Start })
	return (open.Label.Branch || !open.Label.Known) && c.isReopen(open) && c.faults.mayHaveLostLease(session) &&
		(followsSave || c.faults.hasFault(open.Office, open.Start, open.End, disconnections...))
}

// mayHaveLostHandle reports whether the handle or the save of e can have been open when its filer failed.
func (c *checker) mayHaveLostHandle(e event) bool {
	isFinished := e.isAcknowledged() || e.Kind == kindOpen && e.Detail == kindClose
	return slices.ContainsFunc(c.byKind[kindFault], func(fault event) bool {
		hasFailed := (c.isAborted[e.Session] || !isFinished) && fault.overlaps(e.Start-recoveryTime, e.End+reopenWindow)
		// A resumed primary answers the close of an unchanged file before it learns of the takeover.
		isClosedAfterPause := strings.HasPrefix(fault.Target, "pause") && e.overlaps(fault.Start, fault.Start+clockTolerance) && e.End < fault.End
		return fault.Detail == faultFiler && fault.Office == e.Office && (hasFailed || isClosedAfterPause || (fault.Start-e.End).Abs() < syncDelay)
	})
}

// getReopenDeadline returns when the edit session of e ends. A file whose handle died with its filer counts as open
// for one term after each failover, or until its user has opened it again.
func (c *checker) getReopenDeadline(e event) time.Duration {
	deadline := e.End + reopenWindow
	if !c.mayHaveLostHandle(e) {
		return deadline
	}
	for _, fault := range c.byKind[kindFault] {
		if fault.Detail == faultFiler && fault.Office == e.Office && fault.overlaps(e.Start-recoveryTime, deadline) {
			deadline = max(fault.End, e.End) + c.term + reopenWindow
		}
	}
	for _, hold := range c.holds[e.Path] {
		if hold.Office == e.Office && hold.User == e.User && hold.Start > e.End {
			return max(min(deadline, hold.Start+1), e.End+reopenWindow)
		}
	}
	return deadline
}

// isProvisional reports whether open gets a file that its office has created during the same outage. Such a file has no lease.
func (c *checker) isProvisional(open event) bool {
	return slices.ContainsFunc(c.writesByPath[open.Path], func(creation event) bool {
		isRefused := creation.Error == "EEXIST" || slices.Contains(refusalErrors, creation.Error)
		return creation.Parent == "" && creation.Office == open.Office && creation.Start <= open.End &&
			(open.Content == "" && !isRefused || c.isDerived(open.Content, creation.Content)) && !c.isCommittedBefore(creation, open.Start) &&
			slices.ContainsFunc(c.faults.getOutages(open.Office, faultCut, faultLink, faultHub), func(outage event) bool {
				return outage.overlaps(creation.Start, creation.End) && outage.overlaps(open.Start, open.End)
			})
	})
}

func (c *checker) checkExpiry(v *verdict) {
	for _, open := range c.byKind[kindOpen] {
		if cut, isExpired := c.faults.findExpiringCut(open); isExpired {
			v.require(open.Error != "" || c.isProvisional(open) || c.isReopen(open), "a write-open succeeded after the office's leases had expired", open, cut)
		}
	}
}

func (c *checker) checkFences(v *verdict) {
	for _, versions := range c.versions {
		for index, version := range versions[1:] {
			previous := versions[index]
			v.require(version.Fence > previous.Fence || version.Fence == previous.Fence && version.Office == previous.Office,
				"the hub accepted a commit with a stale fencing number", previous, version)
		}
	}
}

// checkExclusiveCreates allows a second O_EXCL create of a name only if one of the two can have been provisional.
func (c *checker) checkExclusiveCreates(v *verdict) {
	winners := map[string]event{}
	for _, save := range c.getSuccesses(kindSave) {
		if path.Dir(save.Path) == claimDirectory && !c.faults.hasFault(save.Office, save.Start, save.End, disconnections...) && !c.faults.mayHaveLostLease(save) {
			winner, isTaken := winners[save.Path]
			v.require(!isTaken, "two exclusive creates of one name succeeded", winner, save)
			winners[save.Path] = save
		}
	}
}

// checkExclusion allows a grant of a file that another office has open only after an outage of that office that is as
// long as the regrant wait. After a filer's failure, the lock lasts for one term, or until the office reopens the file.
func (c *checker) checkExclusion(v *verdict) {
	for _, open := range c.byKind[kindOpen] {
		latestHolds := map[string]event{}
		for _, hold := range c.holds[open.Path] {
			if hold.Office != open.Office && hold.Start < open.End {
				latestHolds[hold.Office] = hold
			}
		}
		for _, hold := range latestHolds {
			if hold.End < open.End+clockTolerance || c.isReopenedAfterFailover(hold, open.End) {
				continue
			}
			isHandleLost, faultTypes := c.mayHaveLostHandle(hold), []string{faultCut, faultLink, faultHub}
			if isHandleLost || c.isBranchReopen(hold) {
				faultTypes = disconnections
			}
			isExpired := slices.ContainsFunc(c.faults.getOutages(hold.Office, faultTypes...), func(outage event) bool {
				expiry := outage.Start + c.regrantWait - renewalAge
				if isHandleLost && c.faults.hasFault(hold.Office, outage.Start, min(outage.End, open.End), faultFiler) {
					expiry = outage.Start + c.term - renewalAge
					outage.End = max(outage.End, expiry)
				}
				return expiry <= min(outage.End, open.End) && outage.End >= c.getSessionStart(hold)
			})
			v.require(open.Error != "" || isExpired || c.isBranchReopen(open) || c.isProvisional(open) || c.isProvisional(hold),
				"two offices had a file open for writing before a lease could expire", hold, open)
		}
	}
}

// isReopenedAfterFailover reports whether the handle of hold can have died with its filer, and its session has opened and
// closed a second one by deadline.
func (c *checker) isReopenedAfterFailover(hold event, deadline time.Duration) bool {
	return path.Ext(hold.Path) == styleTruncate && slices.ContainsFunc(c.writesByPath[hold.Path], func(write event) bool {
		return write.Session == hold.Session && write.End < deadline && c.faults.hasFault(hold.Office, hold.Start, write.End, faultFiler)
	})
}

// getSessionStart returns the start of the first handle of the edit session to which e belongs, across all its reopens.
func (c *checker) getSessionStart(e event) time.Duration {
	for _, hold := range slices.Backward(c.holds[e.Path]) {
		if hold.Start < e.Start && hold.Office == e.Office && hold.User == e.User && (hold.Session == e.Session || e.Start < c.getReopenDeadline(hold)) {
			e = hold
		}
	}
	return e.Start
}

func (c *checker) checkWriteOpens(v *verdict) {
	for _, open := range c.getSuccesses(kindOpen) {
		head := c.getHead(open.Path, open.Start-clockTolerance)
		if open.Content != "" && head.Content != "" {
			v.require(c.isAtLeast(open.Content, head) || c.isBranchReopen(open) || c.isProvisional(open),
				"a write-open missed an earlier commit", open, head)
		}
	}
}

func (c *checker) checkStaleLabels(v *verdict) {
	for _, read := range c.getSuccesses(kindRead) {
		head := c.getHead(read.Path, read.Start-labelDelay)
		if read.Label.Known && !read.Torn && head.Content != "" && !c.isAtLeast(read.Content, head) {
			// The SMB stream describes the path and not the handle, so it can be that of a later version.
			// An editor without a handle can have replaced head with an uncommitted save that does not derive from it.
			isLaterLabel := (read.Transport == transportSMB || read.Label.Uncommitted && path.Ext(read.Path) == styleNoHandle) &&
				read.Label.Version >= head.Label.Version
			v.require(read.Label.Stale || read.Label.Branch || isLaterLabel, "an outdated version was not labeled stale", read, head)
		}
	}
}

func (c *checker) checkVersionLabels(v *verdict) {
	for _, e := range c.getSuccesses(kindOpen, kindRead) {
		if !e.Label.Known || e.Label.Uncommitted || e.Label.Branch || e.Torn || (e.Kind == kindRead && e.Transport == transportSMB) {
			continue
		}
		v.require(slices.ContainsFunc(c.versions[e.Path], func(version event) bool {
			return version.Label.Version == e.Label.Version && version.Size == e.Size
		}), "the label names a version with other bytes", e)
	}
}

// checkIdleLeases uses a write-open that succeeded during a cut as proof that its office held the lease.
func (c *checker) checkIdleLeases(v *verdict) {
	for _, cut := range c.byKind[kindFault] {
		if cut.Detail != faultCut || c.faults.hasFault(cut.Office, cut.Start-renewalAge, cut.Start-1, disconnections...) {
			continue
		}
		proofs := map[string]event{}
		for _, open := range c.byKind[kindOpen] {
			if open.Start < cut.Start+clockTolerance || open.End > min(cut.End-clockTolerance, cut.Start+c.regrantWait-renewalAge) {
				continue
			}
			if proof, isHeld := proofs[open.Path]; isHeld && open.Office != cut.Office {
				v.require(open.Error != "" || c.isBranchReopen(open), "a cut-off office's lease was granted before the regrant wait had passed", cut, proof, open)
			} else if open.Office == cut.Office && open.Error == "" && open.Label.Known && !open.Label.Branch {
				proofs[open.Path] = open
			}
		}
	}
}

func (c *checker) checkConflictCopies(v *verdict) {
	copied := map[string]bool{}
	for _, conflict := range c.byKind[kindConflict] {
		if !conflict.Torn {
			c.addAncestors(copied, conflict.Content)
		}
		if write := c.writes[conflict.Content]; write.isAcknowledged() || conflict.Error != "" && len(c.versions[conflict.Path]) > 0 {
			v.require(conflict.Error == "" && (!conflict.Torn || conflict.Detail == causeRecovery), "a conflict copy is unreadable or torn", conflict)
		}
		suffix := " (conflict, " + conflict.Office + ", "
		if isJournal(conflict.Path) && conflict.Listed { // It has the suffix of its database's copy.
			suffix = " (conflict, "
		} else if !conflict.InSet && !isJournal(conflict.Path) { // The members of a copy have one suffix, whoever saved each.
			suffix += conflict.User
		}
		v.require(strings.Contains(conflict.Target, suffix), "a conflict copy's name lacks its office or user", conflict)
	}
	for _, save := range c.getSuccesses(kindSave) {
		if cut, isExpired := c.faults.findExpiringCut(save); isExpired && save.Parent != "" && isDocument(save.Path) {
			v.require(copied[save.Content], "a save under an expired lease is in no conflict copy", save, cut)
		}
	}
}

// hasTemporaryBeside reports whether save creates a temporary file as the user of e, in the directory of e.
func hasTemporaryBeside(save, e event) bool {
	return isSameUser(save, e) && isDocument(save.Path) &&
		path.Dir(save.Path) == path.Dir(e.Path) && !isSavedInPlace(save.Path)
}

// mayBeMidSave reports whether a user who has closed the file of open wrote a temporary file beside it, which can still replace it.
func (c *checker) mayBeMidSave(open event) bool {
	return slices.ContainsFunc(c.holds[open.Path], func(hold event) bool {
		return hold.Office != open.Office && hold.overlaps(open.Start-midSaveTimeout, open.End) && slices.ContainsFunc(c.byKind[kindSave], func(save event) bool {
			// These styles fail in a rename to their own document, and a session that fails removes its owner files.
			isLeftOver := save.Error != "" && save.Path != open.Path && path.Ext(save.Path) != styleNoHandle && path.Ext(save.Path) != styleLibreOffice
			return save.overlaps(hold.Start, hold.End+reopenWindow) && (save.End > open.Start || isLeftOver) && hasTemporaryBeside(save, hold)
		})
	})
}

// checkIntegrity requires whole saves of the same document. As on a local disk, a reader can see a write in place
// that is in progress in the same office.
func (c *checker) checkIntegrity(v *verdict) {
	for _, e := range c.getSuccesses(kindOpen, kindRead, kindEntry) {
		writes := c.writesByPath[e.Path]
		if !isDocument(e.Path) || len(writes) == 0 || (e.Content == "" && !e.Torn) {
			continue
		}
		if !e.Torn {
			v.require(c.writes[e.Content].Path == e.Path, "a document has content that no client saved in it", e)
			continue
		}
		isConcurrent := e.Kind == kindRead && slices.ContainsFunc(writes, func(write event) bool {
			isInPlace := write.Parent == "" || isSavedInPlace(e.Path)
			// A resumed filer still has the handle of a client that has lost its connection. The new primary must not serve that write.
			isResumed := slices.Contains(disconnectionErrors, write.Error) && slices.ContainsFunc(c.byKind[kindFault], func(fault event) bool {
				return fault.Office == write.Office && strings.HasPrefix(fault.Target, "pause") && fault.overlaps(write.Start, write.End) &&
					e.overlaps(max(write.Start, fault.End-recoveryTime), fault.End+clockTolerance)
			})
			for _, hold := range c.holds[e.Path] { // The file returns to its last version at its last close.
				if hold.Session == write.Session && write.Error == "ENOSPC" {
					write.End = max(write.End, hold.End)
				}
			}
			return isInPlace && write.Office == e.Office && (isResumed || write.overlaps(e.Start-clockTolerance, e.End+clockTolerance))
		})
		headDeadline := e.Start - clockTolerance
		if e.Kind == kindRead {
			headDeadline = e.Start - labelDelay
		}
		isUnwritten := e.Size == 0 && slices.ContainsFunc(writes, func(creation event) bool { // Its open has succeeded, and its write has failed.
			return creation.Parent == "" && !creation.isAcknowledged() && creation.Error != "EEXIST" && creation.Start < e.End &&
				c.writes[c.getHead(e.Path, headDeadline).Content].Start <= creation.Start
		})
		v.require(isConcurrent || isUnwritten, "a document is torn", e)
	}
}

func (c *checker) checkPresence(v *verdict) {
	for _, e := range c.getEvents(kindOpen, kindRead, kindProbe) {
		if e.Error != "ENOENT" {
			continue
		}
		hasGap := slices.Contains(stylesWithGap, path.Ext(e.Path))
		isConcurrent := hasGap && slices.ContainsFunc(c.writesByPath[e.Path], func(write event) bool {
			return write.Office == e.Office && write.Parent != "" && write.overlaps(e.Start-clockTolerance, e.End+clockTolerance)
		})
		isOwnSave := slices.ContainsFunc(c.getUnfinishedSaves(e), func(save event) bool { return hasTemporaryBeside(save, e) })
		v.require(isConcurrent || isOwnSave || c.findInterruptedSave(e).Content != "", "a document is missing", e)
	}
}

// getUnfinishedSaves returns the saves of the path of e that a filer's failure can have stopped between their renames,
// and that their applications may still finish.
func (c *checker) getUnfinishedSaves(e event) []event {
	return slices.DeleteFunc(slices.Clone(c.writesByPath[e.Path]), func(save event) bool {
		return !c.mayHaveStoppedInGap(save) || save.Start > e.End ||
			!slices.ContainsFunc(c.faults.getOutages(save.Office, faultFiler), func(outage event) bool {
				return outage.overlaps(save.Start, save.End+reopenWindow) && e.Start < outage.End+c.term
			})
	})
}

// checkNamespace requires that no acknowledged move or removal is undone, unless its lease can have expired.
// Work that arrives for a removed directory restores it, and so does work under the former name of one that was renamed in an outage.
func (c *checker) checkNamespace(v *verdict) {
	entries := map[string][]event{}
	for _, entry := range c.getSuccesses(kindEntry) {
		if !isConflictCopy(path.Base(entry.Path)) {
			entries[getPoolID(entry.Path)] = append(entries[getPoolID(entry.Path)], entry)
		}
	}
	changes := c.getSuccesses(kindRename, kindRemove)
	isExempt := map[string]bool{}
	for _, change := range changes {
		isExempt[change.Content] = isExempt[change.Content] || c.writes[change.Content].Content != "" && c.faults.mayHaveExpired(change)
	}
	additions := c.getEvents(kindSave, kindMkdir, kindRename)
	for _, change := range changes {
		usedName := change.Content
		if change.Kind == kindRename {
			usedName = path.Base(change.Path)
		}
		mayBeRestored := change.Kind == kindRemove || c.faults.hasFault(change.Office, change.Start, change.End, faultCut, faultLink, faultHub)
		isRestored := mayBeRestored && slices.ContainsFunc(additions, func(e event) bool {
			return e.Error == "" && e.Office != change.Office && strings.Contains(path.Dir(cmp.Or(e.Target, e.Path)), usedName) &&
				c.faults.mayBeConcurrent(e, change) && (e.End > change.Start || c.faults.hasFault(e.Office, e.Start, change.End, disconnections...) ||
				c.faults.hasFault(change.Office, change.Start, change.End, disconnections...))
		})
		// SMB deletes a file at its last close, and reports a failure only to that client.
		isDeferred := change.Kind == kindRemove && change.Transport == transportSMB && slices.ContainsFunc(c.byKind[kindRemove], func(e event) bool {
			return e.Error != "" && e.Path == change.Path && e.Office == change.Office && e.Transport == transportSMB && e.overlaps(change.End, change.End)
		})
		// Samba forgets a pending deletion when a handle that was already open renames the file, on any file system.
		isDeferred = isDeferred || change.Kind == kindRemove && change.Transport == transportSMB && slices.ContainsFunc(changes, func(e event) bool {
			return e.Kind == kindRename && e.Path == change.Path && e.Office == change.Office && e.Transport == transportSMB && e.overlaps(change.Start, change.End)
		})
		if remaining := entries[change.Content]; !isExempt[change.Content] && !isRestored && !isDeferred {
			v.require(!slices.ContainsFunc(remaining, func(entry event) bool {
				return change.Kind == kindRemove || path.Base(entry.Path) == path.Base(change.Path) || entry.Path != remaining[0].Path
			}), "a moved or removed entry is back, or exists twice", append([]event{change}, remaining...)...)
		}
	}
}

// checkConvergence requires a survey of each office, equal and readable final trees, and successful probes.
func (c *checker) checkConvergence(v *verdict) {
	offices := map[string]bool{}
	for _, e := range c.getEvents(kindSave, kindEntry) {
		offices[e.Office] = true
	}
	entries := map[string][]event{}
	for _, entry := range c.byKind[kindEntry] {
		entries[entry.Path] = append(entries[entry.Path], entry)
	}
	v.require(len(entries) > 0 && len(c.versions) > 0, "the record lacks the survey of a tree or of the hub")
	for _, views := range entries {
		v.require(len(views) == len(offices) && !slices.ContainsFunc(views, func(view event) bool {
			return view.Error != "" || view.Content != views[0].Content || view.Size != views[0].Size || view.Torn != views[0].Torn || view.Mode != views[0].Mode
		}), "the offices disagree on an entry, or cannot read it", views...)
	}
	for _, probe := range c.byKind[kindProbe] {
		v.require(probe.Error == "" || probe.Error == "ENOENT", "a probe failed after all faults had ended", probe)
	}
}

// checkSaveProgress requires that an open file keeps saving whatever happens outside its office. checkQuotas judges ENOSPC.
func (c *checker) checkSaveProgress(v *verdict) {
	for _, save := range c.byKind[kindSave] {
		if save.Parent != "" && path.Ext(save.Path) != styleNoHandle && !c.faults.hasFault(save.Office, c.getSessionStart(save), save.End, faultFiler) {
			v.require(save.Error == "" || save.Error == "ENOSPC" || hasShareModeConflict(save, c.byKind[kindRead]) ||
				c.isOutdatedSecondOpen(save) || c.hasStalledWhileClosed(save),
				"the save of an open file failed on a healthy pair", save)
		}
	}
}

// hasStalledWhileClosed reports whether save has closed its document, and another office got it more than 1 s later, before the rename.
func (c *checker) hasStalledWhileClosed(save event) bool {
	return path.Ext(save.Path) == styleLibreOffice && isRefusal(save.Error) && slices.ContainsFunc(c.leases[save.Path], func(lease event) bool {
		return lease.Office != save.Office && save.Start+time.Second < lease.Start && lease.Start < save.End
	})
}

// isOutdatedSecondOpen reports whether save was refused a second handle on its branch after the link had returned. P3 forbids that
// write-open once another office has had the file.
func (c *checker) isOutdatedSecondOpen(save event) bool {
	session := event{Office: save.Office, Start: c.getSessionStart(save), End: save.End}
	isContested := slices.ContainsFunc(slices.Concat(c.holds[save.Path], c.versions[save.Path]), func(e event) bool {
		return e.Office != save.Office && e.overlaps(session.Start, session.End)
	})
	isRefused := save.Error == "EACCES" || save.Error == "EROFS" && c.mayBeWriteProtected(save)
	return path.Ext(save.Path) == styleTruncate && isRefused && isContested && c.faults.mayHaveLostLease(session) &&
		!slices.ContainsFunc(c.byKind[kindFault], func(cut event) bool {
			return cut.Detail == faultCut && cut.Office == save.Office && cut.Start < save.Start && save.End < cut.End-clockTolerance
		})
}

// hasShareModeConflict reports whether Samba can have refused e because of one of others. On any SMB server, a rename
// or deletion excludes a reader who does not share delete access, and a rename fails while a stream of the file is open.
func hasShareModeConflict(e event, others []event) bool {
	return (e.Error == "EACCES" || e.Error == "DELETE_PENDING" || e.Error == "EPERM" && e.Kind == kindSave) && e.Transport == transportSMB && slices.ContainsFunc(others, func(other event) bool {
		return other.Path == e.Path && other.Office == e.Office && other.Transport == transportSMB && other.overlaps(e.Start, e.End)
	})
}

const (
	statusConnectionAborted = "NTSTATUS 0xc0000241"
	statusNotSupported      = "NTSTATUS 0xc00000bb"
	statusNetworkBusy       = "NTSTATUS 0xc00000bf"
)

// disconnectionErrors are the errors of a filer that has stopped serving. The local cluster adds ENOTDIR.
var disconnectionErrors = []string{"ENOTCONN", "ECONNABORTED", "ENOTDIR", statusConnectionAborted}

// checkRefusals requires a documented cause for each failed open, and for each failed save of an editor without a handle.
func (c *checker) checkRefusals(v *verdict) {
	for _, e := range c.getEvents(kindConnect, kindOpen, kindRead, kindSave) {
		needsLease := e.Kind == kindOpen || e.Kind == kindSave
		if e.Error == "" || e.Error == "ENOENT" || e.Kind == kindSave && (path.Ext(e.Path) != styleNoHandle || e.Parent == "") {
			continue
		}
		isCutOff := c.faults.hasFault(e.Office, e.Start, e.End+clockTolerance, disconnections...)
		var hasCause bool
		switch {
		case slices.Contains(disconnectionErrors, e.Error): // A client notices a power loss only after its keep-alive interval.
			hasCause = c.faults.hasFault(e.Office, c.getConnectionStart(e), e.End, faultFiler)
		case e.Error == "EROFS" && needsLease:
			hasCause = c.mayBeWriteProtected(e)
		case e.Kind == kindConnect:
			hasCause = c.faults.hasFault(e.Office, e.Start, e.End, faultFiler)
		case e.Error == "ENOSPC":
			hasCause = e.Kind == kindSave
		case e.Error == "EIO":
			hasCause = c.followsDiscardedSave(e)
		case e.Error == "EHOSTUNREACH", e.Error == "ETIMEDOUT" && e.Kind == kindSave:
			hasCause = isCutOff || c.faults.hasFault("", e.Start, e.End+clockTolerance, faultStore)
		case e.Error == "EACCES" && needsLease:
			hasCause = isCutOff || c.mayBeLocked(e) || c.mayBeMidSave(e)
		case e.Error == statusNetworkBusy && e.Kind == kindSave:
			hasCause = isCutOff || c.mayBeLocked(e) || c.isUploading(e)
		default:
			hasCause = hasShareModeConflict(e, c.writesByPath[e.Path])
		}
		v.require(hasCause || e.Kind == kindSave && hasShareModeConflict(e, c.byKind[kindRead]), "a call failed without a documented cause", e)
	}
}

// getConnectionStart also covers an editor without a handle, which keeps its SMB connection from its read until its last save.
func (c *checker) getConnectionStart(e event) time.Duration {
	if e.Transport == transportSMB && e.Session != "" {
		return min(c.getSessionStart(e), c.sessionStarts[e.Session])
	}
	return c.getSessionStart(e)
}

// isUploading reports whether another office had an uncommitted save of the file of e during e.
func (c *checker) isUploading(e event) bool {
	return slices.ContainsFunc(c.versions[e.Path], func(version event) bool { return version.Office != e.Office && version.overlaps(e.Start, e.End) })
}

// followsDiscardedSave reports whether e belongs to its user's first write-open after a save in place that a filer's failure interrupted.
func (c *checker) followsDiscardedSave(e event) bool {
	isWriteOpen := slices.ContainsFunc(c.opensByPath[e.Path], func(open event) bool { return open.Session == e.Session })
	return isWriteOpen && isSavedInPlace(e.Path) && slices.ContainsFunc(c.writesByPath[e.Path], func(save event) bool {
		isInterrupted := !save.isAcknowledged() && c.faults.hasFault(save.Office, c.getSessionStart(save), e.Start, faultFiler)
		return isSameUser(save, e) && isInterrupted && save.Start < e.Start && !slices.ContainsFunc(c.opensByPath[e.Path], func(open event) bool {
			return isSameUser(open, e) && open.Start > save.End && open.End < e.Start && open.Content != ""
		})
	})
}

// mayBeWriteProtected reports whether an outage can explain EROFS for open. A connected holder that can commit causes EACCES instead.
func (c *checker) mayBeWriteProtected(open event) bool {
	return c.faults.hasFault(open.Office, open.Start, open.End+clockTolerance, disconnections...) || c.mayHaveUnreachableHolder(open) ||
		c.faults.hasFault("", open.Start, open.End, faultStore) && c.mayBeLocked(open)
}

// listOtherUses returns the other handles, saves and write-opens of the file of open that began before it ended.
func (c *checker) listOtherUses(open event) []event {
	return slices.DeleteFunc(slices.Concat(c.holds[open.Path], c.writesByPath[open.Path], c.opensByPath[open.Path]), func(e event) bool {
		return e.Start > open.End || e == open
	})
}

// mayBeLocked reports whether another session can have had the file of open in use, or its lease while unreachable.
func (c *checker) mayBeLocked(open event) bool {
	return c.mayHaveUnreachableHolder(open) || slices.ContainsFunc(c.listOtherUses(open), func(e event) bool {
		isInUse := e.overlaps(open.Start-reopenWindow, open.End) && (e.Kind != kindOpen || !isRefusal(e.Error)) &&
			(e.Office != open.Office || c.mayExcludeOtherUser(e, open))
		// After a failover, a file that was open over SMB refuses other users until its user has reopened it.
		isRecovered := e.Kind == kindOpen && e.Error == "" && e.Transport == transportSMB && e.Office == open.Office && e.User != open.User &&
			e.Detail != "" && c.mayHaveLostHandle(e) && open.Start < c.getReopenDeadline(e)
		// An open whose reply was lost can have succeeded.
		isUnanswered := e.Kind == kindOpen && slices.Contains(disconnectionErrors, e.Error) && e.Transport == transportSMB && e.Office == open.Office &&
			e.User != open.User && open.Start < c.getReopenDeadline(e)
		return isInUse || isRecovered || isUnanswered
	})
}

// mayHaveUnreachableHolder reports whether an unreachable office can have had the lease on the file of open.
// An office has no lease if another one was granted the file after its last use.
func (c *checker) mayHaveUnreachableHolder(open event) bool {
	var lastGrant event
	for _, e := range c.opensByPath[open.Path] {
		if e.Error == "" && e.End < open.Start && e.Label.Known && !e.Label.Branch {
			lastGrant = e
		}
	}
	return slices.ContainsFunc(c.listOtherUses(open), func(e event) bool {
		// The hub's log also has the grants to an open that has timed out, and to the commit of a save whose lease was revoked.
		return c.faults.isUnreachable(e.Office, open) && (e.End >= lastGrant.Start || c.holdsLease(e.Office, open))
	}) || slices.ContainsFunc(c.leases[path.Dir(open.Path)], func(lease event) bool {
		return lease.overlaps(open.Start, open.End) && c.faults.isUnreachable(lease.Office, open)
	}) || slices.ContainsFunc(c.leases[open.Path], func(lease event) bool {
		return lease.overlaps(open.Start, open.End) && c.faults.isUnreachable(lease.Office, open) && c.mayHoldLeaseAhead(lease.Office, open.Path, open.Start)
	})
}

// holdsLease reports whether the hub's log has a lease of office on the file of e during e.
func (c *checker) holdsLease(office string, e event) bool {
	return slices.ContainsFunc(c.leases[e.Path], func(lease event) bool { return lease.Office == office && lease.overlaps(e.Start, e.End) })
}

// mayExcludeOtherUser reports whether e can refuse open in the same office, through an SMB share mode or as part of a branch.
func (c *checker) mayExcludeOtherUser(e, open event) bool {
	return e.Session != open.Session && hasShareModeConflict(open, []event{e}) ||
		c.faults.mayHaveLostLease(event{Office: e.Office, Start: c.getSessionStart(e), End: e.End})
}

func (c *checker) checkOfflineMarker(v *verdict) {
	for _, lookup := range c.byKind[kindMarker] {
		if cut, isExpired := c.faults.findExpiringCut(lookup); isExpired && !c.faults.hasFault(lookup.Office, lookup.Start, lookup.End, faultFiler) {
			v.require(lookup.Error == "", "a cut-off office lacks the offline marker", lookup, cut)
		} else if !c.injectedFaults.hasFault(lookup.Office, lookup.Start, lookup.End, allFaults...) {
			v.require(lookup.Error != "", "a connected office shows the offline marker", lookup)
		}
	}
}
