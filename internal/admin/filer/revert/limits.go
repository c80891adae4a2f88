package revert

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
)

// loadLimits reads the limits of the earlier versions in groups, without those that only the user has set. It precedes
// every change, because a restored file would limit the others that its name has had.
func (p *revertPlan) loadLimits(reader *history.Reader, groups []*revertedGroup) error {
	var names []*revertedName
	var versions []*api.Entry
	for _, group := range groups {
		for _, member := range group.members {
			if member.getEarlier() != nil {
				names, versions = append(names, member), append(versions, member.first.Previous)
			}
		}
	}
	limits, err := reader.ReadLimits(versions...)
	if err != nil {
		return err
	}
	versionsByFileID := map[string][]*api.Entry{}
	for _, name := range p.names {
		for _, version := range name.listVersions() {
			if fileID := version.GetInode().GetFileId(); fileID != "" && version.CommitTime >= p.startTime {
				versionsByFileID[fileID] = append(versionsByFileID[fileID], version)
			}
		}
	}
	isSetByUser := func(limit *api.Inode) (isUserLimit bool) {
		for _, version := range versionsByFileID[limit.GetFileId()] {
			if access.HaveEqualPermissions(version.Inode, limit) {
				if isUserLimit = p.isUserVersion(version); !isUserLimit {
					break
				}
			}
		}
		return isUserLimit
	}
	for index, name := range names {
		name.limits = &api.VersionLimits{StartDirectories: limits[index].GetStartDirectories(), EndDirectories: limits[index].GetEndDirectories()}
		if name.isChangedElsewhere || name.hasLeftScope {
			name.limits.Files = slices.DeleteFunc(limits[index].GetFiles(), isSetByUser)
		}
		if name.isChangedElsewhere || access.IsExcluded(limits[index]) {
			name.limits.Directories = limits[index].GetDirectories()
		}
	}
	return nil
}

// limitEarlier returns the earlier inode of name, which is about to be put into directory, within its limits.
func (p *revertPlan) limitEarlier(reader *history.Reader, name *revertedName, directory *share.Location) (*api.Inode, error) {
	ancestors, limits := directory.ListInodes(), name.limits
	if !slices.ContainsFunc(ancestors, func(ancestor *api.Inode) bool { return len(p.otherDirectoryChanges[ancestor.GetFileId()]) > 0 }) {
		// Only the user has changed the directories above the name, and the revert undoes that.
		limits = &api.VersionLimits{Files: limits.Files, Directories: limits.Directories}
	}
	for _, ancestor := range directory.ListInodes() { // the revert restores their permissions after the files
		if _, first := p.selectPermissionRows(ancestor.GetFileId()); first.GetPrevious().GetInode() != nil {
			ancestors = append(ancestors, first.Previous.Inode)
		}
	}
	inode, err := reader.ApplyLimits(name.first.Previous, limits)
	if err == nil {
		access.RestrictToDirectories(inode, limits, ancestors, p.view.Caller.UID)
	}
	return inode, err
}
