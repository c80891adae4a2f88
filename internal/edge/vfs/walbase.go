package vfs

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// SQLite's write-ahead log has pages that replace those of one version of its database, which is the log's base.
// A checkpoint that copies them into the base derives from it. With any other version they form a mixture.

func getWALKey(database namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: database.DirectoryID, Name: database.Name + "-wal"}
}

// walHandle is the state of a handle on a write-ahead log.
type walHandle struct {
	database *handle // that its client had last opened before it; nil if there was none, or the file is no log
	// baseContentID is shared by the write handles of a log. It is empty, for an unknown base, unless one of them opened an empty log.
	baseContentID *string
	// hasOutdatedDatabase says that another office had replaced the version of database before this handle was opened.
	hasOutdatedDatabase bool
	// wasLogEmpty says that the log was empty at the open, so that this office has written all its pages since.
	wasLogEmpty bool
}

// checkpointHandle is the state of a handle on a database.
type checkpointHandle struct {
	wal *handle // through which its client has last read the log; may be nil
	// copyableByteCount is the length of that read, until a write to the database follows it.
	copyableByteCount uint64
	// lastOpenedContentID identifies what its client has last opened under the same name. It is empty for a local client.
	lastOpenedContentID string
}

// noteRemoteOpen follows an open by an SMB client, which stands for all programs of a workstation. One of them may
// read and close the current database, and then read its log, while another has an older version open.
func (fs *FileSystem) noteRemoteOpen(opened *handle) {
	for _, other := range fs.knowledge.clientHandles[opened.path] {
		other.lastOpenedContentID = getContentID(opened.node.inode)
	}
}

// trackWAL follows the open of a handle that is not yet among its node's writers.
func (fs *FileSystem) trackWAL(opened *handle) {
	wal := opened.node
	database, isJournal := namespace.GetDatabaseKey(wal.key)
	if !isJournal || wal.key != getWALKey(database) {
		return
	}
	opened.database = fs.findLastHandle(opened.uid, opened.client, wal.parent, database.Name)
	opened.wasLogEmpty = wal.file.Size() == 0
	opened.hasOutdatedDatabase = fs.readsSupersededContents(opened.database) &&
		(opened.database.lastOpenedContentID == "" || opened.database.lastOpenedContentID != fs.describeHead(opened.uid, database).ContentID)
	if !opened.isWriter() {
		return
	}
	index := slices.IndexFunc(wal.writers, func(writer *handle) bool { return writer.baseContentID != nil })
	if opened.baseContentID = new(""); index >= 0 {
		opened.baseContentID = wal.writers[index].baseContentID
	}
	if wal.file.Size() == 0 {
		*opened.baseContentID = fs.describeHead(opened.uid, database).ContentID
	}
}

// listClientHandles returns the handles of a client on name, oldest first.
func (fs *FileSystem) listClientHandles(uid uint32, client filesystem.ClientID, directory *node, name string) []*handle {
	return fs.knowledge.clientHandles[clientPath{formatKnowledgeKey(uid, directory.joinPath(name)), client}]
}

// findLastHandle returns the newest handle of a client on name, or nil.
func (fs *FileSystem) findLastHandle(uid uint32, client filesystem.ClientID, directory *node, name string) *handle {
	if handles := fs.listClientHandles(uid, client, directory, name); len(handles) > 0 {
		return handles[len(handles)-1]
	}
	return nil
}

// readsSupersededContents reports whether another office has changed or removed the file of reader, which may be nil.
func (fs *FileSystem) readsSupersededContents(reader *handle) bool {
	return reader != nil && fs.isOutdated(reader.node) && reader.node.link == linkSuperseded &&
		getContentID(reader.node.inode) != fs.describeHead(reader.uid, reader.node.key).ContentID
}

// checkWALIndex precedes an open of key in directory that programs of this office can write to. It refuses the index of a log
// to a client that has a superseded log open. The other programs would use the same index for another log.
func (fs *FileSystem) checkWALIndex(op *operation, directory *node, key namespace.Key) error {
	database, isJournal := namespace.GetDatabaseKey(key)
	if !isJournal || !namespace.IsSharedMemoryName(key.Name) {
		return nil
	}
	if wal := fs.findLastHandle(op.UID, op.Client, directory, getWALKey(database).Name); fs.readsSupersededContents(wal) {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: wal.node.inode.GetAuthor()}}
	}
	return nil
}

// checkWALRemoval precedes the unlink of name. It returns ErrStale if name is a log and the client has a superseded, empty version
// of its database open. SQLite deletes the log of an empty database without reading it.
func (fs *FileSystem) checkWALRemoval(op *operation, name *lockedName) error {
	database, isJournal := namespace.GetDatabaseKey(name.key)
	if !isJournal || name.key != getWALKey(database) || fs.getLiveInode(database) == nil {
		return nil
	}
	for _, reader := range fs.listClientHandles(op.UID, op.Client, name.directory, database.Name) {
		if fs.readsSupersededContents(reader) && reader.node.file.Size() == 0 {
			return newStaleDatabaseError(reader)
		}
	}
	return nil
}

func newStaleDatabaseError(database *handle) error {
	return fmt.Errorf("another office has changed %q since it was opened; open it again: %w", database.node.inode.GetName(), filesystem.ErrStale)
}

// noteWALRead follows a read of byteCount bytes. It returns ErrStale if they are from a log whose base may be later than
// the version of the database that the client has open.
func (fs *FileSystem) noteWALRead(reader *handle, byteCount int) error {
	database := reader.database
	if database == nil || fs.handles[database.id] == nil || byteCount == 0 {
		return nil
	}
	if reader.hasOutdatedDatabase || reader.wasLogEmpty && fs.readsSupersededContents(database) {
		return newStaleDatabaseError(database)
	}
	database.wal, database.copyableByteCount = reader, uint64(byteCount)
	return nil
}

// takeCopiedPage reports whether a write of byteCount bytes follows a read of as many from a log whose base is the file of h.
func (h *handle) takeCopiedPage(byteCount uint64) bool {
	isCopied := h.copyableByteCount == byteCount && h.hasWALBase(getContentID(h.node.inode))
	h.copyableByteCount = 0
	return isCopied
}

func (h *handle) hasWALBase(contentID string) bool {
	return h.wal != nil && h.wal.baseContentID != nil && *h.wal.baseContentID == contentID && h.wal.node.link == linkCurrent
}

// advanceWALBase follows a save through h that has changed the contents previousID into contentID.
func (h *handle) advanceWALBase(previousID, contentID string) {
	if h.hasWALBase(previousID) {
		*h.wal.baseContentID = contentID
	}
}
