package acquire

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// maxBackgroundAcquisitions stays well below the hub's limit on the requests of one office.
const maxBackgroundAcquisitions = 512

// AcquireInBackground asks for a lease that a commit of user is about to wait for. It returns nil if there is nothing to wait for.
// The request ends after RetryGrace unless an operation has joined it.
func (a *Acquirer) AcquireInBackground(key namespace.Key, user *api.User) *Acquisition {
	if a.leaseTable.Get(key) != nil || len(a.acquisitions) >= maxBackgroundAcquisitions || !a.hub.GetShard(key.DirectoryID).IsConnected() {
		return nil
	}
	return a.StartAcquisition(&api.AcquireRequest{Key: key.Encode(), User: user,
		OptionalNames: a.config.Patterns.ListLikelyCompanions(key.Name), IsSpeculative: true})
}

// AcquireForUser blocks on the lease for op.
func (a *Acquirer) AcquireForUser(op *call.Operation, key namespace.Key) error {
	if !a.hub.GetShard(key.DirectoryID).IsConnected() {
		return filesystem.ErrCutOff
	}
	a.hub.CountBlockingCall()
	return a.AcquireLease(op, key, op.User)
}

// AcquireUnlessCutOff is AcquireForUser for a new name.
func (a *Acquirer) AcquireUnlessCutOff(op *call.Operation, key namespace.Key) error {
	err := a.AcquireForUser(op, key)
	if busy, isBusy := errors.AsType[*filesystem.BusyError](err); errors.Is(err, filesystem.ErrCutOff) || isBusy && busy.Refusal.GetUnreachable() {
		return nil // like any new name in an outage
	}
	return err
}

// AcquireEveryName blocks until the hub has recalled the other offices' leases in a directory, and has answered a request for its directory lease.
func (a *Acquirer) AcquireEveryName(op *call.Operation, directoryID string) error {
	key, shard := namespace.Key{DirectoryID: directoryID}, a.hub.GetShard(directoryID)
	if held := a.leaseTable.GetDirectoryLease(directoryID); held != nil && !a.leaseTable.HoldsExclusions(directoryID) {
		a.leases.ReleaseLeases(held.Ref) // a lease never loses an exclusion
	}
	if err := a.hubCalls.WaitForHandOff(op, shard, a.monitor.Changed(), func() bool {
		return a.acquisitions[key] == nil && len(a.leaseTable.ListReleased(directoryID)) == 0
	}); err != nil {
		return err
	}
	running := a.StartAcquisition(&api.AcquireRequest{Key: key.Encode(), User: op.User, RecallsDirectory: true})
	if err := a.hubCalls.WaitForHandOff(op, shard, running.finished, func() bool { return running.isDone }); err != nil {
		return err
	}
	return running.err
}

func (a *Acquirer) isLeasePending(key namespace.Key) bool {
	return a.leaseTable.Get(key) != nil && a.catalog.Get(key) != nil && !a.leases.IsLeaseValid(key)
}

// WaitForPendingLease blocks while the office has a lease on key that is not valid yet; the caller then checks again. If the feed lacks the position
// of its grant after AcquireWait, it repeats the request, which the hub refuses if that position follows a commit that it cannot archive.
func (a *Acquirer) WaitForPendingLease(op *call.Operation, key namespace.Key) error {
	shard, deadline := a.hub.GetShard(key.DirectoryID), a.monitor.Now()+AcquireWait
	if err := a.hubCalls.WaitUntil(op, shard, a.monitor.Changed(), func() bool {
		return !a.isLeasePending(key) || a.monitor.Now() >= deadline && shard.Cursor() < a.leaseTable.Get(key).FeedPosition
	}); err != nil || !a.isLeasePending(key) {
		return err
	}
	return a.AcquireForUser(op, key)
}

// WaitForLease blocks until the office has a valid lease on key that it is not handing off.
func (a *Acquirer) WaitForLease(op *call.Operation, key namespace.Key) (err error) {
	shard := a.hub.GetShard(key.DirectoryID)
	for err = a.hubCalls.PreloadName(key); err == nil; {
		switch {
		case shard.IsConnected() && a.leases.IsHandingOff(key):
			err = a.hubCalls.WaitForHandOff(op, shard, a.monitor.Changed(), func() bool { return !a.leases.IsHandingOff(key) })
		case a.leases.CoverName(key) != nil && a.leases.IsLeaseValid(key):
			a.leaseTable.Get(key).UseTime = a.monitor.Now()
			return nil
		case a.isLeasePending(key):
			err = a.WaitForPendingLease(op, key)
		default:
			err = a.AcquireForUser(op, key)
		}
		if errors.Is(err, filesystem.ErrCutOff) && a.leases.CoverName(key) != nil && a.leases.IsLeaseValid(key) {
			return nil
		}
	}
	return err
}
