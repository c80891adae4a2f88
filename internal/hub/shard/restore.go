package shard

import (
	"leasefs/api"
	"leasefs/internal/hub/state"
)

// restoreDirectories links those of directoryIDs that were removed and have since received a put.
func (c *call) restoreDirectories(directoryIDs []string) *api.HubError {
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
		if _, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_CompleteRestoration{CompleteRestoration: removal}}); err != nil {
			return err
		}
	}
	return nil
}

// relinkDirectory also restores the parent if that has been removed too.
func (c *call) relinkDirectory(removal *api.DirectoryRemoval) *api.HubError {
	result, err := c.executeBehindBarrier(&api.ShardCommand{Body: &api.ShardCommand_Relink{Relink: removal}}, 0)
	if err != nil {
		return err
	}
	return c.restoreDirectories(result.Restoring)
}

// resumeRestorations completes the restorations whose callers have failed.
func (l *leader) resumeRestorations() {
	var directoryIDs []string
	err := l.readState(func(view state.View) { directoryIDs = view.ListRestorations() })
	if err == nil {
		err = l.newCall(nil, backgroundTimeout).restoreDirectories(directoryIDs)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRestoring, l.mayNeedRestore = false, l.mayNeedRestore || err != nil
}
