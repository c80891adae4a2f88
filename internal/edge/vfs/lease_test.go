package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/testing/edgetest"
)

func TestLeaseMovesWithTheLatestSaveInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		first.write("plan.dwg", "one")
		f.waitUntilConverged()
		require.Equal(t, "one", second.read("plan.dwg"))
		first.write("plan.dwg", "two")
		handle, text := second.edit("plan.dwg") // recalls the uncommitted save
		require.Equal(t, "two", text)

		_, err := first.tryOpen("PLAN.dwg", forWriting)
		require.Equal(t, "user2", f.requireRefusal(err, "perth").GetUser().GetName())
		require.Equal(t, "two", first.read("plan.dwg"))

		second.close(handle)
		f.waitUntilConverged()
		require.Less(t, f.measure(func() { first.edit("plan.dwg") }), 2*roundTrip+50*time.Millisecond)
	})
}

func TestRepeatEditMakesNoRoundTrip(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 4 * time.Second, 30 * time.Second} {
		runCluster(t, func(f *testCluster) {
			engineer := f.leeds.as(1)
			engineer.mkdir("site")
			engineer.write("site/plan.dwg", "one")
			f.world.Sleep(10 * time.Second)
			f.leeds.IsCut = outage > 0
			f.world.Sleep(outage)
			require.Zero(t, f.measure(func() {
				handle, _ := engineer.edit("site/plan.dwg")
				engineer.write("site/plan.dwl", "owner")
				engineer.saveLikeAutoCAD("site/plan", "two")
				engineer.saveLikeAutoCAD("site/plan", "three")
				engineer.unlink("site/plan.dwl")
				engineer.close(handle)
			}), "outage %s", outage)
			f.leeds.IsCut = false
			f.requireTree(map[string]string{"site/plan.dwg": "three", "site/plan.bak": "two"})
		})
	}
}

func TestRecallThatOvertakesItsGrantLeavesOneHolder(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() == nil {
				return 0
			}
			f.leeds.DelayResponse = nil
			return 4 * time.Second
		}
		var lateErr error
		f.world.Root().Go(func() { _, lateErr = f.leeds.as(1).tryOpen("plan.dwg", forWriting) })
		f.world.Sleep(time.Second)
		f.perth.as(2).edit("plan.dwg")
		f.world.Sleep(10 * time.Second)
		f.requireRefusal(lateErr, "perth")
	})
}

func TestRecallInALostResponseIsRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "one")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		recallCount := 0
		f.leeds.IsResponseLost = func(response *api.HubResponse) bool {
			if len(response.GetWaitRecalls().GetRecalls()) > 0 {
				recallCount++
			}
			return recallCount == 1 && len(response.GetWaitRecalls().GetRecalls()) > 0
		}
		startTime := f.world.Now()
		_, err := f.perth.as(2).tryOpen("plan.dwg", forWriting)
		require.NoError(t, err)
		require.Equal(t, 2, recallCount)
		require.Less(t, f.world.Now()-startTime, 3*edgetest.RoundTrip)
	})
}

func TestReleasedLeaseStaysUnusableAfterARestartWhileCutOff(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "one")
		f.leeds.as(1).write("kept.dwg", "one")
		f.waitUntilConverged()
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			f.leeds.IsCut = f.leeds.IsCut || request.GetRelease() != nil
			return 0
		}
		f.perth.as(2).edit("plan.dwg")
		f.leeds.restart()
		_, err := f.leeds.as(1).tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		f.leeds.as(1).edit("kept.dwg")

		f.leeds.Machine.Reboot()
		f.leeds.restart()
		_, err = f.leeds.as(2).tryOpen("kept.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff, "a rebooted clock vouches for no term")
	})
}

func TestRepeatedLocalChangesDoNotStarveARecall(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "one")
		f.waitUntilConverged()
		var err error
		f.world.Root().Go(func() {
			for err == nil {
				var handle filesystem.HandleID
				if handle, err = f.leeds.as(1).tryOpen("plan.dwg", forWriting); err == nil {
					f.leeds.as(1).writeHandle(handle, "two")
					f.leeds.as(1).close(handle)
					f.world.Sleep(20 * time.Millisecond)
				}
			}
		})
		require.Less(t, f.measure(func() { f.perth.as(2).edit("plan.dwg") }), 2*time.Second)
		f.world.Sleep(time.Second)
		f.requireRefusal(err, "perth")
	})
}

func TestOpposingRenamesDoNotDeadlock(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("a", "first")
		f.perth.as(2).write("b", "second")
		f.waitUntilConverged()
		errs := []error{filesystem.ErrPending, nil}
		f.world.Root().Go(func() { errs[0] = f.leeds.as(1).tryRename("a", "b") })
		errs[1] = f.perth.as(2).tryRename("b", "a")
		f.waitUntilConverged()
		require.Equal(t, []error{nil, nil}, errs)
		require.Len(t, f.leeds.as(9).readTree(""), 1)
		f.requireTree(f.leeds.as(9).readTree(""))
	})
}

func TestOpensOfSeveralUsersAreNoBurst(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const userCount = 6
		for index := range userCount + 1 {
			f.leeds.as(1).write(fmt.Sprint(index), "one")
		}
		f.world.Sleep(10 * time.Second)
		for index := range uint32(userCount) {
			handle, _ := f.perth.as(2 + index).edit(fmt.Sprint(index))
			f.perth.as(2 + index).close(handle)
		}
		require.Less(t, f.measure(func() { f.leeds.as(1).edit(fmt.Sprint(userCount)) }), roundTrip, "leeds keeps its other leases")
	})
}

