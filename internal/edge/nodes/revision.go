package nodes

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// maxStreamRevisions bounds node.streamRevisions. A write through an older handle is refused.
const maxStreamRevisions = 4

// streamRevision is a former revision of a node that differs from the present one only in its named streams.
type streamRevision struct {
	revision filesystem.Revision
	inode    *api.Inode
}

// RefreshAttributes takes the attributes of current, which has the node's contents.
func (t *Table) RefreshAttributes(refreshed *Node, current View) {
	haveEqualValues := func(first, second *api.Xattr) bool { return proto.Equal(first, second) }
	if before, after := refreshed.inode, current.Inode; before != after &&
		(!access.HaveEqualPermissions(before, after) || !slices.EqualFunc(before.GetXattrs(), after.GetXattrs(), haveEqualValues)) {
		t.nextID++
		refreshed.keepStreamRevision(after)
		refreshed.revisions.revision, refreshed.revisions.revisionTime = filesystem.Revision(t.nextID), t.monitor.Now()
		refreshed.revisions.formerRevisionUntil = refreshed.revisions.attributesCachedUntil
	}
	refreshed.adoptView(current)
}

// ExportAttributes returns the attributes of a node to an adapter, which may cache them.
func (t *Table) ExportAttributes(exported *Node) filesystem.Attributes {
	exported.revisions.attributesCachedUntil = t.monitor.Now() + CacheTimeout
	return exported.GetAttributes()
}

// keepStreamRevision precedes a new revision of the node, which has the attributes of next.
func (n *Node) keepStreamRevision(next *api.Inode) {
	listOthers := func(inode *api.Inode) []*api.Xattr {
		return slices.DeleteFunc(slices.Clone(inode.GetXattrs()), func(xattr *api.Xattr) bool { return namespace.IsStreamName(xattr.GetName()) })
	}
	if !access.HaveEqualPermissions(n.inode, next) ||
		!slices.EqualFunc(listOthers(n.inode), listOthers(next), func(a, b *api.Xattr) bool { return proto.Equal(a, b) }) {
		n.revisions.streamRevisions = nil
		return
	}
	n.revisions.streamRevisions = append(n.revisions.streamRevisions[max(len(n.revisions.streamRevisions)+1-maxStreamRevisions, 0):],
		streamRevision{n.revisions.revision, n.inode})
}

// FindCheckedStreams returns the inode with which caller has opened the node, if only its named streams have changed since.
func (n *Node) FindCheckedStreams(caller filesystem.Caller) *api.Inode {
	for _, former := range slices.Backward(n.revisions.streamRevisions) {
		if caller.IsChecked != nil && !caller.IsChecked(n.revisions.revision) && caller.IsChecked(former.revision) {
			return former.inode
		}
	}
	return nil
}
