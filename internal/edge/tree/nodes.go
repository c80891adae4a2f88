package tree

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// HasLostName reports whether the office knows that a directory's name leads elsewhere.
func (t *Tree) HasLostName(directory *nodes.Node) bool {
	current := t.GetView(directory.Key())
	return current.Entry != nil && current.Inode.GetFileId() != directory.Inode().GetFileId()
}

// AdoptSplitFileID keeps a node linked whose file has got a new ID from the hub; see namespace.DeriveSplitFileID.
func (t *Tree) AdoptSplitFileID(linked *nodes.Node) {
	id := t.GetView(linked.Key()).Inode.GetFileId()
	if id != linked.Inode().GetFileId() && id == namespace.DeriveSplitFileID(linked.Inode().GetFileId(), linked.Key()) &&
		!workingcopy.Get(linked).HasUnpublishedChanges() && !workingcopy.Get(linked).IsSaving() {
		linked.SetFileID(id)
	}
}

// LinkNode makes key in directory lead to a node, with the inode number that clients expect there.
func (t *Tree) LinkNode(linked *nodes.Node, directory *nodes.Node, key namespace.Key) {
	t.nodes.PutLink(linked, directory, key)
	t.applyInodeClaims(linked)
}

// RefreshNode takes the attributes of the node's name, or unlinks the node if the name has other content now.
// A node whose name the catalog has forgotten stays as it is.
func (t *Tree) RefreshNode(refreshed *nodes.Node) {
	if refreshed.Link() != nodes.LinkCurrent || workingcopy.Get(refreshed).HasUnpublishedChanges() || workingcopy.Get(refreshed).IsSaving() {
		return
	}
	current := t.GetView(refreshed.Key())
	switch {
	case current.Inode.GetFileId() == refreshed.Inode().GetFileId() && current.Inode.GetContentId() == refreshed.Inode().GetContentId():
		t.nodes.RefreshAttributes(refreshed, current)
	case len(opens.ListWriters(refreshed)) > 0:
		t.OrphanNode(refreshed)
	case current.Inode.GetFileId() == refreshed.Inode().GetFileId() && refreshed.IsFollowed():
		t.nodes.FollowVersion(refreshed, current)
	case current.Entry != nil || current.IsUncommitted:
		t.nodes.UnlinkNode(refreshed, nodes.LinkSuperseded)
	}
}

// OrphanNode sends the later saves through a node's handles to a conflict copy.
func (t *Tree) OrphanNode(orphan *nodes.Node) {
	t.nodes.UnlinkNode(orphan, nodes.LinkOrphaned)
	workingcopy.Get(orphan).SetOrphanSessionID(t.monitor.GenerateID())
}

// GetLinkedNode returns the node that key leads to, creating it if necessary, or nil if the name does not exist.
func (t *Tree) GetLinkedNode(directory *nodes.Node, key namespace.Key) *nodes.Node {
	if linked := t.nodes.GetLinked(key); linked != nil {
		if t.RefreshNode(linked); linked.Link() == nodes.LinkCurrent {
			linked.SetParent(directory)
			return linked
		}
	}
	current := t.GetView(key)
	if current.Inode == nil {
		return nil
	}
	var linked *nodes.Node
	if namespace.IsDirectory(current.Inode) {
		// The kernel has marked the node of a removed directory as dead, and cannot put one beneath itself.
		linked = t.nodes.GetDirectoryByID(current.Inode.GetFileId())
		if linked != nil && (linked.Link() == nodes.LinkRemoved || slices.Contains(directory.ListAncestors(), linked)) {
			t.nodes.UnlinkNode(linked, max(linked.Link(), nodes.LinkSuperseded))
			linked = nil
		}
	}
	if linked == nil {
		linked = t.nodes.NewNode(current.Inode)
	}
	t.nodes.RefreshAttributes(linked, current)
	t.LinkNode(linked, directory, key)
	return linked
}

// GetCurrentInode includes a change from another office that no lookup has brought into the node yet.
func (t *Tree) GetCurrentInode(directory *nodes.Node) *api.Inode {
	if current := t.GetView(directory.Key()).Inode; current.GetFileId() == directory.Inode().GetFileId() {
		return current
	}
	return directory.Inode()
}

// ListAncestorInodes returns the present inodes of directory and of those above it.
func (t *Tree) ListAncestorInodes(directory *nodes.Node) (inodes []*api.Inode) {
	for _, ancestor := range directory.ListAncestors() {
		inodes = append(inodes, t.GetCurrentInode(ancestor))
	}
	return inodes
}

// IsOutdated reports whether the node's name no longer leads to it, or the catalog has forgotten the name of a closed file.
func (t *Tree) IsOutdated(target *nodes.Node) bool {
	t.RefreshNode(target)
	return target.Link() != nodes.LinkCurrent || target.File() == nil && t.GetView(target.Key()).Inode == nil
}

// IsOrphanOfLinkedFile reports whether a node has lost a name that its file still has, so without a call that the kernel has seen.
func (t *Tree) IsOrphanOfLinkedFile(candidate *nodes.Node) bool {
	return candidate.Link() == nodes.LinkOrphaned && t.GetLiveInode(candidate.Key()).GetFileId() == candidate.Inode().GetFileId()
}
