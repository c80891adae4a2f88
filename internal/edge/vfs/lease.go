package vfs

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
)

// leaseTable holds the office's leases and the work in progress on them.
type leaseTable struct {
	leases           *leaseclient.Table
	acquisitions     map[namespace.Key]*acquisition
	recalls          map[namespace.Key]*recall
	nameLockCounts   map[namespace.Key]int
	setLockCounts    map[namespace.Key]int // by lease key
	lockedWaitCounts map[string]int        // by directory ID: the calls that wait for a hand-off under its lock
	failingCommits   map[*oplog.Group]failingCommit
	rangeLockHolders map[*node][]*rangeLockHolder
	orderingTable
}

func (fs *FileSystem) loadLeases() {
	leases, releases := leaseclient.Load(fs.primaryTerm, fs.now())
	fs.leaseTable = leaseTable{
		leases: leases, orderingTable: newOrderingTable(), lockedWaitCounts: map[string]int{}, failingCommits: map[*oplog.Group]failingCommit{},
		acquisitions: map[namespace.Key]*acquisition{}, recalls: map[namespace.Key]*recall{}, nameLockCounts: map[namespace.Key]int{},
		setLockCounts: map[namespace.Key]int{}, rangeLockHolders: map[*node][]*rangeLockHolder{},
	}
	if len(releases) > 0 {
		fs.startReleases(releases, fs.primaryTerm.Apply())
	}
}

// addLease stores a name lease. A provisional edit session gets its fence, unless the name has
// changed since the session began.
func (fs *FileSystem) addLease(held *leaseclient.Lease) {
	held.UseTime = fs.now()
	if last := fs.log.GetLast(held.Key); (last != nil || fs.getSession(held.Key) != nil) && fs.catalog.Get(held.Key).GetInode() == nil {
		held.HasWriteOpen = fs.getLiveInode(held.Key).GetOrigin() == nil // the one that created the file, before the grant
	}
	fs.leases.AddNameLease(held)
	if edited := fs.getSession(held.Key); edited != nil && edited.Lease == editsession.Provisional {
		entry := fs.catalog.Get(held.Key)
		facts := editsession.Facts{Fence: held.Fence, IsLatest: entry != nil && fs.isDescendedFrom(edited, entry)}
		fs.stepSession(edited, editsession.Event{Kind: editsession.Grant, Facts: facts})
	}
}

// reconcileLeases makes the table equal to the hub's, apart from what this office has surrendered.
// The local table may be older than the hub's after a takeover.
func (fs *FileSystem) reconcileLeases(shard *shard, grants []*api.Grant) {
	for _, grant := range grants {
		fs.adoptReplacedFence(grant)
	}
	fs.leases.DropUnlisted(grants, func(held *leaseclient.Lease) bool { return fs.getShard(held.Key.DirectoryID) == shard })
	// Names come first, so that a directory lease covers only those without a lease of their own.
	for _, isDirectoryPass := range []bool{false, true} {
		for _, grant := range grants {
			if (grant.GetKey().GetName() == "") == isDirectoryPass {
				fs.installGrant(grant, nil)
			}
		}
	}
}

// installGrant stores a grant unless this office has surrendered its fence, possibly while the grant was in flight.
func (fs *FileSystem) installGrant(grant *api.Grant, surrenderedInFlight []leaseclient.Ref) {
	ref := leaseclient.DecodeRef(grant)
	if fs.leases.IsSurrendered(ref) || slices.Contains(surrenderedInFlight, ref) || fs.leases.GetFence(ref.Key) > ref.Fence {
		return
	}
	if grant.GetEntry() != nil {
		fs.catalog.Put(grant.GetEntry())
	}
	if ref.Key.Name != "" {
		if held := fs.leases.Get(ref.Key); held == nil || held.Fence != ref.Fence || held.IsImplicit {
			fs.addLease(&leaseclient.Lease{Ref: ref, IsShared: grant.GetShared(), FeedPosition: grant.GetFeedPosition(), GrantTime: fs.now()})
		}
		return
	}
	fs.leases.AddDirectoryLease(grant, surrenderedInFlight, fs.now())
	fs.workDue.Broadcast()
	fs.startCoveringLocalNames(ref.Key.DirectoryID)
}

