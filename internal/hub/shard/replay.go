package shard

// A replay is a salvaged request that names the lease session in which its mutations were made. It takes effect whole,
// with its renames and deletions, if nobody contests it, and otherwise changes nothing.

import (
	"leasefs/api"
	"leasefs/internal/hub/state"
)

// replayGroup returns BUSY if request is contested. commitAtomically runs its transaction.
func replayGroup(c *call, request *api.CommitRequest, commitAtomically func() (api.PrepareResult_Vote, *api.HubError)) (*api.CommitResponse, *api.HubError) {
	if _, err := commitAtomically(); err != nil {
		return nil, err
	}
	// The vote does not tell, because it is REJECTED also if an earlier attempt has taken effect.
	keys, isApplied := state.ListMutationKeys(request.Mutations), false
	if err := c.readConfirmed(func(view state.View) { isApplied = view.GetOutcome(c.holder.Office, request.OperationId) != nil }); err != nil {
		return nil, err
	}
	if !isApplied {
		return nil, state.NewError(api.HubError_BUSY, "%q or another name of its group has been changed or leased since lease session %q", keys[0], c.holder.SessionID)
	}
	entries, err := collectEntries(c, request.OperationId, keys)
	return &api.CommitResponse{Rejected: true, AppliedWhole: true, Entries: entries}, err
}
