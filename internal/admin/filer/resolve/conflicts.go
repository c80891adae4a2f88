package resolve

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

const (
	maxShownRevisions = 1 << 16
	revisionLength    = 12

	incompleteExplanation = "The copy lacks some files of its set, so it cannot be kept in place of the original."
)

var explanations = map[api.Conflict_Cause]string{
	api.Conflict_LEASE_LOST:      "The save reached the hub after its office had lost the lock.",
	api.Conflict_NAME_COLLISION:  "Another office had created the same name.",
	api.Conflict_UNSEEN_HEAD:     "A later save replaced this version, and may not include its changes.",
	api.Conflict_RECOVERY:        "The save was interrupted or its file had been replaced, so the copy may be incomplete.",
	api.Conflict_PERMISSIONS:     "Permissions that were set during an outage did not take effect as set.",
	api.Conflict_RESTORED_BACKUP: "The edit began before the hub was restored from a backup.",
	api.Conflict_DELETION:        "The file was not deleted or renamed away, because another office had changed, moved or locked it. Repeat that if it is still needed.",
}

// ShowConflicts is ListConflicts, and notes the revisions that it shows, for ResolveConflict.
func (r *Resolver) ShowConflicts(request admin.ConflictsRequest) (admin.ConflictsResponse, error) {
	response, err := r.ListConflicts(request)
	for _, conflict := range response.Conflicts {
		if conflict.Revision != "" {
			r.shown.revisions.Add(shownConflict{r.view.Caller.UID, conflict.ID}, conflict.Revision)
			for _, originalPath := range listOriginalPaths(conflict) {
				r.shown.revisions.Add(shownConflict{r.view.Caller.UID, originalPath}, conflict.Revision)
			}
		}
	}
	return response, err
}

// listOriginalPaths returns the folded paths of the original of conflict and of its nearest document directory, if it has one.
func listOriginalPaths(conflict admin.Conflict) []string {
	original := namespace.FoldName(conflict.OriginalPath)
	for directory := path.Dir(original); directory != path.Dir(directory); directory = path.Dir(directory) {
		if namespace.IsDocumentDirectory(path.Base(directory)) {
			return []string{original, directory}
		}
	}
	return []string{original}
}

// ListConflicts returns one page of conflicts, in whole file sets.
func (r *Resolver) ListConflicts(request admin.ConflictsRequest) (admin.ConflictsResponse, error) {
	limit, err := share.CheckLimit(request.PageRequest)
	if err != nil {
		return admin.ConflictsResponse{}, err
	}
	hubConflicts, page := r.view.ReadConflicts(request)
	response := admin.ConflictsResponse{Conflicts: []admin.Conflict{}, Page: page}
	for _, members := range groupBySet(share.CutPage(hubConflicts, limit, &response.Page, (*api.Conflict).GetCursor)) {
		if _, err := r.followRecreatedOriginal(members); err != nil {
			return admin.ConflictsResponse{}, err
		}
		difference, _ := r.compareTrees(members) // the resolution reports the error
		response.Conflicts = append(response.Conflicts, r.convertSet(members, difference)...)
	}
	filter := namespace.NewFilter(request.Path, request.Filter)
	response.Branches = slices.DeleteFunc(r.view.ListSessions(), func(session admin.Lock) bool {
		return !session.IsBranch || !filter.Matches(session.Path, session.Holder.Name, session.Holder.Office) || !r.view.CanSee(session.Path)
	})
	return response, nil
}

// groupBySet splits a list into file sets, each sorted by path. A lone file is a set of one.
func groupBySet(conflicts []*api.Conflict) (sets [][]*api.Conflict) {
	for len(conflicts) > 0 {
		members, _ := namespace.CutPage(conflicts, 1, (*api.Conflict).GetCursor)
		slices.SortFunc(members, func(first, second *api.Conflict) int { return cmp.Compare(first.GetCopyPath(), second.GetCopyPath()) })
		sets, conflicts = append(sets, members), conflicts[len(members):]
	}
	return sets
}

// groupByDirectory splits the conflicts of one set by the directory of their copies. Only a document directory has several.
func groupByDirectory(members []*api.Conflict) (groups [][]*api.Conflict) {
	indexes := map[string]int{}
	for _, member := range members {
		directoryID := member.GetCopy().GetDirectoryId()
		if _, isKnown := indexes[directoryID]; !isKnown {
			indexes[directoryID], groups = len(groups), append(groups, nil)
		}
		groups[indexes[directoryID]] = append(groups[indexes[directoryID]], member)
	}
	return groups
}

