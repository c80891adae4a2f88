package notifier

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// InvalidateLocalChange precedes and follows a call that may change a name.
func (n *Notifier) InvalidateLocalChange(op *call.Operation, key namespace.Key) {
	n.watchLocalChange(op, key)
	if n.nodes.ClientCaches() != nil && op.User != nil && !op.IsRemote && n.nodes.GetLinked(key) != nil {
		n.nodes.InvalidateNode(n.nodes.GetLinked(key))
	}
}

// InvalidateRemoteChanges follows the update of the catalog with watch.
func (n *Notifier) InvalidateRemoteChanges(watch *api.WatchResponse) {
	if n.nodes.ClientCaches() == nil {
		return
	}
	if watch.GetResetCatalog() {
		n.nodes.InvalidateNode(n.nodes.Root())
	}
	for _, entry := range watch.GetEntries() {
		linked := n.nodes.GetLinked(namespace.DecodeKey(entry.GetKey()))
		if linked == nil || n.nodes.IsOwnChange(entry) {
			continue
		}
		if namespace.IsDirectory(linked.Inode()) && n.tree.HasLostName(linked) ||
			linked.HandleCount() > 0 && n.tree.GetView(linked.Key()).VersionID != linked.VersionID() {
			n.nodes.InvalidateNode(linked)
		}
	}
}
