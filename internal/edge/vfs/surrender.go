package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
)

const (
	directoryLeaseIdleTime = 3 * time.Second
	absentLeaseIdleTime    = time.Minute
	// Above maxIdleLeases, the leases unused for surplusLeaseIdleTime are returned.
	maxIdleLeases        = 200_000
	surplusLeaseIdleTime = time.Hour
	leaseSweepInterval   = 30 * time.Second
	maxReleasesPerCall   = 1024
	// maxReleaseBytes takes 0.5 s at 2 Mbit/s, and holds fewer names than the hub accepts.
	maxReleaseBytes = 128 << 10
)

// sharedLeaseIdleTime returns the leases of files that several offices write, so that this office's outage
// does not block the others, and their next open costs one round trip. Only BenchmarkOutage changes it.
var sharedLeaseIdleTime = 2 * time.Minute

// surrenderLeases gives up fences for good, whether or not the table has them, and releases them in the background.
func (fs *FileSystem) surrenderLeases(refs ...leaseclient.Ref) {
	for _, ref := range refs {
		if ref.Key.Name == "" && !fs.leases.IsSurrendered(ref) {
			fs.coverLocalNames(ref.Key.DirectoryID)
		}
		for key, running := range fs.acquisitions {
			if key.DirectoryID == ref.Key.DirectoryID {
				running.surrendered = append(running.surrendered, ref)
			}
		}
	}
	if releases, position := fs.leases.Surrender(refs...); len(releases) > 0 {
		fs.startReleases(releases, position)
		fs.changed.Broadcast()
	}
}

func (fs *FileSystem) startReleases(releases []*api.LeaseRelease, position uint64) {
	byShard := make([][]*api.LeaseRelease, len(fs.shards))
	for _, release := range releases {
		index := fs.getShard(release.GetKey().GetDirectoryId()).index
		byShard[index] = append(byShard[index], release)
	}
	for index, shardReleases := range byShard {
		for batch := range slices.Chunk(shardReleases, maxReleasesPerCall) {
			fs.spawn(func() { fs.sendReleases(fs.shards[index], batch, position) })
		}
	}
}

// sendReleases blocks until the hub has acknowledged releases, which are stored at position.
func (fs *FileSystem) sendReleases(shard *shard, releases []*api.LeaseRelease, position uint64) {
	for requests := leaseclient.SplitReleases(releases, maxReleaseBytes); len(requests) > 0; {
		err := fs.waitDurable(position)
		if err == nil {
			_, err = fs.call(&operation{isPartOfRecovery: true}, shard, &api.HubRequest{Body: &api.HubRequest_Release{Release: requests[0]}}, callTimeout)
		}
		if fs.isClosed {
			return
		}
		if err == nil {
			requests = requests[1:]
		} else {
			fs.sleep(reconnectInterval)
		}
	}
	fs.leases.AcknowledgeReleases(releases)
	fs.changed.Broadcast()
}

// isNameIdle reports whether nothing in this office depends on the lease on key.
func (fs *FileSystem) isNameIdle(key namespace.Key) bool {
	return fs.isNameUnused(key) && !slices.ContainsFunc(fs.listSetKeys(key)[1:], func(member namespace.Key) bool { return !fs.isNameUnused(member) })
}

// isNameUnused is isNameIdle without regard to the other members of the set of key.
func (fs *FileSystem) isNameUnused(key namespace.Key) bool {
	return fs.getSession(key) == nil && fs.log.GetLast(key) == nil && fs.nameLockCounts[key]+fs.setLockCounts[key] == 0 && fs.findDocumentSession(key) == nil &&
		fs.findPendingDeletion(key) == nil && fs.findFileLockRefusal(key) == nil &&
		!fs.guardsUncommittedSaves(fs.leases.Get(key), fs.log.GetNextSequence()) &&
		fs.findExpectedRetry(key) == nil
}

// listIdleLeases returns the leases of a directory that nothing depends on, the directory lease last.
func (fs *FileSystem) listIdleLeases(directoryID string) []leaseclient.Ref {
	var idle []leaseclient.Ref
	for _, held := range append(fs.leases.ListNameLeases(directoryID), fs.leases.GetDirectoryLease(directoryID)) {
		if held != nil && fs.isNameIdle(held.Key) && held.ReservedUntil < fs.now() {
			idle = append(idle, held.Ref)
		}
	}
	return idle
}

