package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseOnADeletedNameIsReturnedAfterAnOutage(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, time.Hour, func(f *testCluster) {
		author := f.leeds.as(1)
		author.write("notes.txt", "text")
		f.waitUntilConverged()
		author.unlink("notes.txt")
		f.world.Sleep(10 * time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(5 * time.Minute)
		f.leeds.IsCut = false
		f.world.Sleep(time.Minute)
		f.leeds.IsCut = true
		f.world.Sleep(time.Minute)
		_, err := f.perth.as(2).tryOpen("notes.txt", forWriting)
		require.NoError(t, err)
	})
}
