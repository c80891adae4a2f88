package vfs

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/provenance"
)

// Create implements filesystem.FileSystem.
func (fs *FileSystem) Create(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, mode uint32, flags filesystem.OpenFlags,
) (attributes filesystem.Attributes, result filesystem.OpenResult, err error) {
	err = fs.runChange(caller, func(op *operation) error {
		name, err := fs.resolveName(op, parent, spelling, intentOpen)
		if err != nil {
			return err
		}
		if flags.Exclusive && fs.getLiveInode(name.key) != nil && fs.isFresh(fs.getShard(name.key.DirectoryID)) {
			return filesystem.ErrExists
		}
		if flags.Exclusive {
			if err := fs.acquireInMergingDirectory(op, name); err != nil {
				return err
			}
		}
		if err := fs.acquirePredictableName(op, name, flags); err != nil {
			return err
		}
		if err := fs.lockNames(op, name); err != nil {
			return err
		}
		if existing := fs.getLinkedNode(name.directory, name.key); existing != nil {
			if fs.dropNodeIfUnused(existing); flags.Exclusive {
				return filesystem.ErrExists
			}
			return fs.expectRetry(op, name.key, 0)
		}
		fs.finishRetry(op, name.key)
		if err := fs.checkMemberReads(op, name.key); err != nil {
			return err
		}
		guard, err := fs.selectResumeGuard(op, name.key, flags)
		if err != nil {
			return err
		}
		fs.beginCriticalSection(op.UID, name)
		fs.keepInterruptedDocument(op, name)
		opened := fs.newNode(fs.newInode(op, api.Kind_KIND_FILE, spelling, mode))
		access.Inherit(opened.inode, fs.getCurrentInode(name.directory))
		fs.linkNode(opened, name.directory, name.key)
		fs.advanceDirectoryTime(name.key.DirectoryID, opened.inode.GetLinkTime())
		opened.changeSerial, opened.hasNewContent, opened.editor = 1, true, op.user
		opened.referenceCount++
		writer := fs.openForWriting(op, opened, name, flags)
		result.Handle, writer.guard, writer.isCreator = writer.id, guard, true
		if fs.noteTruncation(writer, 0); flags.Append {
			writer.access.NoteAppendingCreation()
		}
		if op.IsRemote && guard == guardNone {
			// The marker becomes durable while the first write is on its way, which reports a failure.
			position := fs.storeWriteMarker(writer)
			fs.scheduler.Go(func() { _ = fs.primaryTerm.WaitDurable(position) })
		}
		attributes = fs.exportAttributes(opened)
		return nil
	})
	return attributes, result, err
}

// keepInterruptedDocument precedes the creation of a file, and makes it keep a document that was removed from name just before a failover.
// Its creator may be finishing that save, or may have started a new document.
func (fs *FileSystem) keepInterruptedDocument(op *operation, name *lockedName) {
	stopped := fs.getSession(name.key)
	if stopped != nil && stopped.saveTime == 0 && !stopped.IsAuxiliary() && fs.isDocumentMissing(stopped) && !fs.isDependentMember(name.key) &&
		(fs.isMidSave(stopped) || stopped.IsOpenBy(op.UID)) && fs.findLastDocument(stopped).inode.GetKind() == api.Kind_KIND_FILE {
		document := fs.findLastDocument(stopped)
		head := fs.describeVersion(op.UID, document.inode, document.getSize())
		head.ID = document.versionID
		fs.updateKnowledge(op.UID, name.directory, name.key.Name, func(record provenance.Record) { record.NoteInterruptedRemoval(uint64(op.Client), head) })
	}
}

func (fs *FileSystem) newInode(op *operation, kind api.Kind, spelling string, mode uint32) *api.Inode {
	now := fs.readWallTime()
	return &api.Inode{
		Kind: kind, Name: spelling, FileId: fs.generateID(), Mode: mode & 0o7777, Uid: op.UID, Gid: op.GID,
		AccessTime: now, ModifyTime: now, ChangeTime: now, BirthTime: now, LinkTime: now, Author: op.user,
	}
}

