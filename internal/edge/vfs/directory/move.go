package directory

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/locking"
)

// Mover moves directories.
type Mover struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	nameLocks   *namelocks.Table
	tree        *tree.Tree
	edits       *edits.Table
	branches    *filesets.Branches
	observed    *observed.Store
	policy      *apppolicy.Policy
	lifecycle   *lifecycle.Driver
	appender    *appender.Appender
	changeFeed  *changefeed.Receiver
	locker      *locking.Locker
	rewriter    *Rewriter
	revocations *Revocations
	remover     *Remover
}

// NewMover returns a Mover with its collaborators.
func NewMover(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, monitor *monitor.Monitor, nodes *nodes.Table,
	nameLocks *namelocks.Table, tree *tree.Tree, edits *edits.Table, branches *filesets.Branches, observed *observed.Store,
	policy *apppolicy.Policy, lifecycle *lifecycle.Driver, appender *appender.Appender, changeFeed *changefeed.Receiver,
	locker *locking.Locker, rewriter *Rewriter, revocations *Revocations, remover *Remover,
) *Mover {
	return &Mover{
		config: config, primaryTerm: primaryTerm, catalog: catalog, monitor: monitor, nodes: nodes, nameLocks: nameLocks, tree: tree,
		edits: edits, branches: branches, observed: observed, policy: policy, lifecycle: lifecycle, appender: appender, changeFeed: changeFeed,
		locker: locker, rewriter: rewriter, revocations: revocations, remover: remover,
	}
}

// MoveDirectory blocks.
func (m *Mover) MoveDirectory(op *call.Operation, source, destination *call.Name, noReplace bool) error {
	directoryID := m.tree.GetLiveInode(source.Key).GetFileId()
	m.nameLocks.NoteDirectoryLock(op, directoryID) // the kernel locks a directory that it moves
	if moved := m.nodes.GetDirectoryByID(directoryID); moved != nil {
		observed.RecordPath(moved)
	}
	if slices.Contains(destination.Directory.ListAncestorIDs(), directoryID) {
		return filesystem.ErrInvalid
	}
	if err := m.branches.CheckOutsideBranch(op, source, destination); err != nil {
		return err
	}
	if session := m.policy.FindSessionBeneath(directoryID, op.User); session != nil {
		return &filesystem.BusyError{Refusal: session.NewRefusal()}
	}
	m.policy.FinishSetSavesBeneath(source.Key, directoryID)
	if source.Key != destination.Key && m.tree.GetLiveInode(destination.Key) != nil {
		return m.replaceDirectory(op, source, destination, noReplace)
	}
	if source.Intent = call.IntentMake; m.tree.IsOnlyLocal(source.Key) {
		return m.rewriter.moveUnsentDirectory(op, source, destination)
	}
	if source.Key != destination.Key && m.remover.canRemoveInOutage(source, directoryID) {
		return m.moveEmptyDirectory(op, source, destination)
	}
	err := m.revocations.commitRevocations(op, directoryID, source, destination)
	if err == nil {
		err = m.locker.LockCommitted(op, source, destination)
	}
	if errors.Is(err, filesystem.ErrCutOff) && m.tree.IsOnlyLocal(source.Key) {
		return m.rewriter.moveUnsentDirectory(op, source, destination)
	} else if err != nil {
		return err
	}
	if err := m.tree.CheckRename(source, destination, noReplace); err != nil {
		return err
	}
	m.observed.RecordDirectoryMove(directoryID, source.Directory.JoinPath(source.Key.Name+"/"), destination.Key)
	request := &api.MoveDirectoryRequest{
		OperationId: m.monitor.GenerateID(), Source: source.EncodeLease(), Destination: destination.EncodeLease(),
		DestinationSpelling: destination.Spelling, DirectoryId: directoryID, User: op.User,
	}
	if err := m.remover.callDirectoryOperation(op, source, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: request}}); err != nil {
		return err
	}
	if moved := m.tree.GetLinkedNode(destination.Directory, destination.Key); moved != nil {
		moved.ForgetFormerName()
		m.nodes.NoteCachedEntry(moved)
		m.edits.UpdateSessionPaths(directoryID)
		m.nodes.DropNodeIfUnused(moved)
	}
	m.changeFeed.KeepVersionsUnderPath(op, destination.Directory.JoinPath(destination.Spelling+"/"))
	_ = m.monitor.WaitDurable(m.primaryTerm.Apply()) // the move has succeeded regardless; see waitForDurableMoves
	return nil
}
