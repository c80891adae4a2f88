package names

import (
	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// Rename implements filesystem.FileSystem.
func (o *Operations) Rename(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, newParent filesystem.NodeID, newSpelling string, noReplace bool,
) error {
	return o.runner.RunChange(caller, func(op *call.Operation) error {
		if parent != newParent {
			o.nameLocks.BeginRenameBetweenDirectories()
			defer o.nameLocks.EndRenameBetweenDirectories()
		}
		source, err := o.resolver.ResolveName(op, parent, spelling, call.IntentChange)
		if err != nil {
			return err
		}
		destination, err := o.resolver.ResolveName(op, newParent, newSpelling, call.IntentMake)
		if err != nil {
			return err
		}
		if err := o.tree.CheckRename(source, destination, noReplace); err != nil {
			return err
		}
		switch o.tree.GetLiveInode(source.Key).GetKind() {
		case api.Kind_KIND_DIRECTORY:
			return o.mover.MoveDirectory(op, source, destination, noReplace)
		case api.Kind_KIND_FILE:
			destination.Intent, destination.Source = call.IntentPlaceFile, source.Key
			o.policy.NoteRenameAttempt(op.UID, source.Key, destination.Key)
		}
		if err := o.locker.LockForChange(op, source, destination); err != nil {
			return err
		}
		if moved := o.nodes.GetLinked(source.Key); moved != nil && workingcopy.Get(moved).HasUnpublishedChanges() {
			if err := o.saver.SaveForRename(op, moved, destination); err != nil {
				return err
			}
			if err := o.locker.LockForChange(op, source, destination); err != nil {
				return err
			}
		}
		if err := o.tree.CheckRename(source, destination, noReplace); err != nil {
			return err
		}
		if err := o.markers.CheckRenamedSave(op, source, destination); err != nil {
			return err
		}
		if inode := o.tree.GetView(source.Key).Inode; inode == nil || namespace.IsDirectory(inode) {
			return filesystem.ErrStale
		}
		moved := o.nodes.GetLinked(source.Key)
		modifyTime, hasUnsavedWrites := o.flushes.HideUnsavedWrites(moved)
		change := o.saver.BeginNameChange(op, source, destination)
		position := o.moveFile(op, source, destination)
		if hasUnsavedWrites {
			o.flushes.RevealUnsavedWrites(moved, modifyTime)
		}
		return o.saver.FinishNameChange(op, change, position)
	})
}

// moveFile logs the rename of a file or symlink between locked names.
func (o *Operations) moveFile(op *call.Operation, source, destination *call.Name) (position uint64) {
	from, to := o.lifecycle.JoinSession(op, source), o.lifecycle.JoinSession(op, destination)
	moved := o.tree.GetLinkedNode(source.Directory, source.Key)
	defer o.nodes.DropNodeIfUnused(moved)
	o.flushes.PublishFlushed(moved)
	current, last := o.tree.GetView(source.Key), o.log.GetLast(source.Key)
	inode := moved.EditInode()
	inode.Name, inode.ChangeTime, inode.Content = destination.Spelling, o.monitor.ReadWallTime(), nil
	if from == to {
		inode.LinkTime = inode.GetChangeTime()
		return o.appender.AppendRecords([]*oplog.Record{o.lifecycle.NewRecord(to, op.User, inode, current.Draft)}, false)
	}

	if moved.HandleCount() > 0 {
		moved.KeepOpenedVersionNumber(moved.VersionNumber())
	}
	o.markers.ForgetDiscardedSave(records.WriterKey{Key: source.Key, UID: op.UID})
	o.saver.DisplaceName(op, destination, to, true)
	o.saver.NoteRemoval(source, from)
	completesSave := to.Replaced() == nil && !to.IsAuxiliary() && o.policy.IsOwnNewFile(op, source)
	removed, replaced := o.judge.JudgeRename(op, source, destination, moved, inode)
	if to.Replaced().GetKind() == api.Kind_KIND_FILE && o.policy.IsOwnTemporaryFile(op.UID, from, inode) {
		inode.BirthTime = to.Replaced().GetBirthTime() // as on NTFS
	}
	o.tree.LinkNode(moved, destination.Directory, destination.Key)
	for _, writer := range opens.ListWriters(moved) {
		o.lifecycle.AttachHandle(writer, to, editsession.OpenToWrite)
		if from.IsTemporary() { // it is the document now, and no longer a temporary file that is open
			o.lifecycle.ReleaseSession(from, writer)
		}
	}

	removal, placement := o.lifecycle.NewRecord(from, op.User, nil, nil), o.lifecycle.NewRecord(to, op.User, inode, current.Draft)
	removal.Mutation.Replaced, placement.Mutation.Replaced = removed, replaced
	inode.LinkTime = placement.Mutation.GetSaveTime()
	// A file that the hub has never seen under the old name need not appear there, unless a save is replacing it.
	isBackup := o.config.Patterns.IsBackup(destination.Key.Name, source.Key.Name) && !o.config.Patterns.IsTemporary(source.Key.Name)
	mayEndExchange := current.Inode.GetSourceDirectoryId() != "" // the hub follows the document through this version
	// The next file under the old name keeps a version that was removed without proof, so the hub must have that.
	isNew := last != nil && !last.Group().IsSealed && !to.IsCompanion() && removed == nil &&
		(from.IsTemporary() || !isBackup && last.Mutation.GetBaseVersionId() == "" && last.Mutation.GetEditSessionId() == from.ID() && !mayEndExchange)
	removal.DiscardsPrevious = isNew && (from.IsTemporary() || !o.appender.FollowsDeletedDocument(source.Key))
	o.appender.SetOrigin(removal, placement)
	o.appender.MarkPrivateDirectories(removal, placement, source.Directory, destination.Directory, current.Inode)
	if completesSave && !isBackup || isNew || to.Replaced() != nil || from.IsBranch() && !to.IsTemporary() {
		o.edits.MarkAsSave(placement, to, op.Client, replaced != nil)
	}
	removal.Mutation.Client, placement.Mutation.Client = uint64(op.Client), uint64(op.Client)
	records := []*oplog.Record{removal, placement}
	o.lifecycle.ReportRename(op, from, to, destination.Directory)
	o.appender.SealGroupsOfThirdShard(records)
	return o.appender.AppendRecords(records, false)
}
