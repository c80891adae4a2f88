package shard

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/state"
	"leasefs/internal/namespace"
)

const (
	// resendRetention is how long after a restore garbage collection waits for an office's missing commits.
	resendRetention = 90 * 24 * time.Hour
	// expiryArchiveTimeout bounds how long an object store outage holds up the leader's other maintenance.
	expiryArchiveTimeout = time.Second
)

// Archive holds a copy of the shard's state. Both methods block until it has all that the leader has applied.
type Archive interface {
	Await(timeout time.Duration) error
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

// awaitArchiveIfShared archives a command before another shard can act on its result. Shards are archived
// independently, so this is what keeps any combination of their archived states consistent.
func (c *call) awaitArchiveIfShared(command *api.ShardCommand, result *state.Result) *api.HubError {
	// The coordinator's own part is archived with its decision.
	isOwnPart := command.GetPrepare().GetCoordinator() == c.Machine.Shard && result.Prepare.GetVote() == api.PrepareResult_PREPARED
	if result.Announced == nil && (command.GetPrepare() != nil && !isOwnPart || result.Decision.GetCommitted() || command.GetRelink() != nil) {
		return c.awaitArchive()
	}
	return nil
}

// commitCheckpoints blocks. A session expires only once the archive has it as about to expire, so that a
// restore knows whose leases may have been revoked. After a failure the checkpoints are due again.
func (l *leader) commitCheckpoints(checkpoints []*api.SessionCheckpoint) {
	commit := func(checkpoints []*api.SessionCheckpoint) *api.HubError {
		_, err := l.newCall(nil, backgroundTimeout).executeCommand(&api.ShardCommand{
			Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{Sessions: checkpoints}},
		})
		return err
	}
	var announced, expiries []*api.SessionCheckpoint
	for _, checkpoint := range checkpoints {
		if l.Archive != nil && checkpoint.RemainingWait == 0 && checkpoint.Holder.LeaseSessionId != state.RestoreSessionID {
			expiries = append(expiries, checkpoint)
			checkpoint = &api.SessionCheckpoint{Holder: checkpoint.Holder, Serial: checkpoint.Serial, RemainingWait: state.ExpiringWait}
		}
		announced = append(announced, checkpoint)
	}
	if commit(announced) == nil && expiries != nil && l.Archive.Await(expiryArchiveTimeout) == nil {
		_ = commit(expiries)
	}
}

// awaitCollectable returns once the archive names no pack that the shard does not, and no commit is missing.
func (c *call) awaitCollectable() *api.HubError {
	var office string
	if err := c.readConfirmed(func(view state.View) {
		office = view.FindUnsynchronizedOffice(c.Scheduler.WallTime().Add(-resendRetention))
	}); err != nil {
		return err
	}
	if office != "" {
		return state.NewError(api.HubError_UNAVAILABLE, "office %q has not connected since the restore, and may resend commits", office)
	}
	return c.convertArchiveError(c.Archive.AwaitListed(c.getRemainingTime()))
}

// listRestoreSessionsLocked returns the sessions that a restored shard waits for before it grants anything.
func (l *leader) listRestoreSessionsLocked() (awaited []*session) {
	if !l.isRestoreWaitOver {
		for _, session := range l.sessionList {
			if session.holder.SessionID == state.RestoreSessionID {
				awaited = append(awaited, session)
			}
		}
		l.isRestoreWaitOver = awaited == nil
	}
	return awaited
}

// getLeaseTermLocked returns zero during the wait after a restore, when another office may hold any name.
func (l *leader) getLeaseTermLocked() int64 {
	if l.listRestoreSessionsLocked() != nil {
		return 0
	}
	return int64(l.LeaseTerm)
}

func (l *leader) getLeaseTerm() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getLeaseTermLocked()
}

