package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func newRegistryRequest(request *api.RegistryRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Registry{Registry: request}}
}

func (o *testOffice) claimFirstEpoch() {
	claim := &api.RegistryClaim{Machine: "a", ClaimId: 1}
	require.True(o.cluster.t, o.mustCall(newRegistryRequest(&api.RegistryRequest{Body: &api.RegistryRequest_Claim{Claim: claim}})).GetRegistry().GetIsAccepted())
}

// newUpdate returns an update of the first epoch that stores one record.
func newUpdate(sequence uint64) *api.HubRequest {
	return newRegistryRequest(&api.RegistryRequest{Body: &api.RegistryRequest_Update{Update: &api.RegistryUpdate{
		Epoch: 1, Sequence: sequence, IsPipelined: sequence > 1, Floor: &api.PairRank{Epoch: 1}, Records: []*api.PairRecord{{Key: fmt.Append(nil, sequence)}},
	}}})
}

func (o *testOffice) countStoredRecords() int {
	return len(o.mustCall(newRegistryRequest(&api.RegistryRequest{Body: &api.RegistryRequest_List{List: &api.RegistryList{Epoch: 1}}})).GetRegistry().GetRecords())
}

func TestPipelinedUpdatesWaitForTheirPredecessorsAndShareCommits(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const updateCount = 20
		leeds := c.addOffice("leeds")
		leeds.claimFirstEpoch()
		sendUpdate := func(sequence uint64) {
			require.True(t, leeds.sendTo(c.nodes[sequence%3], newUpdate(sequence), time.Minute).GetRegistry().GetIsAccepted())
		}
		sendUpdate(1)
		singleDuration := c.measure(func() { sendUpdate(2) })
		var waits []func()
		for sequence := uint64(updateCount); sequence > 3; sequence-- {
			waits = append(waits, c.startTask(func() { sendUpdate(sequence) }))
		}
		c.world.Sleep(time.Second)
		require.Equal(t, 2, leeds.countStoredRecords())
		require.Less(t, c.measure(func() {
			sendUpdate(3)
			for _, wait := range waits {
				wait()
			}
		}), 2*singleDuration)
		require.Equal(t, updateCount, leeds.countStoredRecords())

		leader := c.waitForLeader(testShardCount)
		leader.crash()
		leader.start()
		require.True(t, leeds.mustCall(newUpdate(updateCount+1)).GetRegistry().GetIsAccepted(), "a new leader knows the predecessor from its state")
		require.Equal(t, api.HubError_UNAVAILABLE, leeds.sendTo(c.nodes[0], newUpdate(updateCount+3), time.Minute).GetError().GetCode())
	})
}

func TestUpdateWaitsForItsPacks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leeds, update := c.addOffice("leeds"), newUpdate(1)
		leeds.claimFirstEpoch()
		update.GetRegistry().GetUpdate().AwaitedPackIds = []string{"first", "second"}
		c.storedPackIDs = []string{"first"}
		require.Contains(t, leeds.sendTo(c.nodes[0], update, time.Minute).GetError().GetMessage(), "pack second has not arrived")
		require.Zero(t, leeds.countStoredRecords())

		wait := c.startTask(func() { leeds.mustCall(update) })
		c.world.Sleep(time.Second)
		c.storedPackIDs = append(c.storedPackIDs, "second")
		require.Less(t, c.measure(wait), time.Second/2)
		require.Equal(t, 1, leeds.countStoredRecords())
	})
}
