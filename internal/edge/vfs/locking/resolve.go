// Package locking has the first steps of each call: it resolves a name, and waits until the call may change it.
//
// Invariant: a write-open needs a lease that this machine's clock and a second party both hold valid, an edit session of the same user,
// or a name that does not exist at the hub as far as the office can know.
package locking

import (
	"errors"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/shares"
)

// Resolver resolves names and verifies their paths.
type Resolver struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	tree        *tree.Tree
	edits       *edits.Table
	retries     *kernelcompat.Retries
	hubCalls    *hubcall.Caller
	listings    *listing.Lister
	leases      *leases.Manager
	observed    *observed.Store
	ordering    *ordering.Order
	lifecycle   *lifecycle.Driver
	shares      *shares.Table
}

// NewResolver returns a Resolver with its collaborators.
func NewResolver(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree, edits *edits.Table,
	retries *kernelcompat.Retries, hubCalls *hubcall.Caller, listings *listing.Lister, leases *leases.Manager, observed *observed.Store,
	ordering *ordering.Order, lifecycle *lifecycle.Driver, shares *shares.Table,
) *Resolver {
	return &Resolver{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, monitor: monitor, nodes: nodes, hub: hub, nameLocks: nameLocks,
		tree: tree, edits: edits, retries: retries, hubCalls: hubCalls, listings: listings, leases: leases, observed: observed,
		ordering: ordering, lifecycle: lifecycle, shares: shares,
	}
}

// DeferChange may block. It returns ErrWouldBlock unless a path is outdated, because the adapter can resolve
// the paths only once more, and does so before the dry run.
func (r *Resolver) DeferChange(op *call.Operation) error {
	for _, name := range op.Names {
		if err := r.verifyPath(op, name.Directory, r.monitor.Now()); errors.Is(err, filesystem.ErrStale) {
			return r.expectPathRetry(op, name)
		}
	}
	return filesystem.ErrWouldBlock
}

// confirmDirectory may block. It returns ErrStale for a name in a removed directory, unless this office has changes that restore it.
func (r *Resolver) confirmDirectory(op *call.Operation, name *call.Name) error {
	directoryID := name.Key.DirectoryID
	isRemoved := func() bool {
		return r.leases.IsDirectoryRemoved(directoryID) && r.log.GetNewDirectory(directoryID) == nil && len(r.edits.ListLocalNames(directoryID)) == 0
	}
	if !isRemoved() {
		return nil
	}
	if err := r.listings.FetchEntry(op, name.Directory.Key()); err != nil || !isRemoved() {
		return err
	}
	if r.catalog.Get(name.Directory.Key()).GetInode().GetFileId() == directoryID { // it has been restored since the grant
		r.leases.NoteDirectoryRemoval(directoryID, false)
		return nil
	}
	r.nodes.UnlinkNode(name.Directory, nodes.LinkRemoved)
	return filesystem.ErrStale
}

// ResolveName may block until the office knows whether a name exists.
func (r *Resolver) ResolveName(op *call.Operation, parent filesystem.NodeID, spelling string, purpose call.Intent) (*call.Name, error) {
	if err := r.CheckExclusion(op, parent); err != nil {
		return nil, err
	}
	directory, err := r.nodes.GetDirectory(parent)
	if err != nil {
		return nil, err
	}
	if err := namespace.ValidateName(spelling); err != nil {
		return nil, err
	}
	name := call.NewName(directory, spelling, purpose)
	op.Names = append(op.Names, name)
	r.nameLocks.NoteDirectoryLock(op, name.Key.DirectoryID)
	if err := r.hubCalls.PreloadName(name.Key); err != nil {
		return nil, err
	}
	if op.User != nil {
		if err := r.preloadObservedVersions(op, directory, name.Key.Name); err != nil {
			return nil, err
		}
	}
	r.retries.NotePathRetry(op)
	if err = r.resolveKey(op, directory, name.Key); errors.Is(err, filesystem.ErrStale) {
		return name, r.expectPathRetry(op, name)
	} else if err != nil {
		return name, err
	}
	return name, r.listings.WaitForWholeSave(op, name.Key)
}

// PrepareReadOpen may block. The kernel may have cached the node's name, so no ResolveName need precede the open.
func (r *Resolver) PrepareReadOpen(op *call.Operation, id filesystem.NodeID) error {
	if err := r.CheckExclusion(op, id); err != nil {
		return err
	}
	if err := r.PreloadNodeObservedVersions(op, id); err != nil {
		return err
	}
	if opened := r.nodes.Find(id); opened != nil && opened.Link() != nodes.LinkHistoric {
		return r.listings.WaitForWholeSave(op, opened.Key())
	}
	return nil
}

