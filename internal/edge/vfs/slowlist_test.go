package vfs_test

import (
	"fmt"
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

func TestNewPrimaryGetsOnlyTheLeasesThatDiffer(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, time.Hour, func(f *testCluster) {
		const fileCount = 12
		for index := range fileCount {
			f.leeds.as(1).mkdir(fmt.Sprint(index))
			f.leeds.as(1).write(fmt.Sprint(index, "/notes.txt"), "first")
		}
		f.waitUntilConverged()
		f.perth.as(2).write("0/other.txt", "first")
		f.world.Sleep(time.Minute) // the directory leases are returned
		leaseCount := f.leeds.fs.GetSummary().LeaseCount
		require.GreaterOrEqual(t, leaseCount, fileCount)
		f.leeds.restart()
		f.world.Sleep(time.Second)
		require.Zero(t, f.leeds.ListedLeaseCount)
		require.Equal(t, leaseCount, f.leeds.fs.GetSummary().LeaseCount)

		// The grant of another name is lost with the process.
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return time.Hour
			}
			return 0
		}
		f.leeds.as(1).startWriteOpen("0/other.txt")
		f.world.Sleep(time.Second)
		f.leeds.DelayResponse = nil
		f.leeds.restart()
		f.world.Sleep(time.Second)
		require.Positive(t, f.leeds.ListedLeaseCount)
		require.Greater(t, f.leeds.fs.GetSummary().LeaseCount, leaseCount)
	})
}
