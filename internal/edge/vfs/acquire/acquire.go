// Package acquire asks the hub for leases. The operations that need one name share one request.
//
// Invariant: a grant whose fence was released while it was in flight is not installed.
package acquire

import (
	"errors"
	"iter"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
)

const (
	// AcquireWait is how long the hub holds a request for a lease before it answers that the request is pending.
	AcquireWait   = 2 * time.Second
	maxFetchCount = 64 // for each acquisition
	// commitChangeBytes is divided among the requests that serve commits, for the changes that their grants carry.
	// Each grant of a new name is such a change, so those of a backlog would repeat each other's.
	commitChangeBytes = 64 << 10
)

// Acquirer has the requests in progress.
type Acquirer struct {
	config      *host.Config
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	hub         *hubsession.Sessions
	tree        *tree.Tree
	hubCalls    *hubcall.Caller
	leases      *leases.Manager
	sets        *filesets.Index
	entryWriter *entrywriter.Writer
	listings    *listing.Lister
	changeFeed  *changefeed.Receiver

	acquisitions   map[namespace.Key]*Acquisition
	batchCount     uint64
	abandonedCount uint64 // see api.AcquireRequest
}

// New returns an Acquirer with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor,
	hub *hubsession.Sessions, tree *tree.Tree, hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, entryWriter *entrywriter.Writer,
	listings *listing.Lister, changeFeed *changefeed.Receiver,
) *Acquirer {
	return &Acquirer{
		config: config, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor, hub: hub, tree: tree, hubCalls: hubCalls,
		leases: leases, sets: sets, entryWriter: entryWriter, listings: listings, changeFeed: changeFeed, acquisitions: map[namespace.Key]*Acquisition{},
	}
}

// Acquisition is the request for one lease, shared by the operations that need it.
type Acquisition struct {
	finished                monitor.Condition
	isDone                  bool
	err                     error
	hasHadWaiter, isForUser bool
	waiterCount             int
	interestTime            time.Duration // when the last waiter left

	// fetches download the file during the wait, if an operation is going to read it: the head, and then what the holder uploads.
	fetches []content.Fetch
}

// AcquireLease blocks until the hub has granted key in a call that ended after this one began.
// The lease may be gone again by the time it returns.
func (a *Acquirer) AcquireLease(op *call.Operation, key namespace.Key, user *api.User) error {
	running := a.acquisitions[key]
	if running == nil {
		request := &api.AcquireRequest{Key: key.Encode(), User: user}
		if op.User != nil {
			request.OptionalNames = a.listOptionalNames(key)
		}
		running = a.StartAcquisition(request)
	}
	if op.ReadsContent && running.fetches == nil && !running.isDone {
		running.fetches = []content.Fetch{a.config.Content.Prefetch(a.catalog.Get(key).GetInode().GetContent(), content.UrgencyOpening)}
	}
	running.waiterCount, running.hasHadWaiter = running.waiterCount+1, true
	running.isForUser = running.isForUser || op.User != nil
	err := a.waitForAcquisition(op, key, running)
	running.waiterCount--
	running.interestTime = a.monitor.Now()
	if err != nil {
		return err
	}
	a.forgetAcquisition(key, running)
	return running.err
}

