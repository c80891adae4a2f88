package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
)

// maxLimitsPerRequest is below the hub's limit.
const maxLimitsPerRequest = 500

// ReadLimits returns the limits of each of versions. It repeats a request while the connection moves to another hub node.
func (h *Reader) ReadLimits(versions ...*api.Entry) (limits []*api.VersionLimits, err error) {
	if err := cmp.Or(h.view.Ctx.Err(), h.view.CheckConnected()); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(share.HubTimeout); len(limits) < len(versions); {
		var refs []*api.VersionRef
		for _, version := range versions[len(limits):min(len(versions), len(limits)+maxLimitsPerRequest)] {
			refs = append(refs, &api.VersionRef{Key: version.GetKey(), VersionNumber: version.GetVersionNumber()})
		}
		switch page, err := h.view.FileSystem.ReadLimits(refs); {
		case err == nil:
			limits, deadline = append(limits, page...), time.Now().Add(share.HubTimeout)
		case !errors.Is(err, filesystem.ErrUnavailable) || time.Now().After(deadline) || share.IsOutage(h.view.FileSystem.GetSummary()):
			return nil, err
		default:
			time.Sleep(share.RetryInterval)
		}
	}
	return limits, nil
}

// LimitVersion returns the inode of version within the later permissions of its document.
func (h *Reader) LimitVersion(version *api.Entry) (*api.Inode, error) {
	limits, err := h.ReadLimits(version)
	if err != nil {
		return nil, err
	}
	return h.ApplyLimits(version, limits[0])
}

// ApplyLimits fails if the directories of limits keep the caller from version.
func (h *Reader) ApplyLimits(version *api.Entry, limits *api.VersionLimits) (*api.Inode, error) {
	if access.IsExcluded(limits) {
		return nil, fmt.Errorf("%w: it is or was in a share that excludes this office", filesystem.ErrPermission)
	}
	if !h.view.Caller.IsAdministrator() && !access.CanReach(limits, h.view.GetUser()) {
		return nil, filesystem.ErrPermission
	}
	return access.ApplyLimits(version.GetInode(), limits.GetFiles(), access.RootUID), nil
}

// CheckCopyLimits applies filesystem.Past.ReadCopyLimits to the node of target.
func (h *Reader) CheckCopyLimits(target *share.Location) error {
	if h.view.Caller.IsAdministrator() {
		return nil
	}
	limits, err := h.view.FileSystem.ReadCopyLimits(h.view.Caller.UID, target.Attributes.Node)
	if err != nil {
		return target.WrapError(err)
	}
	isExcluded := func(original *api.Inode) bool { return !access.Allows(original, h.view.GetUser(), access.Read) }
	if !access.CanReach(limits, h.view.GetUser()) || slices.ContainsFunc(limits.GetFiles(), isExcluded) {
		return target.WrapError(filesystem.ErrPermission)
	}
	return nil
}
