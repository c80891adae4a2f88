package vfs

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/feed"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

const (
	heartbeatInterval = time.Second
	// reconnectInterval replaces heartbeatInterval while a shard has no lease session.
	reconnectInterval = 250 * time.Millisecond
	longPollWait      = 50 * time.Second
	heartbeatTimeout  = 3 * time.Second
	// A shard without a renewal for lateShardAge also gets heartbeats that wait for up to lateHeartbeatWait.
	lateShardAge      = 2 * time.Second
	lateHeartbeatWait = 10 * time.Second
	// disconnectTimeout outlasts a hub election, so that a failover delays operations and refuses none.
	disconnectTimeout = 5 * time.Second
	// renewalRecordInterval is how often a renewal is written to disk, which also proves that the disk works.
	renewalRecordInterval = 10 * time.Second
	// diskTimeout stops the renewals of a machine whose disk hangs.
	diskTimeout = 10 * time.Second
	// maxOpenAttempts bounds the OpenSession calls in flight for one shard.
	maxOpenAttempts = 2
	// maxSlowOpenTime lets the list of maxIdleLeases arrive at 1 Mbit/s.
	maxSlowOpenTime = time.Minute
)

// link is the office's state towards the hub.
type link struct {
	shards            []*shard
	renewalRecordTime time.Duration
	isRecordingLease  bool
	isAwaitingStandby bool // renewOnStandbyReturn is running
	blockingCallCount uint64
	officeList        *api.OfficeList // that of the first shard, or nil
}

// shard is the lease session and the feed of one hub shard.
type shard struct {
	index      uint32
	epoch      uint64 // the epoch that the lease session was opened with
	generation uint64 // 0 while the lease session is not open
	// lastGeneration is that of the last OpenSession response, in any primary term.
	lastGeneration uint64
	// openSerial counts the OpenSession calls; only the response to the latest one is applied.
	openSerial       uint64
	openAttemptCount int
	openTime         time.Duration
	slowOpenTime     time.Duration // how long an OpenSession took in vain since the last success; later ones get twice that
	revivalTime      time.Duration // when the last OpenSession succeeded
	hasListedLeases  bool
	isLapseNoted     bool // see branchTreesAfterLapse
	revocationCursor uint64

	term                 leaseclient.Term
	isTermWithheld       bool          // see extendTerm
	hasUnconfirmedFences bool          // see api.OpenSessionResponse
	renewalSendTime      time.Duration // of the last renewal that arrived, with or without a term
	lastRenewalTime      int64         // see api.OpenSessionRequest
	lastLeaseTerm        int64         // likewise; unlike term, it outlasts a failover
	hubClock             *api.HubClock // in the last renewal
	hubClockTime         time.Duration // when it arrived
	formerTermEnd        time.Duration // of the partner's last term by this machine's clock, or 0
	contactTime          time.Duration // when the last renewal's response arrived, unless the shard was recovering
	contactRunTime       time.Duration // the same moment by replica.PrimaryTerm.ReadRunTime
	contactTimeout       lease.AdaptiveTimeout
	// isLastHeartbeatRenewed is cleared by a heartbeat that is withheld, fails or omits the shard.
	isLastHeartbeatRenewed bool

	*feed.Progress
	outages provenance.Outages
	// requiredCursor must be reached before the leases found at the hub may be used.
	requiredCursor uint64

	recovery
	recallPollSerial uint64
	openFiles        openFileReport
}

const officeListKey = replica.PrefixLease + "offices"

func formatShardLeaseKey(index uint32) string {
	return fmt.Sprintf("%sshard/%d", replica.PrefixLease, index)
}