// listOptionalNames returns the likely companions of key, and the members beside it that may exist.
func (a *Acquirer) listOptionalNames(key namespace.Key) []string {
	names := a.config.Patterns.ListLikelyCompanions(key.Name)
	for _, member := range a.config.Patterns.GetSetRules().ListSiblingMembers(key) {
		if a.catalog.Get(member) == nil || a.tree.MayExist(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// StartAcquisition sends request, unless its name has an acquisition already.
func (a *Acquirer) StartAcquisition(request *api.AcquireRequest) *Acquisition {
	key := namespace.DecodeKey(request.GetKey())
	if a.acquisitions[key] == nil {
		started := &Acquisition{finished: a.monitor.NewCondition(), interestTime: a.monitor.Now()}
		a.acquisitions[key], request.Wait = started, int64(AcquireWait)
		a.monitor.Spawn(func() { a.runAcquisition(started, request) })
	}
	return a.acquisitions[key]
}

// waitForAcquisition blocks. The hub's confirmation of a lease that the office has is no hand-off: it serves
// only the operation that waits for it, so a caller that gave up would ask again for ever.
func (a *Acquirer) waitForAcquisition(op *call.Operation, key namespace.Key, running *Acquisition) error {
	shard := a.hub.GetShard(key.DirectoryID)
	if err := a.hubCalls.WaitUntil(op, shard, running.finished, func() bool { return running.isDone || op.User == nil || !a.leases.IsLeaseValid(key) }); err != nil {
		return err
	}
	return a.hubCalls.WaitForHandOff(op, shard, running.finished, func() bool { return running.isDone })
}

func (a *Acquirer) forgetAcquisition(key namespace.Key, finished *Acquisition) {
	if a.acquisitions[key] == finished {
		delete(a.acquisitions, key)
	}
}

// IsAcquiring reports whether a request for the lease on key is in progress.
func (a *Acquirer) IsAcquiring(key namespace.Key) bool {
	return a.acquisitions[key] != nil && !a.acquisitions[key].isDone
}

// AllPendingAcquisitions iterates over the names for which IsAcquiring is true, in no fixed order.
func (a *Acquirer) AllPendingAcquisitions() iter.Seq[namespace.Key] {
	return func(yield func(namespace.Key) bool) {
		for key, running := range a.acquisitions {
			if !running.isDone && !yield(key) {
				return
			}
		}
	}
}

func (a *Acquirer) runAcquisition(running *Acquisition, request *api.AcquireRequest) {
	key := namespace.DecodeKey(request.GetKey())
	running.err = a.requestGrant(running, request)
	if held := a.leaseTable.Get(key); held != nil && running.isForUser {
		held.ReservedUntil = a.monitor.Now() + kernelcompat.RetryGrace
	}
	a.endFetches(running, key)
	running.isDone = true
	running.finished.Broadcast()
	a.monitor.Changed().Broadcast()
	if call.IsRefusal(running.err) && running.waiterCount == 0 && running.hasHadWaiter {
		a.monitor.Sleep(kernelcompat.RetryGrace)
	}
	a.forgetAcquisition(key, running)
}

// getRequestedKey returns the name in request if it serves an application's call, and the zero key if it serves a commit.
func (a *Acquisition) getRequestedKey(request *api.AcquireRequest) namespace.Key {
	if a.isForUser || !a.hasHadWaiter && !request.GetIsSpeculative() {
		return namespace.DecodeKey(request.GetKey())
	}
	return namespace.Key{}
}

// addFetch cancels the oldest fetch beyond maxFetchCount. By then the newer ones have joined its downloads.
func (a *Acquisition) addFetch(added content.Fetch) {
	if a.fetches = append(a.fetches, added); len(a.fetches) > maxFetchCount {
		a.fetches[0].Cancel()
		a.fetches = a.fetches[1:]
	}
}

// FetchAwaited downloads what the holder of key has uploaded, if an operation that waits for its lease is going to read it.
func (a *Acquirer) FetchAwaited(key namespace.Key, uploaded *api.Content) {
	if running := a.acquisitions[key]; running != nil && running.fetches != nil && !running.isDone {
		running.addFetch(a.config.Content.Prefetch(uploaded, content.UrgencyAwaited))
	}
}

// endFetches leaves the downloads of a finished acquisition to its reader. They continue for RetryGrace if
// the caller has still to come back for the grant.
func (a *Acquirer) endFetches(finished *Acquisition, key namespace.Key) {
	cancel := func() {
		for _, fetch := range finished.fetches {
			fetch.Cancel()
		}
	}
	if finished.fetches == nil || finished.err != nil || finished.waiterCount > 0 {
		cancel()
		return
	}
	finished.addFetch(a.config.Content.Prefetch(a.catalog.Get(key).GetInode().GetContent(), content.UrgencyOpening))
	a.monitor.Spawn(func() {
		a.monitor.Sleep(kernelcompat.RetryGrace)
		cancel()
	})
}

// requestGrant blocks until the lease is installed, it is refused, or nobody needs it any more.
func (a *Acquirer) requestGrant(running *Acquisition, template *api.AcquireRequest) error {
	key := namespace.DecodeKey(template.GetKey())
	shard := a.hub.GetShard(key.DirectoryID)
	defer a.leases.EndRequest(key)
	isUnanswered := false
	defer func() {
		if isUnanswered && running.getRequestedKey(template).Name != "" && !filesystem.IsLockDirectoryID(key.DirectoryID) {
			a.recoverLostGrants(shard, Batch{DirectoryID: key.DirectoryID, Names: append([]string{key.Name}, template.GetOptionalNames()...), User: template.GetUser()})
		}
	}()
	for running.waiterCount > 0 || a.monitor.Now()-running.interestTime < kernelcompat.RetryGrace {
		// A version that only a lost hub had would outrank the head in the grant.
		if err := a.hubCalls.WaitUntil(&call.Operation{}, shard, a.monitor.Changed(), func() bool {
			return shard.IsOpen() && shard.Cursor() >= shard.RestoredCursor()
		}); err != nil {
			return err
		}
		request := &api.AcquireRequest{
			Key: template.GetKey(), User: template.GetUser(), Wait: template.GetWait(), Generation: shard.Generation(), FeedCursor: shard.Cursor(),
			OptionalNames: template.GetOptionalNames(),
			IsSpeculative: template.GetIsSpeculative() && !running.hasHadWaiter, RecallsDirectory: template.GetRecallsDirectory(),
		}
		if running.getRequestedKey(request).Name == "" && key.Name != "" {
			request.MaxChangeBytes = uint32(commitChangeBytes/(len(a.acquisitions)+1) + 1)
		}
		a.leases.BeginRequest(key)
		for _, released := range a.leases.ListReleasedInFlight(key) {
			if released.Key == key {
				request.ReleasedFence = max(request.GetReleasedFence(), released.Fence)
			}
		}
		if a.leaseTable.Get(key) == nil {
			request.Then = a.beginMembersRequest(key, request.GetUser())
		}
		resetCount := a.hub.ResetCount()
		response, err := a.callAcquire(shard, request, AcquireWait+hubsession.HeartbeatTimeout)
		isUnanswered = err != nil && hubcall.IsRetryable(err)
		a.storeCarriedChunks(response.GetAcquire().GetThen())
		members := a.finishMembersRequest(request.GetThen(), response.GetAcquire().GetThen(), resetCount)
		if request.GetIsSpeculative() && running.hasHadWaiter && control.GetCode(err) == api.HubError_BUSY {
			continue // an operation has joined, for which the hub may revoke the name
		}
		if err != nil && !hubcall.IsRetryable(err) {
			return hubcall.ConvertHubError(err)
		}
		acquired := response.GetAcquire()
		if acquired.GetPending() {
			continue
		}
		if acquired.GetHasEntries() && a.log.GetNewDirectory(key.DirectoryID) != nil {
			if err := a.fetchEarlierEntries(key.DirectoryID); err != nil {
				return err
			}
		}
		// A grant of an earlier generation may have been revoked while it was in flight.
		if err == nil && request.GetGeneration() == shard.Generation() && resetCount == a.hub.ResetCount() {
			a.leases.NoteDirectoryRemoval(key.DirectoryID, acquired.GetIsDirectoryRemoved())
			a.changeFeed.StoreEarlierChanges(acquired.GetEntries())
			for _, grant := range acquired.GetGrants() {
				a.installGrant(grant, a.leases.ListReleasedInFlight(key), running.getRequestedKey(request))
			}
			if key.Name == "" {
				return a.waitForDirectoryLease(key.DirectoryID)
			}
			if held := a.leaseTable.Get(key); held != nil {
				if members != nil {
					members.SetKey, members.GrantTime = key, held.GrantTime
				}
				held.IsMigratory = running.fetches != nil && slices.ContainsFunc(acquired.GetGrants(), (*api.Grant).GetMigratory)
				return nil
			}
		}
		a.monitor.Sleep(hubcall.RetryInterval)
	}
	return filesystem.ErrPending
}

// callAcquire blocks on one attempt. One without a response may still be in the link, so the hub refuses it once a later one has arrived.
func (a *Acquirer) callAcquire(shard *hubsession.Shard, request *api.AcquireRequest, timeout time.Duration) (*api.HubResponse, error) {
	if request.AbandonedCount = a.abandonedCount; request.GetThen() != nil {
		request.Then.AbandonedCount = a.abandonedCount
	}
	response, err := a.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}}, timeout)
	if _, isAnswered := errors.AsType[*control.Error](err); err != nil && !isAnswered {
		a.abandonedCount = max(a.abandonedCount, request.GetAbandonedCount()+1)
	}
	return response, err
}

