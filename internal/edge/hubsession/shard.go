package hubsession

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/lease"
	"leasefs/internal/edge/feed"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/replica"
)

const (
	// HeartbeatInterval is the longest time between two renewals.
	HeartbeatInterval = time.Second
	// ReconnectInterval replaces HeartbeatInterval while a shard has no lease session.
	ReconnectInterval = 250 * time.Millisecond
	// LongPollWait is how long the hub holds a poll that has no answer.
	LongPollWait = 50 * time.Second
	// HeartbeatTimeout bounds one renewal.
	HeartbeatTimeout = 3 * time.Second
	// DisconnectTimeout outlasts a hub election, so that a failover delays operations and refuses none.
	DisconnectTimeout = 5 * time.Second
	// RenewalRecordInterval is how often a renewal is written to disk, which also proves that the disk works.
	RenewalRecordInterval = 10 * time.Second
	// DiskTimeout stops the renewals of a machine whose disk hangs.
	DiskTimeout = 10 * time.Second
)

// Shard is the lease session and the feed of one hub shard.
type Shard struct {
	config     *host.Config
	index      uint32
	epoch      uint64 // the epoch that the lease session was opened with
	generation uint64 // 0 while the lease session is not open
	// lastGeneration is that of the last OpenSession response, in any primary term.
	lastGeneration   uint64
	revivalTime      time.Duration // when the last OpenSession succeeded
	hasListedLeases  bool
	revocationCursor uint64

	term                 leaseclient.Term
	isTermWithheld       bool          // see ExtendTerm
	hasUnconfirmedFences bool          // see api.OpenSessionResponse
	lastRenewalTime      int64         // see api.OpenSessionRequest
	lastLeaseTerm        int64         // likewise; unlike term, it outlasts a failover
	formerTermEnd        time.Duration // of the partner's last term by this machine's clock, or 0
	contact              contactState

	progress *feed.Progress
	// requiredCursor must be reached before the leases found at the hub may be used.
	requiredCursor uint64

	restores    recovery
	openFiles   openFileReport
	attachments attachment.Set
}

// Index returns the number of the shard.
func (s *Shard) Index() uint32 { return s.index }

// Epoch returns the epoch that the lease session was opened with.
func (s *Shard) Epoch() uint64 { return s.epoch }

// Generation returns 0 while the lease session is not open.
func (s *Shard) Generation() uint64 { return s.generation }

// LastGeneration returns the generation of the last OpenSession response, in any primary term.
func (s *Shard) LastGeneration() uint64 { return s.lastGeneration }

// RevivalTime returns the last time at which a directory could move above the leases.
func (s *Shard) RevivalTime() time.Duration { return s.revivalTime }

// HasListedLeases reports whether the hub has listed the office's leases in this primary term.
func (s *Shard) HasListedLeases() bool { return s.hasListedLeases }

// RevocationCursor returns the position up to which the office has applied the shard's revocations.
func (s *Shard) RevocationCursor() uint64 { return s.revocationCursor }

// Term returns the present lease term, whose duration is 0 if it is unknown.
func (s *Shard) Term() leaseclient.Term { return s.term }

// RequiredCursor must be reached before the leases found at the hub may be used.
func (s *Shard) RequiredCursor() uint64 { return s.requiredCursor }

// Attachments returns the state that other packages keep with the shard.
func (s *Shard) Attachments() *attachment.Set { return &s.attachments }

// HubClock returns the hub's clock in the last renewal.
func (s *Shard) HubClock() *api.HubClock { return s.contact.hubClock }

// HubClockTime returns when HubClock arrived.
func (s *Shard) HubClockTime() time.Duration { return s.contact.hubClockTime }

// ContactTime returns when the last renewal arrived, unless the shard was recovering.
func (s *Shard) ContactTime() time.Duration { return s.contact.contactTime }

// MustResynchronize reports whether a restored shard waits for this office to reconcile its leases.
func (s *Shard) MustResynchronize() bool { return s.restores.mustResynchronize }

// AwaitedOffice returns an office that a restored shard waits for, or "".
func (s *Shard) AwaitedOffice() string { return s.restores.awaitedOffice }

// RestoredCursor returns the feed position below which a catalog is from before a restore.
func (s *Shard) RestoredCursor() uint64 { return s.restores.restoredCursor }

// EpochStart returns the value of api.OpenSessionResponse.
func (s *Shard) EpochStart() uint64 { return s.restores.epochStart }

// contactState describes the last renewals of a shard.
type contactState struct {
	renewalSendTime time.Duration // of the last renewal that arrived, with or without a term
	hubClock        *api.HubClock // in the last renewal
	hubClockTime    time.Duration // when it arrived
	contactTime     time.Duration // when the last renewal's response arrived, unless the shard was recovering
	contactRunTime  time.Duration // the same moment by replica.PrimaryTerm.ReadRunTime
	lateRunTime     time.Duration // of the last NoteLateRenewal, by the same clock
	contactTimeout  lease.AdaptiveTimeout
	// isLastHeartbeatRenewed is cleared by a heartbeat that is withheld, fails or omits the shard.
	isLastHeartbeatRenewed bool
}

