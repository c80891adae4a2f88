package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// moveWorkingDirectory returns the node that Leeds has of a directory which Perth has since moved to a new parent.
func (f *testCluster) moveWorkingDirectory() filesystem.NodeID {
	bob := f.perth.as(2)
	for _, directory := range []string{"tenders", "tenders/bridge", "projects", "projects/2027", "inbox"} {
		bob.mkdir(directory)
	}
	f.waitUntilConverged()
	workingDirectory := f.leeds.as(1).stat("tenders/bridge").Node
	bob.rename("tenders/bridge", "projects/2027/bridge")
	f.waitUntilConverged()
	return workingDirectory
}

func TestFileInAMovedWorkingDirectoryLocksItsPresentAncestors(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, workingDirectory := f.leeds.as(1), f.perth.as(2), f.moveWorkingDirectory()
		_, _, err := alice.fs.Create(alice.caller, workingDirectory, "plan.dwg", 0o644, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		_, _, err = alice.fs.Create(alice.caller, workingDirectory, "plan.dwg", 0o644, forWriting)
		require.NoError(t, err)
		f.requireRefusal(bob.tryRename("projects", "archive"), "leeds")
		formerParent := alice.stat("tenders").Node
		bob.rename("tenders", "archive")
		require.Equal(t, formerParent, alice.stat("projects/2027/bridge").FormerParent)
	})
}

func TestLookupOfAMovedDirectoryWaitsForARenameBetweenDirectories(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.moveWorkingDirectory()
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetMoveDirectory() != nil {
				return 2 * time.Second
			}
			return 0
		}
		isRenamed := false
		f.leeds.Process.Go(func() { isRenamed = f.leeds.as(3).tryRename("inbox", "tenders/inbox") == nil })
		f.world.Sleep(roundTrip)
		f.leeds.as(1).stat("projects/2027")
		require.False(t, isRenamed)
		f.leeds.as(1).stat("projects/2027/bridge")
		require.True(t, isRenamed)
	})
}
