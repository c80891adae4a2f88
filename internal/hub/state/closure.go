package state

import (
	"slices"

	"leasefs/internal/core/lease"
)

// CountLeases returns the number of leases that the lease sessions of office hold, expired ones included.
func (v LeaseView) CountLeases(office string) (leaseCount int) {
	for _, session := range v.ListSessions() {
		if session.Holder.Office == office {
			leaseCount += len(v.ListGrants(lease.DecodeHolder(session.Holder)))
		}
	}
	return leaseCount
}

func (v OfficeView) countClosures() (closureCount uint64) {
	v.scanKeys(prefixClosure, func(string) bool {
		closureCount++
		return true
	})
	return closureCount
}

// OmitClosedOffices removes the closed offices from those of an api.OfficeList that precedes a closure. In a later
// list they have enrolled again.
func (v OfficeView) OmitClosedOffices(offices []string, closureCount uint64) []string {
	if closureCount >= v.countClosures() {
		return offices
	}
	return slices.DeleteFunc(slices.Clone(offices), func(office string) bool { return v.hasKey(joinParts(prefixClosure, office)) })
}

// closeOffice deletes what makes a restore or garbage collection wait for the requester's office.
// Its leases expire as usual, because a filer that is cut off may still use them.
func (t *sessionTable) closeOffice() {
	keys := []string{joinParts(prefixRegistration, t.holder.Office)}
	t.scanKeys(joinParts(prefixUsage, t.holder.Office), func(key string) bool {
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		t.deleteKey(key)
	}
	t.setValue(joinParts(prefixClosure, t.holder.Office), nil)
	t.endRestoreSession()
	t.reportOffices()
}