func (s *Shard) now() time.Duration { return s.config.Scheduler.Now() }

// IsConnected reports whether operations should wait for the shard. Silence while this process was starved, or after late renewals, is no outage.
// Without a renewal it returns false after DisconnectTimeout and lease.MaxExtraTimeout at the latest.
func (s *Shard) IsConnected() bool {
	if s.HasRecentContact() {
		return true
	}
	extraTimeout := min(max(s.contact.lateRunTime-s.contact.contactRunTime, 0)+s.GetExtraTimeout(), lease.MaxExtraTimeout)
	if s.contact.isLastHeartbeatRenewed && s.IsOpen() && !s.IsRecovering() {
		extraTimeout = lease.MaxExtraTimeout // the next heartbeat, or its response, is waiting for a processor
	}
	return s.config.PrimaryTerm.ReadRunTime()-s.contact.contactRunTime < DisconnectTimeout+extraTimeout
}

// HasRecentContact reports whether a renewal has arrived within DisconnectTimeout.
func (s *Shard) HasRecentContact() bool {
	return s.now()-s.contact.contactTime < DisconnectTimeout
}

// IsOpen reports whether the shard has a lease session of the present epoch.
func (s *Shard) IsOpen() bool {
	return s.generation != 0 && s.epoch == s.config.PrimaryTerm.State().Epoch
}

// IsTermValid reports whether this machine's clock is before the end of the shard's lease term.
func (s *Shard) IsTermValid() bool {
	return s.term.GetRemaining(s.now()) > 0
}

// GetRemainingTerm returns the time until the end of the shard's lease term by this machine's clock.
func (s *Shard) GetRemainingTerm() time.Duration { return s.term.GetRemaining(s.now()) }

// GetStandbyTerm returns the start and the duration of the lease term by the standby's clock.
func (s *Shard) GetStandbyTerm() (start replica.ClockReading, duration time.Duration) {
	return s.term.StandbyStart, s.term.GetStandbyDuration()
}

// IsTermConfirmed reports whether the standby has recently vouched for the lease term.
func (s *Shard) IsTermConfirmed() bool {
	return s.config.PrimaryTerm.IsTermConfirmed(s.GetStandbyTerm())
}

// GetExtraTimeout returns how much longer than usual a wait for the shard may take, because its renewals have been late.
func (s *Shard) GetExtraTimeout() time.Duration { return s.contact.contactTimeout.Extra() }

// MayHaveExpired reports whether another office may have been given the leases of shard.
func (s *Shard) MayHaveExpired() bool {
	return !s.IsTermValid() && (s.term.Duration > 0 || s.now() >= s.formerTermEnd)
}

// HasStandbyPassedTerm reports whether the standby's clock is beyond the end of the shard's term. If that term is still
// valid, this machine's clock has been frozen.
func (s *Shard) HasStandbyPassedTerm() bool {
	start, latest := s.term.StandbyStart, s.config.PrimaryTerm.ReadStandbyClock()
	return !s.term.IsStandbyStartOld && start.BootID != "" && latest.BootID == start.BootID && latest.Time >= start.Time+s.term.Duration
}

// EndTerm follows the evidence of another clock that the shard's term has passed.
func (s *Shard) EndTerm() {
	s.term.Start, s.formerTermEnd = min(s.term.Start, s.now()-s.term.Duration), 0
}

// recovery is what the office knows of a shard's restores.
type recovery struct {
	mustResynchronize bool

	awaitedOffice  string
	restoredCursor uint64 // a catalog with a lower cursor is from before a restore
	epochStart     uint64 // see api.OpenSessionResponse
}

// PrecedesEpoch reports whether a feed position or a fence is from before the restore of a backup. 0 is unknown.
func (s *Shard) PrecedesEpoch(position, fence uint64) bool {
	return position != 0 && position < s.restores.epochStart || fence != 0 && fence < s.restores.epochStart
}

// IsCatalogFresh reports whether the hub would announce a new name to this office before committing it.
func (s *Shard) IsCatalogFresh() bool { return s.progress.IsFresh(s.now()) }

// Cursor returns the feed position of the catalog, which is 0 until the first response.
func (s *Shard) Cursor() uint64 { return s.progress.Cursor }

// CurrentTime returns the time before which the catalog has every commit.
func (s *Shard) CurrentTime() time.Duration { return s.progress.CurrentTime }

// Progress returns what the follower of the shard's feed keeps updating.
func (s *Shard) Progress() *feed.Progress { return s.progress }

// HasTermLapsed reports whether the shard has had a term, which has ended.
func (s *Shard) HasTermLapsed() bool {
	return s.term.Duration > 0 && !s.IsTermValid()
}

// IsRecovering reports whether the shard has been restored, and waits for this office or another.
func (s *Shard) IsRecovering() bool {
	return s.restores.mustResynchronize || s.restores.awaitedOffice != ""
}

// IsRenewing is IsConnected for a shard that may be recovering.
func (s *Shard) IsRenewing() bool {
	return s.IsConnected() || s.IsRecovering() && s.now()-s.contact.renewalSendTime < DisconnectTimeout
}
