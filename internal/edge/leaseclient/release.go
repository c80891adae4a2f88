package leaseclient

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// releaseState describes a release that the hub has not acknowledged.
type releaseState struct {
	followsCommit, isLost bool // see api.LeaseRelease
}

func getReleaseState(release *api.LeaseRelease) releaseState {
	return releaseState{len(release.GetAfter()) > 0, release.GetIsLost()}
}

// CanCommitWith reports whether the office has ref, or has released it only for the time after its commits.
func (t *Table) CanCommitWith(ref Ref) bool {
	state := t.released[ref.Key.DirectoryID][ref]
	return t.IsHeld(ref) || state.followsCommit && !state.isLost
}

// GetWaitingFence returns the fence whose release waits for a commit, or 0. key cannot be acquired before that commit.
func (t *Table) GetWaitingFence(key namespace.Key) (fence uint64) {
	for ref, state := range t.released[key.DirectoryID] {
		if ref.Key == key && state.followsCommit {
			fence = max(fence, ref.Fence)
		}
	}
	return fence
}

// markLost returns the write that ends CanCommitWith for ref, whose release follows a commit.
func (t *Table) markLost(ref Ref) replica.Record {
	release := replica.Load[api.LeaseRelease](t.store, formatReleasedKey(ref))
	release.IsLost = true
	t.released[ref.Key.DirectoryID][ref] = getReleaseState(release)
	return replica.NewRecord(formatReleasedKey(ref), release)
}

func formatReleasedKey(ref Ref) string {
	return fmt.Sprintf("%s%s/%d", releasedPrefix, ref.Key, ref.Fence)
}

// IsReleased reports whether ref has a release that the hub has not acknowledged.
func (t *Table) IsReleased(ref Ref) bool {
	_, isReleased := t.released[ref.Key.DirectoryID][ref]
	return isReleased
}

// ListReleased returns the unacknowledged releases of a directory in no particular order.
func (t *Table) ListReleased(directoryID string) []Ref {
	return slices.Collect(maps.Keys(t.released[directoryID]))
}

// CountReleased returns the number of unacknowledged releases.
func (t *Table) CountReleased() (count int) {
	for _, refs := range t.released {
		count += len(refs)
	}
	return count
}

// SelectReleased returns, in key order, the unacknowledged releases that follow a commit, or else the others, in the directories
// for which isSelected is true.
func (t *Table) SelectReleased(followsCommit bool, isSelected func(directoryID string) bool) (selected []Ref) {
	for directoryID, refs := range t.released {
		if !isSelected(directoryID) {
			continue
		}
		for ref, state := range refs {
			if state.followsCommit == followsCommit {
				selected = append(selected, ref)
			}
		}
	}
	slices.SortFunc(selected, func(a, b Ref) int { return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Fence, b.Fence)) })
	return selected
}

// Release gives up fences for good, whether or not the table has them. It returns the new releases, which
// may be sent once position is durable in two places.
func (t *Table) Release(refs ...Ref) (releases []*api.LeaseRelease, position uint64) {
	return t.ReleaseAfter(nil, refs...)
}

// ReleaseAfter is Release for leases that the hub must keep until commits have their outcomes.
func (t *Table) ReleaseAfter(commits []*api.CommitRef, refs ...Ref) (releases []*api.LeaseRelease, position uint64) {
	var writes []replica.Record
	isInCall := map[Ref]bool{}
	for _, ref := range refs {
		if t.IsReleased(ref) {
			continue
		}
		isInCall[ref] = true
		release := &api.LeaseRelease{Key: ref.Key.Encode(), Fence: ref.Fence, IsTransient: t.transient[ref.Key] != nil && t.IsHeld(ref), After: commits}
		for _, held := range t.listImplicit(ref) {
			release.KeepNames = append(release.KeepNames, held.Key.Name)
		}
		if ref.Key.Name == "" { // a commit in flight may still need the directory lease's fence
			for _, other := range t.SelectReleased(true, func(directoryID string) bool { return directoryID == ref.Key.DirectoryID }) {
				if other.Fence == ref.Fence && !isInCall[other] {
					release.KeepNames = append(release.KeepNames, other.Key.Name)
				}
			}
		}
		setNested(t.released, ref.Key.DirectoryID, ref, getReleaseState(release))
		releases = append(releases, release)
		writes = append(append(writes, t.drop(ref)...), replica.NewRecord(formatReleasedKey(ref), release))
	}
	if len(releases) == 0 {
		return nil, 0
	}
	return releases, t.store.Apply(writes...)
}

// AcknowledgeReleases records that the hub has applied releases, and so has a record of each name that they keep.
func (t *Table) AcknowledgeReleases(releases []*api.LeaseRelease) {
	var writes []replica.Record
	for _, release := range releases {
		ref := DecodeRef(release)
		deleteNested(t.released, ref.Key.DirectoryID, ref)
		writes = append(writes, replica.NewDeletion(formatReleasedKey(ref)))
		for _, name := range release.GetKeepNames() {
			writes = append(writes, t.markExplicit(Ref{namespace.Key{DirectoryID: ref.Key.DirectoryID, Name: name}, ref.Fence})...)
		}
	}
	t.apply(writes)
}

// MarkExplicit records that the hub has a record of a name lease.
func (t *Table) MarkExplicit(ref Ref) { t.apply(t.markExplicit(ref)) }

func (t *Table) markExplicit(ref Ref) []replica.Record {
	held := t.Get(ref.Key)
	if held == nil || held.Fence != ref.Fence || !held.IsImplicit {
		return nil
	}
	held.IsImplicit = false
	return []replica.Record{held.encode()}
}

// SplitReleases returns requests that together release the leases of one shard, if they are sent in order. The names in each
// have at most about maxBytes, so a directory lease that keeps more is preceded by partial releases.
func SplitReleases(releases []*api.LeaseRelease, maxBytes int) (requests []*api.ReleaseRequest) {
	const nameOverheadBytes = 4
	current, byteCount := &api.ReleaseRequest{}, 0
	for _, release := range releases {
		part := &api.LeaseRelease{Key: release.GetKey(), Fence: release.GetFence(), IsTransient: release.GetIsTransient(), After: release.GetAfter()}
		current.Leases, byteCount = append(current.Leases, part), byteCount+proto.Size(part)
		for _, name := range release.GetKeepNames() {
			if byteCount >= maxBytes {
				part.IsPartial, requests = true, append(requests, current)
				part = &api.LeaseRelease{Key: release.GetKey(), Fence: release.GetFence()}
				current, byteCount = &api.ReleaseRequest{Leases: []*api.LeaseRelease{part}}, 0
			}
			part.KeepNames, byteCount = append(part.KeepNames, name), byteCount+len(name)+nameOverheadBytes
		}
		if byteCount >= maxBytes {
			requests, current, byteCount = append(requests, current), &api.ReleaseRequest{}, 0
		}
	}
	if len(current.GetLeases()) > 0 {
		requests = append(requests, current)
	}
	return requests
}
