package shard

import (
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

func inspectTree(c *call, request *api.InspectRequest) (response *api.InspectResponse, err *api.HubError) {
	err = c.readConfirmed(func(view state.View) {
		switch body := request.Body.(type) {
		case *api.InspectRequest_Browse:
			response = browseDirectory(view, body.Browse)
		case *api.InspectRequest_Activity:
			response = &api.InspectResponse{Activity: view.History().ReadActivity(body.Activity)}
		case *api.InspectRequest_ReadCounters:
			response = &api.InspectResponse{Counters: view.Retention().ReadCounters(body.ReadCounters.GetQueries())}
		case *api.InspectRequest_SettingsUnlessRevision:
			response = &api.InspectResponse{}
			if settings := view.GetSettings(); settings.Revision != body.SettingsUnlessRevision {
				response.Settings = settings
			}
		default:
			response = scanChanges(view, request.GetScanChanges())
		}
	})
	return response, err
}

// omitChunks reduces the content of version to its size, and returns version.
func omitChunks(version *api.Entry) *api.Entry {
	if content := version.GetInode().GetContent(); content != nil {
		version.Inode.Content = &api.Content{Size: content.Size}
	}
	return version
}

func browseDirectory(view state.View, request *api.BrowseRequest) *api.InspectResponse {
	response, budget, text := &api.InspectResponse{}, Budget{EntryCount: int(request.Limit)}, namespace.FoldName(request.Text)
	view.ScanEntries(namespace.DecodeKey(request.Start), func(head *api.Entry) bool {
		if !strings.Contains(head.Key.Name, text) || request.OnlyDeleted && head.Inode != nil {
			return true
		}
		name := &api.BrowsedName{Latest: head}
		if head.Inode == nil {
			name.Deletion = head
			view.ScanVersions(namespace.DecodeKey(head.Key), head.VersionNumber, func(version *api.Entry, _ bool) bool {
				name.Latest = version
				return version.Inode == nil
			})
		}
		if name.Latest.Inode == nil || name.Latest.Hidden {
			return true
		}
		if response.More = !budget.Spend(omitChunks(name.Latest)); !response.More {
			response.Names = append(response.Names, name)
		}
		return !response.More
	})
	return response
}

// scanChanges returns the seconds that show the versions in some directories, or the files that they deleted.
func scanChanges(view state.View, request *api.ScanChangesRequest) *api.InspectResponse {
	response, remainingCount := &api.InspectResponse{}, int(request.GetVersionLimit())
	addVersion := func(version *api.Entry, _ bool) bool {
		second := version.CommitTime / int64(time.Second)
		if version.Inode == nil {
			second--
		} else if namespace.IsDirectory(version.Inode) {
			response.SubdirectoryIds = append(response.SubdirectoryIds, version.Inode.FileId)
		}
		response.Seconds = append(response.Seconds, second)
		remainingCount--
		response.More = remainingCount <= 0
		return !response.More
	}
	for _, directoryID := range request.GetDirectoryIds() {
		view.ScanEntries(namespace.Key{DirectoryID: directoryID}, func(head *api.Entry) bool {
			if head.VersionNumber == 1 {
				return addVersion(head, true)
			}
			view.ScanVersions(namespace.DecodeKey(head.Key), 0, addVersion)
			return !response.More
		})
		if response.More {
			break
		}
	}
	slices.Sort(response.Seconds)
	response.Seconds, response.SubdirectoryIds = slices.Compact(response.Seconds), slices.Compact(response.SubdirectoryIds)
	return response
}

// findLastLink returns the link of a directory, or the one that it had when it was removed, or nil.
func findLastLink(view state.View, directoryID string) *api.DirectoryLink {
	if removal := view.GetRemoval(directoryID); removal != nil {
		return &api.DirectoryLink{
			DirectoryId: directoryID, ParentId: removal.Key.GetDirectoryId(), Spelling: removal.Directory.GetName(),
			RemovedDirectory: access.ExtractPermissions(removal.Directory),
		}
	}
	return view.GetLink(directoryID)
}
