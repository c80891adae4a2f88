// Package idle releases the leases that nothing in the office depends on, and that are more useful to other offices.
//
// Invariant: a lease is not idle while its name, or another member of its set, has an edit session, a record or a lock.
package idle

import (
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
)

const (
	directoryLeaseIdleTime = 3 * time.Second
)

// Releaser selects the leases to release.
type Releaser struct {
	config      *host.Config
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	edits       *edits.Table
	retries     *kernelcompat.Retries
	leases      *leases.Manager
	sets        *filesets.Index
	readerLocks *readerlocks.Table
	ordering    *ordering.Order

	sweep sweep
}

// New returns a Releaser with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodes *nodes.Table,
	hub *hubsession.Sessions, nameLocks *namelocks.Table, edits *edits.Table, retries *kernelcompat.Retries, leases *leases.Manager,
	sets *filesets.Index, readerLocks *readerlocks.Table, ordering *ordering.Order,
) *Releaser {
	return &Releaser{
		config: config, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor, nodes: nodes, hub: hub, nameLocks: nameLocks,
		edits: edits, retries: retries, leases: leases, sets: sets, readerLocks: readerLocks, ordering: ordering,
	}
}

// SharedLeaseIdleTime returns the leases of files that several offices write, so that this office's outage
// does not block the others, and their next open costs one round trip. Only BenchmarkOutage changes it.
var SharedLeaseIdleTime = 2 * time.Minute

// IsNameIdle reports whether nothing in this office depends on the lease on key.
func (r *Releaser) IsNameIdle(key namespace.Key) bool {
	return r.isNameUnused(key) && !slices.ContainsFunc(r.sets.ListSetKeys(key)[1:], func(member namespace.Key) bool { return !r.isNameUnused(member) })
}

// isNameUnused is IsNameIdle without regard to the other members of the set of key, or to the records in sent.
func (r *Releaser) isNameUnused(key namespace.Key, sent ...*oplog.Group) bool {
	last := r.log.GetLast(key)
	return r.edits.GetSession(key) == nil && (last == nil || slices.Contains(sent, last.Group())) && r.nameLocks.CountNameLocks(key)+r.nameLocks.CountSetLocks(key) == 0 &&
		r.edits.FindDocumentSession(key) == nil &&
		r.readerLocks.FindPendingDeletion(key) == nil && r.readerLocks.FindFileLockRefusal(key) == nil &&
		!r.ordering.GuardsUncommittedSaves(r.leaseTable.Get(key), r.log.GetNextSequence()) &&
		r.retries.FindExpectedRetry(key) == nil
}

// ListIdleLeases returns the leases of a directory that nothing depends on, the directory lease last.
func (r *Releaser) ListIdleLeases(directoryID string) []leaseclient.Ref {
	var idle []leaseclient.Ref
	for _, held := range append(r.leaseTable.ListNameLeases(directoryID), r.leaseTable.GetDirectoryLease(directoryID)) {
		if held != nil && r.IsNameIdle(held.Key) && held.ReservedUntil < r.monitor.Now() {
			idle = append(idle, held.Ref)
		}
	}
	return idle
}

// ReturnIdleDirectoryLeases returns the leases of the new directories in which this office has stopped creating names.
func (r *Releaser) ReturnIdleDirectoryLeases() {
	var idle []leaseclient.Ref
	for _, held := range r.leaseTable.ListDirectoryLeases() {
		idleTime := directoryLeaseIdleTime
		if held.IsTransient {
			idleTime = TransientLeaseIdleTime
		}
		if r.monitor.Now()-held.UseTime > idleTime && r.hub.GetShard(held.Key.DirectoryID).IsConnected() &&
			r.sets.FindMembersLease(held.SetKey) != held && r.leases.DrainRemoval(held.Key.DirectoryID) {
			for _, name := range r.listOwnerNames(held.Key.DirectoryID, r.config.Patterns.ListLikelyCompanions) {
				r.leases.CoverName(namespace.Key{DirectoryID: held.Key.DirectoryID, Name: name})
			}
			idle = append(idle, held.Ref)
		}
	}
	r.leases.ReleaseLeases(idle...)
}

