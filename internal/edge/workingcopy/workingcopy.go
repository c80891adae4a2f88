// Package workingcopy is the state machine of a file's changes between its last record and the next: unsaved, being saved,
// acknowledged in a flush record, and published. It stores nothing; package records does.
//
// Invariant: at most one save of a node is in progress, and a change is either unsaved, in that save, or in a record.
package workingcopy

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
)

// Copy is what a node has beyond its name's last record.
type Copy struct {
	node *nodes.Node
	// changeSerial counts writes and truncations; those up to savedSerial are in a record.
	changeSerial, savedSerial uint64
	activeWriteCount          int // the writes that readers may see before changeSerial counts them
	hasNewContent             bool

	editor         *api.User
	editorClient   filesystem.ClientID
	isSaving       bool
	savingWriters  []*opens.Handle // those whose changes are in the save in progress
	unsavedWriters []*opens.Handle // those that wrote after savedSerial

	flushed         *oplog.Record // acknowledged and not yet published
	flushState      FlushState
	isRewritten     bool            // the unpublished changes include a truncation to 0
	isOnlyAppended  bool            // see HasOnlyAppends
	hasUnsavedReads bool            // a client has read the file while it had another client's unsaved writes
	flushedWriters  []*opens.Handle // those that wrote the content of flushed
	withdrawn       *oplog.Record   // a former value of flushed, whose changes are unsaved again
	failure         *SaveFailure
	// orphanSessionID identifies the saves that supersede each other in one recovery copy.
	orphanSessionID string
}

// ChangeSerial counts the writes and truncations.
func (c *Copy) ChangeSerial() uint64 { return c.changeSerial }

// SavedSerial returns the last ChangeSerial that is in a record.
func (c *Copy) SavedSerial() uint64 { return c.savedSerial }

// ActiveWriteCount returns the number of writes that readers may see before ChangeSerial counts them.
func (c *Copy) ActiveWriteCount() int { return c.activeWriteCount }

// HasNewContent reports whether the bytes have changed since the last save began.
func (c *Copy) HasNewContent() bool { return c.hasNewContent }

// Editor returns the user of the last change.
func (c *Copy) Editor() *api.User { return c.editor }

// SetEditor names the user of a copy that has no change of its own.
func (c *Copy) SetEditor(editor *api.User) { c.editor = editor }

// EditorClient returns the client of the last change.
func (c *Copy) EditorClient() filesystem.ClientID { return c.editorClient }

// SetEditorClient precedes a change by editorClient.
func (c *Copy) SetEditorClient(editorClient filesystem.ClientID) { c.editorClient = editorClient }

// IsSaving reports whether a save is between BeginSave and EndSave.
func (c *Copy) IsSaving() bool { return c.isSaving }

// UnsavedWriters returns the handles that wrote after SavedSerial. The caller must not change the slice.
func (c *Copy) UnsavedWriters() []*opens.Handle { return c.unsavedWriters }

// FlushRecord returns the save that is acknowledged and not yet published, or nil.
func (c *Copy) FlushRecord() *oplog.Record { return c.flushed }

// FlushState says whether FlushRecord ends a save.
func (c *Copy) FlushState() FlushState { return c.flushState }

// SetFlushState changes FlushState. The caller stores the flush record again.
func (c *Copy) SetFlushState(flushState FlushState) { c.flushState = flushState }

// IsRewritten reports whether the unpublished changes include a truncation to 0.
func (c *Copy) IsRewritten() bool { return c.isRewritten }

// IsOnlyAppended is HasOnlyAppends without regard to failures and to the node's name.
func (c *Copy) IsOnlyAppended() bool { return c.isOnlyAppended }

// SetOnlyAppended precedes a change.
func (c *Copy) SetOnlyAppended(isOnlyAppended bool) { c.isOnlyAppended = isOnlyAppended }

// HasUnsavedReads reports whether a client has read the file while it had another client's unsaved writes.
func (c *Copy) HasUnsavedReads() bool { return c.hasUnsavedReads }

// FlushedWriters returns the handles that wrote the contents of FlushRecord. The caller must not change the slice.
func (c *Copy) FlushedWriters() []*opens.Handle { return c.flushedWriters }

// WithdrawnRecord returns a former FlushRecord whose changes are unsaved again, or nil.
func (c *Copy) WithdrawnRecord() *oplog.Record { return c.withdrawn }

// Failure returns nil unless the working copy may be half a save.
func (c *Copy) Failure() *SaveFailure { return c.failure }

// SetFailure keeps the working copy from being saved until it is replaced.
func (c *Copy) SetFailure(failure *SaveFailure) { c.failure = failure }

// OrphanSessionID identifies the saves that supersede each other in one recovery copy. It is "" before the first.
func (c *Copy) OrphanSessionID() string { return c.orphanSessionID }

// SetOrphanSessionID makes the next recovery copy a new one.
func (c *Copy) SetOrphanSessionID(orphanSessionID string) { c.orphanSessionID = orphanSessionID }

// HasFinishedFlush reports whether the node's flush record has all writes of writer and would survive a failover as a version.
func (c *Copy) HasFinishedFlush(writer *opens.Handle) bool {
	return c.flushed != nil && c.flushState != FlushUnfinished && slices.Contains(c.flushedWriters, writer) && !slices.Contains(c.unsavedWriters, writer)
}

// HasAbandonedWrites reports whether the node has unsaved writes of a disconnected client that none of successors may continue.
func (c *Copy) HasAbandonedWrites(successors ...*opens.Handle) bool {
	return !c.HasOnlyAppends() && slices.ContainsFunc(c.unsavedWriters, func(abandoned *opens.Handle) bool {
		return abandoned.IsAbandoned() && !slices.ContainsFunc(successors, func(next *opens.Handle) bool {
			return !next.IsAbandoned() && next.UID() == abandoned.UID() && uint64(next.ID()) > abandoned.LastIDAtChange()
		})
	})
}

