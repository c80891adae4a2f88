package records

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// The latest checkpoint of a node is a hold, which needs no fsync while the machines are paired. The stored one lags behind it, and
// remains after a crash of both. The guard then remains too, and says that the stored one may lack writes.

// heldCheckpoint is the part of a Checkpoint that describes its replica.PrimaryTerm.Hold.
type heldCheckpoint struct {
	guardPosition uint64     // 0 without a hold
	draft         *api.Draft // the primary term retains it
	serial        uint64     // the node's changeSerial at its snapshot
}

// HeldKey returns the argument of replica.PrimaryTerm.WaitHeld.
func (c *Checkpoint) HeldKey() string { return c.storeKey }

// HeldSerial returns the node's changeSerial at the snapshot of the hold, or 0 without a hold.
func (c *Checkpoint) HeldSerial() uint64 {
	if c == nil || c.held.guardPosition == 0 {
		return 0
	}
	return c.held.serial
}

// FindCheckpoint returns nil if the node has no checkpoint.
func (c *Checkpoints) FindCheckpoint(written *nodes.Node) *Checkpoint { return c.checkpoints[written] }

// HoldChanges holds the node's present bytes, unless a hold or a save has all its changes.
func (f *Flushes) HoldChanges(written *nodes.Node) {
	state, serial := f.checkpoints.GetCheckpoint(written), workingcopy.Get(written).ChangeSerial()
	if state.held.serial < serial {
		draft := written.File().Snapshot()
		defer f.config.Content.Release(draft)
		f.checkpoints.holdDraft(written, draft, serial)
	}
}

func (c *Checkpoints) holdDraft(written *nodes.Node, draft *api.Draft, serial uint64) {
	state, record := c.checkpoints[written], c.buildRecord(written, draft)
	if record == nil {
		if deletions := c.SupersedeCheckpoint(written, serial); deletions != nil {
			c.primaryTerm.Apply(deletions...)
		}
		return
	}
	if state.held.guardPosition == 0 {
		guard := &api.WriteMarker{Key: record.Mutation.GetKey(), User: record.Mutation.GetUser()}
		state.held.guardPosition = c.primaryTerm.Apply(replica.NewRecord(replica.FormatGuardKey(state.storeKey), guard))
	}
	state.held.draft, state.held.serial = draft, serial
	c.primaryTerm.Hold(record.Encode(state.storeKey), state.held.guardPosition)
}

// endHold returns the deletion of the guard of state, if it has one. state has no stored record, and needs no change up to serial.
func (c *Checkpoints) endHold(state *Checkpoint, serial uint64) (deletions []replica.Record) {
	if state.held.guardPosition != 0 {
		deletions = append(deletions, replica.NewDeletion(replica.FormatGuardKey(state.storeKey)))
		state.storeKey = checkpointPrefix + c.monitor.GenerateID()
	}
	state.held = heldCheckpoint{serial: serial}
	return deletions
}

// reportLostHolds logs and deletes the guards of the previous primary term. It follows the recovery of their checkpoints.
func (f *Flushes) reportLostHolds() {
	var deletions []replica.Record
	replica.ScanPrefix(f.primaryTerm, replica.PrefixHoldGuard, func(stored replica.Record) {
		guard := replica.Decode[api.WriteMarker](stored)
		path := guard.GetKey().GetName()
		if session := f.edits.GetSession(namespace.DecodeKey(guard.GetKey())); session != nil {
			path = session.Path()
		}
		f.config.Logger.Warn("this filer may lack the last unflushed writes of an SMB client; if the other filer has them, they become a conflict copy",
			"path", path, "uid", guard.GetUser().GetUid())
		if directoryID := guard.GetKey().GetDirectoryId(); f.log.GetNewDirectory(directoryID) != nil {
			f.checkpoints.lostHoldDirectoryIDs = append(f.checkpoints.lostHoldDirectoryIDs, directoryID) // the guard stays for a later primary term
		} else {
			deletions = append(deletions, replica.NewDeletion(stored.Key))
		}
	})
	if len(deletions) > 0 {
		f.primaryTerm.Apply(deletions...)
	}
}
