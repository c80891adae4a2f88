package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/provenance"
)

// This file tells an adapter when its remote clients must stop caching a file.

var _ filesystem.CacheControl = (*FileSystem)(nil)

// SetClientCaches implements filesystem.CacheControl.
func (fs *FileSystem) SetClientCaches(caches filesystem.ClientCaches) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.notifications.clientCaches = caches
}

// IsOutdated implements filesystem.CacheControl.
func (fs *FileSystem) IsOutdated(id filesystem.HandleID) (isOutdated bool) {
	err := fs.runOnHandle(id, func(open *handle) error {
		open.isInvalidated = open.isInvalidated || open.node.link != linkHistoric && fs.detectForeignChange(open)
		isOutdated = open.isInvalidated
		return nil
	})
	return isOutdated || err != nil
}

// detectForeignChange reports whether a local program or another office may have changed a handle's file or path since the open.
func (fs *FileSystem) detectForeignChange(open *handle) bool {
	file := open.node
	if fs.refreshNode(file); slices.ContainsFunc(file.writers, func(writer *handle) bool { return !writer.isRemote }) {
		return true
	}
	return open.id <= fs.root.lastInvalidatedHandle || slices.ContainsFunc(file.listAncestors(), func(onPath *node) bool {
		return open.id <= onPath.lastInvalidatedHandle || onPath.link != linkCurrent || onPath != file && fs.hasLostName(onPath)
	})
}

// hasLostName reports whether the office knows that a directory's name leads elsewhere.
func (fs *FileSystem) hasLostName(directory *node) bool {
	current := fs.getView(directory.key)
	return current.entry != nil && current.inode.GetFileId() != directory.inode.GetFileId()
}

// GetFoldedPath implements filesystem.CacheControl.
func (fs *FileSystem) GetFoldedPath(id filesystem.HandleID) (path string) {
	_ = fs.runOnHandle(id, func(open *handle) error { // a closed handle has no path
		if file := open.node; file.link != linkHistoric {
			path = file.getFoldedPath()
		}
		return nil
	})
	return path
}

// MarkCached implements filesystem.CacheControl.
func (fs *FileSystem) MarkCached(id filesystem.HandleID) {
	_ = fs.runOnHandle(id, func(marked *handle) error { // a closed handle reads no more
		if marked.cachedReads != nil || marked.node.link == linkHistoric {
			return nil
		}
		reads := &provenance.Access{}
		for _, other := range fs.knowledge.clientHandles[marked.path] {
			if other.node == marked.node && other.cachedReads != nil {
				reads = other.cachedReads
			}
		}
		marked.cachedReads, marked.claim = reads, fs.addClaim(marked.node)
		return nil
	})
}

// invalidateNode ends caching for the handles that are now open on a file, or beneath a directory.
func (fs *FileSystem) invalidateNode(changed *node) {
	changed.lastInvalidatedHandle = filesystem.HandleID(fs.nextID)
	if isDirectory(changed.inode) {
		fs.notifications.clientCaches.Invalidate(filesystem.RootNode)
	} else if changed.handleCount > 0 {
		fs.notifications.clientCaches.Invalidate(changed.id)
	}
}

// invalidateLocalChange precedes and follows a call that may change a name.
func (fs *FileSystem) invalidateLocalChange(op *operation, key namespace.Key) {
	fs.watchLocalChange(op, key)
	if fs.notifications.clientCaches != nil && op.user != nil && !op.IsRemote && fs.linkedNodes[key] != nil {
		fs.invalidateNode(fs.linkedNodes[key])
	}
}

// invalidateRemoteChanges follows the update of the catalog with watch.
func (fs *FileSystem) invalidateRemoteChanges(watch *api.WatchResponse) {
	if fs.notifications.clientCaches == nil {
		return
	}
	if watch.GetResetCatalog() {
		fs.invalidateNode(fs.root)
	}
	for _, entry := range watch.GetEntries() {
		linked := fs.linkedNodes[namespace.DecodeKey(entry.GetKey())]
		if linked == nil || fs.isOwnChange(entry) {
			continue
		}
		if isDirectory(linked.inode) && fs.hasLostName(linked) || linked.handleCount > 0 && fs.getView(linked.key).versionID != linked.versionID {
			fs.invalidateNode(linked)
		}
	}
}

// waitForClientCaches blocks until no remote client caches what the office knows to be outdated.
func (fs *FileSystem) waitForClientCaches(timeout time.Duration) error {
	caches := fs.notifications.clientCaches
	if caches == nil {
		return nil
	}
	return fs.runUnlocked(func() error { return caches.WaitInvalidated(timeout) })
}
