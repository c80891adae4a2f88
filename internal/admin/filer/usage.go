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

// snapshotCommitTimeout leaves time for the rest of a command's minute.
const snapshotCommitTimeout = 30 * time.Second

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

// PrepareSnapshot returns the spelled path and the ID of a directory, once the hub has this office's earlier saves.
func (c *Client) PrepareSnapshot(sharePath string) (spelledPath, directoryID string, err error) {
	return describeDirectory(c.locateCommittedDirectory(sharePath, true))
}

// LocateCommittedDirectory is PrepareSnapshot, but waits for this office's saves only if the hub lacks the directory.
func (c *Client) LocateCommittedDirectory(sharePath string) (spelledPath, directoryID string, err error) {
	return describeDirectory(c.locateCommittedDirectory(sharePath, false))
}

// LocateCommittedPath is LocateCommittedDirectory with the IDs of all components of the path.
func (c *Client) LocateCommittedPath(sharePath string) (spelledPath string, directoryIDs []string, err error) {
	target, err := c.locateCommittedDirectory(sharePath, false)
	if err != nil {
		return "", nil, err
	}
	for component := target; component.Parent != nil; component = component.Parent {
		directoryIDs = slices.Insert(directoryIDs, 0, component.GetDirectoryID())
	}
	return target.Path, directoryIDs, nil
}

func describeDirectory(target *share.Location, err error) (spelledPath, directoryID string, _ error) {
	if err != nil {
		return "", "", err
	}
	return target.Path, target.GetDirectoryID(), nil
}

func (c *Client) locateCommittedDirectory(sharePath string, awaitsSaves bool) (*share.Location, error) {
	if err := c.view.Caller.RequireAdministrator(); err != nil {
		return nil, err
	}
	if err := c.view.CatchUp(); err != nil {
		return nil, err
	}
	target, err := c.locateDirectory(sharePath)
	if err != nil {
		return nil, err
	}
	if label, err := c.view.FileSystem.GetLabel(target.Attributes.Node); !awaitsSaves && err == nil && !label.IsUncommitted {
		return target, nil
	}
	if err := c.view.WaitInSlices(snapshotCommitTimeout, c.view.FileSystem.WaitCommitted); err != nil {
		return nil, fmt.Errorf("nothing was changed, because this office's saves are not committed yet: %w", err)
	}
	return c.locateDirectory(sharePath) // its commit can give a new directory another ID
}
