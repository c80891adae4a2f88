package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestCommitBeyondTheMemoryBudgetIsRefusedAndOtherRequestsPass(t *testing.T) {
	t.Parallel()
	runCluster(t, func(c *testCluster) {
		leeds, gateway := c.addOffice("leeds"), c.waitForLeader(rootShard)
		commit := leeds.newCommit(leeds.newUnannouncedSave(newRootKey("plan")))
		backlog := gateway.node.commitMemory.NewReservation("leeds")
		require.NoError(t, backlog.Grow(maxCommitBytes/2))
		require.Equal(t, api.HubError_UNAVAILABLE, leeds.sendTo(gateway, commit, time.Minute).GetError().GetCode())
		require.Nil(t, leeds.sendTo(gateway, newWatch(&api.WatchRequest{Shard: rootShard}), time.Minute).GetError())
		backlog.Release()
		require.NotNil(t, leeds.sendTo(gateway, commit, time.Minute).GetCommit())
	})
}