// coverName returns the lease on key, taking it from the directory lease if that covers the name.
func (fs *FileSystem) coverName(key namespace.Key) *leaseclient.Lease {
	held, directory := fs.leases.Get(key), fs.leases.GetDirectoryLease(key.DirectoryID)
	if held != nil || directory == nil {
		return held
	}
	if fs.leases.IsExcluded(key) {
		return nil
	}
	// A name that was changed under this fence is covered whatever the catalog lacks.
	if !fs.isUsingFence(leaseclient.Ref{Key: key, Fence: directory.Fence}) {
		entry := fs.catalog.Get(key)
		if shard := fs.getShard(key.DirectoryID); !fs.isTermValid(shard) || shard.Cursor < directory.FeedPosition || entry == nil ||
			entry.GetConflictId() != "" || entry.GetFence() > directory.Fence {
			return nil
		}
	}
	directory.UseTime = fs.now()
	held = &leaseclient.Lease{Ref: leaseclient.Ref{Key: key, Fence: directory.Fence}, IsImplicit: true, GrantTime: directory.GrantTime}
	fs.addLease(held)
	return held
}

// excludeConflictCopy keeps a conflict copy out of the directory lease for good. The hub grants its name
// to other offices without a recall, and their changes clear the entry's mark.
func (fs *FileSystem) excludeConflictCopy(entry *api.Entry) {
	if entry.GetConflictId() != "" {
		fs.leases.Exclude(namespace.DecodeKey(entry.GetKey()))
	}
}

func (fs *FileSystem) isUsingFence(ref leaseclient.Ref) bool {
	session, last := fs.getSession(ref.Key), fs.log.GetLast(ref.Key)
	return session != nil && session.Fence == ref.Fence || last != nil && last.Mutation.GetFence() == ref.Fence
}

// coverLocalNames takes leases for the names that were created before the directory lease arrived.
func (fs *FileSystem) coverLocalNames(directoryID string) {
	for _, name := range fs.listLocalNames(directoryID) {
		if key := (namespace.Key{DirectoryID: directoryID, Name: name}); !fs.isUnpublishedTemporary(key) {
			fs.coverName(key)
		}
	}
}

// coverBatchNames is the number of names of a backlog that get a lease in each pollInterval.
const coverBatchNames = 32

// startCoveringLocalNames is coverLocalNames, except that a large backlog is covered in the background.
// A name that is opened, committed or recalled before its turn is covered then.
func (fs *FileSystem) startCoveringLocalNames(directoryID string) {
	names := fs.log.ListNames(directoryID)
	if len(names) <= 4*coverBatchNames {
		fs.coverLocalNames(directoryID)
		return
	}
	for _, edited := range fs.sessions.List(editsession.InDirectory(directoryID)) {
		if !edited.IsTemporary() {
			fs.coverName(edited.Key)
		}
	}
	fs.spawn(func() {
		examinedCount := 0
		for _, name := range names {
			key := namespace.Key{DirectoryID: directoryID, Name: name}
			if fs.log.GetLast(key) == nil || fs.leases.Get(key) != nil {
				continue
			}
			if examinedCount++; examinedCount%coverBatchNames == 0 {
				fs.sleep(pollInterval)
			}
			if fs.isClosed || fs.preloadName(key) != nil || fs.leases.GetDirectoryLease(directoryID) == nil {
				return
			}
			if fs.log.GetLast(key) != nil && !fs.isUnpublishedTemporary(key) {
				fs.coverName(key)
			}
		}
	})
}

// isLeaseValid reports whether the office holds key by this machine's clock and knows its head and the earlier commits in its directory.
func (fs *FileSystem) isLeaseValid(key namespace.Key) bool {
	shard, held := fs.getShard(key.DirectoryID), fs.leases.Get(key)
	return held != nil && fs.isTermValid(shard) && shard.Cursor >= max(shard.requiredCursor, held.FeedPosition) && fs.catalog.Get(key) != nil
}
