package leases

import (
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/leaseclient"
)

// ReleaseJournals gives up the leases on the journals of database, unless the office holds database itself.
// The holder of a database creates its journals without their leases, and must be able to get them for its commit.
func (m *Manager) ReleaseJournals(database namespace.Key) {
	var refs []leaseclient.Ref
	for _, key := range edits.ListJournalKeys(database) {
		if held := m.leaseTable.Get(key); held != nil && m.leaseTable.Get(database) == nil {
			refs = append(refs, held.Ref)
		}
	}
	if len(refs) > 0 {
		m.ReleaseLeases(refs...)
	}
}
