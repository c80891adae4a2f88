// Package shard is the leader of one shard: all that depends on time, waits, or involves other shards.
//
// Its memory holds renewals, waiters, recalls and acknowledgements. It is rebuilt from the log in each term.
//
// Invariant: a command is applied only in the term whose memory it was computed from.
//
// Invariant: a renewal or a read is answered only after a quorum has confirmed the leader since it arrived.
package shard

import (
	"io"
	"log/slog"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/router"
	"leasefs/internal/hub/state"
)

// Config describes one replica of a shard.
type Config struct {
	Machine       state.Machine
	LeaseTerm     time.Duration
	Scheduler     sched.Scheduler
	Archive       Archive // nil: the shard is not archived
	Router        *router.Router
	Logger        *slog.Logger
	Audit         io.Writer // may be nil
	UsageInterval time.Duration
}

// Shard implements multiraft.StateMachine and multiraft.Observer.
type Shard struct {
	config Config
	audit  auditBuffer

	mutex    sync.Mutex // guards the fields below; taken before leader.mutex
	group    *multiraft.Group
	status   multiraft.Status
	leader   *leader // nil unless this node leads
	isClosed bool
}

// New returns a replica that serves nothing before Start.
func New(config Config) *Shard { return &Shard{config: config} }

// Start connects the replica to its Raft group.
func (s *Shard) Start(group *multiraft.Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.group = group
	s.updateLeaderLocked()
}

// Close ends the calls that wait in this replica, and its background tasks.
func (s *Shard) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.updateLeaderLocked()
}

// Apply implements multiraft.StateMachine.
func (s *Shard) Apply(transaction multiraft.Transaction, command []byte) any {
	s.audit.unobservedCount++
	return s.config.Machine.Apply(transaction, command)
}

// ObserveApplied implements multiraft.Observer.
func (s *Shard) ObserveApplied(index uint64, result any) {
	if leader := s.getLeader(); leader != nil {
		leader.observeResult(result.(*state.Result))
	}
	if s.audit.unobservedCount--; s.config.Audit != nil {
		s.writeAudit(index, result.(*state.Result))
	}
}

// ObserveLeadership implements multiraft.Observer.
func (s *Shard) ObserveLeadership(status multiraft.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status = status
	s.updateLeaderLocked()
}

func (s *Shard) updateLeaderLocked() {
	isLeader := s.status.IsLeader && s.group != nil && !s.isClosed
	if s.leader != nil && (!isLeader || s.leader.term != s.status.Term) {
		s.leader.close()
		s.leader = nil
	}
	if isLeader && s.leader == nil {
		s.leader = startLeader(s.config, s.group, s.status.Term)
	}
}

func (s *Shard) getLeader() *leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leader
}

// Serve answers a validated request if this node leads the shard.
func (s *Shard) Serve(request *api.ForwardRequest) *api.ForwardResponse {
	leader := s.getLeader()
	if leader == nil {
		return &api.ForwardResponse{Retry: true}
	}
	c := leader.newCall(request.Requester, time.Duration(request.Timeout))
	c.waitStart -= time.Duration(request.Elapsed)
	response := &api.ForwardResponse{}
	err := c.checkRestoreWait(request)
	if err != nil {
		return convertResponse(nil, err)
	}
	switch body := request.Body.(type) {
	case *api.ForwardRequest_AwaitCollectable:
		err = c.awaitCollectable()
	case *api.ForwardRequest_CheckDrained:
		err = c.checkOfficeIsDrained()
	case *api.ForwardRequest_CloseOffice:
		err = c.closeOffice()
	case *api.ForwardRequest_Request:
		if body.Request.GetHeartbeat() != nil {
			response.Response, err = c.renewSessions(append([]*api.ForwardRequest{request}, request.FurtherHeartbeats...))
		} else {
			response.Response, err = c.serveRequest(body.Request)
		}
	case *api.ForwardRequest_Commit:
		response.Response = &api.HubResponse{}
		response.Response.Commit, err = c.commitLocally(body.Commit)
	case *api.ForwardRequest_Prepare:
		response.Prepare, err = c.preparePart(body.Prepare)
	case *api.ForwardRequest_Finish:
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_Finish{Finish: body.Finish}})
	case *api.ForwardRequest_ResolveTransactionId:
		response.Decision, err = c.resolveTransaction(body.ResolveTransactionId)
	case *api.ForwardRequest_AwaitMoveTransactionId:
		response.Acknowledged, err = c.awaitMove(body.AwaitMoveTransactionId)
	case *api.ForwardRequest_DrainDirectoryId:
		err = c.drainDirectory(body.DrainDirectoryId)
	case *api.ForwardRequest_Relink:
		err = c.relinkDirectory(body.Relink)
	case *api.ForwardRequest_FindLinks:
		response.Links, err = c.findLinks(body.FindLinks)
	case *api.ForwardRequest_FindHeldDirectories:
		response.HeldDirectories, err = c.findHeldDirectories(body.FindHeldDirectories)
	case *api.ForwardRequest_Collect:
		response.Collect, err = c.runCollectionStep(body.Collect)
	case *api.ForwardRequest_Lineage:
		response.Lineage, err = c.traceNames(body.Lineage)
	case *api.ForwardRequest_Restrict:
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_Restrict{Restrict: body.Restrict}})
	case *api.ForwardRequest_CopyDocument:
		err = c.serveCopyStep(body.CopyDocument, response)
	case *api.ForwardRequest_ListSubdirectories:
		err = c.listSubdirectories(body.ListSubdirectories, response)
	case *api.ForwardRequest_AcknowledgeFeed:
		c.acknowledgeFeed(body.AcknowledgeFeed)
	case *api.ForwardRequest_ReadEntries:
		response.Entries, err = c.readOutcomeEntries(body.ReadEntries)
	default:
		err = state.NewError(api.HubError_INVALID, "unknown forwarded request %T", body)
	}
	return convertResponse(response, err)
}

