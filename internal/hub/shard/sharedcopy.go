package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// completeSharedCopies follows the outcome of request. If that has gone to the copy of a shared set, the shards without a mutation
// add their members. The office repeats the request until it gets the response, and so until the copy is whole.
func completeSharedCopies(c *call, request *api.CommitRequest, response *api.CommitResponse) *api.HubError {
	if !response.Rejected {
		return nil
	}
	saves := slices.DeleteFunc(state.ListSharedSaves(request.Mutations), func(save *api.Mutation) bool {
		return !slices.ContainsFunc(response.Entries, func(entry *api.Entry) bool {
			return entry.ConflictId == state.DeriveSharedConflictID(save, namespace.DecodeKey(entry.Key))
		})
	})
	if len(saves) == 0 {
		return nil
	}
	request, err := applyPathLimits(c, request)
	if err != nil {
		return err
	}
	var shards []uint32
	for _, m := range request.Mutations {
		shards = append(shards, c.selectShard(m.Key.DirectoryId))
	}
	for _, save := range saves {
		for _, directoryID := range []string{save.SharedSet.Key.DirectoryId, save.SharedSet.DirectoryId} {
			if directoryID == "" || slices.Contains(shards, c.selectShard(directoryID)) {
				continue
			}
			shards = append(shards, c.selectShard(directoryID))
			part, err := c.callShard(c.selectShard(directoryID), &api.ForwardRequest{Body: &api.ForwardRequest_Commit{Commit: &api.CommitCommand{
				Request: &api.CommitRequest{OperationId: request.OperationId, SharedSaves: saves, CopyLimits: request.CopyLimits}, Reject: true,
			}}})
			if err != nil {
				return err
			}
			response.Entries = append(response.Entries, part.Response.Commit.Entries...)
		}
	}
	return nil
}
