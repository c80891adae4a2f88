package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

func TestAnyNumberOfNewNamesWaitsForAnUnreachableHolder(t *testing.T) {
	t.Parallel()
	const fileCount = 1500
	runClusterWithTerm(t, time.Hour, func(f *testCluster) {
		f.leeds.as(1).mkdir("survey")
		f.leeds.as(1).write("survey/north.jpg", "north")
		f.world.Sleep(time.Second)
		require.Len(t, f.perth.as(2).readTree("survey/"), 1)
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(10 * time.Second)
		for index := range fileCount {
			f.perth.as(2).write(fmt.Sprintf("survey/south%d.jpg", index), "south")
		}
		f.perth.IsCut = false
		f.world.Sleep(20 * time.Second)
		require.Len(t, f.leeds.as(1).readTree("survey/"), 1)
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Zero(t, len(f.ListConflicts()))
		require.Len(t, f.leeds.as(1).readTree("survey/"), fileCount+1)
	})
}

func TestGrantsOfABacklogDoNotRepeatEachOther(t *testing.T) {
	t.Parallel()
	const directoryCount = 600
	runClusterWithTerm(t, time.Hour, func(f *testCluster) {
		f.leeds.as(1).mkdir("project")
		f.world.Sleep(10 * time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		for index := range directoryCount {
			f.leeds.as(1).mkdir(fmt.Sprint("project/sheet", index))
		}
		grantBytes := 0
		f.leeds.IsCut, f.leeds.IsResponseLost = false, func(response *api.HubResponse) bool {
			grantBytes += proto.Size(response.GetAcquire())
			return false
		}
		f.waitUntilConverged()
		require.Less(t, grantBytes/directoryCount, 1000)
	})
}
