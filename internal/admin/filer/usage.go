package filer

import (
	"path"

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
	target, err := c.view.LocateExisting(request.Path)
	if err != nil {
		return admin.UsageResponse{}, err
	}
	if !target.IsDirectory() {
		return admin.UsageResponse{}, target.WrapError(filesystem.ErrNotDirectory)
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
