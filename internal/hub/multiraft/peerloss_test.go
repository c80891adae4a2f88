package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// settle gives the links between the nodes roundTrip, and waits for a random moment at which the leaders are in place.
func (c *testCluster) settle(roundTrip time.Duration) {
	for _, from := range c.names {
		for _, to := range c.names {
			c.network.Link(from, to).Delay = roundTrip / 2
		}
	}
	c.world.Sleep(2*slownessMemory + time.Duration(c.world.Random().Int64N(int64(time.Second))))
	c.writeAll(1)
	c.world.Sleep(time.Duration(c.world.Random().Int64N(int64(time.Second))))
}

func TestFailedNodeIsReplacedPromptly(t *testing.T) {
	for _, test := range []struct {
		name               string
		nodeCount          int
		roundTrip, timeout time.Duration
		fail               func(*testNode)
	}{
		{"kill", 3, time.Millisecond, 300 * time.Millisecond, func(n *testNode) { n.process.Kill() }},
		{"freeze", 3, time.Millisecond, 800 * time.Millisecond, func(n *testNode) { n.process.Pause() }},
		{"freeze of one in five", 5, time.Millisecond, 800 * time.Millisecond, func(n *testNode) { n.process.Pause() }},
		{"freeze while a follower is slow", 3, time.Millisecond, 800 * time.Millisecond, func(n *testNode) {
			n.cluster.nodes[1].host.slowUntil = n.cluster.world.Now() + slownessMemory
			n.process.Pause()
		}},
		{"freeze across regions", 3, 80 * time.Millisecond, 900 * time.Millisecond, func(n *testNode) { n.process.Pause() }},
	} {
		var durations []time.Duration
		for seed := range uint64(15) {
			runCluster(t, seed, test.nodeCount, func(c *testCluster) {
				c.settle(test.roundTrip)
				failed, startTime := c.findLeader(0), c.world.Now()
				test.fail(failed)
				failed.host = nil
				for group := range GroupID(testGroupCount) {
					c.waitUntil(5*time.Second, "a leader", func() bool { return c.findLeader(group) != nil })
				}
				durations = append(durations, c.world.Now()-startTime)
			})
		}
		slices.Sort(durations)
		t.Logf("%s: median %s, maximum %s", test.name, durations[len(durations)/2], slices.Max(durations))
		assert.Less(t, slices.Max(durations), test.timeout, test.name)
	}
}

func TestNodeThatHasSlowedDownKeepsItsGroups(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.settle(time.Millisecond)
		slow := c.findLeader(0)
		term := slow.host.Group(0).Status().Term
		for _, stall := range []time.Duration{280, 280, 280, 650, 650, 650, 650} {
			slow.process.Pause()
			c.world.Sleep(stall * time.Millisecond)
			slow.process.Resume()
			c.world.Sleep(300 * time.Millisecond)
		}
		require.Equal(t, term, c.findLeader(0).host.Group(0).Status().Term)
	})
}

func TestNodeThatKeepsReturningIsNotReportedAsLost(t *testing.T) {
	runCluster(t, 1, 5, func(c *testCluster) {
		c.settle(time.Millisecond)
		observer, overloaded := c.nodes[0], c.nodes[1]
		observer.lostPeers = nil
		for _, interval := range []time.Duration{2, 2, 15, 30, 30, 2} {
			overloaded.process.Pause()
			c.world.Sleep(1500 * time.Millisecond)
			overloaded.process.Resume()
			c.world.Sleep(interval * time.Second)
		}
		require.Equal(t, []string{overloaded.name}, observer.lostPeers)
		c.world.Sleep(overloadMemory)
		overloaded.process.Pause()
		c.world.Sleep(time.Second)
		require.Len(t, observer.lostPeers, 2)
	})
}
