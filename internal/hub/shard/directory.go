package shard

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

func (c *call) listShards(firstDirectoryID, secondDirectoryID string) []uint32 {
	first, second := c.selectShard(firstDirectoryID), c.selectShard(secondDirectoryID)
	return slices.Compact([]uint32{min(first, second), max(first, second)})
}

// removeDirectory runs on the shard of the directory's name.
func (c *call) removeDirectory(request *api.RemoveDirectoryRequest) (*api.DirectoryResponse, *api.HubError) {
	var isCompleted bool
	var nameErr *api.HubError
	key := namespace.DecodeKey(request.Name.Key)
	if request.Salvaged {
		if err := c.recallIdleLeases(func(view state.View) []namespace.Key {
			if view.GetEntry(key).Inode.GetFileId() != request.DirectoryId {
				return nil
			}
			return []namespace.Key{key}
		}); err != nil {
			return nil, err
		}
	}
	if err := c.readUnlocked([]*api.Key{request.Name.Key}, func(view state.View) {
		if isCompleted = view.GetOutcome(c.holder.Office, request.OperationId) != nil; !isCompleted {
			if nameErr = state.CheckEpoch(c.requester, view.GetEpoch(c.holder.Office)); nameErr == nil || request.Salvaged {
				nameErr = view.CheckRemovedName(request, c.holder)
			}
		}
	}); err != nil {
		return nil, err
	}
	if nameErr != nil {
		return nil, nameErr
	}
	if !isCompleted {
		if _, err := c.callShard(c.selectShard(request.DirectoryId), &api.ForwardRequest{
			Body: &api.ForwardRequest_DrainDirectoryId{DrainDirectoryId: request.DirectoryId},
		}); err != nil {
			return nil, err
		}
		if _, err := c.runTransaction(c.listShards(key.DirectoryID, request.DirectoryId), func(uint32) *api.TransactionPart {
			return &api.TransactionPart{Work: &api.TransactionPart_RemoveDirectory{RemoveDirectory: request}}
		}, func(*api.TransactionDecision) *api.HubError { return c.checkDeadline(request.Deadline) }); err != nil {
			return nil, err
		}
	}
	entries, err := c.collectEntries(request.OperationId, []namespace.Key{key})
	return &api.DirectoryResponse{Entries: entries}, err
}

func (c *call) moveDirectory(request *api.MoveDirectoryRequest) (*api.DirectoryResponse, *api.HubError) {
	source, destination := namespace.DecodeKey(request.Source.Key), namespace.DecodeKey(request.Destination.Key)
	if err := c.runMove(request, source, destination); err != nil {
		return nil, err
	}
	entries, err := c.collectEntries(request.OperationId, slices.Compact([]namespace.Key{source, destination}))
	return &api.DirectoryResponse{Entries: entries}, err
}

func (c *call) runMove(request *api.MoveDirectoryRequest, source, destination namespace.Key) *api.HubError {
	shards := c.listShards(source.DirectoryID, destination.DirectoryID)
	var serializedID, finishedID string
	defer func() {
		if serializedID != "" {
			c.endMove(finishedID)
		}
	}()
	vote, err := c.runTransaction(shards, func(uint32) *api.TransactionPart {
		return &api.TransactionPart{Work: &api.TransactionPart_MoveDirectory{MoveDirectory: request}}
	}, func(decision *api.TransactionDecision) *api.HubError {
		responses, err := c.callShards(shards, func(uint32) *api.ForwardRequest {
			return &api.ForwardRequest{Body: &api.ForwardRequest_AwaitMoveTransactionId{AwaitMoveTransactionId: decision.TransactionId}}
		})
		if err != nil {
			return err
		}
		acknowledged := responses[slices.Index(shards, c.selectShard(source.DirectoryID))].Acknowledged
		if err := c.checkSilentLeases(source, request.DirectoryId, acknowledged); err != nil {
			return err
		}
		if decision.ChangesParent = source.DirectoryID != destination.DirectoryID; !decision.ChangesParent {
			return c.checkDeadline(request.Deadline)
		}
		lastFinishedID, err := c.beginMove()
		if err != nil {
			return err
		}
		serializedID = decision.TransactionId
		if err := c.checkCycle(request.DirectoryId, destination.DirectoryID, lastFinishedID); err != nil {
			return err
		}
		return c.checkDeadline(request.Deadline)
	})
	if vote == api.PrepareResult_COMPLETED && err == nil {
		finishedID = serializedID
	}
	return err
}

// checkDeadline is the last step before a decision. It fails if the user's call may have returned an error. deadline may be nil.
func (c *call) checkDeadline(deadline *api.HubClock) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readClock()
	if deadline != nil && (now.RaftTerm != deadline.RaftTerm || now.Time > deadline.Time || c.epochs[c.holder.Office] > c.requester.Epoch) {
		return state.NewError(api.HubError_UNAVAILABLE, "the deadline of a directory operation of office %q has passed in shard %d", c.holder.Office, c.Machine.Shard)
	}
	return nil
}