func (fs *FileSystem) loadLink(shardCount uint32) {
	cursors := make([]uint64, shardCount)
	for index := range shardCount {
		cursors[index] = fs.catalog.LoadCursor(index)
	}
	fs.deleteUnarchivedCommits()
	fs.officeList = replica.Load[api.OfficeList](fs.primaryTerm, officeListKey)
	fs.follower = feed.New(feedOffice{fs}, fs.scheduler, &fs.mutex, cursors)
	for index := range shardCount {
		// The hub is presumed reachable at first, so that operations wait for it instead of failing.
		shard := &shard{index: index, contactTime: fs.now()}
		shard.Progress, shard.contactRunTime = fs.follower.GetProgress(index), fs.primaryTerm.ReadRunTime()
		stored := replica.Load[api.ShardLease](fs.primaryTerm, formatShardLeaseKey(index))
		shard.revocationCursor, shard.lastGeneration, shard.requiredCursor = stored.GetRevocationCursor(), stored.GetGeneration(), stored.GetRequiredCursor()
		shard.epochStart = stored.GetEpochStart()
		shard.lastRenewalTime, shard.lastLeaseTerm = stored.GetLastRenewalTime(), stored.GetTerm()
		if primary := stored.GetPrimary(); primary.GetMachine() == fs.config.Machine && primary.GetBootId() == fs.scheduler.BootID() {
			shard.term.Duration, shard.term.Start = time.Duration(stored.GetTerm()), time.Duration(primary.GetTime())
			shard.term.StandbyStart, shard.term.IsStandbyStartOld = decodeClock(stored.GetStandby()), stored.GetIsStandbyClockOld()
		} else if primary.GetMachine() != fs.config.Machine {
			shard.term.StandbyStart, shard.term.IsStandbyStartOld = decodeClock(primary), true
		}
		if standby := stored.GetStandby(); standby.GetMachine() == fs.config.Machine && standby.GetBootId() == fs.scheduler.BootID() {
			shard.formerTermEnd = time.Duration(standby.GetTime() + stored.GetTerm())
		}
		fs.shards = append(fs.shards, shard)
	}
}

func decodeClock(clock *api.MachineClock) replica.ClockReading {
	return replica.ClockReading{Machine: clock.GetMachine(), BootID: clock.GetBootId(), Time: time.Duration(clock.GetTime())}
}

func (fs *FileSystem) encodeShardLease(shard *shard) replica.Record {
	return replica.NewRecord(formatShardLeaseKey(shard.index), &api.ShardLease{
		RevocationCursor: shard.revocationCursor,
		Generation:       shard.lastGeneration,
		RequiredCursor:   shard.requiredCursor,
		LastRenewalTime:  shard.lastRenewalTime,
		Term:             int64(shard.term.Duration),
		Primary:          &api.MachineClock{Machine: fs.config.Machine, BootId: fs.scheduler.BootID(), Time: int64(shard.term.Start)},
		Standby:          &api.MachineClock{Machine: shard.term.StandbyStart.Machine, BootId: shard.term.StandbyStart.BootID, Time: int64(shard.term.StandbyStart.Time)},

		EpochStart:        shard.epochStart,
		IsStandbyClockOld: shard.term.IsStandbyStartOld,
	})
}

func (fs *FileSystem) getShard(directoryID string) *shard {
	return fs.shards[namespace.SelectShard(directoryID, uint32(len(fs.shards)))]
}

// isConnected reports whether operations should wait for the shard. Silence while this process was starved, or after late renewals, is no outage.
func (fs *FileSystem) isConnected(shard *shard) bool {
	if fs.hasRecentContact(shard) {
		return true
	}
	extraTimeout := shard.contactTimeout.Extra()
	if shard.isLastHeartbeatRenewed && fs.isOpen(shard) && !shard.isRecovering() {
		extraTimeout = lease.MaxExtraTimeout // the next heartbeat, or its response, is waiting for the mutex
	}
	return fs.primaryTerm.ReadRunTime()-shard.contactRunTime < disconnectTimeout+extraTimeout
}

func (fs *FileSystem) hasRecentContact(shard *shard) bool {
	return fs.now()-shard.contactTime < disconnectTimeout
}

func (fs *FileSystem) isOpen(shard *shard) bool {
	return shard.generation != 0 && shard.epoch == fs.primaryTerm.State().Epoch
}

// isTermValid reports whether this machine's clock is before the end of the shard's lease term.
func (fs *FileSystem) isTermValid(shard *shard) bool {
	return shard.term.GetRemaining(fs.now()) > 0
}

// mayHaveExpired reports whether another office may have been given the leases of shard.
func (fs *FileSystem) mayHaveExpired(shard *shard) bool {
	return !fs.isTermValid(shard) && (shard.term.Duration > 0 || fs.now() >= shard.formerTermEnd)
}

// hasStandbyPassedTerm reports whether the standby's clock is beyond the end of the shard's term. If that term is still
// valid, this machine's clock has been frozen.
func (fs *FileSystem) hasStandbyPassedTerm(shard *shard) bool {
	start, latest := shard.term.StandbyStart, fs.primaryTerm.ReadStandbyClock()
	return !shard.term.IsStandbyStartOld && start.BootID != "" && latest.BootID == start.BootID && latest.Time >= start.Time+shard.term.Duration
}

