package shard

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

const (
	linkScanInterval = 24 * time.Hour
	// linkCheckInterval precedes each check of up to linkCheckSize directories. Each shard looks up each of them, and all
	// scans start when a hub node has failed.
	linkCheckInterval = 2 * time.Second
	linkCheckSize     = 128
	// A check reads the shards at different times, so it can miss the link of a directory that moves in between.
	linkCheckCount = 4
)

// runLinkScans recovers the entries of the directories that have no link, as earlier releases could leave them.
func (r *restorer) runLinkScans() {
	previousID := ""
	for delay := linkCheckInterval; r.sleepWhileLeading(delay); {
		var directoryIDs []string
		canRecover := false
		err := r.readState(func(view state.View) {
			if canRecover = view.Directories().CanRecoverDirectories(); canRecover {
				directoryIDs = view.Directories().ListDirectoryIDs(previousID, linkCheckSize)
			}
		})
		switch delay = linkCheckInterval; {
		case err != nil || !canRecover:
		case len(directoryIDs) == 0:
			previousID, delay = "", linkScanInterval
		case r.recoverLostDirectories(directoryIDs) == nil:
			previousID = directoryIDs[len(directoryIDs)-1]
		default:
			delay = backgroundTimeout
		}
	}
}

// recoverLostDirectories blocks.
func (r *restorer) recoverLostDirectories(directoryIDs []string) *api.HubError {
	for range linkCheckCount {
		request := &api.FindLinksRequest{DirectoryIds: directoryIDs, MustBeSettled: true}
		responses, err := r.Router.CallShards(&api.ForwardRequest{Body: &api.ForwardRequest_FindLinks{FindLinks: request}}, backgroundTimeout)
		if err != nil {
			return err
		}
		isLinked := map[string]bool{}
		for _, response := range responses {
			for _, link := range response.Links {
				isLinked[link.DirectoryId] = true
			}
		}
		if err := r.readState(func(view state.View) {
			directoryIDs = slices.DeleteFunc(slices.Clone(directoryIDs), func(id string) bool { return isLinked[id] || !view.Directories().NeedsLink(id) })
		}); err != nil || len(directoryIDs) == 0 {
			return err
		}
		if !r.sleepWhileLeading(linkCheckInterval) {
			return errRetry
		}
	}
	for len(directoryIDs) > 0 {
		result, err := r.proposer.executeCommand(r.newCall(nil, backgroundTimeout), &api.ShardCommand{Body: &api.ShardCommand_LostDirectoryId{LostDirectoryId: directoryIDs[0]}})
		if err != nil {
			return err
		}
		if result.Restoring == nil {
			directoryIDs = directoryIDs[1:]
		} else {
			r.Logger.Warn("moved the entries of a directory without a path to a lost+found directory in the root", "directory_id", directoryIDs[0])
		}
	}
	return nil
}

// checkLinksSettled returns an error if a prepared move, or an office's uncommitted directory after a restore, may yet link one of directoryIDs.
func checkLinksSettled(view state.View, directoryIDs []string) *api.HubError {
	if office := view.Offices().FindUnsynchronizedOffice(time.Unix(0, 0)); office != "" {
		return state.NewError(api.HubError_BUSY, "office %q has not resynchronized since the restore", office)
	}
	for _, prepared := range view.Transactions().ListPrepared() {
		if move := prepared.Part.GetMoveDirectory(); move != nil && slices.Contains(directoryIDs, move.DirectoryId) {
			return state.NewError(api.HubError_BUSY, "directory %s is being moved", move.DirectoryId)
		}
	}
	return nil
}
