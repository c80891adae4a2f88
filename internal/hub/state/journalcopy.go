package state

// SQLite applies any journal that has the name of a database, and corrupts the database unless the two belong together.
// So a copy of a database has the journals of its version, and a copy of a journal by itself has no journal's name.

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// formatLoneName returns the spelling of a copy that is no member of a set's copy, given its usual one.
func (w *copyWriter) formatLoneName(spelling string) string {
	if len(w.groupMutations) == 0 || w.groupMutations[0].Revision < 4 {
		return spelling
	}
	return namespace.DetachJournalName(spelling)
}

// findJournals returns the journals that belong to replaced, the version of a database that m replaces.
func (p *preserver) findJournals(m *mutation, replaced *api.Entry) (journals []*api.Entry) {
	if p.group.revision < 4 || m.key != namespace.DecodeKey(m.Key) || m.Replaced.GetDisplaced() != nil {
		return nil
	}
	last := p.History().findLastHead(m.key, 0, func(version *api.Entry) bool { return version.Inode != nil && version.VersionId != m.VersionId })
	if last.GetInode().GetContentId() != replaced.Inode.ContentId { // the journals belong to a later version
		return nil
	}
	for index, name := range namespace.ListJournalNames(m.key.Name) {
		key := namespace.Key{DirectoryID: m.key.DirectoryID, Name: name}
		if p.getName(key).LastVersionNumber == 0 || namespace.IsSharedMemoryName(name) {
			continue
		}
		if journal := p.findJournal(m, replaced, key, index); hasBytes(journal.GetInode()) && journal.Inode.FileId != replaced.Inode.OutdatedLogId {
			journals = append(journals, journal)
		}
	}
	return journals
}

// findJournal returns the version of key that belongs to replaced, or nil. key has the name at index in namespace.ListJournalNames.
func (p *preserver) findJournal(m *mutation, replaced *api.Entry, key namespace.Key, index int) *api.Entry {
	if ids := m.Replaced.GetJournalVersionIds(); index < len(ids) && m.Replaced.VersionId == replaced.VersionId {
		return p.findVersion(key, ids[index])
	}
	start := p.findSaveStart([]namespace.Key{key}, m, replaced)
	journal := p.findVersion(key, p.findVersionBeforeSave(key, m, replaced, start).GetVersionId())
	// The saver may have deleted a rollback journal to commit the transaction in replaced. A checkpointed log is harmless.
	if namespace.IsRollbackJournalName(key.Name) && journal.GetVersionId() != p.getName(key).Head.VersionId {
		return nil
	}
	return journal
}
