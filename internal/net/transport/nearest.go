package transport

// If the hub's nodes name their regions, a filer measures the round trip to each, and its connections move to the nearest
// region that works. Within that region they keep their order of addresses, which spreads them over the nodes.

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"leasefs/internal/core/channel"
)

const (
	// The interval between surveys doubles up to maxSurveyInterval. A node's distance is the least of its last surveySampleCount.
	minSurveyInterval = time.Second
	maxSurveyInterval = 10 * time.Minute
	surveySampleCount = 4
	// Regions whose distances differ by at most distanceTolerance are equally near.
	distanceTolerance = 10 * time.Millisecond
	// The delay before a move doubles with each move, so a near region that keeps failing disturbs few calls.
	minMoveDelay = 5 * time.Second
	maxMoveDelay = 5 * time.Minute
	// The calls on the previous connection get moveGracePeriod to finish.
	moveGracePeriod = 2 * time.Second
	// A bulk connection tries its first address again after one to two returnDelays.
	returnDelay = 2 * time.Minute
)

type site struct {
	node, region string
	roundTrip    time.Duration
	distance     time.Duration // of the region, beyond the nearest one; 0 within distanceTolerance
}

// siteMap has the addresses that have ever answered a survey. It is immutable.
type siteMap map[string]site

// moveState is a monitor's progress toward the nearest region.
type moveState struct {
	isSpareChosen     bool          // since the first survey and the last move
	routeSignal       chan struct{} // restarts the surveys; nil without them
	delay             time.Duration
	dialTime, endTime time.Duration // of the last attempt, and of the last move
	returnTime        time.Duration // of the next dial to the first address, or 0
	dialCount         int
}

func (m *monitor) getSites() siteMap {
	if m.options.Path == nil || m.options.Path.sites.Load() == nil {
		return nil
	}
	return *m.options.Path.sites.Load()
}

func (s siteMap) getDistance(address string) time.Duration {
	if site, isFound := s[address]; isFound {
		return site.distance
	}
	return maxRoundTripEstimate
}

func (s siteMap) sortAddresses(addresses []string) []string {
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b string) int { return cmp.Compare(s.getDistance(a), s.getDistance(b)) })
}

// sharesRegionNeedlessly reports whether a spare at address would fail together with the active subchannel, while another would not.
func (m *monitor) sharesRegionNeedlessly(address string) bool {
	sites := m.getSites()
	if m.active == nil || m.active.region == "" || sites[address].region != m.active.region {
		return false
	}
	return slices.ContainsFunc(*m.addresses.Load(), func(other string) bool { return cmp.Or(sites[other].region, m.active.region) != m.active.region })
}

// noteFailure keeps the dials, which start with the nearest address, from returning at once to the one that has failed.
func (m *monitor) noteFailure(address string) {
	now := readClock()
	m.loss.times[address], m.moves.dialTime, m.moves.delay = now, now, max(m.moves.delay, minMoveDelay)
}

// checkRoute repeats the surveys if a new connection shows that the office's route has changed, as to a backup line.
func (m *monitor) checkRoute(connected *subchannel) {
	if site, isFound := m.getSites()[connected.address]; isFound &&
		max(connected.roundTrip, site.roundTrip) > 2*min(connected.roundTrip, site.roundTrip)+2*distanceTolerance {
		channel.Notify(m.moves.routeSignal)
	}
}

// approachNearestRegion needs an active subchannel.
func (m *monitor) approachNearestRegion(now time.Duration) {
	if m.options.KeepSpare && m.options.Path != nil && m.active.region != "" && m.moves.routeSignal == nil {
		m.moves.routeSignal = make(chan struct{}, 1)
		m.tasks.Go(func() { m.runSurveys(m.moves.routeSignal) })
	}
	sites := m.getSites()
	if sites != nil && !m.moves.isSpareChosen { // it should be in the second nearest region
		m.moves.isSpareChosen, m.dials.addressIndex = true, 0
		m.replaceSpare(nil)
	}
	if sites[m.active.address].distance == 0 || now-m.moves.dialTime < m.moves.delay {
		return
	}
	nearer := slices.DeleteFunc(sites.sortAddresses(*m.addresses.Load()), func(address string) bool { return !m.isNearer(address) })
	if len(nearer) > 0 {
		m.startDial(nearer[m.moves.dialCount%len(nearer)], true)
		m.moves.dialTime, m.moves.delay, m.moves.dialCount = now, max(m.moves.delay, minMoveDelay), m.moves.dialCount+1
	}
}

