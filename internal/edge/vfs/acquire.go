package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/leaseclient"
)

const (
	acquireWait = 2 * time.Second
	// retryGrace keeps an acquisition, its grant or its refusal for a caller that got ErrPending.
	// Samba retries such an open every second.
	retryGrace    = 2 * time.Second
	maxFetchCount = 64 // for each acquisition
)

// acquisition is the request for one lease, shared by the operations that need it.
type acquisition struct {
	finished                sched.Cond
	isDone                  bool
	err                     error
	hasHadWaiter, isForUser bool
	waiterCount             int
	interestTime            time.Duration // when the last waiter left
	// surrendered lists the fences of this directory that were given up while a call was in flight.
	// A recall can overtake its grant, and the late grant must then be unusable.
	surrendered []leaseclient.Ref
	// fetches download the file during the wait, if an operation is going to read it: the head, and then what the holder uploads.
	fetches []content.Fetch
}

// acquireLease blocks until the hub has granted key in a call that ended after this one began.
// The lease may be gone again by the time it returns.
func (fs *FileSystem) acquireLease(op *operation, key namespace.Key, user *api.User) error {
	running := fs.acquisitions[key]
	if running == nil {
		request := &api.AcquireRequest{Key: key.Encode(), User: user}
		if op.user != nil {
			request.OptionalNames = fs.config.Patterns.ListLikelyCompanions(key.Name)
			for _, member := range namespace.ListSiblingMembers(key) {
				if fs.catalog.Get(member) == nil || fs.mayExist(member) {
					request.OptionalNames = append(request.OptionalNames, member.Name)
				}
			}
		}
		running = fs.startAcquisition(request)
	}
	if op.readsContent && running.fetches == nil && !running.isDone {
		running.fetches = []content.Fetch{fs.config.Content.Prefetch(fs.catalog.Get(key).GetInode().GetContent(), content.UrgencyOpening)}
	}
	running.waiterCount, running.hasHadWaiter = running.waiterCount+1, true
	running.isForUser = running.isForUser || op.user != nil
	err := fs.waitForAcquisition(op, key, running)
	running.waiterCount--
	running.interestTime = fs.now()
	if err != nil {
		return err
	}
	fs.forgetAcquisition(key, running)
	return running.err
}

// startAcquisition sends request, unless its name has an acquisition already.
func (fs *FileSystem) startAcquisition(request *api.AcquireRequest) *acquisition {
	key := namespace.DecodeKey(request.GetKey())
	if fs.acquisitions[key] == nil {
		started := &acquisition{finished: fs.newCond(), interestTime: fs.now()}
		fs.acquisitions[key], request.Wait = started, int64(acquireWait)
		fs.spawn(func() { fs.runAcquisition(started, request) })
	}
	return fs.acquisitions[key]
}

// waitForAcquisition blocks. The hub's confirmation of a lease that the office has is no hand-off: it serves
// only the operation that waits for it, so a caller that gave up would ask again for ever.
func (fs *FileSystem) waitForAcquisition(op *operation, key namespace.Key, running *acquisition) error {
	shard := fs.getShard(key.DirectoryID)
	if err := fs.waitUntil(op, shard, running.finished, func() bool { return running.isDone || op.user == nil || !fs.isLeaseValid(key) }); err != nil {
		return err
	}
	return fs.waitForHandOff(op, shard, running.finished, func() bool { return running.isDone })
}

func (fs *FileSystem) forgetAcquisition(key namespace.Key, finished *acquisition) {
	if fs.acquisitions[key] == finished {
		delete(fs.acquisitions, key)
	}
}

func (fs *FileSystem) runAcquisition(running *acquisition, request *api.AcquireRequest) {
	key := namespace.DecodeKey(request.GetKey())
	running.err = fs.requestGrant(running, request)
	if held := fs.leases.Get(key); held != nil && running.isForUser {
		held.ReservedUntil = fs.now() + retryGrace
	}
	fs.endFetches(running, key)
	running.isDone = true
	running.finished.Broadcast()
	fs.changed.Broadcast()
	if isRefusal(running.err) && running.waiterCount == 0 && running.hasHadWaiter {
		fs.sleep(retryGrace)
	}
	fs.forgetAcquisition(key, running)
}

// addFetch cancels the oldest fetch beyond maxFetchCount. By then the newer ones have joined its downloads.
func (a *acquisition) addFetch(added content.Fetch) {
	if a.fetches = append(a.fetches, added); len(a.fetches) > maxFetchCount {
		a.fetches[0].Cancel()
		a.fetches = a.fetches[1:]
	}
}

