package provenance

// A database's clients change it and its journals in place, and write bytes that they have not read: free pages, the pages of a
// checkpoint, a log that starts again. Their byte-range locks order those changes, and under each lock a client checks what the
// others have changed. Such a transaction derives from the head, unless a client outside that protocol has saved the open file.

// connection is the part of an Access that outlasts the saves of other clients.
type connection struct {
	isLocked bool
	// hasMissedSave says that a client has saved the file outside a transaction since this one opened it or last saved it.
	hasMissedSave bool
}

// NoteLock records a byte-range lock on the file.
func (a *Access) NoteLock() { a.connection.isLocked = true }

// EndConnection records that the client has emptied a database, which no transaction does.
func (a *Access) EndConnection() { a.connection.isLocked, a.journalID = false, "" }

// IsLocked reports whether NoteLock has been called since the last EndConnection.
func (a *Access) IsLocked() bool { return a.connection.isLocked }

// IsInTransaction reports whether NoteTransaction applies to the client's last save, or to the one in progress.
func (a *Access) IsInTransaction() bool { return a.journalID != "" }

// JournalID returns the argument of that NoteTransaction, or "".
func (a *Access) JournalID() string { return a.journalID }

// NoteTransaction follows Begin. journalID is empty unless the client has locked a database and uses that journal, and the file is one of them.
func (a *Access) NoteTransaction(journalID string) { a.journalID = journalID }

// NeedsJournalVersions reports whether the save in progress is no transaction, may make a copy, and lacks a call of NoteJournalVersions.
func (a *Access) NeedsJournalVersions() bool {
	return !a.IsInTransaction() && a.evidence.Verdict != History && a.evidence.JournalVersionIDs == nil
}

// NoteJournalVersions sets Evidence.JournalVersionIDs of the save in progress.
func (a *Access) NoteJournalVersions(ids []string) { a.evidence.JournalVersionIDs = ids }

// NoteMissedSave records that another client has saved the file outside a transaction.
func (a *Access) NoteMissedSave() { a.connection.hasMissedSave = true }

// AcceptSharedWork is the verdict on a member of a shared set that a participant changes. If that client has lost the lease before,
// its own changes are in the copy of the whole set, and the head needs no visible copy beside that.
func (e *Evidence) AcceptSharedWork() {
	if !e.AcceptTransaction() && !e.HasOlderOpen {
		e.Verdict = min(e.Verdict, ListedCopy)
	}
}

// AcceptTransaction is the verdict on a head that a transaction changes or deletes. It reports whether that head needs no copy.
func (e *Evidence) AcceptTransaction() bool {
	if e.isConflictFinal() {
		return false
	}
	e.Verdict, e.olderContentID = History, ""
	return true
}
