package locking

import (
	"errors"
	"slices"
	"time"

	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/replica"
)

// confirmLease blocks until a second party agrees that the lease is valid, and the path still leads to the name.
func (l *Locker) confirmLease(op *call.Operation, name *call.Name, isGranted bool) error {
	shard := l.hub.GetShard(name.Key.DirectoryID)
	if name.IsGranted = isGranted; !isGranted && !l.defersToChange(op) && !l.hasGrantInShard(op, shard) {
		standby, term := shard.GetStandbyTerm()
		if err := l.confirmAtStandby(op, name, standby, term); err != nil {
			name.IsTermUnconfirmed = true
			// A standby that has merely restarted cannot vouch for the term either.
			if standby == shard.Term().StandbyStart && shard.HasStandbyPassedTerm() {
				shard.EndTerm()
			}
			return err
		}
	}
	// No directory moves above an unexpired lease unless its holder has acknowledged the announcement.
	movableUntil := shard.RevivalTime()
	if isGranted {
		movableUntil = l.monitor.Now()
	}
	if err := l.resolver.confirmDirectory(op, name); err != nil {
		return err
	}
	if err := l.replicateOpening(op, name); err != nil {
		return err
	}
	return l.resolver.verifyPath(op, name.Directory, movableUntil)
}

// defersToChange reports a dry run in which a confirmation would cost a WAN round trip. The change that follows repeats it anyway.
func (l *Locker) defersToChange(op *call.Operation) bool {
	return op.IsDryRun && op.IsDeletionPending == nil && l.primaryTerm.State().Mode == replica.ModeWriteThrough
}

// hasGrantInShard reports that there is no standby, and that the hub has confirmed the term of shard by a grant during op.
func (l *Locker) hasGrantInShard(op *call.Operation, shard *hubsession.Shard) bool {
	return slices.ContainsFunc(op.Names, func(other *call.Name) bool { return other.IsGranted && l.hub.GetShard(other.Key.DirectoryID) == shard }) &&
		l.primaryTerm.State().Mode == replica.ModeWriteThrough
}

// confirmEpoch may block. An operation that needs no lease still needs a second party.
func (l *Locker) confirmEpoch(op *call.Operation, name *call.Name) error {
	if name.Intent != call.IntentOpen && l.primaryTerm.State().Mode != replica.ModeAlone {
		return nil // the operation waits until it is durable in two places
	}
	err := l.confirmAtStandby(op, name, replica.ClockReading{}, 0)
	if errors.Is(err, replica.ErrNotPaired) {
		return l.replicateOpening(op, name)
	}
	return err
}

// storeOpening stores the edit session that op is about to join, unless it has done so.
// It returns nil if name needs none after a failover.
func (l *Locker) storeOpening(op *call.Operation, name *call.Name) *edits.Opening {
	if name.Intent != call.IntentOpen || name.Role != editsession.Document {
		return nil
	}
	if l.defersToChange(op) {
		return nil
	}
	if stored := l.edits.FindOpening(op, name); stored != nil {
		return stored
	}
	l.edits.RemoveOpening(op)
	return l.edits.AddOpening(op, l.lifecycle.NewSession(op, name))
}

// confirmAtStandby blocks for a round trip to the standby, which carries the edit session of a write-open.
func (l *Locker) confirmAtStandby(op *call.Operation, name *call.Name, renewal replica.ClockReading, term time.Duration) error {
	earlier := l.edits.FindOpening(op, name)
	stored := l.storeOpening(op, name)
	if stored != nil && stored != earlier && l.tree.GetView(name.Key).Inode != nil && l.primaryTerm.IsTermConfirmed(renewal, term) {
		// The call that fsyncs the new record starts later, so its response confirms the epoch and has a new clock reading.
		if err := l.monitor.WaitDurable(stored.Position()); err != nil || l.primaryTerm.IsTermConfirmed(renewal, term) {
			stored.SetReplicated(err == nil)
			return err
		}
	}
	if stored != nil && (l.tree.GetView(name.Key).Inode != nil || l.primaryTerm.State().Mode == replica.ModeWriteThrough) {
		l.primaryTerm.StartSync(stored.Position()) // it overlaps the confirmation
	}
	err := l.monitor.RunUnlocked(func() error { return l.primaryTerm.Confirm(renewal, term) })
	if stored != nil && err == nil {
		if l.tree.GetView(name.Key).Inode != nil {
			err = l.monitor.WaitDurable(stored.Position())
		}
		stored.SetReplicated(err == nil)
	}
	return err
}

// replicateOpening may block until a second party has the edit session of a write-open of name.
func (l *Locker) replicateOpening(op *call.Operation, name *call.Name) error {
	stored := l.storeOpening(op, name)
	if stored == nil || stored.IsReplicated() {
		return nil
	}
	err := l.confirmAtStandby(op, name, replica.ClockReading{}, 0)
	if errors.Is(err, replica.ErrNotPaired) {
		err = l.monitor.WaitDurable(stored.Position())
		stored.SetReplicated(err == nil)
	}
	return err
}
