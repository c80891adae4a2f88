package main

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
)

// checkFinalCalls requires that no acknowledged rename or deletion within a save is undone.
func (c *checker) checkFinalCalls(v *verdict) {
	observations := map[string][]event{}
	for _, e := range c.getSuccesses(kindOpen, kindEntry) {
		observations[e.Path] = append(observations[e.Path], e)
	}
	for _, call := range c.getSuccesses(kindVacate) {
		index := slices.IndexFunc(observations[call.Path], func(e event) bool { return e.Start > call.End && e.Content == call.Content })
		if index < 0 {
			v.caseCount++
		} else {
			seen := observations[call.Path][index]
			session := event{Office: call.Office, Start: c.sessionStarts[call.Session], End: call.End} // Its branch outlasts the outage.
			v.require(c.faults.mayHaveExpired(session) || seen.Kind == kindOpen && c.isBranchReopen(seen),
				"a file is back under the name from which it was renamed or deleted", call, seen)
		}
	}
}

// checkModes requires that a file outside permissionDirectory has the mode with which it was created, whatever it has replaced.
func (c *checker) checkModes(v *verdict) {
	for _, entry := range c.getSuccesses(kindEntry) {
		if save := c.writes[entry.Content]; save.Mode != 0 && !entry.Torn && !isConflictCopy(entry.Path) {
			v.require(entry.Mode == save.Mode, "a file's mode has changed without a call", entry, save)
		}
	}
}

// checkPermissions requires that write-opens and the final state show the last acknowledged change of permissions or a concurrent one.
// A change whose lease can have expired may be missing only if the hub lists its rejection.
func (c *checker) checkPermissions(v *verdict) {
	changes := map[string][]event{}
	for _, change := range c.byKind[kindPermit] {
		if change.Error != "" && !isRefusal(change.Error) { // The outcome is unknown, and the call can outlive its connection.
			change.End += recoveryTime
		}
		changes[change.Path] = append(changes[change.Path], change)
	}
	for _, seen := range c.getSuccesses(kindPermissions) {
		var source event
		for _, change := range changes[seen.Path] {
			if change.Content == seen.Content && change.Start < seen.End && !slices.Contains(refusalErrors, change.Error) {
				source = change
			}
		}
		v.require(source.Content != "" || seen.Content == initialPermissions, "a file has permissions that nobody set, or that were refused", seen)
		for _, change := range changes[seen.Path] {
			if change.Error == "" && change.Start > source.End && change.End < seen.Start && !c.mayBeRejected(change) && !c.faults.mayBePending(change, seen) {
				v.require(false, "an acknowledged change of permissions is missing", change, seen, source)
				break
			}
		}
	}
}

// refusalErrors say that a call was not applied.
var refusalErrors = []string{"EACCES", "EROFS", "EHOSTUNREACH", statusNotSupported}

// isRefusal reports whether errorCode says that a file is in use, or read-only because of an outage.
func isRefusal(errorCode string) bool { return errorCode == "EACCES" || errorCode == "EROFS" }

// isSupersededRejection reports whether conflict lists a later change that the office of change has made before change could commit.
func (c *checker) isSupersededRejection(change, conflict event) bool {
	return conflict.Detail == causePermissions && slices.ContainsFunc(c.byKind[kindPermit], func(later event) bool {
		return later.Path == change.Path && later.Office == change.Office && later.Start > change.Start && later.Start < c.faults.getCommitDeadline(change) &&
			conflict.overlaps(later.Start, later.End)
	})
}

func (c *checker) mayBeRejected(change event) bool {
	return c.faults.mayHaveExpired(change) && slices.ContainsFunc(c.byKind[kindConflict], func(conflict event) bool {
		// A later save of the same office can carry the change into its copy instead, if the change is still uncommitted.
		isRejection := conflict.Detail == causePermissions && conflict.overlaps(change.Start, change.End)
		isCopied := conflict.Detail != causeUnseenHead && conflict.Detail != causePermissions && conflict.overlaps(change.Start, c.faults.getCommitDeadline(change))
		return conflict.Path == change.Path && conflict.Office == change.Office && (isRejection || isCopied || c.isSupersededRejection(change, conflict))
	})
}

