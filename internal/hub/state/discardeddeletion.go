package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// listDiscardedDeletions follows the application of the group. Each deletion with MustBeReported that has taken effect neither
// in the tree nor in the copy of its file set gets a listed copy of the version that stays, under the name of the deleting user.
func (a *groupApplier) listDiscardedDeletions() {
	for _, m := range a.group.mutations {
		if !m.MustBeReported || m.Inode != nil || !a.group.outcome.Rejected && !m.isCompanion || a.hasSetCopy(m) {
			continue
		}
		if survivor := a.findSurvivor(m); survivor != nil {
			a.copies.listVersion(m.key, &api.Entry{
				Inode: survivor.Inode, VersionId: survivor.VersionId, VersionNumber: survivor.VersionNumber, SaveTime: m.SaveTime, User: m.User,
			}, api.Conflict_DELETION)
		}
	}
}

// hasSetCopy reports whether m belongs to a file set whose changes go to a copy.
func (a *groupApplier) hasSetCopy(m *mutation) bool {
	return m.SharedSet != nil || slices.ContainsFunc(a.group.sets, func(set *fileSet) bool {
		return set.contains(m.key) && !m.isCompanion && !set.isSingleFile() &&
			getRecord[api.BranchRecord](a.change.View, a.sets.formatBranchKey(set)).GetSetId() != ""
	})
}

// findSurvivor returns the head of the name of deletion, or the version that another office has renamed away from it.
// It returns nil if the file is gone, or if the deleting office has changed the name since.
func (a *groupApplier) findSurvivor(deletion *mutation) (survivor *api.Entry) {
	survivor = a.change.getName(deletion.key).Head
	if survivor.User.GetOffice() == deletion.User.GetOffice() && (survivor.Inode == nil || survivor.SaveTime > deletion.SaveTime) {
		return nil
	}
	if survivor.Inode == nil && survivor.RenamedTo != nil {
		a.change.ScanVersions(deletion.key, survivor.VersionNumber, func(version *api.Entry, wasHead bool) bool {
			if wasHead {
				survivor = version
			}
			return !wasHead
		})
	}
	if !namespace.HasContents(survivor.Inode) || survivor.Hidden {
		return nil
	}
	return survivor
}
