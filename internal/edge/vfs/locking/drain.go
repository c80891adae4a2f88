package locking

import (
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/vfs/hubcall"
)

// ReleaseGrace waits for the release that the kernel sends after close(2) has returned.
const ReleaseGrace = 200 * time.Millisecond

// CommitName blocks until key has no edit session and no uncommitted record.
func (l *Locker) CommitName(op *call.Operation, key namespace.Key) error {
	if err := l.WaitUntilUnused(op, key); err != nil {
		return err
	}
	if !kernelcompat.MayWait(op) && l.log.GetLast(key) != nil {
		return filesystem.ErrWouldBlock
	}
	return l.resolver.WaitUntilDrained(op, key)
}

// WaitUntilUnused blocks. It ends the caller's own edit session on key, and refuses if another stays in use.
func (l *Locker) WaitUntilUnused(op *call.Operation, key namespace.Key) error {
	op.EndsSessions = true
	isUnused := func() bool {
		session := l.edits.GetSession(key)
		// The user's own directory operation is no step of a save, whatever the hints say.
		if session != nil && len(session.State().Members) == 1 && session.State().HasMember(op.UID) && !session.State().HasFileOpen() &&
			session.State().Members[0].CallCount == 0 && l.nameLocks.CountNameLocks(key) == 0 {
			l.lifecycle.EndSession(session)
			return true
		}
		return session == nil || !l.policy.IsInUse(session)
	}
	if !l.monitor.WaitForChange(ReleaseGrace, isUnused) {
		return &filesystem.BusyError{Refusal: l.edits.GetSession(key).NewRefusal()}
	}
	return nil
}

// WaitUntilDrained blocks until key has no uncommitted record, or a stalled save holds one back.
func (r *Resolver) WaitUntilDrained(op *call.Operation, key namespace.Key) error {
	probe := r.ordering.NewStallProbe(key)
	err := r.hubCalls.WaitUntil(op, r.hub.GetShard(key.DirectoryID), r.monitor.Changed(), func() bool {
		r.lifecycle.DrainName(key)
		r.sealGroupHeldByCaller(op, key)
		r.lifecycle.DrainStalledRemovals(r.listGroupedRemovals(key))
		return r.log.GetLast(key) == nil || r.ordering.DetectStall(probe)
	})
	if probe.Refusal() != nil {
		return probe.Refusal()
	}
	return err
}

// listGroupedRemovals returns the missing documents whose removals commit together with a record of key.
func (r *Resolver) listGroupedRemovals(key namespace.Key) (removedKeys []namespace.Key) {
	for _, record := range r.log.GetQueue(key) {
		for _, other := range record.Group().Records {
			if other.IsDeletion() && !record.Group().IsSealed && r.log.GetLast(other.Key()) == other {
				removedKeys = append(removedKeys, other.Key())
			}
		}
	}
	return removedKeys
}

// LockCommitted blocks until op holds the leases on names, and the hub has all that this office knows of
// them and of their directories.
func (l *Locker) LockCommitted(op *call.Operation, names ...*call.Name) error {
	hasPendingChanges := func(name *call.Name) bool {
		return name.Fence == 0 || l.edits.GetSession(name.Key) != nil || l.log.GetLast(name.Key) != nil
	}
	op.EndsSessions = true
	for {
		l.UnlockNames(op)
		for _, name := range names {
			if parent := l.log.GetNewDirectory(name.Key.DirectoryID); parent != nil {
				if err := l.CommitName(op, parent.Key()); err != nil {
					return err
				}
			}
			if err := l.CommitName(op, name.Key); err != nil {
				return err
			}
			if !l.hub.GetShard(name.Key.DirectoryID).IsConnected() {
				return filesystem.ErrCutOff
			}
		}
		if err := l.LockNames(op, names...); err != nil || !slices.ContainsFunc(names, hasPendingChanges) {
			return err
		}
		l.monitor.Sleep(hubcall.RetryInterval)
	}
}

// sealGroupHeldByCaller precedes a wait of op for the commits of key. A group that also removes another name is
// held back for the next step of that name's session, which its user cannot take until op returns.
func (r *Resolver) sealGroupHeldByCaller(op *call.Operation, key namespace.Key) {
	last := r.log.GetLast(key)
	if last != nil && slices.ContainsFunc(last.Group().Records, func(record *oplog.Record) bool {
		holder := r.edits.GetSession(record.Key())
		return record.IsDeletion() && record.Key() != key && holder != nil && holder.State().HasMember(op.UID)
	}) {
		r.log.Seal(last.Group())
	}
}