// checkDatabases requires intact databases, and each acknowledged transaction in the database or in a whole copy. A transaction
// is in the database itself, and in each later transaction's snapshot, unless a lease can have expired.
func (c *checker) checkDatabases(v *verdict) {
	transactions, connectTimes := map[string]event{}, map[string]event{}
	for _, e := range c.getEvents(kindQuery, kindTransaction) {
		v.require((e.Error != errorCorrupt || c.followsFailedCommit(e)) && e.Content != inconsistentHead && e.Parent != inconsistentHead, "SQLite read a corrupt database", e)
		if e.Kind == kindQuery {
			connectTimes[e.Session] = e
		} else {
			transactions[e.Content] = e
		}
	}
	isKept, isInHead := map[string]bool{}, map[string]bool{}
	for _, database := range c.byKind[kindDatabase] {
		rows := strings.Fields(database.Rows)
		database.Rows = ""
		isChain := true
		for index, id := range rows {
			isChain = isChain && transactions[id].Content == id && (index == 0 || transactions[id].Parent == rows[index-1])
		}
		isIntact := database.Error == "" && database.Content != inconsistentHead && isChain
		isRefusedWrite := slices.ContainsFunc(c.byKind[kindConflict], func(e event) bool { // It can have half a transaction.
			return e.Target == database.Path && e.Detail == causeRecovery && c.mayBeLimited(e)
		})
		v.require(isIntact || isRefusedWrite, "a database or its copy is corrupt", database)
		if !isIntact && isRefusedWrite {
			continue
		}
		for _, id := range rows {
			isKept[id], isInHead[id] = true, isInHead[id] || !isConflictCopy(database.Path)
		}
	}
	for _, e := range c.getSuccesses(kindTransaction) {
		v.require(isKept[e.Content], "an acknowledged transaction is in no database and no copy", e)
		if !isKept[e.Content] || isInHead[e.Content] {
			continue
		}
		first := e // The first transaction of its branch. Other connections of the office can keep that branch open.
		for parent := transactions[first.Parent]; parent.Office == e.Office && !isInHead[parent.Content]; parent = transactions[first.Parent] {
			first = parent
		}
		lifetime := event{Office: e.Office, Start: connectTimes[first.Session].Start, End: c.extendByHeldCommit(e).End}
		v.require(c.faults.mayHaveExpired(lifetime), "a transaction under a valid lease is only in a copy", e, first)
	}
}

// checkDatabaseAccess requires a fault or another connection for each SQLite error, and a fault for each visible copy of a database.
func (c *checker) checkDatabaseAccess(v *verdict) {
	connections := map[string]map[string]event{} // By path and session.
	for _, e := range c.getEvents(kindQuery, kindTransaction) {
		if connections[e.Path] == nil {
			connections[e.Path] = map[string]event{}
		}
		if first, isFound := connections[e.Path][e.Session]; isFound {
			e.Start = first.Start
		}
		connections[e.Path][e.Session] = e
	}
	for _, e := range c.getEvents(kindQuery, kindTransaction) {
		if e.Error == "" {
			continue
		}
		own := connections[e.Path][e.Session]
		hasCause := c.faults.hasFault(e.Office, own.Start, e.End+clockTolerance, disconnections...) || c.faults.hasFault("", own.Start, e.End, faultStore) ||
			c.mayBeLimited(own) && e.Error != "SQLITE_BUSY" && e.Error != "SQLITE_READONLY"
		for _, other := range connections[e.Path] {
			isConcurrent := other.Session != e.Session && other.overlaps(own.Start-reopenWindow, e.End)
			hasCause = hasCause || isConcurrent && (other.Office != e.Office || e.Error == "SQLITE_BUSY" || c.faults.mayHaveLostLease(other)) ||
				other.Start < e.End && c.faults.isUnreachable(other.Office, own)
		}
		v.require(hasCause, "SQLite failed without a fault or another connection", e)
	}
	for _, conflict := range c.byKind[kindConflict] {
		if path.Dir(conflict.Path) == databaseDirectory && !conflict.Listed {
			use := findContinuousUse(connections[getDatabaseOfJournal(conflict.Path)], conflict)
			hasFailedSave := conflict.Detail == causeRecovery &&
				(c.faults.hasFault(use.Office, use.Start, use.End+reopenWindow, faultFiler) || c.mayBeLimited(use))
			v.require(hasFailedSave || c.faults.mayHaveExpired(c.extendByHeldCommit(use)), "a database has a visible copy without a fault", conflict)
		}
	}
}

