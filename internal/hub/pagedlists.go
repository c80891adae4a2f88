package hub

import (
	"cmp"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/router"
)

// A shard knows no paths, so it reports all its locks or conflicts. The node that serves the office completes the
// paths, filters and sorts the rows, and sends one page over the link.

// selectPage sorts rows by cursor, and returns the page after a cursor.
func selectPage[Row any](rows []Row, after string, limit uint32, getCursor func(Row) string) (page []Row, hasMore bool) {
	rows = slices.DeleteFunc(rows, func(row Row) bool { return getCursor(row) <= after })
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(getCursor(a), getCursor(b)) })
	return namespace.CutPage(rows, int(clampLimit(limit)), getCursor)
}

func (n *Node) listLocks(requester *api.Requester, request *api.ListLocksRequest) (*api.HubResponse, *api.HubError) {
	part := newForward(n.selectShard(request.GetKey().GetDirectoryId()), requester, &api.HubRequest{
		Body: &api.HubRequest_ListLocks{ListLocks: &api.ListLocksRequest{
			Key: request.Key, IncludeIdle: request.IncludeIdle, OmitAbsent: request.OmitAbsent, Limit: maxShardRows,
		}},
	})
	var responses []*api.ForwardResponse
	var err *api.HubError
	if request.Key == nil {
		responses, err = n.router.CallShards(part, requestTimeout)
	} else {
		responses, err = n.router.CallAll([]*api.ForwardRequest{part}, requestTimeout)
	}
	if err != nil {
		return nil, err
	}
	merged := &api.ListLocksResponse{}
	var directoryIDs []string
	for _, response := range responses {
		merged.Incomplete = merged.Incomplete || response.Response.ListLocks.More
		for _, lock := range response.Response.ListLocks.Locks {
			merged.Locks, directoryIDs = append(merged.Locks, lock), append(directoryIDs, cmp.Or(lock.FileDirectoryId, lock.Key.DirectoryId))
		}
	}
	// The lock of one name is reported while another shard is down, with IDs in its path.
	links, err := n.router.FindLastLinks(directoryIDs, pathTimeout)
	if err != nil && request.Key == nil {
		return nil, err
	}
	filter := namespace.NewFilter(request.Filter.GetWithin(), request.Filter.GetText())
	merged.Locks = slices.DeleteFunc(merged.Locks, func(lock *api.Lock) bool {
		lock.Path = links.FormatPath(cmp.Or(lock.FileDirectoryId, lock.Key.DirectoryId), lock.Path)
		return !filter.Matches(lock.Path, lock.User.GetName(), lock.User.GetOffice())
	})
	if request.Key == nil {
		merged.Locks = mergeFileLocks(merged.Locks)
	}
	merged.MatchCount = uint32(len(merged.Locks))
	merged.Locks, merged.More = selectPage(merged.Locks, request.Filter.GetAfter(), request.Limit, (*api.Lock).GetPath)
	return &api.HubResponse{ListLocks: merged}, nil
}

// mergeFileLocks keeps one row for each path and office, which is in use if any of its leases is.
func mergeFileLocks(locks []*api.Lock) (merged []*api.Lock) {
	indexes := map[[2]string]int{}
	for _, lock := range locks {
		identity := [2]string{lock.Path, lock.User.GetOffice()}
		switch index, isListed := indexes[identity]; {
		case !isListed:
			indexes[identity], merged = len(merged), append(merged, lock)
		case lock.InUse && (!merged[index].InUse || lock.FileDirectoryId == ""):
			merged[index] = lock
		}
	}
	return merged
}