// endTerm follows the evidence of another clock that the shard's term has passed.
func (fs *FileSystem) endTerm(shard *shard) {
	shard.term.Start, shard.formerTermEnd = min(shard.term.Start, fs.now()-shard.term.Duration), 0
}

func (fs *FileSystem) closeLeaseSession(shard *shard) {
	shard.generation = 0
	fs.heartbeatDue.Broadcast()
}

func (fs *FileSystem) runHeartbeats() {
	for !fs.isClosed {
		interval := heartbeatInterval
		var open, late []*shard
		for _, shard := range fs.shards {
			if shard.term.Duration > 0 {
				interval = min(interval, shard.term.Duration/4)
			}
			if fs.isOpen(shard) {
				if open = append(open, shard); fs.now()-shard.contactTime > lateShardAge || shard.contactTimeout.Extra() > heartbeatTimeout {
					late = append(late, shard)
				}
				continue
			}
			interval = min(interval, reconnectInterval)
			// A second attempt overtakes one that was lost in an outage.
			isOverdue := shard.openAttemptCount < maxOpenAttempts && fs.now()-shard.openTime > max(heartbeatTimeout, 2*shard.slowOpenTime)
			if fs.primaryTerm.State().Epoch != 0 && (shard.openAttemptCount == 0 || isOverdue) {
				shard.openAttemptCount++
				shard.openTime = fs.now()
				fs.spawn(func() { fs.openLeaseSession(shard) })
			}
		}
		if isDiskHung := fs.isRecordingLease && fs.now()-fs.renewalRecordTime > diskTimeout; len(open) > 0 && !isDiskHung {
			fs.spawn(func() { fs.sendHeartbeat(open, 0) })
			if len(late) > 0 {
				fs.spawn(func() { fs.sendHeartbeat(late, lateHeartbeatWait) })
			}
		} else {
			markUnrenewed(open)
		}
		if !fs.isAwaitingStandby && fs.primaryTerm.State().Mode != replica.ModePaired && fs.primaryTerm.ReadStandbyClock().BootID == "" {
			fs.isAwaitingStandby = true
			fs.spawn(fs.renewOnStandbyReturn)
		}
		fs.heartbeatDue.WaitTimeout(interval)
	}
}

// renewOnStandbyReturn blocks until the partner answers. After a reboot it can confirm only the term of a later renewal.
func (fs *FileSystem) renewOnStandbyReturn() {
	for !fs.isClosed && fs.primaryTerm.ReadStandbyClock().BootID == "" {
		fs.sleep(pollInterval)
	}
	fs.isAwaitingStandby = false
	fs.heartbeatDue.Broadcast()
}

