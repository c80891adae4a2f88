package heartbeat

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/outbox"
	"leasefs/internal/edge/vfs/hubcall"
)

const maxReclaimsPerCall = 1024

var errOpenOvertaken = errors.New("a later OpenSession call has started")

// reconcileRestoredLeases may block. It keeps the name leases of this office that the shard has or takes back.
// The office may have released any other, or a name of any directory lease, and the name may since have had a higher fence.
func (r *Renewer) reconcileRestoredLeases(shard *hubsession.Shard, opened *api.OpenSessionResponse) error {
	r.hub.NoteReset() // a delayed response of the lost hub would confirm a release or a commit that this one lacks
	grants := opened.GetLeases()
	if opened.GetMayReclaim() {
		reclaimed, err := r.reclaimLeases(shard, opened)
		if err != nil {
			return err
		}
		grants = slices.Concat(grants, reclaimed)
	}
	var held []*api.Grant
	var unconfirmed []leaseclient.Ref
	for _, grant := range grants {
		ref := leaseclient.DecodeRef(grant)
		// The archive lacks an expiry during an outage of the object store, so only a lease that is in use outlasts its term.
		isInUse := !r.idleLeases.IsNameIdle(ref.Key) || ref.Key.Name == "" && len(r.edits.ListLocalNames(ref.Key.DirectoryID)) > 0
		isHeld := r.leaseTable.CanCommitWith(ref) && ref.Fence >= opened.GetEpochStart() && (isInUse || !shard.MayHaveExpired())
		if isHeld {
			held = append(held, grant)
		}
		if !isHeld || ref.Key.Name == "" {
			unconfirmed = append(unconfirmed, ref)
		}
	}
	r.acquirer.ReconcileLeases(shard, held, nil)
	r.leases.ReleaseLeases(unconfirmed...)
	return nil
}

// reclaimLeases may block. It offers the shard the name leases that opened does not list, and returns those that it takes.
func (r *Renewer) reclaimLeases(shard *hubsession.Shard, opened *api.OpenSessionResponse) (reclaimed []*api.Grant, err error) {
	attempts := getOpenAttempts(shard)
	// The directory leases end first, so that they cover no further name during the calls.
	var directoryLeases []leaseclient.Ref
	for _, held := range r.leaseTable.ListDirectoryLeases() {
		if r.hub.GetShard(held.Key.DirectoryID) == shard {
			directoryLeases = append(directoryLeases, held.Ref)
		}
	}
	r.leases.ReleaseLeases(directoryLeases...)
	isListed := map[leaseclient.Ref]bool{}
	for _, grant := range opened.GetLeases() {
		isListed[leaseclient.DecodeRef(grant)] = true
	}
	needed := r.leases.ListReleased(shard, true) // their commits come first
	for _, held := range r.leaseTable.SelectInDirectories(func(directoryID string) bool { return r.hub.GetShard(directoryID) == shard }) {
		needed = append(needed, held.Ref)
	}
	var missing []*api.ReclaimedLease
	for _, ref := range needed {
		if !isListed[ref] && ref.Fence >= opened.GetEpochStart() {
			missing = append(missing, &api.ReclaimedLease{Key: ref.Key.Encode(), Fence: ref.Fence, HeadVersionId: r.tree.FindCommittedHeadID(ref.Key)})
		}
	}
	serial := attempts.openSerial
	for batch := range slices.Chunk(missing, maxReclaimsPerCall) {
		attempts.openTime = r.monitor.Now()
		request := &api.ReclaimRequest{Shard: shard.Index(), Generation: opened.GetGeneration(), Leases: batch}
		response, err := r.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_Reclaim{Reclaim: request}}, hubcall.CallTimeout)
		if err != nil {
			return nil, err
		}
		if serial != attempts.openSerial {
			return nil, errOpenOvertaken
		}
		reclaimed = append(reclaimed, response.GetReclaim().GetLeases()...)
	}
	return reclaimed, nil
}

// startResynchronization runs a task until a restored shard knows that the office has reconciled its leases.
func (r *Renewer) startResynchronization(shard *hubsession.Shard) {
	attempts := getOpenAttempts(shard)
	if attempts.isResynchronizing || !shard.MustResynchronize() {
		return
	}
	attempts.isResynchronizing = true
	r.monitor.Spawn(func() {
		for !r.monitor.IsClosed() && shard.MustResynchronize() {
			if !shard.IsOpen() || !shard.IsRenewing() || r.reportResynchronization(shard) != nil {
				r.monitor.Sleep(hubsession.ReconnectInterval)
			}
		}
		attempts.isResynchronizing = false
	})
}

// reportResynchronization blocks.
func (r *Renewer) reportResynchronization(shard *hubsession.Shard) error {
	generation := shard.Generation()
	// A late commit would turn an archived directory lease into a lease on a released name.
	if err := r.hubCalls.WaitUntil(&call.Operation{IsPartOfRecovery: true}, shard, r.monitor.Changed(), func() bool {
		return !r.leases.HasReleased(shard)
	}); err != nil {
		return err
	}
	// After a crash this machine and its partner must not return to a term or a lease from before the restore.
	if err := r.monitor.WaitDurable(r.hub.StoreShardLease(shard)); err != nil {
		return err
	}
	_, err := r.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: &api.ConfirmArchiveRequest{
		Shard: shard.Index(), ResynchronizedGeneration: generation, Offices: r.hub.OfficeList().GetOffices(), ClosureCount: r.hub.OfficeList().GetClosureCount(),
	}}}, outbox.CommitTimeout)
	if err == nil && shard.Generation() == generation {
		shard.FinishResynchronization()
		r.config.Logger.Warn("resynchronized with the restored hub", "shard", shard.Index())
		r.monitor.HeartbeatDue().Broadcast()
	}
	return err
}
