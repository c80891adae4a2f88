package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestNewerFilerWaitsForTheLastHubNode(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leeds, leader, older := c.addOffice("leeds"), c.waitForLeader(rootShard), c.nodes[0]
		if older == leader {
			older = c.nodes[1]
		}
		sendAcquire := func(version uint32) *api.HubError {
			request := leeds.newAcquire(newRootKey(c.newID("plan")), 0)
			request.FormatVersion = version
			return leeds.sendTo(leader, request, 10*time.Second).Error
		}
		older.reportedVersion = api.ControlVersion - 1
		c.world.Sleep(time.Second)
		require.Contains(t, sendAcquire(api.ControlVersion).GetMessage(), older.name)
		require.Nil(t, sendAcquire(api.ControlVersion-1))

		older.crash()
		c.world.Sleep(10 * time.Second)
		require.Nil(t, sendAcquire(api.ControlVersion), "a node that is down delays nothing")
		older.start()
		c.world.Sleep(10 * time.Second)
		require.Nil(t, sendAcquire(api.ControlVersion), "the log already has that version")
	})
}
