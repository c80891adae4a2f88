package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/lease"
)

func TestHeartbeatsOfManyOfficesShareForwardedRequests(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const officeCount, period = 120, 5 * time.Second
		for index := range officeCount {
			c.addOffice(fmt.Sprint("office", index))
			c.world.Sleep(7 * time.Millisecond)
		}
		requireRenewals := func() {
			c.world.Sleep(period)
			for _, o := range c.offices {
				for _, validUntil := range o.validUntil {
					require.Greater(t, validUntil-o.process.Now(), testTerm-2*time.Second, o.name)
				}
			}
		}
		forwardCount := 0
		c.interceptForward = func(_ *testNode, request *api.ForwardRequest, isResponse bool) {
			if !isResponse && request.GetRequest().GetHeartbeat() != nil {
				forwardCount++
			}
		}
		requireRenewals()
		require.LessOrEqual(t, forwardCount, (len(c.nodes)-1)*testShardCount*int(period/renewalRoundInterval+1))

		// A leader of the previous release ignores the field.
		c.interceptForward = func(_ *testNode, request *api.ForwardRequest, _ bool) { request.FurtherHeartbeats = nil }
		requireRenewals()
	})
}

func TestSlowShardRenewsOnlyAHeartbeatThatWaits(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		c.interceptForward = func(_ *testNode, _ *api.ForwardRequest, isResponse bool) {
			if isResponse {
				c.world.Sleep(3 * time.Second)
			}
		}
		request := leeds.newHeartbeat()
		require.Less(t, len(leeds.mustCall(request).GetHeartbeat().GetShards()), testShardCount)
		request.GetHeartbeat().Wait = int64(10 * time.Second)
		require.Len(t, leeds.mustCall(request).GetHeartbeat().GetShards(), testShardCount)
	})
}

func TestShardIsLateOnlyWhileAMajorityOfItsNodesIsHeard(t *testing.T) {
	for name, stopNode := range map[string]func(*testNode){"frozen": func(n *testNode) { n.process.Pause() }, "killed": (*testNode).crash} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				leeds := c.addOffice("leeds")
				sendHeartbeat := func() *api.HeartbeatResponse {
					return leeds.sendTo(c.nodes[0], leeds.newHeartbeat(), 3*time.Second).GetHeartbeat()
				}
				require.Empty(t, sendHeartbeat().GetLateShards())
				withoutShards := &api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{}}}
				require.Len(t, leeds.mustCall(withoutShards).GetHeartbeat().GetLateShards(), testShardCount)
				c.interceptForward = func(*testNode, *api.ForwardRequest, bool) { c.world.Sleep(2 * time.Second) }
				response := sendHeartbeat()
				require.NotEmpty(t, response.GetLateShards())
				require.Len(t, response.GetLateShards(), testShardCount-len(response.GetShards()))

				stopNode(c.nodes[1])
				require.NotEmpty(t, sendHeartbeat().GetLateShards())
				stopNode(c.nodes[2])
				require.Empty(t, sendHeartbeat().GetLateShards())
			})
		})
	}
}

func TestShardIsNotLateWhileAMajorityOfItsDisksHang(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		requireLateShards := func(expectedCount int) {
			for _, node := range c.nodes {
				require.Len(t, node.node.serveHeartbeat(nil, &api.HeartbeatRequest{}).GetLateShards(), expectedCount, node.name)
			}
		}
		for range 20 { // each fsync is slow, but ends
			c.nodes[0].stallEnd, c.nodes[1].stallEnd = c.world.Now()+700*time.Millisecond, c.world.Now()+700*time.Millisecond
			c.world.Sleep(701 * time.Millisecond)
			requireLateShards(testShardCount)
		}
		for index, expectedCount := range []int{testShardCount, 0} {
			c.nodes[index].stallEnd = c.world.Now() + 10*time.Second
			c.world.Sleep(2200 * time.Millisecond)
			requireLateShards(expectedCount)
		}
		c.world.Sleep(10 * time.Second)
		requireLateShards(testShardCount)
	})
}

func TestStandbyKeepsASilentPrimaryReachableForABoundedTime(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		leeds.writeFile(planKey)
		c.world.Sleep(2 * time.Second)
		leeds.cut()
		report := &api.HubRequest{FormatVersion: api.FormatVersion, Epoch: leeds.epoch, LeaseSessionId: leeds.sessionID,
			Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{IsFromStandby: true}}}
		c.nodes[0].process.Go(func() {
			for ; ; c.world.Sleep(time.Second) {
				c.nodes[0].node.Handle(leeds.name, report)
			}
		})
		require.True(t, perth.mustCall(perth.newAcquire(planKey, lease.MaxExtraTimeout)).GetAcquire().GetPending())
		refusal := perth.requireError(api.HubError_BUSY, perth.newAcquire(planKey, 5*time.Second)).GetRefusal()
		require.True(t, refusal.GetUnreachable())
		require.Less(t, time.Duration(refusal.GetAvailableIn()), testWait-lease.MaxExtraTimeout, "a report renews nothing")
	})
}
