package multiraft

// Each leader moves its group toward the placement that the node list implies, one change at a time.
// The same steps replace a member that lost its disk, and rebalance after nodes are added or removed.

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// rebalanceDelay is how long a node must have been healthy before it is given leadership back.
const rebalanceDelay = 10 * time.Second

// placementState lasts for one term of leadership.
type placementState struct {
	changeIndex  uint64 // the log index of the last proposed change
	catchUpIndex uint64 // the commit index one tick ago
	nextTransfer time.Duration
}

// selectReplicas returns the nodes that hold a group: five of five or more nodes, otherwise up to three.
// The first is the preferred leader. The second varies, so a failed node's groups go to different nodes.
func selectReplicas[Node any](nodes []Node, group GroupID) []Node {
	replicaCount := min(len(nodes), 3)
	if len(nodes) >= 5 {
		replicaCount = 5
	}
	first := int(group) % max(len(nodes), 1)
	replicas := slices.Concat(nodes[first:], nodes[:first])[:replicaCount]
	if replicaCount > 1 {
		second := 1 + int(group)/len(nodes)%(replicaCount-1)
		replicas[1], replicas[second] = replicas[second], replicas[1]
	}
	return replicas
}

// findMember returns the voter or learner on a node, or 0.
func (r *replica) findMember(nodeHash uint32) uint64 {
	for _, members := range [][]uint64{r.confState.GetVoters(), r.confState.GetLearners()} {
		for _, memberID := range members {
			if extractNodeHash(memberID) == nodeHash {
				return memberID
			}
		}
	}
	return 0
}

func (r *replica) hasCaughtUp(memberID uint64) (hasCaughtUp bool) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == memberID {
			hasCaughtUp = progress.State == tracker.StateReplicate && progress.Match >= r.placement.catchUpIndex
		}
	})
	return hasCaughtUp
}

func (r *replica) reconcilePlacementLocked() {
	if r.state != raft.StateLeader {
		return
	}
	if r.host.isDiskStalledLocked() {
		r.transferLeadershipLocked(r.group.nodes, diskStallTimeout)
		return
	}
	if r.servingTerm == 0 {
		return
	}
	if r.placement.catchUpIndex != 0 && r.placement.changeIndex <= r.log.applied.GetIndex() {
		if changeType, memberID := r.selectChangeLocked(); memberID != 0 {
			r.proposeChangeLocked(changeType, memberID)
		} else if rank := slices.Index(r.group.nodes, r.host.config.Node); rank != 0 && r.host.doPeersAgreeLocked() {
			candidates := r.group.nodes
			if rank > 0 {
				candidates = candidates[:1]
			}
			r.transferLeadershipLocked(candidates, rebalanceDelay)
		}
	}
	r.placement.catchUpIndex = r.log.applied.GetIndex()
}

// selectChangeLocked returns a zero memberID if the configuration needs no change now.
func (r *replica) selectChangeLocked() (changeType raftpb.ConfChangeType, memberID uint64) {
	h := r.host
	isComplete := true
	for _, node := range r.group.nodes {
		memberID, liveID := r.findMember(hashNode(node)), h.findLiveMemberLocked(hashNode(node))
		isVoter := slices.Contains(r.confState.GetVoters(), memberID)
		isComplete = isComplete && isVoter && liveID == memberID
		switch {
		case liveID == 0:
		case memberID == 0 && h.doPeersAgreeLocked():
			return raftpb.ConfChangeAddLearnerNode, liveID
		case memberID != 0 && memberID != liveID:
			return raftpb.ConfChangeRemoveNode, memberID
		case memberID != 0 && !isVoter && r.hasCaughtUp(memberID):
			return raftpb.ConfChangeAddNode, memberID
		}
	}
	members := slices.Concat(r.confState.GetLearners(), r.confState.GetVoters())
	if isComplete && len(members) > len(r.group.nodes) && h.doPeersAgreeLocked() {
		for _, memberID := range members {
			if memberID != r.memberID && !slices.Contains(r.group.nodes, h.findNodeName(memberID)) {
				return raftpb.ConfChangeRemoveNode, memberID
			}
		}
	}
	return 0, 0
}

// doPeersAgreeLocked is false while a new node list spreads, when leaders would undo each other's moves.
func (h *Host) doPeersAgreeLocked() bool {
	return !slices.ContainsFunc(h.peers, func(p *peer) bool { return h.isLiveLocked(p) && !h.hasSameNodes(p.response) })
}

func (r *replica) proposeChangeLocked(changeType raftpb.ConfChangeType, memberID uint64) {
	if r.node.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(memberID)}) != nil {
		return // leadership is moving; the next leader continues
	}
	r.host.logger.Info("changing membership", "group", r.group.id, "change", changeType.String(),
		"peer", r.host.findNodeName(memberID), "member_id", fmt.Sprintf("%x", memberID))
	r.processReadyLocked()
	_, r.placement.changeIndex = r.log.getBounds()
}

// transferLeadershipLocked hands over to the first candidate that is an up-to-date voter and has been healthy for minHealthy.
func (r *replica) transferLeadershipLocked(candidates []string, minHealthy time.Duration) {
	h := r.host
	now := h.scheduler.Now()
	if now < r.placement.nextTransfer {
		return
	}
	for _, node := range candidates {
		p, memberID := h.findPeerByHash(hashNode(node)), h.findLiveMemberLocked(hashNode(node))
		if p != nil && !p.isFailing && now-p.healthySince >= minHealthy && slices.Contains(r.confState.GetVoters(), memberID) && r.hasCaughtUp(memberID) {
			r.placement.nextTransfer = now + minHealthy // a transfer that fails blocks proposals for leaderLeaseTicks
			r.node.TransferLeader(memberID)
			return
		}
	}
}