// checkRestoreWait refuses the requests that need a lease during the wait after a restore.
func (c *call) checkRestoreWait(forwarded *api.ForwardRequest) *api.HubError {
	if !c.hasUnsynchronizedOffice {
		return nil
	}
	request := forwarded.GetRequest()
	commit := cmp.Or(request.GetCommit(), forwarded.GetCommit().GetRequest())
	isChange := commit != nil && !commit.Resent && !commit.Salvaged ||
		request.GetRemoveDirectory() != nil || request.GetMoveDirectory() != nil || forwarded.GetPrepare() != nil
	isRead := request.GetLookup() != nil || request.GetList() != nil || request.GetWatch() != nil
	if !isChange && !isRead && request.GetAcquire() == nil {
		return nil
	}
	// However late an office is, it first resends its commits. A user who read the version before her own
	// last save would later replace that save unnoticed.
	mustResynchronize := false
	if err := c.readState(func(view state.View) { mustResynchronize = view.MustResynchronize(c.holder.Office) }); err != nil {
		return err
	}
	if mustResynchronize {
		return state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored, and office %q has yet to resend its commits", c.holder.Office)
	}
	// Without the feed an office keeps its catalog, which has the commits that others have yet to resend.
	if isRead && request.GetWatch().GetCursor() == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	awaited := c.listRestoreSessionsLocked()
	if awaited == nil {
		return nil
	}
	if acquire := request.GetAcquire(); acquire != nil {
		if _, err := c.getGenerationLocked(acquire.Generation); err != nil {
			return err
		}
	}
	err := state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored and waits for office %q", awaited[0].holder.Office)
	if now := c.Scheduler.Now(); request.GetAcquire() != nil && !awaited[0].isReachable(now-unreachableTimeout) {
		err.Code, err.Refusal = api.HubError_BUSY, awaited[0].describeUnreachable(now, namespace.Key{}, nil)
	}
	return err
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

func (c *call) confirmArchive(request *api.ConfirmArchiveRequest) (*api.ConfirmArchiveResponse, *api.HubError) {
	response := &api.ConfirmArchiveResponse{}
	if generation := request.ResynchronizedGeneration; generation != 0 {
		_, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_ResynchronizedGeneration{ResynchronizedGeneration: generation}})
		return response, err
	}
	if err := c.readConfirmed(func(view state.View) {
		response.MissingOperationIds = slices.DeleteFunc(slices.Clone(request.OperationIds), func(operationID string) bool {
			return view.GetOutcome(c.holder.Office, operationID) != nil
		})
	}); err != nil || len(response.MissingOperationIds) > 0 {
		return response, err
	}
	return response, c.awaitArchive()
}

// recommitGroup applies a group that this shard had applied before a restore. Its fences may be lost, so they
// are trusted only while the shard waits for the office and has granted nothing. Later they are checked.
func (c *call) recommitGroup(request *api.CommitRequest) (*api.CommitResponse, *api.HubError) {
	c.mutex.Lock()
	awaited := c.listRestoreSessionsLocked()
	c.mutex.Unlock()
	var isExpected, lacksBase bool
	if err := c.readState(func(view state.View) {
		isExpected = view.MustResynchronize(c.holder.Office)
		lacksBase = view.GetOutcome(c.holder.Office, request.OperationId) == nil && !hasBases(view, request.Mutations)
	}); err != nil {
		return nil, err
	}
	isTrusted := slices.ContainsFunc(awaited, func(session *session) bool { return session.holder.Office == c.holder.Office })
	switch {
	case !isExpected:
		return nil, state.NewError(api.HubError_SESSION_INACTIVE, "office %q resends a group although it has resynchronized", c.holder.Office)
	case isTrusted && lacksBase && len(awaited) > 1:
		return nil, state.NewError(api.HubError_UNAVAILABLE, "the group builds on a version that another office has yet to resend")
	}
	return c.commitLocally(&api.CommitCommand{Request: &api.CommitRequest{
		OperationId: request.OperationId, Mutations: request.Mutations, Salvaged: request.Salvaged, Resent: isTrusted,
	}})
}

func hasBases(view state.View, mutations []*api.Mutation) bool {
	isChanged := map[namespace.Key]bool{}
	for _, mutation := range mutations {
		key := namespace.DecodeKey(mutation.Key)
		head := view.GetEntry(key)
		isMerge := mutation.BaseVersionId == "" && namespace.IsDirectory(mutation.Inode) && head.Inode.GetFileId() == mutation.Inode.FileId
		if !isChanged[key] && mutation.Fence != 0 && !mutation.Companion && !isMerge && head.VersionId != mutation.BaseVersionId {
			return false
		}
		isChanged[key] = true
	}
	return true
}
