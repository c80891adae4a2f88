package multiraft

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"leasefs/internal/core/sched"
	"leasefs/internal/storage/kv"
)

// Group is safe for concurrent use. Only the leader serves Propose and ConfirmLeadership; nothing is forwarded.
type Group struct {
	host         *Host
	id           GroupID
	keys         groupKeys
	stateMachine StateMachine
	observer     Observer                   // may be nil
	leadership   atomic.Pointer[leaderTerm] // nil unless status.IsLeader

	// Guarded by host.mutex.
	nodes    []string   // where the replicas belong, in order of preference for leadership
	cond     sched.Cond // signals status and servingTerm
	replica  *replica   // nil outside phaseActive
	status   Status
	observed Status // the last value given to ObserveLeadership, without AppliedIndex
	hint     leaderHint
	applier  applier
}

// leaderTerm is constant during a term, because a leader receives no snapshot.
type leaderTerm struct {
	term        uint64
	statePrefix string
}

// leaderHint is the leader of a group in which this node takes no part.
type leaderHint struct {
	node     string
	term     uint64
	received time.Duration
}

// request is a proposal, or a round of leadership confirmation, that callers wait for.
type request struct {
	id     uint64
	index  uint64     // of a confirmed round: the entry that must be applied
	done   sched.Cond // signals isDone
	isDone bool
	result any
	err    error
}

func (q *request) finishLocked(result any, err error) {
	q.isDone, q.result, q.err = true, result, err
	q.done.Broadcast()
}

func (g *Group) awaitRequestLocked(q *request, deadline time.Duration) bool {
	return sched.WaitUntil(g.host.scheduler, q.done, deadline-g.host.scheduler.Now(), func() bool { return q.isDone })
}

func newGroup(h *Host, id GroupID, stateMachine StateMachine) *Group {
	observer, _ := stateMachine.(Observer)
	return &Group{
		host: h, id: id, keys: newGroupKeys(id), stateMachine: stateMachine, observer: observer,
		cond:    h.scheduler.NewCond(&h.mutex),
		applier: applier{jobReady: h.scheduler.NewCond(&h.mutex)},
	}
}

// Propose commits command, applies it and returns the result of StateMachine.Apply.
// With a nonzero term, the command is applied in an entry of that term or not at all.
func (g *Group) Propose(command []byte, term uint64, timeout time.Duration) (any, error) {
	proposal, err := g.Submit(command, term, timeout)
	if err != nil {
		return nil, err
	}
	return proposal.Wait()
}

// Proposal is a command that has its place in the log, unless the leader changes.
type Proposal struct {
	group    *Group
	replica  *replica
	request  *request
	deadline time.Duration
}

// Submit is the first half of Propose. The caller must call Wait.
func (g *Group) Submit(command []byte, term uint64, timeout time.Duration) (*Proposal, error) {
	if len(command) > MaxCommandBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, len(command), MaxCommandBytes)
	}
	h := g.host
	deadline := h.scheduler.Now() + timeout
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r := g.awaitServingLocked(deadline)
	if r == nil || term != 0 && term != r.servingTerm {
		return nil, ErrNotLeader
	}
	proposal := r.newRequest()
	// The term in the entry and this ID together identify the proposal, because a term has one leader.
	data := append(binary.BigEndian.AppendUint64(make([]byte, 0, requestIDBytes+len(command)), proposal.id), command...)
	if err := r.queueProposalLocked(proposal, data); err != nil {
		return nil, err
	}
	return &Proposal{g, r, proposal, deadline}, nil
}

// Wait is the second half of Propose.
func (p *Proposal) Wait() (any, error) {
	p.group.host.mutex.Lock()
	defer p.group.host.mutex.Unlock()
	if !p.group.awaitRequestLocked(p.request, p.deadline) {
		delete(p.replica.proposals, p.request.id)
		return nil, ErrUnknown
	}
	return p.request.result, p.request.err
}

