package outbox

// A save of a file set that needs several requests is staged at the hub, which then commits all its parts by itself; see api.SavePart.

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/vfs/hubcall"
)

// errSetContested reports that no part of a save can take effect, so that they need not be staged.
var errSetContested = errors.New("another office has changed the file set, or uses it")

// findSaveKey returns the lease key of the set that group changes, if its members are valid only together.
func (c *Committer) findSaveKey(group *oplog.Group) (leaseKey namespace.Key, isFound bool) {
	if len(group.Sets) == 0 || committer.IsResolution(group) {
		return leaseKey, false
	}
	for _, record := range group.Records {
		if set := record.Mutation.GetSharedSet(); set != nil {
			return namespace.DecodeKey(set.GetKey()), true
		} else if root := record.Mutation.GetDocumentRoot(); root != nil {
			return namespace.DecodeKey(root), true
		}
	}
	for _, record := range group.Records {
		if leaseKey = c.config.Patterns.GetSetRules().GetLeaseKey(record.Key(), nil); leaseKey != record.Key() {
			return leaseKey, true
		}
	}
	return leaseKey, false
}

// needsStaging reports whether other offices could otherwise see a part of groups. The feeds of two shards are not ordered.
// Lock files change without the lease of their set.
func (c *Committer) needsStaging(groups []*oplog.Group) bool {
	first := groups[0].Records
	isSplit := len(groups) > 1 || committer.CountFittingRecords(first) < len(first) || slices.ContainsFunc(first, func(record *oplog.Record) bool {
		return record.DocumentDirectory != nil && c.hub.GetShard(record.Key().DirectoryID) != c.hub.GetShard(first[0].Key().DirectoryID)
	})
	return isSplit && slices.ContainsFunc(groups, func(group *oplog.Group) bool {
		return slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return !namespace.HasMutexExtension(record.Key().Name) })
	})
}

// commitGroups blocks until each of groups, which are one save, has left the log or waits again.
func (c *Committer) commitGroups(groups []*oplog.Group) {
	var leaseKey namespace.Key
	isStaged := c.needsStaging(groups) && slices.ContainsFunc(groups, func(group *oplog.Group) (isFound bool) {
		leaseKey, isFound = c.findSaveKey(group)
		return isFound
	})
	var blocked *blockedError
	if isStaged {
		var isCopy bool
		isCopy, blocked = c.commitSave(groups, leaseKey)
		isStaged = !isCopy
	}
	for _, group := range groups {
		if c.monitor.IsClosed() || len(group.Records) == 0 {
			continue
		}
		if !isStaged && blocked == nil {
			blocked = c.commitGroup(group)
		}
		if blocked != nil {
			c.preparer.dispatcher.Block(group, blocked.Blocker, c.monitor.Now())
		} else if isStaged {
			c.log.Unclaim(group)
		}
	}
}

// commitSave blocks. It commits the first of groups, usually all, or else reports that they can only become a conflict copy.
func (c *Committer) commitSave(groups []*oplog.Group, leaseKey namespace.Key) (isCopy bool, blocked *blockedError) {
	defer func() {
		for _, group := range groups {
			delete(c.outcomes.commitFailures, group)
			c.ordering.ForgetCommitAttempts(group)
			c.ordering.EndLeaseWait(group)
		}
	}()
	for retryDelay := hubcall.RetryInterval; ; {
		failed, err := c.attemptSave(groups, leaseKey)
		if errors.Is(err, errSetContested) {
			return true, nil
		} else if errors.As(err, &blocked) {
			return false, blocked
		}
		for _, group := range groups {
			c.ordering.NoteCommitAttempt(group, err)
		}
		switch code := control.GetCode(err); {
		case err == nil || c.monitor.IsClosed():
			return false, nil
		case committer.IsPersistent(err) && c.outcomes.isolateFailure(failed, err):
			c.keepBranches(groups)
			return true, nil
		case committer.IsPersistent(err):
			c.config.Logger.Error("commit failed; the save stays in the log", "name", leaseKey.String(), "error", err)
			retryDelay = min(2*retryDelay, maxRetryDelay)
			c.outcomes.awaitRetry(failed, retryDelay)
		case code == api.HubError_UPLOAD_AGAIN:
			failed.Transfer.IgnoreStored = true
			c.monitor.Sleep(hubcall.RetryInterval)
		default:
			c.config.Logger.Debug("commit interrupted", "name", leaseKey.String(), "error", err)
			c.monitor.Sleep(hubsession.ReconnectInterval)
			for shard := c.hub.GetShard(leaseKey.DirectoryID); !c.monitor.IsClosed() && !shard.IsConnected(); {
				c.monitor.Sleep(hubsession.ReconnectInterval)
			}
		}
	}
}

