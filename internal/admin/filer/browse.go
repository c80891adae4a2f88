package filer

import (
	"errors"
	"maps"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// BrowseDirectory implements admin.BrowseDirectory. A name's cursor is its folded form.
func (c *Client) BrowseDirectory(request admin.BrowseRequest) (admin.BrowseResponse, error) {
	limit, err := checkLimit(request.PageRequest)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	target, err := c.locate(request.Path)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	if target.attributes != nil && !target.isDirectory() {
		return admin.BrowseResponse{}, target.wrapError(filesystem.ErrNotDirectory)
	}
	directories, err := c.listDirectories(target)
	if err != nil {
		return admin.BrowseResponse{}, err
	}
	names := map[string]*api.BrowsedName{}
	for index, directory := range slices.Backward(directories) { // a newer directory's name replaces an older one's
		err := c.checkAccess(directory.version.GetInode(), access.Read|access.Search)
		if err == nil && directory.version.GetKey() != nil {
			err = c.checkListing(directory.id)
		}
		if err != nil && (index == 0 || !errors.Is(err, errPermission)) {
			return admin.BrowseResponse{}, target.wrapError(err)
		} else if err != nil {
			continue
		}
		if err := c.collectNames(names, directory, request, limit+1, target); err != nil {
			return admin.BrowseResponse{}, err
		}
	}
	response := admin.BrowseResponse{Path: target.path, Names: []admin.BrowsedName{}}
	foldedNames := cutPage(slices.Sorted(maps.Keys(names)), limit, &response.Page, func(folded string) string { return folded })
	var departures []directoryDeparture
	for _, folded := range foldedNames {
		if inode := names[folded].GetLatest().GetInode(); namespace.IsDirectory(inode) && names[folded].GetDeletion() != nil {
			departures = append(departures, directoryDeparture{names[folded].GetDeletion(), inode.GetFileId()})
		}
	}
	ownDeletion := &api.Entry{Key: directories[0].version.GetKey()}
	if target.attributes == nil {
		departures = append(departures, directoryDeparture{ownDeletion, directories[0].id})
	}
	if err := c.linkRenamedDirectories(departures); err != nil {
		return admin.BrowseResponse{}, err
	}
	response.RenamedTo = c.convertVersion(ownDeletion, target.path).RenamedTo
	for _, folded := range foldedNames {
		latest, deletion := names[folded].GetLatest(), names[folded].GetDeletion()
		spelling := latest.GetInode().GetName()
		name := admin.BrowsedName{Name: spelling, Version: c.convertVersion(latest, path.Join(target.path, spelling))}
		if deletion != nil {
			name.Deletion = new(c.convertVersion(deletion, name.Path))
		}
		response.Names = append(response.Names, name)
	}
	return response, nil
}

// collectNames adds up to limit names of directory, which has had the path of target. Those that moved away with it count as renamed.
func (c *Client) collectNames(names map[string]*api.BrowsedName, directory pastDirectory, request admin.BrowseRequest, limit int, target *location) error {
	isFormer := directory.version.GetKey() != nil
	for after := request.After; limit > 0; {
		page, err := c.readNames(&api.BrowseRequest{
			Start: &api.Key{DirectoryId: directory.id, Name: after}, Text: request.Filter,
			OnlyDeleted: request.OnlyDeleted && !isFormer, Limit: uint32(min(limit, admin.MaxPageLength)),
		})
		for _, name := range page.GetNames() {
			after = name.GetLatest().GetKey().GetName()
			isLater := name.GetLatest().GetVersionNumber() == 1 && name.GetLatest().GetCommitTime() > directory.endTime
			if isLater || isFormer && request.OnlyDeleted && c.hasChild(target, after) {
				continue
			}
			if isFormer && name.GetDeletion() == nil {
				name.Deletion = &api.Entry{CommitTime: directory.endTime, RenamedTo: &api.Key{DirectoryId: directory.id, Name: name.GetLatest().GetInode().GetName()}}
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
func (c *Client) hasChild(directory *location, name string) bool {
	defer c.forgetSince(len(c.references))
	child, err := c.locateChild(directory, name)
	return err == nil && child.attributes != nil
}

func (c *Client) readNames(request *api.BrowseRequest) (*api.InspectResponse, error) {
	return c.inspectTree(&api.InspectRequest{Body: &api.InspectRequest_Browse{Browse: request}})
}
