// Package namelocks records which names, file sets and directories the calls in progress hold. A recall waits for those locks,
// and the idle timers of package idletime stop during them.
//
// Invariant: an operation holds no lock after it has returned.
package namelocks

import (
	"iter"
	"maps"
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/monitor"
)

// Table counts the locks of the calls in progress.
type Table struct {
	hints   *idletime.Tracker
	monitor *monitor.Monitor

	nameLockCounts   map[namespace.Key]int
	setLockCounts    map[namespace.Key]int // by lease key
	lockedWaitCounts map[string]int        // by directory ID: the calls that wait for a hand-off under its lock
	renameCount      int                   // the renames between directories that are in progress
	lockSerial       uint64
}

// New returns a Table with its collaborators.
func New(hints *idletime.Tracker, monitor *monitor.Monitor) *Table {
	return &Table{
		hints: hints, monitor: monitor, nameLockCounts: map[namespace.Key]int{}, setLockCounts: map[namespace.Key]int{},
		lockedWaitCounts: map[string]int{},
	}
}

// CountNameLocks returns the number of locks on key.
func (t *Table) CountNameLocks(key namespace.Key) int { return t.nameLockCounts[key] }

// LockSerial rises with each lock on a name.
func (t *Table) LockSerial() uint64 { return t.lockSerial }

// CountSetLocks returns the number of locks on the file set that has the lease key key.
func (t *Table) CountSetLocks(key namespace.Key) int { return t.setLockCounts[key] }

// CountLockedWaits returns the number of calls that wait for another office under the lock of a directory.
func (t *Table) CountLockedWaits(directoryID string) int { return t.lockedWaitCounts[directoryID] }

// RenameCount returns the number of renames between directories that are in progress.
func (t *Table) RenameCount() int { return t.renameCount }

// heldLocks has the locks of an operation.
type heldLocks struct {
	directoryCalls []*idletime.Call
	lockedKeys     []namespace.Key // the names that no recall may take until the call returns
	lockedSetKeys  []namespace.Key // the same for the lease keys of their sets
}

func getHeldLocks(op *call.Operation) *heldLocks { return attachment.Get[heldLocks](&op.Attachments) }

// AddNameLock keeps recalls from taking key until op removes the lock.
func (t *Table) AddNameLock(op *call.Operation, key namespace.Key) {
	locks := getHeldLocks(op)
	t.nameLockCounts[key]++
	t.lockSerial++
	locks.lockedKeys = append(locks.lockedKeys, key)
}

// HasNameLocks reports whether op has locked any name.
func HasNameLocks(op *call.Operation) bool { return len(getHeldLocks(op).lockedKeys) > 0 }

// RemoveLastNameLock ends the newest lock of op, which must have one, and returns its name.
func (t *Table) RemoveLastNameLock(op *call.Operation) namespace.Key {
	locks := getHeldLocks(op)
	key := locks.lockedKeys[len(locks.lockedKeys)-1]
	locks.lockedKeys = locks.lockedKeys[:len(locks.lockedKeys)-1]
	decrementCount(t.nameLockCounts, key)
	return key
}

// AllLockedNames iterates over the names that any operation has locked, in no fixed order.
func (t *Table) AllLockedNames() iter.Seq[namespace.Key] { return maps.Keys(t.nameLockCounts) }

// AddSetLock is AddNameLock for the lease key of a file set.
func (t *Table) AddSetLock(op *call.Operation, leaseKey namespace.Key) {
	locks := getHeldLocks(op)
	t.setLockCounts[leaseKey]++
	locks.lockedSetKeys = append(locks.lockedSetKeys, leaseKey)
}

// HasSetLock reports whether op has locked the file set of leaseKey.
func HasSetLock(op *call.Operation, leaseKey namespace.Key) bool {
	return slices.Contains(getHeldLocks(op).lockedSetKeys, leaseKey)
}

// UnlockSets ends the locks of op on file sets, and reports whether it had any.
func (t *Table) UnlockSets(op *call.Operation) (hadLocks bool) {
	locks := getHeldLocks(op)
	for _, leaseKey := range locks.lockedSetKeys {
		decrementCount(t.setLockCounts, leaseKey)
	}
	hadLocks, locks.lockedSetKeys = len(locks.lockedSetKeys) > 0, nil
	return hadLocks
}

func decrementCount(counts map[namespace.Key]int, key namespace.Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// BeginRenameBetweenDirectories records that the kernel holds its lock for such renames, until EndRenameBetweenDirectories.
func (t *Table) BeginRenameBetweenDirectories() { t.renameCount++ }

// EndRenameBetweenDirectories follows BeginRenameBetweenDirectories.
func (t *Table) EndRenameBetweenDirectories() {
	t.renameCount--
	t.monitor.Changed().Broadcast()
}
