package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// directoryService removes and moves directories.
type directoryService struct {
	sessions     *sessionTable
	recalls      *recallTable
	transactions *transactionTable
	proposer     *proposer
	coordinator  *coordinator
}

func (c *call) listShards(firstDirectoryID, secondDirectoryID string) []uint32 {
	first, second := c.selectShard(firstDirectoryID), c.selectShard(secondDirectoryID)
	return slices.Compact([]uint32{min(first, second), max(first, second)})
}

// removeDirectory runs on the shard of the directory's name.
func (s *directoryService) removeDirectory(c *call, request *api.RemoveDirectoryRequest) (*api.DirectoryResponse, *api.HubError) {
	var isCompleted bool
	var nameErr *api.HubError
	key := namespace.DecodeKey(request.Name.Key)
	if request.Salvaged {
		if err := s.recalls.recallIdleLeases(c, func(view state.View) []namespace.Key {
			if view.GetEntry(key).Inode.GetFileId() != request.DirectoryId {
				return nil
			}
			return []namespace.Key{key}
		}); err != nil {
			return nil, err
		}
	}
	if err := s.transactions.readUnlocked(c, []*api.Key{request.Name.Key}, func(view state.View) {
		if isCompleted = view.GetOutcome(c.holder.Office, request.OperationId) != nil; !isCompleted {
			if nameErr = state.CheckEpoch(c.requester, view.GetEpoch(c.holder.Office)); nameErr == nil || request.Salvaged {
				nameErr = view.Directories().CheckRemovedName(request, c.holder)
			}
			if nameErr == nil && view.Offices().PrecedesEpoch(&api.Mutation{Fence: request.Name.Fence}) {
				nameErr = state.NewError(api.HubError_STALE_FENCE, "fence %d of %q precedes the restore of a backup", request.Name.Fence, key)
			}
		}
	}); err != nil {
		return nil, err
	}
	if nameErr != nil {
		return nil, nameErr
	}
	if !isCompleted && request.UnlinkedSet == nil {
		if _, err := c.callShard(c.selectShard(request.DirectoryId), &api.ForwardRequest{
			Body: &api.ForwardRequest_DrainDirectoryId{DrainDirectoryId: request.DirectoryId},
		}); err != nil {
			return nil, err
		}
	}
	if !isCompleted {
		if _, err := s.coordinator.runTransaction(c, c.listShards(key.DirectoryID, request.DirectoryId), func(uint32) *api.TransactionPart {
			return &api.TransactionPart{Work: &api.TransactionPart_RemoveDirectory{RemoveDirectory: request}}
		}, func(*api.TransactionDecision) *api.HubError { return s.sessions.checkDeadline(c, request.Deadline) }); err != nil {
			return nil, err
		}
	}
	entries, err := collectEntries(c, request.OperationId, []namespace.Key{key})
	return &api.DirectoryResponse{Entries: entries}, err
}

func (s *directoryService) moveDirectory(c *call, request *api.MoveDirectoryRequest) (*api.DirectoryResponse, *api.HubError) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if err := s.runMove(c, request, source, destination); err != nil {
		return nil, err
	}
	entries, err := collectEntries(c, request.OperationId, slices.Compact([]namespace.Key{source, destination}))
	return &api.DirectoryResponse{Entries: entries}, err
}

func (s *directoryService) runMove(c *call, request *api.MoveDirectoryRequest, source, destination namespace.Key) *api.HubError {
	shards := c.listShards(source.DirectoryID, destination.DirectoryID)
	var serializedID, finishedID string
	defer func() {
		if serializedID != "" {
			s.transactions.endMove(finishedID)
		}
	}()
	vote, err := s.coordinator.runTransaction(c, shards, func(uint32) *api.TransactionPart {
		return &api.TransactionPart{Work: &api.TransactionPart_MoveDirectory{MoveDirectory: request}}
	}, func(decision *api.TransactionDecision) *api.HubError {
		responses, err := c.callShards(shards, func(uint32) *api.ForwardRequest {
			return &api.ForwardRequest{Body: &api.ForwardRequest_AwaitMoveTransactionId{AwaitMoveTransactionId: decision.TransactionId}}
		})
		if err != nil {
			return err
		}
		acknowledged := responses[slices.Index(shards, c.selectShard(source.DirectoryID))].Acknowledged
		if err := checkSilentLeases(c, source, request.DirectoryId, acknowledged); err != nil {
			return err
		}
		if decision.ChangesParent = source.DirectoryID != destination.DirectoryID; !decision.ChangesParent {
			return s.sessions.checkDeadline(c, request.Deadline)
		}
		lastFinishedID, err := s.transactions.beginMove(c)
		if err != nil {
			return err
		}
		serializedID = decision.TransactionId
		if err := s.checkCycle(c, request.DirectoryId, destination.DirectoryID, lastFinishedID); err != nil {
			return err
		}
		return s.sessions.checkDeadline(c, request.Deadline)
	})
	if vote == api.PrepareResult_COMPLETED && err == nil {
		finishedID = serializedID
	}
	return err
}

