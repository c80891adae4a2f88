package vfs

import (
	"cmp"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// SQLite's write-ahead log has pages that replace those of one version of its database, which is the log's base.
// A checkpoint that copies them into the base derives from it. With any other version they form a mixture.

func getWALKey(database namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: database.DirectoryID, Name: database.Name + "-wal"}
}

func getWALIndexKey(database namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: database.DirectoryID, Name: database.Name + "-shm"}
}

// findWALDatabase returns the database whose log has key.
func findWALDatabase(key namespace.Key) (database namespace.Key, isWAL bool) {
	database, isJournal := namespace.GetDatabaseKey(key)
	return database, isJournal && key == getWALKey(database)
}

// walBase is shared by the write handles of a log.
type walBase struct {
	contentID  string // empty for an unknown base; known if the log was empty at an open, or by api.Inode.WalPairId
	isAdvanced bool   // a client of the log has saved contentID
}

// walHandle is the state of a handle on a write-ahead log.
type walHandle struct {
	database *handle // of its connection; nil if there was none, or the file is no log
	index    *handle // that its process shares, or its client has opened next; may be nil
	base     *walBase
	// hasOutdatedDatabase says that the log may not continue the version of database, which was superseded before this handle was opened.
	hasOutdatedDatabase bool
	// openSerial and databaseSerial are the changeSerial of the log and of the database at the open.
	openSerial, databaseSerial uint64
}

// checkpointHandle is the state of a handle on a database.
type checkpointHandle struct {
	wal *handle // through which its client has last read the log; may be nil
	// copyableByteCount is the length of that read, until a write to the database follows it.
	copyableByteCount uint64
	connectionHandle
}

// trackWAL follows the open of a handle that is not yet among its node's writers.
func (fs *FileSystem) trackWAL(op *operation, opened *handle) {
	wal := opened.node
	database, isWAL := findWALDatabase(wal.key)
	if !isWAL {
		fs.trackWALIndex(opened)
		return
	}
	if opened.database = fs.selectDatabaseHandle(op, wal.parent, database); opened.database != nil {
		// A database that detachWALReaders has superseded has the current contents, but does not follow this office's checkpoints.
		isShared := opened.isWriter() || fs.hasDatabaseWriter(database)
		opened.hasOutdatedDatabase = fs.readsSupersededContents(opened.database) || isShared && fs.readsSupersededNode(opened.database)
		opened.openSerial, opened.databaseSerial = wal.changeSerial, opened.database.node.changeSerial
		opened.database.connectionWAL, opened.index = opened, fs.findSharedIndex(opened.database)
		fs.walHandles[database] = append(fs.walHandles[database], opened)
	}
	if !opened.isWriter() {
		return
	}
	index := slices.IndexFunc(wal.writers, func(writer *handle) bool { return writer.base != nil })
	if opened.base = new(walBase); index >= 0 {
		opened.base = wal.writers[index].base
	}
	head := fs.describeHead(opened.uid, database)
	pairID := deriveWALPairID(head.ContentID, wal.inode)
	isPair := !wal.hasNewContent && !wal.isSaving && (wal.inode.GetWalPairId() == pairID || fs.getLiveInode(database).GetWalPairId() == pairID)
	if (wal.file.Size() == 0 || isPair) && opened.base.contentID != head.ContentID {
		*opened.base = walBase{contentID: head.ContentID}
	}
}

func deriveWALPairID(databaseContentID string, wal *api.Inode) string {
	return identifier.Derive("wal", databaseContentID, getContentID(wal))
}

// findWALPairID follows the save of new contents by writers. It returns "" unless saved is a log with a known base, or the base of a saved log.
func findWALPairID(saved *node, writers []*handle) string {
	for _, writer := range writers {
		if writer.base != nil && writer.base.contentID != "" {
			return deriveWALPairID(writer.base.contentID, saved.inode)
		}
		if contentID := getContentID(saved.inode); writer.hasWALBase(contentID) && !writer.wal.node.hasNewContent && !writer.wal.node.isSaving {
			return deriveWALPairID(contentID, writer.wal.node.inode)
		}
	}
	return ""
}

// findLastHandle returns the newest handle of a client on name, or nil.
func (fs *FileSystem) findLastHandle(uid uint32, client filesystem.ClientID, directory *node, name string) *handle {
	if handles := fs.listClientHandles(uid, client, directory, name); len(handles) > 0 {
		return handles[len(handles)-1]
	}
	return nil
}

// readsSupersededNode reports whether the name of reader, which may be nil, leads to another node without a change by this office.
func (fs *FileSystem) readsSupersededNode(reader *handle) bool {
	return reader != nil && fs.isOutdated(reader.node) && reader.node.link == linkSuperseded
}

// readsSupersededContents reports whether the name also has other contents, or none.
func (fs *FileSystem) readsSupersededContents(reader *handle) bool {
	return fs.readsSupersededNode(reader) && getContentID(reader.node.inode) != fs.describeHead(reader.uid, reader.node.key).ContentID
}

// checkWALIndex precedes an open of key in directory that programs of this office can write to. It refuses the index of a log
// to a client that has a superseded log open. The other programs would use the same index for another log.
func (fs *FileSystem) checkWALIndex(op *operation, directory *node, key namespace.Key) error {
	database, isJournal := namespace.GetDatabaseKey(key)
	if !isJournal || !namespace.IsSharedMemoryName(key.Name) {
		return nil
	}
	if wal := fs.findLastHandle(op.UID, op.Client, directory, getWALKey(database).Name); fs.readsSupersededNode(wal) {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: wal.node.inode.GetAuthor()}}
	}
	return nil
}

// checkWALRemoval precedes the unlink of name. It returns ErrStale if name is a log and the client has a superseded, empty version
// of its database open. SQLite deletes the log of an empty database without reading it.
func (fs *FileSystem) checkWALRemoval(op *operation, name *lockedName) error {
	database, isWAL := findWALDatabase(name.key)
	if !isWAL || fs.getLiveInode(database) == nil {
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
// the version of the database that the client has open, or if its connection has missed a checkpoint.
func (fs *FileSystem) noteWALRead(reader *handle, byteCount int) error {
	if wal := cmp.Or(reader.connectionWAL, reader); fs.hasMissedCheckpoint(wal) {
		return newStaleDatabaseError(wal.database)
	}
	database := reader.database
	if database == nil || fs.handles[database.id] == nil || byteCount == 0 {
		return nil
	}
	if (reader.hasOutdatedDatabase || !reader.node.isUnchangedSince(reader.openSerial) && fs.readsSupersededContents(database)) && fs.mayBeConnection(reader) {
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
	return h.wal != nil && h.wal.base != nil && h.wal.base.contentID == contentID && h.wal.node.link == linkCurrent
}

// advanceWALBase follows a save through h that has changed the contents previousID into contentID.
func (h *handle) advanceWALBase(previousID, contentID string) {
	if h.hasWALBase(previousID) {
		*h.wal.base = walBase{contentID: contentID, isAdvanced: true}
	}
}
