package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestSlowListOfLeasesIsNotOvertakenForEver(t *testing.T) {
	t.Parallel()
	for _, transferTime := range []time.Duration{8 * time.Second, 40 * time.Second} {
		runClusterWithTerm(t, time.Hour, func(f *testCluster) {
			f.leeds.as(1).write("plan.dwg", "first")
			f.waitUntilConverged()
			f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
				if request.GetOpenSession().GetListLeases() {
					return transferTime
				}
				return 0
			}
			f.leeds.restart()
			f.world.Sleep(5 * transferTime)
			require.True(t, f.leeds.fs.GetSummary().IsConnected, "a list takes %s", transferTime)
		})
	}
}
