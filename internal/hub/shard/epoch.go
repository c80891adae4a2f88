package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

// precedesEpoch reports whether request has work from before the restore of a backup. The filer marks all mutations of a
// group that has such work in another shard.
func precedesEpoch(c *call, request *api.CommitRequest) (isPrevious bool, err *api.HubError) {
	err = c.readState(func(view state.View) {
		isPrevious = view.Offices().GetEpochStart() != 0 && slices.ContainsFunc(request.Mutations, func(m *api.Mutation) bool {
			return m.EpochPosition == api.PreviousEpochPosition || c.selectShard(m.Key.DirectoryId) == c.Machine.Shard && view.Offices().PrecedesEpoch(m)
		})
	})
	return isPrevious, err
}

// keepPreviousEpoch only adds files, so it need not be atomic across shards.
func keepPreviousEpoch(c *call, request *api.CommitRequest) (*api.CommitResponse, *api.HubError) {
	var directoryIDs []string
	for _, m := range request.Mutations {
		directoryIDs = append(directoryIDs, m.Key.DirectoryId)
	}
	links, err := c.Router.FindLastLinks(directoryIDs, c.getRemainingTime())
	if err != nil {
		return nil, err
	}
	response := &api.CommitResponse{}
	for _, shard := range ListCommitShards(&api.CommitRequest{Mutations: request.Mutations}, c.Machine.ShardCount) {
		command := &api.CommitCommand{
			Request:       &api.CommitRequest{OperationId: request.OperationId, Salvaged: request.Salvaged},
			PreviousEpoch: &api.PreviousEpoch{DirectorySpellings: map[string]string{}},
		}
		for _, m := range request.Mutations {
			if directoryID := m.Key.DirectoryId; c.selectShard(directoryID) == shard {
				command.Request.Mutations = append(command.Request.Mutations, m)
				command.PreviousEpoch.DirectorySpellings[directoryID] = links[directoryID].GetSpelling()
			}
		}
		part, err := c.callShard(shard, &api.ForwardRequest{Body: &api.ForwardRequest_Commit{Commit: command}})
		if err != nil {
			return nil, err
		}
		// The backup may have the outcome of an attempt whose response was lost.
		response.Rejected, response.Entries = response.Rejected || part.Response.Commit.Rejected, append(response.Entries, part.Response.Commit.Entries...)
	}
	return response, nil
}
