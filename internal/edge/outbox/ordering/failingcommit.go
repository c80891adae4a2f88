package ordering

import (
	"maps"
	"slices"
	"time"

	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/oplog"
)

// failingCommitTimeout outlasts a restart of the object store, so that it refuses no call.
const failingCommitTimeout = 30 * time.Second

// failingCommit is the state of a group whose upload or request has failed with a transient error.
type failingCommit struct {
	startTime      time.Duration // of the first failure since the last progress
	lastTime       time.Duration // of the last failure
	remainingBytes uint64        // of the upload at startTime
}

// NoteCommitAttempt follows each attempt to commit group. A persistent error, a wait for a lease and a cut have their own limits.
func (o *Order) NoteCommitAttempt(group *oplog.Group, err error) {
	if err == nil {
		o.commitTime = o.monitor.Now()
	}
	_, needsLease := o.leaseWaits[group]
	if err == nil || committer.IsPersistent(err) || needsLease || len(group.Records) == 0 || !o.hub.GetShard(group.Records[0].Key().DirectoryID).IsConnected() {
		delete(o.failingCommits, group)
		return
	}
	remainingBytes := group.Transfer.RemainingBytes.Load()
	failing, isFailing := o.failingCommits[group]
	if !isFailing || remainingBytes < failing.remainingBytes {
		failing = failingCommit{startTime: o.monitor.Now(), remainingBytes: remainingBytes}
	}
	failing.lastTime = o.monitor.Now()
	o.failingCommits[group] = failing
}

// ForgetCommitAttempts follows the last attempt to commit group.
func (o *Order) ForgetCommitAttempts(group *oplog.Group) { delete(o.failingCommits, group) }

// ClearFailingCommits follows an outage of the link to shard, in which an attempt can fail before the shard counts as disconnected.
func (o *Order) ClearFailingCommits(shard *hubsession.Shard) {
	maps.DeleteFunc(o.failingCommits, func(group *oplog.Group, _ failingCommit) bool {
		return len(group.Records) > 0 && o.hub.GetShard(group.Records[0].Key().DirectoryID) == shard
	})
}

// isCommitFailing reports whether group has failed for failingCommitTimeout without progress. An attempt that is still running
// does not count, since it may only be waiting for other uploads.
func (o *Order) isCommitFailing(group *oplog.Group) bool {
	failing, isFailing := o.failingCommits[group]
	return isFailing && failing.lastTime-failing.startTime > failingCommitTimeout && group.Transfer.RemainingBytes.Load() == failing.remainingBytes
}

func (o *Order) isAnyCommitFailing() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(o.failingCommits)), o.isCommitFailing)
}
