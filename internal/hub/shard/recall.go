package shard

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// replayRecallTimeout leaves the filer's call the time for two shards. recallLeases waits for half of it.
const replayRecallTimeout = 8 * time.Second

// drainDirectory returns once an empty directory has no leases of other unexpired sessions.
func (r *recallTable) drainDirectory(c *call, directoryID string) *api.HubError {
	for {
		var keys []namespace.Key
		var emptyErr *api.HubError
		if err := c.readConfirmed(func(view state.View) {
			emptyErr, keys = view.Directories().CheckEmpty(directoryID), view.Leases().ListForeignLeases(directoryID, c.holder, maxRecallsPerResponse)
		}); err != nil {
			return err
		}
		if emptyErr != nil || keys == nil {
			return emptyErr
		}
		if err := r.recallLeases(c, keys); err != nil {
			return err
		}
	}
}

// recallDirectory acts on AcquireRequest.recalls_directory.
func (r *recallTable) recallDirectory(c *call, request *api.AcquireRequest) *api.HubError {
	if !request.RecallsDirectory {
		return nil
	}
	var keys []namespace.Key
	if err := c.readState(func(view state.View) {
		keys = view.Leases().ListForeignLeases(request.Key.DirectoryId, c.holder, maxRecallsPerResponse)
	}); err != nil {
		return err
	}
	return r.recallLeases(c, keys)
}

// recallUnlistedMembers recalls the leases that the office of request cannot name: those in a sparse set, and those on absent names.
// Only a member in use should contest its set.
func (r *recallTable) recallUnlistedMembers(c *call, request *api.CommitRequest) *api.HubError {
	sets := slices.DeleteFunc(slices.Clone(request.GetFileSets()), func(set *api.FileSet) bool {
		return set.Kept || set.IfStale && !set.IsSparse || c.selectShard(set.DirectoryId) != c.Machine.Shard
	})
	if len(sets) == 0 || request.Salvaged {
		return nil
	}
	return r.recallIdleLeases(c, func(view state.View) (keys []namespace.Key) {
		for _, set := range sets {
			if set.IsSparse {
				keys = append(keys, view.Leases().ListLeasedMembers(set)...)
			} else {
				keys = append(keys, view.Leases().ListLeasedAbsences(set)...)
			}
		}
		return keys
	})
}

// recallForReplay recalls the leases of other lease sessions on the names of request and on the members of its file sets.
func (r *recallTable) recallForReplay(c *call, request *api.CommitRequest) *api.HubError {
	return r.recallIdleLeases(c, func(view state.View) []namespace.Key {
		keys := state.ListMutationKeys(request.Mutations)
		for _, set := range request.FileSets {
			if c.selectShard(set.DirectoryId) == c.Machine.Shard {
				keys = append(keys, view.Leases().ListLeasedMembers(set)...)
			}
		}
		return keys
	})
}

// recallIdleLeases recalls the leases of other lease sessions on the result of listKeys. A refusal is no error: the lease
// stays, and contests the request.
func (r *recallTable) recallIdleLeases(c *call, listKeys func(state.View) []namespace.Key) *api.HubError {
	var keys []namespace.Key
	if err := c.readState(func(view state.View) {
		isListed := map[namespace.Key]bool{}
		keys = slices.DeleteFunc(listKeys(view), func(key namespace.Key) bool {
			held, isHeld := lease.Find(view, key)
			isRepeated := isListed[key]
			isListed[key] = true
			return isRepeated || !isHeld || held.Holder == c.holder
		})
	}); err != nil {
		return err
	}
	if err := r.recallLeases(c.newCall(c.requester, min(c.getRemainingTime(), replayRecallTimeout)), keys); err.GetCode() != api.HubError_BUSY {
		return err
	}
	return nil
}

// recallLeases recalls all keys at once, then waits for each release.
func (r *recallTable) recallLeases(c *call, keys []namespace.Key) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var queuedCalls []*queuedCall
	for _, key := range keys {
		queued, err := r.joinQueueLocked(c, key, nil, c.Scheduler.Now()+c.getRemainingTime()/2)
		if err != nil {
			return err
		}
		defer queued.leaveQueueLocked(false)
		queuedCalls = append(queuedCalls, queued)
		if held, otherHolder, isCurrent := queued.findOtherHolderLocked(); otherHolder != nil && isCurrent {
			queued.recallFromLocked(otherHolder, held)
		}
	}
	for _, queued := range queuedCalls {
		if err := queued.awaitReleaseLocked(); err != nil {
			return err
		}
	}
	return nil
}
