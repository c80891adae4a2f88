// Package heartbeat keeps the lease sessions open, and reconciles the leases after a failover or a restore of the hub.
//
// Invariant: the revocations in a response are applied before its term is honored.
package heartbeat

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/handoff"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	// A shard without a renewal for lateShardAge also gets heartbeats that wait for up to lateHeartbeatWait.
	lateShardAge      = 2 * time.Second
	lateHeartbeatWait = 10 * time.Second
	// responseTimeout is the longest with which the first heartbeat of an outage fails before its shards count as cut off.
	responseTimeout = hubsession.DisconnectTimeout - hubsession.HeartbeatInterval
	// maxOpenAttempts bounds the OpenSession calls in flight for one shard.
	maxOpenAttempts = 2
	// maxSlowOpenTime lets the list of maxIdleLeases arrive at 1 Mbit/s.
	maxSlowOpenTime = time.Minute
)

// Renewer opens and renews the lease sessions.
type Renewer struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	leases      *leases.Manager
	branches    *filesets.Branches
	observed    *observed.Store
	policy      *apppolicy.Policy
	readerLocks *readerlocks.Table
	ordering    *ordering.Order
	idleLeases  *idle.Releaser
	changeFeed  *changefeed.Receiver
	acquirer    *acquire.Acquirer
	recalls     *handoff.Server

	renewalRecordTime time.Duration
	isRecordingLease  bool
	isAwaitingStandby bool // renewOnStandbyReturn is running
}

// New returns a Renewer with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, leaseTable *leaseclient.Table, monitor *monitor.Monitor, hub *hubsession.Sessions,
	tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager, branches *filesets.Branches,
	observed *observed.Store, policy *apppolicy.Policy, readerLocks *readerlocks.Table, ordering *ordering.Order, idleLeases *idle.Releaser,
	changeFeed *changefeed.Receiver, acquirer *acquire.Acquirer, recalls *handoff.Server,
) *Renewer {
	return &Renewer{
		config: config, primaryTerm: primaryTerm, leaseTable: leaseTable, monitor: monitor, hub: hub, tree: tree, edits: edits,
		hubCalls: hubCalls, leases: leases, branches: branches, observed: observed, policy: policy, readerLocks: readerLocks,
		ordering: ordering, idleLeases: idleLeases, changeFeed: changeFeed, acquirer: acquirer, recalls: recalls,
	}
}

// openAttempts is the progress of opening a shard's lease session.
type openAttempts struct {
	// openSerial counts the OpenSession calls; only the response to the latest one is applied.
	openSerial        uint64
	openAttemptCount  int
	openTime          time.Duration
	slowOpenTime      time.Duration // how long an OpenSession took in vain since the last success; later ones get twice that
	isResynchronizing bool
}

func getOpenAttempts(s *hubsession.Shard) *openAttempts {
	return attachment.Get[openAttempts](s.Attachments())
}

// StartHeartbeats opens the lease sessions, and keeps renewing them.
func (r *Renewer) StartHeartbeats() { r.monitor.SpawnUrgent(r.runHeartbeats) }

func (r *Renewer) runHeartbeats() {
	for !r.monitor.IsClosed() {
		r.hub.MeasureOwnLateness()
		interval := hubsession.HeartbeatInterval
		var open, late []*hubsession.Shard
		for _, shard := range r.hub.Shards() {
			if shard.Term().Duration > 0 {
				interval = min(interval, shard.Term().Duration/4)
			}
			if shard.IsOpen() {
				if open = append(open, shard); r.monitor.Now()-shard.ContactTime() > lateShardAge || shard.GetExtraTimeout() > hubsession.HeartbeatTimeout {
					late = append(late, shard)
				}
				continue
			}
			interval = min(interval, hubsession.ReconnectInterval)
			// A second attempt overtakes one that was lost in an outage.
			isOverdue := getOpenAttempts(shard).openAttemptCount < maxOpenAttempts &&
				r.monitor.Now()-getOpenAttempts(shard).openTime > max(hubsession.HeartbeatTimeout, 2*getOpenAttempts(shard).slowOpenTime)
			if r.primaryTerm.State().Epoch != 0 && (getOpenAttempts(shard).openAttemptCount == 0 || isOverdue) {
				getOpenAttempts(shard).openAttemptCount++
				getOpenAttempts(shard).openTime = r.monitor.Now()
				r.monitor.Spawn(func() { r.openLeaseSession(shard) })
			}
		}
		if isDiskHung := r.isRecordingLease && r.monitor.Now()-r.renewalRecordTime > hubsession.DiskTimeout; len(open) > 0 && !isDiskHung {
			r.monitor.SpawnUrgent(func() { r.sendHeartbeat(open, 0) })
			if len(late) > 0 {
				r.monitor.SpawnUrgent(func() { r.sendHeartbeat(late, lateHeartbeatWait) })
			}
		} else {
			hubsession.MarkUnrenewed(open)
		}
		if !r.isAwaitingStandby && r.primaryTerm.State().Mode != replica.ModePaired && r.primaryTerm.ReadStandbyClock().BootID == "" {
			r.isAwaitingStandby = true
			r.monitor.Spawn(r.renewOnStandbyReturn)
		}
		r.monitor.HeartbeatDue().WaitTimeout(interval)
	}
}

