package multiraft

// Nodes that name their regions spread each group's replicas over them, and put its leader where a request of an office
// waits least. Nodes learn each other's regions, round trips and demand from their responses.

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"leasefs/api"
)

const (
	siteInterval = time.Second
	// Demand decays with the time constant demandMemory. baseDemand is added to each node's, so a few requests move nothing.
	demandMemory = 5 * time.Minute
	baseDemand   = 50
	// Leadership goes to a node whose cost is within costTolerance of the lowest, and stays up to twice that.
	costTolerance = 5 * time.Millisecond
	unknownCost   = time.Duration(math.MaxInt64 / 2)
	// minBetterTicks is how long another node must have been preferable before a leader hands over.
	minBetterTicks = int(rebalanceDelay / tickInterval)
)

// peerSite is what this node knows of a peer's location.
type peerSite struct {
	region  string
	report  *api.RaftSite // the peer's latest, or nil
	askTime time.Duration
}

// demandMeter counts the requests that enter the hub at this node.
type demandMeter struct {
	newCount atomic.Int64
	total    float64 // guarded by Host.mutex
}

func (d *demandMeter) tick() {
	d.total = d.total*(1-tickInterval.Seconds()/demandMemory.Seconds()) + float64(d.newCount.Swap(0))
}

// CountDemand notes that an office waits for a request that it has sent to this node. It does not block.
func (h *Host) CountDemand() { h.demand.newCount.Add(1) }

func (h *Host) isSiteDueLocked(p *peer) bool {
	now := h.scheduler.Now()
	if p.site.report != nil && h.hasSameNodes(p.response) && now-p.site.askTime < siteInterval {
		return false
	}
	p.site.askTime = now
	return true
}

func (h *Host) describeSiteLocked() *api.RaftSite {
	site := &api.RaftSite{Regions: map[string]string{h.config.Node: h.config.Region}, RoundTrips: map[string]int64{}, Demand: h.demand.total}
	for _, p := range h.peers {
		site.Regions[p.node], site.RoundTrips[p.node] = p.site.region, int64(p.loss.minLatency)
	}
	return site
}

// recordSiteLocked also adopts the regions of nodes that have not reported their own, as those that are down. site may be nil.
func (h *Host) recordSiteLocked(reporter *peer, site *api.RaftSite) {
	if site == nil {
		return
	}
	reporter.site.report = site
	hasChanged := false
	for _, p := range h.peers {
		if region := site.GetRegions()[p.node]; region != p.site.region && (p == reporter || p.site.report == nil && region != "") {
			p.site.region, hasChanged = region, true
		}
	}
	if hasChanged {
		h.assignReplicasLocked()
	}
}

// assignReplicasLocked follows a change of the nodes or of their regions.
func (h *Host) assignReplicasLocked() {
	regions, digested := make([]string, len(h.nodes)), slices.Clone(h.nodes)
	for index, node := range h.nodes {
		if regions[index] = h.config.Region; node != h.config.Node && !h.isClosed {
			regions[index] = h.findPeerByHash(hashNode(node)).site.region
		}
		if regions[index] != "" {
			digested[index] += "\x01" + regions[index]
		}
	}
	h.nodesDigest = uint64(hashNode(strings.Join(digested, "\x00")))
	for _, g := range h.groups {
		g.nodes = selectReplicas(h.nodes, regions, g.id)
	}
}

// findRoundTripLocked returns unknownCost unless both nodes are live and the first has measured the second.
func (h *Host) findRoundTripLocked(from, to string) (roundTrip time.Duration) {
	source, target := h.findPeerByHash(hashNode(from)), h.findPeerByHash(hashNode(to))
	switch {
	case source != nil && !h.isLiveLocked(source) || target != nil && !h.isLiveLocked(target):
	case from == to:
		return 0
	case source == nil:
		roundTrip = target.loss.minLatency
	default:
		roundTrip = time.Duration(source.site.report.GetRoundTrips()[to])
	}
	if roundTrip == 0 {
		return unknownCost
	}
	return roundTrip
}

// findQuorumRoundTripLocked returns the time in which leader hears a majority of nodes.
func (h *Host) findQuorumRoundTripLocked(leader string, nodes []string) time.Duration {
	roundTrips := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		roundTrips[index] = h.findRoundTripLocked(leader, node)
	}
	slices.Sort(roundTrips)
	return roundTrips[len(nodes)/2]
}

// computeCostLocked returns the mean time that a request spends between hub nodes if leader leads a group on nodes.
func (h *Host) computeCostLocked(leader string, nodes []string) time.Duration {
	var totalDemand, weightedSeconds float64
	for _, entry := range h.nodes {
		demand := h.demand.total
		if p := h.findPeerByHash(hashNode(entry)); p != nil {
			demand = p.site.report.GetDemand()
		}
		if roundTrip := h.findRoundTripLocked(leader, entry); roundTrip != unknownCost {
			totalDemand, weightedSeconds = totalDemand+baseDemand+demand, weightedSeconds+(baseDemand+demand)*roundTrip.Seconds()
		}
	}
	return h.findQuorumRoundTripLocked(leader, nodes) + time.Duration(weightedSeconds/max(totalDemand, 1)*float64(time.Second))
}

// listBetterLeadersLocked is called once a tick, and returns the nodes to which this leader should hand over.
func (r *replica) listBetterLeadersLocked() []string {
	h, nodes := r.host, r.group.nodes
	rank := slices.Index(nodes, h.config.Node)
	if rank < 0 {
		return nodes
	} else if h.config.Region == "" {
		return nodes[:min(rank, 1)]
	}
	costs := make([]time.Duration, len(nodes))
	for index, node := range nodes {
		costs[index] = h.computeCostLocked(node, nodes)
	}
	best := slices.IndexFunc(costs, func(cost time.Duration) bool { return cost <= slices.Min(costs)+costTolerance })
	if best >= rank && costs[rank] <= slices.Min(costs)+2*costTolerance {
		best = rank
	}
	if r.placement.betterTicks++; r.placement.betterLeader != nodes[best] {
		r.placement.betterLeader, r.placement.betterTicks = nodes[best], 0
	}
	if best == rank || r.placement.betterTicks < minBetterTicks {
		return nil
	}
	return nodes[best : best+1]
}
