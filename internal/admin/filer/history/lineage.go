package history

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	// MaxLength bounds the versions that one request reads of one name, and those of a lineage.
	MaxLength = 200_000
	// firstPageLength is read first, because most requests need only recent versions.
	firstPageLength = 256
	shortLifetime   = 8
	// maxRenames bounds the renames that one request follows.
	maxRenames = 1024
)

// ErrNeverExisted reports a path without any version.
var ErrNeverExisted = fmt.Errorf("%w, now or in any earlier version", filesystem.ErrNotFound)

// HistoricalVersion is a version, without its chunks, and the path that it had.
type HistoricalVersion struct {
	*api.Entry
	Path         string
	replacesFile bool
}

// versionKey identifies a version.
type versionKey struct {
	namespace.Key
	number uint64
}

// lineageReader collects the versions of one path from several names.
type lineageReader struct {
	*Reader
	limit      int
	versions   []HistoricalVersion
	isListed   map[versionKey]bool
	isFollowed map[string]bool // by the version ID of an origin
}

// ReadLineage returns the newest limit versions of target, newest first. They are those of its name in each
// directory that has had its parent's path, and those that a file among them had before it was renamed.
func (h *Reader) ReadLineage(target *share.Location, limit int) ([]HistoricalVersion, error) {
	r := &lineageReader{Reader: h, limit: limit, isListed: map[versionKey]bool{}, isFollowed: map[string]bool{}}
	if target.Parent == nil {
		versions, err := h.ReadVersions(namespace.RootKey.Encode(), 0, limit)
		for _, version := range versions {
			r.versions = append(r.versions, HistoricalVersion{Entry: version})
		}
		return r.versions, err
	}
	if target.Attributes == nil && target.Parent.Attributes != nil && namespace.IsRelocatedName(target.Name) {
		key, err := control.ResolveListedName(namespace.DecodeKey(target.GetKey()), h.view.CallHub)
		if err != nil {
			return nil, err
		}
		if key.DirectoryID != target.Parent.GetDirectoryID() {
			return h.readRelocatedCopy(target, key)
		}
	}
	directories, err := h.ListDirectories(target.Parent)
	if err != nil {
		return nil, err
	}
	for index, directory := range directories {
		nameLimit := limit
		if index > 0 || target.Parent.Attributes == nil { // a directory that was moved away may have any number of later versions
			nameLimit = MaxLength
		}
		versions, err := h.ReadVersions(namespace.NewKey(directory.ID, target.Name).Encode(), 0, nameLimit)
		if err != nil {
			return nil, err
		}
		r.addVersions(target.Parent.Path, slices.DeleteFunc(versions, func(version *api.Entry) bool { return version.GetCommitTime() > directory.EndTime }))
	}
	for start := 0; start < len(r.versions); {
		added := r.versions[start:]
		start = len(r.versions)
		if err := r.followOrigins(added); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(r.versions, func(first, second HistoricalVersion) int {
		return cmp.Or(cmp.Compare(second.GetCommitTime(), first.GetCommitTime()), cmp.Compare(second.GetVersionNumber(), first.GetVersionNumber()))
	})
	return r.versions[:min(len(r.versions), limit)], nil
}

// readRelocatedCopy returns the only version of the listed copy at key, whose directory has been removed.
func (h *Reader) readRelocatedCopy(target *share.Location, key namespace.Key) (lineage []HistoricalVersion, err error) {
	if err := h.view.CheckDirectory(key.DirectoryID); err != nil {
		return nil, target.WrapError(err)
	}
	versions, err := h.ReadVersions(key.Encode(), 0, 1)
	for _, version := range versions {
		lineage = append(lineage, HistoricalVersion{Entry: version, Path: target.Path})
	}
	return lineage, err
}

// addVersions takes versions of one name, newest first.
func (r *lineageReader) addVersions(directoryPath string, versions []*api.Entry) {
	var spelling string // a deletion has the spelling of the version before it
	hadFile := false
	for _, version := range slices.Backward(versions) {
		spelling = cmp.Or(version.GetInode().GetName(), spelling, version.GetKey().GetName())
		if key := (versionKey{namespace.DecodeKey(version.GetKey()), version.GetVersionNumber()}); !r.isListed[key] {
			r.versions, r.isListed[key] = append(r.versions, HistoricalVersion{version, path.Join(directoryPath, spelling), hadFile}), true
		}
		hadFile = version.GetInode() != nil
	}
}

// followOrigins adds the versions that the files of renamed had under their previous names. It reads them
// concurrently, because a program that saves by renaming can give every version an origin.
func (r *lineageReader) followOrigins(renamed []HistoricalVersion) error {
	var reads errgroup.Group
	reads.SetLimit(MaxConcurrentReads)
	directoryPaths, histories := make([]string, len(renamed)), make([][]*api.Entry, len(renamed))
	for index, past := range renamed {
		origin := past.GetInode().GetOrigin()
		key := namespace.DecodeKey(origin.GetKey())
		if origin == nil || r.isFollowed[origin.GetVersionId()] || len(r.isFollowed) == maxRenames {
			continue
		}
		r.isFollowed[origin.GetVersionId()] = true
		directory, err := r.view.LocateDirectory(key.DirectoryID)
		if directoryPaths[index] = directory.Path; errors.Is(err, filesystem.ErrPermission) || control.GetCode(err) == api.HubError_NOT_FOUND {
			continue // the history ends here, also if the directory was renamed or removed before it reached the hub
		} else if err != nil {
			return errors.Join(err, reads.Wait())
		}
		reads.Go(func() (err error) {
			histories[index], err = r.readLifetime(past.Entry)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for index, past := range renamed {
		// A file that was written once and then replaced a document is a step of a save, with the same bytes.
		if len(histories[index]) > 1 || !past.replacesFile {
			r.addVersions(directoryPaths[index], histories[index])
		}
	}
	return nil
}

// readLifetime returns the versions that the previous name of a file had from the rename back to its creation.
// It starts with a few, because a reused temporary name has a long history of short lives.
func (r *lineageReader) readLifetime(renamed *api.Entry) (lifetime []*api.Entry, err error) {
	origin := renamed.GetInode().GetOrigin()
	// The number in an origin can be too low, if its office did not know all the versions of the name.
	for _, attempt := range []struct {
		beforeNumber uint64
		limit        int
	}{{origin.GetVersionNumber() + 1, shortLifetime}, {origin.GetVersionNumber() + 1, r.limit + shortLifetime}, {0, MaxLength}} {
		request := &api.HistoryRequest{Key: origin.GetKey(), BeforeVersionNumber: attempt.beforeNumber, OmitChunks: true, IncludeExpired: true}
		versions, err := r.readPages(request, attempt.limit)
		if err != nil {
			return nil, err
		}
		start := slices.IndexFunc(versions, func(version *api.Entry) bool { return version.GetVersionId() == origin.GetVersionId() })
		if start < 0 && attempt.beforeNumber == 0 { // a later change of the name has superseded that version in the office
			start = slices.IndexFunc(versions, func(version *api.Entry) bool {
				return version.GetInode().GetFileId() == renamed.GetInode().GetFileId() && version.GetSaveTime() <= renamed.GetSaveTime()
			})
		}
		if start < 0 {
			continue
		}
		lifetime = versions[start:]
		if end := slices.IndexFunc(lifetime, func(version *api.Entry) bool { return version.GetInode() == nil }); end >= 0 {
			lifetime = lifetime[:end]
		} else if len(versions) == shortLifetime && attempt.limit == shortLifetime {
			continue
		}
		break
	}
	return slices.DeleteFunc(lifetime, (*api.Entry).GetExpired), nil
}

// AdoptSpelling gives a name that does not exist the spelling that it had last.
func AdoptSpelling(target *share.Location, lineage []HistoricalVersion) {
	if index := slices.IndexFunc(lineage, func(past HistoricalVersion) bool { return share.IsSamePath(past.Path, target.Path) }); index >= 0 && target.Attributes == nil {
		target.SetSpelling(path.Base(lineage[index].Path))
	}
}

// ReadVersions returns the newest limit versions of key whose numbers are below beforeNumber, newest first and without
// their chunks. A beforeNumber of 0 is no bound.
func (h *Reader) ReadVersions(key *api.Key, beforeNumber uint64, limit int) ([]*api.Entry, error) {
	return h.readPages(&api.HistoryRequest{Key: key, BeforeVersionNumber: beforeNumber, OmitChunks: true}, limit)
}

func (h *Reader) readPages(request *api.HistoryRequest, limit int) (versions []*api.Entry, err error) {
	for pageLength := firstPageLength; len(versions) < limit; pageLength = admin.MaxPageLength {
		request.Limit = uint32(min(limit-len(versions), pageLength))
		page, err := h.ReadHistory(request)
		if err != nil {
			return nil, err
		}
		if versions = append(versions, page.GetVersions()...); !page.GetMore() {
			break
		}
		request.BeforeVersionNumber = versions[len(versions)-1].GetVersionNumber()
	}
	return versions, nil
}

// ReadHistory sends one history request to the hub.
func (h *Reader) ReadHistory(request *api.HistoryRequest) (*api.HistoryResponse, error) {
	response, err := h.view.CallHub(&api.HubRequest{Body: &api.HubRequest_History{History: request}})
	return response.GetHistory(), err
}
