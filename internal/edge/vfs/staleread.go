package vfs

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// After ErrStale the kernel resolves the path again, but only once. The second attempt of a read-only open therefore takes
// effect at its lookup: it gets the contents and permissions that it has found there, whatever has changed since.

// staleRead is a read-only open that has returned ErrStale.
type staleRead struct {
	key       namespace.Key
	node      filesystem.NodeID
	expiry    time.Duration
	foundNode filesystem.NodeID // the result of the second attempt's lookup
	contentID string            // of foundNode at that lookup
	draft     *api.Draft        // has those contents, and is retained; nil if they were unpublished
}

const maxStaleReads = 4096

type threadKey struct{ uid, threadID uint32 }

// getStaleRead returns the open that op repeats, or nil.
func (fs *FileSystem) getStaleRead(op *operation) *staleRead {
	if first, exists := fs.staleReads.Peek(threadKey{op.UID, op.ThreadID}); exists && op.start < first.expiry {
		return first
	}
	return nil
}

// addStaleRead expects the thread of op to repeat an open within retryGrace.
func (fs *FileSystem) addStaleRead(op *operation, added *staleRead) {
	fs.endStaleRead(op)
	added.expiry = fs.now() + retryGrace
	fs.staleReads.Add(threadKey{op.UID, op.ThreadID}, added)
	if added.draft != nil && !fs.isExpiringStaleReads {
		fs.isExpiringStaleReads = true
		fs.spawn(fs.expireStaleReads)
	}
}

// endStaleRead follows the second attempt of an open, or a miss, which ends it.
func (fs *FileSystem) endStaleRead(op *operation) {
	fs.staleReads.Remove(threadKey{op.UID, op.ThreadID})
}

// expireStaleReads releases the drafts of the second attempts that the kernel has refused.
func (fs *FileSystem) expireStaleReads() {
	for !fs.isClosed && fs.staleReads.Len() > 0 {
		if _, oldest, _ := fs.staleReads.GetOldest(); oldest.expiry > fs.now() {
			fs.sleep(oldest.expiry - fs.now())
		} else {
			fs.staleReads.RemoveOldest()
		}
	}
	fs.isExpiringStaleReads = false
}

func (fs *FileSystem) releaseStaleRead(_ threadKey, removed *staleRead) {
	if removed.draft != nil {
		fs.config.Content.Release(removed.draft)
	}
}

// noteRepeatedLookup records the result of a lookup by the thread that repeats first, which may be nil.
func (fs *FileSystem) noteRepeatedLookup(op *operation, first *staleRead, found *node) {
	if first == nil || first.key != found.key || first.foundNode == found.id {
		return
	}
	second := &staleRead{key: first.key, node: first.node, foundNode: found.id, contentID: getContentID(found.inode)}
	if draft := fs.getView(found.key).draft; draft != nil && found.link == linkCurrent && !found.hasUnpublishedChanges() {
		second.draft = draft
		fs.config.Content.Retain(draft)
	}
	fs.addStaleRead(op, second)
}

// checkReadOpen returns ErrStale unless a read-only open may have the node. The caller must then open a handle.
func (fs *FileSystem) checkReadOpen(op *operation, opened *node) error {
	first := fs.getStaleRead(op)
	isRepeated := first != nil && (first.node == opened.id || first.foundNode == opened.id) // a descriptor needs no lookup
	isOutdated := fs.isOutdated(opened)
	if isRepeated && isOutdated && opened.file == nil && first.draft != nil && first.foundNode == opened.id && first.contentID == getContentID(opened.inode) {
		opened.file = fs.config.Content.Open(first.draft)
	}
	isSuperseded := opened.link == linkSuperseded || fs.isOrphanOfLinkedFile(opened)
	isUsable := !isOutdated || opened.file != nil && (isRepeated || !isSuperseded) ||
		isRepeated && opened.link != linkCurrent && opened.inode == opened.committedInode
	fs.endStaleRead(op)
	if isUsable && (isRepeated || fs.hasCheckedNode(op, opened, fs.findOwnRetry(op, namespace.Key{}) != nil)) {
		return nil
	}
	if !op.IsRemote { // Samba repeats its open as often as necessary
		fs.addStaleRead(op, &staleRead{key: opened.key, node: opened.id})
	}
	return filesystem.ErrStale
}

// isOrphanOfLinkedFile reports whether a node has lost a name that its file still has, so without a call that the kernel has seen.
func (fs *FileSystem) isOrphanOfLinkedFile(candidate *node) bool {
	return candidate.link == linkOrphaned && fs.getLiveInode(candidate.key).GetFileId() == candidate.inode.GetFileId()
}
