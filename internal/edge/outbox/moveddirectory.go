package outbox

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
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
		if isMoved[directoryID], err = p.isMovedByOtherOffice(directoryID, path); err != nil {
			return nil, err
		}
	}
	MarkContestedDeletions(group.Records, mutations, isMoved, p.config.Patterns)
	for _, record := range group.Records {
		switch id, isMember := record.SetID(); {
		case !isMember || !isMoved[id.DirectoryID] || isLockFile(record.Key(), p.config.Patterns):
		case id.Stem == "":
			p.branches.KeepBranch(id) // also for a save of several requests
		default:
			p.branches.BeginBranch(id)
		}
	}
	return isMoved, nil
}

// MarkContestedDeletions sets api.Mutation.IsContestedDeletion in mutations, which are those of records. isMoved is by directory ID.
func MarkContestedDeletions(records []*oplog.Record, mutations []*api.Mutation, isMoved map[string]bool, patterns *namepattern.Patterns) {
	for index, record := range records {
		mutations[index].IsContestedDeletion = isMoved[record.Key().DirectoryID] && !record.IsTemporary && record.RemovedDirectoryID == "" &&
			!isLockFile(record.Key(), patterns) && removesFile(mutations, index, isMoved)
	}
}

func isLockFile(key namespace.Key, patterns *namepattern.Patterns) bool {
	return namespace.HasMutexExtension(key.Name) || patterns.IsOwnerFile(key.Name)
}

// NewPathRequest asks for the names from the root to a directory.
func NewPathRequest(directoryID string) *api.HubRequest {
	key := namespace.Key{DirectoryID: directoryID, Name: "path"} // any valid name serves
	return &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
}

// HasOtherPath reports whether the response to NewPathRequest has a path other than formerPath. A removed directory has none.
func HasOtherPath(response *api.HubResponse, formerPath string) bool {
	var present strings.Builder
	for _, link := range response.GetLookup().GetPath() {
		present.WriteString(link.GetName() + "/")
	}
	return present.Len() > 0 && present.String() != namespace.FoldName(formerPath)
}

// mayPrecedeRevival reports whether the edit of record may have begun before the expired lease session of its shard was reopened.
func (p *Preparer) mayPrecedeRevival(record *oplog.Record) bool {
	revival := p.fileSets.GetRevival(p.hub.GetShard(record.Key().DirectoryID).Index())
	return revival != nil && (record.Mutation.GetSequence() < revival.GetSequence() || record.Mutation.GetEpochPosition() <= revival.GetFeedPosition())
}

// isMovedByOtherOffice may block. It reports whether a directory has another path than formerPath, and this office's
// own moves do not account for that.
func (p *Preparer) isMovedByOtherOffice(directoryID, formerPath string) (bool, error) {
	if p.hub.IsCatalogFresh() && p.tree.FindDirectoryID(formerPath) == directoryID {
		return false, nil
	}
	response, err := p.hubCalls.Call(&call.Operation{}, p.hub.GetShard(directoryID), NewPathRequest(directoryID), hubcall.CallTimeout)
	if err != nil || !HasOtherPath(response, formerPath) {
		return false, err
	}
	suffix, formerPath := "", namespace.FoldName(formerPath)
	for _, link := range slices.Backward(response.GetLookup().GetPath()) {
		for _, ownPath := range replica.Load[api.MovedDirectory](p.primaryTerm, observed.PrefixMovedDirectory+directoryID).GetFormerPaths() {
			if namespace.FoldName(string(ownPath))+suffix == formerPath {
				return false, nil
			}
		}
		directoryID, suffix = link.GetDirectoryId(), link.GetName()+"/"+suffix
	}
	return true, nil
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
