package filesets

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
)

// FindModelDirectory returns the ID of the directory of a shared set if the office knows both that and the file at leaseKey,
// and otherwise "". Either of them alone is ordinary.
func (i *Index) FindModelDirectory(leaseKey namespace.Key) string {
	profile, stem, _ := i.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	if !profile.IsShared() || len(profile.ChildSuffixes) == 0 || i.tree.GetLiveInode(leaseKey) == nil && i.catalog.Get(leaseKey).GetInode() == nil {
		return ""
	}
	return i.findSetDirectoryID(leaseKey, namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + profile.DirectorySuffix})
}

// IsSharedModel reports whether FindModelDirectory finds one.
func (i *Index) IsSharedModel(leaseKey namespace.Key) bool {
	return i.FindModelDirectory(leaseKey) != ""
}

// FindMembersLease returns the directory lease that has come with the present lease on leaseKey, or nil. Its grant follows all
// earlier commits of the set.
func (i *Index) FindMembersLease(leaseKey namespace.Key) *leaseclient.Lease {
	members := i.leaseTable.GetDirectoryLease(i.FindModelDirectory(leaseKey))
	if held := i.leaseTable.Get(leaseKey); held == nil || members == nil || members.SetKey != leaseKey || members.GrantTime != held.GrantTime {
		return nil
	}
	return members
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
		set.DirectoryFence = i.leaseTable.GetFence(namespace.Key{DirectoryID: set.GetDirectoryId()})
		for held := range i.leaseTable.AllNameLeases(set.GetDirectoryId()) {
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
