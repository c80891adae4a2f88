package manage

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
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/names"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/shares"
)

const limitsTimeout = 10 * time.Second

// History implements filesystem.Past.
type History struct {
	config         *host.Config
	catalog        *catalog.Catalog
	log            *oplog.Log
	monitor        *monitor.Monitor
	nodes          *nodes.Table
	hub            *hubsession.Sessions
	tree           *tree.Tree
	runner         *runner.Runner
	nameOperations *names.Operations
	shares         *shares.Table
}

// NewHistory returns a History with its collaborators.
func NewHistory(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions,
	tree *tree.Tree, runner *runner.Runner, nameOperations *names.Operations, shares *shares.Table,
) *History {
	return &History{
		config: config, catalog: catalog, log: log, monitor: monitor, nodes: nodes, hub: hub, tree: tree, runner: runner,
		nameOperations: nameOperations, shares: shares,
	}
}

// ReadLimits implements filesystem.Past.
func (h *History) ReadLimits(versions []*api.VersionRef) ([]*api.VersionLimits, error) {
	limits, err := h.fetchCommittedLimits(versions, limitsTimeout)
	h.monitor.Lock()
	defer h.monitor.Unlock()
	for _, versionLimits := range limits {
		h.addUncommittedLimits(versionLimits)
	}
	return limits, err
}

// fetchCommittedLimits is called without the mutex.
func (h *History) fetchCommittedLimits(versions []*api.VersionRef, timeout time.Duration) ([]*api.VersionLimits, error) {
	inspection := &api.InspectRequest{Body: &api.InspectRequest_LimitVersions{LimitVersions: &api.VersionRefList{Versions: versions}}}
	response, err := control.Call(h.config.Hub, &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: inspection}}, timeout)
	if err != nil {
		return nil, fmt.Errorf("read the permissions of an earlier version: %w: %w", filesystem.ErrUnavailable, err)
	}
	limits := response.GetInspect().GetLimits()
	if len(limits) == 0 || len(limits) > len(versions) {
		return nil, fmt.Errorf("the hub returned the limits of %d versions, expected 1 to %d", len(limits), len(versions))
	}
	return limits, nil
}

// addUncommittedLimits follows the present names in limits through the operation log, and then applies the office's exclusions.
func (h *History) addUncommittedLimits(limits *api.VersionLimits) {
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
		queue := h.log.GetQueue(keys[index])
		for position, record := range queue {
			inode := record.Mutation.GetInode()
			isLastOfFile := position+1 == len(queue) || queue[position+1].Mutation.GetInode().GetFileId() != inode.GetFileId()
			if inode != nil && isLastOfFile && record.Mutation.GetMode() != api.Mutation_RECOVERY {
				addLimit(limits, inode)
			}
			for _, destination := range h.listDestinations(record) {
				addKey(destination)
				h.addAncestorLimits(limits, destination.DirectoryID)
			}
		}
	}
	h.shares.LimitVersion(limits)
}

// addAncestorLimits adds a directory that this office has used, and its ancestors.
func (h *History) addAncestorLimits(limits *api.VersionLimits, directoryID string) {
	directory := h.nodes.GetDirectoryByID(directoryID)
	for depth := 0; directory != nil && depth < nodes.MaxPathDepth; directory, depth = directory.Parent(), depth+1 {
		addLimit(limits, h.tree.GetCurrentInode(directory))
	}
}

func addLimit(limits *api.VersionLimits, inode *api.Inode) {
	if namespace.IsDirectory(inode) {
		limits.Directories = access.AppendDirectoryLimit(limits.Directories, inode)
	} else {
		limits.Files = access.AppendLimit(limits.Files, inode)
	}
}

// listDestinations returns the names to which record has renamed files, other than backups that a save has replaced.
func (h *History) listDestinations(record *oplog.Record) (destinations []namespace.Key) {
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
func (h *History) ListPath(id filesystem.NodeID) (path []*api.Inode) {
	h.monitor.Lock()
	defer h.monitor.Unlock()
	for _, directory := range slices.Backward(h.nodes.Find(id).ListAncestors()) {
		path = append(path, directory.Inode())
	}
	return path
}

// IsExcluded implements filesystem.History.
func (h *History) IsExcluded(directoryID string) bool {
	h.monitor.Lock()
	defer h.monitor.Unlock()
	isExcluded, isKnown := h.shares.FindVerdict(directoryID)
	return isExcluded && isKnown
}

// FindAppliedCopy implements filesystem.Past.
func (h *History) FindAppliedCopy(id filesystem.NodeID) *api.Entry {
	h.monitor.Lock()
	defer h.monitor.Unlock()
	if found, err := h.nodes.GetNode(id); err == nil && found.Link() == nodes.LinkCurrent {
		if entry := h.tree.GetView(found.Key()).Entry; entry.GetHidden() {
			return entry
		}
	}
	return nil
}

// RestoreDirectory implements filesystem.Past.
func (h *History) RestoreDirectory(caller filesystem.Caller, parent filesystem.NodeID, inode *api.Inode) (filesystem.Attributes, error) {
	return h.nameOperations.MakeName(caller, parent, inode.GetName(), func(op *call.Operation, name *call.Name, mutation *api.Mutation) {
		h.nameOperations.FillNewDirectory(op, name, mutation, inode.GetMode())
		mutation.Inode.Xattrs = proto.CloneOf(inode).GetXattrs()
		access.CopyPermissions(mutation.Inode, inode)
	})
}
