package hub

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// The feed positions show the order in which the shard applied the requests.
func TestBacklogDoesNotDelayOtherRequests(t *testing.T) {
	t.Parallel()
	const backlogCount, maxOvertakingCount = 300, 40
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		var backlog []*api.Mutation
		for index := range backlogCount {
			backlog = append(backlog, leeds.newSave(leeds.writeFile(newRootKey(fmt.Sprint(index)))))
		}
		written := perth.writeFile(planKey)
		for _, node := range c.nodes {
			node.stallEnd = c.world.Now() + 4*testOneWay
		}
		var waits []func()
		for _, save := range backlog {
			waits = append(waits, c.startTask(func() { require.False(t, leeds.commit(save).Rejected) }))
		}
		c.world.Sleep(testOneWay)
		requireEarly := func(entry *api.Entry) {
			require.Less(t, int(entry.Position-written.Entry.Position), maxOvertakingCount)
		}
		waits = append(waits, c.startTask(func() { requireEarly(perth.commit(perth.newSave(written)).Entries[0]) }))
		requireEarly(perth.acquire(newRootKey("new.dwg")).Entry)
		for _, wait := range waits {
			wait()
		}
	})
}
