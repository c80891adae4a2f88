package tree

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// FindDocumentRootOfPath returns the name of the nearest document directory above a folded path that has just been resolved, or nil.
func (t *Tree) FindDocumentRootOfPath(path string) (root *api.Key) {
	directoryID, names := namespace.RootID, strings.Split(path, "/")
	for _, name := range names[:len(names)-1] {
		key := namespace.Key{DirectoryID: directoryID, Name: name}
		if directoryID = t.GetLiveInode(key).GetFileId(); namespace.IsDocumentDirectory(name) {
			root = key.Encode()
		}
	}
	return root
}

// FindDirectoryID returns the ID of the directory at prefix, or "" if the office knows none.
func (t *Tree) FindDirectoryID(prefix string) string {
	directoryID := namespace.RootID
	for name := range strings.SplitSeq(strings.TrimSuffix(prefix, "/"), "/") {
		inode := t.GetLiveInode(namespace.NewKey(directoryID, name))
		if !namespace.IsDirectory(inode) {
			return ""
		}
		directoryID = inode.GetFileId()
	}
	return directoryID
}

// IsUncommittedVersion reports whether a record of key has versionID. The feed can bring a version
// before its commit's response does.
func (t *Tree) IsUncommittedVersion(key namespace.Key, versionID string) bool {
	return slices.ContainsFunc(t.log.GetQueue(key), func(record *oplog.Record) bool {
		return record.Group().OperationID != "" && record.Mutation.GetVersionId() == versionID
	})
}

// IsInsideUnsentDirectory reports whether key is a new name in a directory that no other office can know of yet.
func (t *Tree) IsInsideUnsentDirectory(key namespace.Key) bool {
	parent := t.log.GetNewDirectory(key.DirectoryID)
	return parent != nil && parent.Group().OperationID == "" && t.IsProvisional(key)
}

// IsProvisional reports whether key has never existed at the hub as far as this office knows, or not since an unsent removal.
func (t *Tree) IsProvisional(key namespace.Key) bool {
	entry, queue := t.catalog.Get(key), t.log.GetQueue(key)
	index := t.findUnsentRemoval(key)
	return entry != nil && (entry.GetInode() == nil || index >= 0) && !slices.ContainsFunc(queue[index+1:], func(record *oplog.Record) bool {
		return record.Mutation.GetFence() != 0 || record.Mutation.GetMode() != api.Mutation_NORMAL || record.Group().OperationID != ""
	})
}

// HasUnsentRemoval reports whether the log removes the directory that was made at key, and the hub has not been told of that.
func (t *Tree) HasUnsentRemoval(key namespace.Key) bool { return t.findUnsentRemoval(key) >= 0 }

// findUnsentRemoval returns the index of the last such removal in the queue of key, or -1.
func (t *Tree) findUnsentRemoval(key namespace.Key) int {
	for index, record := range slices.Backward(t.log.GetQueue(key)) {
		if id := record.RemovedDirectoryID; id != "" && record.Group().OperationID == "" && (t.IsDirectoryMadeAt(key) || t.log.GetNewDirectory(id) != nil) {
			return index
		}
	}
	return -1
}

// IsDirectoryMadeAt reports whether the hub has a directory at key that was made there, and not moved there.
func (t *Tree) IsDirectoryMadeAt(key namespace.Key) bool {
	entry := t.catalog.Get(key)
	return namespace.IsDerivedDirectory(key, entry.GetInode(), entry.GetDirectoryGeneration())
}

// GetNextDirectoryGeneration returns the generation of a directory that is made at key now.
func (t *Tree) GetNextDirectoryGeneration(key namespace.Key) uint64 {
	generation := t.catalog.Get(key).GetDirectoryGeneration()
	if index := t.findUnsentRemoval(key); index >= 0 {
		if creation := t.log.GetNewDirectory(t.log.GetQueue(key)[index].RemovedDirectoryID); creation != nil {
			generation = creation.Mutation.GetDirectoryGeneration()
		}
		generation++
	}
	return generation
}

// FindCommittedHeadID returns the version that the next commit of key must build on, or nil if the catalog lacks key.
func (t *Tree) FindCommittedHeadID(key namespace.Key) *string {
	entry := t.catalog.Get(key)
	if entry == nil {
		return nil
	}
	if t.IsUncommittedVersion(key, entry.GetVersionId()) {
		return new(t.log.GetQueue(key)[0].Mutation.GetBaseVersionId())
	}
	return new(entry.GetVersionId())
}

// ReliesOnRestriction reports whether a move from the directory source to destination would admit more users
// without the uncommitted restrictions that only destination is beneath.
func (t *Tree) ReliesOnRestriction(source, destination *nodes.Node) bool {
	ancestors, sourceIDs := t.ListAncestorInodes(destination), source.ListAncestorIDs()
	certain := slices.DeleteFunc(slices.Clone(ancestors), func(ancestor *api.Inode) bool {
		return t.log.HasRestriction(ancestor.GetFileId()) && !slices.Contains(sourceIDs, ancestor.GetFileId())
	})
	return len(certain) < len(ancestors) && access.WidensSearch(t.ListAncestorInodes(source), certain)
}

// CheckRename returns the error of rename(2) for the kinds of files that source and destination hold.
func (t *Tree) CheckRename(source, destination *call.Name, noReplace bool) error {
	moved, replaced := t.GetLiveInode(source.Key), t.GetLiveInode(destination.Key)
	switch {
	case moved == nil:
		return filesystem.ErrNotFound
	case replaced == nil || source.Key == destination.Key:
		return nil
	case noReplace:
		return filesystem.ErrExists
	case namespace.IsDirectory(replaced) && !namespace.IsDirectory(moved):
		return filesystem.ErrIsDirectory
	case !namespace.IsDirectory(replaced) && namespace.IsDirectory(moved):
		return filesystem.ErrNotDirectory
	}
	return nil
}

// MayExist reports whether the catalog has a file under key, or the announcement of one.
func (t *Tree) MayExist(key namespace.Key) bool {
	entry := t.catalog.Get(key)
	return entry.GetInode() != nil || entry.GetAnnounced()
}

// IsOnlyLocal reports whether key is a directory that the hub has not been told of, and cannot be now.
func (t *Tree) IsOnlyLocal(key namespace.Key) bool {
	creation := t.log.GetNewDirectory(t.GetView(key).Inode.GetFileId())
	return creation != nil && creation.Group().OperationID == "" &&
		!t.hub.GetShard(key.DirectoryID).IsConnected() && (!namespace.IsDirectory(t.catalog.Get(key).GetInode()) || t.HasUnsentRemoval(key))
}
