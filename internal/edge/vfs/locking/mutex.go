package locking

import (
	"errors"
	"slices"
	"strings"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases/namelocks"
)

// EnterMutex may block, and follows the locking of name. After each grant of a mutex it waits until the catalog has
// the earlier commits of all connected shards, and the adapter's caches have expired.
func (l *Locker) EnterMutex(op *call.Operation, name *call.Name) error {
	held := l.leaseTable.Get(name.Key)
	isLockFile := (name.Intent == call.IntentOpen || name.Intent == call.IntentMake) && l.config.Patterns.IsMutex(name.Key.Name)
	if held == nil || !name.IsFileLock && !isLockFile {
		return nil
	}
	if !slices.Contains(held.MutexUIDs, op.UID) {
		held.MutexUIDs = append(held.MutexUIDs, op.UID)
	}
	if held.IsOrdered {
		return nil
	}
	isBehind := func(shard *hubsession.Shard) bool {
		return shard.CurrentTime() < held.GrantTime && shard.IsConnected() && (shard.IsOpen() || name.IsFileLock)
	}
	if slices.ContainsFunc(l.hub.Shards(), isBehind) {
		l.hub.CountBlockingCall()
		l.monitor.HeartbeatDue().Broadcast()
	}
	err := l.hubCalls.WaitForHandOff(op, nil, l.monitor.Changed(), func() bool { return !slices.ContainsFunc(l.hub.Shards(), isBehind) })
	if errors.Is(err, filesystem.ErrPending) {
		held.ReservedUntil = l.monitor.Now() + kernelcompat.RetryGrace
	}
	if err != nil {
		return err
	}
	isOrdered := l.hub.HasCommitsBefore(held.GrantTime)
	if delay := l.ordering.OutdatedUntil() - l.monitor.Now(); delay > 0 {
		l.monitor.Sleep(delay)
	}
	if held.IsMutex, held.IsOrdered = true, isOrdered; !isOrdered && filesystem.IsLockDirectoryID(name.Key.DirectoryID) {
		return filesystem.ErrCutOff
	}
	return nil
}

// AcquirePredictableName may block. A temporary name is created without a lease, because a program that generates one meets
// no other office. A mutex, or a name without digits that a local program creates exclusively, must have one creator.
func (l *Locker) AcquirePredictableName(op *call.Operation, name *call.Name, flags filesystem.OpenFlags) error {
	isPredictable := l.config.Patterns.IsMutex(name.Key.Name) || !op.IsRemote && !strings.ContainsAny(name.Key.Name, "0123456789")
	if !flags.Exclusive || !isPredictable || !l.edits.IsTemporaryName(op.UID, name.Key) || l.leases.CoverName(name.Key) != nil {
		return nil
	}
	l.lifecycle.BeginCalls(op, slices.DeleteFunc(l.edits.ListSessions(editsession.EditedBy(name.Key.DirectoryID, op.UID)), func(edited *edits.Session) bool {
		return edited.State().IsOpenBy(op.UID) || apppolicy.GetEvidence(edited).Editor() != op.Client // the new file may replace a document that its client has closed
	}))
	l.lifecycle.SustainTargets(op, name.Key)
	return l.acquirer.AcquireUnlessCutOff(op, name.Key)
}

// lockSet blocks until op has locked the lease key of name, and the office has the leases of the existing members beside it.
// It returns filesystem.ErrCutOff if only lockWhileCutOff may admit op.
func (l *Locker) lockSet(op *call.Operation, name *call.Name) error {
	leaseKey := l.sets.FindLeaseKey(name.Key)
	rules := l.config.Patterns.GetSetRules()
	set, _, _ := rules.FindSetProfile(leaseKey)
	if namelocks.HasSetLock(op, leaseKey) || l.tree.IsInsideUnsentDirectory(name.Key) {
		return nil
	}
	err := l.acquirer.WaitForLease(op, leaseKey)
	needsChildren := set.IsAdded || l.sets.IsSharedModel(leaseKey)
	if err == nil {
		l.nameLocks.AddSetLock(op, leaseKey)
		if held := l.leaseTable.Get(leaseKey); (leaseKey.DirectoryID != name.Key.DirectoryID || needsChildren) && !held.IsOrdered &&
			l.sets.FindMembersLease(leaseKey) == nil {
			err = l.hubCalls.WaitForFeeds(op, held.GrantTime) // a grant brings only the earlier commits of its own directory
			held.IsOrdered = l.hub.HasCommitsBefore(held.GrantTime)
		}
	}
	for _, sibling := range rules.ListSiblingMembers(leaseKey) {
		// The grant has brought those that were free. Another office has one from an earlier release, or from a commit after an outage.
		if err == nil && l.tree.MayExist(sibling) {
			err = l.acquirer.WaitForLease(op, sibling)
		}
	}
	if err == nil && needsChildren {
		err = l.acquirer.WaitForChildLeases(op, leaseKey)
	}
	isCutOff := errors.Is(err, filesystem.ErrCutOff)
	if edited := l.edits.GetSession(name.Key); edited != nil && edited.State().HasMember(op.UID) && l.policy.IsInUse(edited) && (isCutOff || call.IsRefusal(err)) {
		return nil // an edit that began without the lease of its set continues under its own fence
	}
	// The members of an added set can have gone to several offices before it was one, and all of those may be cut off.
	if isCutOff && leaseKey.DirectoryID == name.Key.DirectoryID && !needsChildren {
		return nil // no other office has passed the loop above while this one has the lease of a member
	}
	return err
}

// AcquireInMergingDirectory may block. It precedes the exclusive creation of name. A name in an unsent directory needs no
// lease, but another office may have made that directory too if this office has no lease on its name.
func (l *Locker) AcquireInMergingDirectory(op *call.Operation, name *call.Name) error {
	if !l.tree.IsInsideUnsentDirectory(name.Key) || l.edits.IsTemporaryName(op.UID, name.Key) && name.Intent != call.IntentMake ||
		l.leases.CoverName(name.Key) != nil {
		return nil
	}
	for creation := l.log.GetNewDirectory(name.Key.DirectoryID); creation != nil; creation = l.log.GetNewDirectory(creation.Key().DirectoryID) {
		if l.leases.CoverName(creation.Key()) != nil && !namespace.IsDirectory(l.catalog.Get(creation.Key()).GetInode()) {
			return nil
		}
	}
	return l.acquirer.AcquireUnlessCutOff(op, name.Key)
}
