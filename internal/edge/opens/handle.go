package opens

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// Handle is an open file.
type Handle struct {
	id     filesystem.HandleID
	node   *nodes.Node
	uid    uint32
	user   *api.User // nil for a reader
	client filesystem.ClientID
	// formerName stands for the name that another client has renamed the file from. It is in no table.
	formerName *nodes.Node

	isRemote, isCreator, isAppend, isWriteOnly bool

	isAbandoned, isClosed, isLost bool
	// lastIDAtChange is at least the ID of each handle that was open at this one's last change.
	lastIDAtChange   uint64
	isMovedInSave    bool // another program has renamed the file since the first unsaved write
	flushTime        time.Duration
	watchedRecord    *oplog.Record // see WatchRelease
	isHeldByOpener   bool          // another process is closing the handle, and its opener keeps a descriptor
	activeWriteCount int
	// hasMappedWrites is set once the kernel has written back pages through the handle, which may be any process's.
	hasMappedWrites bool
	attachments     attachment.Set
}

// ID returns the ID by which the adapter knows the handle.
func (h *Handle) ID() filesystem.HandleID { return h.id }

// Node returns the open file.
func (h *Handle) Node() *nodes.Node { return h.node }

// UID returns the user who has opened the file.
func (h *Handle) UID() uint32 { return h.uid }

// User returns nil for a reader.
func (h *Handle) User() *api.User { return h.user }

// Client returns the process or the SMB client that has opened the file.
func (h *Handle) Client() filesystem.ClientID { return h.client }

// FormerName returns a node in no table for the name that another client has renamed the file from, or nil.
func (h *Handle) FormerName() *nodes.Node { return h.formerName }

// SetFormerName changes FormerName.
func (h *Handle) SetFormerName(formerName *nodes.Node) { h.formerName = formerName }

// IsRemote reports whether the handle is Samba's.
func (h *Handle) IsRemote() bool { return h.isRemote }

// IsCreator reports whether the handle has created its file, and has saved no bytes yet.
func (h *Handle) IsCreator() bool { return h.isCreator }

// SetCreator changes IsCreator.
func (h *Handle) SetCreator(isCreator bool) { h.isCreator = isCreator }

// IsAppend reports whether the handle was opened to append.
func (h *Handle) IsAppend() bool { return h.isAppend }

// IsWriteOnly reports whether the handle was opened without read access.
func (h *Handle) IsWriteOnly() bool { return h.isWriteOnly }

// IsAbandoned reports whether the client has disconnected.
func (h *Handle) IsAbandoned() bool { return h.isAbandoned }

// IsLost reports whether the filer has ended the client's connection, so that the user has not asked for the release.
func (h *Handle) IsLost() bool { return h.isLost }

// MarkLost makes IsLost true.
func (h *Handle) MarkLost() { h.isLost = true }

// LastIDAtChange is at least the ID of each handle that was open at this one's last change, and 0 before the first.
func (h *Handle) LastIDAtChange() uint64 { return h.lastIDAtChange }

// SetLastIDAtChange follows a change through the handle.
func (h *Handle) SetLastIDAtChange(lastIDAtChange uint64) { h.lastIDAtChange = lastIDAtChange }

// IsMovedInSave reports whether another program has renamed the file since the first unsaved write.
func (h *Handle) IsMovedInSave() bool { return h.isMovedInSave }

// SetMovedInSave changes IsMovedInSave.
func (h *Handle) SetMovedInSave(isMovedInSave bool) { h.isMovedInSave = isMovedInSave }

// IsClosed reports whether the last descriptor is known to be closed, although the release has not arrived.
func (h *Handle) IsClosed() bool { return h.isClosed }

// MarkClosed makes IsClosed true.
func (h *Handle) MarkClosed() { h.isClosed = true }

// FlushTime returns when the last flush ended, or 0.
func (h *Handle) FlushTime() time.Duration { return h.flushTime }

// SetFlushTime follows a flush.
func (h *Handle) SetFlushTime(flushTime time.Duration) { h.flushTime = flushTime }

// WatchedRecord returns the flush record that becomes unfinished unless the handle is released soon, or nil.
func (h *Handle) WatchedRecord() *oplog.Record { return h.watchedRecord }

// SetWatchedRecord changes WatchedRecord.
func (h *Handle) SetWatchedRecord(watchedRecord *oplog.Record) { h.watchedRecord = watchedRecord }

// IsHeldByOpener reports whether another process is closing the handle while its opener keeps a descriptor.
func (h *Handle) IsHeldByOpener() bool { return h.isHeldByOpener }

// SetHeldByOpener changes IsHeldByOpener.
func (h *Handle) SetHeldByOpener(isHeldByOpener bool) { h.isHeldByOpener = isHeldByOpener }

// ActiveWriteCount returns the number of writes through the handle that are in progress.
func (h *Handle) ActiveWriteCount() int { return h.activeWriteCount }

// HasMappedWrites reports whether the kernel has written back pages through the handle, which may be any process's.
func (h *Handle) HasMappedWrites() bool { return h.hasMappedWrites }

// Attachments returns the state that other packages keep with the handle.
func (h *Handle) Attachments() *attachment.Set { return &h.attachments }

// writerList has the write handles of a node.
type writerList struct {
	handles        []*Handle
	releasingCount int // those whose release is in progress
}

func getWriterList(n *nodes.Node) *writerList { return attachment.Get[writerList](n.Attachments()) }

// ListWriters returns the write handles of n, oldest first. The caller must not change the slice.
func ListWriters(n *nodes.Node) []*Handle { return getWriterList(n).handles }

// CountReleasingWriters returns the number of write handles of n whose release is in progress.
func CountReleasingWriters(n *nodes.Node) int { return getWriterList(n).releasingCount }

// IsWriter reports whether the handle is open for writing.
func (h *Handle) IsWriter() bool { return h.user != nil }

// AddActiveWrites counts the writes through the handle that are in progress.
func (h *Handle) AddActiveWrites(delta int) { h.activeWriteCount += delta }

// MarkAbandoned records that the client of the handle has disconnected.
func (h *Handle) MarkAbandoned() { h.isAbandoned = true }

// MarkMappedWrite precedes a write-back of pages through the handle.
func (h *Handle) MarkMappedWrite() { h.hasMappedWrites = true }

// AddWriter puts a new write handle among the writers of its node.
func (h *Handle) AddWriter() {
	writers := getWriterList(h.node)
	writers.handles = append(writers.handles, h)
}

// BeginRelease precedes RemoveWriter, and reports whether the release of each writer of the node has now begun.
func (h *Handle) BeginRelease() (isLast bool) {
	writers := getWriterList(h.node)
	writers.releasingCount++
	return writers.releasingCount == len(writers.handles)
}

// RemoveWriter takes a handle whose release has begun from the writers of its node.
func (h *Handle) RemoveWriter() {
	writers := getWriterList(h.node)
	writers.releasingCount--
	writers.handles = slices.DeleteFunc(writers.handles, func(writer *Handle) bool { return writer == h })
}
