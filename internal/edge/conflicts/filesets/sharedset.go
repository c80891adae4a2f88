package filesets

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// IsSharedModel reports whether leaseKey is the primary of a shared set, and the office knows both that file and the set's directory.
// Either of them alone is ordinary.
func (i *Index) IsSharedModel(leaseKey namespace.Key) bool {
	profile, stem, _ := i.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	return profile.IsShared() && profile.DirectorySuffix != "" && (i.tree.GetLiveInode(leaseKey) != nil || i.catalog.Get(leaseKey).GetInode() != nil) &&
		i.findSetDirectoryID(leaseKey, namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + profile.DirectorySuffix}) != ""
}

// DescribeSharedSet returns the present state of the shared set of leaseKey, with a new copy ID.
func (i *Index) DescribeSharedSet(leaseKey namespace.Key) *api.SharedSet {
	profile, stem, _ := i.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	if !profile.IsShared() {
		return nil
	}
	set := &api.SharedSet{
		Key: leaseKey.Encode(), Fence: i.leaseTable.GetFence(leaseKey), Stem: stem, Suffixes: append([]string{profile.PrimarySuffix}, profile.SiblingSuffixes...),
	}
	for _, suffix := range []string{profile.DirectorySuffix, profile.PrimarySuffix} { // the primary is absent in a save by rename
		spelling := i.tree.GetLiveInode(namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + suffix}).GetName()
		if spelled := spelling[:max(len(spelling)-len(suffix), 0)]; namespace.FoldName(spelled) == stem {
			set.Stem = spelled
		}
	}
	if _, directoryIDs := i.listMemberDirectories(leaseKey); len(directoryIDs) > 0 {
		set.DirectoryId, set.DirectorySuffix = directoryIDs[0], profile.DirectorySuffix
		for _, held := range i.leaseTable.ListNameLeases(set.GetDirectoryId()) {
			set.DirectoryFence = max(set.GetDirectoryFence(), held.Fence)
		}
	}
	if set.GetFence() != 0 {
		set.CopyId, set.FeedPositions = i.monitor.GenerateID(), i.hub.ListFeedPositions()
	}
	return set
}

// HasLostSharedChanges reports whether the log has a change of a shared set from under a former fence, which the hub will reject.
func (i *Index) HasLostSharedChanges(leaseKey namespace.Key) bool {
	fence := i.log.GetOldestSharedSet(leaseKey).GetFence()
	return fence != 0 && fence != i.leaseTable.GetFence(leaseKey)
}
