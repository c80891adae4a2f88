package shard

import (
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

const (
	// resynchronizationTimeout is how long after a restore garbage collection waits for an office, whose uncommitted saves may need any pack.
	resynchronizationTimeout = 90 * 24 * time.Hour
	// expiryArchiveTimeout bounds how long an object store outage holds up the leader's other maintenance.
	expiryArchiveTimeout = time.Second
	// outcomeArchiveTimeout covers an increment on the slowest store that works. It can outlast its call, for the sake of a repetition.
	outcomeArchiveTimeout = 30 * time.Second
)

// Archive holds a copy of the shard's state. Its methods block until it has all that the leader has applied.
type Archive interface {
	Await(timeout time.Duration) error
	// AwaitUnlessFailing does not wait for an object store that fails. One that still completes requests is only slow.
	AwaitUnlessFailing(timeout time.Duration) error
	// LastError returns nil unless the object store fails. It does not block.
	LastError() error
	// AwaitListed also verifies that no restored hub has replaced this one.
	AwaitListed(timeout time.Duration) error
}

func (c *call) convertArchiveError(err error) *api.HubError {
	if err == nil {
		return nil
	}
	if shouldRetry, _ := ConvertRaftError(err); shouldRetry {
		return errRetry
	}
	return state.NewError(api.HubError_UNAVAILABLE, "%v", err)
}

func (c *call) awaitArchive() *api.HubError {
	if c.Archive == nil {
		return nil
	}
	return c.convertArchiveError(c.Archive.Await(c.getRemainingTime()))
}

// archiveCommit precedes the response to a commit, so every answered commit outlasts the hub. An import confirms its commits in bulk.
func (c *call) archiveCommit() *api.HubError {
	if c.Archive == nil || c.holder.Office == state.ImportOffice {
		return nil
	}
	return c.convertArchiveError(c.Archive.AwaitUnlessFailing(c.getRemainingTime()))
}

// checkArchiveWorks precedes a commit, so that other offices see none that cannot be answered.
func (c *call) checkArchiveWorks() *api.HubError {
	if c.Archive == nil {
		return nil
	}
	return c.convertArchiveError(c.Archive.LastError())
}

// awaitArchiveIfShared archives a command before another shard can act on its result. Shards are archived
// independently, so this is what keeps any combination of their archived states consistent.
func (c *call) awaitArchiveIfShared(command *api.ShardCommand, result *state.Result) *api.HubError {
	// The coordinator's own part is archived with its decision, and the parts of a move concurrently by awaitMove.
	isArchivedLater := result.Prepare.GetVote() == api.PrepareResult_PREPARED &&
		(command.GetPrepare().GetCoordinator() == c.Machine.Shard || command.GetPrepare().GetMoveDirectory() != nil)
	if result.Announced == nil && (command.GetPrepare() != nil && !isArchivedLater || result.Decision.GetCommitted() || command.GetRelink() != nil) {
		return c.awaitArchive()
	}
	return nil
}

// awaitCollectable returns once the archive names no pack that the shard does not, and no commit is missing.
func awaitCollectable(c *call) *api.HubError {
	var office string
	if err := c.readConfirmed(func(view state.View) {
		office = view.Offices().FindUnsynchronizedOffice(c.Scheduler.WallTime().Add(-resynchronizationTimeout))
	}); err != nil {
		return err
	}
	if office != "" {
		return state.NewError(api.HubError_UNAVAILABLE, "office %q has not connected since the restore", office)
	}
	return c.convertArchiveError(c.Archive.AwaitListed(c.getRemainingTime()))
}
