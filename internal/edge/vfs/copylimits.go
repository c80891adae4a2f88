package vfs

// A conflict copy has the contents of another file, whose present permissions the hub evaluates at each open.

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	// copyLimitsTimeout bounds the delay of an open at the start of an outage.
	copyLimitsTimeout       = 3 * time.Second
	copyLimitsRetryInterval = 100 * time.Millisecond
)

// ReadCopyLimits implements filesystem.Past.
func (fs *FileSystem) ReadCopyLimits(uid uint32, id filesystem.NodeID) (limits *api.VersionLimits, err error) {
	err = fs.run(filesystem.Caller{UID: uid}, func(*operation) (err error) {
		// The author has the contents anyway, and ReadLimits has the limits of an earlier version.
		if file := fs.nodes[id]; file != nil && file.inode.GetKind() == api.Kind_KIND_FILE && file.inode.GetAuthor().GetUid() != uid && file.link != linkHistoric {
			limits, err = fs.readOriginalLimits(file)
		}
		return err
	})
	return limits, err
}

// readOriginalLimits returns nil unless file is a visible conflict copy, or was one until its deletion. It may release the mutex.
func (fs *FileSystem) readOriginalLimits(file *node) (*api.VersionLimits, error) {
	key, head := file.key, fs.catalog.Get(file.key)
	versionNumber, isCopy := head.GetVersionNumber(), head.GetConflictId() != "" || head.GetIsEditedCopy()
	isEarlierVersion := file.link == linkRemoved && head.GetInode().GetFileId() != file.inode.GetFileId() // a descriptor can still open it
	if isEarlierVersion {
		versionNumber, isCopy = file.versionNumber, fs.hasConflictPath(key)
	}
	// Format version 5 has not set Entry.is_edited_copy.
	if versionNumber == 0 || !isCopy && !fs.hasConflictPath(key) || !isEarlierVersion && (head.GetHidden() || head.GetInode() == nil) {
		return nil, nil
	}
	committed := fs.fetchCopyLimits(&api.VersionRef{Key: key.Encode(), VersionNumber: versionNumber})
	if committed == nil && isCopy {
		return nil, fmt.Errorf("read the permissions of the original of the conflict copy %q: %w", key.Name, filesystem.ErrUnavailable)
	} else if committed == nil {
		return nil, nil
	}
	limits := committed
	if !isEarlierVersion {
		limits = &api.VersionLimits{Files: committed.GetOriginalFiles(), Directories: committed.GetOriginalDirectories(), PresentKeys: committed.GetPresentKeys()}
	}
	fs.addUncommittedLimits(limits)
	// The kernel checks the copy's own permissions, and also knows the capabilities of the caller.
	limits.Files = slices.DeleteFunc(limits.Files, func(limit *api.Inode) bool { return access.AdmitsOnlyReadersOf(file.inode, limit, access.RootUID) })
	return limits, nil
}

// hasConflictPath reports whether key, or a directory above it, has the name of a conflict copy.
func (fs *FileSystem) hasConflictPath(key namespace.Key) bool {
	for directory, depth := fs.directoryNodes[key.DirectoryID], 0; directory != nil && depth < maxPathDepth; directory, depth = directory.parent, depth+1 {
		if namespace.IsConflictName(directory.key.Name) {
			return true
		}
	}
	return namespace.IsConflictName(key.Name)
}

// fetchCopyLimits returns nil if the hub does not answer. It releases the mutex.
func (fs *FileSystem) fetchCopyLimits(version *api.VersionRef) *api.VersionLimits {
	// A request fails at once while the connection moves to another hub node.
	shard := fs.getShard(version.GetKey().GetDirectoryId())
	for deadline := fs.now() + copyLimitsTimeout; !fs.isClosed && fs.now() < deadline && fs.isConnected(shard); fs.sleep(copyLimitsRetryInterval) {
		timeout := deadline - fs.now()
		var response []*api.VersionLimits
		if fs.runUnlocked(func() (err error) {
			response, err = fs.fetchCommittedLimits([]*api.VersionRef{version}, timeout)
			return err
		}) == nil {
			return response[0]
		}
	}
	return nil
}
