package vfs

// Writes that only extend a file lose none of its bytes, so a lost handle leaves them in the head, as on one server.
// Linux's SMB client may report a close a second before it sends it.

import (
	"leasefs/api"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// noteAppend precedes a write at offset, or a truncation with an offset of -1.
// The members of a file set are exempt, because half of their save must not be published.
func (fs *FileSystem) noteAppend(writer *handle, offset int64) {
	written := writer.node
	if !written.hasUnpublishedChanges() && !written.isSaving && written.activeWriteCount <= 1 {
		written.isOnlyAppended = !writer.isCreator && fs.emptiedVersions[written] == nil && !fs.isInSet(written.key) && !fs.isDependentMember(written.key)
	}
	written.isOnlyAppended = written.isOnlyAppended && offset == int64(written.file.Size())
}

// hasOnlyAppends reports whether the node's unpublished changes are contiguous writes at the end of its last version.
func (n *node) hasOnlyAppends() bool {
	return n.isOnlyAppended && n.failure == nil && n.withdrawn == nil && n.link == linkCurrent
}

// promoteCheckpoint turns the record of a checkpoint that has only appends into a version of the node's name.
func (fs *FileSystem) promoteCheckpoint(written *node, record *oplog.Record) {
	edited, mutation := fs.getSession(written.key), record.Mutation
	if edited == nil || edited.Role != editsession.Document || !written.hasOnlyAppends() || written.flushed != nil || written.isSaving {
		return
	}
	mutation.Mode, mutation.Fence, mutation.BaseVersionId = api.Mutation_NORMAL, edited.Fence, fs.getView(written.key).versionID
	if edited.IsBranch() {
		mutation.Mode = api.Mutation_BRANCH
	}
	mutation.Client, mutation.Inode.Backup, record.SessionOpenTime = uint64(written.editorClient), false, edited.openTime
	fs.markSetMembers(record)
}

// recoverCheckpoint publishes a checkpoint of the previous primary term that extends the last version of its name, and holds any other.
func (fs *FileSystem) recoverCheckpoint(stored replica.Record) {
	record, _ := oplog.DecodeRecord(stored)
	mutation := record.Mutation
	if mutation.GetMode() != api.Mutation_RECOVERY && fs.getSession(record.Key()) != nil && fs.getView(record.Key()).versionID == mutation.GetBaseVersionId() {
		writer := writerKey{record.Key(), mutation.GetUser().GetUid()}
		if found := fs.findDiscardedSave(writer); found != nil && found.onlyExtends {
			fs.discardedSaves.Remove(writer) // its client can continue
		}
		fs.publishRecoveredRecord(record, stored.Key)
		return
	}
	mutation.Mode, mutation.Fence, mutation.BaseVersionId = api.Mutation_RECOVERY, 0, ""
	fs.holdRecoveredCheckpoint(record.Encode(stored.Key))
}
