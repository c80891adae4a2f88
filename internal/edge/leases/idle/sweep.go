package idle

import (
	"slices"
	"time"

	"leasefs/internal/edge/leaseclient"
)

const (
	absentLeaseIdleTime = time.Minute
	// Above maxIdleLeases, the leases unused for surplusLeaseIdleTime are returned.
	maxIdleLeases        = 200_000
	surplusLeaseIdleTime = time.Hour
	// LeaseSweepInterval is the time between two searches for idle leases.
	LeaseSweepInterval = 30 * time.Second
	// SweepStepInterval is the time between the steps of one search.
	SweepStepInterval = 10 * time.Millisecond
	// maxStepLength bounds the directories and catalog lookups of one step, which holds the mutex.
	maxStepLength = 128
)

// sweep is the rest of a search for idle leases.
type sweep struct {
	directoryIDs []string
	due          []*leaseclient.Lease // of one directory
	ownerNames   []string             // of that directory; nil until they are needed
}

// IsSweeping reports whether the last ReturnIdleLeases has left leases for the next.
func (r *Releaser) IsSweeping() bool { return len(r.sweep.directoryIDs)+len(r.sweep.due) > 0 }

// ReturnIdleLeases makes one step of the search for name leases that are more useful to other offices than to this one.
func (r *Releaser) ReturnIdleLeases() {
	s, now := &r.sweep, r.monitor.Now()
	if !r.IsSweeping() {
		s.directoryIDs = slices.Sorted(r.leaseTable.LeasedDirectories)
	}
	var idle []leaseclient.Ref
	for stepLength := 0; stepLength < maxStepLength && r.IsSweeping(); stepLength++ {
		if len(s.due) == 0 {
			s.due = r.leaseTable.SelectNameLeases(s.directoryIDs[0], func(held *leaseclient.Lease) bool { return r.isDue(held, now) })
			s.directoryIDs, s.ownerNames = s.directoryIDs[1:], nil
			continue
		}
		held := s.due[0]
		if s.due = s.due[1:]; r.leaseTable.Get(held.Key) != held || !r.shouldReturnLease(held, now) || r.isOwnerFileOfHeldDocument(held) {
			continue
		}
		if r.config.Patterns.GetSetRules().GetLeaseKey(held.Key, nil) != held.Key && r.catalog.Get(held.Key).GetInode() == nil {
			idle = append(idle, held.Ref) // an absent member leaves its set
		} else {
			idle = append(idle, r.ListSetLeases(held)...)
		}
	}
	r.leases.ReleaseLeases(idle...)
}

// isDue reports whether a sweep must examine held. It looks each name up in the catalog once after each use.
func (r *Releaser) isDue(held *leaseclient.Lease, now time.Duration) bool {
	return r.isSurplus(held, now) || held.LookupTime <= held.UseTime && now-held.UseTime > absentLeaseIdleTime
}

func (r *Releaser) isSurplus(held *leaseclient.Lease, now time.Duration) bool {
	return held.IsShared && now-held.UseTime > SharedLeaseIdleTime ||
		r.leaseTable.Len() > maxIdleLeases && now-held.UseTime > surplusLeaseIdleTime
}

func (r *Releaser) shouldReturnLease(held *leaseclient.Lease, now time.Duration) bool {
	if !r.isDue(held, now) || !r.hub.GetShard(held.Key.DirectoryID).IsConnected() || !r.IsNameIdle(held.Key) {
		return false
	}
	held.LookupTime = now
	return r.isSurplus(held, now) || r.catalog.Get(held.Key).GetInode() == nil && !r.isLeaseKeyOfMember(held.Key)
}

func (r *Releaser) isOwnerFileOfHeldDocument(held *leaseclient.Lease) (isFound bool) {
	if !r.config.Patterns.IsOwnerFile(held.Key.Name) {
		return false
	}
	if r.sweep.ownerNames == nil {
		r.sweep.ownerNames = append([]string{}, r.listOwnerNames(held.Key.DirectoryID, r.config.Patterns.ListCompanions)...)
	}
	_, isFound = slices.BinarySearch(r.sweep.ownerNames, held.Key.Name)
	return isFound
}