// renewOnStandbyReturn blocks until the partner answers. After a reboot it can confirm only the term of a later renewal.
func (r *Renewer) renewOnStandbyReturn() {
	for !r.monitor.IsClosed() && r.primaryTerm.ReadStandbyClock().BootID == "" {
		r.monitor.Sleep(monitor.PollInterval)
	}
	r.isAwaitingStandby = false
	r.monitor.HeartbeatDue().Broadcast()
}

// openLeaseSession blocks. It applies the revocations before it honors the new term.
func (r *Renewer) openLeaseSession(shard *hubsession.Shard) {
	attempts := getOpenAttempts(shard)
	defer func() { attempts.openAttemptCount-- }()
	request := shard.BeginOpen()
	if !shard.HasListedLeases() { // no grant is in flight, so the table can only lose leases until the response
		request.LeaseDigests = r.leaseTable.ComputeDigests(func(directoryID string) bool { return r.hub.GetShard(directoryID) == shard })
	}
	attempts.openSerial++
	serial, sendTime, standby := attempts.openSerial, r.monitor.Now(), r.primaryTerm.ReadStandbyClock()

	timeout := max(3*hubcall.CallTimeout, 4*attempts.slowOpenTime)
	response, err := r.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: request}}, timeout)
	// A list of leases takes as long as the link needs. Starting it again would only put it behind the first.
	if elapsed := r.monitor.Now() - sendTime; err == nil && serial != attempts.openSerial || request.GetListLeases() && elapsed >= timeout {
		attempts.slowOpenTime = min(max(attempts.slowOpenTime, elapsed), maxSlowOpenTime)
	}
	if err != nil || serial != attempts.openSerial {
		r.config.Logger.Debug("lease session not opened", "shard", shard.Index(), "error", err)
		r.monitor.Sleep(hubcall.RetryInterval)
		return
	}
	opened := response.GetOpenSession()
	attempts.slowOpenTime = 0
	shard.NoteOpenResponse(opened)
	r.branches.NoteRevival(shard, opened)
	for _, revocation := range opened.GetRevocations() {
		revoked := leaseclient.DecodeRef(revocation)
		r.leaseTable.Revoke(revoked)
		r.leases.ReleaseJournals(revoked.Key)
	}
	if opened.GetMustResynchronize() {
		if err := r.reconcileRestoredLeases(shard, opened); err != nil {
			r.config.Logger.Debug("leases not reclaimed", "shard", shard.Index(), "error", err)
			return
		}
	} else if request.GetListLeases() {
		if slices.ContainsFunc(opened.GetLeases(), func(grant *api.Grant) bool { return !r.leaseTable.IsHeld(leaseclient.DecodeRef(grant)) }) ||
			opened.GetAwaitedOffice() == "" {
			r.hub.RequireCursor(shard, opened.GetFeedPosition())
		}
		r.acquirer.ReconcileLeases(shard, opened.GetLeases(), opened.GetIsDigestEqual())
		r.observed.NoteReplacedFences(opened.GetLeases())
		for _, grant := range opened.GetLeases() {
			if database, isJournal := namespace.GetDatabaseKey(namespace.DecodeKey(grant.GetKey())); isJournal {
				r.leases.ReleaseJournals(database)
			}
		}
	}
	shard.FinishOpen(opened)
	r.renewTerm(shard, sendTime, standby, time.Duration(opened.GetLeaseTerm()))
	r.hub.StoreShardLease(shard)
	r.startResynchronization(shard)
	r.restartPolls(shard)
	r.monitor.Changed().Broadcast()
	r.monitor.Spawn(func() { r.sendHeartbeat(r.hub.Shards()[shard.Index():shard.Index()+1], 0) })
}

