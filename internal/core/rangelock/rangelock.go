// Package rangelock keeps the byte-range locks of one file, by the rules of fcntl(2). The caller serializes all calls.
//
// Invariant: the locks of one owner never overlap.
package rangelock

import (
	"errors"
	"slices"
	"time"
)

// MaxLockCount bounds the locks of one file.
const MaxLockCount = 1 << 16

// ErrTooManyLocks reports a request that would exceed MaxLockCount.
var ErrTooManyLocks = errors.New("the file has too many byte-range locks")

// Kind is ordered by strength.
type Kind uint8

// The kinds of locks. A request of kind Unlocked releases its range.
const (
	Unlocked Kind = iota
	Shared
	Exclusive
)

// Range includes both Start and End, which are at most math.MaxInt64.
type Range struct {
	Kind       Kind
	Start, End uint64
}

// Overlaps ignores the kinds.
func (r Range) Overlaps(other Range) bool { return r.Start <= other.End && other.Start <= r.End }

// ConflictsWith reports whether different owners cannot hold both ranges.
func (r Range) ConflictsWith(other Range) bool {
	return r.Overlaps(other) && min(r.Kind, other.Kind) != Unlocked && max(r.Kind, other.Kind) == Exclusive
}

// Lock is a held lock, or a request.
type Lock struct {
	Range
	Owner        uint64 // a process, or an open file description
	Node, Handle uint64 // the open file of the request
	ProcessID    uint32
	// ReleaseDeadline is zero until a descriptor of Handle is closed. If that was the last one, the release arrives by then.
	ReleaseDeadline time.Time
}

// Table holds the locks of one file. The zero value is empty.
type Table struct{ locks []Lock }

// ListLocks returns a slice that is valid until the next change.
func (t *Table) ListLocks() []Lock { return t.locks }

// FindConflict returns a lock of another owner that refuses request.
func (t *Table) FindConflict(request Lock) (held Lock, isFound bool) {
	for _, held := range t.locks {
		if held.Owner != request.Owner && held.ConflictsWith(request.Range) {
			return held, true
		}
	}
	return Lock{}, false
}

// SetLock replaces what the owner of request holds in its range. It does not check for conflicts.
func (t *Table) SetLock(request Lock) error {
	neighborhood := Range{Start: max(request.Start, 1) - 1, End: request.End + 1}
	isReplaced := func(held Lock) bool {
		return held.Owner == request.Owner && (held.Overlaps(request.Range) || held.Kind == request.Kind && held.Overlaps(neighborhood))
	}
	var added []Lock
	merged, replacedCount := request, 0
	for _, held := range t.locks {
		if !isReplaced(held) {
			continue
		}
		if replacedCount++; held.Kind == request.Kind {
			merged.Start, merged.End = min(merged.Start, held.Start), max(merged.End, held.End)
			continue
		}
		if head := held; held.Start < request.Start {
			head.End = request.Start - 1
			added = append(added, head)
		}
		if tail := held; held.End > request.End {
			tail.Start = request.End + 1
			added = append(added, tail)
		}
	}
	if request.Kind != Unlocked {
		added = append(added, merged)
	}
	if len(t.locks)-replacedCount+len(added) > MaxLockCount {
		return ErrTooManyLocks
	}
	if replacedCount > 0 {
		t.RemoveLocks(isReplaced)
	}
	t.locks = append(t.locks, added...)
	return nil
}

// SetReleaseDeadline changes the locks that were requested through handle.
func (t *Table) SetReleaseDeadline(handle uint64, deadline time.Time) {
	for index, held := range t.locks {
		if held.Handle == handle {
			t.locks[index].ReleaseDeadline = deadline
		}
	}
}

// RemoveLocks reports whether any lock has satisfied isRemoved.
func (t *Table) RemoveLocks(isRemoved func(Lock) bool) (hasRemoved bool) {
	formerCount := len(t.locks)
	t.locks = slices.DeleteFunc(t.locks, isRemoved)
	return len(t.locks) < formerCount
}
