package vfs

import (
	"fmt"
	"slices"

	"leasefs/internal/core/filesystem"
)

// The handles of a file share its working copy. The unsaved writes of a client that has disconnected are half a save,
// which only that user may finish, through a handle that the reconnected client has opened since.

// Abandon implements filesystem.FileSystem.
func (fs *FileSystem) Abandon(id filesystem.HandleID) {
	_ = fs.runOnHandle(id, func(abandoned *handle) error { // a closed handle has nothing to abandon
		fs.abandonHandle(abandoned)
		return nil
	})
}

// AbandonUnlessSaved implements filesystem.FileSystem.
func (fs *FileSystem) AbandonUnlessSaved(id filesystem.HandleID) {
	_ = fs.runOnHandle(id, func(remaining *handle) error { // a closed handle has nothing to abandon
		if !remaining.node.hasFinishedFlush(remaining) {
			fs.abandonHandle(remaining)
		}
		return nil
	})
}

// hasFinishedFlush reports whether the node's flush record has all writes of writer and would survive a failover as a version.
func (n *node) hasFinishedFlush(writer *handle) bool {
	return n.flushed != nil && n.flushState != flushUnfinished && slices.Contains(n.flushedWriters, writer) && !slices.Contains(n.unsavedWriters, writer)
}

func (fs *FileSystem) abandonHandle(abandoned *handle) {
	abandoned.isAbandoned = true
	torn := abandoned.node
	if torn.hasOnlyAppends() {
		return // its release saves them
	}
	if slices.Contains(torn.flushedWriters, abandoned) || torn.flushed != nil && torn.flushed.Draft.GetSize() == 0 && slices.Contains(torn.unsavedWriters, abandoned) {
		fs.withdrawFlushed(torn)
	}
	if stored := fs.emptiedVersions[torn]; stored != nil && slices.Contains(stored.savers, abandoned) {
		fs.keepEmptiedVersion(torn)
	}
	for _, marker := range torn.markers {
		if marker.uid == abandoned.uid && slices.Contains(torn.unsavedWriters, abandoned) {
			fs.abandonedNodes[marker.writerKey] = torn
		}
	}
	if torn.hasAbandonedWrites(slices.Concat(torn.unsavedWriters, torn.writers)...) {
		_ = fs.discardAbandonedWrites(torn) // the other handles get the error
	}
}

// hasAbandonedWrites reports whether the node has unsaved writes of a disconnected client that none of successors may continue.
func (n *node) hasAbandonedWrites(successors ...*handle) bool {
	return !n.hasOnlyAppends() && slices.ContainsFunc(n.unsavedWriters, func(abandoned *handle) bool {
		return abandoned.isAbandoned && !slices.ContainsFunc(successors, func(next *handle) bool {
			return !next.isAbandoned && next.uid == abandoned.uid && uint64(next.id) > abandoned.lastIDAtChange
		})
	})
}

// discardAbandonedWrites returns the name to its last version, and makes a recovery copy of the working copy. If other handles
// depend on that, it returns the error with which they fail from now on. It leaves an owner file alone, which its users share by design.
func (fs *FileSystem) discardAbandonedWrites(torn *node) error {
	if fs.isOwnerFileInUse(torn.key) || torn.link == linkRemoved {
		return nil
	}
	if fs.canRollBack(torn) {
		current := fs.getView(torn.key)
		fs.discardWorkingCopy(torn)
		fs.dropCheckpoint(torn)
		torn.file.Close()
		torn.file, torn.writeTime = fs.config.Content.Open(current.draft), 0
		torn.adoptView(current)
		return nil
	}
	err := fmt.Errorf("%q has unsaved writes of a client that disconnected: %w", torn.inode.GetName(), filesystem.ErrSaveInterrupted)
	if fs.failSave(torn, &saveFailure{cause: err}); torn.link == linkCurrent {
		fs.orphanNode(torn)
	}
	return err
}

// canRollBack reports whether the other handles of a node have learned nothing of its abandoned writes, not even a size.
func (fs *FileSystem) canRollBack(torn *node) bool {
	current := fs.getView(torn.key)
	return torn.link == linkCurrent && torn.isTorn() && !torn.hasUnsavedReads && !torn.isSaving && torn.activeWriteCount == 0 && torn.flushed == nil &&
		slices.ContainsFunc(torn.writers, func(writer *handle) bool { return !writer.isAbandoned }) &&
		current.inode.GetFileId() == torn.inode.GetFileId() && current.getSize() == torn.file.Size()
}

// checkAbandonedWrites precedes a read or a change through a write handle.
func (fs *FileSystem) checkAbandonedWrites(writer *handle) error {
	if torn := writer.node; torn.hasAbandonedWrites(append([]*handle{writer}, torn.unsavedWriters...)...) {
		return fs.discardAbandonedWrites(torn)
	}
	return nil
}

// noteSharedRead precedes a read.
func (n *node) noteSharedRead(reader *handle) {
	isOtherClient := func(writer *handle) bool { return writer.client != reader.client || !reader.isWriter() } // the page cache serves any reader
	n.hasUnsavedReads = n.hasUnsavedReads || n.activeWriteCount > 0 || slices.ContainsFunc(n.unsavedWriters, isOtherClient) || slices.ContainsFunc(n.flushedWriters, isOtherClient)
}
