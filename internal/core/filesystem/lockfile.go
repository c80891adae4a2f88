package filesystem

import (
	"strings"

	"leasefs/internal/core/namespace"
)

// IsLockFile reports whether a flock on the file guards other files, rather than its own contents.
func (a Attributes) IsLockFile() bool { return a.Size == 0 || a.HasMutexName() }

// HasMutexName reports whether programs use a file of that name as a mutex.
func (a Attributes) HasMutexName() bool {
	return namespace.HasMutexExtension(namespace.FoldName(a.Inode.GetName()))
}

// lockDirectoryPrefix starts the IDs of FormatLockDirectoryID.
const lockDirectoryPrefix = "flock-"

// FormatLockDirectoryID returns the ID of the directory that has the leases of a file's flocks, and no entries.
func FormatLockDirectoryID(fileID string) string { return lockDirectoryPrefix + fileID }

// IsLockDirectoryID reports whether directoryID is a result of FormatLockDirectoryID.
func IsLockDirectoryID(directoryID string) bool {
	return strings.HasPrefix(directoryID, lockDirectoryPrefix)
}