// followRecreatedOriginal gives members, the conflicts of one set, the originals in the document directory that has
// replaced their removed one, if there is any that the caller may list. It also follows renames.
func (r *Resolver) followRecreatedOriginal(members []*api.Conflict) (isAnyRecreated bool, err error) {
	isAnyRecreated = detachMovedOriginals(members)
	for _, group := range groupByDirectory(members) {
		isRecreated, err := r.followRecreatedDirectory(group)
		if err != nil {
			return false, err
		}
		isAnyRecreated = isAnyRecreated || isRecreated
	}
	for _, member := range members {
		isFollowed, err := r.followRenamedOriginal(member)
		if err != nil {
			return false, err
		}
		isAnyRecreated = isAnyRecreated || isFollowed
	}
	return isAnyRecreated, nil
}

// detachMovedOriginals gives each of members, the conflicts of one set, the path in the original document directory that it has
// in the copy. An original whose subdirectory has been moved from there counts as absent.
func detachMovedOriginals(members []*api.Conflict) (isAnyMoved bool) {
	copyRoot, originalRoot := findTreeRoots(members)
	if copyRoot == "" {
		return false
	}
	for _, member := range members {
		relativePath, isInside := strings.CutPrefix(member.GetCopyPath(), copyRoot+"/")
		directory := path.Join(originalRoot, path.Dir(relativePath))
		if isInside && member.GetCopyHead() != nil && !share.IsSamePath(directory, path.Dir(member.GetOriginalPath())) {
			member.OriginalPath, member.OriginalHead = path.Join(directory, path.Base(member.GetOriginalPath())), &api.Entry{Key: member.GetOriginal()}
			member.UnmatchedHeads, isAnyMoved = nil, true
		}
	}
	return isAnyMoved
}

// followRecreatedDirectory is followRecreatedOriginal for the members in one directory.
func (r *Resolver) followRecreatedDirectory(members []*api.Conflict) (isRecreated bool, err error) {
	formerID := members[0].GetOriginal().GetDirectoryId()
	if members[0].GetCopy().GetDirectoryId() == formerID ||
		slices.ContainsFunc(members, func(member *api.Conflict) bool {
			return member.GetCopyHead() == nil || member.GetOriginalHead().GetInode() != nil
		}) ||
		!r.view.CanSee(members[0].GetOriginalPath()) {
		return false, nil
	}
	defer r.view.ForgetSince(r.view.CountReferences())
	directory, err := r.view.Locate(path.Dir(members[0].GetOriginalPath()))
	if errors.Is(err, filesystem.ErrNotDirectory) {
		return false, nil
	} else if err != nil || !directory.IsDirectory() || directory.GetDirectoryID() == formerID {
		return false, err
	}
	heads, err := r.history.ReadSetAtTime(namespace.SetID{DirectoryID: directory.GetDirectoryID()}, math.MaxInt64)
	for _, member := range members {
		member.Original, member.UnmatchedHeads = &api.Key{DirectoryId: directory.GetDirectoryID(), Name: member.GetOriginal().GetName()}, nil
		if index := slices.IndexFunc(heads, func(head *api.Entry) bool { return head.GetKey().GetName() == member.GetOriginal().GetName() }); index >= 0 {
			member.OriginalHead = heads[index]
			heads = slices.Delete(heads, index, index+1)
		}
	}
	members[0].UnmatchedHeads = slices.DeleteFunc(heads, func(head *api.Entry) bool { return head.GetConflictId() != "" })
	return true, err
}

// listUnmatchedOriginals returns the heads of the files in the original set that have no copy, without companions.
func (r *Resolver) listUnmatchedOriginals(members []*api.Conflict) (heads []*api.Entry) {
	var companions []string
	for _, member := range members {
		heads = append(heads, member.GetUnmatchedHeads()...)
		companions = append(companions, r.view.Companions.ListCompanions(member.GetOriginal().GetName())...)
	}
	return slices.DeleteFunc(heads, func(head *api.Entry) bool {
		return slices.Contains(companions, head.GetKey().GetName()) || r.view.Companions.IsOwnerFile(head.GetKey().GetName())
	})
}

// formatSiblingPath returns the path of head, which is in the directory of the original of member.
func formatSiblingPath(member *api.Conflict, head *api.Entry) string {
	return share.CleanPath(path.Dir(member.GetOriginalPath()) + "/" + head.GetInode().GetName())
}

