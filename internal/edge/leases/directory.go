package leases

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// maxRemovedDirectories bounds removedDirectories.
const maxRemovedDirectories = 1 << 14

// HoldsEveryName reports whether no other office can have a file in a directory that this one does not know of.
func (m *Manager) HoldsEveryName(directoryID string) bool {
	shard, held := m.hub.GetShard(directoryID), m.leaseTable.GetDirectoryLease(directoryID)
	return held != nil && shard.IsCatalogFresh() && shard.IsTermValid() && shard.Cursor() >= held.FeedPosition && m.leaseTable.HoldsExclusions(directoryID)
}

// RecoverLoggedRemovals finds those of the previous primary term.
func (m *Manager) RecoverLoggedRemovals() {
	for record := range m.log.Records {
		if record.RemovedDirectoryID != "" {
			m.AddLoggedRemoval(record)
		}
	}
}

// AddLoggedRemoval keeps the names of the directory that record removes until it has committed.
func (m *Manager) AddLoggedRemoval(record *oplog.Record) {
	m.loggedRemovals[record.RemovedDirectoryID] = record
}

// ForgetLoggedRemoval follows the commit or the withdrawal of a directory's removal.
func (m *Manager) ForgetLoggedRemoval(directoryID string) { delete(m.loggedRemovals, directoryID) }

// IsDirectoryRemoved reports whether the last grant in a directory has said that the hub has removed it.
func (m *Manager) IsDirectoryRemoved(directoryID string) bool {
	return m.removedDirectories.Contains(directoryID)
}

// DrainRemoval hastens the logged removal of a directory, and reports whether it has none.
func (m *Manager) DrainRemoval(directoryID string) (isDrained bool) {
	removal := m.loggedRemovals[directoryID]
	if removal == nil || removal.RemovedDirectoryID != directoryID || !slices.Contains(m.log.GetQueue(removal.Key()), removal) {
		m.ForgetLoggedRemoval(directoryID)
		return true
	}
	m.PrioritizeGroup(removal.Group())
	return false
}

// NoteDirectoryRemoval follows a grant, which the hub also gives in a directory that it has removed. Once this office
// has a lease in a directory that exists, a removal must recall it.
func (m *Manager) NoteDirectoryRemoval(directoryID string, isRemoved bool) {
	if isRemoved {
		m.removedDirectories.Add(directoryID, struct{}{})
	} else {
		m.removedDirectories.Remove(directoryID)
	}
}

func (m *Manager) initRemovedDirectories() {
	m.removedDirectories, _ = simplelru.NewLRU[string, struct{}](maxRemovedDirectories, nil) // fails only for a size below 1
}

// ListRevokingDirectories returns the directories with uncommitted revocations that are or may be within directoryID.
func (m *Manager) ListRevokingDirectories(directoryID string) []string {
	return slices.DeleteFunc(m.log.ListRevokingDirectories(), func(revokingID string) bool { return !m.MayBeWithin(revokingID, directoryID) })
}

// MayBeWithin reports whether directoryID is ancestorID, is beneath it, or has an unknown location. After a failover a
// directory has no node, but its edit sessions have its ancestors, which no other office can change during their leases.
func (m *Manager) MayBeWithin(directoryID, ancestorID string) bool {
	if directory := m.nodes.GetDirectoryByID(directoryID); directory != nil {
		return ancestorID == namespace.RootID || slices.Contains(directory.ListAncestorIDs(), ancestorID)
	}
	leased := m.edits.FindSession(editsession.InDirectory(directoryID), func(edited *edits.Session) bool {
		return edited.State().Lease == editsession.Leased && slices.Contains(edited.AncestorIDs(), directoryID) && m.IsLeaseValid(edited.Key())
	})
	return ancestorID == namespace.RootID || leased == nil || slices.Contains(leased.AncestorIDs(), ancestorID)
}
