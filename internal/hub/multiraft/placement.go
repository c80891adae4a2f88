package multiraft

// Each leader moves its group toward the placement that the node list implies, one change at a time.
// The same steps replace a member that lost its disk, and rebalance after nodes are added or removed.

import (
	"fmt"
	"maps"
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
	// betterLeader has been preferable to this node for betterTicks without a break.
	betterLeader string
	betterTicks  int
	window       int // how many batches of proposals, or rounds of reads, may await a quorum
}

// selectReplicas returns the nodes that hold a group: five of five or more nodes, otherwise up to three.
// The first is the preferred leader. The second varies, so a failed node's groups go to different nodes.
// regions is nil or has the region of each node. Only three hold the group if one region would have a majority of five.
func selectReplicas[Node any](nodes []Node, regions []string, group GroupID) (replicas []Node) {
	if regions == nil {
		regions = make([]string, len(nodes))
	}
	first := int(group) % max(len(nodes), 1)
	indexes, _ := spreadOverRegions(regions, first, min(len(nodes), 3))
	if len(nodes) >= 5 {
		if five, regionCounts := spreadOverRegions(regions, first, 5); len(regionCounts) < 3 || slices.Max(slices.Collect(maps.Values(regionCounts))) < 3 {
			indexes = five
		}
	}
	for _, index := range indexes {
		replicas = append(replicas, nodes[index])
	}
	if len(replicas) > 1 {
		second := 1 + int(group)/len(nodes)%(len(replicas)-1)
		replicas[1], replicas[second] = replicas[second], replicas[1]
	}
	return replicas
}

// spreadOverRegions returns count indexes of regions. Each is the next from first whose region has been chosen least often.
func spreadOverRegions(regions []string, first, count int) (indexes []int, regionCounts map[string]int) {
	for regionCounts = map[string]int{}; len(indexes) < count; {
		best := -1
		for offset := range regions {
			index := (first + offset) % len(regions)
			if !slices.Contains(indexes, index) && (best < 0 || regionCounts[regions[index]] < regionCounts[regions[best]]) {
				best = index
			}
		}
		indexes = append(indexes, best)
		regionCounts[regions[best]]++
	}
	return indexes, regionCounts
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
	if roundTrip := r.host.findQuorumRoundTripLocked(r.host.config.Node, r.group.nodes); roundTrip != unknownCost {
		r.placement.window = computeWindow(roundTrip)
	}
	if r.placement.catchUpIndex != 0 && r.placement.changeIndex <= r.log.applied.GetIndex() {
		if changeType, memberID := r.selectChangeLocked(); memberID != 0 {
			r.proposeChangeLocked(changeType, memberID)
		} else if r.host.doPeersAgreeLocked() {
			r.transferLeadershipLocked(r.listBetterLeadersLocked(), rebalanceDelay)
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
