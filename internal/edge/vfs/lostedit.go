package vfs

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/provenance"
)

// This file tells package provenance which clients were editing a document when they lost its lease or their handle.

// noteEditEnd precedes the release of a write handle from an edit session.
func (fs *FileSystem) noteEditEnd(edited *editSession, writer *handle) {
	file := writer.node
	// The kernel sends the release after close(2) has returned, so the program's next call can precede it.
	edited.closeTime = max(edited.closeTime, cmp.Or(writer.flushTime, fs.now()))
	if edited.IsAuxiliary() || file.link != linkCurrent || file.key != edited.Key {
		return
	}
	shard := fs.getShard(edited.Key.DirectoryID)
	fs.updateLoss(edited)
	isAtRisk := edited.IsBranch() || edited.Fence != 0 && !fs.isTermValid(shard)
	if isAtRisk && fs.isFresh(shard) && fs.isDescendedFrom(edited, fs.catalog.Get(edited.Key)) {
		return // nobody else has changed the file so far, and the outcome of each commit says whether it is applied
	}
	fs.updateKnowledge(writer.uid, file.parent, file.key.Name, func(record provenance.Record) {
		if isAtRisk {
			record.NoteBranch(uint64(writer.client), writer.isRemote, getContentID(file.inode))
		} else {
			record.EndBranch(getContentID(file.inode))
		}
	})
}

// advanceSharedBranch follows a save that has changed the contents previousID. On a branch, the other clients that have
// the file open for writing continue from that save, and have missed no other office's edits by it.
func (fs *FileSystem) advanceSharedBranch(saved *node, previousID string) {
	if edited := fs.getSession(saved.key); saved.link != linkCurrent || edited == nil || !edited.IsBranch() {
		return
	}
	for _, writer := range saved.writers {
		fs.updateKnowledge(writer.uid, saved.parent, saved.key.Name, func(record provenance.Record) {
			record.AdvanceBranch(uint64(writer.client), previousID, getContentID(saved.inode))
		})
	}
}

// noteLostHandles follows a failover that has taken the write handles of an edit session's members. Its records keep their stamps:
// if the partner remains the primary, it still has the handles, or has noted their loss itself.
func (fs *FileSystem) noteLostHandles(recovered *editSession) {
	contentID := getContentID(fs.findLastDocument(recovered).inode)
	for _, member := range recovered.Members {
		if member.HasFileOpen() && !recovered.IsAuxiliary() && contentID != "" {
			fs.storeRecordUpdate(newKnowledgeKeys(member.UID, recovered.Key, recovered.Path), true, func(record provenance.Record) { record.NoteLostEdit(contentID) })
		}
	}
}

// noteSaveOutcome follows the update of the catalog with the outcome of a mutation's group, in which later follow it under its name.
func (fs *FileSystem) noteSaveOutcome(save *api.Mutation, later []*api.Mutation, outcome *api.CommitResponse) {
	if !outcome.GetRejected() && save.GetMode() != api.Mutation_BRANCH {
		return
	}
	key, contentID := namespace.DecodeKey(save.GetKey()), getContentID(save.GetInode())
	directory := fs.directoryNodes[key.DirectoryID]
	if directory == nil || !save.GetIsSave() || save.GetCompanion() || save.GetMode() == api.Mutation_RECOVERY {
		return
	}
	head := fs.catalog.Get(key)
	isApplied := getContentID(head.GetInode()) == contentID ||
		slices.ContainsFunc(later, func(successor *api.Mutation) bool { return successor.GetVersionId() == head.GetVersionId() })
	fs.updateKnowledge(save.GetUser().GetUid(), directory, key.Name, func(record provenance.Record) {
		if isApplied {
			record.EndBranch(contentID)
		} else {
			record.NoteLostEdit(contentID)
		}
	})
}

// noteMissedName follows a save of writer that was meant for key, which its file has left. The client then has another version than key,
// whatever it reads there.
func (fs *FileSystem) noteMissedName(writer *handle, key namespace.Key) {
	if directory := fs.directoryNodes[key.DirectoryID]; directory != nil {
		fs.updateKnowledge(writer.uid, directory, key.Name, func(record provenance.Record) {
			if head := fs.getLiveInode(key); head.GetFileId() == writer.node.inode.GetFileId() && record.FindOrigin(getContentID(head)).Start != nil &&
				record.GetUser().GetClient() == uint64(writer.client) {
				return // its edit session was ended, and key still has its own last save
			}
			record.NoteAbsence(uint64(writer.client))
			record.NoteBranch(uint64(writer.client), writer.isRemote, getContentID(writer.node.inode))
		})
	}
}

// noteUnfinishedSave precedes the end of an edit session. If its save has stalled after the removal of the document, another user
// may create a file under that name, which must stay visible when the save resumes.
func (fs *FileSystem) noteUnfinishedSave(ended *editSession) {
	contentID := getContentID(ended.replaced)
	if ended.Content == editsession.Replacing && contentID != "" && slices.ContainsFunc(ended.Replacements, func(key namespace.Key) bool { return fs.getLiveInode(key) != nil }) {
		fs.storeRecordUpdate(newKnowledgeKeys(ended.user.GetUid(), ended.Key, ended.Path), false, func(record provenance.Record) { record.NoteUnfinishedSave(contentID) })
	}
}
