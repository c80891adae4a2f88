package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"leasefs/api"
	"leasefs/internal/net/wire"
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

func TestFollowersLearnOfCommitsWithoutExtraMessages(t *testing.T) {
	const commandCount, followerCount = 50, 2
	runCluster(t, 1, 3, func(c *testCluster) {
		c.requireConvergence()
		messageCounts := map[raftpb.MessageType]int{}
		c.observeRequest = func(request *api.RaftRequest) {
			for _, encoded := range request.Messages {
				messageCounts[wire.MustUnmarshal("message", encoded.Message, &raftpb.Message{}).GetType()]++
			}
		}
		for range commandCount {
			require.True(t, c.tryWrite(c.nodes[0], 0, 0))
			c.world.Sleep(20 * time.Millisecond)
		}
		c.waitUntil(2*heartbeatTicks*tickInterval, "the followers to apply all commands", c.isConverged)
		// A heartbeat that crosses an append also causes an empty one.
		for _, messageType := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp} {
			require.InDelta(t, followerCount*commandCount, messageCounts[messageType], commandCount/5, messageType)
		}
	})
}
