// Package outbox takes the groups of the operation log to the hub, in background tasks.
//
// Invariant: a group is frozen and durable in two places before it is sent, and leaves the log only with an outcome.
package outbox

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/directory"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	// CommitTimeout bounds one attempt of a commit.
	CommitTimeout = committer.CommitTimeout
	maxRetryDelay = 30 * time.Second
)

// Committer commits one group at a time for each caller.
type Committer struct {
	config     *host.Config
	log        *oplog.Log
	fileSets   *fileset.Table
	monitor    *monitor.Monitor
	hub        *hubsession.Sessions
	hubCalls   *hubcall.Caller
	leases     *leases.Manager
	sets       *filesets.Index
	branches   *filesets.Branches
	loadedSets *loadedsets.Table
	ordering   *ordering.Order
	acquirer   *acquire.Acquirer
	remover    *directory.Remover
	outcomes   *Outcomes
	preparer   *Preparer

	recentSaves *simplelru.LRU[string, *api.Entry] // by content ID
}

// NewCommitter returns a Committer with its collaborators.
func NewCommitter(
	config *host.Config, log *oplog.Log, fileSets *fileset.Table, monitor *monitor.Monitor, hub *hubsession.Sessions,
	hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, branches *filesets.Branches, loadedSets *loadedsets.Table,
	ordering *ordering.Order, acquirer *acquire.Acquirer, remover *directory.Remover, outcomes *Outcomes, preparer *Preparer,
) *Committer {
	recentSaves, _ := simplelru.NewLRU[string, *api.Entry](maxRecentSaves, nil) // fails only for a size below 1
	return &Committer{
		config: config, log: log, fileSets: fileSets, monitor: monitor, hub: hub, hubCalls: hubCalls, leases: leases, sets: sets,
		branches: branches, loadedSets: loadedSets, ordering: ordering, acquirer: acquirer, remover: remover, outcomes: outcomes,
		preparer: preparer, recentSaves: recentSaves,
	}
}

// commitGroup blocks until the hub has recorded an outcome for group, or the group waits again. After a blockedError it is still claimed.
func (c *Committer) commitGroup(group *oplog.Group) *blockedError {
	defer delete(c.outcomes.commitFailures, group)
	defer c.ordering.ForgetCommitAttempts(group)
	defer c.ordering.EndLeaseWait(group)
	for retryDelay := hubcall.RetryInterval; len(group.Records) > 0; {
		err := c.attemptCommit(group)
		c.ordering.NoteCommitAttempt(group, err)
		switch blocked, isBlocked := errors.AsType[*blockedError](err); {
		case c.monitor.IsClosed():
			return nil
		case isBlocked:
			return blocked
		case err == nil: // the group may have more records than one request takes
		case committer.IsPersistent(err):
			if !c.outcomes.isolateFailure(group, err) {
				c.config.Logger.Error("commit failed; the save stays in the log", "name", group.Records[0].Key().String(), "error", err)
				retryDelay = min(2*retryDelay, maxRetryDelay)
				c.outcomes.awaitRetry(group, retryDelay)
			}
		case control.GetCode(err) == api.HubError_UPLOAD_AGAIN:
			group.Transfer.IgnoreStored = true
			c.monitor.Sleep(hubcall.RetryInterval)
		case control.GetCode(err) == api.HubError_EXISTS && group.Records[0].IsNewDirectory(): // its generation has passed since the group was frozen
			_ = c.preparer.prepareNewDirectory(group.Records[0]) // after a failure the hub refuses the next attempt too
			c.monitor.Sleep(hubcall.RetryInterval)
		case control.GetCode(err) == api.HubError_UNAVAILABLE:
			c.config.Logger.Debug("commit interrupted", "name", group.Records[0].Key().String(), "error", err)
			c.monitor.Sleep(hubsession.ReconnectInterval)
			if group.Records[0].IsNewDirectory() && group.OperationID == "" {
				c.log.Unclaim(group) // the directory can be moved and removed during the outage
				return nil
			}
			for shard := c.hub.GetShard(group.Records[0].Key().DirectoryID); !c.monitor.IsClosed() && !shard.IsConnected(); {
				c.monitor.Sleep(hubsession.ReconnectInterval)
			}
		default:
			c.config.Logger.Error("commit failed; the save stays in the log", "name", group.Records[0].Key().String(), "error", err)
			retryDelay = min(2*retryDelay, maxRetryDelay)
			c.monitor.Sleep(retryDelay)
		}
	}
	return nil
}

// attemptCommit blocks.
func (c *Committer) attemptCommit(group *oplog.Group) error {
	if c.ordering.BeginLeaseWait(group); group.Records[0].RemovedDirectoryID != "" {
		return c.remover.CommitRemoval(group)
	}
	if branch, err := c.preparer.findDirectoryBranch(group.Records[0]); err != nil {
		return err
	} else if branch != nil {
		return c.preparer.commitBranchDirectory(group, branch)
	}
	if first := group.Records[0]; first.IsNewDirectory() && group.OperationID == "" {
		if err := c.preparer.prepareNewDirectory(first); err != nil {
			return err
		}
	}
	var pipeline *committer.Pipeline
	if len(group.Records) <= committer.MaxPipelinedRecords {
		isShared := slices.ContainsFunc(group.Records, c.preparer.isNameShared)
		pipeline = committer.NewPipeline(c.config.Scheduler, func() bool { return isShared || group.Transfer.IsAwaited.Load() })
		defer c.monitor.RunUnlocked(pipeline.Wait) //nolint:errcheck // the commit's result decides
	}
	parts, err := c.prepareCommit(group, pipeline, false)
	if err != nil {
		return err
	}
	return c.commitPrepared(parts[0])
}

