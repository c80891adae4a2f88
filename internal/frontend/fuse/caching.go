package fuse

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/device"
)

// cacheTracker tells the breaker what requests show of the caches of SMB clients.
type cacheTracker struct {
	fileSystem filesystem.FileSystem
	connection *device.Connection
	clients    clientTable
	ranges     *rangeLockManager
	breaker    *clientcache.Breaker // nil if the mount is not exported
}

// trackCaching registers a handle that Samba has opened for a client, and returns nil for any other.
func (t *cacheTracker) trackCaching(origin request, node filesystem.NodeID, handle filesystem.HandleID, isWritable bool) *clientcache.File {
	if !origin.isSamba || origin.caller.UID == 0 {
		return nil
	}
	attributes, _ := t.fileSystem.GetAttributes(node) // with a wrong inode number, the client may cache nothing
	return t.breaker.AddFile(clientcache.Open{
		Client: origin.caller.Client, ThreadID: origin.threadID, Handle: handle, Node: node, Size: attributes.Size,
		ModifyTime: t.breaker.GetReportedModifyTime(attributes), IsWritable: isWritable,
		Inode: filesystem.ComputeInodeNumber(attributes.Inode.GetFileId(), attributes.Generation), IsLocked: t.ranges.hasRangeLock(attributes),
		HasStreams: slices.ContainsFunc(attributes.Inode.GetXattrs(), func(xattr *api.Xattr) bool { return namespace.IsStreamName(xattr.GetName()) }),
	})
}

// trackSizeReport passes the client and the regular file of a request from Samba to update.
func (t *cacheTracker) trackSizeReport(origin request, update func(filesystem.ClientID, filesystem.Attributes)) {
	if !origin.isSamba {
		return
	}
	if file, err := t.fileSystem.GetAttributes(origin.node); err == nil && file.Inode.GetKind() == api.Kind_KIND_FILE {
		update(t.clients.identifyThread(origin.threadID), file)
	}
}

// checkCaches returns the error of an open that its client could answer from an outdated cache. A local write-open
// waits instead, or a client would later write an outdated page over its changes.
func (t *cacheTracker) checkCaches(origin request, cached *clientcache.File, isWritable bool) error {
	if isWritable && !origin.isSamba {
		return t.breaker.EndWriteCaching(origin.node, origin.caller.IsInterrupted)
	}
	err := cached.CheckOpen()
	if err != nil {
		t.connection.InvalidateAttributes(uint64(origin.node)) // the inode number may have changed
	}
	return err
}

// recordClose is called while origin is blocked in close(2).
func (t *cacheTracker) recordClose(origin request, file *openFile) {
	if file.cached.NeedsFlush() && file.samba.IsOwnedBy(origin.threadID) {
		t.trackSizeReport(origin, t.breaker.DiscardSizeReport)
		file.cached.RecordClose(func() bool { return file.samba.IsCloseRequested(origin.threadID, origin.caller.UID) })
	}
}

// prepareRepeatedOpen follows a write-open. If Samba repeats it, its client may get a longer version than it has looked up.
// Linux 6.12 would then read zeros beyond the former size, unless the inode number differs too.
func (t *cacheTracker) prepareRepeatedOpen(origin request, err error) {
	isRepeated := origin.isSamba && (errors.Is(err, filesystem.ErrStale) || errors.Is(err, filesystem.ErrPending))
	if isRepeated && t.breaker.RenumberForClient(origin.caller.Client, origin.node) {
		t.connection.InvalidateAttributes(uint64(origin.node))
	}
}

// trackDOSRead precedes the reply to Samba's read of the DOS attributes of file. Its other threads make those of a listing.
func (t *cacheTracker) trackDOSRead(origin request, file filesystem.Attributes) {
	switch client := t.clients.identifyThread(origin.threadID); {
	case file.Inode.GetKind() == api.Kind_KIND_FILE:
		t.breaker.RecordSizeReport(client, file)
	case namespace.IsDirectory(file.Inode) && t.clients.getProcessID(origin.threadID) == origin.threadID:
		t.breaker.RecordDirectoryReply(client, origin.threadID, filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation))
	}
}
