package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestDirectoryChangeIsRefusedBehindAStalledSave(t *testing.T) {
	t.Parallel()
	for _, isRemote := range []bool{false, true} {
		runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
			alice.mkdir("site")
			alice.write("site/plan.dwg", "old")
			alice.changeMode("site", 0o700)
			f.waitUntilConverged()
			handle, _ := alice.edit("site/plan.dwg")
			alice.write("site/sav1.tmp", "new")
			alice.rename("site/plan.dwg", "site/plan.bak")
			alice.changeMode("site", 0o777) // commits after the save
			mover := alice
			if isRemote {
				mover = bob
			}
			require.Less(t, f.measure(func() { f.requireRefusal(mover.tryRename("site", "archive"), "leeds") }), 15*time.Second)
			alice.rename("site/sav1.tmp", "site/plan.dwg")
			alice.close(handle)
			f.waitUntilConverged()
			mover.rename("site", "archive")
			f.waitUntilConverged()
			require.Equal(t, "new", bob.read("archive/plan.dwg"))
		})
	}
}

func TestEditIsRefusedWhileAStalledSaveHoldsBackTheEndOfItsBranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"x.db", "Site.gdb/a"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("x.db", "Site.gdb/a")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Site.gdb/a", "x.db")
		alice.write("sav1.tmp", "new")
		alice.saveAndClose("aaa", handles[1])
		alice.close(handles[0])
		alice.rename("x.db", "Site.gdb/x.bak")
		f.leeds.IsCut = false
		f.world.Sleep(5 * time.Second)
		require.Less(t, f.measure(func() {
			_, err := f.leeds.as(3).tryOpen("Site.gdb/a", filesystem.OpenFlags{Write: true})
			f.requireRefusal(err, "leeds")
		}), 15*time.Second)
		f.world.Sleep(time.Minute)
		_, text := f.leeds.as(3).edit("Site.gdb/a")
		require.Equal(t, "bbb", text)
	})
}

func TestDirectoryMoveEndsIfTheHubAnswersNoAttempt(t *testing.T) {
	t.Parallel()
	for isInterrupted, timeout := range map[bool]time.Duration{false: time.Minute, true: 25 * time.Second} {
		runWithFiles(t, []string{"Site.gdb/a"}, func(f *testCluster, alice, bob user) {
			recoveryTime, isSent := f.world.Now()+2*time.Minute, false
			f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
				if request.GetMoveDirectory() == nil || f.world.Now() > recoveryTime {
					return 0
				}
				isSent = true
				return 20 * time.Second
			}
			mover := alice
			mover.caller.IsInterrupted = func() bool { return isInterrupted && isSent }
			require.Less(t, f.measure(func() { require.ErrorIs(t, mover.tryRename("Site.gdb", "moved"), filesystem.ErrOutcomeUnknown) }), timeout)
			f.waitUntilConverged()
			alice.revise("moved/a", "new") // the hub has applied the move
			f.waitUntilConverged()
			require.Equal(t, map[string]string{"moved/a": "new"}, bob.readTree(""))
		})
	}
}
