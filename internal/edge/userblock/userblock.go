// Package userblock refuses the changes of the users whom an administrator has blocked.
//
// Invariant: a save that a block interrupts becomes a recovery copy, never the head, unless it has only appended.
package userblock

import (
	"sync"

	"leasefs/internal/core/filesystem"
)

// FileSystem wraps another one.
type FileSystem struct {
	filesystem.FileSystem
	isBlocked func(uid uint32) bool
	writers   sync.Map // the UID of each handle that is open for writing
}

// New wraps base. isBlocked must not block.
func New(base filesystem.FileSystem, isBlocked func(uid uint32) bool) *FileSystem {
	return &FileSystem{FileSystem: base, isBlocked: isBlocked}
}

// checkWriter refuses a blocked user's write of length bytes at offset, or any other call with a length of 0.
func (f *FileSystem) checkWriter(handle filesystem.HandleID, offset int64, length int) error {
	if uid, isWriter := f.writers.Load(handle); isWriter && f.isBlocked(uid.(uint32)) {
		f.RefuseBlockedUser(handle, offset, length)
		return filesystem.ErrPermission
	}
	return nil
}

// Create implements filesystem.FileSystem.
func (f *FileSystem) Create(caller filesystem.Caller, parent filesystem.NodeID, name string, mode uint32, flags filesystem.OpenFlags) (filesystem.Attributes, filesystem.OpenResult, error) {
	if f.isBlocked(caller.UID) {
		return filesystem.Attributes{}, filesystem.OpenResult{}, filesystem.ErrPermission
	}
	attributes, result, err := f.FileSystem.Create(caller, parent, name, mode, flags)
	if err == nil {
		f.writers.Store(result.Handle, caller.UID)
	}
	return attributes, result, err
}

// Open implements filesystem.FileSystem.
func (f *FileSystem) Open(caller filesystem.Caller, node filesystem.NodeID, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if (flags.Write || flags.Truncate) && f.isBlocked(caller.UID) {
		return filesystem.OpenResult{}, filesystem.ErrPermission
	}
	result, err := f.FileSystem.Open(caller, node, flags)
	if err == nil && flags.Write {
		f.writers.Store(result.Handle, caller.UID)
	}
	return result, err
}

// LockRange implements filesystem.FileSystem. Even a shared lock would keep other offices from writing.
func (f *FileSystem) LockRange(caller filesystem.Caller, handle filesystem.HandleID) (filesystem.RangeLock, error) {
	if f.isBlocked(caller.UID) {
		return filesystem.RangeLock{}, filesystem.ErrPermission
	}
	return f.FileSystem.LockRange(caller, handle)
}

// Release implements filesystem.FileSystem.
func (f *FileSystem) Release(handle filesystem.HandleID) {
	f.writers.Delete(handle)
	f.FileSystem.Release(handle)
}

// Flush implements filesystem.FileSystem.
func (f *FileSystem) Flush(handle filesystem.HandleID) error {
	if err := f.checkWriter(handle, 0, 0); err != nil {
		return err
	}
	return f.FileSystem.Flush(handle)
}

// FlushInherited implements filesystem.FileSystem.
func (f *FileSystem) FlushInherited(handle filesystem.HandleID, isHeldByOpener func() bool) error {
	if err := f.checkWriter(handle, 0, 0); err != nil {
		return err
	}
	return f.FileSystem.FlushInherited(handle, isHeldByOpener)
}

// Fsync implements filesystem.FileSystem.
func (f *FileSystem) Fsync(handle filesystem.HandleID) error {
	if err := f.checkWriter(handle, 0, 0); err != nil {
		return err
	}
	return f.FileSystem.Fsync(handle)
}

// ZeroRange implements filesystem.FileSystem.
func (f *FileSystem) ZeroRange(handle filesystem.HandleID, offset, length uint64) error {
	if err := f.checkWriter(handle, int64(offset), int(length)); err != nil {
		return err
	}
	return f.FileSystem.ZeroRange(handle, offset, length)
}

// SetAttributes implements filesystem.FileSystem.
func (f *FileSystem) SetAttributes(caller filesystem.Caller, node filesystem.NodeID, handle filesystem.HandleID, change filesystem.Change) (filesystem.Attributes, error) {
	if f.checkWriter(handle, 0, 0) != nil || f.isBlocked(caller.UID) {
		return filesystem.Attributes{}, filesystem.ErrPermission
	}
	return f.FileSystem.SetAttributes(caller, node, handle, change)
}

// Write implements filesystem.FileSystem.
func (f *FileSystem) Write(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	if err := f.checkWriter(handle, offset, len(data)); err != nil {
		return 0, err
	}
	return f.FileSystem.Write(handle, data, offset)
}

// WritePart implements filesystem.FileSystem.
func (f *FileSystem) WritePart(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	if err := f.checkWriter(handle, offset, len(data)); err != nil {
		return 0, err
	}
	return f.FileSystem.WritePart(handle, data, offset)
}

// WriteMapped implements filesystem.FileSystem.
func (f *FileSystem) WriteMapped(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	if err := f.checkWriter(handle, offset, len(data)); err != nil {
		return 0, err
	}
	return f.FileSystem.WriteMapped(handle, data, offset)
}

// SetXattr implements filesystem.FileSystem.
func (f *FileSystem) SetXattr(caller filesystem.Caller, node filesystem.NodeID, name string, value []byte, mode filesystem.XattrMode) error {
	if f.isBlocked(caller.UID) {
		return filesystem.ErrPermission
	}
	return f.FileSystem.SetXattr(caller, node, name, value, mode)
}

// RemoveXattr implements filesystem.FileSystem.
func (f *FileSystem) RemoveXattr(caller filesystem.Caller, node filesystem.NodeID, name string) error {
	if f.isBlocked(caller.UID) {
		return filesystem.ErrPermission
	}
	return f.FileSystem.RemoveXattr(caller, node, name)
}

// MakeDirectory implements filesystem.FileSystem.
func (f *FileSystem) MakeDirectory(caller filesystem.Caller, parent filesystem.NodeID, name string, mode uint32) (filesystem.Attributes, error) {
	if f.isBlocked(caller.UID) {
		return filesystem.Attributes{}, filesystem.ErrPermission
	}
	return f.FileSystem.MakeDirectory(caller, parent, name, mode)
}

// MakeSymlink implements filesystem.FileSystem.
func (f *FileSystem) MakeSymlink(caller filesystem.Caller, parent filesystem.NodeID, name, target string) (filesystem.Attributes, error) {
	if f.isBlocked(caller.UID) {
		return filesystem.Attributes{}, filesystem.ErrPermission
	}
	return f.FileSystem.MakeSymlink(caller, parent, name, target)
}

// Unlink implements filesystem.FileSystem.
func (f *FileSystem) Unlink(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
	if f.isBlocked(caller.UID) {
		return filesystem.ErrPermission
	}
	return f.FileSystem.Unlink(caller, parent, name)
}

// RemoveDirectory implements filesystem.FileSystem.
func (f *FileSystem) RemoveDirectory(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
	if f.isBlocked(caller.UID) {
		return filesystem.ErrPermission
	}
	return f.FileSystem.RemoveDirectory(caller, parent, name)
}

// Rename implements filesystem.FileSystem.
func (f *FileSystem) Rename(caller filesystem.Caller, parent filesystem.NodeID, name string, newParent filesystem.NodeID, newName string, noReplace bool) error {
	if f.isBlocked(caller.UID) {
		return filesystem.ErrPermission
	}
	return f.FileSystem.Rename(caller, parent, name, newParent, newName, noReplace)
}
