package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDroppedReadIndexBlocksNoLaterConfirmation(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeAll(1)
		group := c.findLeader(0).host.Group(0)
		group.replica.readRounds.sent = []*request{group.replica.newRequest()} // Raft does not have this request
		_, err := group.ConfirmLeadership(2 * time.Second)
		require.NoError(t, err)
	})
}