// returnIdleDirectoryLeases returns the leases of the new directories in which this office has stopped creating names.
func (fs *FileSystem) returnIdleDirectoryLeases() {
	var idle []leaseclient.Ref
	for _, held := range fs.leases.ListDirectoryLeases() {
		if fs.now()-held.UseTime > directoryLeaseIdleTime && fs.isConnected(fs.getShard(held.Key.DirectoryID)) && fs.drainRemoval(held.Key.DirectoryID) {
			for _, name := range fs.listOwnerNames(held.Key.DirectoryID, fs.config.Patterns.ListLikelyCompanions) {
				fs.coverName(namespace.Key{DirectoryID: held.Key.DirectoryID, Name: name})
			}
			idle = append(idle, held.Ref)
		}
	}
	fs.surrenderLeases(idle...)
}

// returnIfMigratory follows the end of an edit session. The next office then needs no recall.
func (fs *FileSystem) returnIfMigratory(key namespace.Key) {
	held := fs.leases.Get(key)
	if held == nil || !held.IsMigratory {
		return
	}
	fs.spawn(func() {
		keys := append(fs.listCompanionKeys(key), key)
		for deadline := fs.now() + sharedLeaseIdleTime; !fs.isClosed && fs.leases.Get(key) == held && fs.getSession(key) == nil && fs.now() < deadline; fs.sleep(pollInterval) {
			if fs.isFresh(fs.getShard(key.DirectoryID)) && !slices.ContainsFunc(keys, func(other namespace.Key) bool { return !fs.isNameIdle(other) }) {
				fs.surrenderLeases(fs.listSetLeases(held)...)
			}
		}
	})
}

// returnIdleLeases returns the name leases that are more useful to other offices than to this one.
func (fs *FileSystem) returnIdleLeases() {
	var idle []leaseclient.Ref
	ownerNames := map[string][]string{} // by directory ID
	for _, held := range fs.leases.Select(fs.shouldReturnLease) {
		if directoryID := held.Key.DirectoryID; fs.config.Patterns.IsOwnerFile(held.Key.Name) {
			if _, isListed := ownerNames[directoryID]; !isListed {
				ownerNames[directoryID] = fs.listOwnerNames(directoryID, fs.config.Patterns.ListCompanions)
			}
			if _, isFound := slices.BinarySearch(ownerNames[directoryID], held.Key.Name); isFound {
				continue
			}
		}
		if namespace.GetLeaseKey(held.Key, nil) != held.Key && fs.catalog.Get(held.Key).GetInode() == nil {
			idle = append(idle, held.Ref) // an absent member leaves its set
			continue
		}
		idle = append(idle, fs.listSetLeases(held)...)
	}
	fs.surrenderLeases(idle...)
}

// listOwnerNames returns the sorted owner files of the documents that this office holds in a directory. Their
// leases stay and leave with the document's, so that a repeat edit creates them without a round trip.
func (fs *FileSystem) listOwnerNames(directoryID string, listCompanions func(document string) []string) (names []string) {
	for _, held := range fs.leases.ListNameLeases(directoryID) {
		names = append(names, slices.DeleteFunc(listCompanions(held.Key.Name), func(name string) bool { return !fs.config.Patterns.IsOwnerFile(name) })...)
	}
	slices.Sort(names)
	return names
}

func (fs *FileSystem) shouldReturnLease(held *leaseclient.Lease) bool {
	idleTime := fs.now() - held.UseTime
	// Each name is looked up in the catalog once after each use, in the first sweep that could return it.
	isNewlyIdle := idleTime > absentLeaseIdleTime && held.LookupTime <= held.UseTime
	isSurplus := held.IsShared && idleTime > sharedLeaseIdleTime || fs.leases.Len() > maxIdleLeases && idleTime > surplusLeaseIdleTime
	if held.Key.Name == "" || !isSurplus && !isNewlyIdle || !fs.isConnected(fs.getShard(held.Key.DirectoryID)) || !fs.isNameIdle(held.Key) {
		return false
	}
	held.LookupTime = fs.now()
	return isSurplus || fs.catalog.Get(held.Key).GetInode() == nil && !fs.isLeaseKeyOfMember(held.Key)
}

func (fs *FileSystem) listCompanionKeys(document namespace.Key) []namespace.Key {
	var keys []namespace.Key
	for _, name := range fs.config.Patterns.ListCompanions(document.Name) {
		keys = append(keys, namespace.Key{DirectoryID: document.DirectoryID, Name: name})
	}
	return keys
}
