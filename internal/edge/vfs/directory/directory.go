// Package directory moves and removes directories, at the hub or in the operation log.
//
// Invariant: a move or a removal does not take effect after its call has failed, unless that has returned ErrOutcomeUnknown.
package directory

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/ahead"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/saving"
)

// A directory move is synchronous: the hub applies it before the call returns. So is a removal that loggedremoval.go
// cannot log. The exceptions are in unsentdirectory.go.

// maxDirectoryAcquisitions bounds the attempts to get every name of a directory. The hub recalls none from an expired lease session.
const maxDirectoryAcquisitions = 2

// Remover removes directories.
type Remover struct {
	config      *host.Config
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	leases      *leases.Manager
	branches    *filesets.Branches
	entryWriter *entrywriter.Writer
	listings    *listing.Lister
	ordering    *ordering.Order
	idleLeases  *idle.Releaser
	lifecycle   *lifecycle.Driver
	appender    *appender.Appender
	acquirer    *acquire.Acquirer
	bursts      *ahead.Planner
	locker      *locking.Locker
	saver       *saving.Saver
	rewriter    *Rewriter
}

// NewRemover returns a Remover with its collaborators.
func NewRemover(
	config *host.Config, log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodes *nodes.Table,
	hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager,
	branches *filesets.Branches, entryWriter *entrywriter.Writer, listings *listing.Lister, ordering *ordering.Order,
	idleLeases *idle.Releaser, lifecycle *lifecycle.Driver, appender *appender.Appender, acquirer *acquire.Acquirer, locker *locking.Locker,
	bursts *ahead.Planner, saver *saving.Saver, rewriter *Rewriter,
) *Remover {
	return &Remover{
		config: config, log: log, leaseTable: leaseTable, monitor: monitor, nodes: nodes, hub: hub, tree: tree, edits: edits,
		hubCalls: hubCalls, leases: leases, branches: branches, entryWriter: entryWriter, listings: listings, ordering: ordering,
		idleLeases: idleLeases, lifecycle: lifecycle, appender: appender, acquirer: acquirer, locker: locker,
		bursts: bursts, saver: saver, rewriter: rewriter,
	}
}

func (r *Remover) checkEmptyDirectory(op *call.Operation, key namespace.Key) (directoryID string, err error) {
	inode := r.tree.GetLiveInode(key)
	if inode == nil {
		return "", filesystem.ErrNotFound
	} else if !namespace.IsDirectory(inode) {
		return "", filesystem.ErrNotDirectory
	}
	entries, err := r.listings.ListDirectory(op, inode.GetFileId())
	if err == nil && len(entries) > 0 {
		err = filesystem.ErrNotEmpty
	}
	return inode.GetFileId(), err
}

