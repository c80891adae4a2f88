package share

import (
	"cmp"
	"path"

	"leasefs/api"
	"leasefs/internal/core/access"
)

// CheckDirectory checks that the caller may search a directory wherever it is now.
func (v *View) CheckDirectory(directoryID string) (err error) {
	if !v.Caller.IsAdministrator() {
		_, err = v.LocateDirectory(directoryID)
	}
	return err
}

// LocatedDirectory is where a directory is now, or was when it was removed.
type LocatedDirectory struct {
	Path        string
	permissions *api.Inode
	// UnlistedPath is the longest prefix of Path whose parent the caller may not list, or empty.
	UnlistedPath string
}

// LocateDirectory fails unless the latest permissions of a directory and its ancestors let the caller search them.
// An administrator also gets the paths in a share that excludes the office.
func (v *View) LocateDirectory(directoryID string) (LocatedDirectory, error) {
	located, isKnown := v.locatedDirectories[directoryID]
	if isKnown {
		return located, nil
	}
	response, err := v.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_LocateDirectoryId{LocateDirectoryId: directoryID}})
	if err != nil {
		return LocatedDirectory{}, err
	}
	for _, ancestor := range response.GetAncestors() {
		if !v.Caller.IsAdministrator() {
			if err := cmp.Or(v.checkExclusion(ancestor.GetDirectoryId()), v.checkPermissions(ancestor.GetPermissions(), access.Search)); err != nil {
				return LocatedDirectory{}, err
			}
		}
		located.Path = path.Join(located.Path, ancestor.GetSpelling())
		if located.permissions != nil && v.checkPermissions(located.permissions, access.Read) != nil {
			located.UnlistedPath = located.Path
		}
		located.permissions = ancestor.GetPermissions()
	}
	v.locatedDirectories[directoryID] = located
	return located, nil
}

// CheckListing checks that the caller may list a directory other than the root, wherever it is now.
func (v *View) CheckListing(directoryID string) error {
	if v.Caller.IsAdministrator() {
		return nil
	}
	located, err := v.LocateDirectory(directoryID)
	if err != nil {
		return err
	}
	return v.CheckAccess(located.permissions, access.Read|access.Search)
}

// InspectTree sends request to the hub.
func (v *View) InspectTree(request *api.InspectRequest) (*api.InspectResponse, error) {
	response, err := v.CallHub(&api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}})
	return response.GetInspect(), err
}

// RecordDirectory saves LocateDirectory the request for an existing directory.
func (v *View) RecordDirectory(directory *Location) {
	v.locatedDirectories[directory.GetDirectoryID()] = LocatedDirectory{Path: directory.Path, permissions: directory.GetInode()}
}

// ForgetDirectories discards the results of LocateDirectory, after a directory has been moved.
func (v *View) ForgetDirectories() { clear(v.locatedDirectories) }
