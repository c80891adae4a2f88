package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/lease"
	"leasefs/internal/edge/hubsession"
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

// delayShards makes the hub report each shard as late in the office's heartbeats, and hold its other requests, until endTime.
func (o *office) delayShards(endTime time.Duration) {
	world := o.testCluster.world
	o.DelayRequest = func(request *api.HubRequest) time.Duration {
		if request.GetHeartbeat() != nil {
			return min(max(endTime-world.Now(), 0), time.Second)
		}
		return max(endTime-world.Now(), 0)
	}
	o.IsResponseLost = func(response *api.HubResponse) bool {
		if heartbeat := response.GetHeartbeat(); heartbeat != nil && world.Now() < endTime {
			for _, renewal := range heartbeat.GetShards() {
				heartbeat.LateShards = append(heartbeat.LateShards, renewal.GetShard())
			}
			heartbeat.Shards = nil
		}
		return false
	}
}

func TestOpenWaitsForALateShardUntilItsDeadline(t *testing.T) {
	t.Parallel()
	const deadline = hubsession.DisconnectTimeout + lease.MaxExtraTimeout
	for delay, expected := range map[time.Duration]error{deadline - 5*time.Second: nil, deadline + 10*time.Second: filesystem.ErrCutOff} {
		runCluster(t, func(f *testCluster) {
			f.perth.as(1).write("plan.dwg", "base")
			f.perth.as(1).write("other.dwg", "base")
			f.waitUntilConverged()
			other := f.leeds.as(2).stat("other.dwg").Node
			f.leeds.delayShards(f.world.Now() + delay)
			err := f.leeds.as(1).startWriteOpen("plan.dwg")
			f.world.Sleep(hubsession.DisconnectTimeout)
			label, labelErr := f.leeds.fs.GetLabel(other)
			require.NoError(t, labelErr)
			require.True(t, label.MayBeStale, "only a renewal extends freshness")
			f.world.Sleep(deadline - hubsession.DisconnectTimeout + time.Second)
			require.ErrorIs(t, *err, expected)
		})
	}
}

func TestOpenCompletesWhileEveryResponseTakesLongerThanItsTimeout(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		for delay := time.Second; delay <= 7*time.Second; delay += time.Second {
			f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return delay }
			f.world.Sleep(2 * time.Second)
		}
		err := f.leeds.as(1).startWriteOpen("plan.dwg")
		f.world.Sleep(40 * time.Second)
		require.NoError(t, *err)
	})
}

// starvedTerm is a primary term whose run clock slows down at startTime, like that of a process with late timer ticks.
type starvedTerm struct {
	*office
	startTime time.Duration
}

func (s *starvedTerm) ReadRunTime() time.Duration {
	return s.Machine.Now() - max(s.testCluster.world.Now()-s.startTime, 0)*9/10
}

func TestStarvedHolderIsNotUnreachableAtItsFirstLateHeartbeat(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		term := &starvedTerm{office: f.leeds, startTime: time.Hour}
		f.leeds.restartWith(term)
		f.leeds.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		term.startTime = f.world.Now()
		f.world.Sleep(2 * time.Second)
		f.leeds.Process.Pause()
		err := f.perth.as(1).startWriteOpen("plan.dwg")
		f.world.Sleep(4500 * time.Millisecond)
		f.leeds.Process.Resume()
		f.world.Sleep(2 * time.Second)
		require.NoError(t, *err)
	})
}

func TestOfficeIsNotCutOffWhenResponsesBecomeSlowAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.DelayResponse = func(*api.HubRequest) time.Duration { return 3500 * time.Millisecond }
		f.world.Sleep(3 * time.Second)
		err := f.leeds.as(1).startWriteOpen("plan.dwg")
		f.world.Sleep(20 * time.Second)
		require.NoError(t, *err)
	})
}
