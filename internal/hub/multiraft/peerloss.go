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
	maxLateness    = 100 * time.Millisecond
	slownessMemory = 10 * time.Second
	// The first quickPreVoteCount pre-votes are a tick apart, because the other followers may notice the loss a little later.
	quickPreVoteCount = 4
)

// lossDetector watches one peer.
type lossDetector struct {
	silentTicks int
	isLost      bool
	minLatency  time.Duration
	slowUntil   time.Duration
}

func (d *lossDetector) observeContact() { d.silentTicks, d.isLost = 0, false }

func (d *lossDetector) observeResponse(now, latency time.Duration) {
	if d.observeContact(); d.minLatency == 0 || latency < d.minLatency {
		d.minLatency = latency
	}
	if latency > d.minLatency+maxLateness {
		d.slowUntil = now + slownessMemory
	}
}

// tickPeersLocked follows a tick that has come lateness after its time.
func (h *Host) tickPeersLocked(lateness time.Duration) {
	now := h.scheduler.Now()
	for _, p := range h.peers {
		if lateness > maxLateness {
			p.loss.slowUntil = now + slownessMemory
		}
		if p.loss.silentTicks++; p.loss.silentTicks >= leaderLeaseTicks || p.loss.silentTicks >= lossTicks && now >= p.loss.slowUntil {
			h.handlePeerLossLocked(p)
		}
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
			r.election.silentTicks, r.election.silentLeaderID, r.election.campaignJitter = leaderLeaseTicks, r.leaderID, 0
			mustSucceed(r.node.ForgetLeader())
			r.processReadyLocked()
		}
	}
	heardCount := 0
	for _, other := range h.peers {
		if !other.loss.isLost && other.loss.silentTicks < lossTicks-1 {
			heardCount++
		}
	}
	if 2*(heardCount+1) > len(h.peers)+1 && h.config.ReportPeerLoss != nil {
		h.config.ReportPeerLoss(p.node)
	}
}

// admitPreVoteLocked keeps two replicas that notice a loss at different times from splitting the vote. It reports whether Raft gets message.
func (r *replica) admitPreVoteLocked(message *raftpb.Message) bool {
	if leader := r.host.findPeer(r.leaderID); leader != nil {
		leader.isPingDue = true // a closed port shows at once
		leader.cond.Broadcast()
		return true
	}
	_, lastIndex := r.log.getBounds()
	lastTerm, _ := r.log.Term(lastIndex) // the log has the term of its last entry
	logOrder := cmp.Or(cmp.Compare(message.GetLogTerm(), lastTerm), cmp.Compare(message.GetIndex(), lastIndex))
	switch {
	case r.state == raft.StatePreCandidate && r.election.preVoteCount < quickPreVoteCount:
		return logOrder > 0 || r.computeRank(message.GetFrom()) < r.computeRank(r.memberID)
	case r.state == raft.StateFollower && logOrder >= 0 && r.election.silentTicks >= leaderLeaseTicks:
		r.election.silentTicks = min(r.election.silentTicks, r.computeElectionTicks()-campaignStaggerTicks)
	}
	return true
}