// resolveKey may block. A stale hit is corrected by the grant of a write-open, but nothing corrects a
// stale miss, so a miss is answered locally only while the hub would have announced the name first.
func (r *Resolver) resolveKey(op *call.Operation, directory *nodes.Node, key namespace.Key) error {
	if lost := r.edits.GetSession(key); lost != nil && lost.State().IsBranch() && lost.IsPlaceholder() && r.nameLocks.CountNameLocks(key) == 0 {
		r.lifecycle.EndSession(lost) // the branch of its file set would hide another office's file
	}
	if edited := r.edits.GetSession(key); edited != nil && !edited.IsPlaceholder() || r.log.GetLast(key) != nil {
		return nil
	}
	entry := r.catalog.Get(key)
	switch {
	case entry.GetInode() != nil && !entry.GetAnnounced():
		return nil
	case entry != nil && !namespace.IsDirectory(entry.GetInode()) &&
		(r.leases.IsLeaseValid(key) || r.edits.IsPartOfSave(op.UID, key) && !namespace.IsJournalName(key.Name)):
		return nil // but a journal that another office has left must be found
	case entry != nil && r.log.GetNewDirectory(key.DirectoryID) != nil:
		return nil
	case entry == nil && r.edits.IsAboveOwnSession(op.UID, key):
		return nil // the catalog has been reset, and the edit session would end while a step of its save waited here
	case entry == nil || entry.GetAnnounced() && !r.leases.IsCoveredByDirectoryLease(key) || !r.hub.GetShard(key.DirectoryID).IsCatalogFresh():
		err := r.listings.FetchEntry(op, key)
		if errors.Is(err, filesystem.ErrCutOff) && (r.catalog.Get(key) != nil || r.nodes.GetLinked(key) != nil || r.edits.IsPartOfSave(op.UID, key)) {
			return nil
		} else if err != nil {
			return call.ConvertReadError(err)
		}
	}
	if r.tree.GetView(key).Inode != nil {
		return nil
	}
	if err := r.verifyPath(op, directory, r.monitor.Now()); !errors.Is(err, filesystem.ErrCutOff) {
		return err
	}
	return nil
}

// verifyPath may block. It returns ErrStale if a directory on the path has been moved, so that the
// caller walks the path again. It asks the hub about announced directories, and about those whose
// shard is neither fresh nor current as of movableUntil, the last time at which a move could go unannounced.
func (r *Resolver) verifyPath(op *call.Operation, directory *nodes.Node, movableUntil time.Duration) error {
	for _, ancestor := range directory.ListAncestors() {
		if delay := ancestor.FormerNameUntil() - r.monitor.Now(); delay > 0 {
			r.monitor.Sleep(delay) // the caller may have come by the former name, and cannot after this
			return filesystem.ErrStale
		}
		if ancestor.Link() != nodes.LinkCurrent {
			return r.relocateDirectory(op, directory, ancestor) // reached through a working directory or a descriptor, not by this path
		}
		hasMoved, err := r.detectMove(op, ancestor, movableUntil)
		if err != nil {
			return err
		}
		if hasMoved {
			// Until the hub has answered them, uncommitted records keep the directory under its former name.
			if err := r.WaitUntilDrained(op, ancestor.Key()); err != nil {
				return err
			}
			r.nodes.UnlinkNode(ancestor, nodes.LinkSuperseded)
			r.monitor.Sleep(max(ancestor.FormerNameUntil()-r.monitor.Now(), 0))
			return filesystem.ErrStale
		}
	}
	return nil
}

// detectMove may block. It reports whether a directory has left its name at the hub. That includes one
// whose creation is uncommitted, since another office may have created and moved the same directory.
func (r *Resolver) detectMove(op *call.Operation, directory *nodes.Node, movableUntil time.Duration) (bool, error) {
	key, directoryID := directory.Key(), directory.Inode().GetFileId()
	if r.tree.IsBranchDirectory(key) {
		return false, nil
	}
	entry, shard := r.catalog.Get(key), r.hub.GetShard(key.DirectoryID)
	isAnnounced := entry.GetAnnounced() && (namespace.IsDirectory(entry.GetInode()) || r.log.GetNewDirectory(directoryID) == nil)
	isOwn := r.log.GetLast(key) != nil && r.leases.IsLeaseValid(key)
	if !isOwn && (entry == nil || isAnnounced || shard.CurrentTime() < movableUntil && !shard.IsCatalogFresh()) {
		if err := r.listings.FetchEntry(op, key); err != nil {
			return false, err
		}
		entry = r.catalog.Get(key)
	}
	creation := r.log.GetNewDirectory(directoryID)
	isNew := creation != nil && entry.GetDirectoryGeneration() <= creation.Mutation.GetDirectoryGeneration()
	return !isNew && entry.GetInode().GetFileId() != directoryID, nil
}