// checkCycle first brings the reverse index up to date with every move that was or may still be committed.
func (s *directoryService) checkCycle(c *call, directoryID, parentID, finishedMoveID string) *api.HubError {
	if finishedMoveID == "" {
		// An empty entry orders this check after a decision whose proposer gave up on it.
		if _, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{}}}); err != nil {
			return err
		}
		var lastMove *api.TransactionDecision
		if err := c.readState(func(view state.View) { lastMove = view.Transactions().GetLastMove() }); err != nil {
			return err
		}
		if lastMove != nil {
			if err := finishParticipants(c, lastMove); err != nil {
				return err
			}
		}
	}
	links, err := c.Router.FindLinks([]string{parentID}, c.getRemainingTime())
	if err != nil {
		return err
	}
	ancestors := links.ListAncestors(parentID)
	if slices.Contains(ancestors, directoryID) {
		return state.NewError(api.HubError_CYCLE, "directory %s is beneath the moved directory %s", parentID, directoryID)
	}
	if top := ancestors[len(ancestors)-1]; top != namespace.RootID {
		return state.NewError(api.HubError_NOT_FOUND, "directory %s on the path of the destination has no link", top)
	}
	return nil
}

// checkSilentLeases returns BUSY if a session that could not veto the move has a lease beneath the directory.
func checkSilentLeases(c *call, key namespace.Key, directoryID string, acknowledged []*api.LeaseHolder) *api.HubError {
	request := &api.FindHeldDirectoriesRequest{Excluded: append(slices.Clone(acknowledged), c.holder.Encode())}
	responses, err := c.Router.CallShards(&api.ForwardRequest{
		Body: &api.ForwardRequest_FindHeldDirectories{FindHeldDirectories: request},
	}, c.getRemainingTime())
	if err != nil {
		return err
	}
	var holders []*api.HeldDirectories
	var directoryIDs []string
	for _, response := range responses {
		for _, held := range response.HeldDirectories {
			holders, directoryIDs = append(holders, held), append(directoryIDs, held.DirectoryIds...)
		}
	}
	links, err := c.Router.FindLinks(directoryIDs, c.getRemainingTime())
	if err != nil {
		return err
	}
	for _, held := range holders {
		for _, heldID := range held.DirectoryIds {
			if slices.Contains(links.ListAncestors(heldID), directoryID) {
				return newBusyError(key, held.Refusal)
			}
		}
	}
	return nil
}

func findHeldDirectories(c *call, request *api.FindHeldDirectoriesRequest) (holders []*api.HeldDirectories, err *api.HubError) {
	isExcluded := map[lease.Holder]bool{}
	for _, holder := range request.Excluded {
		isExcluded[lease.DecodeHolder(holder)] = true
	}
	err = c.readConfirmed(func(view state.View) {
		for _, record := range view.ListSessions() {
			holder := lease.DecodeHolder(record.Holder)
			if isExcluded[holder] || record.RemainingWait == 0 {
				continue
			}
			if directoryIDs := view.Leases().ListHeldDirectories(holder); directoryIDs != nil {
				holders = append(holders, &api.HeldDirectories{DirectoryIds: directoryIDs, Refusal: &api.Refusal{
					User: &api.User{Office: holder.Office}, Unreachable: true, AvailableIn: record.RemainingWait,
				}})
			}
		}
	})
	return holders, err
}