// extendByHeldCommit moves the end of e to the last of the calls with which its office has kept changing the database.
// Its commit waits for those, for up to maximumCommitDelay.
func (h *history) extendByHeldCommit(e event) event {
	deadline := e.End + maximumCommitDelay
	for _, later := range h.byKind[kindTransaction] {
		if strings.HasPrefix(e.Path, later.Path) && later.Office == e.Office && later.Start < e.End+reopenWindow {
			e.End = min(max(e.End, later.End), deadline)
		}
	}
	return e
}

// followsFailedCommit reports whether query can have read a write-ahead log that lost the pages of a failed commit meanwhile.
func (h *history) followsFailedCommit(query event) bool {
	return query.Kind == kindQuery && strings.HasPrefix(path.Base(query.Path), "wal") && slices.ContainsFunc(h.byKind[kindTransaction], func(e event) bool {
		return e.Path == query.Path && e.Office == query.Office && e.Error != "" && e.Content != "" && query.overlaps(e.End, e.End) &&
			h.faults.hasFault(e.Office, e.Start, e.End, faultFiler)
	})
}

func isJournal(name string) bool { return strings.Contains(name, databaseExtension+"-") }

func getDatabaseOfJournal(name string) string {
	stem, _, _ := strings.Cut(name, databaseExtension)
	return stem + databaseExtension
}

// findContinuousUse extends e to the start of the overlapping connections of its office. They share one edit session.
func findContinuousUse(connections map[string]event, e event) event {
	for _, connection := range slices.SortedFunc(maps.Values(connections), func(a, b event) int { return cmp.Compare(b.End, a.End) }) {
		if connection.Office == e.Office && connection.End+reopenWindow >= e.Start {
			e.Start = min(e.Start, connection.Start)
		}
	}
	return e
}

// checkCoverage requires that each kind of call has succeeded through each transport, and in each journal mode, that has tried it.
func (c *checker) checkCoverage(v *verdict) {
	attempts, hasSucceeded := map[string]event{}, map[string]bool{}
	for _, e := range c.getEvents(kindSave, kindSetSave, kindRename, kindRemove, kindPermit, kindPermissions, kindTransaction,
		kindUnflushed, kindLogWrite, kindBlock, kindBlockable, kindDamage) {
		class := e.Kind + e.Transport
		if e.Kind == kindTransaction {
			class += strings.TrimRight(strings.TrimSuffix(e.Path, databaseExtension), "0123456789")
		}
		attempts[class], hasSucceeded[class] = e, hasSucceeded[class] || e.Error == ""
	}
	for class, e := range attempts {
		v.require(hasSucceeded[class], "no call of this kind has succeeded", e)
	}
}

// checkDatabaseReads requires that a query, which holds a lock, sees each earlier transaction of the final database.
// Each query is the first of a new process, so it never continues a branch.
func (c *checker) checkDatabaseReads(v *verdict) {
	transactions, callsByPath := map[string]event{}, map[string][]event{}
	for _, e := range c.getEvents(kindQuery, kindTransaction) {
		callsByPath[e.Path] = append(callsByPath[e.Path], e)
		if e.Kind == kindTransaction {
			transactions[e.Content] = e
		}
	}
	for _, database := range c.getSuccesses(kindDatabase) {
		rows := strings.Fields(database.Rows)
		for _, query := range callsByPath[database.Path] {
			if query.Kind != kindQuery || query.Error != "" {
				continue
			}
			ancestor := query.Content
			for ancestor != "" && !slices.Contains(rows, ancestor) {
				ancestor = transactions[ancestor].Parent
			}
			var missed event // A transaction whose lease has expired can be applied after the query.
			for _, id := range slices.Backward(rows[slices.Index(rows, ancestor)+1:]) {
				if e := transactions[id]; e.Error == "" && e.End < query.Start && !c.faults.mayBePending(c.extendByHeldCommit(e), query) {
					missed = e
				}
			}
			v.require(missed.Content == "", "a query under a lock missed an earlier transaction", query, missed)
		}
	}
}
