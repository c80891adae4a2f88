package fuse

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/rangelock"
)

// rangeTable has the byte-range locks of one mount. The zero value is empty.
type rangeTable struct {
	mutex sync.Mutex
	// Another office's change gives a file another node, and a conflict gives a node another file ID.
	filesByNode map[filesystem.NodeID]*rangeLockedFile
	filesByKey  map[string]*rangeLockedFile
	waits       []*rangeConflict // of the blocked requests of processes
}

type rangeLockedFile struct {
	rangelock.Table
	key     string
	nodes   []filesystem.NodeID
	changed chan struct{} // closed and replaced at each change
	// unlockInOffices has a function for each kind of lock that binds the other offices as a flock.
	unlockInOffices map[rangelock.Kind]func()
	releaseLease    func() // of the last lock through a read-only handle; may be nil
}

// rangeConflict is the refusal of a request by owner.
type rangeConflict struct {
	owner   uint64
	held    rangelock.Lock
	changed <-chan struct{}
}

// formatLockKey returns what all versions of a file share.
func formatLockKey(file filesystem.Attributes) string {
	return fmt.Sprint(file.Inode.GetFileId(), "/", file.LockGeneration)
}

// formatRangeKey separates the versions of a database's shared memory. SQLite takes a lock there for proof that its holder has the same pages.
func formatRangeKey(file filesystem.Attributes) string {
	if namespace.IsSharedMemoryName(file.Inode.GetName()) {
		return fmt.Sprint(file.Node)
	}
	return formatLockKey(file)
}

func (t *rangeTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.filesByKey) == 0
}

// accessFile calls access with the mutex held, and then drops what no lock of the file needs.
func (t *rangeTable) accessFile(attributes filesystem.Attributes, access func(*rangeLockedFile) (hasChanged bool)) {
	key := formatRangeKey(attributes)
	t.mutex.Lock()
	if t.filesByKey == nil {
		t.filesByKey, t.filesByNode = map[string]*rangeLockedFile{}, map[filesystem.NodeID]*rangeLockedFile{}
	}
	file := cmp.Or(t.filesByNode[attributes.Node], t.filesByKey[key])
	if file == nil {
		file = &rangeLockedFile{key: key, changed: make(chan struct{}), unlockInOffices: map[rangelock.Kind]func(){}}
		t.filesByKey[key] = file
	}
	if t.filesByNode[attributes.Node] == nil {
		t.filesByNode[attributes.Node], file.nodes = file, append(file.nodes, attributes.Node)
	}
	if access(file) {
		close(file.changed)
		file.changed = make(chan struct{})
	}
	unlocks := t.pruneFile(file)
	t.mutex.Unlock()
	for _, unlock := range unlocks {
		unlock()
	}
}

// pruneFile requires the mutex. The caller runs unlocks, which may block.
func (t *rangeTable) pruneFile(file *rangeLockedFile) (unlocks []func()) {
	for kind, unlock := range file.unlockInOffices {
		if !slices.ContainsFunc(file.ListLocks(), func(held rangelock.Lock) bool { return held.Kind == kind }) {
			unlocks = append(unlocks, unlock)
			delete(file.unlockInOffices, kind)
		}
	}
	if file.releaseLease != nil && !slices.ContainsFunc(file.ListLocks(), func(held rangelock.Lock) bool { return !isViewerLock(held) }) {
		unlocks, file.releaseLease = append(unlocks, file.releaseLease), nil
	}
	file.nodes = slices.DeleteFunc(file.nodes, func(node filesystem.NodeID) bool {
		isUnused := !slices.ContainsFunc(file.ListLocks(), func(held rangelock.Lock) bool { return held.Node == uint64(node) })
		if isUnused {
			delete(t.filesByNode, node)
		}
		return isUnused
	})
	if len(file.nodes) == 0 {
		delete(t.filesByKey, file.key)
	}
	return unlocks
}

func (f *rangeLockedFile) findConflict(request rangelock.Lock) *rangeConflict {
	if held, isFound := f.FindConflict(request); isFound {
		return &rangeConflict{request.Owner, held, f.changed}
	}
	return nil
}

func (t *rangeTable) findConflict(attributes filesystem.Attributes, request rangelock.Lock) (conflict *rangeConflict) {
	t.accessFile(attributes, func(file *rangeLockedFile) bool {
		conflict = file.findConflict(request)
		return false
	})
	return conflict
}

// setLock calls unlockInOffices and releaseLease, unless they are nil, once no lock needs them.
func (t *rangeTable) setLock(attributes filesystem.Attributes, request rangelock.Lock, unlockInOffices, releaseLease func()) (conflict *rangeConflict, err error) {
	t.accessFile(attributes, func(file *rangeLockedFile) bool {
		if conflict = file.findConflict(request); conflict != nil {
			return false
		}
		if err = file.SetLock(request); unlockInOffices != nil {
			file.unlockInOffices[request.Kind], unlockInOffices = unlockInOffices, file.unlockInOffices[request.Kind]
		}
		if releaseLease != nil {
			file.releaseLease, releaseLease = releaseLease, file.releaseLease
		}
		return true
	})
	for _, release := range []func(){unlockInOffices, releaseLease} {
		if release != nil {
			release()
		}
	}
	return conflict, err
}

func (t *rangeTable) unlockAll() {
	t.mutex.Lock()
	nodes := slices.Collect(maps.Keys(t.filesByNode))
	t.mutex.Unlock()
	for _, node := range nodes {
		t.accessFile(filesystem.Attributes{Node: node}, func(file *rangeLockedFile) bool {
			return file.RemoveLocks(func(rangelock.Lock) bool { return true })
		})
	}
}

// addWait returns false if the wait would close a cycle of processes.
func (t *rangeTable) addWait(added *rangeConflict) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder, stepCount := added.held.Owner, 0; stepCount < len(t.waits); stepCount++ {
		index := slices.IndexFunc(t.waits, func(wait *rangeConflict) bool { return wait.owner == holder && !channel.IsClosed(wait.changed) })
		if index < 0 {
			break
		}
		if holder = t.waits[index].held.Owner; holder == added.owner {
			return false
		}
	}
	t.waits = append(t.waits, added)
	return true
}

func (t *rangeTable) removeWait(removed *rangeConflict) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waits = slices.DeleteFunc(t.waits, func(wait *rangeConflict) bool { return wait == removed })
}
