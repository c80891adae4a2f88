package vfs

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
)

// The kernel, the adapter and Samba check a file's permissions and read its size before they send a call. Another
// office's contents therefore get a new node, and its permissions and extended attributes a new revision of the node.
//
// Invariant: a call proceeds only on the revision that its caller has checked.

// refreshAttributes takes the attributes of current, which has the node's contents.
func (fs *FileSystem) refreshAttributes(refreshed *node, current view) {
	haveEqualValues := func(first, second *api.Xattr) bool { return proto.Equal(first, second) }
	if before, after := refreshed.inode, current.inode; before != after &&
		(!access.HaveEqualPermissions(before, after) || !slices.EqualFunc(before.GetXattrs(), after.GetXattrs(), haveEqualValues)) {
		fs.nextID++
		refreshed.keepStreamRevision(after)
		refreshed.revision, refreshed.revisionTime = filesystem.Revision(fs.nextID), fs.now()
		refreshed.formerRevisionUntil = refreshed.attributesCachedUntil
	}
	refreshed.adoptView(current)
}

// exportAttributes returns the attributes of a node to an adapter, which may cache them.
func (fs *FileSystem) exportAttributes(exported *node) filesystem.Attributes {
	exported.attributesCachedUntil = fs.now() + cacheTimeout
	return exported.getAttributes()
}

// hasCheckedNode reports whether the caller of op has checked the present revision of the node that it has passed.
// The kernel does not report its check. It has made it anew for a repeated call, and for a handle of this revision.
func (fs *FileSystem) hasCheckedNode(op *operation, target *node, isRepeated bool) bool {
	switch {
	case op.IsChecked != nil:
		return op.IsChecked(target.revision)
	case op.start >= target.formerRevisionUntil, isRepeated && target.revisionTime <= op.start:
		return true
	}
	return slices.ContainsFunc(target.writers, func(writer *handle) bool {
		return writer.uid == op.UID && writer.client == op.Client && uint64(writer.id) > uint64(target.revision)
	})
}

// findUncheckedName returns one of the locked names that leads to a revision which the caller of op has not checked, or nil.
func (fs *FileSystem) findUncheckedName(op *operation, names []*lockedName) *lockedName {
	for _, name := range names {
		if op.IsChecked == nil || op.IsDryRun || !slices.Contains(op.names, name) {
			continue
		}
		if current := fs.getLinkedNode(name.directory, name.key); current != nil {
			if fs.dropNodeIfUnused(current); !op.IsChecked(current.revision) {
				return name
			}
		}
	}
	return nil
}

// isOutdated reports whether the node's name no longer leads to it, or the catalog has forgotten the name of a closed file.
func (fs *FileSystem) isOutdated(target *node) bool {
	fs.refreshNode(target)
	return target.link != linkCurrent || target.file == nil && fs.getView(target.key).inode == nil
}
