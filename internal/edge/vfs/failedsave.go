package vfs

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// saveFailure marks a working copy that may be half a save. Nothing saves it until a program has replaced all of it.
type saveFailure struct {
	cause error
	// acceptsRewrite lets writes from offset 0 to the end replace the working copy, as a truncation to 0 always does.
	// It is false after a failed write, which a buffered stream repeats when the aborting program closes it.
	acceptsRewrite bool
	rewrittenBytes uint64
}

// recordWrite may be called on nil.
func (f *saveFailure) recordWrite(offset uint64, byteCount int) {
	if f != nil && f.acceptsRewrite && offset <= f.rewrittenBytes {
		f.rewrittenBytes = max(f.rewrittenBytes, offset+uint64(byteCount))
	}
}

// checkComplete returns the error of a failed save, unless the working copy has been replaced since.
func (n *node) checkComplete() error {
	if failure := n.failure; failure != nil && (failure.rewrittenBytes == 0 || failure.rewrittenBytes < n.file.Size()) {
		return failure.cause
	}
	n.failure = nil
	return nil
}

// failSave keeps what the node has not published from becoming the head.
func (fs *FileSystem) failSave(failed *node, failure *saveFailure) {
	if !fs.isClosed {
		fs.keepEmptiedVersion(failed)
	}
	if failed.link == linkOrphaned {
		failed.failure = failure // it must not supersede a whole save in the recovery copy
	} else if !fs.isClosed && failed.link == linkCurrent && !fs.isOwnerFileInUse(failed.key) {
		failed.failure = failure
		fs.withdrawFlushed(failed)
	}
}

func (fs *FileSystem) isCompanion(key namespace.Key) bool {
	session := fs.getSession(key)
	return session != nil && session.IsCompanion()
}

// isOwnerFileInUse reports whether key is the owner file of a document with an edit session. Its saves are not
// guarded against failures, so none of them has proof.
func (fs *FileSystem) isOwnerFileInUse(key namespace.Key) bool {
	return fs.config.Patterns.IsOwnerFile(key.Name) && fs.findDocumentSession(key) != nil
}

// withdrawFlushed turns the node's flush record into a recovery copy, and its changes into unsaved ones.
// A flush need not end a save: the close of any duplicate of a descriptor makes one.
func (fs *FileSystem) withdrawFlushed(failed *node) {
	record := failed.flushed
	if record == nil || !record.Mutation.GetIsSave() {
		return
	}
	fs.retractFlushed(failed)
	fs.appendRecoveryCopy(failed, record.Mutation.GetInode(), record.Draft, replica.NewDeletion(formatFlushKey(record)))
	failed.orphanSessionID = "" // the flush may have been a whole save, so later writes get a copy of their own
}

func (n *node) addUnsavedWriter(writer *handle) {
	if !slices.Contains(n.unsavedWriters, writer) {
		n.unsavedWriters = append(n.unsavedWriters, writer)
	}
}

// retractFlushed makes the changes of the node's flush record unsaved ones. The caller deletes the stored record.
func (fs *FileSystem) retractFlushed(failed *node) {
	for _, writer := range failed.flushedWriters {
		failed.addUnsavedWriter(writer)
		fs.storeWriteMarker(writer)
	}
	failed.flushed, failed.flushedWriters, failed.withdrawn, failed.hasNewContent = nil, nil, failed.flushed, true
	failed.changeSerial++
	fs.noteWithdrawal(failed)
}
