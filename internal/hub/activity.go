package hub

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/router"
	"leasefs/internal/hub/shard"
)

// activityPageTime bounds the search for one page, so that a filter that matches little does not exceed the caller's timeout.
const activityPageTime = 3 * time.Second

// mergeActivity returns the next rows of all shards in order, as far as each has read.
func (n *Node) mergeActivity(requester *api.Requester, request *api.ActivityRequest) (*api.ActivityPage, *api.HubError) {
	responses, err := n.router.CallShards(newForward(0, requester, newInspection(&api.InspectRequest{
		Body: &api.InspectRequest_Activity{Activity: request},
	})), requestTimeout)
	if err != nil {
		return nil, err
	}
	merged := &api.ActivityPage{}
	for _, response := range responses {
		page := response.Response.GetInspect().GetActivity()
		merged.Rows = append(merged.Rows, page.GetRows()...)
		if next := page.GetNext(); len(next) > 0 && (merged.Next == nil || bytes.Compare(next, merged.Next) < 0) {
			merged.Next = next
		}
	}
	merged.Rows = slices.DeleteFunc(merged.Rows, func(row *api.Activity) bool { return merged.Next != nil && bytes.Compare(row.Cursor, merged.Next) > 0 })
	slices.SortFunc(merged.Rows, func(first, second *api.Activity) int { return bytes.Compare(first.Cursor, second.Cursor) })
	return merged, nil
}

func (n *Node) listActivity(requester *api.Requester, request *api.ActivityRequest) (*api.HubResponse, *api.HubError) {
	page, links, byteCount := &api.ActivityPage{Next: request.After}, router.Links{}, 0
	filter, deadline := namespace.NewFilter(request.Within, request.Text), n.config.Scheduler.Now()+activityPageTime
	response := &api.HubResponse{Inspect: &api.InspectResponse{Activity: page}}
	for {
		part := proto.CloneOf(request)
		part.After = page.Next
		merged, err := n.mergeActivity(requester, part)
		if err == nil {
			err = n.addLinks(links, merged.Rows)
		}
		if err != nil {
			return nil, err
		}
		for _, row := range merged.Rows {
			row = addPaths(links, row)
			if !filter.Matches(row.Path, row.User.GetName(), row.User.GetOffice()) &&
				(row.Destination == nil || !filter.Matches(row.DestinationPath)) {
				continue
			}
			page.Rows, byteCount = append(page.Rows, row), byteCount+proto.Size(row)
			if len(page.Rows) == int(request.Limit) || byteCount >= shard.MaxResponseBytes {
				page.Next = row.Cursor
				return response, nil
			}
		}
		if page.Next = merged.Next; page.Next == nil || n.config.Scheduler.Now() >= deadline {
			return response, nil
		}
	}
}

// addLinks completes links for the paths of rows.
func (n *Node) addLinks(links router.Links, rows []*api.Activity) *api.HubError {
	var directoryIDs []string
	for _, row := range rows {
		for _, key := range []*api.Key{row.Key, cmp.Or(row.Destination, row.Key)} {
			if links[key.DirectoryId] == nil {
				directoryIDs = append(directoryIDs, key.DirectoryId)
			}
		}
	}
	found, err := n.router.FindLastLinks(directoryIDs, pathTimeout)
	maps.Copy(links, found)
	return err
}

func addPaths(links router.Links, stored *api.Activity) *api.Activity {
	row := proto.CloneOf(stored)
	formatPath := func(directoryID, spelling string) string {
		row.HasRemovedDirectory = row.HasRemovedDirectory || slices.ContainsFunc(links.ListAncestors(directoryID), func(ancestorID string) bool {
			return links[ancestorID].GetRemovedDirectory() != nil
		})
		return links.FormatPath(directoryID, spelling)
	}
	if row.Path = formatPath(row.Key.DirectoryId, row.Spelling); row.Destination != nil {
		row.DestinationPath = formatPath(row.Destination.DirectoryId, row.Destination.Name)
	}
	return row
}