// NoteSharedRead precedes a read.
func (c *Copy) NoteSharedRead(reader *opens.Handle) {
	isOtherClient := func(writer *opens.Handle) bool { return writer.Client() != reader.Client() || !reader.IsWriter() } // the page cache serves any reader
	c.hasUnsavedReads = c.hasUnsavedReads || c.activeWriteCount > 0 || slices.ContainsFunc(c.unsavedWriters, isOtherClient) ||
		slices.ContainsFunc(c.flushedWriters, isOtherClient)
}

// HasOnlyAppends reports whether the node's unpublished changes are contiguous writes at the end of its last version.
func (c *Copy) HasOnlyAppends() bool {
	return c.isOnlyAppended && c.failure == nil && c.withdrawn == nil && c.node.Link() == nodes.LinkCurrent
}

// ListSavingWriters returns the handles whose changes are unsaved. The creation of a file is such a change.
func (c *Copy) ListSavingWriters() []*opens.Handle {
	index := slices.IndexFunc(opens.ListWriters(c.node), func(writer *opens.Handle) bool { return writer.IsCreator() })
	if len(c.unsavedWriters) == 0 && c.savedSerial == 0 && index >= 0 {
		return opens.ListWriters(c.node)[index : index+1]
	}
	return c.unsavedWriters
}

// Get returns the working copy of n.
func Get(n *nodes.Node) *Copy {
	working := attachment.Get[Copy](n.Attachments())
	working.node = n
	return working
}

// HasUnpublishedChanges reports whether the node is ahead of the log.
func (c *Copy) HasUnpublishedChanges() bool {
	return c.changeSerial != c.savedSerial || c.flushed != nil
}

// IsUnchangedSince reports whether no write has begun, succeeded or failed after serial.
func (c *Copy) IsUnchangedSince(serial uint64) bool {
	return c.changeSerial == serial && c.activeWriteCount == 0 && c.failure == nil
}

// IsTorn reports whether all unsaved bytes come from clients that disconnected before they had finished.
func (c *Copy) IsTorn() bool {
	return len(c.unsavedWriters) > 0 && !c.HasOnlyAppends() &&
		!slices.ContainsFunc(c.unsavedWriters, func(writer *opens.Handle) bool { return !writer.IsAbandoned() })
}

// NoteCreation counts the creation of the file by user as its first change.
func (c *Copy) NoteCreation(user *api.User) {
	c.changeSerial, c.hasNewContent, c.editor = 1, true, user
}

// BeginWrite precedes a change of the bytes through writer, which runs without the mutex.
func (c *Copy) BeginWrite(writer *opens.Handle) {
	c.activeWriteCount++
	writer.AddActiveWrites(1)
}

// EndWrite follows the change of BeginWrite, whether or not it has succeeded.
func (c *Copy) EndWrite(writer *opens.Handle) {
	c.activeWriteCount--
	writer.AddActiveWrites(-1)
}

// NoteChange counts a write or a truncation through writer.
func (c *Copy) NoteChange(writer *opens.Handle) {
	c.changeSerial++
	c.AddUnsavedWriter(writer)
	c.hasNewContent, c.editor = true, writer.User()
}

// NoteStreamChange counts a change of a named stream that must be saved like new contents.
func (c *Copy) NoteStreamChange(user *api.User, client filesystem.ClientID) {
	c.changeSerial++
	c.hasNewContent, c.editor, c.editorClient = true, user, client
}

// MarkRewritten precedes the truncation of a file with bytes to 0.
func (c *Copy) MarkRewritten() { c.isRewritten = true }

// ForgetEarlierWrites follows a truncation to 0, after which no earlier write remains, complete or not.
func (c *Copy) ForgetEarlierWrites() { c.failure, c.unsavedWriters = nil, nil }

// BeginSave takes the unsaved changes, until EndSave. It returns the last of their serials and their writers.
func (c *Copy) BeginSave() (serial uint64, hasNewContent bool, writers []*opens.Handle) {
	serial, hasNewContent, writers = c.changeSerial, c.hasNewContent, c.unsavedWriters
	c.isSaving, c.hasNewContent, c.savingWriters, c.unsavedWriters = true, false, writers, nil
	return serial, hasNewContent, writers
}

// AcknowledgeSave records that the changes up to serial are durable.
func (c *Copy) AcknowledgeSave(serial uint64) { c.savedSerial = serial }

// AbortSave makes the changes that BeginSave has returned unsaved again.
func (c *Copy) AbortSave(hasNewContent bool, writers []*opens.Handle) {
	c.hasNewContent = c.hasNewContent || hasNewContent
	for _, writer := range writers {
		c.AddUnsavedWriter(writer)
	}
}

// EndSave lets the next save begin.
func (c *Copy) EndSave() { c.isSaving, c.savingWriters = false, nil }

// DiscardChanges forgets the unsaved changes. The node's file still has them.
func (c *Copy) DiscardChanges() {
	c.savedSerial, c.hasNewContent, c.unsavedWriters = c.changeSerial, false, nil
	c.failure, c.withdrawn, c.orphanSessionID, c.isRewritten, c.hasUnsavedReads = nil, nil, "", false, false
}

// IsAheadOfLog reports whether the node has a state that the last record of its name lacks.
func (c *Copy) IsAheadOfLog() bool {
	return c.node.Link() == nodes.LinkRemoved || c.node.Link() == nodes.LinkOrphaned || c.HasUnpublishedChanges() || c.isSaving
}
