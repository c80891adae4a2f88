package shard

import (
	"leasefs/api"
	"leasefs/internal/hub/state"
)

// restorer links the directories that have entries and no path.
type restorer struct {
	*term
	proposer *proposer

	mayBeNeeded bool // a restoration may have lost its caller
	isResuming  bool
}

func (r *restorer) observeResultLocked(result *state.Result) {
	r.mayBeNeeded = r.mayBeNeeded || result.Restoring != nil
}

// restoreDirectories links those of directoryIDs that were removed and have since received a put.
func (r *restorer) restoreDirectories(c *call, directoryIDs []string) *api.HubError {
	for _, directoryID := range directoryIDs {
		var removal *api.DirectoryRemoval
		if err := c.readState(func(view state.View) { removal = view.GetRemoval(directoryID) }); err != nil {
			return err
		}
		if removal.GetRestoringUser() == nil {
			continue
		}
		// Without a requester, because the committing office must also learn of the link.
		if _, err := c.Router.Call(&api.ForwardRequest{
			Group: c.selectShard(removal.Key.DirectoryId), Body: &api.ForwardRequest_Relink{Relink: removal},
		}, c.getRemainingTime()); err != nil {
			return err
		}
		if _, err := r.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_CompleteRestoration{CompleteRestoration: removal}}); err != nil {
			return err
		}
	}
	return nil
}

// relinkDirectory also restores the parent if that has been removed too.
func (r *restorer) relinkDirectory(c *call, removal *api.DirectoryRemoval) *api.HubError {
	result, err := r.proposer.executeBehindBarrier(c, &api.ShardCommand{Body: &api.ShardCommand_Relink{Relink: removal}}, 0)
	if err != nil {
		return err
	}
	return r.restoreDirectories(c, result.Restoring)
}

// resumeRestorationsLocked starts a task that completes the restorations whose callers have failed.
func (r *restorer) resumeRestorationsLocked() {
	if !r.mayBeNeeded || r.isResuming {
		return
	}
	r.mayBeNeeded, r.isResuming = false, true
	r.Scheduler.Go(func() {
		var directoryIDs []string
		err := r.readState(func(view state.View) { directoryIDs = view.Directories().ListRestorations() })
		if err == nil {
			err = r.restoreDirectories(r.newCall(nil, backgroundTimeout), directoryIDs)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isResuming, r.mayBeNeeded = false, r.mayBeNeeded || err != nil
	})
}
