package workingcopy

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// FlushPrefix holds the saves that are acknowledged, or about to be, and not yet published.
const FlushPrefix = oplog.FlushPrefix

// FlushState says whether a node's flush record ends a save.
type FlushState int

// The flush states.
const (
	FlushTentative  FlushState = iota // made by a close
	FlushFinal                        // made by an fsync, a rename or a release; or it only appends
	FlushUnfinished                   // its writer has continued, has written nothing yet, or keeps the file open after a child's close
)

// FormatFlushKey returns the key under which record is stored as a flush record.
func FormatFlushKey(record *oplog.Record) string { return FlushPrefix + record.Key().String() }

// EncodeFlushRecord returns the write that stores the node's flush record.
func (c *Copy) EncodeFlushRecord() replica.Record {
	stored := *c.flushed
	if c.flushState == FlushUnfinished {
		if stored.Draft.GetSize() == 0 {
			return replica.NewDeletion(FormatFlushKey(&stored)) // it holds nobody's work
		}
		mutation := proto.CloneOf(stored.Mutation)
		mutation.Mode, mutation.Fence, mutation.BaseVersionId, mutation.Replaced = api.Mutation_RECOVERY, 0, "", nil
		stored.Mutation, stored.IsTemporary = mutation, false
	}
	return stored.Encode(FormatFlushKey(&stored))
}

// PutFlushRecord replaces the flush record and any withdrawn one. Only new contents have new writers.
func (c *Copy) PutFlushRecord(record *oplog.Record, state FlushState, hasNewContent bool, writers []*opens.Handle) {
	if c.flushed, c.flushState, c.withdrawn = record, state, nil; hasNewContent {
		c.flushedWriters = writers
	}
}

// AddFlushedWriter makes the release of writer publish the flush record, if that has new contents.
func (c *Copy) AddFlushedWriter(writer *opens.Handle) {
	if c.flushed != nil && len(c.flushedWriters) > 0 && !slices.Contains(c.flushedWriters, writer) {
		c.flushedWriters = append(c.flushedWriters, writer)
	}
}

// MarkPublished precedes the move of the flush record into the log.
func (c *Copy) MarkPublished() {
	c.node.NotePublishedSave(c.flushed.Mutation.GetVersionId())
	if c.flushed, c.flushedWriters = nil, nil; !c.hasNewContent && c.activeWriteCount == 0 {
		c.isRewritten, c.hasUnsavedReads = false, false
	}
}

// MarkRetracted makes the changes of the flush record unsaved ones.
func (c *Copy) MarkRetracted() {
	c.AbortSave(true, c.flushedWriters)
	c.flushed, c.flushedWriters, c.withdrawn = nil, nil, c.flushed
	c.changeSerial++
}

// ForgetWithdrawn keeps the next flush record from inheriting the verdict of a withdrawn one.
func (c *Copy) ForgetWithdrawn() { c.withdrawn = nil }

// HasUnconfirmedFlush reports whether the node's flush record counts as unfinished, or is about to, although it has all
// writes and no handle but closed can continue its save.
func (c *Copy) HasUnconfirmedFlush(closed *opens.Handle) bool {
	return c.flushed != nil && (c.flushState == FlushUnfinished || c.flushed == closed.WatchedRecord()) && !c.isSaving && c.IsUnchangedSince(c.savedSerial) &&
		!slices.ContainsFunc(c.flushedWriters, func(writer *opens.Handle) bool {
			return writer != closed && slices.Contains(opens.ListWriters(c.node), writer)
		})
}
