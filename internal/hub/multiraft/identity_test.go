package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWithLostWritesIsReplaced(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for nodeIndex := range 3 {
			runCluster(t, 1, 3, func(c *testCluster) {
				c.writeAll(5)
				node := c.nodes[nodeIndex]
				oldDisk, oldMemberID := node.copyDisk(), node.host.identity.getMemberID()
				c.writeAll(1)
				c.world.Sleep(100 * time.Millisecond)
				node.crash()
				if node.store = oldDisk; isWiped {
					node.wipe()
				}
				node.start()
				c.writeAll(5)
				c.requireConvergence()
				require.NotEqual(t, oldMemberID, node.host.identity.getMemberID())
			})
		}
	}
}

func TestIntactNodeKeepsItsIDAndVotesWhileAnotherIsDown(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeAll(5)
		memberID := c.nodes[1].host.identity.getMemberID()
		for _, node := range c.nodes {
			node.crash()
		}
		c.nodes[1].start()
		c.nodes[2].start()
		c.writeAll(5)
		c.world.Sleep(time.Minute)
		c.nodes[1].crash()
		c.world.Sleep(time.Minute)
		c.nodes[1].start()
		c.writeAll(5)
		require.Equal(t, memberID, c.nodes[1].host.identity.getMemberID())
	})
}

// In each case hub0 and hub1 commit without hub2. Then hub0 loses those entries while hub1, which has the
// only other copy, is down. hub0 and hub2 are a majority, but must not elect a leader.
func TestNodeWithLostWritesFormsNoQuorumWithALaggingNode(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster) (loseWrites func()){
		"wiped": func(c *testCluster) func() {
			c.nodes[2].crash()
			return c.nodes[0].wipe
		},
		"image from before the lagging node stopped": func(c *testCluster) func() {
			image := c.nodes[0].copyDisk()
			c.world.Sleep(2 * time.Second)
			c.nodes[2].crash()
			return func() { c.nodes[0].store = image }
		},
		"image from after the lagging node stopped": func(c *testCluster) func() {
			c.nodes[2].crash()
			c.world.Sleep(5 * time.Second)
			image := c.nodes[0].copyDisk()
			return func() { c.nodes[0].store = image }
		},
		"file copy from the moment the lagging node stopped": func(c *testCluster) func() {
			c.nodes[2].crash()
			image := c.nodes[0].copyDisk()
			return func() { c.nodes[0].store, c.nodes[0].fingerprint = image, "copy" }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, func(c *testCluster) {
				c.writeAll(5)
				loseWrites := prepare(c)
				c.writeAll(5)
				c.world.Sleep(time.Second)
				c.nodes[0].crash()
				c.nodes[1].crash()
				loseWrites()
				c.nodes[0].start()
				c.nodes[2].start()
				c.requireNoLeader()
				c.nodes[1].start()
				c.requireConvergence()
			})
		})
	}
}

func TestTwoWipedNodesCreateNoSecondCluster(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeAll(5)
		for _, node := range c.nodes {
			node.crash()
		}
		for _, node := range c.nodes[:2] {
			node.wipe()
			node.start()
		}
		c.requireNoLeader()
		c.nodes[2].start()
		c.requireNoLeader()
	})
}

func TestFirstNodeWipedDuringClusterCreation(t *testing.T) {
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 3 * time.Millisecond {
		runCluster(t, uint64(delay), 3, func(c *testCluster) {
			c.world.Sleep(delay)
			c.nodes[0].crash()
			c.nodes[0].wipe()
			c.nodes[0].start()
			c.writeAll(1)
			c.requireConvergence()
		})
	}
}

func TestTrustDiskEndsTheWaitForALostWitness(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeAll(5)
		c.nodes[2].crash()
		c.world.Sleep(time.Minute)
		c.nodes[0].crash()
		c.nodes[1].crash()
		c.nodes[0].start()
		c.nodes[2].start()
		c.requireNoLeader()
		c.nodes[0].crash()
		c.nodes[0].trustDisk = true
		c.nodes[0].start()
		c.writeAll(1)
	})
}
