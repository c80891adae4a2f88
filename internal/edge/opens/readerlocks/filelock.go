package readerlocks

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
)

// FileLockHolder is one flock.
type FileLockHolder struct {
	file       *nodes.Node
	fileID     string
	refusal    *api.Refusal
	generation uint64 // of the file; EndSession ends the locks of a generation
}

// File returns the locked file.
func (f *FileLockHolder) File() *nodes.Node { return f.file }

// Refusal returns the answer to a recall.
func (f *FileLockHolder) Refusal() *api.Refusal { return f.refusal }

// FindFileLockRefusal returns the answer to a recall of key if a program holds its flock or a byte range of its file, and otherwise nil.
func (t *Table) FindFileLockRefusal(key namespace.Key) *api.Refusal {
	if holder := t.FindLockHolder(key); holder != nil {
		return holder.refusal
	}
	return t.FindRangeLockRefusal(key)
}

// FindLockHolder returns the oldest holder of the flock whose lease has the name key, or nil.
func (t *Table) FindLockHolder(key namespace.Key) *FileLockHolder {
	for _, holder := range t.fileLockHolders[key] {
		if t.isHolderValid(holder) {
			return holder
		}
	}
	return nil
}

func (t *Table) isHolderValid(holder *FileLockHolder) bool {
	return holder.generation == t.nodes.GetLockGeneration(holder.fileID)
}

// AddFileLockHolder records that user holds a flock on file, whose lease has the name key.
func (t *Table) AddFileLockHolder(key namespace.Key, file *nodes.Node, fileID string, user *api.User) *FileLockHolder {
	holder := &FileLockHolder{file: file, fileID: fileID, refusal: &api.Refusal{User: user, OpenTime: t.monitor.ReadWallTime()},
		generation: t.nodes.GetLockGeneration(fileID)}
	t.fileLockHolders[key] = append(t.fileLockHolders[key], holder)
	t.hub.NoteOpenFile(key, true)
	return holder
}

// RemoveFileLockHolder ends a lock of AddFileLockHolder.
func (t *Table) RemoveFileLockHolder(key namespace.Key, released *FileLockHolder) {
	t.fileLockHolders[key] = slices.DeleteFunc(t.fileLockHolders[key], func(holder *FileLockHolder) bool { return holder == released })
	if !t.HasFileLockHolders(key) {
		delete(t.fileLockHolders, key)
	}
	t.hub.NoteOpenFile(key, true)
}

// HasFileLockHolders also counts the holders whose locks an administrator has ended.
func (t *Table) HasFileLockHolders(key namespace.Key) bool {
	return len(t.fileLockHolders[key]) > 0
}
