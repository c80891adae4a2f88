package clientcache

import (
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// GetReportedModifyTime returns the modification time that the mount reports for file. That of a database's shared memory
// ignores writes while an SMB client has it open for writing. Linux's client invalidates its mapping when the time changes,
// and without a write lease it loses the dirty page, because SQLite's shared lock makes Samba refuse the write-back.
func (b *Breaker) GetReportedModifyTime(file filesystem.Attributes) int64 {
	if b != nil && namespace.IsSharedMemoryName(file.Inode.GetName()) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, other := range b.filesByNode[file.Node] {
			if other.PinsModifyTime() {
				return other.modifyTime
			}
		}
	}
	return file.Inode.GetModifyTime()
}

// RecordModifyTime follows an explicit change of the modification time of file. Samba makes one after a handle's first write,
// and answers queries with it, so a listing must show the same time.
func (b *Breaker) RecordModifyTime(file filesystem.Attributes) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, other := range b.filesByNode[file.Node] {
		other.modifyTime = file.Inode.GetModifyTime()
	}
}

// PinsModifyTime reports whether the handle makes GetReportedModifyTime ignore writes.
func (f *File) PinsModifyTime() bool {
	return f != nil && f.open.IsWritable && namespace.IsSharedMemoryName(f.path)
}
