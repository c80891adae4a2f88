package fuse

import (
	"errors"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// Samba 4.22 removes the named streams of an overwritten or deleted file from the file with that name in the share's directory.
// See smbd/streamremoval.go.

// removeOverwrittenStreams precedes Samba's listing of extended attributes. In an overwrite, it leaves Samba no stream to remove.
func (a *adapter) removeOverwrittenStreams(cancel <-chan struct{}, header *gofuse.InHeader) gofuse.Status {
	if !a.smbd.TakeOverwrite(header.Pid, filesystem.NodeID(header.NodeId)) {
		return gofuse.OK
	}
	origin := a.requests.parseChangeRequest(cancel, header)
	origin.caller.Client = a.requests.clients.identifyThread(origin.threadID)
	file, err := a.fileSystem.GetAttributes(origin.node)
	for _, xattr := range file.Inode.GetXattrs() {
		if err == nil && strings.HasPrefix(xattr.GetName(), streamPrefix) {
			if err = a.removeXattr(origin, xattr.GetName()); errors.Is(err, filesystem.ErrNoXattr) {
				err = nil
			}
		}
	}
	return a.errnos.convertNodeError(origin, err)
}

// findStreamOwner returns the file from which origin means to remove the extended attribute name.
func (a *adapter) findStreamOwner(origin request, name string) filesystem.NodeID {
	node, isFound := a.smbd.FindStreamOwner(origin.threadID)
	if !origin.isSamba || !isFound || node == origin.node || !strings.HasPrefix(name, streamPrefix) {
		return origin.node
	}
	owner, ownerErr := a.fileSystem.GetAttributes(node)
	addressed, err := a.fileSystem.GetAttributes(origin.node)
	if ownerErr != nil || err != nil || namespace.FoldName(addressed.Inode.GetName()) != namespace.FoldName(owner.Inode.GetName()) {
		return origin.node
	}
	for ancestor := owner; err == nil && ancestor.Parent != 0; ancestor, err = a.fileSystem.GetAttributes(ancestor.Parent) {
		if ancestor.Parent == addressed.Parent { // any directory above the file may be a share's
			return node
		}
	}
	return origin.node
}
