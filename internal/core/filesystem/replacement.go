package filesystem

import (
	"errors"

	"leasefs/api"
)

// Errors of FileSystem.ReplaceFiles.
var (
	ErrChanged     = errors.New("has changed since it was shown")
	ErrUnconfirmed = errors.New("the outcome is unknown: the change is recorded in this office, and the hub will apply or discard all of it")
	ErrIncomplete  = errors.New("the change needs several commits, and some may not have taken effect")
)

// Replacement is an administrative change of one name.
type Replacement struct {
	Parent NodeID
	Name   string
	// ExpectedVersionID, if set, is the version that the name must have. An empty one means that it must not exist.
	ExpectedVersionID *string
	// Inode is a committed file or symlink that becomes the head. If it is nil, the name is removed, unless IsKept is set.
	// In a resolution it may be a directory, which replaces a file with a new directory that has its permissions.
	Inode *api.Inode
	// Children are the entries of that directory, which appear in the same commit. Each has only a Name, an Inode and Children.
	Children []Replacement
	// DisplacesDirectory lets a resolution put Inode in place of a directory, which gets a conflict name in the same commit.
	DisplacesDirectory bool
	// IsKept leaves the file as it is. With a Resolution it gets an equal version, which carries that to the hub.
	IsKept bool
	// Resolution is set if the name is a conflict copy whose conflict the change resolves.
	Resolution *api.Resolution
}
