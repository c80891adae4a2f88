package vfs

// Commits can keep failing while the hub renews the leases, as in an outage of the object store. They are repeated without
// limit, but a call or a recall that waits for them is refused.

import (
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/committer"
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

// noteCommitAttempt follows each attempt to commit group. A persistent error, a wait for a lease and a cut have their own limits.
func (fs *FileSystem) noteCommitAttempt(group *oplog.Group, err error) {
	_, needsLease := fs.leaseWaits[group]
	if err == nil || committer.IsPersistent(err) || needsLease || len(group.Records) == 0 || !fs.isConnected(fs.getShard(group.Records[0].Key().DirectoryID)) {
		delete(fs.failingCommits, group)
		return
	}
	remainingBytes := group.Transfer.RemainingBytes.Load()
	failing, isFailing := fs.failingCommits[group]
	if !isFailing || remainingBytes < failing.remainingBytes {
		failing = failingCommit{startTime: fs.now(), remainingBytes: remainingBytes}
	}
	failing.lastTime = fs.now()
	fs.failingCommits[group] = failing
}

// sendCommit is call for the request that commits group. Each repetition counts as a failure, since the hub refuses a commit that it cannot archive.
func (fs *FileSystem) sendCommit(op *operation, shard *shard, group *oplog.Group, request *api.CommitRequest) (*api.HubResponse, error) {
	newAttempt, isRepeated := repeatWithinEpoch(shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}), false
	return fs.callRepeatedly(op, shard, committer.ComputeCommitTimeout(request), func() *api.HubRequest {
		if isRepeated {
			fs.noteCommitAttempt(group, filesystem.ErrUnavailable)
		}
		isRepeated = true
		return newAttempt()
	})
}

// clearFailingCommits follows an outage of the link to shard, in which an attempt can fail before the shard counts as disconnected.
func (fs *FileSystem) clearFailingCommits(shard *shard) {
	maps.DeleteFunc(fs.failingCommits, func(group *oplog.Group, _ failingCommit) bool {
		return len(group.Records) > 0 && fs.getShard(group.Records[0].Key().DirectoryID) == shard
	})
}

// isCommitFailing reports whether group has failed for failingCommitTimeout without progress. An attempt that is still running
// does not count, since it may only be waiting for other uploads.
func (fs *FileSystem) isCommitFailing(group *oplog.Group) bool {
	failing, isFailing := fs.failingCommits[group]
	return isFailing && failing.lastTime-failing.startTime > failingCommitTimeout && group.Transfer.RemainingBytes.Load() == failing.remainingBytes
}

func (fs *FileSystem) isAnyCommitFailing() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(fs.failingCommits)), fs.isCommitFailing)
}
