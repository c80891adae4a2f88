package vfs

import (
	"cmp"
	"errors"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
)

// cacheGranularity is two ticks of the slowest kernel clock.
const cacheGranularity = 20 * time.Millisecond

// cacheTimeout allows for the delay between a Lookup and the start of the adapter's timer.
const cacheTimeout = filesystem.CacheLifetime + 400*time.Millisecond

// Lookup implements filesystem.FileSystem.
func (fs *FileSystem) Lookup(caller filesystem.Caller, parent filesystem.NodeID, spelling string) (attributes filesystem.Attributes, err error) {
	err = fs.run(caller, func(op *operation) error {
		repeatedOpen := fs.getStaleRead(op) // it may expire during the wait
		name, err := fs.resolveName(op, parent, spelling, intentChange)
		if errors.Is(err, namespace.ErrInvalidName) {
			return filesystem.ErrNotFound
		} else if err != nil {
			return err
		}
		former := fs.awaitFormerEntry(op, name)
		found := fs.getLinkedNode(name.directory, name.key)
		if found == nil {
			fs.endStaleRead(op)
			return filesystem.ErrNotFound
		}
		fs.noteRepeatedLookup(op, repeatedOpen, found)
		fs.endDepartures(found)
		found.referenceCount++
		found.cachedUntil = fs.now() + cacheTimeout
		attributes = fs.exportAttributes(found)
		attributes.IsUncacheable, attributes.FormerParent, attributes.FormerName = found.link != linkCurrent, former.parent, former.spelling
		return nil
	})
	return attributes, err
}

// resolveName may block until the office knows whether a name exists.
func (fs *FileSystem) resolveName(op *operation, parent filesystem.NodeID, spelling string, purpose intent) (*lockedName, error) {
	directory, err := fs.getDirectory(parent)
	if err != nil {
		return nil, err
	}
	if err := namespace.ValidateName(spelling); err != nil {
		return nil, err
	}
	name := newName(directory, spelling, purpose)
	op.names = append(op.names, name)
	fs.noteDirectoryLock(op, name.key.DirectoryID)
	if err := fs.preloadName(name.key); err != nil {
		return nil, err
	}
	if op.user != nil {
		if err := fs.preloadKnowledge(op, directory, name.key.Name); err != nil {
			return nil, err
		}
	}
	fs.notePathRetry(op)
	if err = fs.resolveKey(op, directory, name.key); errors.Is(err, filesystem.ErrStale) {
		err = fs.expectPathRetry(op, name)
	}
	return name, err
}

// resolveKey may block. A stale hit is corrected by the grant of a write-open, but nothing corrects a
// stale miss, so a miss is answered locally only while the hub would have announced the name first.
func (fs *FileSystem) resolveKey(op *operation, directory *node, key namespace.Key) error {
	if lost := fs.getSession(key); lost != nil && lost.IsBranch() && lost.isPlaceholder() && fs.nameLockCounts[key] == 0 {
		fs.endSession(lost) // the branch of its file set would hide another office's file
	}
	if edited := fs.getSession(key); edited != nil && !edited.isPlaceholder() || fs.log.GetLast(key) != nil {
		return nil
	}
	entry := fs.catalog.Get(key)
	switch {
	case entry.GetInode() != nil && !entry.GetAnnounced():
		return nil
	case entry != nil && !isDirectory(entry.GetInode()) && (fs.isLeaseValid(key) || fs.isPartOfSave(op.UID, key) && !namespace.IsJournalName(key.Name)):
		return nil // but a journal that another office has left must be found
	case entry != nil && fs.log.GetNewDirectory(key.DirectoryID) != nil:
		return nil
	case entry == nil && fs.isAboveOwnSession(op.UID, key):
		return nil // the catalog has been reset, and the edit session would end while a step of its save waited here
	case entry == nil || entry.GetAnnounced() && !fs.isCoveredByDirectoryLease(key) || !fs.isFresh(fs.getShard(key.DirectoryID)):
		err := fs.fetchEntry(op, key)
		if errors.Is(err, filesystem.ErrCutOff) && (fs.catalog.Get(key) != nil || fs.linkedNodes[key] != nil || fs.isPartOfSave(op.UID, key)) {
			return nil
		} else if err != nil {
			return convertReadError(err)
		}
	}
	if fs.getView(key).inode != nil {
		return nil
	}
	if err := fs.verifyPath(op, directory, fs.now()); !errors.Is(err, filesystem.ErrCutOff) {
		return err
	}
	return nil
}

