package leaseclient

import (
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// leasesPerDigest balances the size of the digests against that of the list for one that differs.
const leasesPerDigest = 512

// ComputeDigests summarizes the leases in the directories for which isSelected is true. A directory differs from the hub's
// if only its list can settle a lease: a directory lease, whose exclusions may have grown, or a journal's without its database's.
func (t *Table) ComputeDigests(isSelected func(directoryID string) bool) lease.Digests {
	digests := make(lease.Digests, min(1+t.leaseCount/leasesPerDigest, lease.MaxDigestCount))
	for directoryID := range t.directoryLeases {
		if isSelected(directoryID) {
			digests.MarkDifferent(directoryID)
		}
	}
	for directoryID, byName := range t.nameLeases {
		if !isSelected(directoryID) {
			continue
		}
		for _, held := range byName {
			digests.AddLease(held.Key, held.Fence)
			if database, isJournal := namespace.GetDatabaseKey(held.Key); held.IsImplicit || isJournal && t.Get(database) == nil {
				digests.MarkDifferent(directoryID)
			}
		}
	}
	return digests
}
