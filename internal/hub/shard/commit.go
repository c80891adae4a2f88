package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// commitService commits groups of mutations, in this shard or in a transaction of several.
type commitService struct {
	withheld     *withheldFeed
	recalls      *recallTable
	transactions *transactionTable
	proposer     *proposer
	coordinator  *coordinator
	restorer     *restorer

	archiveWaits map[operationKey]*archiveWait
}

type operationKey struct{ office, operationID string }

// archiveWait is the wait of one attempt for the archive of its outcome.
type archiveWait struct {
	isDone, isArchived bool
	done               sched.Cond
}

// ListCommitShards returns the shards of a commit group in ascending order, with those of the directories of its trees.
func ListCommitShards(request *api.CommitRequest, shardCount uint32) []uint32 {
	var shards []uint32
	for _, mutation := range request.Mutations {
		shards = append(shards, namespace.SelectShard(mutation.Key.DirectoryId, shardCount))
	}
	for _, set := range request.FileSets {
		if set.Tree != nil {
			shards = append(shards, namespace.SelectShard(set.DirectoryId, shardCount))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (s *commitService) serveCommit(c *call, request *api.CommitRequest) (*api.CommitResponse, *api.HubError) {
	if err := c.checkArchiveWorks(); err != nil {
		return nil, err
	}
	if request.Part != nil {
		_, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_StagePart{StagePart: request}})
		return &api.CommitResponse{}, err
	}
	if isPrevious, err := precedesEpoch(c, request); err != nil {
		return nil, err
	} else if isPrevious && !request.IsStaged {
		return keepPreviousEpoch(c, request)
	}
	response, err := s.commitGroup(c, request)
	if err == nil {
		err = completeSharedCopies(c, request, response)
	}
	if err == nil {
		err = copyOutdatedDocuments(c, request)
	}
	if err == nil {
		err = spreadRestrictions(c, request, response)
	}
	return response, err
}

func (s *commitService) commitGroup(c *call, request *api.CommitRequest) (*api.CommitResponse, *api.HubError) {
	request, err := applyPathLimits(c, request)
	if err != nil {
		return nil, err
	}
	if request, err = expandTrees(c, linkRenames(request)); err != nil {
		return nil, err
	}
	shards := ListCommitShards(request, c.Machine.ShardCount)
	isReplay := request.Salvaged && c.holder.SessionID != ""
	if len(shards) == 1 && !isReplay {
		if err := s.recalls.recallUnlistedMembers(c, request); err != nil {
			return nil, err
		}
		return s.commitLocally(c, &api.CommitCommand{Request: request})
	}
	selectPart := func(shard uint32) *api.CommitRequest {
		part := &api.CommitRequest{
			OperationId: request.OperationId, Salvaged: request.Salvaged, FileSets: request.FileSets, CopyLimits: request.CopyLimits,
			IsStaged: request.IsStaged, MustTakeEffect: request.MustTakeEffect, CommitTime: request.CommitTime,
		}
		for _, mutation := range request.Mutations {
			if c.selectShard(mutation.Key.DirectoryId) == shard {
				part.Mutations = append(part.Mutations, mutation)
			}
		}
		return part
	}
	commitAtomically := func(isRejected bool) (api.PrepareResult_Vote, *api.HubError) {
		return s.coordinator.runTransaction(c, shards, func(shard uint32) *api.TransactionPart {
			return &api.TransactionPart{Reject: isRejected, Work: &api.TransactionPart_Commit{Commit: selectPart(shard)}}
		}, func(*api.TransactionDecision) *api.HubError { return nil })
	}
	if isReplay {
		return replayGroup(c, request, func() (api.PrepareResult_Vote, *api.HubError) { return commitAtomically(true) })
	}
	if !request.Salvaged {
		vote, err := commitAtomically(false)
		if err != nil {
			return nil, err
		}
		if vote != api.PrepareResult_REJECTED {
			entries, err := collectEntries(c, request.OperationId, state.ListMutationKeys(request.Mutations))
			return &api.CommitResponse{Entries: entries}, err
		}
		isResolution := slices.ContainsFunc(request.Mutations, func(mutation *api.Mutation) bool { return mutation.Resolution != nil })
		if request.Mutations[0].Revision >= 2 && !isResolution {
			// If nobody contests the group, this records its outcome, which the commands below return.
			if _, err := commitAtomically(true); err != nil {
				return nil, err
			}
		}
	} else if slices.ContainsFunc(request.FileSets, hasTree) {
		if _, err := commitAtomically(true); err != nil {
			return nil, err
		}
	}
	// The rejection of a contested group only adds files, so it need not be atomic. It follows the order of the
	// prepares: once the first shard has recorded it, no other attempt can take effect.
	response, mayCopyTree := &api.CommitResponse{AppliedWhole: true}, !request.Salvaged // the hub may have all the salvaged saves
	// The shards without a mutation come last, because an earlier attempt may have been decided without them.
	for _, hasMutations := range []bool{true, false} {
		for _, shard := range shards {
			command := &api.CommitCommand{Request: selectPart(shard), Reject: true}
			if hasMutations != (len(command.Request.Mutations) > 0) || !hasMutations && (!response.Rejected || response.AppliedWhole || !mayCopyTree) {
				continue
			}
			part, err := c.callShard(shard, &api.ForwardRequest{Body: &api.ForwardRequest_Commit{Commit: command}})
			if err != nil {
				return nil, err
			}
			if response.Entries = append(response.Entries, part.Response.Commit.Entries...); hasMutations {
				mayCopyTree = mayCopyTree || len(part.Response.Commit.Entries) > len(state.ListMutationKeys(command.Request.Mutations))
				response.Rejected = part.Response.Commit.Rejected
				response.AppliedWhole = response.AppliedWhole && part.Response.Commit.AppliedWhole
			}
		}
	}
	return response, nil
}

func (s *commitService) commitLocally(c *call, command *api.CommitCommand) (*api.CommitResponse, *api.HubError) {
	c.isSalvaged = command.Request.Salvaged
	result, err := s.proposer.executeBehindBarrier(c, &api.ShardCommand{Body: &api.ShardCommand_Commit{Commit: command}}, findAnnouncement(c, command.Request))
	if err != nil {
		return nil, err
	}
	restoring := result.Restoring
	if result.Commit.GetRejected() && slices.ContainsFunc(command.Request.FileSets, hasTree) {
		// A concurrent commit may have created a directory of the tree's copy, which copyOutdatedDocuments must find.
		if err := c.readState(func(view state.View) { restoring = view.Directories().ListRestorations() }); err != nil {
			return nil, err
		}
	}
	if len(restoring) > 0 { // the announcement of a link can be withheld behind this commit
		if err := c.archiveCommit(); err != nil {
			return nil, err
		}
	}
	if err := s.restorer.restoreDirectories(c, restoring); err != nil {
		return nil, err
	}
	return result.Commit, s.archiveOutcome(c, command.Request.OperationId)
}

// archiveOutcome is archiveCommit for an operation that has its outcome. A repetition joins the wait of an earlier attempt.
// It would otherwise wait for all later entries too, and never be answered by a store that is slower than the office's timeout.
func (s *commitService) archiveOutcome(c *call, operationID string) (err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := operationKey{c.holder.Office, operationID}
	for s.archiveWaits[key] != nil {
		earlier := s.archiveWaits[key]
		if err := c.waitLocked(earlier.done, "the archive", func() bool { return earlier.isDone }); err != nil || earlier.isArchived {
			return err
		}
	}
	wait := &archiveWait{done: c.newCond()}
	s.archiveWaits[key] = wait
	sched.RunUnlocked(&c.mutex, func() { err = c.newCall(c.requester, outcomeArchiveTimeout).archiveCommit() })
	delete(s.archiveWaits, key)
	wait.isDone, wait.isArchived = true, err == nil
	wait.done.Broadcast()
	return err
}

func (s *commitService) preparePart(c *call, part *api.TransactionPart) (*api.PrepareResult, *api.HubError) {
	if c.isSalvaged = part.GetCommit().GetSalvaged(); c.isSalvaged {
		if err := s.recalls.recallForReplay(c, part.GetCommit()); err != nil {
			return nil, err
		}
	} else if err := s.recalls.recallUnlistedMembers(c, part.GetCommit()); err != nil {
		return nil, err
	}
	result, err := s.proposer.executeBehindBarrier(c, &api.ShardCommand{Body: &api.ShardCommand_Prepare{Prepare: part}}, findAnnouncement(c, part.GetCommit()))
	if err != nil {
		return nil, err
	}
	return result.Prepare, nil
}

// findAnnouncement returns the highest position at which a name that request creates is announced. It returns 0
// if one is not announced yet, because the barrier of that announcement will cover the earlier ones.
func findAnnouncement(c *call, request *api.CommitRequest) (position uint64) {
	isCreation := func(mutation *api.Mutation) bool { return mutation.Inode != nil && mutation.BaseVersionId == "" }
	if !slices.ContainsFunc(request.GetMutations(), isCreation) {
		return 0
	}
	// After a failure the command itself reports the position.
	_ = c.readState(func(view state.View) {
		for _, mutation := range request.GetMutations() {
			if !isCreation(mutation) {
				continue
			}
			switch head := view.GetEntry(namespace.DecodeKey(mutation.Key)); {
			case head.Inode != nil:
			case head.Announced:
				position = max(position, head.Position)
			default:
				position = 0
				return
			}
		}
	})
	return position
}

// collectEntries returns the heads of keys in any shards, and the conflict copies that the operation wrote.
func collectEntries(c *call, operationID string, keys []namespace.Key) ([]*api.Entry, *api.HubError) {
	var shards []uint32
	requests := map[uint32]*api.ReadEntriesRequest{}
	for _, key := range keys {
		shard := c.selectShard(key.DirectoryID)
		if requests[shard] == nil {
			shards, requests[shard] = append(shards, shard), &api.ReadEntriesRequest{OperationId: operationID}
		}
		requests[shard].Keys = append(requests[shard].Keys, key.Encode())
	}
	responses, err := c.callShards(shards, func(shard uint32) *api.ForwardRequest {
		return &api.ForwardRequest{Body: &api.ForwardRequest_ReadEntries{ReadEntries: requests[shard]}}
	})
	var entries []*api.Entry
	for _, response := range responses {
		entries = append(entries, response.Entries...)
	}
	return entries, err
}

// readOutcomeEntries also completes the restorations that the operation has started.
func (s *commitService) readOutcomeEntries(c *call, request *api.ReadEntriesRequest) (entries []*api.Entry, err *api.HubError) {
	var directoryIDs []string
	var position uint64
	err = s.transactions.readUnlocked(c, request.Keys, func(view state.View) {
		position = view.GetFeedPosition()
		for _, key := range slices.Concat(request.Keys, view.GetOutcome(c.holder.Office, request.OperationId).GetCopies()) {
			entries = append(entries, view.GetEntry(namespace.DecodeKey(key)))
			directoryIDs = append(directoryIDs, key.DirectoryId)
		}
	})
	if err == nil {
		err = s.withheld.awaitEntries(c, position, entries)
	}
	if err != nil {
		return nil, err
	}
	return entries, s.restorer.restoreDirectories(c, slices.Compact(directoryIDs))
}
