package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

const wideFileCount = 600

// startEmptyOffice returns a new office of a testCluster that has one large directory.
func startEmptyOffice(f *testCluster) *office {
	author := f.leeds.as(1)
	author.mkdir("wide")
	for index := range wideFileCount {
		author.write(fmt.Sprint("wide/", index), "x")
	}
	f.waitUntilConverged()
	return f.newOffice("quito")
}

func TestBusyOfficeFillsCatalogInSmallPages(t *testing.T) {
	t.Parallel()
	for _, isLookedUp := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			quito, maxEntryLimit := startEmptyOffice(f), uint32(0)
			quito.DelayResponse = func(request *api.HubRequest) time.Duration {
				maxEntryLimit = max(maxEntryLimit, request.GetList().GetEntryLimit())
				return 0
			}
			if isLookedUp {
				require.Equal(t, "x", quito.as(2).read("wide/99"))
			}
			f.world.Sleep(10 * time.Second)
			require.LessOrEqual(t, maxEntryLimit, uint32(256))
			quito.IsCut = true
			entries, err := quito.fs.ReadDirectory(quito.as(2).caller, quito.as(2).stat("wide").Node)
			require.NoError(t, err)
			require.Len(t, entries, wideFileCount)
		})
	}
}

func TestReadingLargeDirectoryAdmitsOtherCalls(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		startEmptyOffice(f)
		f.perth.restartWithSlowDisk()
		reader, isLookedUp := f.perth.as(2), false
		directory := reader.stat("wide").Node
		reader.stat("wide/0")
		f.perth.Process.Go(func() {
			reader.stat("wide/0")
			isLookedUp = true
		})
		entries, err := f.perth.fs.ReadDirectory(reader.caller, directory)
		require.NoError(t, err)
		require.Len(t, entries, wideFileCount)
		require.True(t, isLookedUp)
	})
}
