package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// leaseService grants and releases leases.
type leaseService struct {
	sessions *sessionTable
	recalls  *recallTable
	feed     *feed
	withheld *withheldFeed
	proposer *proposer

	recentHolders recentHolders
}

func (s *leaseService) proposeAcquire(c *call, request *api.AcquireRequest) ([]*api.Grant, *api.HubError) {
	result, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Acquire{Acquire: request}})
	if err != nil {
		return nil, err
	}
	return result.Grants, nil
}

func (s *leaseService) acquireLeases(c *call, request *api.AcquireRequest) (response *api.AcquireResponse, err *api.HubError) {
	if request.SharedLockFileId != "" {
		return s.recalls.deliverLockNotice(c, request)
	}
	if err := s.sessions.checkNotAbandoned(c, request); err != nil {
		return nil, err
	}
	key := namespace.DecodeKey(request.Key)
	switch {
	case request.IsAhead:
		response, err = s.acquireAhead(c, request)
	case key.Name == "":
		if err = s.recalls.recallDirectory(c, request); err == nil || request.IsForSet && err.GetCode() == api.HubError_BUSY {
			response, err = s.acquireDirectory(c, key, request) // the grant excludes a name that is in use
		}
	default:
		response, err = s.acquireName(c, key, request)
	}
	if err != nil {
		return nil, err
	}
	return response, c.readState(func(view state.View) {
		removal := view.GetRemoval(key.DirectoryID)
		response.IsDirectoryRemoved = removal != nil && removal.RestoringUser == nil
		response.HasEntries = key.Name == "" && !view.IsEmpty(key.DirectoryID)
	})
}

// acquireDirectory returns a grant only once the feed has its position, for which the office then waits.
func (s *leaseService) acquireDirectory(c *call, key namespace.Key, request *api.AcquireRequest) (*api.AcquireResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response, err := &api.AcquireResponse{}, s.withheld.awaitPredecessorsLocked(c, key)
	if err == nil {
		sched.RunUnlocked(&c.mutex, func() { response.Grants, err = s.proposeAcquire(c, request) })
	}
	if err != nil {
		return nil, err
	}
	s.addDirectoryChangesLocked(c, request, response)
	if index := slices.IndexFunc(response.Grants, func(grant *api.Grant) bool { return grant.Key.Name == "" }); index >= 0 {
		err = s.withheld.awaitOrRefuseLocked(c, key, response.Grants[index].FeedPosition)
	}
	return response, err
}

func (s *leaseService) acquireName(c *call, key namespace.Key, request *api.AcquireRequest) (response *api.AcquireResponse, err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.checkSessionLocked(c, request); err != nil {
		return nil, err
	}
	queued, err := s.recalls.joinQueueLocked(c, key, &api.Successor{Requester: c.requester, Request: request}, c.computeWaitEnd(request.Wait))
	if err != nil {
		return nil, err
	}
	defer func() { queued.leaveQueueLocked(response.GetPending()) }()
	if response, err = s.awaitGrantLocked(queued, request); err == nil {
		response.Grants = s.recentHolders.markMigratory(response.Grants, c.holder.Office, c.Scheduler.Now())
		s.addEarlierChangesLocked(c, request, response)
	}
	return response, err
}

// checkSessionLocked fails unless the lease session of request may be granted names.
func (s *leaseService) checkSessionLocked(c *call, request *api.AcquireRequest) *api.HubError {
	session, err := s.sessions.getGenerationLocked(c, request.Generation)
	if err != nil {
		return c.confirmErrorLocked(err)
	}
	if session.contactTime = c.Scheduler.Now(); session.record.HasUnconfirmedFences { // the lost hub may have revoked the fence in its grant
		return state.NewUnconfirmedFencesError(c.holder.Office)
	}
	return nil
}

// addDirectoryChangesLocked lets the holder use the directory lease of a set without waiting for the feed, unless the changes are too many.
func (s *leaseService) addDirectoryChangesLocked(c *call, request *api.AcquireRequest, response *api.AcquireResponse) {
	if response.Grants = s.withheld.orderGrantsLocked(c.holder, response.Grants); !request.IsForSet {
		return
	}
	entries, isComplete := s.feed.listChangesInLocked(request)
	if len(response.Grants) == 1 && isComplete && s.feed.getPositionLocked() >= response.Grants[0].FeedPosition {
		grant := proto.CloneOf(response.Grants[0])
		grant.FeedPosition = min(grant.FeedPosition, request.FeedCursor)
		response.Grants, response.Entries = []*api.Grant{grant}, entries
	}
}

// addEarlierChangesLocked orders the holder's reads in the directory after the grants of response.
func (s *leaseService) addEarlierChangesLocked(c *call, request *api.AcquireRequest, response *api.AcquireResponse) {
	if len(response.Grants) == 0 {
		return
	}
	response.Grants = s.withheld.orderGrantsLocked(c.holder, response.Grants)
	var isComplete bool
	if response.Entries, isComplete = s.feed.listChangesInLocked(request); isComplete {
		return
	}
	response.Grants = slices.Clone(response.Grants)
	for index, grant := range response.Grants {
		response.Grants[index] = proto.CloneOf(grant)
		response.Grants[index].FeedPosition = max(grant.FeedPosition, s.feed.getPositionLocked())
	}
}