// preparedCommit is a request without its file sets, whose contents the hub has.
type preparedCommit struct {
	group    *oplog.Group // the claimed group, or some of its records
	request  *api.CommitRequest
	shard    *hubsession.Shard   // of the first record
	pipeline *committer.Pipeline // nil unless the contents may still be in flight
}

// commitPrepared blocks.
func (c *Committer) commitPrepared(prepared *preparedCommit) error {
	response, err := c.commitWithFileSets(prepared)
	if err != nil {
		return err
	}
	_ = c.monitor.RunUnlocked(prepared.pipeline.Wait) // the cache gets the chunks before the log releases the drafts
	// A rejection has the heads that another office has written, without the other members of that commit.
	if isCurrent, err := c.preparer.listings.WaitForMemberCommits(&call.Operation{}, response.GetCommit().GetEntries()...); !isCurrent {
		return cmp.Or(err, filesystem.ErrCutOff)
	}
	c.rememberSaves(prepared.request.GetMutations())
	c.outcomes.applyOutcome(prepared.group, prepared.request.GetMutations(), response.GetCommit())
	return nil
}

// prepareCommit blocks. It freezes a claimed group, and returns its first request, or with isWhole all that it needs.
func (c *Committer) prepareCommit(group *oplog.Group, pipeline *committer.Pipeline, isWhole bool) (parts []*preparedCommit, err error) {
	var mutations []*api.Mutation
	for _, record := range group.Records {
		if err := c.preparer.followMigratedName(record); err != nil {
			return nil, err
		}
		mutation := proto.CloneOf(record.Mutation)
		if err := c.preparer.obtainFence(record, mutation); err != nil {
			return nil, err
		}
		mutations = append(mutations, mutation)
	}
	if err := c.preparer.loadSetMembers(group); err != nil {
		return nil, err
	}
	c.ordering.EndLeaseWait(group)
	position := c.log.Freeze(group, c.monitor.GenerateID())
	for rest := group; rest != nil && (isWhole || parts == nil); {
		prefix := c.outcomes.selectRecordsToSend(rest)
		part, err := c.prepareRequest(prefix, mutations[:len(prefix.Records)], &group.Transfer, pipeline, position)
		if err != nil {
			return nil, err
		}
		parts, rest, mutations = append(parts, part), rest.SelectRest(prefix), mutations[len(prefix.Records):]
	}
	return parts, nil
}

// prepareRequest blocks. mutations are those of group with their fences, and position is that of its operation ID.
func (c *Committer) prepareRequest(
	group *oplog.Group, mutations []*api.Mutation, transfer *content.Transfer, pipeline *committer.Pipeline, position uint64,
) (*preparedCommit, error) {
	request := &api.CommitRequest{OperationId: group.OperationID, Mutations: mutations}
	c.preparer.setCommitFlags(group.Records, request.GetMutations())
	if err := c.monitor.RunUnlocked(func() error {
		return committer.UploadDrafts(c.config.NewCommitterConfig(), group.Records, request.GetMutations(), transfer, pipeline)
	}); err != nil {
		return nil, err
	}
	if err := c.preparer.loadDisplacedVersions(request.GetMutations()); err != nil {
		return nil, err
	}
	if err := c.preparer.revealUndoneEdits(group.Records, request.GetMutations(), c.recentSaves, pipeline); err != nil {
		return nil, err
	}
	if err := c.monitor.WaitDurable(position); err != nil {
		return nil, err
	}
	// The request presents one epoch, which each of its shards must have installed.
	var shard *hubsession.Shard
	for _, record := range slices.Backward(group.Records) {
		shard = c.hub.GetShard(record.Key().DirectoryID)
		if err := c.hubCalls.WaitUntil(&call.Operation{}, shard, c.monitor.Changed(), func() bool { return shard.IsOpen() }); err != nil {
			return nil, err
		}
	}
	if err := c.preparePreviousEpoch(group, request.GetMutations()); err != nil {
		return nil, err
	}
	request.AwaitedPackIds = pipeline.ListPacks()
	return &preparedCommit{group, request, shard, pipeline}, nil
}

// sendCommit blocks. Each repetition counts as a failure, since the hub refuses a commit that it cannot archive.
func (c *Committer) sendCommit(prepared *preparedCommit) (*api.HubResponse, error) {
	group, request, shard := prepared.group, prepared.request, prepared.shard
	newAttempt, isRepeated := hubcall.RepeatWithinEpoch(shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}), false
	if group.IsSent = request.GetPart() == nil; group.Transfer.IsAwaited.Load() {
		c.monitor.Changed().Broadcast()
	}
	defer func() { group.IsSent = false }()
	return c.hubCalls.CallRepeatedly(&call.Operation{}, shard, committer.ComputeCommitTimeout(request), func() *api.HubRequest {
		if isRepeated {
			group.IsSent = false
			c.ordering.NoteCommitAttempt(group, filesystem.ErrUnavailable)
		}
		if isRepeated = true; prepared.pipeline.HasFailed() {
			return nil
		}
		return newAttempt()
	})
}
