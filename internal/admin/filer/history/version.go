package history

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// ErrAbsentThen reports a path without a version at the requested time.
var ErrAbsentThen = errors.New("did not exist at that time")

// FindVersion returns a file or symlink in the history of target, with its chunks. The default is the last one.
func (h *Reader) FindVersion(target *share.Location, selector admin.VersionSelector) (*api.Entry, error) {
	if selector.Version != 0 && selector.VersionID != "" {
		return nil, errors.New("give either a version's number or its ID")
	}
	version, err := h.searchLineage(target, func(version *api.Entry) bool {
		switch {
		case selector.VersionID != "":
			return version.GetVersionId() == selector.VersionID
		case selector.Version != 0:
			return version.GetVersionNumber() == selector.Version
		}
		return version.GetInode() != nil
	})
	switch {
	case err != nil:
		return nil, err
	case version == nil && selector.VersionID != "":
		err = fmt.Errorf("has no version with the ID %q", selector.VersionID)
	case version == nil && selector.Version != 0:
		err = fmt.Errorf("has no version %d", selector.Version)
	case version == nil:
		err = ErrNeverExisted
	case version.GetInode() == nil:
		err = fmt.Errorf("version %d is a deletion", version.GetVersionNumber())
	case namespace.IsDirectory(version.GetInode()):
		err = fmt.Errorf("version %d is a directory; give a time instead", version.GetVersionNumber())
	default:
		return version, nil
	}
	return nil, target.WrapError(err)
}

// FindVersionAtTime returns what target had at wallTime, with its chunks. A file or a directory that has been renamed
// since counts with what it had under its former name. The result has no key if it is the present directory.
func (h *Reader) FindVersionAtTime(target *share.Location, wallTime int64) (*api.Entry, error) {
	if target.Parent == nil {
		return &api.Entry{Inode: target.GetInode()}, nil
	}
	directoryIDs, err := h.ListDirectoriesAtTime(target.Parent, wallTime)
	if err != nil {
		return nil, err
	}
	for _, directoryID := range directoryIDs {
		head, err := h.ReadHeadAtTime(namespace.NewKey(directoryID, target.Name).Encode(), wallTime)
		if head != nil && target.Attributes == nil {
			target.SetSpelling(head.GetInode().GetName())
		}
		if head != nil || err != nil {
			return head, err
		}
	}
	wasAbsent := map[namespace.Key]bool{}
	version, err := h.searchLineage(target, func(version *api.Entry) bool {
		key := namespace.DecodeKey(version.GetKey())
		if version.GetCommitTime() > wallTime || wasAbsent[key] {
			return false
		}
		wasAbsent[key] = version.GetInode() == nil
		return !wasAbsent[key]
	})
	if version != nil { // a former name's part of the lineage does not say when the file left it
		version, err = h.ReadHeadAtTime(version.GetKey(), wallTime)
	}
	if version != nil || err != nil {
		return version, err
	}
	if target.IsDirectory() {
		page, err := h.ReadHistory(&api.HistoryRequest{Key: &api.Key{DirectoryId: target.GetDirectoryID()}, Limit: 1, AtTime: wallTime, IncludeExpired: true})
		if err != nil || len(page.GetVersions()) > 0 {
			return &api.Entry{Inode: target.GetInode()}, err
		}
	}
	return nil, target.WrapError(ErrAbsentThen)
}

// ListDirectoriesAtTime returns the IDs of the directories that target may have been at wallTime: first the one that had
// its path then, and last the present one, which may have had another path.
func (h *Reader) ListDirectoriesAtTime(target *share.Location, wallTime int64) (directoryIDs []string, err error) {
	if target.Parent == nil {
		return []string{namespace.RootID}, nil
	}
	parentIDs, err := h.ListDirectoriesAtTime(target.Parent, wallTime)
	if err != nil {
		return nil, err
	}
	for _, parentID := range parentIDs {
		head, err := h.ReadHeadAtTime(namespace.NewKey(parentID, target.Name).Encode(), wallTime)
		if id := head.GetInode().GetFileId(); namespace.IsDirectory(head.GetInode()) && id != "" {
			directoryIDs, err = append(directoryIDs, id), h.view.CheckDirectory(id)
		}
		if err != nil {
			return nil, target.WrapError(err)
		}
	}
	if target.IsDirectory() && !slices.Contains(directoryIDs, target.GetDirectoryID()) {
		directoryIDs = append(directoryIDs, target.GetDirectoryID())
	}
	return directoryIDs, nil
}

// ReadHeadAtTime returns nil if key did not exist at wallTime. The result may have expired.
func (h *Reader) ReadHeadAtTime(key *api.Key, wallTime int64) (*api.Entry, error) {
	page, err := h.ReadHistory(&api.HistoryRequest{Key: key, Limit: 1, AtTime: wallTime, IncludeExpired: true})
	if heads := page.GetVersions(); len(heads) > 0 && heads[0].GetInode() != nil {
		return heads[0], nil
	}
	return nil, err
}

// searchLineage returns the newest version of target for which isMatch is true, with its chunks, or nil.
// A target that does not exist gets its stored spelling.
func (h *Reader) searchLineage(target *share.Location, isMatch func(*api.Entry) bool) (*api.Entry, error) {
	for _, limit := range []int{firstPageLength, MaxLength} {
		lineage, err := h.ReadLineage(target, limit)
		if err != nil {
			return nil, err
		}
		AdoptSpelling(target, lineage)
		if index := slices.IndexFunc(lineage, func(past HistoricalVersion) bool { return isMatch(past.Entry) }); index >= 0 {
			return h.ReadChunks(lineage[index].Entry)
		}
		if len(lineage) < limit {
			break
		}
	}
	return nil, nil
}

// ReadChunks reads version again, whole.
func (h *Reader) ReadChunks(version *api.Entry) (*api.Entry, error) {
	page, err := h.ReadHistory(&api.HistoryRequest{Key: version.GetKey(), Limit: 1, BeforeVersionNumber: version.GetVersionNumber() + 1})
	if err != nil {
		return nil, err
	}
	if len(page.GetVersions()) == 0 || page.GetVersions()[0].GetVersionNumber() != version.GetVersionNumber() {
		return nil, fmt.Errorf("version %d has just expired", version.GetVersionNumber())
	}
	return page.GetVersions()[0], nil
}

// ConvertVersion describes entry, a version of sharePath, for the admin API.
func (h *Reader) ConvertVersion(entry *api.Entry, sharePath string) admin.Version {
	version := admin.Version{
		Path:       sharePath,
		Version:    entry.GetVersionNumber(),
		VersionID:  entry.GetVersionId(),
		Kind:       share.DescribeKind(entry.GetInode()),
		Size:       entry.GetInode().GetContent().GetSize(),
		User:       share.ConvertUser(entry.GetUser()),
		SaveTime:   share.ConvertTime(entry.GetSaveTime()),
		CommitTime: share.ConvertTime(entry.GetCommitTime()),
		Fence:      entry.GetFence(),
	}
	// A move into a directory that the caller cannot search looks like a deletion.
	if destination := entry.GetRenamedTo(); destination != nil {
		if directory, err := h.view.LocateDirectory(destination.GetDirectoryId()); err == nil {
			version.RenamedTo = path.Join(directory.Path, destination.GetName())
		}
	}
	return version
}

// A file set is restored whole or not at all, because a mixture of two of its states is no valid document.

// ErrExpired reports a version that the retention policy has removed.
var ErrExpired = errors.New("its version of that time is no longer kept")
