package outbox

import (
	"maps"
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
			!isLockFile(record.Key(), patterns) && removesFile(mutations, index)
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
	return !p.followsOwnMoves(directoryID, formerPath, response.GetLookup()), nil
}

// followsOwnMoves reports whether this office's moves of a directory and its ancestors lead from formerPath to the path in lookup.
func (p *Preparer) followsOwnMoves(directoryID, formerPath string, lookup *api.LookupResponse) bool {
	links, presentPath, reachedPaths := lookup.GetPath(), "", []string{namespace.FoldName(formerPath)}
	for index, link := range links {
		presentPath += link.GetName() + "/"
		linkedID := directoryID
		if index+1 < len(links) {
			linkedID = links[index+1].GetDirectoryId()
		}
		destination := observed.FormatMoveDestination(namespace.DecodeKey(link))
		if !slices.ContainsFunc(replica.Load[api.MovedDirectory](p.primaryTerm, observed.PrefixMoveDestinations+linkedID).GetFormerPaths(),
			func(ownDestination []byte) bool { return string(ownDestination) == destination }) {
			continue
		}
		for _, ownPath := range replica.Load[api.MovedDirectory](p.primaryTerm, observed.PrefixMovedDirectory+linkedID).GetFormerPaths() {
			for _, reachedPath := range reachedPaths {
				if suffix, isBeneath := strings.CutPrefix(reachedPath, namespace.FoldName(string(ownPath))); isBeneath && !slices.Contains(reachedPaths, presentPath+suffix) {
					reachedPaths = append(reachedPaths, presentPath+suffix)
				}
			}
		}
	}
	return slices.Contains(reachedPaths, presentPath)
}

// isSingleFile reports whether set is known to have one file, apart from the names that group creates and deletes.
func (p *Preparer) isSingleFile(set *api.FileSet, group *oplog.Group) bool {
	isPersistent, hasBase := map[string]bool{}, map[string]bool{}
	for _, member := range set.GetMembers() {
		isPersistent[member.GetName()], hasBase[member.GetName()] = member.GetVersionId() != "", member.GetVersionId() != ""
	}
	isVisited := map[string]bool{}
	for _, record := range group.ListSetRecords(namespace.SetID{DirectoryID: set.GetDirectoryId(), Stem: set.GetStem()}) {
		name := record.Key().Name
		hasBase[name] = hasBase[name] || !isVisited[name] && record.Mutation.GetBaseVersionId() != ""
		isVisited[name], isPersistent[name] = true, hasBase[name] || !record.IsDeletion()
	}
	maps.DeleteFunc(isPersistent, func(_ string, isKept bool) bool { return !isKept })
	return len(isPersistent) < 2 && !set.GetIsSparse() && p.catalog.IsListed(set.GetDirectoryId())
}

// removesFile reports whether the mutation at index is the last of its name, and leaves a file from before the group under no name.
func removesFile(mutations []*api.Mutation, index int) bool {
	removal, key := mutations[index], namespace.DecodeKey(mutations[index].GetKey())
	if removal.GetInode() != nil || removal.GetCompanion() || len(listLaterMutations(mutations, index)) > 0 {
		return false
	}
	isRenamedVersion := map[string]bool{}
	for position, placement := range mutations {
		origin := placement.GetInode().GetOrigin()
		if origin == nil || namespace.DecodeKey(origin.GetKey()) != key && !isRenamedVersion[origin.GetVersionId()] {
			continue
		}
		if !slices.ContainsFunc(listLaterMutations(mutations, position), isDeletion) {
			return false
		}
		isRenamedVersion[placement.GetVersionId()] = true
	}
	first := slices.IndexFunc(mutations, func(other *api.Mutation) bool { return namespace.DecodeKey(other.GetKey()) == key })
	return mutations[first].GetBaseVersionId() != ""
}

func isDeletion(mutation *api.Mutation) bool { return mutation.GetInode() == nil }
