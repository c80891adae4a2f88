package restore

import (
	"errors"
	"math"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// A directory's restoration treats a conflict copy like any other file, unless it has been removed to resolve its conflict.

// copyStatus is what has become of a version that may be a conflict copy.
type copyStatus int

const (
	copyRequired  copyStatus = iota // it is no copy, still exists, or was deleted like its original
	copyUnmatched                   // it has been removed, and has no original that could tell why
	copyDiscarded                   // it has been removed, and its original has not
)

// isDiscardedCopy reports whether versions, which are a file set or one name of directory, are a conflict copy that
// has been removed whole to resolve its conflict.
func (r *restoration) isDiscardedCopy(directory *share.Location, versions ...*api.Entry) (isDiscarded bool, err error) {
	if slices.ContainsFunc(versions, func(version *api.Entry) bool {
		return version.GetConflictId() == "" || version.GetKey().GetDirectoryId() != directory.GetDirectoryID()
	}) {
		return false, nil
	}
	for _, version := range versions {
		status, err := r.readCopyStatus(directory, version)
		if err != nil || status == copyRequired {
			return false, err
		}
		isDiscarded = isDiscarded || status == copyDiscarded
	}
	return isDiscarded, nil
}

func (r *restoration) readCopyStatus(directory *share.Location, version *api.Entry) (copyStatus, error) {
	defer r.view.ForgetSince(r.view.CountReferences())
	present, err := r.view.LocateChild(directory, version.GetInode().GetName())
	if err != nil || present.Attributes != nil {
		return copyRequired, err
	}
	conflicts, page := r.view.ReadConflicts(admin.ConflictsRequest{Path: path.Join(directory.Path, version.GetInode().GetName()), IncludeResolved: true})
	index := slices.IndexFunc(conflicts, func(conflict *api.Conflict) bool { return conflict.GetId() == version.GetConflictId() })
	switch {
	case page.HubError != "":
		return copyRequired, directory.WrapError(errors.New(page.HubError))
	case index < 0 || conflicts[index].GetOriginal().GetDirectoryId() != directory.GetDirectoryID(): // a resolution removes the directory of such a copy
		return copyRequired, nil
	case namespace.IsJournalName(version.GetKey().GetName()): // its database deletes and creates the original
		return copyUnmatched, nil
	}
	original := conflicts[index].GetOriginal()
	if past, err := r.history.ReadHeadAtTime(original, r.pages.time); past == nil {
		return copyUnmatched, err
	}
	if hasLeft, err := r.hasLeftDirectory(original, version.GetKey()); hasLeft || err != nil {
		return copyRequired, err
	}
	return copyDiscarded, nil
}

// hasLeftDirectory reports whether the document of original was gone from its directory at the removal of the copy at copyKey,
// or has been deleted under its own name or the one that it had then.
func (r *restoration) hasLeftDirectory(original, copyKey *api.Key) (bool, error) {
	copyHeads, err := r.history.ReadVersions(copyKey, 0, 1)
	if err != nil {
		return true, err
	}
	startTime, removalTime := r.pages.time, int64(math.MaxInt64) // the removal may be uncommitted
	if len(copyHeads) > 0 && copyHeads[0].GetInode() == nil {
		removalTime = copyHeads[0].GetCommitTime()
	}
	// A copy that has moved to another directory may have been followed by its original.
	isCopyMoved := len(copyHeads) > 0 && isMoveToOtherDirectory(copyHeads[0])
	for key, isVisited := namespace.DecodeKey(original), map[namespace.Key]bool{}; !isVisited[key]; {
		isVisited[key] = true
		versions, err := r.history.ReadVersions(key.Encode(), 0, history.MaxLength)
		if err != nil || len(versions) == 0 { // it was deleted before its rename was committed
			return true, err
		}
		isDeleted := slices.ContainsFunc(versions, func(later *api.Entry) bool {
			return later.GetInode() == nil && (later.GetRenamedTo() == nil || isCopyMoved && isMoveToOtherDirectory(later)) && later.GetCommitTime() > startTime
		})
		index := slices.IndexFunc(versions, func(head *api.Entry) bool { return head.GetCommitTime() <= removalTime })
		if isDeleted || index < 0 || versions[index].GetInode() != nil {
			return isDeleted, nil
		}
		next := versions[index].GetRenamedTo()
		if next.GetDirectoryId() != original.GetDirectoryId() {
			return true, nil
		}
		key, startTime = namespace.NewKey(next.GetDirectoryId(), next.GetName()), removalTime
	}
	return true, nil
}

func isMoveToOtherDirectory(version *api.Entry) bool {
	return version.GetRenamedTo() != nil && version.GetRenamedTo().GetDirectoryId() != version.GetKey().GetDirectoryId()
}
