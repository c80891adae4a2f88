package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/filesystem"
)

func TestFrozenClockAloneLabelsNoFileAsCurrent(t *testing.T) {
	runFirm(t, func(f *firm) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("plan", "old")
		f.settle()
		alice.edit("plan")

		f.leeds.isCut, f.leeds.hasStandbyRebooted = true, true
		f.leeds.machine.SetClockRate(0)
		f.world.Sleep(regrantWait)
		f.leeds.machine.SetClockRate(1)
		bob.write("plan", "new")

		alice.edit("plan") // the reopen of a save
		label, err := alice.fs.GetLabel(alice.stat("plan").Node)
		require.NoError(t, err)
		require.True(t, label.MayBeStale)
	})
}

func TestUncommittedMkdirDoesNotHideDirectoryMove(t *testing.T) {
	runFirm(t, func(f *firm) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		f.requireTree(map[string]string{})
		f.leeds.isCut = true
		alice.mkdir("current")
		bob.mkdir("current")
		bob.write("current/plan", "issued")
		f.settle()
		bob.rename("current", "issued")
		f.settle()

		f.leeds.delayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return 4 * time.Second
			}
			return 0
		}
		f.leeds.isCut = false
		f.world.Sleep(3 * time.Second)
		_, err := alice.fs.Open(alice.caller, alice.stat("current/plan").Node, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		_, err = alice.lookup("current")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		f.requireTree(map[string]string{"issued/plan": "issued"})
	})
}

func TestUnsavedFileHidesNoCommitAfterFailover(t *testing.T) {
	runFirm(t, func(f *firm) {
		f.requireTree(map[string]string{})
		f.leeds.isCut = true
		f.leeds.as(1).edit("plan")
		f.leeds.restart()
		f.perth.as(2).write("plan", "committed")
		f.settle()
		f.leeds.isCut = false
		f.requireTree(map[string]string{"plan": "committed"})
	})
}
