package state

import (
	"slices"

	"leasefs/api"
)

// applyCompanion applies a mutation of an owner file or a backup, which never fails its group.
func (a *groupApplier) applyCompanion(m *mutation, othersTookEffect bool) {
	index := slices.Index(a.group.mutations, m)
	hasSameKey := func(other *mutation) bool { return other.key == m.key }
	head := a.change.getName(m.key).Head
	earlier := slices.IndexFunc(a.group.mutations[:index], func(other *mutation) bool { return hasSameKey(other) && (other.isCompanion || a.group.revision < 2) })
	if earlier >= 0 && a.group.mutations[earlier].isCompanion {
		m.replacesUnknownHead = a.group.mutations[earlier].replacesUnknownHead
	} else {
		m.replacesUnknownHead = m.ComparesWithHead && !a.change.isResent && head.Inode != nil && head.VersionId != m.BaseVersionId
	}
	if othersTookEffect && m.isAuthorized(head.Inode) && !m.replacesUnknownHead {
		a.writer.applyMutation(m, m.Fence)
		a.preserver.keepReplacedVersion(m)
	} else if m.Inode != nil {
		a.group.outcome.AppliedWhole = a.group.outcome.AppliedWhole && !m.IsRestriction // the leader must take it to the original
		version := m.newVersion(m.Fence)
		cause := api.Conflict_LEASE_LOST
		if version.Recovered = a.group.revision >= 2 && m.Mode == api.Mutation_RECOVERY; version.Recovered {
			cause = api.Conflict_RECOVERY
		}
		a.names.appendHistory(m.key, version)
		isLast := !slices.ContainsFunc(a.group.mutations[index+1:], hasSameKey)
		switch {
		case isLast && m.MayBeDocument:
			conflict := &api.Conflict{Id: deriveUnseenID(m.key, version.VersionId), Original: m.Key, User: m.User, SaveTime: m.SaveTime, Cause: cause}
			if a.change.getConflict(conflict.Id) == nil {
				a.group.reportCopy(a.copies.writeCopy(conflict, m.newVersion(0)))
			}
		case a.group.revision >= 2 && isLast && m.Inode.Backup && slices.ContainsFunc(a.group.mutations, func(removal *mutation) bool {
			return removal.Inode == nil && removal.Sequence == m.Sequence-1 && a.change.getName(removal.key).Head.Inode == nil
		}):
			a.preserver.preserveVersion(m, version.VersionId) // the rename was no step of a save, so no other name has the document
		case m.ComparesWithHead && hasBytes(m.Inode) && (m.MustBeKept || isLast):
			a.copies.listVersion(m.key, version, cause)
		}
		if replacedID := m.Replaced.GetVersionId(); a.group.revision >= 2 && m.BaseVersionId == "" && replacedID != head.VersionId { // an earlier group has removed it
			a.preserver.keepIfDifferent(m, replacedID, false)
		}
	}
}
