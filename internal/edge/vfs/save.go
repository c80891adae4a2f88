package vfs

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

const (
	// ownerFileDelay lets an application finish writing an owner file that it keeps open.
	ownerFileDelay = 100 * time.Millisecond
	// writeThroughWindowBytes bounds each of two amounts: the bytes being uploaded, and those written meanwhile.
	writeThroughWindowBytes = 8 << 20
)

// saveNode blocks until the node's present state is durable in two places, and publishes it if asked to.
// Publication comes second, so that a save that is refused never reaches the log.
func (fs *FileSystem) saveNode(saved *node, shouldPublish bool) error {
	if err := fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return !saved.isSaving }); err != nil {
		return err
	}
	if !saved.isTorn() && saved.hasAbandonedWrites(saved.unsavedWriters...) {
		if err := fs.discardAbandonedWrites(saved); err != nil {
			return err
		}
	}
	if err := saved.checkComplete(); err != nil {
		return err
	}
	if saved.changeSerial != saved.savedSerial && saved.link != linkRemoved && !saved.isTorn() {
		if err := fs.flushChanges(saved, shouldPublish); err != nil {
			return err
		}
	}
	if shouldPublish {
		return fs.finishSave(saved)
	}
	return nil
}

// finishSave may block. It publishes the node's flush record, which has proved to end a save.
func (fs *FileSystem) finishSave(saved *node) error {
	if saved.isUnchangedSince(saved.savedSerial) {
		fs.deleteWriteMarkers(saved)
	}
	if position := fs.publishFlushed(saved); position != 0 {
		return fs.waitDurable(position)
	}
	return nil
}

// flushChanges blocks until the node's bytes, and then their record, are durable in two places.
func (fs *FileSystem) flushChanges(saved *node, isFinal bool) error {
	saved.isSaving = true
	defer func() {
		saved.isSaving = false
		fs.changed.Broadcast()
	}()
	serial, hasNewContent, draft := saved.changeSerial, saved.hasNewContent, saved.file.Snapshot()
	defer fs.config.Content.Release(draft)
	writers, startTime := saved.unsavedWriters, fs.now()
	saved.hasNewContent, saved.unsavedWriters = false, nil
	err := fs.runUnlocked(func() error { return fs.primaryTerm.ReplicateDraft(draft) })
	if err == nil {
		err = fs.waitForRenewal(saved.key.DirectoryID)
	}
	if err == nil && saved.failure == nil {
		var markerDeletions []replica.Record
		state := fs.classifyFlush(saved, draft, writers, isFinal)
		if saved.isUnchangedSince(serial) && state != flushUnfinished {
			markerDeletions = saved.takeMarkerDeletions()
		}
		err = fs.waitDurable(fs.recordChanges(saved, draft, hasNewContent, writers, state, append(markerDeletions, fs.supersedeCheckpoint(saved, serial)...)))
	}
	if err == nil && saved.failure == nil {
		if saved.savedSerial = serial; fs.now()-startTime > savehint.Linger {
			fs.hints.NoteWrite(saved.key, fs.now()) // its application has not been idle
		}
		return nil
	}
	saved.hasNewContent = saved.hasNewContent || hasNewContent
	for _, writer := range writers {
		saved.addUnsavedWriter(writer)
	}
	if saved.failure != nil {
		return saved.failure.cause // of a concurrent write
	}
	err = fmt.Errorf("save %q: %w", saved.inode.GetName(), err)
	if hasNewContent && !fs.isClosed {
		fs.failSave(saved, &saveFailure{cause: err, acceptsRewrite: true})
		_ = fs.waitDurable(fs.primaryTerm.Apply()) // even if it fails, this machine's disk has the withdrawal
	}
	return err
}

