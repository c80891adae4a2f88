package pair

import (
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/writethrough"
)

const (
	// A paired primary reports its floor this soon after a save, which exposes an old disk, and otherwise rarely.
	floorReportInterval = time.Second
	idleReportInterval  = 30 * time.Second
)

func (t *PrimaryTerm) startWriteThroughLocked() {
	config := writethrough.Config{Monitor: t.monitor, Store: t.store, Drafts: t.drafts, Partner: t.partner, Registry: t.registry}
	t.writeThrough = writethrough.NewWriter(config, max(t.positions.durable, t.positions.start), writethrough.Hooks{
		NumberUpdate: t.numberUpdateLocked, SendUpdate: t.sendUpdateLocked, GetDurablePosition: func() uint64 { return t.positions.durable },
		OnStored: t.advanceDurableLocked, OnWorkingChanged: t.updateModeLocked,
	})
}

// extendDeltaLocked follows the start of write-through mode, and adds the changes after partnerPosition.
func (t *PrimaryTerm) extendDeltaLocked(partnerPosition uint64) {
	if t.writeThrough != nil {
		changes, _ := t.log.ListRecordsAfter(partnerPosition) // the digest exposes a change that is no longer known
		t.writeThrough.ExtendDelta(changes)
	}
}

// updateRegistryLocked blocks until the rank is raised or the epoch ends.
func (t *PrimaryTerm) updateRegistryLocked() {
	if t.writeThrough != nil {
		t.writeThrough.Run()
	} else {
		t.reportFloorLocked()
	}
}

// reportFloorLocked tells the registry what both machines have. No acknowledgement waits for it.
func (t *PrimaryTerm) reportFloorLocked() {
	rankPosition := t.positions.rank
	hasEnded := func() bool { return t.epoch == 0 || t.positions.rank != rankPosition }
	for !hasEnded() && t.positions.durable < rankPosition {
		t.monitor.ProgressMade.Wait()
	}
	for reportedPosition, reportTime := uint64(0), t.monitor.Now(); !hasEnded(); {
		if reportedPosition < max(rankPosition, t.positions.save) || t.monitor.Now() >= reportTime+idleReportInterval {
			floor := t.store.State().GetRank().WithPosition(t.positions.durable)
			if t.sendUpdateLocked(t.numberUpdateLocked(&api.RegistryUpdate{Floor: floor, IsPaired: true}), 0) {
				reportedPosition, reportTime = floor.GetPosition(), t.monitor.Now()
			}
		}
		t.monitor.WaitUntil(t.monitor.RoleChanged, floorReportInterval, hasEnded)
	}
}

// numberUpdateLocked sets the epoch and the sequence of update, and returns it.
func (t *PrimaryTerm) numberUpdateLocked(update *api.RegistryUpdate) *api.RegistryUpdate {
	t.updateSequence++
	update.Epoch, update.Sequence = t.epoch, t.updateSequence
	return update
}

// sendUpdateLocked blocks for one update. A refusal ends the epoch.
func (t *PrimaryTerm) sendUpdateLocked(update *api.RegistryUpdate, failureCount int) (isAccepted bool) {
	partnerProcessID := t.partner.Member().GetProcessId()
	response := t.registry.Call(&api.RegistryRequest{Body: &api.RegistryRequest_Update{Update: update}}, failureCount)
	if response == nil || update.GetEpoch() != t.epoch {
		return false
	}
	if !response.GetIsAccepted() {
		t.monitor.Logger.Warn("the epoch is superseded", "epoch", update.GetEpoch())
		t.dropEpochLocked()
		return false
	}
	if partnerProcessID != 0 && t.partner.SetVerified(partnerProcessID) {
		t.monitor.BroadcastAll()
	}
	return true
}
