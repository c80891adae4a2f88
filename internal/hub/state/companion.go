package state

import (
	"slices"

	"leasefs/api"
)

// applyCompanion applies a mutation of an owner file or a backup, which never fails its group.
func (g *group) applyCompanion(m *mutation, othersTookEffect bool) {
	index := slices.Index(g.mutations, m)
	hasSameKey := func(other *mutation) bool { return other.key == m.key }
	head := g.getName(m.key).Head
	earlier := slices.IndexFunc(g.mutations[:index], func(other *mutation) bool { return hasSameKey(other) && (other.isCompanion || g.revision < 2) })
	if earlier >= 0 && g.mutations[earlier].isCompanion {
		m.replacesUnknownHead = g.mutations[earlier].replacesUnknownHead
	} else {
		m.replacesUnknownHead = m.ComparesWithHead && !g.isResent && head.Inode != nil && head.VersionId != m.BaseVersionId
	}
	if othersTookEffect && m.isAuthorized(head.Inode) && !m.replacesUnknownHead {
		g.applyMutation(m, m.Fence)
		g.keepReplacedVersion(m)
	} else if m.Inode != nil {
		g.outcome.AppliedWhole = g.outcome.AppliedWhole && !m.IsRestriction // the leader must take it to the original
		version := m.newVersion(m.Fence)
		cause := api.Conflict_LEASE_LOST
		if version.Recovered = g.revision >= 2 && m.Mode == api.Mutation_RECOVERY; version.Recovered {
			cause = api.Conflict_RECOVERY
		}
		g.appendHistory(m.key, version)
		isLast := !slices.ContainsFunc(g.mutations[index+1:], hasSameKey)
		switch {
		case isLast && m.MayBeDocument:
			conflict := &api.Conflict{Id: deriveUnseenID(m.key, version.VersionId), Original: m.Key, User: m.User, SaveTime: m.SaveTime, Cause: cause}
			if g.getConflict(conflict.Id) == nil {
				g.reportCopy(g.writeCopy(conflict, m.newVersion(0)))
			}
		case g.revision >= 2 && isLast && m.Inode.Backup && slices.ContainsFunc(g.mutations, func(removal *mutation) bool {
			return removal.Inode == nil && removal.Sequence == m.Sequence-1 && g.getName(removal.key).Head.Inode == nil
		}):
			g.preserveVersion(m, version.VersionId) // the rename was no step of a save, so no other name has the document
		case m.ComparesWithHead && hasBytes(m.Inode) && (m.MustBeKept || isLast):
			g.listVersion(m.key, version, cause)
		}
		if replacedID := m.Replaced.GetVersionId(); g.revision >= 2 && m.BaseVersionId == "" && replacedID != head.VersionId { // an earlier group has removed it
			g.keepIfDifferent(m, replacedID, false)
		}
	}
}
