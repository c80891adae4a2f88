package vfs

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// readerLock is a flock, a byte-range lock or a pending deletion. It refuses other offices without an edit session, and an administrator
// finds and ends it like one.
type readerLock struct {
	file    *node
	key     namespace.Key
	refusal *api.Refusal
}

// listReaderLocks returns the oldest one of each name, in key order.
func (fs *FileSystem) listReaderLocks() (locks []readerLock) {
	for _, lock := range fs.fileLocks {
		for _, holder := range lock.holders {
			if holder.generation == fs.lockGenerations[lock.fileID] {
				locks = append(locks, readerLock{holder.file, fs.findPresentKey(holder.file), holder.refusal})
			}
		}
	}
	for file, holders := range fs.rangeLockHolders {
		if file.link == linkCurrent {
			locks = append(locks, readerLock{file, file.key, holders[0].refusal})
		}
	}
	for file, deletion := range fs.pendingDeletions {
		if file.link == linkCurrent && deletion.isReported {
			locks = append(locks, readerLock{file, file.key, deletion.refusal})
		}
	}
	slices.SortFunc(locks, func(a, b readerLock) int {
		return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.refusal.GetOpenTime(), b.refusal.GetOpenTime()))
	})
	return slices.CompactFunc(locks, func(a, b readerLock) bool { return a.key == b.key })
}

// describeReaderLocks leaves out the names whose edit sessions are in use.
func (fs *FileSystem) describeReaderLocks() (files []filesystem.OpenFile) {
	for _, lock := range fs.listReaderLocks() {
		if session := fs.getSession(lock.key); session != nil && session.IsEdited() && fs.isInUse(session) {
			continue
		}
		directory := cmp.Or(fs.directoryNodes[lock.key.DirectoryID], lock.file.parent)
		files = append(files, filesystem.OpenFile{
			Key: lock.key.Encode(), Path: directory.joinPath(cmp.Or(fs.getLiveInode(lock.key), lock.file.inode).GetName()),
			User: lock.refusal.GetUser(), OpenTime: time.Unix(0, lock.refusal.GetOpenTime()),
		})
	}
	return files
}

// endReaderLocks gives the file at key a new generation if it has any, and reports whether it had.
func (fs *FileSystem) endReaderLocks(key namespace.Key) (hasEnded bool) {
	for {
		locks := fs.listReaderLocks()
		index := slices.IndexFunc(locks, func(lock readerLock) bool { return lock.key == key })
		if index < 0 {
			return hasEnded
		}
		fileID := locks[index].file.inode.GetFileId()
		if linked := fs.linkedNodes[key]; linked != nil && linked.inode.GetFileId() == fileID {
			fs.unlinkNode(linked, linkSuperseded)
		}
		fs.endGeneration(fileID)
		fs.changed.Broadcast()
		hasEnded = true
	}
}

// endGeneration ends the share modes and locks of a file's present nodes. A mere change of its inode number keeps the locks.
func (fs *FileSystem) endGeneration(fileID string) {
	fs.fileGenerations[fileID]++
	fs.lockGenerations[fileID]++
}
