package filesets

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// DescribeSharedSet returns the present state of the shared set of member, with a new copy ID. It returns nil for any other name.
func (i *Index) DescribeSharedSet(member namespace.Key) *api.SharedSet {
	leaseKey := i.FindLeaseKey(member)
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
	fence := i.log.GetOldestSharedFence(leaseKey)
	return fence != 0 && fence != i.leaseTable.GetFence(leaseKey)
}