// openLeaseSession blocks. It applies the revocations before it honors the new term.
func (fs *FileSystem) openLeaseSession(shard *shard) {
	defer func() { shard.openAttemptCount-- }()
	shard.generation, shard.epoch = 0, fs.primaryTerm.State().Epoch
	shard.openSerial++
	serial, sendTime, standby := shard.openSerial, fs.now(), fs.primaryTerm.ReadStandbyClock()
	request := &api.OpenSessionRequest{
		Shard: shard.index, RevocationCursor: shard.revocationCursor, PreviousGeneration: shard.lastGeneration,
		ListLeases: !shard.hasListedLeases || shard.isTermWithheld, LastRenewalTime: shard.lastRenewalTime, LastLeaseTerm: shard.lastLeaseTerm,
		MayHaveExpired: fs.mayHaveExpired(shard) || fs.hasStandbyPassedTerm(shard),
	}
	timeout := max(3*callTimeout, 4*shard.slowOpenTime)
	response, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: request}}, timeout)
	// A list of leases takes as long as the link needs. Starting it again would only put it behind the first.
	if elapsed := fs.now() - sendTime; err == nil && serial != shard.openSerial || request.GetListLeases() && elapsed >= timeout {
		shard.slowOpenTime = min(max(shard.slowOpenTime, elapsed), maxSlowOpenTime)
	}
	if err != nil || serial != shard.openSerial {
		fs.config.Logger.Debug("lease session not opened", "shard", shard.index, "error", err)
		fs.sleep(retryInterval)
		return
	}
	opened := response.GetOpenSession()
	shard.slowOpenTime, shard.hubClock, shard.hubClockTime = 0, opened.GetClock(), fs.now()
	if opened.GetHasUnconfirmedFences() {
		fs.endTerm(shard)
	}
	opened.MayReclaim = opened.GetMayReclaim() && opened.GetEpochStart() == shard.epochStart // a new epoch ends every lease
	fs.noteRevival(shard, opened)
	for _, revocation := range opened.GetRevocations() {
		fs.leases.Revoke(leaseclient.DecodeRef(revocation))
	}
	if opened.GetMustResynchronize() {
		if err := fs.reconcileRestoredLeases(shard, opened); err != nil {
			fs.config.Logger.Debug("leases not reclaimed", "shard", shard.index, "error", err)
			return
		}
	} else if request.GetListLeases() {
		if slices.ContainsFunc(opened.GetLeases(), func(grant *api.Grant) bool { return !fs.leases.IsHeld(leaseclient.DecodeRef(grant)) }) || opened.GetAwaitedOffice() == "" {
			shard.requiredCursor = opened.GetFeedPosition()
			fs.primaryTerm.Apply(fs.encodeShardLease(shard))
		}
		fs.reconcileLeases(shard, opened.GetLeases())
	}
	shard.mustResynchronize, shard.awaitedOffice = opened.GetMustResynchronize(), opened.GetAwaitedOffice()
	shard.generation, shard.lastGeneration, shard.revocationCursor = opened.GetGeneration(), opened.GetGeneration(), opened.GetRevocationCursor()
	shard.openFiles, shard.hasListedLeases = openFileReport{}, true
	shard.epochStart = opened.GetEpochStart()
	shard.restoredCursor, shard.hasUnconfirmedFences = opened.GetRestorePosition(), opened.GetHasUnconfirmedFences()
	// A shard that waits verifies no path, and none has moved above the leases unless their term has lapsed.
	if shard.awaitedOffice == "" || !fs.isTermValid(shard) || !fs.primaryTerm.IsTermConfirmed(shard.term.StandbyStart, shard.term.GetStandbyDuration()) {
		shard.revivalTime = fs.now()
	}
	fs.extendTerm(shard, sendTime, standby, time.Duration(opened.GetLeaseTerm()))
	fs.primaryTerm.Apply(fs.encodeShardLease(shard))
	fs.startResynchronization(shard)
	fs.restartPolls(shard)
	fs.changed.Broadcast()
	fs.spawn(func() { fs.sendHeartbeat(fs.shards[shard.index:shard.index+1], 0) })
}

func (fs *FileSystem) restartPolls(shard *shard) {
	fs.follower.Restart(shard.index)
	fs.restartRecallPolls(shard)
	fs.workDue.Broadcast()
	fs.fillDue.Broadcast()
}

// sendHeartbeat blocks on one renewal of shards. wait is that of api.HeartbeatRequest.
func (fs *FileSystem) sendHeartbeat(shards []*shard, wait time.Duration) {
	heartbeat := &api.HeartbeatRequest{Wait: int64(wait)}
	generations, serials := make([]uint64, len(fs.shards)), make([]uint64, len(fs.shards))
	for _, shard := range shards {
		if !fs.isOpen(shard) {
			continue
		}
		generations[shard.index] = shard.generation
		part := fs.newShardHeartbeat(shard)
		part.ExtraTimeout, heartbeat.Shards = int64(shard.contactTimeout.Extra()), append(heartbeat.Shards, part)
		serials[shard.index] = shard.openFiles.serial
		if shard.index == 0 && !shard.isRecovering() {
			part.OfficeListHash = new(fs.officeList.GetHash())
		}
	}
	sendTime, standby := fs.now(), fs.primaryTerm.ReadStandbyClock()
	response, err := fs.callAllShards(&api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: heartbeat}}, wait+heartbeatTimeout)
	if markUnrenewed(shards); err != nil {
		return
	}
	for _, renewal := range response.GetHeartbeat().GetShards() {
		index := int(renewal.GetShard())
		if index < len(fs.shards) && generations[index] != 0 && generations[index] == fs.shards[index].generation {
			fs.shards[index].openFiles.noteResponse(serials[index], renewal.GetOpenFilesSerial())
			fs.applyRenewal(fs.shards[index], renewal, sendTime, standby)
		}
	}
	fs.changed.Broadcast()
	fs.recordRenewals()
}

func markUnrenewed(shards []*shard) {
	for _, shard := range shards {
		shard.isLastHeartbeatRenewed = false
	}
}

