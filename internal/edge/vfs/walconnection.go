package vfs

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// A SQLite connection in WAL mode has a handle on the database, and from its first query one on the log. The connections of
// a process share a handle on the log's index. This file finds the handles that belong together, and keeps their versions consistent.

// connectionHandle is the part of a database handle in that.
type connectionHandle struct {
	// lockSerial orders the shared range locks. It is 0 if the handle has taken none since it was last selected for a log.
	lockSerial    uint64
	lockThreadID  uint32
	hasHadWAL     bool    // selectDatabaseHandle has identified it
	connectionWAL *handle // the last log for which it was selected; may be nil
}

// NoteSharedRangeLock implements filesystem.FileSystem.
func (fs *FileSystem) NoteSharedRangeLock(caller filesystem.Caller, id filesystem.HandleID) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if locked := fs.handles[id]; locked != nil {
		fs.nextID++
		locked.lockSerial, locked.lockThreadID = fs.nextID, caller.ThreadID
	}
}

// selectDatabaseHandle returns the handle of the connection for which op opens the log of database, or nil.
// SQLite locks the database just before, unless its process has that lock. If several handles remain, a superseded one is preferred.
func (fs *FileSystem) selectDatabaseHandle(op *operation, directory *node, database namespace.Key) *handle {
	handles := fs.listClientHandles(op.UID, op.Client, directory, database.Name)
	candidates := slices.DeleteFunc(slices.Clone(handles), func(open *handle) bool {
		return slices.ContainsFunc(fs.walHandles[database], func(wal *handle) bool { return wal.database == open && open.hasHadWAL })
	})
	if len(candidates) == 0 {
		if len(handles) == 0 || op.IsRemote {
			return nil
		}
		candidates = slices.Clone(handles) // the release of a log's handle arrives after its close has returned
	}
	var locker *handle
	for _, open := range candidates {
		if open.lockSerial > 0 && (op.IsRemote || open.lockThreadID == op.ThreadID) && (locker == nil || open.lockSerial > locker.lockSerial) {
			locker = open
		}
	}
	if locker != nil {
		locker.lockSerial, locker.hasHadWAL = 0, true
		return locker
	}
	// A handle whose log is closed counts too. SQLite retains it while its process has a lock, and reuses it without an open.
	if index := slices.IndexFunc(candidates, fs.readsSupersededNode); index >= 0 && (len(candidates) > 1 || op.IsRemote) {
		return candidates[index] // it stays a candidate, because the log may be for another connection or program
	}
	last := candidates[len(candidates)-1]
	last.hasHadWAL = true
	return last
}

// findSharedIndex returns the handle on the log's index that a local process has for another connection to the file of database, or nil.
func (fs *FileSystem) findSharedIndex(database *handle) *handle {
	for _, wal := range fs.walHandles[database.openedKey] {
		if !database.isRemote && wal.database.path == database.path && wal.database.node.getInodeNumber() == database.node.getInodeNumber() &&
			wal.index != nil && fs.handles[wal.index.id] != nil {
			return wal.index
		}
	}
	return nil
}

// hasMissedCheckpoint reports whether this office has changed the database since wal was opened, while the index of its connection
// is superseded. The locks on that index have then not kept the change from a read transaction.
func (fs *FileSystem) hasMissedCheckpoint(wal *handle) bool {
	return wal.database != nil && wal.index != nil && !wal.isRemote && fs.handles[wal.id] != nil && fs.handles[wal.index.id] != nil &&
		wal.index.node.link == linkSuperseded && !wal.database.node.isUnchangedSince(wal.databaseSerial)
}

// needsReadChecks reports whether noteWALRead must see each read of a new handle.
func (fs *FileSystem) needsReadChecks(reader *handle) bool {
	return reader.database != nil || fs.readsSupersededNode(fs.findSharedIndex(reader))
}

// trackWALIndex follows the open of any file but a log.
func (fs *FileSystem) trackWALIndex(opened *handle) {
	database, isJournal := namespace.GetDatabaseKey(opened.node.key)
	if isJournal && opened.node.key == getWALIndexKey(database) {
		if wal := fs.findLastHandle(opened.uid, opened.client, opened.node.parent, getWALKey(database).Name); wal != nil {
			wal.index = opened
		}
	}
}

func (fs *FileSystem) untrackWAL(closed *handle) {
	if closed.database == nil {
		return
	}
	database, _ := findWALDatabase(closed.openedKey)
	if fs.walHandles[database] = slices.DeleteFunc(fs.walHandles[database], func(wal *handle) bool { return wal == closed }); len(fs.walHandles[database]) == 0 {
		delete(fs.walHandles, database)
	}
}

// mayBeConnection is false for a handle on a log that is only copied. An SMB client stands for all programs of a workstation,
// and a connection there opens the index before it reads the log.
func (fs *FileSystem) mayBeConnection(wal *handle) bool {
	database, _ := findWALDatabase(wal.openedKey)
	return !wal.isRemote || len(fs.listClientHandles(wal.uid, wal.client, wal.openedParent, getWALIndexKey(database).Name)) > 0
}

// listDatabaseNodes returns the linked nodes of a database, its log and the log's index.
func (fs *FileSystem) listDatabaseNodes(database namespace.Key) []*node {
	nodes := []*node{fs.linkedNodes[database], fs.linkedNodes[getWALKey(database)], fs.linkedNodes[getWALIndexKey(database)]}
	return slices.DeleteFunc(nodes, func(linked *node) bool { return linked == nil })
}

func (fs *FileSystem) hasDatabaseWriter(database namespace.Key) bool {
	return slices.ContainsFunc(fs.listDatabaseNodes(database), func(linked *node) bool {
		return len(linked.writers) > 0 || linked.hasUnpublishedChanges() || linked.isSaving
	})
}

// detachWALReaders precedes the use of the node of key. If another office has changed one file of a read-only connection, it supersedes
// the other two as well. A writer in this office would change those in place, without the connection's locks on the index.
func (fs *FileSystem) detachWALReaders(key namespace.Key) {
	if len(fs.walHandles) == 0 {
		return
	}
	database, isJournal := namespace.GetDatabaseKey(key)
	if !isJournal {
		database = key
	}
	if len(fs.walHandles[database]) == 0 || fs.hasDatabaseWriter(database) {
		return
	}
	for _, linked := range fs.listDatabaseNodes(database) {
		fs.refreshNode(linked)
	}
	nodes := fs.listDatabaseNodes(database)
	isPartlySuperseded := func(wal *handle) bool {
		var hasSuperseded, hasLinked bool
		for _, member := range []*handle{wal.database, wal, wal.index} {
			if member != nil && fs.handles[member.id] != nil {
				hasSuperseded, hasLinked = hasSuperseded || member.node.link == linkSuperseded, hasLinked || slices.Contains(nodes, member.node)
			}
		}
		return hasSuperseded && hasLinked && !wal.hasOutdatedDatabase && fs.handles[wal.database.id] != nil
	}
	if !slices.ContainsFunc(fs.walHandles[database], isPartlySuperseded) {
		return
	}
	for _, linked := range nodes {
		if linked.handleCount > 0 {
			fs.unlinkNode(linked, linkSuperseded)
		}
	}
}