func convertResponse(response *api.ForwardResponse, err *api.HubError) *api.ForwardResponse {
	if err == errRetry {
		return &api.ForwardResponse{Retry: true}
	}
	if err != nil {
		return router.NewErrorResponse(err)
	}
	return response
}

func (c *call) serveRequest(request *api.HubRequest) (response *api.HubResponse, err *api.HubError) {
	response = &api.HubResponse{HasActiveOffice: c.trackOfficeActivity(request)}
	switch body := request.Body.(type) {
	case *api.HubRequest_OpenSession:
		response.OpenSession, err = c.openSession(body.OpenSession)
	case *api.HubRequest_Acquire:
		response.Acquire, err = c.acquireLeases(body.Acquire)
	case *api.HubRequest_Release:
		err = c.releaseLeases(body.Release)
	case *api.HubRequest_WaitRecalls:
		response.WaitRecalls, err = c.waitRecalls(body.WaitRecalls)
	case *api.HubRequest_AnswerRecall:
		err = c.answerRecall(body.AnswerRecall)
	case *api.HubRequest_Commit:
		response.Commit, err = c.serveCommit(body.Commit)
	case *api.HubRequest_ConfirmArchive:
		response.ConfirmArchive, err = c.confirmArchive(body.ConfirmArchive)
	case *api.HubRequest_Reclaim:
		response.Reclaim, err = c.reclaimLeases(body.Reclaim)
	case *api.HubRequest_Watch:
		response.Watch, err = c.watchFeed(body.Watch)
	case *api.HubRequest_Lookup:
		response.Lookup, err = c.lookUpName(body.Lookup)
	case *api.HubRequest_List:
		response.List, err = c.listDirectories(body.List)
	case *api.HubRequest_RemoveDirectory:
		response.Directory, err = c.removeDirectory(body.RemoveDirectory)
	case *api.HubRequest_MoveDirectory:
		response.Directory, err = c.moveDirectory(body.MoveDirectory)
	case *api.HubRequest_History:
		response.History, err = c.listHistory(body.History)
	case *api.HubRequest_Inspect:
		response.Inspect, err = c.inspectTree(body.Inspect)
	case *api.HubRequest_ListLocks:
		response.ListLocks, err = c.listLocks(body.ListLocks)
	case *api.HubRequest_ListConflicts:
		response.ListConflicts, err = c.listConflicts(body.ListConflicts)
	case *api.HubRequest_ReadReferences:
		err = c.readConfirmed(func(view state.View) {
			response.References = view.GetReferences(namespace.DecodeKey(body.ReadReferences))
		})
	case *api.HubRequest_StoreReferences:
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_StoreReferences{StoreReferences: body.StoreReferences}})
	case *api.HubRequest_StoreSettings:
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_StoreSettings{StoreSettings: body.StoreSettings}})
	case *api.HubRequest_ReportUsage:
		response.ReportUsage, err = c.reportUsage(body.ReportUsage)
	case *api.HubRequest_ResolveConflict:
		_, err = c.executeCommand(&api.ShardCommand{Body: &api.ShardCommand_ResolveConflict{ResolveConflict: body.ResolveConflict}})
	default:
		err = state.NewError(api.HubError_INVALID, "request %T is not for a shard", body)
	}
	return response, err
}

func (l *leader) newCall(requester *api.Requester, timeout time.Duration) *call {
	now := l.Scheduler.Now()
	return &call{leader: l, requester: requester, holder: lease.DecodeHolder(requester), waitStart: now, deadline: now + timeout}
}
