package history

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	// maxDirectoriesPerPath bounds the directories, newest first, that a path stands for.
	maxDirectoriesPerPath = 64
	// MaxConcurrentReads bounds the calls to the hub that one request has in flight.
	MaxConcurrentReads = 32
)

// HistoricalDirectory is one of the directories that have had a path.
type HistoricalDirectory struct {
	ID      string
	Version *api.Entry // its last one under the path; of the present directory, only the inode
	EndTime int64      // when it left the path
}

// ListDirectories returns the directories that have had the path of target, newest first, at least one. It leaves out
// former ones that the caller cannot search. A target that does not exist gets the spelling of the first.
func (h *Reader) ListDirectories(target *share.Location) (directories []HistoricalDirectory, err error) {
	if target.IsDirectory() {
		directories = []HistoricalDirectory{{target.GetDirectoryID(), &api.Entry{Inode: target.GetInode()}, math.MaxInt64}}
		h.view.RecordDirectory(target)
	}
	if target.Parent == nil {
		return directories, nil
	}
	// The names on the present path are read in one round trip, not one for each level.
	var keys []namespace.Key
	for ancestor := target; ancestor.Parent != nil; ancestor = ancestor.Parent {
		if ancestor.Parent.Attributes != nil {
			keys = append(keys, namespace.DecodeKey(ancestor.GetKey()))
		}
	}
	if err := h.loadDirectoryHistories(keys...); err != nil {
		return nil, err
	}
	parents, err := h.ListDirectories(target.Parent)
	if err != nil {
		return nil, err
	}
	var refusal error
	for _, parent := range parents {
		key, endTime := namespace.NewKey(parent.ID, target.Name), parent.EndTime
		if err := h.loadDirectoryHistories(key); err != nil {
			return nil, err
		}
		for _, version := range h.directoryHistories[key] {
			former := HistoricalDirectory{version.GetInode().GetFileId(), version, endTime}
			endTime = min(endTime, version.GetCommitTime())
			if !namespace.IsDirectory(version.GetInode()) || version.GetCommitTime() > parent.EndTime || len(directories) == maxDirectoriesPerPath ||
				slices.ContainsFunc(directories, func(known HistoricalDirectory) bool { return known.ID == former.ID }) {
				continue
			}
			if err := h.view.CheckDirectory(former.ID); errors.Is(err, filesystem.ErrPermission) {
				refusal = err
			} else if err != nil {
				return nil, err
			} else {
				directories = append(directories, former)
			}
		}
	}
	if len(directories) == 0 {
		return nil, target.WrapError(cmp.Or(refusal, ErrNeverExisted))
	}
	if target.Attributes == nil {
		target.SetSpelling(directories[0].Version.GetInode().GetName())
	}
	return directories, nil
}

// loadDirectoryHistories adds the missing ones of keys to c.directoryHistories.
func (h *Reader) loadDirectoryHistories(keys ...namespace.Key) error {
	if err := h.view.CheckConnected(); err != nil { // afterwards the requests change nothing in h
		return err
	}
	var reads errgroup.Group
	reads.SetLimit(MaxConcurrentReads)
	histories := make([][]*api.Entry, len(keys))
	for index, key := range keys {
		var isLoaded bool
		if histories[index], isLoaded = h.directoryHistories[key]; !isLoaded {
			reads.Go(func() (err error) {
				histories[index], err = h.ReadVersions(key.Encode(), 0, MaxLength)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for index, key := range keys {
		h.directoryHistories[key] = histories[index]
	}
	return nil
}
