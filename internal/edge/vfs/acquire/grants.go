package acquire

import (
	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
)

// ReconcileLeases makes the table equal to the hub's, apart from what this office has released.
// The local table may be older than the hub's after a takeover.
func (a *Acquirer) ReconcileLeases(shard *hubsession.Shard, grants []*api.Grant, isDigestEqual []bool) {
	a.leases.DropUnlistedLeases(shard, grants, isDigestEqual)
	var unknown []leaseclient.Ref
	for _, grant := range grants {
		if ref := leaseclient.DecodeRef(grant); ref.Key.Name != "" && a.leaseTable.Get(ref.Key) == nil && !filesystem.IsLockDirectoryID(ref.Key.DirectoryID) {
			unknown = append(unknown, ref)
		}
	}
	if unknown != nil {
		a.monitor.Spawn(func() { a.markViewedLeases(shard, unknown) })
	}
	// Names come first, so that a directory lease covers only those without a lease of their own.
	for _, isDirectoryPass := range []bool{false, true} {
		for _, grant := range grants {
			if (grant.GetKey().GetName() == "") == isDirectoryPass {
				a.installGrant(grant, nil, a.inferRequestedKey(namespace.DecodeKey(grant.GetKey())))
			}
		}
	}
}

// inferRequestedKey makes a listed lease transient if its grant has reached only a former primary, and another office has
// edited the file last. An edit session or an uncommitted save still keeps it.
func (a *Acquirer) inferRequestedKey(key namespace.Key) namespace.Key {
	if a.leaseTable.Get(key) == nil && a.isEditedElsewhere(key) {
		return key
	}
	return namespace.Key{}
}

func (a *Acquirer) isEditedElsewhere(key namespace.Key) bool {
	head := a.catalog.Get(key)
	return head.GetInode() != nil && head.GetUser().GetOffice() != a.config.Office
}

// markViewedLeases blocks. It repeats inferRequestedKey for the unused ones among refs once the catalog has their heads,
// which it can lack after a takeover.
func (a *Acquirer) markViewedLeases(shard *hubsession.Shard, refs []leaseclient.Ref) {
	listTime := a.monitor.Now()
	isUnused := func(ref leaseclient.Ref) bool {
		held := a.leaseTable.Get(ref.Key)
		return a.leaseTable.IsHeld(ref) && !held.IsTransient && held.UseTime <= listTime && a.log.GetLast(ref.Key) == nil
	}
	for len(refs) > 0 && !a.monitor.IsClosed() {
		switch ref := refs[0]; {
		case !isUnused(ref):
			refs = refs[1:]
		case !shard.IsOpen() || shard.Cursor() < shard.RequiredCursor() || a.catalog.Get(ref.Key) == nil && a.listings.FetchEntry(&call.Operation{}, ref.Key) != nil:
			a.monitor.Sleep(hubsession.ReconnectInterval)
		default:
			if refs = refs[1:]; isUnused(ref) && a.isEditedElsewhere(ref.Key) {
				a.leaseTable.Get(ref.Key).RequestedKey = ref.Key
				a.leaseTable.SetTransient(ref.Key, true)
				a.monitor.WorkDue().Broadcast()
			}
		}
	}
}

// installGrant stores a usable grant and its entry. requestedKey is that of leases.Manager.InstallGrant.
func (a *Acquirer) installGrant(grant *api.Grant, releasedInFlight []leaseclient.Ref, requestedKey namespace.Key) {
	if !a.leases.CanInstall(grant, releasedInFlight) {
		return
	}
	// Such a lease is unusable until the feed has brought its entry, together with the other members of that commit.
	entry, shard := grant.GetEntry(), a.hub.GetShard(grant.GetKey().GetDirectoryId())
	awaitsFeed := entry.GetPosition() <= max(grant.GetFeedPosition(), shard.RequiredCursor())
	if entry != nil && (!awaitsFeed || !a.entryWriter.IsAheadOfSet(entry)) {
		a.entryWriter.Put(entry)
	}
	a.leases.InstallGrant(grant, releasedInFlight, requestedKey)
}