// endFetches leaves the downloads of a finished acquisition to its reader. They continue for retryGrace if
// the caller has still to come back for the grant.
func (fs *FileSystem) endFetches(finished *acquisition, key namespace.Key) {
	cancel := func() {
		for _, fetch := range finished.fetches {
			fetch.Cancel()
		}
	}
	if finished.fetches == nil || finished.err != nil || finished.waiterCount > 0 {
		cancel()
		return
	}
	finished.addFetch(fs.config.Content.Prefetch(fs.catalog.Get(key).GetInode().GetContent(), content.UrgencyOpening))
	fs.spawn(func() {
		fs.sleep(retryGrace)
		cancel()
	})
}

// requestGrant blocks until the lease is installed, it is refused, or nobody needs it any more.
func (fs *FileSystem) requestGrant(running *acquisition, template *api.AcquireRequest) error {
	key := namespace.DecodeKey(template.GetKey())
	shard := fs.getShard(key.DirectoryID)
	for running.waiterCount > 0 || fs.now()-running.interestTime < retryGrace {
		// A version that only a lost hub had would outrank the head in the grant.
		if err := fs.waitUntil(&operation{}, shard, fs.changed, func() bool { return fs.isOpen(shard) && shard.Cursor >= shard.restoredCursor }); err != nil {
			return err
		}
		request := &api.AcquireRequest{
			Key: template.GetKey(), User: template.GetUser(), Wait: template.GetWait(), Generation: shard.generation, FeedCursor: shard.Cursor,
			OptionalNames: template.GetOptionalNames(),
			IsSpeculative: template.GetIsSpeculative() && !running.hasHadWaiter, RecallsDirectory: template.GetRecallsDirectory(),
		}
		running.surrendered = fs.leases.ListSurrendered(key.DirectoryID)
		resetCount := fs.resetCount
		response, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}}, acquireWait+heartbeatTimeout)
		if request.GetIsSpeculative() && running.hasHadWaiter && control.GetCode(err) == api.HubError_BUSY {
			continue // an operation has joined, for which the hub may revoke the name
		}
		if err != nil && !isRetryable(err) {
			return convertHubError(err)
		}
		acquired := response.GetAcquire()
		if acquired.GetPending() {
			if partial := acquired.GetProgress().GetPartial(); partial != nil && running.fetches != nil {
				running.addFetch(fs.config.Content.Prefetch(partial, content.UrgencyAwaited))
			}
			continue
		}
		if acquired.GetHasEntries() && fs.log.GetNewDirectory(key.DirectoryID) != nil {
			if err := fs.fetchEarlierEntries(key.DirectoryID); err != nil {
				return err
			}
		}
		// A grant of an earlier generation may have been revoked while it was in flight.
		if err == nil && request.GetGeneration() == shard.generation && resetCount == fs.resetCount {
			fs.noteDirectoryRemoval(key.DirectoryID, acquired.GetIsDirectoryRemoved())
			fs.storeEarlierChanges(acquired.GetEntries())
			for _, grant := range acquired.GetGrants() {
				fs.installGrant(grant, running.surrendered)
			}
			if key.Name == "" {
				return fs.waitForDirectoryLease(key.DirectoryID)
			}
			if held := fs.leases.Get(key); held != nil {
				held.IsMigratory = running.fetches != nil && slices.ContainsFunc(acquired.GetGrants(), (*api.Grant).GetMigratory)
				return nil
			}
		}
		fs.sleep(retryInterval)
	}
	return filesystem.ErrPending
}

// fetchEarlierEntries blocks to list a directory that this office made and took for empty. Another office has made it
// too, and the feed does not bring entries from before a catalog reset, such as those whose link a restore lost.
func (fs *FileSystem) fetchEarlierEntries(directoryID string) error {
	for start := (namespace.Key{DirectoryID: directoryID}); ; {
		pages, err := fs.callList(&api.ListRequest{Directories: []*api.Key{start.Encode()}, EntryLimit: firstPageEntries})
		if err != nil {
			return err
		}
		for _, page := range pages {
			if fs.catalog.Put(page.GetEntries()...); page.GetLast() {
				return nil
			}
			start = getNextPageStart(page)
		}
	}
}

// waitForDirectoryLease blocks until the directory lease, if it was granted, covers the local names.
func (fs *FileSystem) waitForDirectoryLease(directoryID string) error {
	shard := fs.getShard(directoryID)
	err := fs.waitUntil(&operation{}, shard, fs.changed, func() bool {
		held := fs.leases.GetDirectoryLease(directoryID)
		return held == nil || shard.Cursor >= held.FeedPosition
	})
	if err == nil {
		fs.startCoveringLocalNames(directoryID)
	}
	return err
}
