package shard

import (
	"cmp"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// trimConflicts keeps limit conflicts of response, newest first. Listed copies are frequent, so they follow all others.
func trimConflicts(response *api.ListConflictsResponse, limit uint32) {
	slices.SortFunc(response.Conflicts, func(a, b *api.Conflict) int {
		return cmp.Or(cmp.Compare(min(a.ListedVersionNumber, 1), min(b.ListedVersionNumber, 1)), cmp.Compare(b.SaveTime, a.SaveTime), cmp.Compare(a.Id, b.Id))
	})
	if len(response.Conflicts) > int(limit) {
		response.Conflicts, response.More = response.Conflicts[:limit], true
	}
}

// listConflicts leaves only the spellings in the paths.
func listConflicts(c *call, request *api.ListConflictsRequest) (*api.ListConflictsResponse, *api.HubError) {
	response := &api.ListConflictsResponse{}
	return response, c.readConfirmed(func(view state.View) {
		view.Copies().ScanConflicts(func(conflict *api.Conflict) {
			if request.IncludeResolved || !conflict.Resolved {
				response.Conflicts = append(response.Conflicts, conflict)
			}
			if len(response.Conflicts) > 2*int(request.Limit) {
				trimConflicts(response, request.Limit)
			}
		})
		if request.IncludeResolved {
			view.Copies().ScanListedCopies(func(conflict *api.Conflict) bool {
				response.Conflicts = append(response.Conflicts, conflict)
				return len(response.Conflicts) <= int(request.Limit)
			})
		}
		trimConflicts(response, request.Limit)
		addHeads(view, response.Conflicts)
	})
}

// addHeads gives each conflict that can be resolved the present state of both its sides.
func addHeads(view state.View, conflicts []*api.Conflict) {
	sets := map[string][]*api.Conflict{}
	for _, conflict := range conflicts {
		if conflict.Resolved || conflict.ListedVersionNumber != 0 {
			continue
		}
		conflict.OriginalHead = summarizeHead(view.GetEntry(namespace.DecodeKey(conflict.Original)))
		conflict.CopyHead = summarizeHead(view.GetEntry(namespace.DecodeKey(conflict.Copy)))
		conflict.IsSetIncomplete = conflict.IsSetIncomplete || conflict.TreeId != "" && view.Copies().IsTreeIncomplete(conflict.TreeId)
		if conflict.SetId != "" {
			sets[conflict.SetId] = append(sets[conflict.SetId], conflict)
		} else if !namespace.IsDirectory(conflict.CopyHead.Inode) {
			conflict.UnmatchedHeads = listJournalHeads(view, namespace.DecodeKey(conflict.Original))
		}
	}
	for _, members := range sets {
		// The previous release stopped at 2*MaxSetMembers names without a mark.
		isCut := len(members) >= 2*namespace.MaxSetMembers && len(members) <= 2*namespace.MaxSetMembers+namespace.MaxGroupMutations
		members[0].UnmatchedHeads = listUnmatchedHeads(view, members)
		if isCut && members[0].UnmatchedHeads != nil || len(members[0].UnmatchedHeads) >= namespace.MaxSetMembers ||
			slices.ContainsFunc(members, (*api.Conflict).GetIsSetIncomplete) {
			members[0].UnmatchedHeads, members[0].IsSetIncomplete = nil, true
		}
	}
}

// listUnmatchedHeads returns the files of the original set of members that have no copy and were not replaced by one.
func listUnmatchedHeads(view state.View, members []*api.Conflict) (heads []*api.Entry) {
	original := namespace.DecodeKey(members[0].Original)
	set := namespace.NewSetID(original, members[0].Copy.DirectoryId != original.DirectoryID)
	isMatched := map[string]bool{}
	for _, member := range members {
		isMatched[member.Original.Name] = true
	}
	// The copy that an outdated save has made omits the unrelated files with its stem.
	hasWholeStem := set.Stem == "" || slices.ContainsFunc(members, func(member *api.Conflict) bool { return member.Cause != api.Conflict_UNSEEN_HEAD })
	isKnownFormat := slices.ContainsFunc(members, func(member *api.Conflict) bool { return namespace.HasMultiFileSuffix(member.Original.Name) })
	addHead := func(head *api.Entry) {
		key := namespace.DecodeKey(head.Key)
		database, isJournal := namespace.GetDatabaseKey(key)
		isMember := set.Contains(key) && (hasWholeStem || isJournal && isMatched[database.Name] || isKnownFormat && namespace.HasMultiFileSuffix(key.Name))
		if head.Inode != nil && !namespace.IsDirectory(head.Inode) && head.ConflictId == "" && !isMatched[head.Key.Name] && isMember &&
			!view.Copies().IsReplacedByCopy(members[0].SetId, key) {
			heads = append(heads, summarizeHead(head))
		}
	}
	names, prefix := set.ListCandidates()
	for _, name := range names {
		addHead(view.GetEntry(namespace.Key{DirectoryID: set.DirectoryID, Name: name}))
	}
	view.ScanEntries(namespace.Key{DirectoryID: set.DirectoryID, Name: prefix}, func(head *api.Entry) bool {
		hasPrefix := strings.HasPrefix(head.Key.Name, prefix)
		if hasPrefix {
			addHead(head)
		}
		return hasPrefix && len(heads) < namespace.MaxSetMembers
	})
	return heads
}

func listJournalHeads(view state.View, database namespace.Key) (heads []*api.Entry) {
	for _, name := range namespace.ListJournalNames(database.Name) {
		if head := view.GetEntry(namespace.Key{DirectoryID: database.DirectoryID, Name: name}); head.Inode != nil && !namespace.IsDirectory(head.Inode) {
			heads = append(heads, summarizeHead(head))
		}
	}
	return heads
}

// summarizeHead removes the parts of head whose size has no small bound.
func summarizeHead(head *api.Entry) *api.Entry {
	if head.Inode != nil {
		head.Inode.Xattrs = nil
	}
	return omitChunks(head)
}
