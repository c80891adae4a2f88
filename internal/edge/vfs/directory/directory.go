// Package directory moves and removes directories, at the hub or in the operation log.
//
// Invariant: a move or a removal does not take effect after its call has failed, unless that has returned ErrOutcomeUnknown.
package directory

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/saving"
)

// A directory move is synchronous: the hub applies it before the call returns. So is a removal that loggedremoval.go
// cannot log. The exceptions are in unsentdirectory.go.

// maxDirectoryAcquisitions bounds the attempts to get every name of a directory. The hub recalls none from an expired lease session.
const maxDirectoryAcquisitions = 2

// Operations moves and removes directories.
type Operations struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	listings    *listing.Lister
	leases      *leases.Manager
	branches    *filesets.Branches
	observed    *observed.Store
	policy      *apppolicy.Policy
	ordering    *ordering.Order
	idleLeases  *idle.Releaser
	lifecycle   *lifecycle.Driver
	appender    *appender.Appender
	changeFeed  *changefeed.Receiver
	acquirer    *acquire.Acquirer
	locker      *locking.Locker
	saver       *saving.Saver
	rewriter    *Rewriter
	revocations *Revocations
}

// New returns an Operations with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree, edits *edits.Table,
	hubCalls *hubcall.Caller, listings *listing.Lister, leases *leases.Manager, branches *filesets.Branches, observed *observed.Store,
	policy *apppolicy.Policy, ordering *ordering.Order, idleLeases *idle.Releaser, lifecycle *lifecycle.Driver, appender *appender.Appender,
	changeFeed *changefeed.Receiver, acquirer *acquire.Acquirer, locker *locking.Locker, saver *saving.Saver, rewriter *Rewriter,
	revocations *Revocations,
) *Operations {
	return &Operations{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor, nodes: nodes, hub: hub,
		nameLocks: nameLocks, tree: tree, edits: edits, hubCalls: hubCalls, listings: listings, leases: leases, branches: branches,
		observed: observed, policy: policy, ordering: ordering, idleLeases: idleLeases, lifecycle: lifecycle, appender: appender,
		changeFeed: changeFeed, acquirer: acquirer, locker: locker, saver: saver, rewriter: rewriter, revocations: revocations,
	}
}

func (o *Operations) checkEmptyDirectory(op *call.Operation, key namespace.Key) (directoryID string, err error) {
	inode := o.tree.GetLiveInode(key)
	if inode == nil {
		return "", filesystem.ErrNotFound
	} else if !namespace.IsDirectory(inode) {
		return "", filesystem.ErrNotDirectory
	}
	entries, err := o.listings.ListDirectory(op, inode.GetFileId())
	if err == nil && len(entries) > 0 {
		err = filesystem.ErrNotEmpty
	}
	return inode.GetFileId(), err
}

// RemoveDirectory blocks. If precedesMove, it prefers the hub's removal, which fails in an outage of the object store as the move to name would.
func (o *Operations) RemoveDirectory(op *call.Operation, name *call.Name, precedesMove bool) error {
	directoryID, err := o.checkEmptyDirectory(op, name.Key)
	if err != nil {
		return err
	}
	if o.tree.IsOnlyLocal(name.Key) && !o.ordering.HasPrunedObjects(directoryID) {
		return o.rewriter.removeUnsentDirectory(op, name)
	}
	if err := o.branches.CheckOutsideBranch(op, name); err != nil {
		return err
	}
	for _, inside := range o.edits.ListLocalNames(directoryID) {
		o.lifecycle.DrainName(namespace.Key{DirectoryID: directoryID, Name: inside})
	}
	if isLogged, err := o.logRemoval(op, name, directoryID); isLogged || err != nil {
		return err
	}
	for _, inside := range o.edits.ListLocalNames(directoryID) {
		if err := o.locker.CommitName(op, namespace.Key{DirectoryID: directoryID, Name: inside}); err != nil {
			return err
		}
	}
	if err := o.locker.LockCommitted(op, name); err != nil {
		return err
	}
	if directoryID, err = o.checkEmptyDirectory(op, name.Key); err != nil {
		return err
	}
	if !precedesMove {
		if isLogged, err := o.acquireAndLogRemoval(op, name, directoryID); isLogged || err != nil {
			return err
		}
	}
	request := &api.RemoveDirectoryRequest{OperationId: o.monitor.GenerateID(), Name: name.EncodeLease(), DirectoryId: directoryID, User: op.User}
	if err := o.callDirectoryOperation(op, name, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: request}}); err != nil {
		return err
	}
	if removed := o.nodes.GetDirectoryByID(directoryID); removed != nil {
		o.nodes.UnlinkNode(removed, nodes.LinkRemoved)
	}
	o.leases.SurrenderLeases(o.idleLeases.ListIdleLeases(directoryID)...)
	return nil
}

