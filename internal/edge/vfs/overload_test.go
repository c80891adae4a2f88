package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// overload makes the office's requests arrive in bursts, whose period grows to 8 s.
func (o *office) overload() {
	world := o.testCluster.world
	startTime := world.Now()
	o.DelayRequest = func(*api.HubRequest) time.Duration {
		burstTime := startTime
		for period := time.Second; burstTime < world.Now(); period = min(period*3/2, 8*time.Second) {
			burstTime += period
		}
		return burstTime - world.Now()
	}
}

func TestOverloadedOfficeIsNeitherCutOffNorUnreachable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		ours, theirs := formatPaths("ours/plan%d.dwg", 30), formatPaths("theirs/plan%d.dwg", 30)
		f.leeds.as(1).createFiles(ours...)
		f.perth.as(1).createFiles(theirs...)
		f.world.Sleep(10 * time.Second)
		f.leeds.overload()
		var results []*error
		for index := range uint32(30) {
			results = append(results, f.leeds.as(index).startWriteOpen(theirs[index]), f.perth.as(index).startWriteOpen(ours[index]))
			f.world.Sleep(time.Second)
		}
		f.leeds.DelayRequest = nil
		f.world.Sleep(30 * time.Second)
		for index, err := range results {
			require.NoError(t, *err, index)
		}

		f.perth.as(1).write("other.dwg", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		err := f.leeds.as(1).startWriteOpen("other.dwg")
		f.world.Sleep(5 * time.Second)
		require.ErrorIs(t, *err, filesystem.ErrCutOff, "the timeout has returned to normal")
	})
}

func TestClosedFileIsNotRefusedWhileItsOfficeIsSlow(t *testing.T) {
	t.Parallel()
	for name, closeSlowly := range map[string]func(user, filesystem.HandleID){
		"slow calls keep the directory locked": func(u user, handle filesystem.HandleID) {
			u.close(handle)
			for uid := range uint32(20) {
				u.as(10 + uid).lockRootDirectory(time.Second)
			}
		},
		"the release waits for the disk": func(u user, handle filesystem.HandleID) {
			require.NoError(t, u.fs.Flush(handle))
			u.writeHandle(handle, "mapped")
			u.DurableDelay = 5 * time.Second
			u.fs.Release(handle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second, handle := f.startEdit()
				err := second.startWriteOpen("plan.dwg")
				closeSlowly(first, handle)
				f.world.Sleep(2 * time.Second)
				require.NoError(t, *err)
			})
		})
	}
}

func TestOfficeIsNotCutOffBeforeAHeartbeatHasFailed(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		// No call returns, not even with a timeout, as when its task waits for the mutex.
		stallEnd := f.world.Now() + 9*time.Second
		f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return max(stallEnd-f.world.Now(), 0) }
		f.world.Sleep(7 * time.Second)
		f.leeds.as(1).editAll("plan.dwg")
	})
}
