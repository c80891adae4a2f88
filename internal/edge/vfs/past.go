package vfs

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

const limitsTimeout = 10 * time.Second

// ReadLimits implements filesystem.Past.
func (fs *FileSystem) ReadLimits(versions []*api.VersionRef) ([]*api.VersionLimits, error) {
	limits, err := fs.fetchCommittedLimits(versions, limitsTimeout)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, versionLimits := range limits {
		fs.addUncommittedLimits(versionLimits)
	}
	return limits, err
}

// fetchCommittedLimits is called without the mutex.
func (fs *FileSystem) fetchCommittedLimits(versions []*api.VersionRef, timeout time.Duration) ([]*api.VersionLimits, error) {
	inspection := &api.InspectRequest{Body: &api.InspectRequest_LimitVersions{LimitVersions: &api.VersionRefList{Versions: versions}}}
	response, err := control.Call(fs.config.Hub, &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: inspection}}, timeout)
	if err != nil {
		return nil, fmt.Errorf("read the permissions of an earlier version: %w: %w", filesystem.ErrUnavailable, err)
	}
	limits := response.GetInspect().GetLimits()
	if len(limits) == 0 || len(limits) > len(versions) {
		return nil, fmt.Errorf("the hub returned the limits of %d versions, expected 1 to %d", len(limits), len(versions))
	}
	return limits, nil
}

// addUncommittedLimits follows the present names in limits through the operation log.
func (fs *FileSystem) addUncommittedLimits(limits *api.VersionLimits) {
	var keys []namespace.Key
	addKey := func(key namespace.Key) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, key := range limits.GetPresentKeys() {
		addKey(namespace.DecodeKey(key))
	}
	for index := 0; index < len(keys); index++ {
		queue := fs.log.GetQueue(keys[index])
		for position, record := range queue {
			inode := record.Mutation.GetInode()
			isLastOfFile := position+1 == len(queue) || queue[position+1].Mutation.GetInode().GetFileId() != inode.GetFileId()
			if inode != nil && isLastOfFile && record.Mutation.GetMode() != api.Mutation_RECOVERY {
				addLimit(limits, inode)
			}
			for _, destination := range fs.listDestinations(record) {
				addKey(destination)
				fs.addAncestorLimits(limits, destination.DirectoryID)
			}
		}
	}
}

// addAncestorLimits adds a directory that this office has used, and its ancestors.
func (fs *FileSystem) addAncestorLimits(limits *api.VersionLimits, directoryID string) {
	directory := fs.directoryNodes[directoryID]
	for depth := 0; directory != nil && depth < maxPathDepth; directory, depth = directory.parent, depth+1 {
		addLimit(limits, fs.getCurrentInode(directory))
	}
}

func addLimit(limits *api.VersionLimits, inode *api.Inode) {
	if isDirectory(inode) {
		limits.Directories = access.AppendDirectoryLimit(limits.Directories, inode)
	} else {
		limits.Files = access.AppendLimit(limits.Files, inode)
	}
}

// listDestinations returns the names to which record has renamed files, other than backups that a save has replaced.
func (fs *FileSystem) listDestinations(record *oplog.Record) (destinations []namespace.Key) {
	for _, move := range record.Mutation.GetMoves() {
		if move.GetIsArrival() || move.GetIsBackup() && !record.IsDeletion() {
			continue
		}
		for _, other := range record.Group().Records {
			if slices.ContainsFunc(other.Mutation.GetMoves(), func(half *api.Move) bool { return half.GetIsArrival() && half.GetId() == move.GetId() }) {
				destinations = append(destinations, other.Key())
			}
		}
	}
	return destinations
}

// ListPath implements filesystem.Past.
func (fs *FileSystem) ListPath(id filesystem.NodeID) (path []*api.Inode) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, directory := range slices.Backward(fs.nodes[id].listAncestors()) {
		path = append(path, directory.inode)
	}
	return path
}

// FindAppliedCopy implements filesystem.Past.
func (fs *FileSystem) FindAppliedCopy(id filesystem.NodeID) *api.Entry {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if found, err := fs.getNode(id); err == nil && found.link == linkCurrent {
		if entry := fs.getView(found.key).entry; entry.GetHidden() {
			return entry
		}
	}
	return nil
}

// RestoreDirectory implements filesystem.Past.
func (fs *FileSystem) RestoreDirectory(caller filesystem.Caller, parent filesystem.NodeID, inode *api.Inode) (filesystem.Attributes, error) {
	return fs.makeName(caller, parent, inode.GetName(), func(op *operation, name *lockedName, mutation *api.Mutation) {
		fs.fillNewDirectory(op, name, mutation, inode.GetMode())
		mutation.Inode.Xattrs = proto.CloneOf(inode).GetXattrs()
		access.CopyPermissions(mutation.Inode, inode)
	})
}
