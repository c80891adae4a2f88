package multiraft

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A node that refuses calls, or falls silent without first slowing down, has failed. Its followers then elect without
// waiting for leaderLeaseTicks. A wrong guess of one node changes nothing, because a majority must grant its pre-vote.
const (
	// lossTicks without a request or a response are more than two of the peer's heartbeat intervals.
	lossTicks = 5
	// For slownessMemory after a tick or a response that is maxLateness late, silence counts only after leaderLeaseTicks.
	// This node's own lateness does not matter once another one has judged the same.
	maxLateness    = 100 * time.Millisecond
	slownessMemory = 10 * time.Second
	// A peer that returns after a loss is taken for overloaded, for slownessMemory or, after a second return within
	// overloadMemory, for that long. Filers are not told of its losses then, since their moves would overload the next node.
	overloadMemory = time.Minute
	// latencyPeriod is how soon the round trip to a peer may rise, as after a change of route.
	latencyPeriod = 10 * time.Second
	// The first quickPreVoteCount pre-votes are a tick apart, because the other followers may notice the loss a little later.
	quickPreVoteCount = 4
)

// lossDetector watches one peer.
type lossDetector struct {
	silentTicks int
	isLost      bool
	isSuspected bool // another follower has campaigned during the silence
	// minLatency is the least of the last one to two latencyPeriods, and periodLatency that since periodEnd was set.
	minLatency, periodLatency, periodEnd   time.Duration
	slowUntil, overloadedUntil, returnTime time.Duration
}

func (d *lossDetector) observeContact(now time.Duration) {
	if d.isLost && d.minLatency != 0 { // otherwise the peer has only started later
		if d.overloadedUntil = now + slownessMemory; d.returnTime != 0 && now-d.returnTime < overloadMemory {
			d.overloadedUntil = now + overloadMemory
		}
		d.returnTime = now
	}
	d.silentTicks, d.isLost, d.isSuspected = 0, false, false
}

func (d *lossDetector) observeResponse(now, latency time.Duration) {
	if d.observeContact(now); now >= d.periodEnd {
		d.minLatency, d.periodLatency, d.periodEnd = cmp.Or(d.periodLatency, latency), latency, now+latencyPeriod
	}
	d.minLatency, d.periodLatency = min(d.minLatency, latency), min(d.periodLatency, latency)
	if latency > d.minLatency+maxLateness {
		d.slowUntil = now + slownessMemory
	}
}

// diskProgress watches the fsyncs of one peer.
type diskProgress struct {
	counter      uint64 // of the peer's latest stamp
	progressTime time.Duration
	isStalled    bool // one fsync has lasted for diskStallTimeout
}

func (d *diskProgress) observeResponse(now time.Duration, counter uint64, isDiskSlow bool) {
	if !isDiskSlow || counter != d.counter {
		d.counter, d.progressTime = counter, now
	}
	d.isStalled = now-d.progressTime > diskStallTimeout
}

// HearsMajority reports whether most of the nodes on which the group belongs still send messages to this one, however late.
// A node whose disk has stalled does not count.
func (g *Group) HearsMajority() bool {
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	heardCount := 0
	for _, node := range g.nodes {
		if p := g.host.findPeerByHash(hashNode(node)); node == g.host.config.Node && !g.host.isDiskStalledLocked() || p != nil && !p.loss.isLost && !p.disk.isStalled {
			heardCount++
		}
	}
	return 2*heardCount > len(g.nodes)
}

// tickPeersLocked follows a tick that has come lateness after its time.
func (h *Host) tickPeersLocked(lateness time.Duration) {
	now := h.scheduler.Now()
	if lateness > maxLateness {
		h.slowUntil = now + slownessMemory
	}
	for _, p := range h.peers {
		p.loss.silentTicks++
		h.checkSilenceLocked(p)
	}
}

func (h *Host) checkSilenceLocked(p *peer) {
	now := h.scheduler.Now()
	if p.loss.silentTicks >= leaderLeaseTicks || p.loss.silentTicks >= lossTicks && now >= max(p.loss.slowUntil, p.loss.overloadedUntil) && (now >= h.slowUntil || p.loss.isSuspected) {
		h.handlePeerLossLocked(p)
	}
}

func (h *Host) handlePeerLossLocked(p *peer) {
	if p.loss.isLost {
		return
	}
	if p.loss.isLost = true; p.response != nil {
		h.logger.Info("electing other leaders for the groups of a hub node", "peer", p.node, "silent_ticks", p.loss.silentTicks)
	}
	for _, g := range h.groups {
		if r := g.replica; r != nil && r.state == raft.StateFollower && r.leaderID != raft.None && extractNodeHash(r.leaderID) == p.nodeHash {
			r.replaceLeaderLocked()
		}
	}
	heardCount := 0
	for _, other := range h.peers {
		if !other.loss.isLost && other.loss.silentTicks < lossTicks-1 {
			heardCount++
		}
	}
	if 2*(heardCount+1) > len(h.peers)+1 && h.config.ReportPeerLoss != nil && h.scheduler.Now() >= p.loss.overloadedUntil {
		h.config.ReportPeerLoss(p.node)
	}
}

// replaceLeaderLocked starts or joins the election that follows the loss of the leader's node.
func (r *replica) replaceLeaderLocked() {
	preVote := r.election.earlyPreVote
	r.election.silentTicks, r.election.silentLeaderID, r.election.campaignJitter, r.election.earlyPreVote = leaderLeaseTicks, r.leaderID, 0, nil
	mustSucceed(r.node.ForgetLeader())
	if r.processReadyLocked(); preVote != nil {
		r.stepLocked(preVote)
	} else if r.computeRank(r.memberID) == 0 {
		r.campaign()
		r.processReadyLocked()
	}
}

// admitPreVoteLocked keeps two replicas that notice a loss at different times from splitting the vote. It reports whether Raft gets message.
func (r *replica) admitPreVoteLocked(message *raftpb.Message) bool {
	if leader := r.host.findPeer(r.leaderID); leader != nil {
		r.election.earlyPreVote, leader.loss.isSuspected = message, true
		leader.isPingDue = true // a closed port shows at once
		leader.cond.Broadcast()
		r.host.checkSilenceLocked(leader)
		return r.election.earlyPreVote != nil // otherwise it has been delivered
	}
	_, lastIndex := r.log.getBounds()
	lastTerm, _ := r.log.Term(lastIndex) // the log has the term of its last entry
	logOrder := cmp.Or(cmp.Compare(message.GetLogTerm(), lastTerm), cmp.Compare(message.GetIndex(), lastIndex))
	switch {
	case r.state == raft.StatePreCandidate && r.election.preVoteCount < quickPreVoteCount:
		return logOrder > 0 || r.computeRank(message.GetFrom()) < r.computeRank(r.memberID)
	case r.state == raft.StateFollower && logOrder >= 0 && r.election.silentTicks >= leaderLeaseTicks:
		r.election.silentTicks = min(r.election.silentTicks, r.computeElectionTicks()-campaignStaggerTicks)
	case r.state == raft.StateFollower && r.election.silentTicks >= leaderLeaseTicks: // the sender's log is too short to win
		r.campaign()
	}
	return true
}
