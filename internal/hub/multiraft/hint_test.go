package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemovedReplicaLearnsOfTheNextLeader(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		c.requireConvergence()
		leader, next, removed := c.nodes[0].host, c.nodes[1], c.nodes[2]
		for _, node := range c.nodes {
			require.NoError(t, node.host.SetNodes(c.names, []string{removed.name}))
		}
		replica := leader.groups[0].replica
		c.waitUntil(time.Minute, "the removal", func() bool {
			return !slices.Contains(replica.confState.GetVoters(), removed.host.identity.getMemberID())
		})
		replica.node.TransferLeader(next.host.identity.getMemberID())
		c.waitUntil(2*pingInterval, "the new leader", func() bool { return removed.host.Group(0).Status().Leader == next.name })
	})
}
