package saving

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
)

// This file changes the attributes of a file with unpublished writes. Those writes may never be saved, so the change is
// also logged on the last saved version.

// ChangeWorkingInode blocks until the change of storeWorkingInode is durable in two places, and reverts it if that fails.
func (s *Saver) ChangeWorkingInode(op *call.Operation, changed *nodes.Node, name *call.Name, inode *api.Inode, isResized bool) error {
	if op.IsRemote && changed.Link() != nodes.LinkCurrent && !namespace.HaveEqualStreams(changed.Inode(), inode) {
		return s.saveOrphanedStream(op, changed, inode)
	}
	s.flushes.KeepUnsavedStreams(op, changed, inode)
	former := changed.Inode()
	position := s.storeWorkingInode(op, changed, name, inode, isResized)
	if position == 0 && !namespace.HaveEqualStreams(former, inode) {
		position = s.primaryTerm.Apply() // the node's checkpoint has the streams
	}
	if position == 0 {
		return nil
	}
	err := s.waitForChange(position)
	if err == nil && s.checkpoints.FindCheckpoint(changed).HeldSerial() != 0 {
		err = s.waitForHold(changed)
	}
	if err != nil && !s.monitor.IsClosed() && changed.Inode() == inode && (name == nil || name.Key == changed.Key()) {
		s.storeWorkingInode(op, changed, name, proto.CloneOf(former), isResized)
		_ = s.monitor.WaitDurable(s.primaryTerm.Apply()) // even if it fails, this machine's disk has the reversal
	}
	return err
}

// saveOrphanedStream blocks. A named stream of a file that has lost its name goes to a conflict copy, as its bytes do.
func (s *Saver) saveOrphanedStream(op *call.Operation, orphan *nodes.Node, inode *api.Inode) error {
	if orphan.Link() != nodes.LinkOrphaned || len(opens.ListWriters(orphan)) == opens.CountReleasingWriters(orphan) || orphan.File().Size() == 0 {
		return fmt.Errorf("the file of a named stream of %q has been replaced: %w", inode.GetName(), filesystem.ErrNotFound)
	}
	orphan.SetInode(inode)
	workingcopy.Get(orphan).NoteStreamChange(op.User, op.Client)
	return s.saveNode(orphan, true)
}

// storeWorkingInode gives inode to a node that IsAheadOfLog, to its flush record and to its last saved version.
// name is locked if ApplyToSavedVersion returns an inode.
func (s *Saver) storeWorkingInode(op *call.Operation, changed *nodes.Node, name *call.Name, inode *api.Inode, isResized bool) (position uint64) {
	working := workingcopy.Get(changed)
	if saved := s.ApplyToSavedVersion(op, changed, inode, isResized); saved != nil && name != nil {
		session := s.lifecycle.JoinSession(op, name)
		record := s.newSavedStateRecord(session, session.SelectAuthor(op), changed, saved, cmp.Or(s.tree.GetView(name.Key).GetDraft(), content.NewDraft(nil)))
		record.Mutation.Replaced = s.judge.JudgeStreamChange(op, changed, saved)
		position = s.appender.AppendRecords([]*oplog.Record{record}, false)
	}
	changed.SetInode(inode)
	if s.flushes.UpdateCheckpoint(changed); working.FlushRecord() != nil {
		mutation := working.FlushRecord().Mutation
		mutation.Inode, mutation.BaseVersionId = copyAttributes(mutation.GetInode(), inode), s.tree.GetView(changed.Key()).VersionID
		mutation.Inode.AccessTime, mutation.Inode.ModifyTime, mutation.Inode.ChangeTime = inode.GetAccessTime(), inode.GetModifyTime(), inode.GetChangeTime()
		mutation.Sequence = s.log.GetNextSequence() // see Salvage
		position = s.primaryTerm.Apply(working.EncodeFlushRecord())
	}
	return position
}

// ApplyToSavedVersion returns the inode that the last saved version of a node gets when the node gets inode,
// or nil if it needs no record. Four changes by the client that is saving describe its new bytes, and share their fate:
// a time, wider permissions for a file that it has emptied, the replacement of that file's named streams, and the attributes
// of a file that it has not yet saved.
func (s *Saver) ApplyToSavedVersion(op *call.Operation, changed *nodes.Node, inode *api.Inode, isResized bool) *api.Inode {
	working := workingcopy.Get(changed)
	session := s.edits.GetSession(changed.Key())
	if changed.Link() != nodes.LinkCurrent || session == nil {
		return nil
	}
	isSaver := isResized || slices.ContainsFunc(opens.ListWriters(changed), func(writer *opens.Handle) bool {
		return writer.UID() == op.UID && writer.Client() == op.Client &&
			(working.IsSaving() || writer.IsCreator() || slices.Contains(working.UnsavedWriters(), writer) || slices.Contains(working.FlushedWriters(), writer))
	})
	previous := s.tree.GetView(changed.Key()).Inode
	if previous.GetFileId() != inode.GetFileId() {
		if working.FlushRecord() != nil || s.edits.IsDocumentMissing(session) || isSaver && namespace.HaveEqualStreams(changed.Inode(), inode) {
			return nil
		}
		return apppolicy.NewUnsavedInode(inode)
	}
	saved := copyAttributes(previous, inode)
	saved.Xattrs = verdict.SelectSavedXattrs(previous, changed.Inode(), inode, op.IsRemote && isSaver && working.IsRewritten() &&
		working.FlushRecord() == nil && !working.IsSaving())
	if access.HaveEqualPermissions(inode, changed.Inode()) {
		access.CopyPermissions(saved, previous)
	} else if isSaver && working.IsRewritten() && !access.IsWithin(saved, previous) {
		access.Restrict(saved, previous, previous.GetUid())
	}
	if !isSaver && inode.GetModifyTime() != changed.Inode().GetModifyTime() {
		saved.ModifyTime = inode.GetModifyTime()
	}
	if !isSaver {
		saved.AccessTime = inode.GetAccessTime()
	}
	if proto.Equal(saved, previous) {
		return nil
	}
	saved.Content, saved.ChangeTime = nil, inode.GetChangeTime()
	return saved
}

// copyAttributes returns a copy of version with the mode, the owner, the group and the extended attributes of source.
func copyAttributes(version, source *api.Inode) *api.Inode {
	copied := proto.CloneOf(version)
	copied.Mode, copied.Uid, copied.Gid, copied.Xattrs = source.GetMode(), source.GetUid(), source.GetGid(), slices.Clone(source.GetXattrs())
	return copied
}

// appendSavedState logs a version of a node that lacks its unpublished writes.
func (s *Saver) appendSavedState(session *edits.Session, user *api.User, changed *nodes.Node, inode *api.Inode, draft *api.Draft) (position uint64) {
	return s.appender.AppendRecords([]*oplog.Record{s.newSavedStateRecord(session, user, changed, inode, draft)}, false)
}

func (s *Saver) newSavedStateRecord(session *edits.Session, user *api.User, changed *nodes.Node, inode *api.Inode, draft *api.Draft) *oplog.Record {
	if last := s.log.GetLast(session.Key()); last != nil && last.Draft.GetSize() > 0 {
		last.MayBeCopied = true // the save in progress may name it as the version that it replaces
	}
	record := s.lifecycle.NewRecord(session, user, inode, draft)
	changed.NoteLoggedVersion(record.Mutation.GetVersionId())
	return record
}
