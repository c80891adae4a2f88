package state

// The archive lacks a lease that expired and went to another office during an outage of the object store. An office
// whose term may have lapsed before a restore therefore keeps its leases only under new fences.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// confirmFences precedes the storing of a reopened session. It replaces unconfirmed fences only after the wait,
// because a new fence would outrank the one that an awaited office may still reclaim.
func (t *sessionTable) confirmFences(session *api.SessionRecord, mayHaveExpired bool) {
	if t.Offices().MustResynchronize(t.holder.Office) {
		session.HasUnconfirmedFences = mayHaveExpired
		return
	}
	if !session.HasUnconfirmedFences || slices.ContainsFunc(t.Offices().ListOffices(), t.Offices().IsAwaited) {
		return
	}
	session.HasUnconfirmedFences = false
	for _, grant := range t.Leases().ListGrants(t.holder) {
		key := namespace.DecodeKey(grant.Key)
		if key.Name == "" || !t.precedesRestore(grant.Fence) { // an office returns its directory leases before it resynchronizes
			continue
		}
		held, _ := t.GetLease(key)
		held.Fence = t.AllocateFence()
		t.leases.PutLease(key, held)
		record := getRecord[api.LeaseRecord](t.View, joinKey(prefixLease, key))
		record.FormerFence = grant.Fence
		t.putRecord(joinKey(prefixLease, key), record)
	}
}

// checkFencesConfirmed refuses a command that changes names under unconfirmed fences, unless a lost hub has answered it.
func (t *sessionTable) checkFencesConfirmed() *api.HubError {
	request := t.command.GetCommit().GetRequest()
	usesFences := t.command.GetPrepare() != nil || request != nil && !request.Resent && request.Outcome == nil && !request.Salvaged
	if !usesFences || request.GetIsStaged() || t.command.GetPrepare().GetCommit().GetIsStaged() || !t.GetSession(t.holder).GetHasUnconfirmedFences() {
		return nil
	}
	// Nobody reopens an abandoned lease session. Its replay needs no fence, and waits only until the other offices have reclaimed theirs.
	part := t.command.GetPrepare()
	if isReplay := part.GetCommit().GetSalvaged() || part.GetRemoveDirectory().GetSalvaged(); isReplay && !slices.ContainsFunc(t.Offices().ListOffices(), t.Offices().IsAwaited) {
		if mutations := part.GetCommit().GetMutations(); len(mutations) > 0 && mutations[0].Revision >= 3 {
			return nil
		}
		return NewError(api.HubError_BUSY, "lease session %q was abandoned before the restored hub had confirmed its fences", t.holder.SessionID)
	}
	return NewUnconfirmedFencesError(t.holder.Office)
}

// NewUnconfirmedFencesError returns the refusal of a request that office must repeat after it has reopened its lease session.
func NewUnconfirmedFencesError(office string) *api.HubError {
	return NewError(api.HubError_UNAVAILABLE, "the hub has been restored, and office %q has yet to get new fences for its leases", office)
}

// followsReplacedFence reports whether m was saved under a valid lease, and shares its group with a mutation whose fence has not outlasted a restore.
func (s *sessionCopier) followsReplacedFence(m *mutation) bool {
	return m.isFenceCurrent && m.Mode == api.Mutation_NORMAL &&
		slices.ContainsFunc(s.group.mutations, func(other *mutation) bool {
			return !other.isFenceCurrent && s.precedesRestore(other.Fence) && other.Fence < m.Fence
		})
}
