package vfs

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// This file changes the attributes of a file with unpublished writes. Those writes may never be saved, so the change is
// also logged on the last saved version.

// isAheadOfLog reports whether the node has a state that the last record of its name lacks.
func (n *node) isAheadOfLog() bool {
	return n.link == linkRemoved || n.link == linkOrphaned || n.hasUnpublishedChanges() || n.isSaving
}

// changeWorkingInode blocks until the change of storeWorkingInode is durable in two places, and reverts it if that fails.
func (fs *FileSystem) changeWorkingInode(op *operation, changed *node, name *lockedName, inode *api.Inode, isResized bool) error {
	if op.IsRemote && changed.link != linkCurrent && !namespace.HaveEqualStreams(changed.inode, inode) {
		return fs.saveOrphanedStream(op, changed, inode)
	}
	fs.keepUnsavedStreams(op, changed, inode)
	former := changed.inode
	position := fs.storeWorkingInode(op, changed, name, inode, isResized)
	if position == 0 && !namespace.HaveEqualStreams(former, inode) {
		position = fs.primaryTerm.Apply() // the node's checkpoint has the streams
	}
	if position == 0 {
		return nil
	}
	err := fs.waitDurable(position)
	if err != nil && !fs.isClosed && changed.inode == inode && (name == nil || name.key == changed.key) {
		fs.storeWorkingInode(op, changed, name, proto.CloneOf(former), isResized)
		_ = fs.waitDurable(fs.primaryTerm.Apply()) // even if it fails, this machine's disk has the reversal
	}
	return err
}

// saveOrphanedStream blocks. A named stream of a file that has lost its name goes to a conflict copy, as its bytes do.
func (fs *FileSystem) saveOrphanedStream(op *operation, orphan *node, inode *api.Inode) error {
	if orphan.link != linkOrphaned || len(orphan.writers) == orphan.releasingCount || orphan.file.Size() == 0 {
		return fmt.Errorf("the file of a named stream of %q has been replaced: %w", inode.GetName(), filesystem.ErrNotFound)
	}
	orphan.inode, orphan.hasNewContent, orphan.editor, orphan.editorClient = inode, true, op.user, op.Client
	orphan.changeSerial++
	return fs.saveNode(orphan, true)
}

// storeWorkingInode gives inode to a node that isAheadOfLog, to its flush record and to its last saved version.
// name is locked if applyToSavedVersion returns an inode.
func (fs *FileSystem) storeWorkingInode(op *operation, changed *node, name *lockedName, inode *api.Inode, isResized bool) (position uint64) {
	if saved := fs.applyToSavedVersion(op, changed, inode, isResized); saved != nil && name != nil {
		session := fs.joinSession(op, name)
		record := fs.newSavedStateRecord(session, session.selectAuthor(op), changed, saved, cmp.Or(fs.getView(name.key).draft, content.NewDraft(nil)))
		record.Mutation.Replaced = fs.judgeStreamChange(op, changed, saved)
		position = fs.appendRecords([]*oplog.Record{record}, false)
	}
	changed.inode = inode
	if fs.updateCheckpoint(changed); changed.flushed != nil {
		mutation := changed.flushed.Mutation
		mutation.Inode, mutation.BaseVersionId = copyAttributes(mutation.GetInode(), inode), fs.getView(changed.key).versionID
		mutation.Inode.AccessTime, mutation.Inode.ModifyTime, mutation.Inode.ChangeTime = inode.GetAccessTime(), inode.GetModifyTime(), inode.GetChangeTime()
		mutation.Sequence = fs.log.GetNextSequence() // see Salvage
		position = fs.primaryTerm.Apply(changed.encodeFlushRecord())
	}
	return position
}

// applyToSavedVersion returns the inode that the last saved version of a node gets when the node gets inode,
// or nil if it needs no record. Four changes by the client that is saving describe its new bytes, and share their fate:
// a time, wider permissions for a file that it has emptied, the replacement of that file's named streams, and the attributes
// of a file that it has not yet saved.
func (fs *FileSystem) applyToSavedVersion(op *operation, changed *node, inode *api.Inode, isResized bool) *api.Inode {
	session := fs.getSession(changed.key)
	if changed.link != linkCurrent || session == nil {
		return nil
	}
	isSaver := isResized || slices.ContainsFunc(changed.writers, func(writer *handle) bool {
		return writer.uid == op.UID && writer.client == op.Client &&
			(changed.isSaving || writer.isCreator || slices.Contains(changed.unsavedWriters, writer) || slices.Contains(changed.flushedWriters, writer))
	})
	previous := fs.getView(changed.key).inode
	if previous.GetFileId() != inode.GetFileId() {
		if changed.flushed != nil || fs.isDocumentMissing(session) || isSaver && namespace.HaveEqualStreams(changed.inode, inode) {
			return nil
		}
		return newUnsavedInode(inode)
	}
	saved := copyAttributes(previous, inode)
	saved.Xattrs = selectSavedXattrs(previous, changed.inode, inode, op.IsRemote && isSaver && changed.isRewritten && changed.flushed == nil && !changed.isSaving)
	if access.HaveEqualPermissions(inode, changed.inode) {
		access.CopyPermissions(saved, previous)
	} else if isSaver && changed.isRewritten && !access.IsWithin(saved, previous) {
		access.Restrict(saved, previous, previous.GetUid())
	}
	if !isSaver && inode.GetModifyTime() != changed.inode.GetModifyTime() {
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
func (fs *FileSystem) appendSavedState(session *editSession, user *api.User, changed *node, inode *api.Inode, draft *api.Draft) (position uint64) {
	return fs.appendRecords([]*oplog.Record{fs.newSavedStateRecord(session, user, changed, inode, draft)}, false)
}

func (fs *FileSystem) newSavedStateRecord(session *editSession, user *api.User, changed *node, inode *api.Inode, draft *api.Draft) *oplog.Record {
	if last := fs.log.GetLast(session.Key); last != nil && last.Draft.GetSize() > 0 {
		last.MayBeCopied = true // the save in progress may name it as the version that it replaces
	}
	record := fs.newRecord(session, user, inode, draft)
	changed.versionID, changed.isUncommitted = record.Mutation.GetVersionId(), true
	return record
}
