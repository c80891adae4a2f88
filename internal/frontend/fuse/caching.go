package fuse

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/clientcache"
)

// trackCaching registers a handle that Samba has opened for a client, and returns nil for any other.
func (a *adapter) trackCaching(origin request, node filesystem.NodeID, handle filesystem.HandleID, isWritable bool) *clientcache.File {
	if !origin.isSamba || origin.caller.UID == 0 {
		return nil
	}
	attributes, _ := a.fileSystem.GetAttributes(node) // with a wrong inode number, the client may cache nothing
	return a.breaker.AddFile(clientcache.Open{
		Client: origin.caller.Client, ThreadID: origin.threadID, Handle: handle, Node: node, Size: attributes.Size,
		ModifyTime: a.breaker.GetReportedModifyTime(attributes), IsWritable: isWritable,
		Inode: filesystem.ComputeInodeNumber(attributes.Inode.GetFileId(), attributes.Generation), IsLocked: a.hasRangeLock(attributes),
		HasStreams: slices.ContainsFunc(attributes.Inode.GetXattrs(), func(xattr *api.Xattr) bool { return namespace.IsStreamName(xattr.GetName()) }),
	})
}

// trackSizeReport passes the client and the regular file of a request from Samba to update.
func (a *adapter) trackSizeReport(origin request, update func(filesystem.ClientID, filesystem.Attributes)) {
	if !origin.isSamba {
		return
	}
	if file, err := a.fileSystem.GetAttributes(origin.node); err == nil && file.Inode.GetKind() == api.Kind_KIND_FILE {
		update(a.clients.identifyThread(origin.threadID), file)
	}
}

// checkCaches returns the error of an open that its client could answer from an outdated cache. A local write-open
// waits instead, or a client would later write an outdated page over its changes.
func (a *adapter) checkCaches(origin request, cached *clientcache.File, isWritable bool) error {
	if isWritable && !origin.isSamba {
		return a.breaker.EndWriteCaching(origin.node, origin.caller.IsInterrupted)
	}
	err := cached.CheckOpen()
	if err != nil {
		a.connection.InvalidateAttributes(uint64(origin.node)) // the inode number may have changed
	}
	return err
}

// recordClose is called while origin is blocked in close(2).
func (a *adapter) recordClose(origin request, file *openFile) {
	if file.cached.NeedsFlush() && file.samba.IsOwnedBy(origin.threadID) {
		a.trackSizeReport(origin, a.breaker.DiscardSizeReport)
		file.cached.RecordClose(func() bool { return file.samba.IsCloseRequested(origin.threadID, origin.caller.UID) })
	}
}

// prepareRepeatedOpen follows a write-open. If Samba repeats it, its client may get a longer version than it has looked up.
// Linux 6.12 would then read zeros beyond the former size, unless the inode number differs too.
func (a *adapter) prepareRepeatedOpen(origin request, err error) {
	isRepeated := origin.isSamba && (errors.Is(err, filesystem.ErrStale) || errors.Is(err, filesystem.ErrPending))
	if isRepeated && a.breaker.RenumberForClient(origin.caller.Client, origin.node) {
		a.connection.InvalidateAttributes(uint64(origin.node))
	}
}
