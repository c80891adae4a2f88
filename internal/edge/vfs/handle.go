package vfs

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/oplog"
)

// handle is an open file.
type handle struct {
	id   filesystem.HandleID
	node *node
	uid  uint32
	user *api.User // nil for a reader
	// sessions are the edit sessions that the handle keeps in use: one, and one more for each rename.
	sessions    []*editSession
	isAppend    bool
	isAbandoned bool
	// lastIDAtChange is at least the ID of each handle that was open at this one's last change.
	lastIDAtChange   uint64
	isMovedInSave    bool // another program has renamed the file since the first unsaved write
	flushTime        time.Duration
	watchedRecord    *oplog.Record // see watchRelease
	hasInheritedSave bool          // the close by another process than the opener has saved changes
	isHeldByOpener   bool          // another process is closing the handle, and its opener keeps a descriptor
	activeWriteCount int
	// hasMappedWrites is set once the kernel has written back pages through the handle, which may be any process's.
	hasMappedWrites bool

	client                filesystem.ClientID
	isRemote, isCreator   bool
	isInvalidated         bool // its client may cache nothing
	guard                 resumeGuard
	durableMarkerPosition uint64
	trackedHandle
}

func (h *handle) isWriter() bool { return h.user != nil }

// runOnHandle executes call with the mutex held.
func (fs *FileSystem) runOnHandle(id filesystem.HandleID, call func(*handle) error) error {
	return fs.run(filesystem.Caller{}, func(*operation) error {
		if found := fs.handles[id]; found != nil {
			if err := fs.preloadNode(found.node); err != nil {
				return err
			}
		}
		if found := fs.handles[id]; found != nil {
			return call(found)
		}
		return filesystem.ErrBadHandle
	})
}