func TestFilesOfANewDirectoryTakeNoRoundTrips(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const fileCount = 200
		expected := map[string]string{}
		require.Less(t, f.measure(func() {
			f.leeds.as(1).mkdir("parts")
			for index := range fileCount {
				path := fmt.Sprint("parts/", index)
				expected[path] = path
				f.leeds.as(1).write(path, path)
			}
		}), 2*roundTrip)
		f.requireTree(expected)
		for index := range fileCount {
			f.perth.as(2).unlink(fmt.Sprint("parts/", index))
		}
		require.NoError(t, f.perth.fs.RemoveDirectory(filesystem.Caller{UID: 2}, filesystem.RootNode, "parts"))
		f.requireTree(map[string]string{})
	})
}

func TestCarvedOutNameNeverFallsUnderTheDirectoryLeaseAgain(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).mkdir("site")
		f.world.Sleep(time.Second)
		f.leeds.as(1).write("site/own", "own")
		f.perth.as(2).write("site/carved", "theirs")
		require.NoError(t, f.perth.fs.WaitCommitted(time.Minute))
		require.NoError(t, f.perth.fs.ReturnLeases(time.Minute))
		f.leeds.as(1).write("site/more", "more")
		f.perth.as(2).edit("site/carved")
		_, err := f.leeds.as(1).tryOpen("site/carved", forWriting)
		f.requireRefusal(err, "perth")
	})
}

func TestNewNameIsFoundDespiteALaggingFeed(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetWatch() != nil || request.GetFollow() != nil {
				return time.Minute
			}
			return 0
		}
		f.leeds.as(1).write("new.dwg", "one")
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		require.Equal(t, "one", f.perth.as(2).read("new.dwg"))
	})
}

func TestDirectoryMoveIsRefusedAboveAnEditSession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		first.mkdir("current")
		first.write("current/plan.dwg", "old")
		f.waitUntilConverged()
		handle, _ := second.edit("current/plan.dwg")
		f.requireRefusal(first.tryRename("current", "archive"), "perth")
		second.close(handle)

		first.rename("current", "archive")
		first.mkdir("current")
		first.write("current/plan.dwg", "new")
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		handle, text := second.edit("current/plan.dwg")
		require.Equal(t, "new", text)
		second.close(handle)
		second.rename("archive/plan.dwg", "current/old.dwg")
		f.requireTree(map[string]string{"current/plan.dwg": "new", "current/old.dwg": "old"})
	})
}

func TestDirectoryLeaseNeverCoversAConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		second.mkdir("site")
		require.NoError(t, f.perth.fs.WaitCommitted(time.Minute))
		first.write("site/plan.dwg", "old")
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		handle, _ := first.edit("site/plan.dwg")
		second.write("site/burst", "text") // keeps the directory lease
		first.writeHandle(handle, "torn")
		f.leeds.fs.Abandon(handle)
		first.close(handle)
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		entries, err := f.leeds.fs.ReadDirectory(first.caller, first.stat("site").Node)
		require.NoError(t, err)
		copyName := "site/" + entries[len(entries)-2].Name
		require.Contains(t, copyName, "conflict")

		handle, _ = first.edit(copyName)
		first.writeHandle(handle, "mended")
		require.NoError(t, f.leeds.fs.Fsync(handle))
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		require.NoError(t, f.perth.fs.WaitCurrent(time.Minute))
		_, err = second.tryOpen(copyName, forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestDelayedRenewalExtendsTheTermOnlyFromWhenItWasSent(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const delay = 2 * time.Second
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetHeartbeat() != nil {
				return delay
			}
			return 0
		}
		f.world.Sleep(10 * time.Second)
		for range 50 {
			f.world.Sleep(roundTrip)
			require.InDelta(t, leaseTerm-delay-time.Second, f.leeds.fs.GetStatus().LeaseRemaining, float64(time.Second))
		}
	})
}

func TestSaveUnderAFrozenClockIsFencedAndKept(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		f.leeds.Machine.SetClockRate(0)
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		require.Positive(t, f.leeds.fs.GetStatus().LeaseRemaining)
		first.writeHandle(handle, "ours")
		first.close(handle)
		f.leeds.Machine.SetClockRate(1)
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "ours"})
	})
}

func TestRevivedLeaseDoesNotOpenAFileByItsFormerPath(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		first.mkdir("current")
		first.write("current/plan.dwg", "old")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		second.rename("current", "archive")
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetWatch() != nil || request.GetFollow() != nil {
				return time.Minute
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(3 * time.Second)
		_, err := f.leeds.fs.Open(first.caller, first.stat("current/plan.dwg").Node, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
	})
}

func TestRecallWaitsForTheReleaseOfAClosedFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		_, second, handle := f.startEdit()
		require.NoError(t, f.leeds.fs.Flush(handle))
		f.world.Root().Go(func() {
			f.world.Sleep(500 * time.Millisecond)
			f.leeds.fs.Release(handle)
		})
		second.edit("plan.dwg")
	})
}

func TestOwnerFileWaitsForASlowGrant(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 3 * time.Second
			}
			return 0
		}
		f.leeds.as(1).write("plan.dwl", "owner")
		f.requireTree(map[string]string{"plan.dwl": "owner"})
	})
}