// returnToFirstAddress gives a node that has recovered its share of the transfers again. It needs an active subchannel.
func (m *monitor) returnToFirstAddress(now time.Duration) {
	switch {
	case !m.options.IsBulk || m.active.address == m.getFirstAddress():
		m.moves.returnTime = 0
	case m.moves.returnTime == 0:
		m.moves.returnTime = now + returnDelay + rand.N(returnDelay)
	case now >= m.moves.returnTime && m.isIdleBulk():
		m.moves.returnTime = 0
		m.startDial(m.getFirstAddress(), true)
	}
}

func (m *monitor) getFirstAddress() string { return m.getSites().sortAddresses(*m.addresses.Load())[0] }

func (m *monitor) isNearer(address string) bool {
	sites := m.getSites()
	return sites.getDistance(address) < sites[m.active.address].distance-distanceTolerance
}

func (m *monitor) finishMove(nearer *subchannel, now time.Duration) {
	isReturn := m.isIdleBulk() && nearer.address == m.getFirstAddress() && nearer.address != m.active.address
	if nearer.isDegraded.Load() || !m.isNearer(nearer.address) && !isReturn {
		nearer.close()
		return
	}
	if m.moves.delay = min(2*m.moves.delay, maxMoveDelay); now-m.moves.endTime > 2*maxMoveDelay {
		m.moves.delay = minMoveDelay
	}
	m.moves.endTime, m.moves.dialCount, m.moves.isSpareChosen = now, 0, false
	previous := m.setActive(nearer, nil)
	m.tasks.Go(func() {
		select {
		case <-time.After(moveGracePeriod):
		case <-m.ctx.Done():
		}
		previous.close()
	})
}

type surveyedNode struct {
	site
	roundTrips []time.Duration
}

// runSurveys publishes nothing after the first survey, whose samples the start of the process inflates.
func (c *Conn) runSurveys(routeSignal <-chan struct{}) {
	nodes := map[string]surveyedNode{}
	c.surveyNodes(nodes)
	for interval := minSurveyInterval; ; interval = min(2*interval, maxSurveyInterval) {
		select {
		case <-time.After(interval):
		case <-routeSignal:
			interval = minSurveyInterval
		case <-c.ctx.Done():
			return
		}
		c.surveyNodes(nodes)
		c.options.Path.sites.Store(new(computeSites(nodes)))
		c.options.Path.losses.publish("")
	}
}

// surveyNodes adds a round trip to each of nodes that answers. It dials all at once, so that they meet the same queues.
func (c *Conn) surveyNodes(nodes map[string]surveyedNode) {
	addresses := *c.addresses.Load()
	subchannels := make([]*subchannel, len(addresses))
	var dials sync.WaitGroup
	for index, address := range addresses {
		dials.Go(func() {
			if subchannel, err := dialSubchannel(c.ctx, &c.options, address, func() {}); err == nil {
				subchannel.close()
				subchannels[index] = subchannel
			}
		})
	}
	dials.Wait()
	maps.DeleteFunc(nodes, func(address string, _ surveyedNode) bool { return !slices.Contains(addresses, address) })
	for _, s := range subchannels {
		if s != nil {
			roundTrips := slices.Concat(nodes[s.address].roundTrips, []time.Duration{s.roundTrip})
			nodes[s.address] = surveyedNode{site{node: s.peer.Node, region: s.region}, roundTrips[max(0, len(roundTrips)-surveySampleCount):]}
		}
	}
}

func computeSites(nodes map[string]surveyedNode) siteMap {
	sites, regionRoundTrips, minRoundTrip := siteMap{}, map[string]time.Duration{}, maxRoundTripEstimate
	for _, node := range nodes {
		regionRoundTrips[node.region] = min(slices.Min(node.roundTrips), cmp.Or(regionRoundTrips[node.region], maxRoundTripEstimate))
		minRoundTrip = min(minRoundTrip, regionRoundTrips[node.region])
	}
	for address, node := range nodes {
		if distance := regionRoundTrips[node.region] - minRoundTrip; distance > distanceTolerance {
			node.distance = distance
		}
		node.roundTrip = slices.Min(node.roundTrips)
		sites[address] = node.site
	}
	return sites
}
