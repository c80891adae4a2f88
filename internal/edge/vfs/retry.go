package vfs

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/filesystem"
	"leasefs/internal/namespace"
)

// After ErrStale the kernel resolves the path again and repeats the operation, but only once. The name must
// therefore keep its version until then, so its lease stays in this office.

// expectedRetry is an operation that has returned ErrStale and is about to be repeated.
type expectedRetry struct {
	idleTimer
	name      string
	user      *api.User
	staleNode filesystem.NodeID // 0 if the caller had found no such name, or its path was outdated
}

// expectRetry returns the error for an operation that has locked key, and came by a node that key no longer leads to.
func (fs *FileSystem) expectRetry(op *operation, key namespace.Key, staleNode filesystem.NodeID) error {
	previous := fs.takeExpectedRetry(op, key)
	if current := fs.getLiveInode(key); previous != nil && previous.staleNode != staleNode && current != nil {
		// Between the two attempts a colleague has replaced the file, the lease has expired, or a directory
		// has moved. In each case somebody else was using the path during the system call.
		if staleNode == 0 || !fs.isAuthor(op.UID, current) {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: current.GetAuthor()}}
		}
	}
	fs.expectedRetries[key.DirectoryID] = append(fs.expectedRetries[key.DirectoryID], &expectedRetry{fs.newIdleTimer(op.UID), key.Name, op.user, staleNode})
	fs.startIdleTimers()
	return filesystem.ErrStale
}

// takeExpectedRetry removes and returns the retry that op is, or returns nil.
func (fs *FileSystem) takeExpectedRetry(op *operation, key namespace.Key) (taken *expectedRetry) {
	fs.removeRetries(key.DirectoryID, func(retry *expectedRetry) bool {
		if retry.name == key.Name && retry.uid == op.UID {
			taken = retry
		}
		return retry == taken
	})
	return taken
}

// findExpectedRetry returns a retry on key, or nil.
func (fs *FileSystem) findExpectedRetry(key namespace.Key) *expectedRetry {
	for _, retry := range fs.expectedRetries[key.DirectoryID] {
		if retry.name == key.Name {
			return retry
		}
	}
	return nil
}

func (fs *FileSystem) expireRetries() {
	for directoryID := range fs.expectedRetries {
		fs.removeRetries(directoryID, func(retry *expectedRetry) bool { return fs.measureIdleTime(&retry.idleTimer, directoryID) > retryGrace })
	}
}

func (fs *FileSystem) removeRetries(directoryID string, isRemoved func(*expectedRetry) bool) {
	if remaining := slices.DeleteFunc(fs.expectedRetries[directoryID], isRemoved); len(remaining) > 0 {
		fs.expectedRetries[directoryID] = remaining
	} else {
		delete(fs.expectedRetries, directoryID)
	}
}
