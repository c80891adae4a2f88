package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
