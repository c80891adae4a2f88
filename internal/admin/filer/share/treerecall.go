package share

import (
	"errors"
	"path"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	// maxConcurrentRecalls lets the round trips of the leases overlap.
	maxConcurrentRecalls = 1024
	// maxRecallPasses bounds the passes of RecallTree. A recalled directory lease leaves the leases of the names that it has covered.
	maxRecallPasses = 3
	// recallProbeName is the name whose lease is requested to recall the lease of its directory. It is never created.
	recallProbeName = "leasefs-recall"
)

// TreeRecall is the result of RecallTree.
type TreeRecall struct {
	// Refusals has an error for each lease that another office keeps, by its path.
	Refusals map[string]error
	// IsIncomplete is set if the hub has more leases than it lists.
	IsIncomplete bool
}

// RecallTree takes the selected leases that other offices have beneath sharePath. An office returns a lease only after it has
// committed the changes under it.
func (v *View) RecallTree(sharePath string, isSelected func(*api.Lock) bool) (TreeRecall, error) {
	recall, isRequested, office := TreeRecall{Refusals: map[string]error{}}, map[namespace.Key]bool{}, v.FileSystem.GetSummary().Office
	for pass, hasDirectoryLease := 0, true; hasDirectoryLease && pass < maxRecallPasses; pass++ {
		var locks []*api.Lock
		hasDirectoryLease = false
		request := &api.ListLocksRequest{IncludeIdle: true, Limit: admin.MaxPageLength, Filter: &api.ListFilter{Within: sharePath}}
		for hasMore := true; hasMore; {
			list, err := v.ReadLocks(request)
			if err != nil {
				return recall, err
			}
			for _, lock := range list.GetLocks() {
				key := namespace.DecodeKey(lock.GetKey())
				request.Filter.After = lock.GetPath()
				if !isRequested[key] && lock.GetUser().GetOffice() != office && lock.GetFileDirectoryId() == "" && !v.Companions.IsLockFile(key.Name) && isSelected(lock) {
					locks, isRequested[key], hasDirectoryLease = append(locks, lock), true, hasDirectoryLease || key.Name == ""
				}
			}
			hasMore, recall.IsIncomplete = list.GetMore(), recall.IsIncomplete || list.GetIncomplete()
		}
		if err := v.recallLocks(locks, recall.Refusals); err != nil {
			return recall, err
		}
	}
	return recall, v.CatchUp()
}

// recallLocks adds to refusals. It skips the directories that this office cannot open, because it changes nothing there.
func (v *View) recallLocks(locks []*api.Lock, refusals map[string]error) error {
	if len(locks) == 0 {
		return nil
	}
	if err := v.CatchUp(); err != nil {
		return err
	}
	defer v.ForgetSince(v.CountReferences())
	var recalls errgroup.Group
	recalls.SetLimit(maxConcurrentRecalls)
	results := make([]error, len(locks))
	for index, lock := range locks {
		name := lock.GetKey().GetName()
		if name == "" {
			name = recallProbeName
		}
		directory, err := v.Locate(path.Dir(lock.GetPath()))
		switch {
		case v.Ctx.Err() != nil || errors.Is(err, filesystem.ErrPermission) || errors.Is(err, filesystem.ErrNotDirectory):
		case err != nil:
			results[index] = err
		case directory.IsDirectory() && directory.GetDirectoryID() == lock.GetKey().GetDirectoryId():
			recalls.Go(func() error {
				results[index] = v.recallName(directory, name)
				return nil
			})
		}
	}
	_ = recalls.Wait() // each error is in results
	for index, err := range results {
		if err != nil && !errors.Is(err, filesystem.ErrPermission) {
			refusals[CleanPath(locks[index].GetPath())] = err
		}
	}
	return v.Ctx.Err()
}
