package filesystem

import (
	"errors"

	"leasefs/api"
)

// ErrPermission reports that the later permissions of a document exclude the caller from one of its earlier versions.
var ErrPermission = errors.New("permission denied")

// Past is the part of a FileSystem that serves earlier versions.
type Past interface {
	// ReadLimits asks the hub for the limits of a prefix of versions, at least one, and adds those that follow from the
	// office's uncommitted changes.
	ReadLimits(versions []*api.VersionRef) ([]*api.VersionLimits, error)
	// ListPath returns the directories from below the root down to node.
	ListPath(node NodeID) []*api.Inode
	// FindAppliedCopy returns the version of node if that is an applied conflict copy, which is an earlier version of its original.
	FindAppliedCopy(node NodeID) *api.Entry
	// ReadDocumentLimits returns what keeps uid from node besides its own permissions, or nil. The directories are those above the
	// original of a visible conflict copy. The files are the documents of a journal, a swap file, an undo file or a backup "NAME~",
	// and only their ACLs count. It may wait for the hub.
	ReadDocumentLimits(uid uint32, node NodeID) *api.VersionLimits
	// RestoreDirectory is MakeDirectory with the spelling, permissions and extended attributes of inode, in one change.
	RestoreDirectory(caller Caller, parent NodeID, inode *api.Inode) (Attributes, error)
}
