package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func (f *testCluster) requireOpenFileCount(expected int) {
	f.Helper()
	f.world.Sleep(10 * time.Second)
	request := &api.ListLocksRequest{Limit: 1, Filter: &api.ListFilter{}}
	list := f.CallHub(f.perth.Name, &api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: request}}).GetListLocks()
	require.EqualValues(f, expected, list.GetMatchCount())
}

func TestHeartbeatsCarryEachChangeOfTheOpenFilesOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const fileCount = 4200 // more than one heartbeat carries
		alice, changeCount := f.leeds.as(1), 0
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			for _, heartbeat := range request.GetHeartbeat().GetShards() {
				changeCount += len(heartbeat.GetOpenFiles()) + len(heartbeat.GetClosedFiles())
			}
			return 0
		}
		alice.mkdir("parts")
		f.waitUntilConverged()
		handles := make([]filesystem.HandleID, fileCount)
		for index := range handles {
			handles[index], _ = alice.edit(fmt.Sprintf("parts/%d.ipt", index))
		}
		f.requireOpenFileCount(fileCount)
		alice.close(handles[0])
		f.requireOpenFileCount(fileCount - 1)
		require.Equal(f, fileCount+1, changeCount)

		f.leeds.IsCut = true
		alice.close(handles[1])
		f.world.Sleep(3 * time.Second)
		alice.close(handles[2])
		f.leeds.IsCut = false
		f.requireOpenFileCount(fileCount - 3)
		f.leeds.restart()
		f.requireOpenFileCount(fileCount - 3)
	})
}