// keepBranches sends the saves in groups to the copies of their sets.
func (c *Committer) keepBranches(groups []*oplog.Group) {
	for _, group := range groups {
		for _, id := range slices.Clone(group.Sets) {
			c.branches.KeepBranch(id)
		}
	}
}

// attemptSave blocks. failed is the group that an error is due to.
func (c *Committer) attemptSave(groups []*oplog.Group, leaseKey namespace.Key) (failed *oplog.Group, err error) {
	if c.isSaveContested(groups) {
		return nil, errSetContested
	}
	for _, group := range groups {
		c.ordering.BeginLeaseWait(group)
	}
	var parts []*preparedCommit
	for _, group := range groups {
		prepared, err := c.prepareCommit(group, nil, true)
		if err != nil {
			return group, err
		}
		parts = append(parts, prepared...)
	}
	decision, err := c.describeSave(groups, parts, leaseKey)
	if err != nil {
		return groups[0], err
	}
	shard := c.hub.GetShard(leaseKey.DirectoryID)
	for index, part := range parts {
		group := part.group.Records[0].Group()
		if _, err := c.sendCommit(&preparedCommit{shard: shard, group: group, request: &api.CommitRequest{
			OperationId: part.request.GetOperationId(), Mutations: part.request.GetMutations(), FileSets: part.request.GetFileSets(),
			Part: &api.SavePart{SaveId: decision.GetSaveId(), Lease: decision.GetLease(), Index: uint32(index)},
		}}); err != nil {
			return group, err
		}
	}
	request := &api.HubRequest{Body: &api.HubRequest_DecideSave{DecideSave: decision}}
	response, err := c.hubCalls.CallRepeatedly(&call.Operation{}, shard, CommitTimeout, hubcall.RepeatWithinEpoch(shard, request))
	if err != nil {
		return groups[0], err
	}
	committedCount := response.GetDecideSave().GetCommittedCount()
	if refusal := response.GetDecideSave().GetRefusal(); committedCount == 0 && refusal != "" {
		return groups[0], &control.Error{HubError: &api.HubError{Code: api.HubError_INVALID, Message: refusal}}
	} else if committedCount == 0 {
		return groups[0], filesystem.ErrUnavailable // the office has yet to learn of a revocation
	}
	for _, part := range parts[:committedCount] {
		if c.commitPrepared(part) != nil { // it only fetches the outcome, and the dispatcher starts the rest again
			c.monitor.Sleep(hubsession.ReconnectInterval)
			break
		}
		c.monitor.Changed().Broadcast()
	}
	return nil, nil
}

// describeSave may block. It gives parts, which are those of groups, their file sets, and obtains the lease on leaseKey.
func (c *Committer) describeSave(groups []*oplog.Group, parts []*preparedCommit, leaseKey namespace.Key) (*api.DecideSaveRequest, error) {
	decision := &api.DecideSaveRequest{SaveId: c.monitor.GenerateID(), PartCount: uint32(len(parts))}
	for _, shard := range c.hub.Shards() {
		decision.RevocationCursors = append(decision.RevocationCursors, shard.RevocationCursor())
	}
	for _, part := range parts { // the first part must have the branch that any other begins
		c.branches.BranchBeforeCommit(part.group, part.request.GetMutations())
	}
	for _, part := range parts {
		var err error
		if part.request.FileSets, err = c.prepareFileSets(part.group, part.request.GetMutations()); err != nil {
			return nil, err
		}
	}
	if c.isSaveContested(groups) {
		return nil, errSetContested
	}
	if err := c.preparer.recallNames([]namespace.Key{leaseKey}, groups[0], func() bool { return false }); err != nil {
		return nil, err
	}
	if decision.Lease = (&api.LeaseRef{Key: leaseKey.Encode(), Fence: c.preparer.leaseTable.GetFence(leaseKey)}); decision.Lease.Fence == 0 {
		c.keepBranches(groups)
		return nil, errSetContested
	}
	return decision, nil
}

// isSaveContested reports whether the hub will reject each of groups without effect. Marks would then only block the readers of the original.
func (c *Committer) isSaveContested(groups []*oplog.Group) bool {
	if !slices.ContainsFunc(groups, func(group *oplog.Group) bool {
		return !slices.ContainsFunc(c.branches.ListGroupBranches(group), (*fileset.Branch).IsDiverged)
	}) {
		c.keepBranches(groups)
		return true
	}
	return !slices.ContainsFunc(groups, func(group *oplog.Group) bool {
		set := group.Records[0].Mutation.GetSharedSet()
		hasLostSet := set.GetFence() != 0 && !c.preparer.leaseTable.CanCommitWith(leaseclient.DecodeRef(set))
		return !hasLostSet && !slices.ContainsFunc(group.Records, c.sets.IsFromPreviousEpoch)
	})
}
