package acquire

import (
	"errors"
	"math"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
)

// childAcquisitionCount is the number of concurrent requests of WaitForChildLeases.
const childAcquisitionCount = 128

// The lease of a shared set moves often, so its members come with it, as the directory lease of their directory.

// beginMembersRequest returns the AcquireRequest.Then of a request for leaseKey, or nil.
func (a *Acquirer) beginMembersRequest(leaseKey namespace.Key, user *api.User) *api.AcquireRequest {
	directory := namespace.Key{DirectoryID: a.sets.FindModelDirectory(leaseKey)}
	if directory.DirectoryID == "" || a.acquisitions[directory] != nil || a.log.GetNewDirectory(directory.DirectoryID) != nil {
		return nil
	}
	shard := a.hub.GetShard(directory.DirectoryID)
	if !shard.IsOpen() || shard.Cursor() < shard.RestoredCursor() {
		return nil
	}
	a.acquisitions[directory] = &Acquisition{finished: a.monitor.NewCondition()} // a recall that overtakes the grant waits for it
	a.leases.BeginRequest(directory)
	return &api.AcquireRequest{Key: directory.Encode(), User: user, Generation: shard.Generation(), FeedCursor: shard.Cursor(), RecallsDirectory: true, IsForSet: true}
}

// startMembersRequest asks in the background for the directory lease that the lease on leaseKey has come without: the office has
// made the model, or has failed over. Until then each call examines all members, and each new member takes a round trip.
func (a *Acquirer) startMembersRequest(leaseKey namespace.Key, user *api.User) {
	held := a.leaseTable.Get(leaseKey)
	if held == nil || !a.hub.GetShard(a.sets.FindModelDirectory(leaseKey)).IsConnected() {
		return
	}
	request, resetCount, grantTime := a.beginMembersRequest(leaseKey, user), a.hub.ResetCount(), held.GrantTime
	if request == nil {
		return
	}
	a.monitor.Spawn(func() {
		shard := a.hub.GetShard(request.GetKey().GetDirectoryId())
		response, _ := a.callAcquire(shard, request, hubsession.HeartbeatTimeout) // the next call asks again
		if members := a.finishMembersRequest(request, response.GetAcquire(), resetCount); members != nil {
			members.SetKey, members.GrantTime = leaseKey, grantTime
		}
	})
}

// storeCarriedChunks may block. It saves the holder the download of the members that response has.
func (a *Acquirer) storeCarriedChunks(response *api.AcquireResponse) {
	if receiver, isReceiver := a.config.Content.(content.ChunkReceiver); isReceiver && len(response.GetChunks()) > 0 {
		_ = a.monitor.RunUnlocked(func() error { // the caller's next wait reports a closed file system
			for _, entry := range response.GetEntries() {
				receiver.AddChunks(entry.GetInode().GetContent(), response.GetChunks())
			}
			return nil
		})
	}
}

// finishMembersRequest installs the grant in response, which may be nil, and returns its lease or nil.
func (a *Acquirer) finishMembersRequest(request *api.AcquireRequest, response *api.AcquireResponse, resetCount uint64) (members *leaseclient.Lease) {
	if request == nil {
		return nil
	}
	directory := namespace.DecodeKey(request.GetKey())
	if response != nil && request.GetGeneration() == a.hub.GetShard(directory.DirectoryID).Generation() && resetCount == a.hub.ResetCount() {
		a.leases.NoteDirectoryRemoval(directory.DirectoryID, response.GetIsDirectoryRemoved())
		a.changeFeed.StoreEarlierChanges(response.GetEntries())
		for _, grant := range response.GetGrants() {
			a.installGrant(grant, a.leases.ListReleasedInFlight(directory), namespace.Key{})
			if a.leaseTable.IsHeld(leaseclient.DecodeRef(grant)) {
				members = a.leaseTable.Get(directory)
				members.FeedPosition = max(members.FeedPosition, grant.GetFeedPosition()) // the office may have had it before
			}
		}
	}
	a.leases.EndRequest(directory)
	finished := a.acquisitions[directory]
	finished.isDone = true
	finished.finished.Broadcast()
	a.forgetAcquisition(directory, finished)
	a.monitor.Changed().Broadcast()
	return members
}

// WaitForChildLeases blocks until the office has the leases of the existing members in the directory of leaseKey's set.
// They exclude an office that has not yet received the profile of the set, or has leased a member before it did.
func (a *Acquirer) WaitForChildLeases(op *call.Operation, leaseKey namespace.Key) error {
	children, err := a.listChildren(op, leaseKey)
	if errors.Is(err, filesystem.ErrUnavailable) {
		return filesystem.ErrCutOff
	}
	for batch := range slices.Chunk(children, childAcquisitionCount) {
		for _, child := range batch {
			if a.leases.CoverName(child) == nil && a.hub.GetShard(child.DirectoryID).IsConnected() {
				a.StartAcquisition(&api.AcquireRequest{Key: child.Encode(), User: op.User})
			}
		}
		for _, child := range batch {
			if err := a.WaitForLease(op, child); err != nil {
				return err
			}
			a.leaseTable.Get(child).SetKey = leaseKey
		}
	}
	return err
}

// listChildren may block. It returns the members that may exist in the directory of leaseKey's set, and that filesets.Index.FindMembersLease does not cover.
func (a *Acquirer) listChildren(op *call.Operation, leaseKey namespace.Key) (children []namespace.Key, err error) {
	set, stem, _ := a.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	root := namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + set.DirectorySuffix}
	if isValid := len(set.ChildSuffixes) > 0 && root.Validate() == nil; !isValid { // the set has no directory of children, or the name is too long
		return nil, nil
	}
	if a.catalog.Get(root) == nil {
		err = a.listings.FetchEntry(op, root)
	}
	directory := a.tree.GetLiveInode(root)
	if err != nil || !namespace.IsDirectory(directory) {
		return nil, err
	}
	if err := a.listings.LoadDirectory(op, directory.GetFileId()); err != nil {
		return nil, err
	}
	var entries []*api.Entry
	if members, shard := a.sets.FindMembersLease(leaseKey), a.hub.GetShard(directory.GetFileId()); members == nil {
		a.startMembersRequest(leaseKey, op.User)
		entries = a.catalog.ListEntries(namespace.Key{DirectoryID: directory.GetFileId()}, math.MaxInt)
	} else if err := a.hubCalls.WaitUntil(op, shard, a.monitor.Changed(), func() bool { return shard.Cursor() >= members.FeedPosition }); err != nil {
		return nil, err
	} else {
		now, isCurrent := a.monitor.Now(), shard.IsTermValid() && shard.Cursor() >= shard.RequiredCursor()
		for _, key := range a.leaseTable.ListExclusions(directory.GetFileId(), func(held *leaseclient.Lease) bool {
			if held.SetKey == leaseKey { // an earlier call has waited for it, and its recall waits for the set
				held.UseTime = now
			}
			return held.SetKey == leaseKey && isCurrent
		}) {
			entries = append(entries, a.catalog.Get(key))
		}
	}
	for _, entry := range entries {
		key := namespace.DecodeKey(entry.GetKey())
		if set.ContainsChild(key.Name, 0) && !namespace.IsConflictName(key.Name) && (entry.GetInode() != nil || entry.GetAnnounced()) {
			children = append(children, key)
		}
	}
	return children, nil
}
