package verdict

// This file tells package provenance which changes of a database and of its journals are transactions.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// NoteRangeLock follows a byte-range lock through locker.
func (j *Judge) NoteRangeLock(locker *opens.Handle) { GetTrackedHandle(locker).access.NoteLock() }

// findWriter returns a write handle of client on the file that has the name key, or nil.
func (j *Judge) findWriter(key namespace.Key, client filesystem.ClientID) *opens.Handle {
	if file := j.nodes.GetLinked(key); file != nil {
		for _, writer := range opens.ListWriters(file) {
			if writer.Client() == client {
				return writer
			}
		}
	}
	return nil
}

// findJournalID returns the file ID of the journal if writer changes a database that its client has locked and whose journal it uses,
// or that journal. Otherwise the change is no transaction, and the result is empty.
func (j *Judge) findJournalID(writer *opens.Handle) string {
	file, key, isLocked := writer.Node(), writer.Node().Key(), GetTrackedHandle(writer).access.IsLocked()
	if namespace.IsJournalName(key.Name) {
		// The kernel writes the mapped pages of an index through any handle, also after its client has closed the database.
		if isLocked && namespace.IsSharedMemoryName(key.Name) || j.isConnectedJournal(writer.UID(), writer.Client(), file.Parent(), key) {
			return file.Inode().GetFileId()
		}
	} else if isLocked && !j.hasOutdatedLog(file) {
		for _, name := range namespace.ListJournalNames(key.Name) {
			journal := j.findWriter(namespace.Key{DirectoryID: key.DirectoryID, Name: name}, writer.Client())
			if journal != nil && (!namespace.IsRollbackJournalName(name) || GetTrackedHandle(journal).access.IsInTransaction() || isJournalOf(journal.Node(), file)) {
				return journal.Node().Inode().GetFileId()
			}
		}
	}
	return ""
}

// IsJournaledWriter reports whether a change through writer is part of a transaction that a journal can undo or repeat.
func (j *Judge) IsJournaledWriter(writer *opens.Handle) bool { return j.findJournalID(writer) != "" }

// isJournalOf reports whether one transaction has written both files. A rollback from any other journal mixes two versions.
func isJournalOf(journal, database *nodes.Node) bool {
	id := journal.Inode().GetFileId()
	return journal.Inode().GetJournalId() == id && database.Inode().GetJournalId() == id
}

// isConnectedJournal reports whether key, in directory, is a journal of a database that client has locked.
// That database must fit it: SQLite deletes the log of an empty one, and applies an outdated one.
func (j *Judge) isConnectedJournal(uid uint32, client filesystem.ClientID, directory *nodes.Node, key namespace.Key) bool {
	databaseKey, isJournal := namespace.GetDatabaseKey(key)
	return isJournal && slices.ContainsFunc(j.ListClientHandles(uid, client, directory, databaseKey.Name), func(open *opens.Handle) bool {
		database := open.Node()
		return GetTrackedHandle(open).access.IsLocked() && database.Link() == nodes.LinkCurrent && database.File().Size() > 0 && !j.hasOutdatedLog(database)
	})
}

// hasOutdatedLog reports whether the log of database is one that an earlier version has left.
func (j *Judge) hasOutdatedLog(database *nodes.Node) bool {
	outdatedID := database.Inode().GetOutdatedLogId()
	return outdatedID != "" && outdatedID == j.tree.GetLiveInode(namespace.GetWriteAheadLogKey(database.Key())).GetFileId()
}

// noteTransactions sets the JournalId of inode, or tells the writers of saved that one of savers has changed it outside a transaction.
func noteTransactions(saved *nodes.Node, inode *api.Inode, savers []*opens.Handle) {
	if slices.ContainsFunc(savers, func(saver *opens.Handle) bool { return !GetTrackedHandle(saver).access.IsInTransaction() }) {
		for _, writer := range opens.ListWriters(saved) {
			GetTrackedHandle(writer).access.NoteMissedSave()
		}
	} else if len(savers) > 0 {
		inode.JournalId = GetTrackedHandle(savers[0]).access.JournalID()
	}
}

// ensureJournalCommits lets no later save supersede the present journals of database, because the hub copies them with its head.
func (j *Judge) ensureJournalCommits(database namespace.Key) {
	for _, key := range edits.ListJournalKeys(database) {
		if last := j.log.GetLast(key); last != nil {
			last.MayBeCopied = true
		}
	}
}

// noteOverwrittenJournals follows the start of a save. Connections see an overwrite before it is saved, so they can delete the
// journals of the replaced version, or write others that belong to the new one.
func (j *Judge) noteOverwrittenJournals(writer *opens.Handle) {
	if access, key := GetTrackedHandle(writer).access, writer.Node().Key(); access.NeedsJournalVersions() {
		access.NoteJournalVersions(j.listJournalVersionIDs(key))
		j.ensureJournalCommits(key)
	}
}

// listJournalVersionIDs returns the present value of api.ReplacedVersion.JournalVersionIds.
// A rollback journal belongs only to a version that a transaction has written.
func (j *Judge) listJournalVersionIDs(database namespace.Key) (ids []string) {
	needsRollback := j.tree.GetLiveInode(database).GetJournalId() != ""
	for _, key := range edits.ListJournalKeys(database) {
		id := ""
		if key == namespace.GetWriteAheadLogKey(database) || needsRollback && namespace.IsRollbackJournalName(key.Name) {
			id = j.tree.GetView(key).VersionID
		}
		ids = append(ids, id)
	}
	return ids
}

// selectJournalVersionIDs returns api.ReplacedVersion.JournalVersionIds. formerIDs is provenance.Evidence.JournalVersionIDs.
// The result is nil if no connection has used the journals, because the saver may have replaced them as the first step of its save.
func (j *Judge) selectJournalVersionIDs(database namespace.Key, formerIDs []string) []string {
	ids := j.listJournalVersionIDs(database)
	if formerIDs != nil && !slices.Equal(formerIDs, ids) {
		return formerIDs
	}
	if j.tree.GetLiveInode(namespace.GetWriteAheadLogKey(database)).GetJournalId() != "" {
		return ids
	}
	return nil
}

// noteCheckpointWrite counts a write as a page from the file's write-ahead log, if its client has that open for writing.
// The pages of an outdated log derive from an earlier version of the file.
func (j *Judge) noteCheckpointWrite(writer *opens.Handle) {
	if j.findWriter(namespace.GetWriteAheadLogKey(writer.Node().Key()), writer.Client()) == nil {
		return
	}
	if GetTrackedHandle(writer).usesLog = true; !j.hasOutdatedLog(writer.Node()) {
		GetTrackedHandle(writer).access.NoteCopiedPage()
	}
}

// findOutdatedLogID returns api.Inode.OutdatedLogId for new contents under key that no checkpoint has written.
// The lease of key covers its log, so the office knows the latest one.
func (j *Judge) findOutdatedLogID(key namespace.Key) string {
	if logKey := namespace.GetWriteAheadLogKey(key); j.observed.DescribeHead(0, logKey).Size > 0 {
		return j.tree.GetLiveInode(logKey).GetFileId()
	}
	return ""
}
