package saving

import (
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// checkpointChange may block. It precedes the reply to a change, which a remote client does not repeat.
func (s *Saver) checkpointChange(writer *opens.Handle) error {
	if !writer.IsRemote() {
		return nil
	}
	return s.storeCheckpoint(writer.Node())
}

// storeCheckpoint blocks until the node's unsaved writes are durable in two places. A node replicates one snapshot at a
// time, so the writes that arrive meanwhile share the next checkpoint.
func (s *Saver) storeCheckpoint(written *nodes.Node) (err error) {
	state, serial := s.checkpoints.GetCheckpoint(written), workingcopy.Get(written).ChangeSerial()
	if written.Link() == nodes.LinkRemoved || s.edits.IsOwnerFileInUse(written.Key()) {
		state.SkipChanges(serial)
		return nil
	}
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