// ConfirmLeadership returns the term once a quorum has confirmed this leader after the call began and every
// entry committed before the call is applied. It fails while an fsync has been running for over a second.
// Concurrent calls share one round.
func (g *Group) ConfirmLeadership(timeout time.Duration) (term uint64, err error) {
	h := g.host
	deadline := h.scheduler.Now() + timeout
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r := g.awaitServingLocked(deadline)
	if r == nil {
		return 0, ErrNotLeader
	}
	term = r.servingTerm
	round := r.readRounds.joinNext(r.newRequest)
	r.processReadyLocked()
	if !g.awaitRequestLocked(round, deadline) {
		return 0, ErrUnknown
	}
	if round.err != nil {
		return 0, round.err
	}
	for h.isDiskStalledLocked() {
		remaining := deadline - h.scheduler.Now()
		if r.servingTerm != term {
			return 0, ErrNotLeader
		} else if remaining <= 0 {
			return 0, ErrUnknown
		}
		g.cond.WaitTimeout(min(remaining, tickInterval))
	}
	return term, nil
}

// NewSnapshot returns the group's applied state on this node, without blocking. The caller closes it.
// An empty end in Scan means no upper bound.
func (g *Group) NewSnapshot() kv.Snapshot {
	snapshot := g.host.config.Store.NewSnapshot()
	return stateSnapshot{g.keys.newStateReader(snapshot), snapshot}
}

// NewLeaderSnapshot is NewSnapshot for a caller that has seen this node lead in term. It returns ErrNotLeader
// after that term, when the replica may be in the middle of a replacement.
func (g *Group) NewLeaderSnapshot(term uint64) (kv.Snapshot, error) {
	snapshot := g.host.config.Store.NewSnapshot()
	leadership := g.leadership.Load()
	if leadership == nil || leadership.term != term {
		snapshot.Close()
		return nil, ErrNotLeader
	}
	return stateSnapshot{kv.PrefixReader{Source: snapshot, Prefix: leadership.statePrefix}, snapshot}, nil
}

// Status does not block.
func (g *Group) Status() Status {
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	return g.status
}

// awaitServingLocked waits for a new leader to apply its backlog. It returns nil on any other node.
func (g *Group) awaitServingLocked(deadline time.Duration) *replica {
	sched.WaitUntil(g.host.scheduler, g.cond, deadline-g.host.scheduler.Now(), func() bool {
		return g.replica == nil || g.replica.state != raft.StateLeader || g.replica.servingTerm != 0
	})
	if g.replica == nil || g.replica.servingTerm == 0 {
		return nil
	}
	return g.replica
}

func (g *Group) publishStatusLocked() {
	h := g.host
	status := Status{Term: g.status.Term}
	if r := g.replica; r != nil {
		status = Status{
			IsLeader:     r.state == raft.StateLeader && r.log.applied.GetTerm() == r.term,
			Term:         max(r.term, status.Term),
			Leader:       h.findNodeName(r.leaderID),
			AppliedIndex: r.log.applied.GetIndex(),
			HasJoined:    slices.Contains(r.log.applied.GetConfState().GetVoters(), r.memberID) || !slices.Contains(g.nodes, h.config.Node),
		}
	}
	// A replica that has been removed from the group hears of later terms only through hints.
	isOutdated := g.replica != nil && g.replica.state != raft.StateLeader && g.replica.term < g.hint.term
	if (status.Leader == "" || isOutdated) && g.hint.node != "" && h.scheduler.Now()-g.hint.received < livenessTimeout {
		status.Leader, status.Term = g.hint.node, max(g.hint.term, status.Term)
	}
	previous := g.status
	if status == previous {
		return
	}
	g.status = status
	g.cond.Broadcast()
	if previous.AppliedIndex = status.AppliedIndex; previous != status {
		var leadership *leaderTerm
		if status.IsLeader {
			leadership = &leaderTerm{status.Term, g.keys.formatStatePrefix(g.replica.slot)}
		}
		g.leadership.Store(leadership)
		h.enqueueLocked(job{runLocked: g.reportLeadershipLocked})
	}
}

// reportLeadershipLocked runs on the worker, which orders it with the calls of ObserveApplied.
func (g *Group) reportLeadershipLocked() {
	status := g.status
	leadership := Status{IsLeader: status.IsLeader, Term: status.Term, Leader: status.Leader}
	if leadership != g.observed && g.observer != nil {
		sched.RunUnlocked(&g.host.mutex, func() { g.observer.ObserveLeadership(status) })
	}
	g.observed = leadership
	if r := g.replica; status.IsLeader && g.status.IsLeader && r.term == status.Term && r.servingTerm == 0 {
		r.servingTerm = status.Term
		g.host.logger.Info("leading", "group", g.id, "term", status.Term)
		g.cond.Broadcast()
	}
}
