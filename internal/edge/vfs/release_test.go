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

func TestFailoverBetweenTheCloseAndTheReleaseOfAnSMBHandleKeepsNoLock(t *testing.T) {
	t.Parallel()
	for _, isAnotherHandleOpen := range []bool{false, true} {
		runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
			if alice.caller.IsRemote = true; isAnotherHandleOpen {
				alice.edit("plan.dwg")
			}
			handle, _ := alice.edit("plan.dwg")
			alice.writeHandle(handle, "saved")
			require.NoError(t, alice.fs.Flush(handle))
			require.NoError(t, alice.fs.FinishClose(handle, nil))
			f.leeds.restart()
			f.world.Sleep(5 * time.Second)
			_, err := bob.tryOpen("plan.dwg", forWriting)
			require.Equal(t, isAnotherHandleOpen, err != nil, err)
			f.requireTree(map[string]string{"plan.dwg": "saved"})
		})
	}
}
