package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startProposals proposes count commands at once, and returns the errors of those that have returned.
func (n *testNode) startProposals(count int) *[]error {
	var errs []error
	for range count {
		n.process.Go(func() {
			_, err := n.host.Group(0).Propose([]byte("command"), 0, time.Minute)
			errs = append(errs, err)
		})
	}
	return &errs
}

func TestConcurrentProposalsShareOneRound(t *testing.T) {
	const count = 100
	runCluster(t, 1, 3, func(c *testCluster) {
		c.requireConvergence()
		errs := c.nodes[0].startProposals(count)
		c.world.Sleep(500 * time.Microsecond) // less than an fsync
		require.Len(t, c.nodes[0].host.groups[0].replica.queue.entries, count-1)
		c.waitUntil(time.Second, "all proposals", func() bool { return len(*errs) == count })
		require.Equal(t, make([]error, count), *errs)
	})
}

func TestQueuedProposalsEndWithTheTerm(t *testing.T) {
	const count = 10
	runCluster(t, 1, 3, func(c *testCluster) {
		c.requireConvergence()
		leader := c.nodes[0]
		leader.changeCuts(1)
		errs := leader.startProposals(count)
		c.waitUntil(10*time.Second, "all proposals", func() bool { return len(*errs) == count })
		c.writeAll(1)
		leader.changeCuts(-1)
		c.requireConvergence()
		c.writeAll(1)
		require.EqualValues(t, 2, readUint64(leader.host.Group(0).NewSnapshot(), "count"))
	})
}
