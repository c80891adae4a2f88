package filer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
)

// maxLimitsPerRequest is below the hub's limit.
const maxLimitsPerRequest = 500

// readLimits returns the limits of each of versions. It repeats a request while the connection moves to another hub node.
func (c *Client) readLimits(versions ...*api.Entry) (limits []*api.VersionLimits, err error) {
	if err := cmp.Or(c.ctx.Err(), c.checkConnected()); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(hubTimeout); len(limits) < len(versions); {
		var refs []*api.VersionRef
		for _, version := range versions[len(limits):min(len(versions), len(limits)+maxLimitsPerRequest)] {
			refs = append(refs, &api.VersionRef{Key: version.GetKey(), VersionNumber: version.GetVersionNumber()})
		}
		switch page, err := c.fileSystem.ReadLimits(refs); {
		case err == nil:
			limits, deadline = append(limits, page...), time.Now().Add(hubTimeout)
		case !errors.Is(err, filesystem.ErrUnavailable) || time.Now().After(deadline) || isOutage(c.fileSystem.GetSummary()):
			return nil, err
		default:
			time.Sleep(retryInterval)
		}
	}
	return limits, nil
}

// limitVersion returns the inode of version within the later permissions of its document.
func (c *Client) limitVersion(version *api.Entry) (*api.Inode, error) {
	limits, err := c.readLimits(version)
	if err != nil {
		return nil, err
	}
	return c.applyLimits(version, limits[0])
}

// applyLimits fails if the directories of limits keep the caller from version.
func (c *Client) applyLimits(version *api.Entry, limits *api.VersionLimits) (*api.Inode, error) {
	if !c.caller.IsAdministrator() && !access.CanReach(limits, c.getUser()) {
		return nil, errPermission
	}
	return access.ApplyLimits(version.GetInode(), limits.GetFiles(), access.RootUID), nil
}

// checkCopyLimits applies filesystem.Past.ReadCopyLimits to the node of target.
func (c *Client) checkCopyLimits(target *location) error {
	if c.caller.IsAdministrator() {
		return nil
	}
	limits, err := c.fileSystem.ReadCopyLimits(c.caller.UID, target.attributes.Node)
	if err != nil {
		return target.wrapError(err)
	}
	isExcluded := func(original *api.Inode) bool { return !access.Allows(original, c.getUser(), access.Read) }
	if !access.CanReach(limits, c.getUser()) || slices.ContainsFunc(limits.GetFiles(), isExcluded) {
		return target.wrapError(errPermission)
	}
	return nil
}
