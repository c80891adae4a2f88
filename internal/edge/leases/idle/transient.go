package idle

import (
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
)

// TransientLeaseIdleTime exceeds the interval of Samba's retries, and lets the release reach the hub within 3 s of the last use.
const TransientLeaseIdleTime = 1500 * time.Millisecond

// RecentUseTime is how long after its last use an office keeps a lease that nobody waits for.
const RecentUseTime = 3 * time.Second

// ReturnTransientLeases returns the idle leases that have served no edit, so that an outage locks nothing that was only viewed.
// A companion or a member of a set is kept with its document, and returned no earlier.
func (r *Releaser) ReturnTransientLeases() {
	var idle []leaseclient.Ref
	isReturnable := map[*leaseclient.Lease]bool{} // the members of a large set examine its lease once
	isNeeded := func(held *leaseclient.Lease) bool {
		if _, isKnown := isReturnable[held]; !isKnown {
			isReturnable[held] = r.canReturnTransientLease(held)
		}
		return !isReturnable[held]
	}
	now := r.monitor.Now()
	// A burst has thousands that are in use. ReturnIdleDirectoryLeases returns those without a name.
	for _, held := range r.leaseTable.SelectTransient(func(held *leaseclient.Lease) bool {
		return held.Key.Name != "" && (held.IsMutex || held.RequestedKey != held.Key || now-held.UseTime >= TransientLeaseIdleTime)
	}) {
		if r.edits.GetSession(held.Key) != nil {
			continue
		}
		documents := r.listDocumentLeases(held)
		if held.IsMutex || slices.ContainsFunc(documents, func(document *leaseclient.Lease) bool { return !document.IsTransient }) {
			r.leaseTable.SetTransient(held.Key, false)
		} else if !slices.ContainsFunc(append(documents, held), isNeeded) {
			idle = append(idle, held.Ref)
		}
	}
	r.leases.ReleaseLeases(idle...)
}

// listDocumentLeases returns the other leases that held has come with: that of the requested name, and that of its set.
func (r *Releaser) listDocumentLeases(held *leaseclient.Lease) (documents []*leaseclient.Lease) {
	for _, key := range []namespace.Key{held.RequestedKey, held.SetKey, r.sets.FindLeaseKey(held.Key)} {
		if document := r.leaseTable.Get(key); document != nil && document != held {
			documents = append(documents, document)
		}
	}
	return documents
}

func (r *Releaser) canReturnTransientLease(held *leaseclient.Lease) bool {
	if now := r.monitor.Now(); now-held.UseTime < TransientLeaseIdleTime || now < held.ReservedUntil || !r.hub.GetShard(held.Key.DirectoryID).IsConnected() {
		return false
	}
	// A reader of a database locks it again for each query.
	if file := r.nodes.GetLinked(held.Key); held.HasRangeLock && file != nil && file.HandleCount() > 0 {
		return false
	}
	return r.IsNameIdle(held.Key)
}

// ListCoveringTransientLease returns the transient directory lease that held was taken from, if any. Another office's request
// for held ends it, so that its next names need no recall.
func (r *Releaser) ListCoveringTransientLease(held *leaseclient.Lease) []leaseclient.Ref {
	if directory := r.leaseTable.GetDirectoryLease(held.Key.DirectoryID); directory != nil && directory.IsTransient && directory.Fence == held.Fence {
		return []leaseclient.Ref{directory.Ref}
	}
	return nil
}

// IsClosed reports whether nothing depends on the lease on key itself, and its file has no handle.
func (r *Releaser) IsClosed(key namespace.Key) bool {
	file := r.nodes.GetLinked(key)
	return r.isNameUnused(key) && (file == nil || file.HandleCount() == 0)
}
