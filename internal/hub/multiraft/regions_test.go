package multiraft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var regionRoundTrips = map[string]time.Duration{"ab": 30 * time.Millisecond, "ac": 55 * time.Millisecond, "bc": 80 * time.Millisecond}

// runRegions starts one node for each letter of regions.
func runRegions(t *testing.T, seed uint64, regions string, body func(c *testCluster)) {
	runCluster(t, seed, len(regions), func(c *testCluster) {
		c.writeAll(1)
		for index, node := range c.nodes {
			node.crash()
			node.region = regions[index : index+1]
			node.start()
			c.world.Sleep(3 * time.Second)
		}
		for _, from := range c.nodes {
			for _, to := range c.nodes {
				c.network.Link(from.name, to.name).Delay = regionRoundTrips[min(from.region, to.region)+max(from.region, to.region)] / 2
			}
		}
		c.world.Sleep(time.Minute)
		body(c)
	})
}

func (c *testCluster) listLeaderRegions() (regions string) {
	for group := range GroupID(testGroupCount) {
		regions += c.findLeader(group).region
	}
	return regions
}

func TestNoRegionHoldsAMajorityOfReplicas(t *testing.T) {
	for _, layout := range []string{"abc", "aabc", "aabbc", "aaabc", "aaaabc", "aaabbcc", "abcabca", "aaabbbccc", "aaaaaaabc"} {
		regions := strings.Split(layout, "")
		for group := range GroupID(32) {
			replicas := strings.Join(selectReplicas(regions, regions, group), "")
			for _, region := range regions {
				assert.LessOrEqual(t, strings.Count(replicas, region), len(replicas)/2, "%s, group %d: %s", layout, group, replicas)
			}
		}
	}
}

func TestGroupsSurviveTheLossOfARegion(t *testing.T) {
	for seed := range uint64(5) {
		runRegions(t, seed, "aaabbcc", func(c *testCluster) {
			require.Equal(t, "aaa", c.listLeaderRegions())
			c.writeAll(1)
			startTime := c.world.Now()
			for _, node := range c.nodes[:3] {
				node.process.Pause()
				node.host = nil
			}
			for group := range GroupID(testGroupCount) {
				c.waitUntil(startTime+1200*time.Millisecond-c.world.Now(), "a leader", func() bool { return c.findLeader(group) != nil })
			}
			c.writeAll(1)

			restarted := c.nodes[3]
			restarted.crash()
			restarted.start()
			c.world.Sleep(5 * time.Second)
			require.Equal(t, c.nodes[4].host.nodesDigest, restarted.host.nodesDigest, "the others tell it the regions of the failed nodes")
		})
	}
}

func TestLeadersFollowLastingDemand(t *testing.T) {
	runRegions(t, 1, "abc", func(c *testCluster) {
		addDemand := func(node *testNode, countPerSecond, secondCount int) {
			for range secondCount {
				node.host.demand.newCount.Add(int64(countPerSecond))
				c.world.Sleep(time.Second)
			}
		}
		addDemand(c.nodes[0], 20, 300)
		require.Equal(t, "aaa", c.listLeaderRegions())
		term := c.findLeader(0).host.Group(0).Status().Term
		for range 5 {
			addDemand(c.nodes[1], 20, 30)
			addDemand(c.nodes[0], 20, 30)
		}
		require.Equal(t, term, c.findLeader(0).host.Group(0).Status().Term, "demand that alternates moves no leader")
		addDemand(c.nodes[2], 20, 900)
		require.Equal(t, "ccc", c.listLeaderRegions())
	})
}

func TestBusyLeaderNeedsOneRoundTripToItsQuorum(t *testing.T) {
	const roundTrip, count = 80 * time.Millisecond, 200
	runCluster(t, 1, 3, func(c *testCluster) {
		c.settle(roundTrip)
		leader := c.findLeader(0)
		var durations []time.Duration
		for index := range count {
			leader.process.Go(func() {
				startTime := c.world.Now()
				if index%2 == 0 {
					assert.True(t, c.tryWrite(leader, 0, 0))
				} else {
					_, err := leader.host.Group(0).ConfirmLeadership(time.Second)
					assert.NoError(t, err)
				}
				durations = append(durations, c.world.Now()-startTime)
			})
			c.world.Sleep(7 * time.Millisecond)
		}
		c.waitUntil(time.Second, "all calls", func() bool { return len(durations) == count })
		t.Logf("median %s, maximum %s", slices.Sorted(slices.Values(durations))[count/2], slices.Max(durations))
		require.Less(t, slices.Max(durations), roundTrip*5/4)
	})
}

func TestOvertakingRequestWaitsForItsPredecessor(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeAll(1)
		receiver, sender := c.nodes[0], c.nodes[1]
		sender.process.Pause()
		c.world.Sleep(10 * time.Millisecond)
		var handled []uint64
		send := func(offset uint64) {
			request := sender.host.newRequestLocked()
			request.Sequence, request.IsPipelined = sender.host.findPeerByHash(hashNode(receiver.name)).calls.sequence+offset, true
			receiver.process.Go(func() {
				assert.Empty(t, receiver.host.Handle(request).GetError())
				handled = append(handled, offset)
			})
			c.world.Sleep(time.Millisecond)
		}
		send(2)
		send(1)
		send(4)
		require.Equal(t, []uint64{1, 2}, handled)
		c.world.Sleep(predecessorTimeout)
		require.Equal(t, []uint64{1, 2, 4}, handled, "the predecessor may be lost")
	})
}