// MoveDirectory blocks.
func (o *Operations) MoveDirectory(op *call.Operation, source, destination *call.Name, noReplace bool) error {
	directoryID := o.tree.GetLiveInode(source.Key).GetFileId()
	o.nameLocks.NoteDirectoryLock(op, directoryID) // the kernel locks a directory that it moves
	if moved := o.nodes.GetDirectoryByID(directoryID); moved != nil {
		observed.RecordPath(moved)
	}
	if slices.Contains(destination.Directory.ListAncestorIDs(), directoryID) {
		return filesystem.ErrInvalid
	}
	if err := o.branches.CheckOutsideBranch(op, source, destination); err != nil {
		return err
	}
	if session := o.policy.FindSessionBeneath(directoryID, op.User); session != nil {
		return &filesystem.BusyError{Refusal: session.NewRefusal()}
	}
	if source.Key != destination.Key && o.tree.GetLiveInode(destination.Key) != nil {
		return o.replaceDirectory(op, source, destination, noReplace)
	}
	if source.Intent = call.IntentMake; o.tree.IsOnlyLocal(source.Key) {
		return o.rewriter.moveUnsentDirectory(op, source, destination)
	}
	err := o.revocations.commitRevocations(op, directoryID, source, destination)
	if err == nil {
		err = o.locker.LockCommitted(op, source, destination)
	}
	if errors.Is(err, filesystem.ErrCutOff) && o.tree.IsOnlyLocal(source.Key) {
		return o.rewriter.moveUnsentDirectory(op, source, destination)
	} else if err != nil {
		return err
	}
	if err := o.tree.CheckRename(source, destination, noReplace); err != nil {
		return err
	}
	o.observed.RecordDirectoryMove(directoryID, source.Directory.JoinPath(source.Key.Name+"/"))
	request := &api.MoveDirectoryRequest{
		OperationId: o.monitor.GenerateID(), Source: source.EncodeLease(), Destination: destination.EncodeLease(),
		DestinationSpelling: destination.Spelling, DirectoryId: directoryID, User: op.User,
	}
	if err := o.callDirectoryOperation(op, source, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: request}}); err != nil {
		return err
	}
	if moved := o.tree.GetLinkedNode(destination.Directory, destination.Key); moved != nil {
		moved.ForgetFormerName()
		o.nodes.NoteCachedEntry(moved)
		o.edits.UpdateSessionPaths(directoryID)
		o.nodes.DropNodeIfUnused(moved)
	}
	o.changeFeed.KeepVersionsUnderPath(op, destination.Directory.JoinPath(destination.Spelling+"/"))
	_ = o.monitor.WaitDurable(o.primaryTerm.Apply()) // the move has succeeded regardless; see waitForDurableMoves
	return nil
}

// An SMB client is told that its deletion succeeds while it still has the file open, and the name is removed at the last close.
// In between, the office keeps the name's lease and the file's path from other offices, and for a directory every name in it.

// PrepareDirectoryDeletion blocks. It is the dry run for the directory at name, and returns ErrReady if the removal can succeed.
func (o *Operations) PrepareDirectoryDeletion(op *call.Operation, name *call.Name) error {
	name.Intent = call.IntentMake
	for attempt := 0; ; attempt++ {
		directoryID, err := o.checkEmptyDirectory(op, name.Key)
		switch {
		case err != nil:
			return err
		case o.tree.IsOnlyLocal(name.Key) && !o.appender.RestrictsEarlierVersions(name, o.log.ListRecordsIn(directoryID)):
			return filesystem.ErrReady
		case !o.hub.GetShard(name.Key.DirectoryID).IsConnected() || !o.hub.GetShard(directoryID).IsConnected():
			return filesystem.ErrCutOff
		}
		if err := o.locker.LockNames(op, name); !errors.Is(err, filesystem.ErrReady) || o.leases.HoldsEveryName(directoryID) || attempt == maxDirectoryAcquisitions {
			return err
		}
		if err := o.acquirer.AcquireEveryName(op, directoryID); err != nil {
			return err
		}
	}
}
