package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTakeoverOutOfSyncReturnsOnlyTheViewedLeases(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).write("viewed.dat", "theirs")
		f.leeds.as(1).write("edited.dat", "ours")
		f.waitUntilConverged()
		f.leeds.as(1).openWithFlags("viewed.dat", forWriting)
		f.leeds.takeOverOutOfSync(nil)
		f.world.Sleep(time.Minute)
		require.Equal(t, []string{"edited.dat"}, f.listLeasedPaths(f.leeds))
	})
}
