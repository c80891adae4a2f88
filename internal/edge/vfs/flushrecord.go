package vfs

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

// A flush record holds a save from its acknowledgement to its publication. The kernel flushes at the close of every
// duplicate of a descriptor, and only the release shows which close was the last. So the stored record always says what
// must happen if the primary is lost now: it is a version until its save proves to be unfinished, and then a recovery copy.

// flushPrefix holds the saves that are acknowledged, or about to be, and not yet published.
const flushPrefix = oplog.FlushPrefix

// flushState says whether a node's flush record ends a save.
type flushState int

const (
	flushTentative  flushState = iota // made by a close
	flushFinal                        // made by an fsync, a rename or a release; or it only appends
	flushUnfinished                   // its writer has continued, has written nothing yet, or keeps the file open after a child's close
)

func formatFlushKey(record *oplog.Record) string { return flushPrefix + record.Key().String() }

// encodeFlushRecord returns the write that stores the node's flush record.
func (n *node) encodeFlushRecord() replica.Record {
	stored := *n.flushed
	if n.flushState == flushUnfinished {
		if stored.Draft.GetSize() == 0 {
			return replica.NewDeletion(formatFlushKey(&stored)) // it holds nobody's work
		}
		mutation := proto.CloneOf(stored.Mutation)
		mutation.Mode, mutation.Fence, mutation.BaseVersionId, mutation.Replaced = api.Mutation_RECOVERY, 0, "", nil
		stored.Mutation, stored.IsTemporary = mutation, false
	}
	return stored.Encode(formatFlushKey(&stored))
}

// classifyFlush returns the state of a flush record with the changes of writers.
func (fs *FileSystem) classifyFlush(saved *node, draft *api.Draft, writers []*handle, isFinal bool) flushState {
	isOverwriter := func(writer *handle) bool { return !writer.isAppend }
	isUnfinished := func(writer *handle) bool {
		return writer.isHeldByOpener || writer.activeWriteCount > 0 || slices.Contains(saved.unsavedWriters, writer)
	}
	switch {
	case isFinal || fs.isOwnerFileInUse(saved.key) || len(writers) > 0 && !saved.isRewritten && !slices.ContainsFunc(writers, isOverwriter):
		return flushFinal
	case slices.ContainsFunc(writers, isUnfinished):
		return flushUnfinished
	case draft.GetSize() == 0 && fs.hasVersionToProtect(saved) && !slices.ContainsFunc(writers, func(writer *handle) bool { return writer.isRemote }):
		return flushUnfinished // a shell flushes the emptied file before the program has written anything
	}
	return flushTentative
}

// hasVersionToProtect reports whether a save of the node replaces a version that has bytes.
func (fs *FileSystem) hasVersionToProtect(saved *node) bool {
	if edited := fs.getSession(saved.key); edited != nil && fs.isDocumentMissing(edited) {
		return fs.findLastDocument(edited).getSize() > 0
	}
	return fs.getView(saved.key).getSize() > 0
}

// markFlushUnfinished keeps a tentative flush record from becoming a version if the primary is lost.
func (fs *FileSystem) markFlushUnfinished(saved *node) {
	if saved.flushed != nil && saved.flushState == flushTentative {
		saved.flushState = flushUnfinished
		fs.primaryTerm.Apply(saved.encodeFlushRecord())
	}
}

// hasUnconfirmedFlush reports whether the node's flush record counts as unfinished, or is about to, although it has all
// writes and no handle but closed can continue its save.
func (n *node) hasUnconfirmedFlush(closed *handle) bool {
	return n.flushed != nil && (n.flushState == flushUnfinished || n.flushed == closed.watchedRecord) && !n.isSaving && n.isUnchangedSince(n.savedSerial) &&
		!slices.ContainsFunc(n.flushedWriters, func(writer *handle) bool { return writer != closed && slices.Contains(n.writers, writer) })
}

// confirmFlush blocks until the node's flush record would survive a failover as a version.
func (fs *FileSystem) confirmFlush(saved *node) error {
	saved.flushState = flushTentative
	err := fs.waitDurable(fs.primaryTerm.Apply(append(saved.takeMarkerDeletions(), saved.encodeFlushRecord())...))
	if err != nil {
		fs.failSave(saved, &saveFailure{cause: err, acceptsRewrite: true})
		_ = fs.waitDurable(fs.primaryTerm.Apply()) // even if it fails, this machine's disk has the withdrawal
	}
	return err
}

// watchRelease follows the close of an inherited descriptor. If neither a release nor the opener's last close follows it,
// the program that opened the file is still saving.
func (fs *FileSystem) watchRelease(closed *handle) {
	saved, record := closed.node, closed.node.flushed
	if record == nil || saved.flushState != flushTentative || !fs.hasVersionToProtect(saved) {
		return
	}
	closed.watchedRecord = record
	fs.spawn(func() {
		if fs.sleep(savehint.Linger); !fs.isClosed && saved.flushed == record && saved.releasingCount == 0 && closed.watchedRecord == record {
			fs.markFlushUnfinished(saved)
			fs.storeWriteMarker(closed)
		}
	})
}

