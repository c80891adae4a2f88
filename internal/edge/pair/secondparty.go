package pair

import (
	"sync/atomic"
	"time"

	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/replica"
)

// quorumTimeout is how long callers wait for a new second party after the loss of one.
const quorumTimeout = 5 * time.Second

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
		if t.mode.current == replica.ModePaired {
			t.positions.sent = t.store.Position()
		}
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
		if t.extendDeltaLocked(t.positions.start); t.writeThrough != nil {
			t.writeThrough.ExtendDelta(t.adopted)
		}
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
	if t.holds.DropAdopted(); !t.sender.IsMember() {
		t.startWriteThroughLocked()
		t.holds.StoreAll()
	}
	t.updateModeLocked()
}

func (t *PrimaryTerm) createSenderLocked(config stream.Config) *stream.Sender {
	t.sender = stream.NewSender(config, t.log, stream.Hooks{
		AdoptRecords: t.applyLocked,
		ReplaceDamagedDrafts: func(records []replica.Record) {
			t.applyLocked(records)
			t.endLocked(errDraftsRepaired) // its file system holds the damaged drafts
		},
		IsStandbyRedundant: func() bool { return t.writeThrough.WasDrained() },
		OnCaughtUp:         t.raiseRankLocked, OnSynced: t.handleStandbySyncLocked, OnEnded: t.handleStreamEndLocked,
	})
	return t.sender
}

func (t *PrimaryTerm) handleStandbySyncLocked() {
	t.advanceDurableLocked()
	t.monitor.ProgressMade.Broadcast()
	if t.sender.IsPaired() && t.mode.current != replica.ModePaired {
		t.holds.NotePairing()
		t.updateModeLocked()
	}
}

func (t *PrimaryTerm) handleStreamEndLocked() {
	ended := t.sender
	if t.sender = nil; ended.IsMember() && t.epoch != 0 {
		if t.raiseRankLocked(); ended.IsPaired() {
			t.extendDeltaLocked(ended.DurablePosition())
		}
	} else if ended.IsMember() {
		t.holds.StoreAll()
	}
	t.updateModeLocked()
}
