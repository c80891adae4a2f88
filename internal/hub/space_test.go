package hub

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

func TestUsageOfADirectoryWithSeveralPagesOfSubdirectories(t *testing.T) {
	t.Parallel()
	const directoryCount = 2100
	runCluster(t, func(c *testCluster) {
		leeds := c.addOffice("leeds")
		parentID := leeds.makeDirectory(newRootKey("jobs"))
		leeds.writeFile(namespace.NewKey(parentID, "index"))
		for index := range directoryCount {
			if directoryID := leeds.makeDirectory(namespace.NewKey(parentID, fmt.Sprint(index))); index%10 == 0 {
				key := namespace.NewKey(directoryID, "plan")
				request := leeds.newAcquire(key, 0)
				request.FormatVersion = api.ControlVersion // the first such command starts the counters of its shard
				leeds.mustCall(request)
				leeds.writeFile(key)
			}
		}
		readUsage := func(directoryID string) *api.SubtreeUsage {
			return leeds.mustCall(newInspection(&api.InspectRequest{
				Body: &api.InspectRequest_SubtreeUsage{SubtreeUsage: &api.SubtreeUsageRequest{DirectoryId: directoryID, Limit: 5}},
			})).Inspect.SubtreeUsage
		}
		usage := readUsage(parentID)
		require.EqualValues(t, 1+directoryCount/10, usage.Total.CurrentCount)
		require.EqualValues(t, 1, usage.Own.CurrentCount)
		require.EqualValues(t, directoryCount, usage.SubdirectoryCount)
		require.Len(t, usage.Subdirectories, 5)
		require.EqualValues(t, 1+directoryCount/10, readUsage(namespace.RootID).Subdirectories[0].Total.CurrentCount)
	})
}
