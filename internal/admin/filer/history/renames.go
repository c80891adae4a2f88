package history

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
)

// DirectoryDeparture is the deletion of a name, whose previous version was the directory with DirectoryID.
type DirectoryDeparture struct {
	Deletion    *api.Entry
	DirectoryID string
}

// LinkRenamedDirectories sets RenamedTo in each deletion whose directory has had another name since. The hub sets it only for files.
func (h *Reader) LinkRenamedDirectories(departures []DirectoryDeparture) error {
	var reads errgroup.Group
	reads.SetLimit(MaxConcurrentReads)
	for _, departure := range departures {
		if departure.Deletion.GetRenamedTo() != nil || departure.DirectoryID == "" {
			continue
		}
		reads.Go(func() error {
			response, err := h.view.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_LocateDirectoryId{LocateDirectoryId: departure.DirectoryID}})
			if control.GetCode(err) == api.HubError_NOT_FOUND {
				return nil
			}
			parentID := namespace.RootID
			for _, ancestor := range response.GetAncestors() {
				if ancestor.GetDirectoryId() == departure.DirectoryID && namespace.NewKey(parentID, ancestor.GetSpelling()) != namespace.DecodeKey(departure.Deletion.GetKey()) {
					departure.Deletion.RenamedTo = &api.Key{DirectoryId: parentID, Name: ancestor.GetSpelling()}
				}
				parentID = ancestor.GetDirectoryId()
			}
			return err
		})
	}
	return reads.Wait()
}

// ListDirectoryDepartures takes a lineage, newest first.
func ListDirectoryDepartures(lineage []HistoricalVersion) (departures []DirectoryDeparture) {
	previous := map[namespace.Key]*api.Inode{}
	for _, past := range slices.Backward(lineage) {
		key := namespace.DecodeKey(past.GetKey())
		if past.GetInode() == nil && namespace.IsDirectory(previous[key]) {
			departures = append(departures, DirectoryDeparture{past.Entry, previous[key].GetFileId()})
		}
		previous[key] = past.GetInode()
	}
	return departures
}

// FindRenamedFile returns the head of the file that left its name with deletion, or nil if it has been deleted since.
func (h *Reader) FindRenamedFile(deletion *api.Entry) (*api.Entry, error) {
	for range maxRenames {
		if deletion.GetRenamedTo() == nil {
			break
		}
		source, key := namespace.DecodeKey(deletion.GetKey()), namespace.NewKey(deletion.GetRenamedTo().GetDirectoryId(), deletion.GetRenamedTo().GetName())
		versions, err := h.ReadVersions(key.Encode(), 0, MaxLength)
		arrival := slices.IndexFunc(versions, func(version *api.Entry) bool {
			origin := version.GetInode().GetOrigin()
			return origin != nil && namespace.DecodeKey(origin.GetKey()) == source
		})
		if arrival < 0 {
			return nil, err
		}
		deletion = nil
		for index := arrival - 1; index >= 0 && deletion == nil; index-- {
			// A rename to a backup is a step of a save if the name has a later version.
			next := versions[index].GetRenamedTo()
			if versions[index].GetInode() == nil && (index == 0 || next == nil || !h.view.Companions.IsBackup(namespace.FoldName(next.GetName()), key.Name)) {
				deletion = versions[index]
			}
		}
		if deletion == nil && !namespace.IsDirectory(versions[0].GetInode()) {
			return versions[0], nil
		}
	}
	return nil, nil
}