// RemoveDirectory blocks. If precedesMove, it prefers the hub's removal, which fails in an outage of the object store as the move to name would.
func (r *Remover) RemoveDirectory(op *call.Operation, name *call.Name, precedesMove bool) error {
	directoryID, err := r.checkEmptyDirectory(op, name.Key)
	if err != nil {
		return err
	}
	if r.tree.IsOnlyLocal(name.Key) && !r.ordering.HasPrunedObjects(directoryID) {
		return r.removeUnsentDirectory(op, name)
	}
	if err := r.branches.CheckOutsideBranch(op, name); err != nil {
		return err
	}
	defer r.bursts.EndStep(op, name)
	if err := r.bursts.BeginRemoval(op, name, directoryID); err != nil {
		return err
	}
	if name.Directory.FindDocumentRoot() != nil && !precedesMove && r.hub.GetShard(name.Key.DirectoryID).IsConnected() {
		if isLogged, err := r.logRemovalInDocument(op, name, directoryID); isLogged || err != nil && !errors.Is(err, filesystem.ErrUnavailable) {
			return err
		}
	}
	for _, inside := range r.edits.ListLocalNames(directoryID) {
		r.lifecycle.DrainName(namespace.Key{DirectoryID: directoryID, Name: inside})
	}
	if !precedesMove && r.canRemoveInOutage(name, directoryID) {
		return r.removeInOutage(op, name, directoryID)
	}
	if isLogged, err := r.logRemoval(op, name, directoryID); isLogged || err != nil {
		return err
	}
	needsCommits := precedesMove || !r.hasOnlyDeletions(name.Key, directoryID, false) // a logged removal follows those by itself
	if directoryID, err = r.lockEmptyDirectory(op, name, directoryID, needsCommits); err != nil {
		return err
	}
	if !precedesMove {
		if isLogged, err := r.acquireAndLogRemoval(op, name, directoryID); isLogged || err != nil {
			if errors.Is(err, filesystem.ErrUnavailable) && !isLogged && r.canRemoveInOutage(name, directoryID) {
				return r.removeInOutage(op, name, directoryID)
			}
			return err
		}
	}
	if !needsCommits {
		if directoryID, err = r.lockEmptyDirectory(op, name, directoryID, true); err != nil {
			return err
		}
	}
	request := &api.RemoveDirectoryRequest{OperationId: r.monitor.GenerateID(), Name: name.EncodeLease(), DirectoryId: directoryID, User: op.User}
	if err := r.callDirectoryOperation(op, name, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: request}}); err != nil {
		return err
	}
	if removed := r.nodes.GetDirectoryByID(directoryID); removed != nil {
		r.nodes.UnlinkNode(removed, nodes.LinkRemoved)
	}
	r.leases.ReleaseLeases(r.idleLeases.ListIdleLeases(directoryID)...)
	return nil
}

// lockEmptyDirectory blocks until op has locked name, and returns the ID of the directory that is there then.
// If needsCommits is set, it first commits the changes in directoryID.
func (r *Remover) lockEmptyDirectory(op *call.Operation, name *call.Name, directoryID string, needsCommits bool) (string, error) {
	if needsCommits {
		for _, inside := range r.edits.ListLocalNames(directoryID) {
			if err := r.locker.CommitName(op, namespace.Key{DirectoryID: directoryID, Name: inside}); err != nil {
				return "", err
			}
		}
	}
	if err := r.locker.LockCommitted(op, name); err != nil {
		return "", err
	}
	return r.checkEmptyDirectory(op, name.Key)
}

// An SMB client is told that its deletion succeeds while it still has the file open, and the name is removed at the last close.
// In between, the office keeps the name's lease and the file's path from other offices, and for a directory every name in it.

// PrepareDirectoryDeletion blocks. It is the dry run for the directory at name, and returns ErrReady if the removal can succeed.
func (r *Remover) PrepareDirectoryDeletion(op *call.Operation, name *call.Name) error {
	name.Intent = call.IntentMake
	defer r.bursts.EndStep(op, name)
	for attempt := 0; ; attempt++ {
		directoryID, err := r.checkEmptyDirectory(op, name.Key)
		switch {
		case err != nil:
			return err
		case r.tree.IsOnlyLocal(name.Key) && !r.appender.RestrictsEarlierVersions(name, r.log.ListRecordsIn(directoryID)),
			r.canRemoveInOutage(name, directoryID):
			return filesystem.ErrReady
		case !r.hub.GetShard(name.Key.DirectoryID).IsConnected() || !r.hub.GetShard(directoryID).IsConnected():
			return filesystem.ErrCutOff
		}
		if err = r.bursts.BeginRemoval(op, name, directoryID); err == nil {
			err = r.locker.LockNames(op, name)
		}
		if errors.Is(err, filesystem.ErrReady) && !r.leases.HoldsEveryName(directoryID) && attempt < maxDirectoryAcquisitions {
			err = r.acquirer.AcquireEveryName(op, directoryID)
		}
		if errors.Is(err, filesystem.ErrCutOff) && r.canRemoveInOutage(name, directoryID) {
			return filesystem.ErrReady // the outage has been noticed during the call
		} else if err != nil {
			return err
		}
	}
}
