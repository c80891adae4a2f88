package pair

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/writethrough"
	"leasefs/internal/edge/replica"
)

// maxLagBytes bounds the batches that the standby has not fsynced when a save begins.
const maxLagBytes = maxLogBytes / 8

// advanceDurableLocked follows every fsync on this machine, the standby or the hub.
func (t *PrimaryTerm) advanceDurableLocked() {
	flusher := t.store.Flusher()
	if flusher.SyncedCount() <= t.positions.startAppliedCount {
		return
	}
	var position uint64
	if t.sender.IsPaired() {
		position = t.sender.DurablePosition()
	} else if position = t.writeThrough.StoredPosition(); position != 0 && position >= t.positions.save {
		position = t.store.Position() // the hub stores nothing of the later batches
	}
	if position = min(position, flusher.SyncedPosition()); position > t.positions.durable {
		t.positions.durable = position
		t.monitor.DurablePositionMoved.Broadcast()
		t.monitor.ProgressMade.Broadcast()
	}
}

// ReplicateDraft implements replica.PrimaryTerm. The bytes are fsynced or logged on this machine even if there is no quorum.
func (t *PrimaryTerm) ReplicateDraft(draft *api.Draft) error {
	if len(draft.GetSegments()) == 0 {
		return nil
	}
	t.monitor.Lock()
	defer t.monitor.Unlock()
	if !t.isCurrentLocked() {
		return replica.ErrNoQuorum
	}
	held := t.drafts.Hold(draft)
	defer t.drafts.Release(held)
	// Back-pressure: saves wait for a standby that lags, which would otherwise fall out of the log.
	for t.sender.IsPaired() && t.log.ByteCount() > maxLagBytes {
		t.monitor.ProgressMade.Wait()
	}
	if t.drafts.Log(held) && t.sender.IsPaired() {
		return nil
	}
	failureLimit := held.UploadFailureCount() + writethrough.MaxUploadFailureCount
	copyToSecondParty := func() (isCopied bool) {
		if t.sender.IsMember() {
			t.sender.StartReplication(held)
			return held.IsReplicatedTo(t.sender.ID())
		}
		if t.writeThrough != nil {
			t.drafts.StartUpload(held, true)
			hubDraft, _ := held.GetHubDraft()
			return hubDraft != nil
		}
		return false
	}
	copyToSecondParty()
	if err := t.drafts.Sync(held); err != nil {
		return err
	}
	isCopied := false
	err := t.waitWithQuorumLocked(t.monitor.ProgressMade, func() bool {
		isCopied = copyToSecondParty()
		return isCopied || held.IsCorrupt() || held.UploadFailureCount() >= failureLimit
	})
	switch {
	case err != nil:
		return err
	case held.IsCorrupt():
		return content.ErrCorrupt
	case !isCopied:
		return fmt.Errorf("%w: %d uploads have failed", t.newQuorumErrorLocked(), writethrough.MaxUploadFailureCount)
	}
	return nil
}

// WaitDurable implements replica.PrimaryTerm. Records that precede the primary term count as its first batch.
func (t *PrimaryTerm) WaitDurable(position uint64) error {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	flusher := t.store.Flusher()
	t.startSyncLocked(position)
	appliedCount := flusher.AppliedCount()
	err := t.waitWithQuorumLocked(t.monitor.DurablePositionMoved, func() bool { return t.positions.durable >= max(position, t.positions.start+1) })
	for err != nil && t.isCurrentLocked() && flusher.SyncedCount() < appliedCount {
		flusher.StartFlush()
		t.monitor.ProgressMade.Wait()
	}
	if err != nil && (position <= t.positions.sent || t.mode.current == replica.ModePaired) && !errors.Is(err, content.ErrNoSpace) {
		return replica.ErrUnconfirmed
	}
	return err
}

// waitWithQuorumLocked blocks on cond until isDone returns true, the primary term ends, or it has been alone for too long.
func (t *PrimaryTerm) waitWithQuorumLocked(cond sched.Cond, isDone func() bool) error {
	for t.isCurrentLocked() {
		if isDone() {
			return nil
		}
		if t.mode.current != replica.ModeAlone {
			cond.Wait()
		} else if remaining := t.mode.quorumDeadline - t.monitor.RunClock().Now(); remaining > 0 {
			cond.WaitTimeout(max(remaining, time.Millisecond))
		} else {
			break
		}
	}
	return t.newQuorumErrorLocked()
}

// newQuorumErrorLocked returns replica.ErrNoQuorum. It wraps content.ErrNoSpace too if the partner's disk is full.
func (t *PrimaryTerm) newQuorumErrorLocked() error {
	if t.partner.IsFull() && t.isCurrentLocked() {
		return fmt.Errorf("%w: %w on %s", replica.ErrNoQuorum, content.ErrNoSpace, t.partner.Name())
	}
	return replica.ErrNoQuorum
}
