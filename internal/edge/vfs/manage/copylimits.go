package manage

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

const (
	// copyLimitsTimeout bounds the delay of an open at the start of an outage.
	copyLimitsTimeout       = 3 * time.Second
	copyLimitsRetryInterval = 100 * time.Millisecond
)

// ReadCopyLimits implements filesystem.Past.
func (h *History) ReadCopyLimits(uid uint32, id filesystem.NodeID) (limits *api.VersionLimits, err error) {
	err = h.runner.Run(filesystem.Caller{UID: uid}, func(*call.Operation) (err error) {
		// The author has the contents anyway, and ReadLimits has the limits of an earlier version.
		if file := h.nodes.Find(id); file != nil && file.Inode().GetKind() == api.Kind_KIND_FILE && file.Inode().GetAuthor().GetUid() != uid &&
			file.Link() != nodes.LinkHistoric {
			limits, err = h.readOriginalLimits(file)
		}
		return err
	})
	return limits, err
}

// readOriginalLimits returns nil unless file is a visible conflict copy, or was one until its deletion. It may release the mutex.
func (h *History) readOriginalLimits(file *nodes.Node) (*api.VersionLimits, error) {
	key, head := file.Key(), h.catalog.Get(file.Key())
	versionNumber, isCopy := head.GetVersionNumber(), head.GetConflictId() != "" || head.GetIsEditedCopy()
	isEarlierVersion := file.Link() == nodes.LinkRemoved && head.GetInode().GetFileId() != file.Inode().GetFileId() // a descriptor can still open it
	if isEarlierVersion {
		versionNumber, isCopy = file.VersionNumber(), h.hasConflictPath(key)
	}
	// Format version 5 has not set Entry.is_edited_copy.
	if versionNumber == 0 || !isCopy && !h.hasConflictPath(key) || !isEarlierVersion && (head.GetHidden() || head.GetInode() == nil) {
		return nil, nil
	}
	committed := h.fetchCopyLimits(&api.VersionRef{Key: key.Encode(), VersionNumber: versionNumber})
	if committed == nil && isCopy {
		return nil, fmt.Errorf("read the permissions of the original of the conflict copy %q: %w", key.Name, filesystem.ErrUnavailable)
	} else if committed == nil {
		return nil, nil
	}
	limits := committed
	if !isEarlierVersion {
		limits = &api.VersionLimits{Files: committed.GetOriginalFiles(), Directories: committed.GetOriginalDirectories(), PresentKeys: committed.GetPresentKeys()}
	}
	h.addUncommittedLimits(limits)
	// The kernel checks the copy's own permissions, and also knows the capabilities of the caller.
	limits.Files = slices.DeleteFunc(limits.Files, func(limit *api.Inode) bool { return access.AdmitsOnlyReadersOf(file.Inode(), limit, access.RootUID) })
	return limits, nil
}

// hasConflictPath reports whether key, or a directory above it, has the name of a conflict copy.
func (h *History) hasConflictPath(key namespace.Key) bool {
	for directory, depth := h.nodes.GetDirectoryByID(key.DirectoryID), 0; directory != nil &&
		depth < nodes.MaxPathDepth; directory, depth = directory.Parent(), depth+1 {
		if namespace.IsConflictName(directory.Key().Name) {
			return true
		}
	}
	return namespace.IsConflictName(key.Name)
}

// fetchCopyLimits returns nil if the hub does not answer. It releases the mutex.
func (h *History) fetchCopyLimits(version *api.VersionRef) *api.VersionLimits {
	// A request fails at once while the connection moves to another hub node.
	shard := h.hub.GetShard(version.GetKey().GetDirectoryId())
	for deadline := h.monitor.Now() + copyLimitsTimeout; !h.monitor.IsClosed() && h.monitor.Now() < deadline &&
		shard.IsConnected(); h.monitor.Sleep(copyLimitsRetryInterval) {
		timeout := deadline - h.monitor.Now()
		var response []*api.VersionLimits
		if h.monitor.RunUnlocked(func() (err error) {
			response, err = h.fetchCommittedLimits([]*api.VersionRef{version}, timeout)
			return err
		}) == nil {
			return response[0]
		}
	}
	return nil
}
