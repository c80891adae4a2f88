package vfs

// A directory lease lets an office create names without a round trip, and it reports them in the background. If it becomes
// unreachable, the hub gives other offices the absent names that it has not reported.
//
// Invariant: an unreported name was created during an outage or just before it, and is treated like any new name in an outage.

import (
	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
)

// maxReportedNames keeps a request of the longest names below maxReleaseBytes.
const maxReportedNames = 500

// mayCoverAbsentName reports whether key may get its lease from the directory lease. The hub revokes no name within
// lease.MaxFreshnessTerm of a renewal. A name that is already in use loses nothing by a later revocation.
func (fs *FileSystem) mayCoverAbsentName(key namespace.Key) bool {
	shard := fs.getShard(key.DirectoryID)
	return fs.isOpen(shard) && (fs.now()-shard.renewalSendTime < lease.MaxFreshnessTerm ||
		fs.isConnected(shard) && (fs.getSession(key) != nil || fs.log.GetLast(key) != nil))
}

// mayBeRevokedEarly reports whether the hub may give key to another office within the term.
func (fs *FileSystem) mayBeRevokedEarly(key namespace.Key) bool {
	held := fs.leases.Get(key)
	return held != nil && held.IsImplicit && !held.IsReported && fs.catalog.Get(key).GetInode() == nil
}

// enqueueReport has the hub record held, unless it already protects that name.
func (fs *FileSystem) enqueueReport(held *leaseclient.Lease) {
	if !fs.mayBeRevokedEarly(held.Key) {
		return
	}
	directory := leaseclient.Ref{Key: held.Key.Directory(), Fence: held.Fence}
	if fs.unreportedLeases[directory] == nil {
		fs.spawn(func() { fs.reportCoveredNames(directory) })
	}
	fs.unreportedLeases[directory] = append(fs.unreportedLeases[directory], held)
}

// reportCoveredNames blocks until the hub has the names that were taken from directory, or its release reports them.
func (fs *FileSystem) reportCoveredNames(directory leaseclient.Ref) {
	defer delete(fs.unreportedLeases, directory)
	for !fs.isClosed && fs.leases.IsHeld(directory) && len(fs.unreportedLeases[directory]) > 0 {
		batch := fs.unreportedLeases[directory]
		batch = batch[:min(len(batch), maxReportedNames)]
		release := &api.LeaseRelease{Key: directory.Key.Encode(), Fence: directory.Fence, IsPartial: true}
		for _, held := range batch {
			release.KeepNames = append(release.KeepNames, held.Key.Name)
		}
		request := &api.HubRequest{Body: &api.HubRequest_Release{Release: &api.ReleaseRequest{Leases: []*api.LeaseRelease{release}}}}
		if _, err := fs.call(&operation{}, fs.getShard(directory.Key.DirectoryID), request, callTimeout); err != nil {
			fs.sleep(heartbeatInterval)
			continue
		}
		for _, held := range batch {
			held.IsReported = true
		}
		fs.unreportedLeases[directory] = fs.unreportedLeases[directory][len(batch):]
	}
}
