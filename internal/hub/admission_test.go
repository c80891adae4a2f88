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
	const backlogCount, windowCount, otherCount = 300, 32, 6
	runCluster(t, func(c *testCluster) {
		leeds, perth := c.addOffice("leeds"), c.addOffice("perth")
		var backlog []*api.Mutation
		for index := range backlogCount {
			backlog = append(backlog, leeds.newSave(leeds.writeFile(newRootKey(fmt.Sprint(index)))))
		}
		written := perth.writeFile(planKey)
		awaitedKey := newRootKey("awaited.dwg")
		awaited := leeds.writeFile(awaitedKey)
		leeds.uploading[awaitedKey] = true
		require.True(t, perth.mustCall(perth.newAcquire(awaitedKey, 0)).Acquire.Pending)
		for _, node := range c.nodes {
			node.stallEnd = c.world.Now() + 4*testOneWay
		}
		var waits []func()
		for _, save := range backlog {
			waits = append(waits, c.startTask(func() { require.False(t, leeds.commit(save).Rejected) }))
		}
		c.world.Sleep(testOneWay)
		requireEarly := func(maxBacklogCount int, entry *api.Entry) {
			require.Less(t, int(entry.Position-written.Entry.Position), maxBacklogCount+otherCount)
		}
		// It enters the second window, whose commits reach the log in any order.
		waits = append(waits, c.startTask(func() { requireEarly(2*windowCount, perth.commit(perth.newSave(written)).Entries[0]) }))
		waits = append(waits, c.startTask(func() { requireEarly(windowCount, leeds.commit(leeds.newSave(awaited)).Entries[0]) }))
		requireEarly(windowCount, perth.acquire(newRootKey("new.dwg")).Entry)
		for _, wait := range waits {
			wait()
		}
	})
}
