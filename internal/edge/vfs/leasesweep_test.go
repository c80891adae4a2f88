package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/testing/edgetest"
)

func TestSweepReturnsManyAbsentNamesInSteps(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const fileCount = 400
		owner, table := f.leeds.as(ownerUID), edgetest.Find[leaseclient.Table](f.leeds.Office)
		owner.mkdir("d")
		for _, format := range []string{"write d/%d", "rm d/%d"} {
			for index := range fileCount {
				owner.runSteps(fmt.Sprintf(format, index))
			}
			f.waitUntilConverged()
		}
		require.GreaterOrEqual(t, table.Len(), fileCount)
		var largestStep int
		for deadline := f.world.Now() + 2*time.Minute; f.world.Now() < deadline; {
			count := table.Len()
			f.world.Sleep(5 * time.Millisecond)
			largestStep = max(largestStep, count-table.Len())
		}
		require.Less(t, table.Len(), 5)
		require.Less(t, largestStep, fileCount/2)
	})
}
