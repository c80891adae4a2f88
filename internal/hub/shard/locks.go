package shard

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// listLocks leaves only the spellings in the paths. A request for one name includes its idle lease,
// and a request with an empty name covers the directory. The leases that can refuse somebody come first.
func (s *queryService) listLocks(c *call, request *api.ListLocksRequest) (*api.ListLocksResponse, *api.HubError) {
	response, scope := &api.ListLocksResponse{}, namespace.DecodeKey(request.Key)
	return response, c.readConfirmed(func(view state.View) {
		keys := []namespace.Key{scope}
		if scope.Name == "" {
			keys = s.listActiveKeys(scope.DirectoryID)
		}
		isListed := map[namespace.Key]bool{}
		addLock := func(key namespace.Key, held lease.Lease, includeIdle bool) bool {
			lock := s.describeLock(key, held, request.Key == nil)
			isIdle := !lock.InUse && len(lock.Waiters) == 0
			if isListed[key] || isIdle && (!includeIdle || request.OmitAbsent && key.Name != "" && view.GetEntry(key).GetInode() == nil) {
				return true
			}
			if response.More = len(response.Locks) == int(request.Limit); !response.More {
				isListed[key], lock.Path = true, cmp.Or(lock.Path, view.GetEntry(key).GetInode().GetName(), key.Name)
				response.Locks = append(response.Locks, lock)
			}
			return !response.More
		}
		for _, key := range keys {
			if held, isHeld := lease.Find(view, key); isHeld && !addLock(key, held, scope.Name != "") {
				return
			}
		}
		if scope.Name != "" {
			return
		}
		for _, holder := range s.sessions.listUnreachableHolders() {
			for _, key := range view.Leases().ListHeldKeys(holder, scope.DirectoryID) {
				if held, _ := view.GetLease(key); !addLock(key, held, true) {
					return
				}
			}
		}
		if request.IncludeIdle {
			view.Leases().ScanLeases(scope.DirectoryID, func(key namespace.Key, held lease.Lease) bool { return addLock(key, held, true) })
		}
	})
}

// listActiveKeys returns the open and contended names of a directory, or of all if directoryID is empty.
func (s *queryService) listActiveKeys(directoryID string) []namespace.Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := s.recalls.listContendedKeysLocked()
	for session := range s.sessions.iterateSessionsLocked() {
		keys = slices.AppendSeq(keys, maps.Keys(session.openFiles))
	}
	keys = slices.DeleteFunc(keys, func(key namespace.Key) bool { return directoryID != "" && key.DirectoryID != directoryID })
	slices.SortFunc(keys, namespace.Key.Compare)
	return keys
}

func (s *queryService) describeLock(key namespace.Key, held lease.Lease, namesLockedFile bool) *api.Lock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.Scheduler.Now()
	lock := &api.Lock{Key: key.Encode(), Fence: held.Fence, User: cmp.Or(held.User, &api.User{Office: held.Holder.Office}), Unreachable: true}
	if session := s.sessions.findSessionLocked(held.Holder); session != nil {
		lock.Unreachable, lock.AvailableIn = !session.isReachable(now), int64(session.timer.ComputeRemainingWait(now))
		if open := session.openFiles[key]; open != nil {
			lock.InUse, lock.User, lock.OpenTime = true, open.User, open.OpenTime
			if namesLockedFile {
				lock.FileDirectoryId, lock.Path = open.FileDirectoryId, open.FileSpelling
			}
		}
	}
	lock.Waiters, lock.Progress = s.recalls.describeWaitersLocked(key, held.Holder)
	return lock
}