// recordChanges stores draft as the node's flush record, or as a recovery copy if the node has lost its name.
func (fs *FileSystem) recordChanges(saved *node, draft *api.Draft, hasNewContent bool, writers []*handle, state flushState, otherWrites []replica.Record) (position uint64) {
	inode := saved.editInode()
	var replaced *api.ReplacedVersion
	if inode.Content = nil; hasNewContent {
		previousID := getContentID(inode)
		replaced, inode.Author = fs.judgeSave(saved, inode, writers), saved.editor
		fs.advanceSharedBranch(saved, previousID)
	}
	for _, writer := range writers {
		if writer.isMovedInSave && replaced != nil { // the verdict is on the version under the former name
			replaced.VersionId = fs.getView(saved.key).versionID
		}
		writer.isMovedInSave = false
	}
	session := fs.getSession(saved.key)
	switch {
	case saved.link == linkRemoved:
		return fs.primaryTerm.Apply(otherWrites...)
	case saved.link != linkCurrent || session == nil:
		for _, writer := range writers {
			fs.noteMissedName(writer, saved.key)
		}
		return fs.appendRecoveryCopy(saved, inode, draft, otherWrites...)
	}
	record := fs.newRecord(session, saved.editor, inode, draft)
	if record.Mutation.Replaced, record.Mutation.Client = replaced, uint64(saved.editorClient); hasNewContent {
		fs.keepUnderFormerName(writers, inode, draft)
		isPatching := slices.ContainsFunc(writers, func(writer *handle) bool { return writer.access.IsPatching() })
		fs.markAsSave(record, session, saved.editorClient, replaced != nil || isPatching)
	}
	if previous := cmp.Or(saved.flushed, saved.withdrawn); previous != nil {
		record.Mutation.IsSave = record.Mutation.GetIsSave() || previous.Mutation.GetIsSave()
		record.Mutation.Replaced = cmp.Or(previous.Mutation.GetReplaced(), replaced)
	}
	saved.flushed, saved.flushState, saved.withdrawn = record, state, nil
	if hasNewContent {
		saved.flushedWriters = writers
	}
	record.Mutation.Sequence = fs.log.GetNextSequence() // see Salvage
	fs.markSetMembers(record)
	return fs.primaryTerm.Apply(append(otherWrites, saved.encodeFlushRecord())...)
}

// throttleWrites may block. Without a standby a save is acknowledged only once it is uploaded, so writes
// keep pace with the link, and close(2) stays within an SMB client's timeout whatever the file's size.
func (fs *FileSystem) throttleWrites(written *node, byteCount int) {
	if fs.primaryTerm.State().Mode != replica.ModeWriteThrough {
		written.unreplicatedBytes = 0
		return
	}
	if written.unreplicatedBytes += byteCount; written.unreplicatedBytes < writeThroughWindowBytes {
		return
	}
	if fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return !written.isReplicating }) != nil || written.file == nil {
		return
	}
	written.unreplicatedBytes, written.isReplicating = 0, true
	draft := written.file.Snapshot()
	fs.scheduler.Go(func() {
		_ = fs.primaryTerm.ReplicateDraft(draft) // the save reports a failure
		fs.config.Content.Release(draft)
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		written.isReplicating = false
		fs.changed.Broadcast()
	})
}

// waitForRenewal may block. A term that has lapsed on a working link, as after a failover, is about to
// be renewed, and a save that did not wait would go to a conflict copy for no reason.
func (fs *FileSystem) waitForRenewal(directoryID string) error {
	shard := fs.getShard(directoryID)
	return fs.waitUntil(&operation{}, nil, fs.changed, func() bool { return fs.isTermValid(shard) || !fs.isConnected(shard) })
}

// publishOwnerFileSoon lets other offices see an owner file that its application keeps open.
func (fs *FileSystem) publishOwnerFileSoon(written *node) {
	if written.isPublishScheduled {
		return
	}
	written.isPublishScheduled = true
	fs.spawn(func() {
		fs.sleep(ownerFileDelay)
		if written.isPublishScheduled = false; !fs.isClosed && written.file != nil && len(written.writers) > written.releasingCount {
			_ = fs.saveNode(written, true) // the application's own close reports a failure
		}
	})
}

// SyncMetadata implements filesystem.FileSystem.
func (fs *FileSystem) SyncMetadata() error {
	return fs.run(filesystem.Caller{}, func(*operation) error {
		if fs.lastPosition == 0 {
			return nil
		}
		return fs.waitDurable(fs.lastPosition)
	})
}
