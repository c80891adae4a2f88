package hubsession

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/replica"
)

// CloseLeaseSession makes the heartbeat task open a new lease session for shard.
func (h *Sessions) CloseLeaseSession(shard *Shard) {
	shard.generation = 0
	h.monitor.HeartbeatDue().Broadcast()
}

// MarkUnrenewed follows a heartbeat that is withheld, or has ended and is not applied yet.
func MarkUnrenewed(shards []*Shard) {
	for _, shard := range shards {
		shard.contact.isLastHeartbeatRenewed = false
	}
}

// BeginOpen closes the shard's lease session, and returns the request that opens the next one.
func (s *Shard) BeginOpen() *api.OpenSessionRequest {
	s.generation, s.epoch = 0, s.config.PrimaryTerm.State().Epoch
	return &api.OpenSessionRequest{
		Shard: s.index, RevocationCursor: s.revocationCursor, PreviousGeneration: s.lastGeneration,
		ListLeases: !s.hasListedLeases || s.isTermWithheld, LastRenewalTime: s.lastRenewalTime, LastLeaseTerm: s.lastLeaseTerm,
		MayHaveExpired: s.MayHaveExpired() || s.HasStandbyPassedTerm(),
	}
}

// NoteOpenResponse precedes the reconciliation of the leases with opened, and clears its MayReclaim after a new epoch.
func (s *Shard) NoteOpenResponse(opened *api.OpenSessionResponse) {
	if s.contact.hubClock, s.contact.hubClockTime = opened.GetClock(), s.now(); opened.GetHasUnconfirmedFences() {
		s.EndTerm()
	}
	opened.MayReclaim = opened.GetMayReclaim() && opened.GetEpochStart() == s.restores.epochStart // a new epoch ends every lease
}

// RequireCursor keeps the leases of shard unusable until the catalog has reached position.
func (h *Sessions) RequireCursor(shard *Shard, position uint64) {
	shard.requiredCursor = position
	h.StoreShardLease(shard)
}

// FinishOpen follows the reconciliation of the leases with opened, and precedes ExtendTerm.
func (s *Shard) FinishOpen(opened *api.OpenSessionResponse) {
	s.restores.mustResynchronize, s.restores.awaitedOffice = opened.GetMustResynchronize(), opened.GetAwaitedOffice()
	s.generation, s.lastGeneration, s.revocationCursor = opened.GetGeneration(), opened.GetGeneration(), opened.GetRevocationCursor()
	s.openFiles, s.hasListedLeases = openFileReport{}, true
	s.restores.epochStart, s.restores.restoredCursor, s.hasUnconfirmedFences = opened.GetEpochStart(), opened.GetRestorePosition(), opened.GetHasUnconfirmedFences()
	// A shard that waits verifies no path, and none has moved above the leases unless their term has lapsed.
	if s.restores.awaitedOffice == "" || !s.IsTermValid() || !s.IsTermConfirmed() {
		s.revivalTime = s.now()
	}
}

// FinishResynchronization follows the restored shard's confirmation that the office has reconciled its leases.
func (s *Shard) FinishResynchronization() { s.restores.mustResynchronize = false }

// AcceptRenewal reports whether the lease session continues with renewal, and closes it if the hub requires a new one.
func (h *Sessions) AcceptRenewal(shard *Shard, renewal *api.ShardRenewal) bool {
	if renewal.GetError() != nil {
		if IsSessionError(renewal.GetError().GetCode()) {
			h.CloseLeaseSession(shard)
		}
		return false
	}
	shard.contact.hubClock, shard.contact.hubClockTime = renewal.GetClock(), h.monitor.Now()
	if shard.isTermWithheld && renewal.GetAwaitedOffice() == "" && !shard.restores.mustResynchronize {
		h.CloseLeaseSession(shard) // the next one lists the leases that no other office has reclaimed, with new fences
		return false
	}
	shard.restores.awaitedOffice = renewal.GetAwaitedOffice()
	if list := renewal.GetOfficeList(); list != nil && !shard.IsRecovering() {
		h.officeList = list
		h.primaryTerm.Apply(replica.NewRecord(officeListKey, list))
	}
	return true
}

// NoteRenewal precedes ExtendTerm for an accepted renewal of a shard that is not recovering.
func (s *Shard) NoteRenewal(renewal *api.ShardRenewal, sendTime time.Duration) {
	s.contact.isLastHeartbeatRenewed = true
	s.contact.contactTimeout.Observe(s.now(), s.now()-sendTime-lease.OrdinaryRenewalLatency)
	if s.term.Duration == 0 { // while a restored hub gave no term, other offices may have changed this one's names
		s.requiredCursor = max(s.requiredCursor, renewal.GetFeedPosition())
	}
}

// NoteLateRenewal follows the hub's report that the shard has not answered the heartbeat of sendTime yet, but is alive.
// Operations keep waiting for it. The term, the freshness and the labels of reads depend only on renewals.
func (s *Shard) NoteLateRenewal(sendTime time.Duration) {
	if s.IsConnected() && !s.IsRecovering() {
		s.contact.lateRunTime = s.config.PrimaryTerm.ReadRunTime()
		s.contact.contactTimeout.Observe(s.now(), s.now()-sendTime-lease.OrdinaryRenewalLatency)
	}
}

// ExtendTerm counts the term from before the renewal was sent, so a delayed response extends nothing.
func (h *Sessions) ExtendTerm(shard *Shard, sendTime time.Duration, standby replica.ClockReading, term time.Duration) {

	if !shard.IsRecovering() {
		shard.contact.contactTime, shard.contact.contactRunTime = h.monitor.Now(), h.primaryTerm.ReadRunTime()
	}
	// The archive lacks an expiry during an outage of the object store, so only the awaited offices know who has the leases.
	shard.contact.renewalSendTime = max(shard.contact.renewalSendTime, sendTime)
	if shard.isTermWithheld = shard.hasUnconfirmedFences || shard.restores.awaitedOffice != "" && shard.MayHaveExpired(); shard.isTermWithheld {
		return
	}
	shard.lastRenewalTime, shard.lastLeaseTerm = shard.contact.hubClock.GetWallTime(), int64(term)
	previous, isStandbyStartOld := shard.term, h.primaryTerm.State().Mode != replica.ModePaired
	shard.term.Extend(leaseclient.Term{Duration: term, Start: sendTime, StandbyStart: standby, IsStandbyStartOld: isStandbyStartOld, HubTime: shard.lastRenewalTime})
	if current := shard.term.StandbyStart; current.BootID != previous.StandbyStart.BootID || previous.IsStandbyStartOld && current != previous.StandbyStart {
		h.StoreShardLease(shard) // the partner has returned, and may be unable to confirm the stored term
	}
}