// ReturnIfMigratory follows the end of an edit session. The next office then needs no recall.
func (r *Releaser) ReturnIfMigratory(key namespace.Key) {
	held := r.leaseTable.Get(key)
	if held == nil || !held.IsMigratory {
		return
	}
	r.monitor.Spawn(func() { r.returnOnceIdle(key, held) })
}

// returnOnceIdle blocks until held is released, or its name has a new edit session.
func (r *Releaser) returnOnceIdle(key namespace.Key, held *leaseclient.Lease) {
	keys := append(r.edits.ListCompanionKeys(key), key)
	for deadline := r.monitor.Now() + SharedLeaseIdleTime; !r.monitor.IsClosed() && r.leaseTable.Get(key) == held && r.edits.GetSession(key) == nil &&
		r.monitor.Now() < deadline; r.monitor.Sleep(monitor.PollInterval) {
		if r.hub.GetShard(key.DirectoryID).IsCatalogFresh() && !slices.ContainsFunc(keys, func(other namespace.Key) bool { return !r.IsNameIdle(other) }) {
			r.leases.ReleaseLeases(r.ListSetLeases(held)...)
		}
	}
}

// ReturnLeaseIfIdle releases the lease on key unless something depends on it.
func (r *Releaser) ReturnLeaseIfIdle(key namespace.Key) {
	if held := r.leaseTable.Get(key); held != nil && r.IsNameIdle(key) {
		r.leases.ReleaseLeases(held.Ref)
	}
}

// ListSetLeases returns held, and the idle leases on the members beside it and on their companions. The members of a directory
// keep theirs, so that the office can edit them in an outage once it has the set again. Those of a shared set go with it.
// The records in sent count as committed.
func (r *Releaser) ListSetLeases(held *leaseclient.Lease, sent ...*oplog.Group) []leaseclient.Ref {
	refs := []leaseclient.Ref{held.Ref}
	set, _, _ := r.config.Patterns.GetSetRules().FindSetProfile(held.Key)
	for _, member := range r.sets.ListSetKeys(held.Key) {
		for _, key := range append(r.edits.ListCompanionKeys(member), member) {
			if other := r.leaseTable.Get(key); other != nil && other != held && (key.DirectoryID == held.Key.DirectoryID || set.IsShared()) &&
				r.isNameUnused(key, sent...) {
				refs = append(refs, other.Ref)
			}
		}
	}
	if directoryID := r.sets.FindModelDirectory(held.Key); r.leaseTable.GetDirectoryLease(directoryID) != nil && r.leases.DrainRemoval(directoryID) {
		refs = append(refs, r.ListIdleLeases(directoryID)...)
	}
	return refs
}

// isLeaseKeyOfMember reports whether the office has the lease of an existing member beside the lease key key, which may be absent.
func (r *Releaser) isLeaseKeyOfMember(key namespace.Key) bool {
	return r.config.Patterns.GetSetRules().GetLeaseKey(key, nil) == key && slices.ContainsFunc(r.sets.ListSetKeys(key)[1:], func(member namespace.Key) bool {
		return r.leaseTable.Get(member) != nil && r.catalog.Get(member).GetInode() != nil
	})
}

// listOwnerNames returns the sorted owner files of the documents that this office holds in a directory. Their
// leases stay and leave with the document's, so that a repeat edit creates them without a round trip.
func (r *Releaser) listOwnerNames(directoryID string, listCompanions func(document string) []string) (names []string) {
	for _, held := range r.leaseTable.ListNameLeases(directoryID) {
		names = append(names, slices.DeleteFunc(listCompanions(held.Key.Name), func(name string) bool { return !r.config.Patterns.IsOwnerFile(name) })...)
	}
	slices.Sort(names)
	return names
}
