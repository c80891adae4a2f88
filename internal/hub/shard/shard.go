// Package shard is the leader of one shard: all that depends on time, waits, or involves other shards.
//
// Its memory holds renewals, waiters, recalls and acknowledgements. It is rebuilt from the log in each term; type leader lists its components.
//
// Invariant: a command is applied only in the term whose memory it was computed from.
//
// Invariant: a renewal or a read is answered only after a quorum has confirmed the leader since it arrived.
package shard

import (
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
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
	config         Config
	deferCommit    func()
	listOlderNodes func(controlVersion uint32) []string
	audit          auditBuffer
	// appliedVersion is the highest control version among the commands that this process has applied.
	appliedVersion atomic.Uint32

	mutex    sync.Mutex // guards the fields below; taken before leader.mutex
	group    *multiraft.Group
	status   multiraft.Status
	leader   *leader // nil unless this node leads
	isClosed bool
}

// New returns a replica that serves nothing before Start. deferCommit may be nil. It precedes each commit that no other
// office waits for, and blocks while more urgent work waits for a processor.
// listOlderNodes returns the running nodes that cannot apply a command of controlVersion.
func New(config Config, deferCommit func(), listOlderNodes func(controlVersion uint32) []string) *Shard {
	return &Shard{config: config, deferCommit: deferCommit, listOlderNodes: listOlderNodes}
}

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
	if version := result.(*state.Result).Requester.GetControlVersion(); version > s.appliedVersion.Load() {
		s.appliedVersion.Store(version)
	}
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
	if s.leader != nil && (!isLeader || s.leader.term.raftTerm != s.status.Term) {
		s.leader.close()
		s.leader = nil
	}
	if isLeader && s.leader == nil {
		s.leader = startLeader(s.config, s.group, s.status.Term, s.deferCommit)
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
	if err := s.checkReplicaVersions(request); err != nil {
		return router.NewErrorResponse(err)
	}
	return leader.serveForwarded(request)
}

// checkReplicaVersions refuses an office whose commands would stop a running node; see state.EncodeCommand.
// Once the log has such a command, that node stops anyway, and its restarts must not interrupt the offices.
func (s *Shard) checkReplicaVersions(request *api.ForwardRequest) *api.HubError {
	office, version := request.Requester.GetOffice(), request.Requester.GetControlVersion()
	if version <= s.appliedVersion.Load() || office == "" || request.GetRequest().GetHeartbeat() != nil {
		return nil
	}
	if nodes := s.listOlderNodes(version); len(nodes) > 0 {
		return state.NewError(api.HubError_UNAVAILABLE, "office %q has control version %d; upgrade the hub nodes %q first", office, version, nodes)
	}
	return nil
}
