package saving

import (
	"time"

	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// checkpointDelay bounds the unflushed writes that a crash of both machines loses. Most saves end within it, and so need no checkpoint in the log.
const checkpointDelay = time.Second

// dueCheckpoint is a node with a hold that is to be stored at dueTime.
type dueCheckpoint struct {
	node    *nodes.Node
	serial  uint64 // of the hold when it was queued
	dueTime time.Duration
}

// checkpointChange may block. It precedes the reply to a change, which a remote client does not repeat.
func (s *Saver) checkpointChange(writer *opens.Handle) error {
	if !writer.IsRemote() || s.skipCheckpoint(writer.Node()) {
		return nil
	}
	s.flushes.HoldChanges(writer.Node())
	s.scheduleCheckpoint(writer.Node())
	return s.waitForHold(writer.Node())
}

// skipCheckpoint reports whether the changes of a node need no checkpoint, and then counts them as stored.
func (s *Saver) skipCheckpoint(written *nodes.Node) bool {
	isNeedless := written.Link() == nodes.LinkRemoved || s.edits.IsOwnerFileInUse(written.Key())
	if isNeedless {
		s.checkpoints.GetCheckpoint(written).SkipChanges(workingcopy.Get(written).ChangeSerial())
	}
	return isNeedless
}

// waitForHold blocks until the hold of a node, or the batch that has ended it, survives the loss of this machine's memory.
func (s *Saver) waitForHold(written *nodes.Node) error {
	key := s.checkpoints.GetCheckpoint(written).HeldKey()
	return s.monitor.RunUnlocked(func() error { return s.primaryTerm.WaitHeld(key) })
}

// scheduleCheckpoint has the hold of a node stored after checkpointDelay.
func (s *Saver) scheduleCheckpoint(written *nodes.Node) {
	progress, serial := getSaveProgress(written), s.checkpoints.FindCheckpoint(written).HeldSerial()
	if progress.isCheckpointScheduled || serial == 0 {
		return
	}
	progress.isCheckpointScheduled = true
	if s.dueCheckpoints = append(s.dueCheckpoints, dueCheckpoint{written, serial, s.monitor.Now() + checkpointDelay}); len(s.dueCheckpoints) == 1 {
		s.monitor.Spawn(s.storeDueCheckpoints)
	}
}

// storeDueCheckpoints blocks until dueCheckpoints is empty.
func (s *Saver) storeDueCheckpoints() {
	for ; len(s.dueCheckpoints) > 0; s.dueCheckpoints = s.dueCheckpoints[1:] {
		due := s.dueCheckpoints[0]
		if remaining := due.dueTime - s.monitor.Now(); remaining > 0 {
			s.monitor.Sleep(remaining)
		}
		if s.monitor.IsClosed() {
			return
		}
		if s.checkpoints.FindCheckpoint(due.node).HeldSerial() == 0 {
			getSaveProgress(due.node).isCheckpointScheduled = false
		} else {
			s.monitor.Spawn(func() { s.storeHeldCheckpoint(due) })
		}
	}
}

// storeHeldCheckpoint blocks. Without a standby the hold is on the disk, and its bytes stream to the hub, so it waits for a pause of the writer.
func (s *Saver) storeHeldCheckpoint(due dueCheckpoint) {
	serial := s.checkpoints.FindCheckpoint(due.node).HeldSerial()
	if mode := s.primaryTerm.State().Mode; serial != 0 && !s.monitor.IsClosed() && (mode == replica.ModePaired || mode == replica.ModeWriteThrough && serial == due.serial) {
		_ = s.storeCheckpoint(due.node) // a failure repeats it below
	}
	getSaveProgress(due.node).isCheckpointScheduled = false
	if state := s.checkpoints.FindCheckpoint(due.node); state != nil && !s.monitor.IsClosed() && s.checkpoints.LacksChanges(due.node, state, state.HeldSerial()) {
		s.scheduleCheckpoint(due.node)
	}
}

// syncCheckpoint is storeCheckpoint for an fsync. A failover replaces the stored checkpoint with the hold, so that must have the changes too.
func (s *Saver) syncCheckpoint(synced *nodes.Node) error {
	if s.checkpoints.FindCheckpoint(synced).HeldSerial() != 0 {
		s.flushes.HoldChanges(synced)
		if err := s.waitForHold(synced); err != nil {
			return err
		}
	}
	return s.storeCheckpoint(synced)
}

// storeCheckpoint blocks until the node's unsaved writes are durable in two places. A node replicates one snapshot at a
// time, so the calls that arrive meanwhile share the next checkpoint.
func (s *Saver) storeCheckpoint(written *nodes.Node) (err error) {
	if s.skipCheckpoint(written) {
		return nil
	}
	state, serial := s.checkpoints.GetCheckpoint(written), workingcopy.Get(written).ChangeSerial()
	for err == nil && s.checkpoints.LacksChanges(written, state, serial) {
		if running := state.Replication(); running == nil {
			err = s.replicateCheckpoint(written, state)
		} else if err = s.hubCalls.WaitInTask(func() bool { return state.Replication() != running }); err == nil {
			err = running.Err()
		}
	}
	if err != nil {
		return err
	}
	return s.monitor.WaitDurable(s.primaryTerm.Apply())
}

// replicateCheckpoint blocks until the node's present bytes are in two places, and stores their record.
func (s *Saver) replicateCheckpoint(written *nodes.Node, state *records.Checkpoint) error {
	draft, serial := written.File().Snapshot(), workingcopy.Get(written).ChangeSerial()
	defer s.config.Content.Release(draft)
	state.BeginReplication()
	err := s.monitor.RunUnlocked(func() error { return s.primaryTerm.ReplicateDraft(draft) })
	if state.EndReplication(err); err == nil && s.checkpoints.LacksChanges(written, state, serial) {
		s.checkpoints.PutCheckpoint(written, draft, serial)
	}
	s.monitor.Changed().Broadcast()
	return err
}
