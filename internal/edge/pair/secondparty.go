package pair

import (
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/pair/writethrough"
	"leasefs/internal/edge/replica"
)

const (
	// quorumTimeout is how long callers wait for a new second party after the loss of one.
	quorumTimeout = 5 * time.Second
	// A paired primary reports its floor this soon after a save, which exposes an old disk, and otherwise rarely.
	floorReportInterval = time.Second
	idleReportInterval  = 30 * time.Second
)

// termMode says which second party a primary term has.
type termMode struct {
	current replica.Mode
	// Until quorumDeadline, a primary term that is alone shows previous, so that callers wait instead of failing.
	previous       replica.Mode
	quorumDeadline time.Duration // on the run clock
	// pairedState is the result of State in ModePaired, and otherwise nil. The file system reads it under its own mutex.
	pairedState atomic.Pointer[replica.State]
}

// State implements replica.PrimaryTerm.
func (t *PrimaryTerm) State() replica.State {
	if state := t.mode.pairedState.Load(); state != nil {
		return *state
	}
	t.monitor.Lock()
	defer t.monitor.Unlock()
	if !t.isCurrentLocked() {
		return replica.State{}
	}
	if t.mode.current == replica.ModeAlone && t.monitor.RunClock().Now() < t.mode.quorumDeadline {
		return replica.State{Mode: t.mode.previous, Epoch: t.epoch}
	}
	return replica.State{Mode: t.mode.current, Epoch: t.epoch}
}

// updateModeLocked follows every change of epoch or second party, and wakes all tasks.
func (t *PrimaryTerm) updateModeLocked() {
	mode := replica.ModeAlone
	if t.sender.IsPaired() {
		mode = replica.ModePaired
	} else if t.writeThrough.IsWorking() {
		mode = replica.ModeWriteThrough
	}
	if t.mode.pairedState.Store(nil); mode == replica.ModePaired {
		t.mode.pairedState.Store(&replica.State{Mode: mode, Epoch: t.epoch})
	}
	if mode != t.mode.current {
		t.monitor.Logger.Info("changed mode", "mode", mode.String(), "epoch", t.epoch)
		t.mode.current, t.mode.previous = mode, t.mode.current
		t.mode.quorumDeadline = t.monitor.RunClock().Now() + quorumTimeout + t.partner.ExtraTimeout()
	}
	t.monitor.BroadcastAll()
}

// installEpochLocked follows a claim that the registry has accepted.
func (t *PrimaryTerm) installEpochLocked(epoch uint64) {
	if t.epoch = epoch; t.mode.current == replica.ModeAlone {
		t.mode.previous, t.mode.quorumDeadline = replica.ModeWriteThrough, t.monitor.RunClock().Now()+quorumTimeout
	}
	t.raiseRankLocked()
	if t.positions.durable == 0 {
		t.extendDeltaLocked(t.positions.start)
	}
}

// dropEpochLocked stops all use of the epoch.
func (t *PrimaryTerm) dropEpochLocked() {
	t.writeThrough.End()
	t.epoch, t.writeThrough = 0, nil
	t.updateModeLocked()
}

func (t *PrimaryTerm) dropSecondPartyLocked(cause error) {
	t.dropEpochLocked()
	t.sender.End(cause)
}

// raiseRankLocked records a change of second party, and starts write-through mode unless a standby counts.
func (t *PrimaryTerm) raiseRankLocked() {
	t.store.RaiseRank(t.epoch)
	t.writeThrough.End()
	t.writeThrough, t.positions.rank = nil, t.store.Position()+1
	t.applyLocked(nil)
	if !t.sender.IsMember() {
		config := writethrough.Config{Monitor: t.monitor, Store: t.store, Drafts: t.drafts, Partner: t.partner, Registry: t.registry}
		t.writeThrough = writethrough.NewWriter(config, max(t.positions.durable, t.positions.start), writethrough.Hooks{
			SendUpdate: t.sendUpdateLocked, GetDurablePosition: func() uint64 { return t.positions.durable },
			OnStored: t.advanceDurableLocked, OnWorkingChanged: t.updateModeLocked,
		})
	}
	t.updateModeLocked()
}

// extendDeltaLocked follows the start of write-through mode, and adds the changes after partnerPosition.
func (t *PrimaryTerm) extendDeltaLocked(partnerPosition uint64) {
	if t.writeThrough != nil {
		changes, _ := t.log.ListRecordsAfter(partnerPosition) // the digest exposes a change that is no longer known
		t.writeThrough.ExtendDelta(changes)
	}
}

func (t *PrimaryTerm) createSenderLocked(config stream.Config) *stream.Sender {
	t.sender = stream.NewSender(config, t.log, stream.Hooks{
		AdoptRecords: t.applyLocked,
		ReplaceDamagedDrafts: func(records []replica.Record) {
			t.applyLocked(records)
			t.endLocked(errDraftsRepaired) // its file system holds the damaged drafts
		},
		OnCaughtUp: t.raiseRankLocked, OnSynced: t.handleStandbySyncLocked, OnEnded: t.handleStreamEndLocked,
	})
	return t.sender
}

func (t *PrimaryTerm) handleStandbySyncLocked() {
	t.advanceDurableLocked()
	t.monitor.ProgressMade.Broadcast()
	if t.sender.IsPaired() && t.mode.current != replica.ModePaired {
		t.updateModeLocked()
	}
}

func (t *PrimaryTerm) handleStreamEndLocked() {
	ended := t.sender
	if t.sender = nil; ended.IsMember() && t.epoch != 0 {
		if t.raiseRankLocked(); ended.IsPaired() {
			t.extendDeltaLocked(ended.DurablePosition())
		}
	}
	t.updateModeLocked()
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
			if t.sendUpdateLocked(&api.RegistryUpdate{Floor: floor, IsPaired: true}, 0) {
				reportedPosition, reportTime = floor.GetPosition(), t.monitor.Now()
			}
		}
		t.monitor.WaitUntil(t.monitor.RoleChanged, floorReportInterval, hasEnded)
	}
}

// sendUpdateLocked blocks for one update. A refusal ends the epoch.
func (t *PrimaryTerm) sendUpdateLocked(update *api.RegistryUpdate, failureCount int) (isAccepted bool) {
	t.updateSequence++
	update.Epoch, update.Sequence = t.epoch, t.updateSequence
	partnerProcessID := t.partner.Member().GetProcessId()
	response := t.registry.Call(&api.RegistryRequest{Body: &api.RegistryRequest_Update{Update: update}}, failureCount)
	if response == nil || !t.isCurrentLocked() {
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
