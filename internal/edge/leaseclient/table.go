// Package leaseclient is an office's side of the lease protocol: the leases that it holds, the fences that it has
// released, and the term of each shard's lease session.
//
// It reads no clock and calls no other node. It reads its store only in Load and LoadPart. The caller serializes all calls.
//
// Invariants:
//   - A released fence is recorded in the same batch that drops its lease, and stays recorded until the hub
//     has acknowledged the release.
//   - The exclusions of a directory lease only grow.
//   - A term counts from a clock reading taken before its renewal was sent.
//
// Key layout, below replica.PrefixLease:
//
//	held/<directory>/<name>        api.HeldLease; an empty name is the directory lease
//	excluded/<directory>/<name>    a name that the directory lease does not cover
//	released/<directory>/...    api.LeaseRelease that the hub has not acknowledged
package leaseclient

import (
	"iter"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

const (
	heldPrefix     = replica.PrefixLease + "held/"
	excludedPrefix = replica.PrefixLease + "excluded/"
	releasedPrefix = replica.PrefixLease + "surrendered/"
)

// Ref identifies one grant. A key without a name stands for the directory lease.
type Ref struct {
	Key   namespace.Key
	Fence uint64
}

// DecodeRef returns the grant that a message of the hub protocol names.
func DecodeRef(message interface {
	GetKey() *api.Key
	GetFence() uint64
},
) Ref {
	return Ref{namespace.DecodeKey(message.GetKey()), message.GetFence()}
}

// Lease is a name lease, or a directory lease.
type Lease struct {
	Ref
	IsShared     bool   // several offices write the name
	IsMigratory  bool   // it is returned after its first edit; not stored
	HasWriteOpen bool   // a file has been opened for writing under it; not stored
	IsImplicit   bool   // taken from the directory lease; the hub may have no record of the name
	IsTransient  bool   // it has served no edit, and is released once it is idle; see SetTransient
	HasRangeLock bool   // a read-only handle has locked the file under it; not stored
	FeedPosition uint64 // which the catalog must reach before the lease is used
	UseTime      time.Duration
	// LookupTime is when the sweep of idle leases last looked the name up.
	LookupTime time.Duration
	// ReservedUntil defers recalls until the operation that asked for the lease has had its turn.
	ReservedUntil time.Duration
	// SetKey is the lease key of the set for which the office has taken this lease on a member in another directory; not stored.
	SetKey namespace.Key
	// RequestedKey is the name whose request has brought this lease; not stored.
	RequestedKey namespace.Key
	// These describe a name that programs use as a mutex, and are not stored.
	GrantTime  time.Duration // when the grant arrived, which for an implicit lease is that of its directory
	IsOrdered  bool          // the catalog has the commits of all shards from before GrantTime
	IsMutex    bool          // its hand-off waits for the saves of MutexUIDs from before UnlockTime
	MutexUIDs  []uint32      // of all who have held it under this lease
	UnlockTime time.Duration // when its last edit session or change ended
}

// GuardSaves makes the next holder wait for what uids have saved by unlockTime.
func (l *Lease) GuardSaves(uids []uint32, unlockTime time.Duration) {
	l.IsMutex, l.UnlockTime = true, max(l.UnlockTime, unlockTime)
	for _, uid := range uids {
		if !slices.Contains(l.MutexUIDs, uid) {
			l.MutexUIDs = append(l.MutexUIDs, uid)
		}
	}
}

func (l *Lease) encode() replica.Record {
	return replica.NewRecord(heldPrefix+l.Key.String(), &api.HeldLease{
		Key: l.Key.Encode(), Fence: l.Fence, Shared: l.IsShared, Implicit: l.IsImplicit, FeedPosition: l.FeedPosition, Transient: l.IsTransient,
	})
}

// Table holds an office's leases in memory, and writes each change to its store.
type Table struct {
	store           replica.Store
	nameLeases      map[string]map[string]*Lease // by directory ID, then name
	directoryLeases map[string]*Lease
	leaseCount      int
	transient       map[namespace.Key]*Lease
	exclusions      map[string]map[string]bool      // by directory ID, then name
	released        map[string]map[Ref]releaseState // by directory ID
}

// Len returns the number of name leases and directory leases.
func (t *Table) Len() int { return t.leaseCount }

// Get returns the lease on key, or nil.
func (t *Table) Get(key namespace.Key) *Lease {
	if key.Name == "" {
		return t.directoryLeases[key.DirectoryID]
	}
	return t.nameLeases[key.DirectoryID][key.Name]
}

// GetDirectoryLease returns nil if the office has none.
func (t *Table) GetDirectoryLease(directoryID string) *Lease { return t.directoryLeases[directoryID] }

// GetFence returns the fence of the lease on key, or 0.
func (t *Table) GetFence(key namespace.Key) uint64 {
	if held := t.Get(key); held != nil {
		return held.Fence
	}
	return 0
}

// IsHeld reports whether ref is in the table.
func (t *Table) IsHeld(ref Ref) bool { return t.GetFence(ref.Key) == ref.Fence }

// IsExcluded reports whether the directory lease leaves out key.
func (t *Table) IsExcluded(key namespace.Key) bool { return t.exclusions[key.DirectoryID][key.Name] }

// ListExclusions returns the sorted names that the lease on a directory leaves out, except those whose own lease isSettled accepts.
func (t *Table) ListExclusions(directoryID string, isSettled func(*Lease) bool) (keys []namespace.Key) {
	leases := t.nameLeases[directoryID]
	for name := range t.exclusions[directoryID] {
		if held := leases[name]; held == nil || !isSettled(held) {
			keys = append(keys, namespace.Key{DirectoryID: directoryID, Name: name})
		}
	}
	slices.SortFunc(keys, namespace.Key.Compare)
	return keys
}

// HoldsExclusions reports whether the office has a name lease on each name that its directory lease leaves out.
func (t *Table) HoldsExclusions(directoryID string) bool {
	for name := range t.exclusions[directoryID] {
		if t.nameLeases[directoryID][name] == nil {
			return false
		}
	}
	return true
}

// ListNameLeases returns the name leases of a directory in name order.
func (t *Table) ListNameLeases(directoryID string) []*Lease {
	return slices.SortedFunc(maps.Values(t.nameLeases[directoryID]), compareLeases)
}

// AllNameLeases is ListNameLeases in no order.
func (t *Table) AllNameLeases(directoryID string) iter.Seq[*Lease] {
	return maps.Values(t.nameLeases[directoryID])
}

// SelectNameLeases returns, in name order, the name leases of a directory for which isSelected is true.
func (t *Table) SelectNameLeases(directoryID string, isSelected func(*Lease) bool) (selected []*Lease) {
	for _, held := range t.nameLeases[directoryID] {
		if isSelected(held) {
			selected = append(selected, held)
		}
	}
	slices.SortFunc(selected, compareLeases)
	return selected
}

// LeasedDirectories yields the ID of each directory with a name lease, in no order.
func (t *Table) LeasedDirectories(yield func(string) bool) { maps.Keys(t.nameLeases)(yield) }

// ListDirectoryLeases returns the directory leases in key order.
func (t *Table) ListDirectoryLeases() []*Lease {
	return slices.SortedFunc(maps.Values(t.directoryLeases), compareLeases)
}

// SelectInDirectories returns, in key order, the leases of the directories for which isSelected is true.
func (t *Table) SelectInDirectories(isSelected func(directoryID string) bool) (selected []*Lease) {
	for directoryID, held := range t.directoryLeases {
		if isSelected(directoryID) {
			selected = append(selected, held)
		}
	}
	for directoryID, byName := range t.nameLeases {
		if isSelected(directoryID) {
			selected = slices.AppendSeq(selected, maps.Values(byName))
		}
	}
	slices.SortFunc(selected, compareLeases)
	return selected
}

// Select scans the whole table, and returns the leases for which isSelected is true in key order.
func (t *Table) Select(isSelected func(*Lease) bool) []*Lease {
	var selected []*Lease
	for _, byName := range append(slices.Collect(maps.Values(t.nameLeases)), t.directoryLeases) {
		for _, held := range byName {
			if isSelected(held) {
				selected = append(selected, held)
			}
		}
	}
	slices.SortFunc(selected, compareLeases)
	return selected
}

func compareLeases(a, b *Lease) int { return a.Key.Compare(b.Key) }

func (t *Table) index(held *Lease) {
	if t.Get(held.Key) == nil {
		t.leaseCount++
	}
	if held.Key.Name == "" {
		t.directoryLeases[held.Key.DirectoryID] = held
	} else {
		setNested(t.nameLeases, held.Key.DirectoryID, held.Key.Name, held)
	}
	if delete(t.transient, held.Key); held.IsTransient {
		t.transient[held.Key] = held
	}
}

// SetTransient changes IsTransient of the lease on key, if there is one.
func (t *Table) SetTransient(key namespace.Key, isTransient bool) {
	if held := t.Get(key); held != nil && held.IsTransient != isTransient {
		held.IsTransient = isTransient
		t.AddNameLease(held)
	}
}

// HasTransientLeases reports whether any lease is transient.
func (t *Table) HasTransientLeases() bool { return len(t.transient) > 0 }

// HasDirectoryLeases reports whether the office has any.
func (t *Table) HasDirectoryLeases() bool { return len(t.directoryLeases) > 0 }

// SelectTransient returns the transient leases for which isSelected is true, in key order.
func (t *Table) SelectTransient(isSelected func(*Lease) bool) (selected []*Lease) {
	for _, held := range t.transient {
		if isSelected(held) {
			selected = append(selected, held)
		}
	}
	slices.SortFunc(selected, compareLeases)
	return selected
}

// AddNameLease stores held in place of any other lease on its name, unless its fence is released.
func (t *Table) AddNameLease(held *Lease) {
	if !t.IsReleased(held.Ref) {
		t.index(held)
		t.store.Apply(held.encode())
	}
}

// AddDirectoryLease stores grant, or adds its exclusions if the table has it already. The names of unacknowledged
// releases and of releasedInFlight are excluded too, since the grant may predate them. It lists a lease from before it, unless that has ended.
func (t *Table) AddDirectoryLease(grant *api.Grant, releasedInFlight []Ref, now time.Duration) {
	var writes []replica.Record
	ref := DecodeRef(grant)
	if t.IsReleased(ref) {
		return
	}
	if !t.IsHeld(ref) {
		held := &Lease{Ref: ref, FeedPosition: grant.GetFeedPosition(), UseTime: now, GrantTime: now}
		t.index(held)
		writes = append(t.clearExclusions(ref.Key), held.encode())
	}
	excludedNames := slices.Clone(grant.GetExclusions())
	for _, other := range append(t.ListReleased(ref.Key.DirectoryID), releasedInFlight...) {
		if other.Key.DirectoryID == ref.Key.DirectoryID && other.Key.Name != "" && other.Fence >= ref.Fence {
			excludedNames = append(excludedNames, other.Key.Name)
		}
	}
	slices.Sort(excludedNames)
	for _, name := range excludedNames {
		writes = append(writes, t.exclude(namespace.Key{DirectoryID: ref.Key.DirectoryID, Name: name})...)
	}
	t.apply(writes)
}

// Exclude keeps key out of the present directory lease, if there is one.
func (t *Table) Exclude(key namespace.Key) { t.apply(t.exclude(key)) }

func (t *Table) exclude(key namespace.Key) []replica.Record {
	if key.Name == "" || t.directoryLeases[key.DirectoryID] == nil || t.IsExcluded(key) {
		return nil
	}
	setNested(t.exclusions, key.DirectoryID, key.Name, true)
	return []replica.Record{{Key: excludedPrefix + key.String(), Value: []byte{1}}}
}

func (t *Table) clearExclusions(directory namespace.Key) []replica.Record {
	if t.exclusions[directory.DirectoryID] == nil {
		return nil
	}
	delete(t.exclusions, directory.DirectoryID)
	return []replica.Record{replica.NewPrefixDeletion(excludedPrefix + directory.String())}
}

// drop forgets ref if the table has it, and returns the writes that record this.
// The directory lease never covers the name again.
func (t *Table) drop(ref Ref) (writes []replica.Record) {
	if key := ref.Key; t.Get(key) != nil && t.IsHeld(ref) {
		t.leaseCount--
		delete(t.transient, key)
		writes = append(writes, replica.NewDeletion(heldPrefix+key.String()))
		if key.Name == "" {
			delete(t.directoryLeases, key.DirectoryID)
			writes = append(writes, t.clearExclusions(key)...)
		} else {
			deleteNested(t.nameLeases, key.DirectoryID, key.Name)
		}
	}
	return append(writes, t.exclude(ref.Key)...)
}

// listImplicit returns the name leases that were taken from ref, if it is a directory lease.
func (t *Table) listImplicit(ref Ref) []*Lease {
	if ref.Key.Name != "" {
		return nil
	}
	return t.SelectNameLeases(ref.Key.DirectoryID, func(held *Lease) bool { return held.IsImplicit && held.Fence == ref.Fence })
}

// Revoke drops a lease that the hub has revoked, with the name leases that were taken from it.
func (t *Table) Revoke(ref Ref) {
	writes := t.drop(ref)
	for _, held := range t.listImplicit(ref) {
		writes = append(writes, t.drop(held.Ref)...)
	}
	for _, released := range t.SelectReleased(true, func(directoryID string) bool { return directoryID == ref.Key.DirectoryID }) {
		if released == ref || ref.Key.Name == "" && released.Fence == ref.Fence {
			writes = append(writes, t.markLost(released))
		}
	}
	t.apply(writes)
}

// DropUnlisted drops the leases that grants does not contain, which is the hub's list for the directories for which isListed is true.
func (t *Table) DropUnlisted(grants []*api.Grant, isListed func(directoryID string) bool) {
	isGranted := map[Ref]bool{}
	for _, grant := range grants {
		ref := DecodeRef(grant)
		isGranted[ref] = true
		for _, name := range grant.GetExclusions() {
			if excluded := (Ref{namespace.Key{DirectoryID: ref.Key.DirectoryID, Name: name}, ref.Fence}); !isGranted[excluded] {
				isGranted[excluded] = false
			}
		}
	}
	for _, released := range t.SelectReleased(true, isListed) {
		if isHeld, isMentioned := isGranted[released]; !isHeld && (isMentioned || !isGranted[Ref{released.Key.Directory(), released.Fence}]) {
			t.store.Apply(t.markLost(released))
		}
	}
	for _, held := range t.SelectInDirectories(isListed) {
		isHeld, isMentioned := isGranted[held.Ref]
		if !isMentioned && held.IsImplicit {
			isHeld = isGranted[Ref{held.Key.Directory(), held.Fence}]
		}
		if !isHeld {
			t.apply(t.drop(held.Ref))
		}
	}
}

func (t *Table) apply(writes []replica.Record) {
	if len(writes) > 0 {
		t.store.Apply(writes...)
	}
}

func setNested[K comparable, V any](table map[string]map[K]V, directoryID string, key K, value V) {
	if table[directoryID] == nil {
		table[directoryID] = map[K]V{}
	}
	table[directoryID][key] = value
}

func deleteNested[K comparable, V any](table map[string]map[K]V, directoryID string, key K) {
	if delete(table[directoryID], key); len(table[directoryID]) == 0 {
		delete(table, directoryID)
	}
}