// fetchEarlierEntries blocks to list a directory that this office made and took for empty. Another office has made it
// too, and the feed does not bring entries from before a catalog reset, such as those whose link a restore lost.
func (a *Acquirer) fetchEarlierEntries(directoryID string) error {
	for start := (namespace.Key{DirectoryID: directoryID}); ; {
		pages, err := a.listings.CallList(&api.ListRequest{Directories: []*api.Key{start.Encode()}, EntryLimit: listing.FirstPageEntries})
		if err != nil {
			return err
		}
		for _, page := range pages {
			if a.entryWriter.Put(page.GetEntries()...); page.GetLast() {
				return nil
			}
			start = listing.GetNextPageStart(page)
		}
	}
}

// waitForDirectoryLease blocks until the directory lease, if it was granted, covers the local names.
func (a *Acquirer) waitForDirectoryLease(directoryID string) error {
	shard := a.hub.GetShard(directoryID)
	err := a.hubCalls.WaitUntil(&call.Operation{}, shard, a.monitor.Changed(), func() bool {
		held := a.leaseTable.GetDirectoryLease(directoryID)
		return held == nil || shard.Cursor() >= held.FeedPosition
	})
	if err == nil {
		a.leases.StartCoveringLocalNames(directoryID)
	}
	return err
}