func (fs *FileSystem) applyRenewal(shard *shard, renewal *api.ShardRenewal, sendTime time.Duration, standby replica.ClockReading) {
	if renewal.GetError() != nil {
		if isSessionError(renewal.GetError().GetCode()) {
			fs.closeLeaseSession(shard)
		}
		return
	}
	shard.hubClock, shard.hubClockTime = renewal.GetClock(), fs.now()
	if shard.isTermWithheld && renewal.GetAwaitedOffice() == "" && !shard.mustResynchronize {
		fs.closeLeaseSession(shard) // the next one lists the leases that no other office has reclaimed, with new fences
		return
	}
	if shard.awaitedOffice = renewal.GetAwaitedOffice(); shard.isRecovering() {
		fs.extendTerm(shard, sendTime, standby, time.Duration(renewal.GetLeaseTerm()))
		return
	}
	if list := renewal.GetOfficeList(); list != nil {
		fs.officeList = list
		fs.primaryTerm.Apply(replica.NewRecord(officeListKey, list))
	}
	// The polls of a shard that has been silent may be lost; do not wait for their timeouts.
	if fs.now()-shard.contactTime > heartbeatTimeout {
		fs.restartPolls(shard)
	}
	shard.isLastHeartbeatRenewed = true
	shard.contactTimeout.Observe(fs.now(), fs.now()-sendTime-lease.OrdinaryRenewalLatency)
	if shard.term.Duration == 0 { // while a restored hub gave no term, other offices may have changed this one's names
		shard.requiredCursor = max(shard.requiredCursor, renewal.GetFeedPosition())
	}
	fs.extendTerm(shard, sendTime, standby, time.Duration(renewal.GetLeaseTerm()))
	fs.noteContact(shard, renewal.GetFeedPosition())
	fs.follower.NoteRenewal(renewal, sendTime)
}

// extendTerm counts the term from before the renewal was sent, so a delayed response extends nothing.
func (fs *FileSystem) extendTerm(shard *shard, sendTime time.Duration, standby replica.ClockReading, term time.Duration) {
	if !fs.hasRecentContact(shard) || shard.term.Duration > 0 && !fs.isTermValid(shard) {
		shard.outages.NoteInterruption()
		fs.clearFailingCommits(shard)
	}
	if !shard.isRecovering() {
		shard.contactTime, shard.contactRunTime = fs.now(), fs.primaryTerm.ReadRunTime()
	}
	// The archive lacks an expiry during an outage of the object store, so only the awaited offices know who has the leases.
	shard.renewalSendTime = max(shard.renewalSendTime, sendTime)
	if shard.isTermWithheld = shard.hasUnconfirmedFences || shard.awaitedOffice != "" && fs.mayHaveExpired(shard); shard.isTermWithheld {
		return
	}
	shard.lastRenewalTime, shard.lastLeaseTerm = shard.hubClock.GetWallTime(), int64(term)
	previous, isStandbyStartOld := shard.term, fs.primaryTerm.State().Mode != replica.ModePaired
	shard.term.Extend(leaseclient.Term{Duration: term, Start: sendTime, StandbyStart: standby, IsStandbyStartOld: isStandbyStartOld, HubTime: shard.lastRenewalTime})
	if current := shard.term.StandbyStart; current.BootID != previous.StandbyStart.BootID || previous.IsStandbyStartOld && current != previous.StandbyStart {
		fs.primaryTerm.Apply(fs.encodeShardLease(shard)) // the partner has returned, and may be unable to confirm the stored term
	}
}

// recordRenewals may block. A restarted process continues the term that it finds on disk.
func (fs *FileSystem) recordRenewals() {
	if fs.isRecordingLease || fs.now()-fs.renewalRecordTime < min(renewalRecordInterval, fs.shards[0].term.Duration/10) {
		return
	}
	fs.isRecordingLease, fs.renewalRecordTime = true, fs.now()
	var records []replica.Record
	for _, shard := range fs.shards {
		records = append(records, fs.encodeShardLease(shard))
	}
	_ = fs.waitDurable(fs.primaryTerm.Apply(records...)) // only a hang matters here
	fs.isRecordingLease = false
}

// callAllShards blocks on one request that is under the lease sessions of several shards.
func (fs *FileSystem) callAllShards(request *api.HubRequest, timeout time.Duration) (response *api.HubResponse, err error) {
	request.Epoch, request.LeaseSessionId = fs.primaryTerm.State().Epoch, fs.primaryTerm.LeaseSessionID()
	err = fs.runUnlocked(func() error {
		response, err = fs.callHub(request, timeout)
		return err
	})
	return response, err
}
