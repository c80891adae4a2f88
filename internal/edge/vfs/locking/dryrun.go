package locking

import (
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
)

// An adapter that holds a directory's lock makes a change in up to three calls: a nonblocking one, a dry run
// without the lock, and the change itself. See filesystem.Caller.

// dryRunReservation keeps the leases of a dry run for the change that follows it.
const dryRunReservation = 500 * time.Millisecond

// finishDryRun follows the locking of names.
func (l *Locker) finishDryRun(op *call.Operation, names []*call.Name) error {
	l.UnlockNames(op)
	for _, name := range names {
		if held := l.leaseTable.Get(name.Key); held != nil {
			held.ReservedUntil = l.monitor.Now() + dryRunReservation
		}
	}
	if op.IsDeletionPending != nil {
		l.readerLocks.BeginPendingDeletion(op, names[0])
	}
	return filesystem.ErrReady
}
