package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
)

func TestHeadIsKeptWhenAUserSavesFromARejectedVersionReadInAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, otherUser, second := f.leeds.as(1), f.leeds.as(3), f.perth.as(2)
		f.leeds.as(4).write("plan.dwg", "head")
		f.waitUntilConverged()
		first.read("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		otherUser.write("plan.dwg", "rejected")
		first.read("plan.dwg")
		f.world.Sleep(regrantWait)
		handle, _ := second.edit("plan.dwg")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		second.close(handle)
		first.write("plan.dwg", "next")
		f.requireTree(map[string]string{"plan.dwg": "next", "plan (conflict, leeds, user4": "head", "plan (conflict, leeds, user3": "rejected"})
	})
}

func TestFirstReadOfASupersededVersionIsRemembered(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		second.write("plan.dwg", "base")
		f.waitUntilConverged()
		node := first.stat("plan.dwg").Node
		_, err := f.leeds.as(9).tryOpen("plan.dwg", filesystem.OpenFlags{})
		require.NoError(t, err)
		second.write("plan.dwg", "theirs")
		f.waitUntilConverged()
		f.leeds.as(9).stat("plan.dwg")
		_, err = f.leeds.fs.Open(first.caller, node, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrStale)
		opened, err := f.leeds.fs.Open(first.caller, node, filesystem.OpenFlags{}) // the second attempt, through a descriptor
		require.NoError(t, err)
		require.Equal(t, "base", first.readHandle(opened.Handle))
		first.write("plan.dwg", "ours")
		f.requireTree(map[string]string{"plan.dwg": "ours", "plan (conflict, perth, user2": "theirs"})
	})
}

func TestReadBesideAnUnrelatedTemporaryFileCounts(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(user){
		"in place": func(u user) {
			handle, _ := u.edit("plan.dwg")
			u.writeHandle(handle, "merged")
			u.close(handle)
		},
		"by rename": func(u user) {
			handle, _ := u.edit("plan.dwg")
			u.write("new.tmp", "merged")
			u.close(handle)
			u.unlink("plan.dwg")
			u.rename("new.tmp", "plan.dwg")
		},
		"without a handle": func(u user) {
			u.read("plan.dwg")
			u.write("new.tmp", "merged")
			u.rename("new.tmp", "plan.dwg")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first := f.leeds.as(1)
				first.write("plan.dwg", "base")
				f.waitUntilConverged()
				f.perth.as(2).write("plan.dwg", "theirs")
				f.waitUntilConverged()
				first.write("leftover.tmp", "other")
				edit(first)
				f.requireTree(map[string]string{"plan.dwg": "merged", "leftover.tmp": "other"})
			})
		})
	}
}

func TestReadInASaveThatHasStalledDoesNotCount(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.leeds.as(1)
		first.write("plan.dwg", "base")
		f.perth.as(2).revise("plan.dwg", "theirs")
		f.waitUntilConverged()
		otherHandle, _ := first.edit("other.dwg")
		first.write("new.tmp", "ours")
		f.world.Sleep(10 * time.Second)
		handle, _ := first.edit("plan.dwg")
		first.close(handle)
		first.rename("new.tmp", "plan.dwg")
		first.close(otherHandle)
		f.requireTree(map[string]string{"plan.dwg": "ours", "plan (conflict, perth, user2": "theirs", "other.dwg": ""})
	})
}

func TestSalvagedFlushThatItsSessionSupersededMakesNoConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.writeHandle(handle, "one.")
		require.NoError(t, f.leeds.fs.Flush(handle))
		var records []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixSave, func(record replica.Record) { records = append(records, record) })
		first.writeHandle(handle, "two.")
		first.close(handle)
		f.waitUntilConverged()
		require.NoError(t, replay.Salvage(vfs.Config{Hub: f.NewOffice("leeds"), Content: f.Blobs}, records))
		f.requireTree(map[string]string{"plan.dwg": "two."})
	})
}

func TestSupersededVersionKeepsItsLabel(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"committed", "rejected after its close", "rejected while open"} {
		t.Run(outcome, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second, handle := f.startEdit()
				f.leeds.IsCut = outcome != "committed"
				f.world.Sleep(10 * time.Second)
				first.writeHandle(handle, "ours")
				require.NoError(t, f.leeds.fs.Fsync(handle))
				node := first.stat("plan.dwg").Node
				if outcome != "rejected while open" {
					first.close(handle)
				}
				f.world.Sleep(regrantWait)
				second.write("plan.dwg", "theirs")
				f.leeds.IsCut = false
				f.waitUntilConverged()
				f.leeds.fs.Release(handle)
				f.waitUntilConverged()
				label, err := f.leeds.fs.GetLabel(node)
				require.NoError(t, err)
				require.True(t, label.MayBeStale)
				require.Equal(t, outcome != "committed", label.IsUncommitted || label.IsBranch)
			})
		})
	}
}

func TestSeenVersionFollowsAMovedWorkingDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		second.mkdir("current")
		second.write("current/plan.dwg", "base")
		f.waitUntilConverged()
		first.read("current/plan.dwg")
		second.write("current/plan.dwg", "theirs")
		second.rename("current", "archive")
		f.waitUntilConverged()
		first.write("archive/plan.dwg", "ours")
		f.requireTree(map[string]string{"archive/plan.dwg": "ours", "archive/plan (conflict, perth, user2": "theirs"})
	})
}
