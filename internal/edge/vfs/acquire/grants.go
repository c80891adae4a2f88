package acquire

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
)

// ReconcileLeases makes the table equal to the hub's, apart from what this office has released.
// The local table may be older than the hub's after a takeover.
func (a *Acquirer) ReconcileLeases(shard *hubsession.Shard, grants []*api.Grant, isDigestEqual []bool) {
	a.leases.DropUnlistedLeases(shard, grants, isDigestEqual)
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
	if head := a.catalog.Get(key); a.leaseTable.Get(key) == nil && head.GetInode() != nil && head.GetUser().GetOffice() != a.config.Office {
		return key
	}
	return namespace.Key{}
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
