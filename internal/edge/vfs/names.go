package vfs

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// lockForChange blocks until op may change names, and their records will carry the right mode.
func (fs *FileSystem) lockForChange(op *operation, names ...*lockedName) error {
	for {
		if err := fs.lockNames(op, names...); err != nil {
			return err
		}
		for _, name := range names {
			if err := fs.waitForRenewal(name.key.DirectoryID); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(names, fs.hasLockLapsed) {
			return nil
		}
	}
}

// MakeDirectory implements filesystem.FileSystem.
func (fs *FileSystem) MakeDirectory(caller filesystem.Caller, parent filesystem.NodeID, spelling string, mode uint32) (filesystem.Attributes, error) {
	return fs.makeName(caller, parent, spelling, func(op *operation, name *lockedName, mutation *api.Mutation) {
		fs.fillNewDirectory(op, name, mutation, mode)
	})
}

func (fs *FileSystem) fillNewDirectory(op *operation, name *lockedName, mutation *api.Mutation, mode uint32) {
	mutation.DirectoryGeneration = fs.catalog.Get(name.key).GetDirectoryGeneration()
	mutation.Inode = fs.newInode(op, api.Kind_KIND_DIRECTORY, name.spelling, mode)
	access.Inherit(mutation.Inode, fs.getCurrentInode(name.directory))
	mutation.Inode.FileId = namespace.DeriveDirectoryID(name.key, mutation.GetDirectoryGeneration())
	fs.catalog.MarkListed(mutation.GetInode().GetFileId())
}

// MakeSymlink implements filesystem.FileSystem.
func (fs *FileSystem) MakeSymlink(caller filesystem.Caller, parent filesystem.NodeID, spelling, target string) (filesystem.Attributes, error) {
	if len(target) > namespace.MaxSymlinkBytes {
		return filesystem.Attributes{}, fmt.Errorf("%w: symlink target of %d bytes", namespace.ErrNameTooLong, len(target))
	}
	return fs.makeName(caller, parent, spelling, func(op *operation, name *lockedName, mutation *api.Mutation) {
		mutation.Inode = fs.newInode(op, api.Kind_KIND_SYMLINK, spelling, 0o777)
		mutation.Replaced = fs.judgeSymlink(op, name, mutation.GetInode())
		mutation.Inode.SymlinkTarget, mutation.IsSave = []byte(target), true
	})
}

// makeName creates a name whose inode fill puts in the mutation.
func (fs *FileSystem) makeName(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, fill func(*operation, *lockedName, *api.Mutation),
) (attributes filesystem.Attributes, err error) {
	err = fs.runChange(caller, func(op *operation) error {
		name, err := fs.resolveName(op, parent, spelling, intentMake)
		if err != nil {
			return err
		}
		if fs.getLiveInode(name.key) != nil && fs.isFresh(fs.getShard(name.key.DirectoryID)) {
			return filesystem.ErrExists
		}
		if err := fs.acquireInMergingDirectory(op, name); err != nil {
			return err
		}
		if err := fs.lockForChange(op, name); err != nil {
			return err
		}
		if fs.getLiveInode(name.key) != nil {
			return filesystem.ErrExists
		}
		change := fs.beginNameChange(op, name)
		record := fs.newRecord(fs.joinSession(op, name), op.user, &api.Inode{}, nil)
		record.IsTemporary, record.Mutation.Companion = false, false
		fill(op, name, record.Mutation)
		position := fs.appendRecords([]*oplog.Record{record}, false)
		made := fs.getLinkedNode(name.directory, name.key)
		made.referenceCount++
		made.cachedUntil = fs.now() + cacheTimeout
		attributes = fs.exportAttributes(made)
		return fs.finishNameChange(op, change, position)
	})
	return attributes, err
}

// Unlink implements filesystem.FileSystem.
func (fs *FileSystem) Unlink(caller filesystem.Caller, parent filesystem.NodeID, spelling string) error {
	return fs.runChange(caller, func(op *operation) error {
		name, err := fs.resolveName(op, parent, spelling, intentChange)
		if err == nil && op.IsDeletionPending != nil && isDirectory(fs.getLiveInode(name.key)) {
			return fs.prepareDirectoryDeletion(op, name)
		}
		if err == nil {
			err = checkRemovable(fs.getLiveInode(name.key))
		}
		if err == nil {
			err = fs.lockForChange(op, name)
		}
		if err == nil {
			err = checkRemovable(fs.getLiveInode(name.key))
		}
		if err != nil {
			return err
		}
		session := fs.joinSession(op, name)
		change := fs.beginNameChange(op, name)
		fs.displaceName(op, name, session, false)
		fs.noteNameRemoval(op, session, nil, nil)
		if fs.getView(name.key).inode == nil {
			fs.releaseNameChange(change)
			return nil // created and never saved
		}
		record := fs.newRecord(session, op.user, nil, nil)
		if record.Mutation.Replaced, _ = fs.judgeRemoval(op, name); record.Mutation.Replaced != nil {
			fs.recordUnderFormerPaths(op, name)
		}
		record.Mutation.Client = uint64(op.Client)
		fs.orderObjectDeletion(op.UID, name)
		record.DiscardsPrevious = record.Mutation.Replaced == nil && (session.IsTemporary() || session.IsCompanion() && fs.config.Patterns.IsOwnerFile(name.key.Name))
		return fs.finishNameChange(op, change, fs.appendRecords([]*oplog.Record{record}, false))
	})
}

func checkRemovable(inode *api.Inode) error {
	switch {
	case inode == nil:
		return filesystem.ErrNotFound
	case isDirectory(inode):
		return filesystem.ErrIsDirectory
	}
	return nil
}

// displaceName detaches the file that op is about to remove from a name, or to overwrite if isReplacing is set.
// Later saves through its handles become a conflict copy, unless their own client has discarded the file: a
// program that unlinks its scratch file, or Samba, which deletes a file before it closes it.
func (fs *FileSystem) displaceName(op *operation, name *lockedName, session *editSession, isReplacing bool) {
	fs.endGuard(writerKey{name.key, op.UID})
	expectsName := func(writer *handle) bool {
		return isReplacing || writer.uid != op.UID || writer.client != op.Client || op.Client == 0 && !writer.isCreator
	}
	if displaced := fs.linkedNodes[name.key]; displaced != nil {
		fs.publishFlushed(displaced)
		if slices.ContainsFunc(displaced.writers, expectsName) {
			fs.orphanNode(displaced)
			fs.joinOrphans(displaced)
			fs.noteLostName(op, displaced)
		} else {
			fs.unlinkNode(displaced, linkRemoved)
		}
	}
	fs.noteRemoval(name, session)
}

func (fs *FileSystem) noteRemoval(name *lockedName, session *editSession) {
	fs.endCriticalSection(name.key)
	if inode := fs.getView(name.key).inode; inode != nil && !session.IsTemporary() && !session.IsCompanion() {
		session.replaced = inode
	}
}