// offerUnseenHeadLocked lets the office of request download a head that its catalog lacks during the recall.
func (s *leaseService) offerUnseenHeadLocked(q *queuedCall, request *api.AcquireRequest) {
	entries, _ := s.feed.listChangesInLocked(request)
	if index := slices.IndexFunc(entries, func(entry *api.Entry) bool { return entry.Key.Name == request.Key.Name }); index >= 0 {
		s.recalls.offerContentsLocked(q.name, entries[index].Inode.GetContent())
	}
}

func (s *leaseService) awaitGrantLocked(q *queuedCall, request *api.AcquireRequest) (*api.AcquireResponse, *api.HubError) {
	for key, hasAwaited := namespace.DecodeKey(request.Key), false; ; {
		if grants := q.findGrantsLocked(request); grants != nil {
			return &api.AcquireResponse{Grants: grants}, nil
		}
		if err := q.checkRefusalLocked(); err != nil {
			return nil, err
		}
		if _, err := s.sessions.getGenerationLocked(q.call, request.Generation); err != nil {
			return nil, err
		}
		held, otherHolder, isCurrent := q.findOtherHolderLocked()
		switch {
		case !isCurrent:
			continue
		case otherHolder != nil:
			s.recentHolders.noteHolder(key, held.Holder.Office, q.Scheduler.Now(), false)
			if q.name.recalled == nil {
				s.offerUnseenHeadLocked(q, request)
			}
			q.recallFromLocked(otherHolder, held)
			if err := q.checkReachableLocked(held, otherHolder); err != nil {
				return nil, err
			}
		case request.IsSpeculative && held.Fence != 0 && held.Holder != q.holder:
			return nil, newBusyError(key, &api.Refusal{User: held.User, Unreachable: true})
		case held.Holder == q.holder && held.Fence == request.ReleasedFence:
		case !hasAwaited && (held.Holder == q.holder || q.isFirstLocked()): // once, since the grant names the position of any later change
			if err := s.withheld.awaitPredecessorsLocked(q.call, key); err != nil {
				return nil, err
			}
			hasAwaited = true
			continue
		case held.Holder == q.holder || q.isFirstLocked():
			var grants []*api.Grant
			var err *api.HubError
			sched.RunUnlocked(&q.mutex, func() { grants, err = s.proposeAcquire(q.call, request) })
			if err != nil || grants != nil {
				return &api.AcquireResponse{Grants: grants}, err
			}
			continue
		}
		if !q.awaitChangeLocked() {
			return &api.AcquireResponse{Pending: true}, nil
		}
	}
}

// releaseLeases grants each name to its first waiter in the entry of the release.
func (s *leaseService) releaseLeases(c *call, request *api.ReleaseRequest) *api.HubError {
	if err := awaitCommits(c, request.Leases); err != nil {
		return err
	}
	hasSuccessor := s.recalls.findIdleRecalled(request.Leases)
	command := &api.ReleaseCommand{Leases: request.Leases, Successors: s.recalls.listSuccessors(c.holder, request.Leases)}
	if _, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Release{Release: command}}); err != nil {
		return err
	}
	for _, successor := range command.Successors {
		hasSuccessor[namespace.DecodeKey(successor.Request.Key)] = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, release := range request.Leases {
		s.recalls.offerNameLocked(s.recentHolders.noteRelease(release, c.holder, hasSuccessor[namespace.DecodeKey(release.Key)]), release.Key)
	}
	return nil
}

// awaitCommits returns once the commits that releases follow have their outcomes.
func awaitCommits(c *call, releases []*api.LeaseRelease) *api.HubError {
	isDone := map[string]bool{}
	for _, release := range releases {
		for _, commit := range release.After {
			if isDone[commit.OperationId] {
				continue
			}
			isDone[commit.OperationId] = true
			await := &api.ForwardRequest{Body: &api.ForwardRequest_AwaitOperationId{AwaitOperationId: commit.OperationId}}
			if _, err := c.callShard(c.selectShard(commit.Key.DirectoryId), await); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitOutcome returns when the commit operationID could be answered.
func (s *leaseService) awaitOutcome(c *call, operationID string) *api.HubError {
	for {
		var outcome *api.OutcomeRecord
		var position uint64
		if err := c.readState(func(view state.View) {
			outcome, position = view.GetOutcome(c.holder.Office, operationID), view.GetFeedPosition()
		}); err != nil {
			return err
		} else if outcome != nil {
			return s.withheld.archivePosition(c, position)
		} else if c.getRemainingTime() <= 0 {
			return state.NewError(api.HubError_UNAVAILABLE, "commit %s has not arrived", operationID)
		}
		s.withheld.awaitChange(position, min(c.getRemainingTime(), recheckInterval)) // an outcome may change no name
	}
}

func (s *leaseService) reclaimLeases(c *call, request *api.ReclaimRequest) (*api.ReclaimResponse, *api.HubError) {
	result, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Reclaim{Reclaim: request}})
	if err != nil {
		return nil, err
	}
	return &api.ReclaimResponse{Leases: result.Grants}, nil
}
