package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowFollowerHoldsBoundedUnappliedLog(t *testing.T) {
	const commandBytes = 512 << 10
	runCluster(t, 1, 3, func(c *testCluster) {
		c.requireConvergence()
		slow := c.nodes[2]
		slow.applyDelay = time.Second
		for range 64 {
			require.True(t, c.tryWrite(c.nodes[0], 0, commandBytes))
			log := slow.host.groups[0].replica.log
			_, lastIndex := log.getBounds()
			require.LessOrEqual(t, int(lastIndex-log.applied.GetIndex())*commandBytes, maxInflightBytes+4*maxUnappliedBytes)
		}
		slow.applyDelay = 0
		c.requireConvergence()
	})
}

func TestCommandsAboveBacklogLimitCommit(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.requireConvergence()
		c.nodes[1].applyDelay, c.nodes[2].applyDelay = 100*time.Millisecond, 100*time.Millisecond
		for range 3 {
			require.True(t, c.tryWrite(c.nodes[0], 0, 2*maxUnappliedBytes))
		}
		c.requireConvergence()
	})
}