// beginMove waits until no other move is between its cycle check and its end.
func (c *call) beginMove() (finishedMoveID string, err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.waitLocked(c.transactionDone, "another directory move", func() bool { return !c.isMoving }); err != nil {
		return "", err
	}
	c.isMoving = true
	return c.finishedMoveID, nil
}

// endMove takes the ID of the move if all its participants have applied it, and otherwise "".
func (c *call) endMove(finishedMoveID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isMoving, c.finishedMoveID = false, finishedMoveID
	c.transactionDone.Broadcast()
}

// checkCycle first brings the reverse index up to date with every move that was or may still be committed.
func (c *call) checkCycle(directoryID, parentID, finishedMoveID string) *api.HubError {
	if finishedMoveID == "" {
		// An empty entry orders this check after a decision whose proposer gave up on it.
		if _, err := c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{}}}); err != nil {
			return err
		}
		var lastMove *api.TransactionDecision
		if err := c.readState(func(view state.View) { lastMove = view.GetLastMove() }); err != nil {
			return err
		}
		if lastMove != nil {
			if err := c.finishParticipants(lastMove); err != nil {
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

// awaitMove returns the sessions that have seen the announcement of a prepared move without vetoing it.
func (c *call) awaitMove(transactionID string) ([]*api.LeaseHolder, *api.HubError) {
	c.mutex.Lock()
	prepared := c.prepared[transactionID]
	c.mutex.Unlock()
	if prepared == nil || prepared.position == 0 {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "the leader of shard %d changed during the move, and a veto may be lost", c.Machine.Shard)
	}
	if _, err := c.awaitBarrier(prepared.position); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if prepared.veto != nil {
		return nil, newBusyError(namespace.DecodeKey(prepared.veto.Key), prepared.veto.Refusal)
	}
	var acknowledged []*api.LeaseHolder
	for _, reader := range c.readerList {
		if reader.HasAcknowledged(prepared.position) {
			acknowledged = append(acknowledged, reader.holder.Encode())
		}
	}
	return acknowledged, nil
}

func (c *call) recordVetoLocked(veto *api.MoveVeto) {
	for _, prepared := range c.prepared {
		if prepared.position == veto.Position && prepared.veto == nil {
			prepared.veto = veto
		}
	}
}

// checkSilentLeases returns BUSY if a session that could not veto the move has a lease beneath the directory.
func (c *call) checkSilentLeases(key namespace.Key, directoryID string, acknowledged []*api.LeaseHolder) *api.HubError {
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

func (c *call) findHeldDirectories(request *api.FindHeldDirectoriesRequest) (holders []*api.HeldDirectories, err *api.HubError) {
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
			if directoryIDs := view.ListHeldDirectories(holder); directoryIDs != nil {
				holders = append(holders, &api.HeldDirectories{DirectoryIds: directoryIDs, Refusal: &api.Refusal{
					User: &api.User{Office: holder.Office}, Unreachable: true, AvailableIn: record.RemainingWait,
				}})
			}
		}
	})
	return holders, err
}

func (c *call) findLinks(request *api.FindLinksRequest) (links []*api.DirectoryLink, err *api.HubError) {
	getLink := state.View.GetLink
	if request.IncludeRemoved {
		getLink = findLastLink
	}
	if request.AwaitsTransactions {
		if err := c.awaitDirectoryTransactions(request.DirectoryIds); err != nil {
			return nil, err
		}
	}
	var unsettledErr *api.HubError
	err = c.readConfirmed(func(view state.View) {
		if request.MustBeSettled {
			unsettledErr = checkLinksSettled(view, request.DirectoryIds)
		}
		for _, directoryID := range request.DirectoryIds {
			if link := getLink(view, directoryID); link != nil {
				links = append(links, link)
			}
		}
	})
	return links, cmp.Or(err, unsettledErr)
}

// awaitDirectoryTransactions waits until this shard has no prepared move or removal of one of directoryIDs.
func (c *call) awaitDirectoryTransactions(directoryIDs []string) *api.HubError {
	return c.retryWhileBlocked(func() (isBlocked bool, err *api.HubError) {
		err = c.readConfirmed(func(view state.View) {
			for _, prepared := range view.ListPrepared() {
				directoryID := cmp.Or(prepared.Part.GetMoveDirectory().GetDirectoryId(), prepared.Part.GetRemoveDirectory().GetDirectoryId())
				isBlocked = isBlocked || directoryID != "" && slices.Contains(directoryIDs, directoryID)
			}
		})
		return isBlocked && err == nil, err
	})
}
