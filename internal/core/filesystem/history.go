package filesystem

import (
	"errors"

	"leasefs/api"
)

// ErrPermission reports a refusal that the permissions of the file itself do not show: by those of a later version, a block or a share.
var ErrPermission = errors.New("permission denied")

// History is the part of a FileSystem that serves earlier versions.
type History interface {
	// ReadLimits asks the hub for the limits of a prefix of versions, at least one, and adds those that follow from the
	// office's uncommitted changes.
	ReadLimits(versions []*api.VersionRef) ([]*api.VersionLimits, error)
	// ListPath returns the directories from below the root down to node.
	ListPath(node NodeID) []*api.Inode
	// IsExcluded reports whether a share that excludes the office has the directory, or is known to have an ancestor of it.
	IsExcluded(directoryID string) bool
	// FindAppliedCopy returns the version of node if that is an applied conflict copy, which is an earlier version of its original.
	FindAppliedCopy(node NodeID) *api.Entry
	// ReadCopyLimits returns the files and directories that uid must be able to read and to search because node is a visible
	// conflict copy, or nil. It may wait for the hub, and returns ErrUnavailable without its answer.
	ReadCopyLimits(uid uint32, node NodeID) (*api.VersionLimits, error)
	// RestoreDirectory is MakeDirectory with the spelling, permissions and extended attributes of inode, in one change.
	RestoreDirectory(caller Caller, parent NodeID, inode *api.Inode) (Attributes, error)
}
