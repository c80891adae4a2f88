package outbox

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs/hubcall"
)

// Another office can move a directory above expired leases, which revokes none of them. That move contests the deletions and the
// file sets beneath it. Other saves follow the directory.

// contestMovedDirectories may block. It marks the contested deletions among mutations, which are those of group, gives the sets in
// moved directories their branches, and returns those directories.
func (p *Preparer) contestMovedDirectories(group *oplog.Group, mutations []*api.Mutation) (isMoved map[string]bool, err error) {
	isMoved, isChecked := map[string]bool{}, map[[2]string]bool{}
	for index, record := range group.Records {
		mutations[index].DirectoryPath = ""
		directoryID, path := record.Key().DirectoryID, record.Mutation.GetDirectoryPath()
		if path == "" || isMoved[directoryID] || isChecked[[2]string{directoryID, path}] || !p.mayPrecedeRevival(record) {
			continue
		}
		isChecked[[2]string{directoryID, path}] = true
		if isMoved[directoryID], err = p.isMovedByOtherOffice(record.Key(), path); err != nil {
			return nil, err
		}
	}
	for index, record := range group.Records {
		if !isMoved[record.Key().DirectoryID] {
			continue
		}
		isLock := namespace.HasMutexExtension(record.Key().Name) || p.config.Patterns.IsOwnerFile(record.Key().Name)
		mutations[index].IsContestedDeletion = !isLock && !record.IsTemporary && removesFile(mutations, index, isMoved)
		if id, isMember := record.SetID(); isMember && id.Stem == "" && !isLock {
			p.branches.KeepBranch(id) // also for a save of several requests
		} else if isMember {
			p.branches.BeginBranch(id)
		}
	}
	return isMoved, nil
}

// mayPrecedeRevival reports whether the edit of record may have begun before the expired lease session of its shard was reopened.
func (p *Preparer) mayPrecedeRevival(record *oplog.Record) bool {
	revival := p.fileSets.GetRevival(p.hub.GetShard(record.Key().DirectoryID).Index())
	return revival != nil && (record.Mutation.GetSequence() < revival.GetSequence() || record.Mutation.GetEpochPosition() <= revival.GetFeedPosition())
}

// isMovedByOtherOffice may block. It reports whether the directory of key has another path than formerPath, and this office's
// own moves do not account for that. A removed directory has not moved.
func (p *Preparer) isMovedByOtherOffice(key namespace.Key, formerPath string) (bool, error) {
	if p.hub.IsCatalogFresh() && p.tree.FindDirectoryID(formerPath) == key.DirectoryID {
		return false, nil
	}
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
	response, err := p.hubCalls.Call(&call.Operation{}, p.hub.GetShard(key.DirectoryID), request, hubcall.CallTimeout)
	links := response.GetLookup().GetPath()
	if err != nil || len(links) == 0 {
		return false, err
	}
	directoryID, suffix, formerPath := key.DirectoryID, "", namespace.FoldName(formerPath)
	for _, link := range slices.Backward(links) {
		for _, ownPath := range replica.Load[api.MovedDirectory](p.primaryTerm, observed.PrefixMovedDirectory+directoryID).GetFormerPaths() {
			if namespace.FoldName(string(ownPath))+suffix == formerPath {
				return false, nil
			}
		}
		directoryID, suffix = link.GetDirectoryId(), link.GetName()+"/"+suffix
	}
	return suffix != formerPath, nil
}

// removesFile reports whether the mutation at index is the last of its name, and takes a file from before the group out of directories.
func removesFile(mutations []*api.Mutation, index int, directories map[string]bool) bool {
	removal, key := mutations[index], namespace.DecodeKey(mutations[index].GetKey())
	if removal.GetInode() != nil || removal.GetCompanion() || len(listLaterMutations(mutations, index)) > 0 {
		return false
	}
	for position, placement := range mutations {
		if origin := placement.GetInode().GetOrigin(); origin != nil && namespace.DecodeKey(origin.GetKey()) == key &&
			directories[placement.GetKey().GetDirectoryId()] && !slices.ContainsFunc(listLaterMutations(mutations, position), isDeletion) {
			return false
		}
	}
	first := slices.IndexFunc(mutations, func(other *api.Mutation) bool { return namespace.DecodeKey(other.GetKey()) == key })
	return mutations[first].GetBaseVersionId() != ""
}

func isDeletion(mutation *api.Mutation) bool { return mutation.GetInode() == nil }
