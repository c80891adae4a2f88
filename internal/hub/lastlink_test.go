package hub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

func TestLastLinkIsFoundThroughoutAMoveAndARemoval(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runSeededCluster(t, seed, func(c *testCluster) {
			leeds := c.addOffice("leeds")
			directoryIDs := leeds.makeDirectories()
			source, destination := namespace.NewKey(directoryIDs[2], "a"), namespace.NewKey(directoryIDs[1], "b")
			directoryID, isFinished, missCount := leeds.makeDirectory(source), false, 0
			reader := c.nodes[0]
			c.startTask(func() {
				for ; !isFinished; c.world.Sleep(time.Millisecond) {
					reader.process.Go(func() {
						if links, err := reader.node.router.FindLastLinks([]string{directoryID}, pathTimeout); err == nil && links[directoryID] == nil {
							missCount++
						}
					})
				}
			})
			for _, newRequest := range []func() *api.HubRequest{
				func() *api.HubRequest { return leeds.newMove(source, destination) },
				func() *api.HubRequest { return leeds.newRemoval(destination) },
			} {
				leeds.mustCall(newRequest())
			}
			isFinished = true
			c.world.Sleep(time.Second)
			require.Zero(t, missCount, "seed %d", seed)
		})
	}
}
