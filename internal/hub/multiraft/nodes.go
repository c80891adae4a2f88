package multiraft

import (
	"errors"
	"fmt"
	"slices"
)

// SetNodes changes where replicas belong. Nodes in leavingNodes, a subset of nodes, stay peers while their
// replicas move away. Leaders start to move replicas once all reachable nodes have the same lists. The lists
// only steer that movement: each group's quorum comes from its own log, so no value here is unsafe.
func (h *Host) SetNodes(nodes, leavingNodes []string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.setNodesLocked(nodes, leavingNodes)
}

func (h *Host) setNodesLocked(nodes, leavingNodes []string) error {
	nodes = slices.Sorted(slices.Values(nodes))
	stayingNodes := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(leavingNodes, node) })
	if err := checkNodes(h.config.Node, nodes); err != nil {
		return err
	}
	if len(stayingNodes) == 0 {
		return errors.New("every hub node is leaving")
	}
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool {
		p.isRemoved = !slices.Contains(nodes, p.node)
		p.cond.Broadcast()
		return p.isRemoved
	})
	for _, node := range nodes {
		if node != h.config.Node && !h.isClosed && h.findPeerByHash(hashNode(node)) == nil {
			p := &peer{node: node, nodeHash: hashNode(node), cond: h.scheduler.NewCond(&h.mutex)}
			p.arrivals.advanced = h.scheduler.NewCond(&h.mutex)
			h.peers = append(h.peers, p)
			h.startTaskLocked(func() { h.runSenderLocked(p) })
		}
	}
	h.nodes = stayingNodes
	h.assignReplicasLocked()
	return nil
}

func checkNodes(self string, nodes []string) error {
	if !slices.Contains(nodes, self) {
		return fmt.Errorf("node %q is not among the hub nodes %q", self, nodes)
	}
	nodesByHash := map[uint32]string{}
	for _, node := range nodes {
		if other, found := nodesByHash[hashNode(node)]; found {
			return fmt.Errorf("hub node names %q and %q are equal or have the same hash; rename one", other, node)
		}
		nodesByHash[hashNode(node)] = node
	}
	return nil
}

// ListNodesBelowVersion returns the peers that have never responded, or whose latest response has a version below controlVersion.
func (h *Host) ListNodesBelowVersion(controlVersion uint32) (nodes []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, p := range h.peers {
		if p.response.GetControlVersion() < controlVersion {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// ListLivePeersBelowVersion is ListNodesBelowVersion without the peers that are down.
func (h *Host) ListLivePeersBelowVersion(controlVersion uint32) []string {
	livePeers := h.ListLivePeers()
	return slices.DeleteFunc(h.ListNodesBelowVersion(controlVersion), func(node string) bool { return !slices.Contains(livePeers, node) })
}

// ListLivePeers returns the other nodes that have responded recently.
func (h *Host) ListLivePeers() (nodes []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, p := range h.peers {
		if h.isLiveLocked(p) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// CountQuorumPeers returns how many other nodes form a majority with this one. Nodes that are listed but have
// never joined do not count.
func (h *Host) CountQuorumPeers() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, g := range h.groups {
		if g.replica != nil && len(g.replica.log.applied.GetConfState().GetVoters()) > 0 {
			return min(len(h.peers), len(g.replica.log.applied.GetConfState().GetVoters())/2)
		}
	}
	return min(len(h.peers), 1)
}

// IsBalanced reports whether every group's voters are exactly the nodes on which it belongs.
func (h *Host) IsBalanced() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	converged := h.listConvergedGroupsLocked()
	for _, p := range h.peers {
		if h.isLiveLocked(p) && h.hasSameNodes(p.response) {
			converged = append(converged, p.response.GetConvergedGroups()...)
		}
	}
	slices.Sort(converged)
	return len(slices.Compact(converged)) == len(h.groups)
}

func (h *Host) listConvergedGroupsLocked() (converged []uint32) {
	for _, g := range h.groups {
		if !g.status.IsLeader {
			continue
		}
		applied := g.replica.log.applied.GetConfState()
		isMisplaced := func(memberID uint64) bool { return !slices.Contains(g.nodes, h.findNodeName(memberID)) }
		if len(applied.GetLearners()) == 0 && len(applied.GetVoters()) == len(g.nodes) && !slices.ContainsFunc(applied.GetVoters(), isMisplaced) {
			converged = append(converged, uint32(g.id))
		}
	}
	return converged
}