// publishFlushed moves the node's acknowledged state into the log. If the stored flush record would not have survived a
// failover as a version, it returns the position from which the save does, and otherwise 0.
func (fs *FileSystem) publishFlushed(saved *node) (requiredPosition uint64) {
	record := saved.flushed
	if record == nil {
		return 0
	}
	last, writes := fs.log.GetLast(record.Key()), []replica.Record{replica.NewDeletion(formatFlushKey(record))}
	if fs.emptiesDocument(record) {
		if fs.protectEmptiedVersion(saved, fs.getView(saved.key).draft, saved.flushedWriters...); last != nil {
			last.MayBeCopied = true // see getPreviousDraft
		}
	} else if record.Draft.GetSize() > 0 && !fs.hasSharedSave(saved) {
		writes = append(writes, fs.dropEmptiedVersion(saved)...)
	}
	saved.flushed, saved.versionID, saved.isUncommitted = nil, record.Mutation.GetVersionId(), true
	saved.flushedWriters, saved.openedVersionNumber, record.AppendTime = nil, 0, fs.now()
	if !saved.hasNewContent && saved.activeWriteCount == 0 {
		saved.isRewritten, saved.hasUnsavedReads = false, false
	}
	// A file that is saved under its new name has been renamed for good, so the old name needs no replacement.
	endsGroup := last != nil && !record.IsTemporary && !record.Mutation.GetCompanion() && record.Mutation.GetIsSave() &&
		slices.ContainsFunc(last.Group().Records, func(other *oplog.Record) bool { return fs.isRenamedAwayWith(other, saved) })
	position := fs.appendRecords([]*oplog.Record{record}, endsGroup, append(writes, fs.supersedeRecoveredCheckpoints(record)...)...)
	if saved.flushState != flushUnfinished {
		return 0
	}
	return position
}

// settleFlushed does with the node's flush record what a failover would.
func (fs *FileSystem) settleFlushed(saved *node) {
	if saved.flushState == flushUnfinished {
		fs.withdrawFlushed(saved)
	}
	fs.publishFlushed(saved)
}

// isRenamedAwayWith reports whether record removes a former name of an open node, outside a save.
func (fs *FileSystem) isRenamedAwayWith(record *oplog.Record, moved *node) bool {
	former := fs.getSession(record.Key())
	return former != nil && record.Key() != moved.key && fs.isDocumentMissing(former) && !fs.isMidSave(former) &&
		slices.ContainsFunc(moved.writers, func(writer *handle) bool { return slices.Contains(writer.sessions, former) })
}

// publishFlushRecords publishes the last acknowledged state of each handle of the previous primary term.
func (fs *FileSystem) publishFlushRecords() {
	var storedRecords []replica.Record
	replica.ScanPrefix(fs.primaryTerm, flushPrefix, func(stored replica.Record) { storedRecords = append(storedRecords, stored) })
	for _, stored := range storedRecords {
		if strings.HasPrefix(stored.Key, checkpointPrefix) {
			fs.recoverCheckpoint(stored)
			continue
		}
		record, _ := oplog.DecodeRecord(stored)
		if fs.emptiesDocument(record) { // the failover may have cut its save short
			previous := fs.getView(record.Key())
			kept := fs.newCheckpointRecord(record.Key(), previous.inode, record.Mutation.GetUser(), previous.draft).Encode(previousVersionPrefix + fs.generateID())
			fs.primaryTerm.Apply(kept)
			fs.holdRecoveredCheckpoint(kept)
		}
		fs.publishRecoveredRecord(record, stored.Key)
	}
}

// publishRecoveredRecord moves a stored flush record that has no handle any more from storeKey into the log.
func (fs *FileSystem) publishRecoveredRecord(record *oplog.Record, storeKey string) {
	// Salvage identifies a flush by its version. Its edit session may have later saves with the same sequence number.
	record.Mutation.FlushSessionId, record.Mutation.FlushSequence = record.Mutation.GetVersionId(), record.Mutation.GetSequence()
	// The record gets a sequence number of this primary term, so it needs a session ID of this primary term.
	record.Mutation.EditSessionId, record.AppendTime = fs.generateID(), fs.now()
	isRecoveryCopy := record.Mutation.GetMode() == api.Mutation_RECOVERY
	if session := fs.getSession(record.Key()); session != nil && !isRecoveryCopy {
		record.Mutation.EditSessionId = session.id
	}
	fs.appendRecords([]*oplog.Record{record}, isRecoveryCopy, replica.NewDeletion(storeKey))
}
