package smbd

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// Samba checks a request in several system calls before the one that carries it out, and another office can change
// the name in between. It reads the ACL of each file that it opens for a client, and it looks a rename's destination up.

const (
	maxCheckCount = 1 << 17
	maxMissCount  = 4096
)

// check has either a revision or a file ID.
type check struct {
	threadID uint32
	revision filesystem.Revision
	fileID   string
}

// checkTable records what each thread has checked.
type checkTable struct {
	mutex  sync.Mutex
	checks *simplelru.LRU[check, struct{}]
	// newestEvicted is the highest revision whose check has been evicted. No revision up to it counts as unchecked.
	newestEvicted filesystem.Revision
	lastMisses    *simplelru.LRU[uint32, OpenTarget] // by thread ID
	// lastDescriptors has the one that HasOpened has found. The thread's next open usually reuses it.
	lastDescriptors threadValues
}

func newCheckTable() *checkTable {
	table := &checkTable{}
	// NewLRU fails only for a size below 1.
	table.checks, _ = simplelru.NewLRU(maxCheckCount, func(evicted check, _ struct{}) {
		table.newestEvicted = max(table.newestEvicted, evicted.revision)
	})
	table.lastMisses, _ = simplelru.NewLRU[uint32, OpenTarget](maxMissCount, nil)
	return table
}

// RecordCheck notes that the thread has read the ACL of file, or has created it.
func (t *checkTable) RecordCheck(threadID uint32, file filesystem.Attributes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checks.Add(check{threadID: threadID, revision: file.Revision}, struct{}{})
	t.checks.Add(check{threadID: threadID, fileID: file.Inode.GetFileId()}, struct{}{})
}

// HasChecked reports whether RecordCheck has been called for the thread and revision.
func (t *checkTable) HasChecked(threadID uint32, revision filesystem.Revision) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return revision <= t.newestEvicted || t.checks.Contains(check{threadID: threadID, revision: revision})
}

// HasOpened reports whether the thread has checked a revision of file, and still has a descriptor with its inode number.
// Samba deletes and renames by the path that a handle had at its open, to which another office may have moved another file.
func (t *checkTable) HasOpened(threadID uint32, file filesystem.Attributes) bool {
	t.mutex.Lock()
	isChecked := file.Revision <= t.newestEvicted || t.checks.Contains(check{threadID: threadID, fileID: file.Inode.GetFileId()})
	t.mutex.Unlock()
	if !isChecked {
		return false
	}
	inodeNumber := filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)
	descriptor, mayBeOpen := procinfo.FindInodeDescriptor(threadID, inodeNumber, int(t.lastDescriptors.get(threadID)))
	t.lastDescriptors.set(threadID, uint32(descriptor))
	return mayBeOpen
}

// recordMiss notes that the thread has found name absent.
func (t *checkTable) recordMiss(threadID uint32, name OpenTarget) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastMisses.Add(threadID, name)
}

// recordHit notes that a lookup has found name. Samba does not see the lookups that the kernel makes for a rename.
func (t *checkTable) recordHit(threadID uint32, name OpenTarget) {
	if !t.ExpectsAbsence(threadID, name) {
		return
	}
	if _, _, isRename := procinfo.ReadRenamePaths(threadID); !isRename {
		t.ForgetMiss(threadID)
	}
}

// ForgetMiss follows a creation or a rename by the thread.
func (t *checkTable) ForgetMiss(threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastMisses.Remove(threadID)
}

// ExpectsAbsence reports whether name is the last that the thread has found absent. Samba implements
// a rename that must not replace a file as such a lookup, followed by a rename(2) that would.
func (t *checkTable) ExpectsAbsence(threadID uint32, name OpenTarget) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	missed, isFound := t.lastMisses.Peek(threadID)
	return isFound && missed == name
}