func (r *Renewer) restartPolls(shard *hubsession.Shard) {
	r.changeFeed.RestartFeed(shard)
	r.recalls.RestartRecallPolls(shard)
	r.monitor.WorkDue().Broadcast()
	r.monitor.FillDue().Broadcast()
}

// sendHeartbeat blocks on one renewal of shards, which is not empty. wait is that of api.HeartbeatRequest.
func (r *Renewer) sendHeartbeat(shards []*hubsession.Shard, wait time.Duration) {
	heartbeat := &api.HeartbeatRequest{Wait: int64(wait)}
	generations, serials := make([]uint64, len(r.hub.Shards())), make([]uint64, len(r.hub.Shards()))
	extraTimeout := shards[0].GetExtraTimeout() // the least, because a shard counts as cut off only after a failed heartbeat
	for _, shard := range shards {
		if extraTimeout = min(extraTimeout, shard.GetExtraTimeout()); !shard.IsOpen() {
			continue
		}
		generations[shard.Index()] = shard.Generation()
		r.updateOpenFiles(shard)
		part := r.hub.NewShardHeartbeat(shard)
		heartbeat.Shards, serials[shard.Index()] = append(heartbeat.Shards, part), part.GetOpenFilesSerial()
	}
	sendTime, standby := r.monitor.Now(), r.primaryTerm.ReadStandbyClock()
	response, err := r.hubCalls.CallAllShards(&api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: heartbeat}}, wait+responseTimeout+extraTimeout)
	for _, shard := range shards {
		if shard.IsOpen() && slices.Contains(response.GetHeartbeat().GetLateShards(), shard.Index()) {
			shard.NoteLateRenewal(sendTime)
		}
	}
	if hubsession.MarkUnrenewed(shards); err != nil {
		return
	}
	for _, renewal := range response.GetHeartbeat().GetShards() {
		index := int(renewal.GetShard())
		if index < len(r.hub.Shards()) && generations[index] != 0 && generations[index] == r.hub.Shards()[index].Generation() {
			r.hub.Shards()[index].AcknowledgeOpenFiles(serials[index], renewal.GetOpenFilesSerial())
			r.applyRenewal(r.hub.Shards()[index], renewal, sendTime, standby)
		}
	}
	r.monitor.Changed().Broadcast()
	r.recordRenewals()
}

func (r *Renewer) applyRenewal(shard *hubsession.Shard, renewal *api.ShardRenewal, sendTime time.Duration, standby replica.ClockReading) {
	if !r.hub.AcceptRenewal(shard, renewal) {
		return
	}
	if shard.IsRecovering() {
		r.renewTerm(shard, sendTime, standby, time.Duration(renewal.GetLeaseTerm()))
		return
	}
	// The polls of a shard that has been silent may be lost; do not wait for their timeouts.
	if r.monitor.Now()-shard.ContactTime() > hubsession.HeartbeatTimeout {
		r.restartPolls(shard)
	}
	shard.NoteRenewal(renewal, sendTime)
	r.renewTerm(shard, sendTime, standby, time.Duration(renewal.GetLeaseTerm()))
	r.observed.NoteContact(shard, renewal.GetFeedPosition())
	r.changeFeed.NoteFeedRenewal(renewal, sendTime)
}

// renewTerm is ExtendTerm, after it has told the other components of an outage that has just ended.
func (r *Renewer) renewTerm(shard *hubsession.Shard, sendTime time.Duration, standby replica.ClockReading, term time.Duration) {
	if !shard.HasRecentContact() || shard.HasTermLapsed() {
		observed.NoteInterruption(shard)
		r.ordering.ClearFailingCommits(shard)
	}
	r.hub.ExtendTerm(shard, sendTime, standby, term)
}

// recordRenewals may block. A restarted process continues the term that it finds on disk.
func (r *Renewer) recordRenewals() {
	if r.isRecordingLease || r.monitor.Now()-r.renewalRecordTime < min(hubsession.RenewalRecordInterval, r.hub.Shards()[0].Term().Duration/10) {
		return
	}
	r.isRecordingLease, r.renewalRecordTime = true, r.monitor.Now()
	_ = r.monitor.WaitDurable(r.hub.StoreShardLeases()) // only a hang matters here
	r.isRecordingLease = false
}
