package vfs

import (
	"cmp"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// Rename implements filesystem.FileSystem.
func (fs *FileSystem) Rename(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, newParent filesystem.NodeID, newSpelling string, noReplace bool,
) error {
	return fs.runChange(caller, func(op *operation) error {
		if parent != newParent {
			defer fs.beginRenameBetweenDirectories()()
		}
		source, err := fs.resolveName(op, parent, spelling, intentChange)
		if err != nil {
			return err
		}
		destination, err := fs.resolveName(op, newParent, newSpelling, intentMake)
		if err != nil {
			return err
		}
		if err := fs.checkRename(source, destination, noReplace); err != nil {
			return err
		}
		switch fs.getLiveInode(source.key).GetKind() {
		case api.Kind_KIND_DIRECTORY:
			return fs.moveDirectory(op, source, destination, noReplace)
		case api.Kind_KIND_FILE:
			destination.intent, destination.source = intentPlaceFile, source.key
			fs.noteRenameAttempt(op.UID, source.key, destination.key)
		}
		if err := fs.lockForChange(op, source, destination); err != nil {
			return err
		}
		if moved := fs.linkedNodes[source.key]; moved != nil && moved.hasUnpublishedChanges() {
			if err := fs.saveForRename(op, moved, destination); err != nil {
				return err
			}
			if err := fs.lockForChange(op, source, destination); err != nil {
				return err
			}
		}
		if err := fs.checkRename(source, destination, noReplace); err != nil {
			return err
		}
		if err := fs.checkRenamedSave(op, source, destination); err != nil {
			return err
		}
		if inode := fs.getView(source.key).inode; inode == nil || isDirectory(inode) {
			return filesystem.ErrStale
		}
		restore := fs.setUnsavedWritesAside(fs.linkedNodes[source.key])
		change := fs.beginNameChange(op, source, destination)
		position := fs.moveFile(op, source, destination)
		restore()
		return fs.finishNameChange(op, change, position)
	})
}

func (fs *FileSystem) checkRename(source, destination *lockedName, noReplace bool) error {
	moved, replaced := fs.getLiveInode(source.key), fs.getLiveInode(destination.key)
	switch {
	case moved == nil:
		return filesystem.ErrNotFound
	case replaced == nil || source.key == destination.key:
		return nil
	case noReplace:
		return filesystem.ErrExists
	case isDirectory(replaced) && !isDirectory(moved):
		return filesystem.ErrIsDirectory
	case !isDirectory(replaced) && isDirectory(moved):
		return filesystem.ErrNotDirectory
	}
	return nil
}

// isOwnNewFile reports whether the client of op has created and written the file at name. Its rename may then complete a
// save, even if the file is committed and the destination is absent.
func (fs *FileSystem) isOwnNewFile(op *operation, name *lockedName) bool {
	current := fs.getView(name.key)
	if current.entry.GetVersionNumber() > 2 { // the first may be the empty version
		return false
	}
	_, record := fs.findKnowledge(listKnowledgeKeys(op.UID, name.directory, name.key.Name))
	origin := record.FindOrigin(getContentID(current.inode))
	return origin.Start != nil && origin.Client == uint64(op.Client)
}

// isOwnTemporaryFile reports whether inode, which has the name of from, is a temporary file of a user. The name alone does
// not tell, since anybody's document can be renamed to it.
func (fs *FileSystem) isOwnTemporaryFile(uid uint32, from *editSession, inode *api.Inode) bool {
	wasDocument := inode.GetOrigin() != nil && !fs.config.Patterns.IsTemporary(inode.GetOrigin().GetKey().GetName())
	return inode.GetUid() == uid && !wasDocument && (from.IsTemporary() || fs.hints.GetTemporary(from.Key) != nil)
}

// moveFile logs the rename of a file or symlink between locked names.
func (fs *FileSystem) moveFile(op *operation, source, destination *lockedName) (position uint64) {
	from, to := fs.joinSession(op, source), fs.joinSession(op, destination)
	moved := fs.getLinkedNode(source.directory, source.key)
	defer fs.dropNodeIfUnused(moved)
	fs.publishFlushed(moved)
	current, last := fs.getView(source.key), fs.log.GetLast(source.key)
	inode := moved.editInode()
	inode.Name, inode.ChangeTime, inode.Content = destination.spelling, fs.readWallTime(), nil
	if from == to {
		inode.LinkTime = inode.GetChangeTime()
		return fs.appendRecords([]*oplog.Record{fs.newRecord(to, op.user, inode, current.draft)}, false)
	}

	if moved.handleCount > 0 {
		moved.openedVersionNumber = cmp.Or(moved.openedVersionNumber, moved.versionNumber)
	}
	fs.discardedSaves.Remove(writerKey{source.key, op.UID})
	fs.displaceName(op, destination, to, true)
	fs.noteRemoval(source, from)
	completesSave := to.replaced == nil && !to.IsAuxiliary() && fs.isOwnNewFile(op, source)
	removed, replaced := fs.judgeRename(op, source, destination, moved)
	if to.replaced.GetKind() == api.Kind_KIND_FILE && fs.isOwnTemporaryFile(op.UID, from, inode) {
		inode.BirthTime = to.replaced.GetBirthTime() // as on NTFS
	}
	fs.linkNode(moved, destination.directory, destination.key)
	for _, writer := range moved.writers {
		fs.attachHandle(writer, to, editsession.OpenToWrite)
		if from.IsTemporary() { // it is the document now, and no longer a temporary file that is open
			fs.releaseSession(from, writer)
		}
	}

	removal, placement := fs.newRecord(from, op.user, nil, nil), fs.newRecord(to, op.user, inode, current.draft)
	removal.Mutation.Replaced, placement.Mutation.Replaced = removed, replaced
	inode.LinkTime = placement.Mutation.GetSaveTime()
	// A file that the hub has never seen under the old name need not appear there, unless a save is replacing it.
	isBackup := fs.config.Patterns.IsBackup(destination.key.Name, source.key.Name) && !fs.config.Patterns.IsTemporary(source.key.Name)
	mayEndExchange := current.inode.GetSourceDirectoryId() != "" // the hub follows the document through this version
	// The next file under the old name keeps a version that was removed without proof, so the hub must have that.
	isNew := last != nil && !last.Group().IsSealed && !to.IsCompanion() && removed == nil &&
		(from.IsTemporary() || !isBackup && last.Mutation.GetBaseVersionId() == "" && last.Mutation.GetEditSessionId() == from.id && !mayEndExchange)
	removal.DiscardsPrevious = isNew && (from.IsTemporary() || !fs.followsDeletedDocument(source.key))
	fs.setOrigin(removal, placement)
	fs.markPrivateDirectories(removal, placement, source.directory, destination.directory, current.inode)
	if completesSave && !isBackup || isNew || to.replaced != nil || from.IsBranch() && !to.IsTemporary() {
		fs.markAsSave(placement, to, op.Client, replaced != nil)
	}
	removal.Mutation.Client, placement.Mutation.Client = uint64(op.Client), uint64(op.Client)
	records := []*oplog.Record{removal, placement}
	fs.noteRename(op, from, to, destination.directory)
	fs.sealGroupsOfThirdShard(records)
	return fs.appendRecords(records, false)
}