// isAboveOwnSession reports whether key is a directory on the path of one of the user's edit sessions.
func (fs *FileSystem) isAboveOwnSession(uid uint32, key namespace.Key) bool {
	linked := fs.linkedNodes[key]
	return linked != nil && isDirectory(linked.inode) &&
		fs.sessions.Find(editsession.Beneath(linked.inode.GetFileId()), func(own *editSession) bool { return own.HasMember(uid) }) != nil
}

func (fs *FileSystem) isCoveredByDirectoryLease(key namespace.Key) bool {
	return !isDirectory(fs.catalog.Get(key).GetInode()) && fs.coverName(key) != nil && fs.isLeaseValid(key)
}

// verifyPath may block. It returns ErrStale if a directory on the path has been moved, so that the
// caller walks the path again. It asks the hub about announced directories, and about those whose
// shard is neither fresh nor current as of movableUntil, the last time at which a move could go unannounced.
func (fs *FileSystem) verifyPath(op *operation, directory *node, movableUntil time.Duration) error {
	for _, ancestor := range directory.listAncestors() {
		if delay := ancestor.formerNameUntil - fs.now(); delay > 0 {
			fs.sleep(delay) // the caller may have come by the former name, and cannot after this
			return filesystem.ErrStale
		}
		if ancestor.link != linkCurrent {
			return fs.relocateDirectory(op, directory, ancestor) // reached through a working directory or a descriptor, not by this path
		}
		hasMoved, err := fs.detectMove(op, ancestor, movableUntil)
		if err != nil {
			return err
		}
		if hasMoved {
			// Until the hub has answered them, uncommitted records keep the directory under its former name.
			if err := fs.waitUntilDrained(op, ancestor.key); err != nil {
				return err
			}
			fs.unlinkNode(ancestor, linkSuperseded)
			fs.sleep(max(ancestor.formerNameUntil-fs.now(), 0))
			return filesystem.ErrStale
		}
	}
	return nil
}

// detectMove may block. It reports whether a directory has left its name at the hub. That includes one
// whose creation is uncommitted, since another office may have created and moved the same directory.
func (fs *FileSystem) detectMove(op *operation, directory *node, movableUntil time.Duration) (bool, error) {
	key, directoryID := directory.key, directory.inode.GetFileId()
	if fs.isBranchDirectory(key) {
		return false, nil
	}
	entry, shard := fs.catalog.Get(key), fs.getShard(key.DirectoryID)
	isAnnounced := entry.GetAnnounced() && (isDirectory(entry.GetInode()) || fs.log.GetNewDirectory(directoryID) == nil)
	isOwn := fs.log.GetLast(key) != nil && fs.isLeaseValid(key)
	if !isOwn && (entry == nil || isAnnounced || shard.CurrentTime < movableUntil && !fs.isFresh(shard)) {
		if err := fs.fetchEntry(op, key); err != nil {
			return false, err
		}
		entry = fs.catalog.Get(key)
	}
	creation := fs.log.GetNewDirectory(directoryID)
	isNew := creation != nil && entry.GetDirectoryGeneration() <= creation.Mutation.GetDirectoryGeneration()
	return !isNew && entry.GetInode().GetFileId() != directoryID, nil
}

// GetAttributes implements filesystem.FileSystem.
func (fs *FileSystem) GetAttributes(id filesystem.NodeID) (attributes filesystem.Attributes, err error) {
	err = fs.run(filesystem.Caller{}, func(op *operation) error {
		found, err := fs.loadNode(id)
		if err != nil {
			return err
		}
		// The default mode of the root must not stand in for a stricter one that has not been fetched.
		if found == fs.root && fs.getView(found.key).entry == nil {
			if err := fs.fetchEntry(op, found.key); err != nil {
				return convertReadError(err)
			}
		}
		fs.refreshNode(found)
		attributes = fs.exportAttributes(found)
		return nil
	})
	return attributes, err
}

// ReadDirectory implements filesystem.FileSystem.
func (fs *FileSystem) ReadDirectory(caller filesystem.Caller, id filesystem.NodeID) (entries []filesystem.DirectoryEntry, err error) {
	err = fs.run(caller, func(op *operation) error {
		directory, err := fs.getDirectory(id)
		if err == nil && op.IsDryRun {
			err = cmp.Or(fs.loadDirectory(op, directory.inode.GetFileId()), filesystem.ErrReady)
		} else if err == nil {
			entries, err = fs.listDirectory(op, directory.inode.GetFileId())
		}
		return err
	})
	return entries, err
}
