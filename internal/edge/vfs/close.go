package vfs

import (
	"slices"

	"leasefs/internal/core/filesystem"
)

// Flush implements filesystem.FileSystem.
func (fs *FileSystem) Flush(id filesystem.HandleID) error { return fs.flushHandle(id, nil) }

// FlushInherited implements filesystem.FileSystem.
func (fs *FileSystem) FlushInherited(id filesystem.HandleID, isHeldByOpener func() bool) error {
	return fs.flushHandle(id, isHeldByOpener)
}

// flushHandle takes a nil isHeldByOpener for a close by the opener.
func (fs *FileSystem) flushHandle(id filesystem.HandleID, isHeldByOpener func() bool) error {
	isInherited := isHeldByOpener != nil
	return fs.runOnHandle(id, func(closed *handle) error {
		if !closed.isWriter() || closed.isAbandoned {
			return nil
		}
		defer func() { closed.flushTime = fs.now() }()
		isHeld := false
		// The first child's close usually ends the save, as in "program > file", and a shell ignores the error of its own close.
		if isInherited && closed.hasInheritedSave && closed.node.hasNewContent && fs.hasVersionToProtect(closed.node) {
			if err := fs.runUnlocked(func() error {
				isHeld = isHeldByOpener()
				return nil
			}); err != nil {
				return err
			}
		}
		if err := fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return !closed.node.isSaving }); err != nil {
			return err
		}
		isOwn := func(writer *handle) bool { return writer == closed || writer.hasMappedWrites && !closed.isRemote }
		if writers := closed.node.listSavingWriters(); len(writers) > 0 && !slices.ContainsFunc(writers, isOwn) {
			return nil // another handle's save is unfinished or has failed
		}
		hasChanges := closed.node.hasNewContent
		if isInherited && closed.isCreator && fs.isCompanion(closed.node.key) { // a child's close does not end the first save
			defer func() { closed.isCreator = true }()
		}
		closed.isHeldByOpener = isHeld
		defer func() { closed.isHeldByOpener = false }()
		if err := fs.saveThrough(closed, false); err != nil || !hasChanges {
			return err
		}
		if saved := closed.node; saved.flushed != nil && len(saved.flushedWriters) > 0 && !slices.Contains(saved.flushedWriters, closed) {
			saved.flushedWriters = append(saved.flushedWriters, closed) // its release publishes what it wrote through a mapping
		}
		if isInherited {
			closed.hasInheritedSave = true
			fs.watchRelease(closed)
		}
		return nil
	})
}

// FinishClose implements filesystem.FileSystem.
func (fs *FileSystem) FinishClose(id filesystem.HandleID, isLastClose func() bool) error {
	return fs.runOnHandle(id, func(closed *handle) error {
		saved, isLast := closed.node, false
		if !saved.hasUnconfirmedFlush(closed) {
			return nil
		}
		if err := fs.runUnlocked(func() error {
			isLast = isLastClose()
			return nil
		}); err != nil || !isLast || !saved.hasUnconfirmedFlush(closed) {
			return err
		}
		if closed.watchedRecord = nil; saved.flushState != flushUnfinished {
			return nil
		}
		isEmpty := saved.flushed.Draft.GetSize() == 0
		err := fs.confirmFlush(saved)
		if err == nil && isEmpty {
			fs.watchRelease(closed) // an unrelated process may have received a descriptor
		}
		return err
	})
}

// saveThrough is saveNode for a call on a handle. A creator that has saved some bytes is an editor like any other.
func (fs *FileSystem) saveThrough(saver *handle, shouldPublish bool) error {
	hasBytes := saver.node.file.Size() > 0
	if !saver.isRemote && saver.node.hasNewContent && saver.node.link == linkCurrent {
		defer fs.queueLocalNotification(saver.node.key.DirectoryID, saver.node.inode, saver.node.inode)
	}
	fs.protectSharedSave(saver.node, saver.uid)
	err := fs.saveNode(saver.node, shouldPublish)
	if err == nil && hasBytes {
		if saver.isCreator = false; shouldPublish && fs.hasSharedSave(saver.node) {
			fs.releaseEmptiedVersion(saver)
		}
	}
	return err
}

// listSavingWriters returns the handles whose changes are unsaved. The creation of a file is such a change.
func (n *node) listSavingWriters() []*handle {
	index := slices.IndexFunc(n.writers, func(writer *handle) bool { return writer.isCreator })
	if len(n.unsavedWriters) == 0 && n.savedSerial == 0 && index >= 0 {
		return n.writers[index : index+1]
	}
	return n.unsavedWriters
}

// Fsync implements filesystem.FileSystem.
func (fs *FileSystem) Fsync(id filesystem.HandleID) error {
	return fs.runOnHandle(id, func(synced *handle) error {
		isOwn := func(writer *handle) bool { return writer.uid == synced.uid }
		mayBeResumed := synced.guard == guardAllAccess || synced.guard == guardBlindWrite && !synced.isCreator && !fs.hasRefusalExpired(synced.getWriterKey())
		if mayBeResumed || synced.node.isTorn() && slices.ContainsFunc(synced.node.unsavedWriters, isOwn) {
			return fs.refuseResumedSave(writerKey{synced.node.key, synced.uid})
		}
		if err := fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return !synced.node.isSaving }); err != nil {
			return err
		}
		if synced.node.failure == nil && !isWriteBarrier(synced) && fs.isSavedByOthers(synced.node, isOwn) {
			return fs.storeCheckpoint(synced.node)
		}
		return fs.saveThrough(synced, true)
	})
}

// Release implements filesystem.FileSystem.
func (fs *FileSystem) Release(id filesystem.HandleID) {
	_ = fs.runOnHandle(id, func(released *handle) error { // release(2) has no result
		closed := released.node
		if released.isWriter() {
			if closed.releasingCount++; closed.releasingCount == len(closed.writers) {
				if fs.saveOnLastRelease(closed); !fs.isClosed && !closed.hasNewContent && !closed.isSaving {
					fs.dropCheckpoint(closed)
				}
			} else if !closed.isSaving && slices.Contains(closed.flushedWriters, released) {
				_ = fs.finishSave(closed) // another handle is open, or a new write-open has overtaken this release
			}
			if fs.isClosed {
				return nil
			}
			fs.releaseEmptiedVersion(released)
			closed.releasingCount--
			closed.writers = slices.DeleteFunc(closed.writers, func(writer *handle) bool { return writer == released })
			fs.detachHandle(released)
			fs.changed.Broadcast()
		}
		delete(fs.handles, id)
		fs.untrackHandle(released)
		if closed.handleCount--; closed.handleCount == 0 {
			closed.size, closed.openedVersionNumber = closed.file.Size(), 0
			closed.file.Close()
			closed.file = nil
			fs.dropNodeIfUnused(closed)
		}
		return nil
	})
}
