package filer

import (
	"cmp"
	"errors"
	"slices"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// PinDirectory implements admin.PinDirectory.
func (c *Client) PinDirectory(request admin.PathRequest) (admin.PinsResponse, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return admin.PinsResponse{}, err
	}
	// Without the link, what the catalog knows is pinned, and fetched later.
	if c.view.CheckConnected() == nil {
		if err := c.view.CatchUp(); err != nil {
			return admin.PinsResponse{}, err
		}
	}
	target, err := c.view.LocateExisting(request.Path)
	if err != nil {
		return admin.PinsResponse{}, err
	}
	if err := c.view.FileSystem.PinDirectory(c.view.FsCaller, target.Attributes.Node); err != nil {
		return admin.PinsResponse{}, target.WrapError(err)
	}
	response, _, err := c.selectPins(func(pin filesystem.Pin) bool { return pin.DirectoryID == target.GetDirectoryID() })
	return response, err
}

// UnpinDirectory implements admin.UnpinDirectory. The path is the directory's present one, or the one
// that it had when it was pinned.
func (c *Client) UnpinDirectory(request admin.PathRequest) (admin.PinsResponse, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return admin.PinsResponse{}, err
	}
	target, locateErr := c.view.Locate(request.Path)
	response, directoryIDs, err := c.selectPins(func(pin filesystem.Pin) bool {
		return share.IsSamePath(pin.Path, request.Path) || locateErr == nil && target.IsDirectory() && pin.DirectoryID == target.GetDirectoryID()
	})
	if err == nil && len(directoryIDs) == 0 {
		err = (&share.Location{Path: share.CleanPath(request.Path)}).WrapError(errors.New("not pinned; 'leasefs pins' lists the pinned directories"))
	}
	for index, directoryID := range directoryIDs {
		err = errors.Join(err, c.view.FileSystem.UnpinDirectory(directoryID))
		response.Pins[index].State = admin.PinRemoved
	}
	return response, err
}

// ListPins implements admin.ListPins.
func (c *Client) ListPins(request admin.PathRequest) (admin.PinsResponse, error) {
	response, _, err := c.selectPins(func(pin filesystem.Pin) bool {
		return namespace.IsWithin(pin.Path, request.Path) && c.view.CanSee(pin.Path)
	})
	return response, err
}

func (c *Client) selectPins(isSelected func(filesystem.Pin) bool) (response admin.PinsResponse, directoryIDs []string, err error) {
	pins, limitBytes, err := c.view.FileSystem.ListPins()
	slices.SortStableFunc(pins, func(a, b filesystem.Pin) int { return cmp.Compare(a.Path, b.Path) })
	response = admin.PinsResponse{Pins: []admin.Pin{}, LimitBytes: limitBytes}
	for _, pin := range pins {
		if isSelected(pin) {
			directoryIDs = append(directoryIDs, pin.DirectoryID)
			response.Pins = append(response.Pins, admin.Pin{
				Path: pin.Path, FileCount: pin.FileCount, TotalBytes: pin.TotalBytes, CachedBytes: pin.CachedBytes, State: describePin(pin),
			})
		}
	}
	return response, directoryIDs, err
}

func describePin(pin filesystem.Pin) string {
	switch {
	case pin.IsListing:
		return admin.PinListing
	case pin.IsOverLimit:
		return admin.PinOverLimit
	case pin.CachedBytes < pin.TotalBytes:
		return admin.PinFetching
	default:
		return admin.PinComplete
	}
}
