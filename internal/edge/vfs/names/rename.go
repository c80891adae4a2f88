package names

import (
	"cmp"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/directory"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/vfs/shares"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// Renamer implements filesystem.Renamer.
type Renamer struct {
	config    *host.Config
	log       *oplog.Log
	monitor   *monitor.Monitor
	nodes     *nodes.Table
	nameLocks *namelocks.Table
	tree      *tree.Tree
	edits     *edits.Table
	policy    *apppolicy.Policy
	lifecycle *lifecycle.Driver
	appender  *appender.Appender
	markers   *records.Markers
	flushes   *records.Flushes
	judge     *verdict.Judge
	resolver  *locking.Resolver
	locker    *locking.Locker
	runner    *runner.Runner
	saver     *saving.Saver
	mover     *directory.Mover
	shares    *shares.Table
}

// NewRenamer returns a Renamer with its collaborators.
func NewRenamer(
	config *host.Config, log *oplog.Log, monitor *monitor.Monitor, nodes *nodes.Table, nameLocks *namelocks.Table, tree *tree.Tree,
	edits *edits.Table, policy *apppolicy.Policy, lifecycle *lifecycle.Driver, appender *appender.Appender, markers *records.Markers,
	flushes *records.Flushes, judge *verdict.Judge, resolver *locking.Resolver, locker *locking.Locker, runner *runner.Runner,
	saver *saving.Saver, mover *directory.Mover, shares *shares.Table,
) *Renamer {
	return &Renamer{
		config: config, log: log, monitor: monitor, nodes: nodes, nameLocks: nameLocks, tree: tree, edits: edits, policy: policy,
		lifecycle: lifecycle, appender: appender, markers: markers, flushes: flushes, judge: judge, resolver: resolver, locker: locker,
		runner: runner, saver: saver, mover: mover, shares: shares,
	}
}

// Rename implements filesystem.FileSystem.
func (r *Renamer) Rename(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, newParent filesystem.NodeID, newSpelling string, noReplace bool,
) error {
	return r.runner.RunChange(caller, func(op *call.Operation) (err error) {
		if parent != newParent {
			r.nameLocks.BeginRenameBetweenDirectories()
			defer r.nameLocks.EndRenameBetweenDirectories()
		}
		source, err := r.resolver.ResolveName(op, parent, spelling, call.IntentChange)
		if err != nil {
			return err
		}
		destination, err := r.resolver.ResolveName(op, newParent, newSpelling, call.IntentMake)
		if err != nil {
			return err
		}
		if err := r.tree.CheckRename(source, destination, noReplace); err != nil {
			return err
		}
		switch r.tree.GetLiveInode(source.Key).GetKind() {
		case api.Kind_KIND_DIRECTORY:
			if err := cmp.Or(r.shares.CheckRemoval(r.tree.GetLiveInode(source.Key)), r.shares.CheckRemoval(r.tree.GetLiveInode(destination.Key))); err != nil {
				return err
			}
			return r.mover.MoveDirectory(op, source, destination, noReplace)
		case api.Kind_KIND_FILE:
			if source.Key != destination.Key {
				if err := r.markers.CheckReplacement(caller, destination.Key); err != nil {
					return err
				}
			}
			destination.Intent, destination.Source = call.IntentPlaceFile, source.Key
			r.policy.NoteRenameAttempt(op.UID, source.Key, destination.Key)
			defer func() {
				if err != nil {
					r.policy.NoteFailedRename(destination.Key)
				}
			}()
		}
		if err := r.locker.LockForChange(op, source, destination); err != nil {
			return err
		}
		if moved := r.nodes.GetLinked(source.Key); moved != nil && workingcopy.Get(moved).HasUnpublishedChanges() {
			if err := r.saver.SaveForRename(op, moved, destination); err != nil {
				return err
			}
			if err := r.locker.LockForChange(op, source, destination); err != nil {
				return err
			}
		}
		if err := r.tree.CheckRename(source, destination, noReplace); err != nil {
			return err
		}
		if err := r.markers.CheckRenamedSave(op, source, destination); err != nil {
			return err
		}
		if inode := r.tree.GetView(source.Key).Inode; inode == nil || namespace.IsDirectory(inode) {
			return filesystem.ErrStale
		}
		moved := r.nodes.GetLinked(source.Key)
		modifyTime, hasUnsavedWrites := r.flushes.HideUnsavedWrites(moved)
		change := r.saver.BeginNameChange(op, source, destination)
		position := r.moveFile(op, source, destination)
		if hasUnsavedWrites {
			r.flushes.RevealUnsavedWrites(moved, modifyTime)
		}
		return r.saver.FinishNameChange(op, change, position)
	})
}

// moveFile logs the rename of a file or symlink between locked names.
func (r *Renamer) moveFile(op *call.Operation, source, destination *call.Name) (position uint64) {
	from, to := r.lifecycle.JoinSession(op, source), r.lifecycle.JoinSession(op, destination)
	moved := r.tree.GetLinkedNode(source.Directory, source.Key)
	defer r.nodes.DropNodeIfUnused(moved)
	r.flushes.PublishFlushed(moved)
	current, last := r.tree.GetView(source.Key), r.log.GetLast(source.Key)
	inode := moved.EditInode()
	inode.Name, inode.ChangeTime, inode.Content = destination.Spelling, r.monitor.ReadWallTime(), nil
	if from == to {
		inode.LinkTime = inode.GetChangeTime()
		return r.appender.AppendRecords([]*oplog.Record{r.lifecycle.NewRecord(to, op.User, inode, current.GetDraft())}, false)
	}

	if moved.HandleCount() > 0 {
		moved.KeepOpenedVersionNumber(moved.VersionNumber())
	}
	r.markers.ForgetDiscardedSave(records.WriterKey{Key: source.Key, UID: op.UID})
	r.saver.DisplaceName(op, destination, to, true)
	r.saver.NoteRemoval(source, from)
	completesSave := to.Replaced() == nil && !to.State().IsAuxiliary() && r.policy.IsOwnNewFile(op, source)
	removed, replaced := r.judge.JudgeRename(op, source, destination, moved, inode)
	if to.Replaced().GetKind() == api.Kind_KIND_FILE && r.policy.IsOwnTemporaryFile(op.UID, from, inode) {
		access.CopyCreationTime(inode, to.Replaced()) // as on NTFS
	}
	r.tree.LinkNode(moved, destination.Directory, destination.Key)
	for _, writer := range opens.ListWriters(moved) {
		r.lifecycle.AttachHandle(writer, to, editsession.OpenToWrite)
		if from.State().IsTemporary() { // it is the document now, and no longer a temporary file that is open
			r.lifecycle.ReleaseSession(from, writer)
		}
	}

	removal, placement := r.lifecycle.NewRecord(from, op.User, nil, nil), r.lifecycle.NewRecord(to, op.User, inode, current.GetDraft())
	removal.Mutation.Replaced, placement.Mutation.Replaced = removed, replaced
	inode.LinkTime = placement.Mutation.GetSaveTime()
	// A file that the hub has never seen under the old name need not appear there, unless a save is replacing it.
	isBackup := r.config.Patterns.IsBackup(destination.Key.Name, source.Key.Name) && !r.config.Patterns.IsTemporary(source.Key.Name)
	mayEndExchange := current.Inode.GetSourceDirectoryId() != "" // the hub follows the document through this version
	// The next file under the old name keeps a version that was removed without proof, so the hub must have that.
	isNew := last != nil && !last.Group().IsSealed && !to.State().IsCompanion() && removed == nil &&
		(from.State().IsTemporary() || !isBackup && last.Mutation.GetBaseVersionId() == "" && last.Mutation.GetEditSessionId() == from.ID() && !mayEndExchange)
	removal.DiscardsPrevious = isNew && (from.State().IsTemporary() || !r.appender.FollowsDeletedDocument(source.Key))
	r.appender.SetOrigin(removal, placement)
	r.appender.MarkPrivateDirectories(removal, placement, source.Directory, destination.Directory, current.Inode)
	if completesSave && !isBackup || isNew || to.Replaced() != nil || from.State().IsBranch() && !to.State().IsTemporary() {
		r.edits.MarkAsSave(placement, to, op.Client, replaced != nil)
	}
	removal.Mutation.Client, placement.Mutation.Client = uint64(op.Client), uint64(op.Client)
	records := []*oplog.Record{removal, placement}
	r.lifecycle.ReportRename(op, from, to, destination.Directory)
	r.appender.SealGroupsOfThirdShard(records)
	return r.appender.AppendRecords(records, false)
}
