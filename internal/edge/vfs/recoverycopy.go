package vfs

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// appendRecoveryCopy logs draft as a conflict copy of the node's name that never becomes the head, atomically with otherWrites.
// The copy of a companion is listed.
func (fs *FileSystem) appendRecoveryCopy(saved *node, inode *api.Inode, draft *api.Draft, otherWrites ...replica.Record) (position uint64) {
	return fs.appendRecoveryRecord(saved, inode, &oplog.Record{Draft: draft}, otherWrites...)
}

// appendRecoveryRecord is appendRecoveryCopy for a record that has only its draft and its flags.
func (fs *FileSystem) appendRecoveryRecord(saved *node, inode *api.Inode, record *oplog.Record, otherWrites ...replica.Record) (position uint64) {
	isInSetCopy := saved.orphanedSet != nil && !record.IsUnacknowledged // there an empty journal matters
	if record.Draft.GetSize() == 0 && !isInSetCopy && len(namespace.ListOverwrittenStreams(inode, fs.getView(saved.key).inode)) == 0 {
		return fs.primaryTerm.Apply(otherWrites...) // it holds nobody's work
	}
	saved.isRejected = true
	if saved.orphanSessionID == "" {
		saved.orphanSessionID = fs.generateID()
	}
	// Only a client's own later save supersedes its copy.
	sessionID := identifier.Derive(saved.orphanSessionID, fmt.Sprint(saved.editor.GetUid(), saved.editorClient))
	key, set := saved.key, saved.orphanedSet
	for _, writer := range saved.writers { // the copy is named after the document that its client has opened
		if former := writer.formerName; former != nil && writer.uid == saved.editor.GetUid() && writer.client == saved.editorClient {
			key, set, inode = former.key, former.orphanedSet, proto.CloneOf(inode)
			inode.Name = former.inode.GetName()
			fs.noteMissedName(writer, key)
		}
	}
	record.AppendTime, record.Mutation = fs.now(), &api.Mutation{
		Key: key.Encode(), VersionId: fs.generateID(), Inode: inode, EditSessionId: sessionID,
		User: saved.editor, SaveTime: fs.readWallTime(), Mode: api.Mutation_RECOVERY, IsSave: true, Companion: fs.isCompanion(key),
	}
	if set != nil && !record.IsUnacknowledged {
		set.markRecord(record)
	}
	return fs.appendRecords([]*oplog.Record{record}, true, otherWrites...)
}

// saveOnLastRelease may block. A working copy whose save has failed, or that a disconnected client left
// unfinished, becomes a recovery copy, and the name returns to its last version.
func (fs *FileSystem) saveOnLastRelease(closed *node) {
	// A truncation that arrives while a save waits needs a further save.
	for needsSave := true; needsSave; {
		serial := closed.changeSerial
		err := fs.saveNode(closed, true)
		if err != nil {
			fs.config.Logger.Error("save failed", "path", closed.parent.joinPath(closed.inode.GetName()), "error", err)
		}
		if fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return !closed.isSaving }) != nil || closed.releasingCount < len(closed.writers) {
			return // a new writer has taken the changes over
		}
		needsSave = err == nil && closed.changeSerial != serial
	}
	fs.publishFlushed(closed)
	isOutdated := closed.hasNewContent && closed.link == linkCurrent
	if fs.discardWorkingCopy(closed); isOutdated {
		fs.unlinkNode(closed, linkSuperseded)
	}
}

// discardWorkingCopy makes a recovery copy of a node's unsaved writes, and forgets them. The node's file still has them.
func (fs *FileSystem) discardWorkingCopy(closed *node) {
	fs.recordDiscardedSaves(closed)
	if closed.hasNewContent && closed.link != linkRemoved {
		draft := closed.file.Snapshot()
		defer fs.config.Content.Release(draft)
		inode := closed.editInode()
		inode.Content, inode.ContentId, inode.Author = nil, fs.generateID(), closed.editor
		if closed.withdrawn == nil || !proto.Equal(closed.withdrawn.Draft, draft) {
			closed.orphanSessionID = "" // an earlier copy may be a whole save
			fs.appendRecoveryRecord(closed, inode, &oplog.Record{Draft: draft, IsUnacknowledged: true})
		}
	}
	closed.savedSerial, closed.hasNewContent, closed.unsavedWriters = closed.changeSerial, false, nil
	closed.failure, closed.withdrawn, closed.orphanSessionID, closed.isRewritten, closed.hasUnsavedReads = nil, nil, "", false, false
}