func (n *Node) listConflicts(requester *api.Requester, request *api.ListConflictsRequest) (*api.HubResponse, *api.HubError) {
	responses, err := n.router.CallShards(newForward(0, requester, &api.HubRequest{
		Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: request.IncludeResolved, Limit: maxShardRows}},
	}), requestTimeout)
	if err != nil {
		return nil, err
	}
	merged := &api.ListConflictsResponse{}
	var directoryIDs []string
	for _, response := range responses {
		merged.Incomplete = merged.Incomplete || response.Response.ListConflicts.More
		for _, conflict := range response.Response.ListConflicts.Conflicts {
			merged.Conflicts = append(merged.Conflicts, conflict)
			directoryIDs = append(directoryIDs, cmp.Or(conflict.PresentDirectoryId, conflict.Original.DirectoryId), conflict.Copy.DirectoryId)
		}
	}
	links, err := n.router.FindLastLinks(directoryIDs, pathTimeout)
	if err != nil {
		return nil, err
	}
	merged.Conflicts = slices.DeleteFunc(merged.Conflicts, func(conflict *api.Conflict) bool {
		resolveRenamedCopy(links, conflict)
		return conflict.Resolved && !request.IncludeResolved
	})
	// The members of a file set match together, and share a cursor.
	getSetID := func(conflict *api.Conflict) string { return cmp.Or(conflict.TreeId, conflict.SetId, conflict.Id) }
	filter := namespace.NewFilter(request.Filter.GetWithin(), request.Filter.GetText())
	isMatch, saveTimes := map[string]bool{}, map[string]int64{}
	for _, conflict := range merged.Conflicts {
		conflict.OriginalPath = links.FormatPath(cmp.Or(conflict.PresentDirectoryId, conflict.Original.DirectoryId), conflict.OriginalPath)
		conflict.CopyPath = formatCopyPath(links, conflict)
		setID := getSetID(conflict)
		saveTimes[setID] = max(saveTimes[setID], conflict.SaveTime)
		isMatch[setID] = isMatch[setID] || slices.ContainsFunc([]string{conflict.OriginalPath, conflict.CopyPath}, func(path string) bool {
			return filter.Matches(path, conflict.User.GetName(), conflict.User.GetOffice())
		})
	}
	merged.Conflicts = slices.DeleteFunc(merged.Conflicts, func(conflict *api.Conflict) bool {
		setID := getSetID(conflict)
		conflict.Cursor = fmt.Sprintf("%019d-%s", saveTimes[setID], setID)
		return !isMatch[setID]
	})
	merged.MatchCount = uint32(len(merged.Conflicts))
	merged.Conflicts, merged.More = selectPage(merged.Conflicts, request.Filter.GetAfter(), request.Limit, (*api.Conflict).GetCursor)
	return &api.HubResponse{ListConflicts: merged}, nil
}

// resolveRenamedCopy marks conflict as resolved if its copy has a directory of its own, and a user has renamed that or moved it out of its tree.
// The shard of the conflict does not see such a rename.
func resolveRenamedCopy(links router.Links, conflict *api.Conflict) {
	link, isOutsideTree := links[conflict.Copy.DirectoryId], false
	for _, ancestorID := range links.ListAncestors(conflict.Copy.DirectoryId) { // only the top of a tree has a conflict name
		if conflict.TreeId != "" && link != nil && !namespace.IsConflictName(link.Spelling) && !namespace.IsDocumentDirectory(namespace.FoldName(link.Spelling)) {
			link, isOutsideTree = links[ancestorID], ancestorID == namespace.RootID
		}
	}
	if conflict.Copy.DirectoryId != conflict.Original.DirectoryId && (isOutsideTree || link != nil && !namespace.IsConflictName(link.Spelling)) {
		conflict.Resolved, conflict.OriginalHead, conflict.CopyHead, conflict.UnmatchedHeads = true, nil, nil, nil
	}
}

// formatCopyPath gives a listed copy in a removed directory a path in the nearest ancestor that exists, where it opens.
func formatCopyPath(links router.Links, conflict *api.Conflict) string {
	directoryID, spelling := conflict.Copy.DirectoryId, conflict.CopyPath
	for _, ancestorID := range links.ListAncestors(directoryID) {
		if link := links[ancestorID]; link.GetRemovedDirectory() != nil && conflict.ListedVersionNumber != 0 {
			directoryID, spelling = link.ParentId, namespace.FormatRelocatedName(conflict.Id, conflict.CopyPath)
		}
	}
	return links.FormatPath(directoryID, spelling)
}
