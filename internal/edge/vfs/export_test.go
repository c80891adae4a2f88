package vfs

import "leasefs/internal/core/sched"

// IsLocked reports whether the office-wide mutex is held.
func (fs *FileSystem) IsLocked() bool {
	mutex := fs.monitor.GetMutex().(*sched.YieldingMutex)
	isFree := mutex.TryLock()
	if isFree {
		mutex.Unlock()
	}
	return !isFree
}