func (r *Resolver) convertSet(members []*api.Conflict, difference treeDifference) []admin.Conflict {
	var versionIDs, unmatchedPaths []string
	for _, member := range members {
		versionIDs = append(versionIDs, member.GetId(), member.GetOriginalHead().GetVersionId(), member.GetCopyHead().GetVersionId())
	}
	for _, group := range groupByDirectory(members) {
		for _, head := range r.listUnmatchedOriginals(group) {
			if versionIDs = append(versionIDs, head.GetVersionId()); !r.hasLaterCopy(group[0], head) {
				unmatchedPaths = append(unmatchedPaths, formatSiblingPath(group[0], head))
			}
		}
	}
	for _, file := range difference.originalFiles {
		versionIDs, unmatchedPaths = append(versionIDs, file.head.GetVersionId()), append(unmatchedPaths, share.CleanPath(path.Join(difference.originalRoot, file.path)))
	}
	revision := identifier.Derive(versionIDs...)[:revisionLength]
	conflicts, isIncomplete := make([]admin.Conflict, len(members)), slices.ContainsFunc(members, (*api.Conflict).GetIsSetIncomplete)
	for index, member := range members {
		conflict := convertConflict(member)
		if isIncomplete {
			conflict.Explanation += " " + incompleteExplanation
		}
		if member.GetCopyHead() != nil {
			conflict.Revision, conflict.OnlyInOriginal = revision, unmatchedPaths
			conflict.Original = new(r.history.ConvertVersion(member.GetOriginalHead(), conflict.OriginalPath))
			conflict.Copy = new(r.history.ConvertVersion(member.GetCopyHead(), conflict.CopyPath))
		}
		conflicts[index] = conflict
	}
	return conflicts
}

func convertConflict(conflict *api.Conflict) admin.Conflict {
	return admin.Conflict{
		ID:           conflict.GetId(),
		SetID:        cmp.Or(conflict.GetTreeId(), conflict.GetSetId()),
		OriginalPath: share.CleanPath(conflict.GetOriginalPath()),
		CopyPath:     share.CleanPath(conflict.GetCopyPath()),
		User:         share.ConvertUser(conflict.GetUser()),
		SaveTime:     share.ConvertTime(conflict.GetSaveTime()),
		Cause:        strings.ToLower(strings.ReplaceAll(conflict.GetCause().String(), "_", "-")),
		Explanation:  cmp.Or(explanations[conflict.GetCause()], "The cause is unknown."),
		IsApplied:    conflict.GetApplied(),
		IsListed:     conflict.GetListedVersionNumber() != 0,
		IsResolved:   conflict.GetResolved(),
	}
}

// followRenamedOriginal makes the original of a lone file's conflict that file under its present name. It keeps the directory ID
// of member.Original, whose difference from the copy's would mean a document directory. A set keeps its names, which its members share.
func (r *Resolver) followRenamedOriginal(member *api.Conflict) (isFollowed bool, err error) {
	if member.GetOriginalHead().GetRenamedTo() == nil {
		return false, nil
	}
	head, err := r.history.FindRenamedFile(member.GetOriginalHead())
	if member.OriginalHead.RenamedTo = nil; head == nil {
		return false, err
	}
	key := namespace.DecodeKey(head.GetKey())
	directory, err := r.view.LocateDirectory(key.DirectoryID)
	presentPath := path.Join(directory.Path, head.GetInode().GetName())
	if errors.Is(err, filesystem.ErrPermission) || err == nil && !r.view.CanSee(presentPath) {
		return false, nil // it looks like a deletion
	} else if err != nil {
		return false, err
	}
	if member.GetSetId() != "" || member.GetTreeId() != "" || member.GetCopy().GetDirectoryId() != member.GetOriginal().GetDirectoryId() ||
		r.view.Companions.HasBackupSuffix(key.Name) || r.view.Companions.IsTemporary(key.Name) {
		member.OriginalHead.RenamedTo = &api.Key{DirectoryId: key.DirectoryID, Name: head.GetInode().GetName()}
		return false, nil
	}
	member.Original.Name, member.OriginalPath, member.OriginalHead, member.UnmatchedHeads = key.Name, presentPath, head, nil
	for _, name := range namespace.ListJournalNames(key.Name) {
		if journal, err := r.history.ReadHeadAtTime(&api.Key{DirectoryId: key.DirectoryID, Name: name}, math.MaxInt64); err != nil {
			return false, err
		} else if journal != nil {
			member.UnmatchedHeads = append(member.UnmatchedHeads, journal)
		}
	}
	return true, nil
}
