package shard

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

const (
	// resynchronizationTimeout is how long after a restore garbage collection waits for an office, whose uncommitted saves may need any pack.
	resynchronizationTimeout = 90 * 24 * time.Hour
	// expiryArchiveTimeout bounds how long an object store outage holds up the leader's other maintenance.
	expiryArchiveTimeout = time.Second
	// commitArchiveTimeout is how long a commit waits for a silent object store.
	commitArchiveTimeout = 5 * time.Second
)

// Archive holds a copy of the shard's state. Its methods block until it has all that the leader has applied.
type Archive interface {
	Await(timeout time.Duration) error
	// AwaitUnlessFailing does not wait for an object store that fails.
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
	return c.convertArchiveError(c.Archive.AwaitUnlessFailing(commitArchiveTimeout))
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
	// The coordinator's own part is archived with its decision. A move is the exception: offices can make a
	// lost directory again only under its first name, so the archive must have it before they see another.
	isOwnPart := command.GetPrepare().GetCoordinator() == c.Machine.Shard && result.Prepare.GetVote() == api.PrepareResult_PREPARED &&
		command.GetPrepare().GetMoveDirectory() == nil
	if result.Announced == nil && (command.GetPrepare() != nil && !isOwnPart || result.Decision.GetCommitted() || command.GetRelink() != nil) {
		return c.awaitArchive()
	}
	return nil
}

// commitCheckpoints blocks. Unless the object store fails, a session expires only once the archive has it as about to expire,
// so that a restore knows whose leases may have been revoked. After a failure the checkpoints are due again.
func (l *leader) commitCheckpoints(checkpoints []*api.SessionCheckpoint) {
	commit := func(checkpoints []*api.SessionCheckpoint) *api.HubError {
		_, err := l.newCall(nil, backgroundTimeout).executeCommand(&api.ShardCommand{
			Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{Sessions: checkpoints}},
		})
		return err
	}
	var announced, expiries []*api.SessionCheckpoint
	for _, checkpoint := range checkpoints {
		if l.Archive != nil && checkpoint.RemainingWait == 0 {
			expiries = append(expiries, checkpoint)
			checkpoint = &api.SessionCheckpoint{Holder: checkpoint.Holder, Serial: checkpoint.Serial, RemainingWait: state.ExpiringWait}
		}
		announced = append(announced, checkpoint)
	}
	if commit(announced) == nil && expiries != nil && !errors.Is(l.Archive.AwaitUnlessFailing(expiryArchiveTimeout), multiraft.ErrNotLeader) {
		_ = commit(expiries)
	}
}

// awaitCollectable returns once the archive names no pack that the shard does not, and no commit is missing.
func (c *call) awaitCollectable() *api.HubError {
	var office string
	if err := c.readConfirmed(func(view state.View) {
		office = view.FindUnsynchronizedOffice(c.Scheduler.WallTime().Add(-resynchronizationTimeout))
	}); err != nil {
		return err
	}
	if office != "" {
		return state.NewError(api.HubError_UNAVAILABLE, "office %q has not connected since the restore", office)
	}
	return c.convertArchiveError(c.Archive.AwaitListed(c.getRemainingTime()))
}

// registerOffice archives the name of a new office before it gets a lease, so that a restore waits for it.
func (c *call) registerOffice() *api.HubError {
	isArchived := c.Archive == nil || c.holder.Office == state.ImportOffice
	err := c.readState(func(view state.View) { isArchived = isArchived || view.IsOfficeArchived(c.holder.Office) })
	if err != nil || isArchived {
		return err
	}
	register := func(isArchived bool) *api.HubError {
		_, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_RegisterOffice{RegisterOffice: &api.OfficeRegistration{IsArchived: isArchived}}})
		return err
	}
	if err := register(false); err != nil {
		return err
	}
	if err := c.awaitArchive(); err != nil {
		return err
	}
	return register(true)
}

// awaitUnknownOffices extends the wait of a restored backup to those offices that it lacks among the result of listOffices.
func (c *call) awaitUnknownOffices(listOffices func(state.View) []string) *api.HubError {
	registration := &api.OfficeRegistration{}
	err := c.readState(func(view state.View) { registration.UnknownOffices = view.SelectUnknownOffices(listOffices(view)) })
	if err == nil && len(registration.UnknownOffices) > 0 {
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_RegisterOffice{RegisterOffice: registration}})
	}
	return err
}

func (c *call) confirmArchive(request *api.ConfirmArchiveRequest) (*api.ConfirmArchiveResponse, *api.HubError) {
	response := &api.ConfirmArchiveResponse{}
	if generation := request.ResynchronizedGeneration; generation != 0 {
		if err := c.awaitUnknownOffices(func(view state.View) []string {
			if !view.IsAwaited(c.holder.Office) { // a late office may name one that has been closed since
				return nil
			}
			return view.OmitClosedOffices(request.Offices, request.ClosureCount)
		}); err != nil {
			return nil, err
		}
		_, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_ResynchronizedGeneration{ResynchronizedGeneration: generation}})
		return response, err
	}
	if c.Archive == nil {
		return response, nil
	}
	if err := c.confirmLeadership(); err != nil {
		return nil, err
	}
	return response, c.convertArchiveError(c.Archive.AwaitListed(c.getRemainingTime())) // an administrative program may read the archive next
}
