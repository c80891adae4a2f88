package state

import (
	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// findTransactionSave returns a save that stands for the deletion of a rollback journal in set, or nil if the hub has that deletion.
// The deletion commits a transaction whose pages may have reached the hub earlier. Without it, the next open rolls them back.
func (s *setCopier) findTransactionSave(set *fileSet) *mutation {
	for _, name := range set.names {
		mutations := set.mutations[name]
		if s.group.revision < 4 || len(mutations) == 0 || !namespace.IsRollbackJournalName(name) {
			continue
		}
		deletion := mutations[len(mutations)-1]
		database, _ := namespace.GetDatabaseKey(deletion.key)
		save := &mutation{key: database, Mutation: &api.Mutation{
			VersionId: identifier.Derive("transaction", deletion.BaseVersionId), Inode: &api.Inode{Name: database.Name}, User: deletion.User, SaveTime: deletion.SaveTime,
		}}
		if deletion.Inode == nil && deletion.BaseVersionId != "" && !s.hasKey(s.sessionCopies.formatCopiedKey(save)) && s.mayRollBack(deletion) {
			return save
		}
	}
	return nil
}

// mayRollBack is false if the journal that deletion removes was empty, or its office has already replaced it at the hub.
func (s *setCopier) mayRollBack(deletion *mutation) bool {
	var journal, successor *api.Entry
	remaining := maxLimitingVersions
	s.ScanVersions(deletion.key, 0, func(version *api.Entry, wasHead bool) bool {
		if version.VersionId == deletion.BaseVersionId {
			journal = version
		} else if wasHead {
			successor = version
		}
		remaining--
		return journal == nil && remaining > 0
	})
	return journal == nil || hasBytes(journal.Inode) && successor.GetUser().GetOffice() != s.holder.Office
}
