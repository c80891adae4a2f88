package manage

import (
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// EndSession implements filesystem.FileSystem.
func (m *Manager) EndSession(key *api.Key) error {
	return m.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		edited := m.edits.GetSession(namespace.DecodeKey(key))
		if edited == nil && m.readerLocks.EndReaderLocks(namespace.DecodeKey(key)) {
			return nil
		} else if edited == nil {
			return fmt.Errorf("%w: this office has no edit session on %q", filesystem.ErrNotFound, key.GetName())
		}
		members := m.sets.ListSessionsOfSameEdit(edited)
		var orphans []*nodes.Node
		for _, member := range members {
			for _, key := range append(m.edits.ListCompanionKeys(member.Key()), member.Key()) {
				if ended := m.edits.GetSession(key); ended != nil && (key == member.Key() || ended.State().IsCompanion()) {
					if linked := m.nodes.GetLinked(key); key == member.Key() && linked != nil && len(opens.ListWriters(linked)) > 0 {
						orphans = append(orphans, linked)
					}
					m.saver.OrphanWriters(ended)
					m.lifecycle.EndSession(ended)
				}
			}
		}
		m.loadedSets.JoinOrphans(orphans...)
		m.loadedSets.AddEndedWriters(orphans)
		m.readerLocks.EndReaderLocks(edited.Key())
		return nil
	})
}
