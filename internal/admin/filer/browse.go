package filer

import (
	"errors"
	"maps"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// BrowseDirectory implements admin.BrowseDirectory. A name's cursor is its folded form.
func (c *Client) BrowseDirectory(request admin.BrowseRequest) (admin.BrowseResponse, error) {
	limit, err := share.CheckLimit(request.PageRequest)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	target, err := c.view.Locate(request.Path)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	if target.Attributes != nil && !target.IsDirectory() {
		return admin.BrowseResponse{}, target.WrapError(filesystem.ErrNotDirectory)
	}
	directories, err := c.history.ListDirectories(target)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	names := map[string]*api.BrowsedName{}
	for index, directory := range slices.Backward(directories) { // a newer directory's name replaces an older one's
		err := c.view.CheckAccess(directory.Version.GetInode(), access.Read|access.Search)
		if err == nil && directory.Version.GetKey() != nil {
			err = c.view.CheckListing(directory.ID)
		}
		if err != nil && (index == 0 || !errors.Is(err, filesystem.ErrPermission)) {
			return admin.BrowseResponse{}, target.WrapError(err)
		} else if err != nil {
			continue
		}
		if err := c.collectNames(names, directory, request, limit+1, target); err != nil {
			return admin.BrowseResponse{}, err
		}
	}
	response := admin.BrowseResponse{Path: target.Path, Names: []admin.BrowsedName{}}
	foldedNames := share.CutPage(slices.Sorted(maps.Keys(names)), limit, &response.Page, func(folded string) string { return folded })
	var departures []history.DirectoryDeparture
	for _, folded := range foldedNames {
		if inode := names[folded].GetLatest().GetInode(); namespace.IsDirectory(inode) && names[folded].GetDeletion() != nil {
			departures = append(departures, history.DirectoryDeparture{Deletion: names[folded].GetDeletion(), DirectoryID: inode.GetFileId()})
		}
	}
	ownDeletion := &api.Entry{Key: directories[0].Version.GetKey()}
	if target.Attributes == nil {
		departures = append(departures, history.DirectoryDeparture{Deletion: ownDeletion, DirectoryID: directories[0].ID})
	}
	if err := c.history.LinkRenamedDirectories(departures); err != nil {
		return admin.BrowseResponse{}, err
	}
	response.RenamedTo = c.history.ConvertVersion(ownDeletion, target.Path).RenamedTo
	for _, folded := range foldedNames {
		latest, deletion := names[folded].GetLatest(), names[folded].GetDeletion()
		spelling := latest.GetInode().GetName()
		name := admin.BrowsedName{Name: spelling, Version: c.history.ConvertVersion(latest, path.Join(target.Path, spelling))}
		if deletion != nil {
			name.Deletion = new(c.history.ConvertVersion(deletion, name.Path))
		}
		response.Names = append(response.Names, name)
	}
	return response, nil
}

// collectNames adds up to limit names of directory, which has had the path of target. Those that moved away with it count as renamed.
func (c *Client) collectNames(names map[string]*api.BrowsedName, directory history.HistoricalDirectory, request admin.BrowseRequest, limit int, target *share.Location) error {
	isFormer := directory.Version.GetKey() != nil
	for after := request.After; limit > 0; {
		page, err := c.readNames(&api.BrowseRequest{
			Start: &api.Key{DirectoryId: directory.ID, Name: after}, Text: request.Filter,
			OnlyDeleted: request.OnlyDeleted && !isFormer, Limit: uint32(min(limit, admin.MaxPageLength)),
		})
		for _, name := range page.GetNames() {
			after = name.GetLatest().GetKey().GetName()
			isLater := name.GetLatest().GetVersionNumber() == 1 && name.GetLatest().GetCommitTime() > directory.EndTime
			if isLater || isFormer && request.OnlyDeleted && c.hasChild(target, after) {
				continue
			}
			if isFormer && name.GetDeletion() == nil {
				name.Deletion = &api.Entry{CommitTime: directory.EndTime, RenamedTo: &api.Key{DirectoryId: directory.ID, Name: name.GetLatest().GetInode().GetName()}}
			}
			names[after] = name
			limit--
		}
		if !page.GetMore() {
			return err
		}
	}
	return nil
}

// hasChild reports whether name exists in directory.
func (c *Client) hasChild(directory *share.Location, name string) bool {
	defer c.view.ForgetSince(c.view.CountReferences())
	child, err := c.view.LocateChild(directory, name)
	return err == nil && child.Attributes != nil
}

func (c *Client) readNames(request *api.BrowseRequest) (*api.InspectResponse, error) {
	return c.view.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_Browse{Browse: request}})
}
