package filer

import (
	"fmt"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
)

// ReadUsage implements admin.ReadUsage. It requires root, because the sums include directories that a user cannot search.
func (c *Client) ReadUsage(request admin.UsageRequest) (admin.UsageResponse, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return admin.UsageResponse{}, err
	}
	limit, err := share.CheckLimit(admin.PageRequest{Limit: request.Limit})
	if err != nil {
		return admin.UsageResponse{}, err
	}
	target, err := c.locateDirectory(request.Path)
	if err != nil {
		return admin.UsageResponse{}, err
	}
	inspection, err := c.view.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_SubtreeUsage{
		SubtreeUsage: &api.SubtreeUsageRequest{DirectoryId: target.GetDirectoryID(), Limit: uint32(limit)},
	}})
	if err != nil {
		return admin.UsageResponse{}, target.WrapError(err)
	}
	usage := inspection.GetSubtreeUsage()
	response := admin.UsageResponse{
		Total: convertUsage(target.Path, usage.GetTotal()), Own: convertUsage(target.Path, usage.GetOwn()),
		Subdirectories: []admin.Usage{}, OmittedCount: int(usage.GetSubdirectoryCount()) - len(usage.GetSubdirectories()),
	}
	for _, subdirectory := range usage.GetSubdirectories() {
		response.Subdirectories = append(response.Subdirectories, convertUsage(path.Join(target.Path, subdirectory.Spelling), subdirectory.Total))
	}
	return response, nil
}

func convertUsage(sharePath string, usage *api.SpaceUsage) admin.Usage {
	return admin.Usage{
		Path: sharePath, FileCount: uint64(usage.GetCurrentCount()), CurrentBytes: uint64(usage.GetCurrentBytes()),
		VersionCount: uint64(usage.GetHistoricalCount()), HistoricalBytes: uint64(usage.GetHistoricalBytes()),
	}
}

func (c *Client) locateDirectory(sharePath string) (*share.Location, error) {
	target, err := c.view.LocateExisting(sharePath)
	if err == nil && !target.IsDirectory() {
		return nil, target.WrapError(filesystem.ErrNotDirectory)
	}
	return target, err
}

// PrepareSnapshot returns the spelled path and the ID of a directory, once the hub has this office's earlier saves beneath it,
// except those of setAsidePaths.
func (c *Client) PrepareSnapshot(sharePath string) (spelledPath, directoryID string, setAsidePaths []string, err error) {
	target, quarantined, err := c.locateCommittedDirectory(sharePath, true)
	if err != nil {
		return "", "", nil, err
	}
	for _, save := range quarantined {
		setAsidePaths = append(setAsidePaths, save.Path)
	}
	return target.Path, target.GetDirectoryID(), setAsidePaths, nil
}

// LocateCommittedDirectory is PrepareSnapshot, but waits for this office's saves only if the hub lacks the directory.
func (c *Client) LocateCommittedDirectory(sharePath string) (spelledPath, directoryID string, err error) {
	target, _, err := c.locateCommittedDirectory(sharePath, false)
	if err != nil {
		return "", "", err
	}
	return target.Path, target.GetDirectoryID(), nil
}

// LocateCommittedPath is LocateCommittedDirectory with the IDs of all components of the path.
func (c *Client) LocateCommittedPath(sharePath string) (spelledPath string, directoryIDs []string, err error) {
	target, _, err := c.locateCommittedDirectory(sharePath, false)
	if err != nil {
		return "", nil, err
	}
	for component := target; component.Parent != nil; component = component.Parent {
		directoryIDs = slices.Insert(directoryIDs, 0, component.GetDirectoryID())
	}
	return target.Path, directoryIDs, nil
}

func (c *Client) locateCommittedDirectory(sharePath string, awaitsSaves bool) (*share.Location, []filesystem.QuarantinedSave, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return nil, nil, err
	}
	if err := c.view.CatchUp(); err != nil {
		return nil, nil, err
	}
	target, err := c.locateDirectory(sharePath)
	if err != nil {
		return nil, nil, err
	}
	if label, err := c.view.FileSystem.GetLabel(target.Attributes.Node); !awaitsSaves && err == nil && !label.IsUncommitted {
		return target, nil, nil
	}
	quarantined, err := c.view.WaitCommitted(target, share.CommitTimeout)
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was changed, because this office's saves are not committed yet: %w", err)
	}
	target, err = c.locateDirectory(sharePath) // its commit can give a new directory another ID
	return target, quarantined, err
}

// WaitCommittedAt is WaitCommitted for the earlier saves at and beneath sharePath.
func (c *Client) WaitCommittedAt(sharePath string, timeout time.Duration) error {
	_, err := c.view.WaitCommittedAt(sharePath, timeout)
	return err
}