// Open implements filesystem.FileSystem.
func (fs *FileSystem) Open(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags) (result filesystem.OpenResult, err error) {
	if flags.LockOnly {
		return fs.openLockHandle(caller, id)
	}
	if !flags.Write && !flags.Truncate {
		err = fs.run(caller, func(op *operation) (err error) {
			result, err = fs.openForReading(op, id)
			return err
		})
		return result, err
	}
	err = fs.runChange(caller, func(op *operation) error {
		if err := fs.preloadNodeKnowledge(op, id); err != nil {
			return err
		}
		op.readsContent, op.truncatesFile = !flags.Truncate && !flags.Append, flags.Truncate
		requested, err := fs.getNode(id)
		if err != nil {
			return err
		}
		fs.noteOpenStart(op, requested)
		requestedKey, requestedSpelling := requested.key, requested.inode.GetName()
		opened, name, err := fs.lockNode(op, id, intentOpen)
		if err != nil {
			return err
		}
		if opened.inode.GetKind() != api.Kind_KIND_FILE {
			return filesystem.ErrIsDirectory
		}
		if err := fs.checkEpochAccess(op, opened); err != nil {
			return err
		}
		if err := fs.checkMemberReads(op, name.key); err != nil {
			return err
		}
		guard, err := fs.selectResumeGuard(op, name.key, flags)
		if err != nil {
			return err
		}
		writer := fs.openForWriting(op, opened, name, flags)
		if name.key != requestedKey && !flags.Append { // a rename has overtaken the open
			writer.formerName = &node{key: requestedKey, inode: &api.Inode{Name: requestedSpelling}}
		}
		result, writer.guard = filesystem.OpenResult{Handle: writer.id}, guard
		return nil
	})
	return result, err
}

func (fs *FileSystem) openForReading(op *operation, id filesystem.NodeID) (result filesystem.OpenResult, err error) {
	if err := fs.preloadNodeKnowledge(op, id); err != nil {
		return result, err
	}
	opened, err := fs.getNode(id)
	if err != nil {
		return result, err
	}
	if opened.inode.GetKind() != api.Kind_KIND_FILE {
		return result, filesystem.ErrIsDirectory
	}
	if err := fs.checkEpochAccess(op, opened); err != nil {
		return result, err
	}
	if opened.link != linkHistoric {
		if err := fs.checkReadOpen(op, opened); err != nil {
			return result, err
		}
	}
	fs.noteOpenStart(op, opened)
	fs.noteMemberRead(op, opened)
	reader := fs.newHandle(op, opened)
	result.Handle = reader.id
	result.NeedsDirectIO = fs.trackReader(op, reader)
	return result, nil
}

// lockNode blocks until op may change the name of a node, and returns ErrStale unless that name still leads to
// the revision that the caller has checked.
func (fs *FileSystem) lockNode(op *operation, id filesystem.NodeID, purpose intent) (locked *node, name *lockedName, err error) {
	if locked, err = fs.getNode(id); err != nil {
		return nil, nil, err
	}
	for name == nil || name.key != locked.key { // a rename may overtake the wait
		isReplacedLocally := locked.link == linkRemoved || locked.link == linkOrphaned
		switch {
		case locked.link == linkHistoric:
			return nil, nil, filesystem.ErrReadOnly
		case isReplacedLocally && purpose != intentOpen:
			return nil, nil, filesystem.ErrStale
		case isReplacedLocally && fs.getLiveInode(locked.key) == nil:
			fs.noteRetry(op, locked.key)
			return nil, nil, fs.expectRetry(op, locked.key, id)
		case isDirectory(locked.inode):
			fs.noteDirectoryLock(op, locked.inode.GetFileId())
		}
		name = locked.newOwnName(purpose)
		if err := fs.lockNames(op, name); errors.Is(err, filesystem.ErrStale) { // a directory on the path has moved
			return nil, nil, fs.expectRetry(op, name.key, 0)
		} else if err != nil {
			return nil, nil, err
		}
	}
	if fs.isOutdated(locked) || !fs.hasCheckedNode(op, locked, op.retry != nil || op.pathRetry != nil) {
		return nil, nil, fs.expectRetry(op, name.key, id)
	}
	fs.finishRetry(op, name.key)
	return locked, name, nil
}

func (fs *FileSystem) newHandle(op *operation, opened *node) *handle {
	if opened.file == nil {
		draft := content.NewDraft(opened.inode.GetContent())
		if opened.flushed != nil {
			draft = opened.flushed.Draft
		} else if opened.link == linkCurrent {
			draft = fs.getView(opened.key).draft
		}
		opened.file = fs.config.Content.Open(draft)
	}
	fs.noteOpen(op, opened)
	opened.handleCount++
	fs.nextID++
	created := &handle{id: filesystem.HandleID(fs.nextID), node: opened, uid: op.UID, client: op.Client, isRemote: op.IsRemote}
	fs.handles[created.id] = created
	return created
}
