package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestRefusedDirectoryRenameKeepsItsDestination(t *testing.T) {
	t.Parallel()
	for _, isOpenedLate := range []bool{false, true} {
		t.Run(fmt.Sprint("isOpenedLate=", isOpenedLate), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				alice.mkdir("drafts")
				alice.mkdir("issued")
				alice.write("drafts/plan.dwg", "base")
				f.waitUntilConverged()
				f.world.Sleep(5 * time.Second)
				before := alice.stat("issued").Inode
				if isOpenedLate {
					f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
						if request.GetRemoveDirectory() != nil {
							bob.edit("drafts/plan.dwg")
						}
						return 0
					}
				} else {
					bob.edit("drafts/plan.dwg")
				}
				f.requireRefusal(alice.tryRename("drafts", "issued"), "perth")
				f.waitUntilConverged()
				after := bob.stat("issued").Inode
				require.Equal(t, []any{before.GetMode(), before.GetUid(), before.GetBirthTime()}, []any{after.GetMode(), after.GetUid(), after.GetBirthTime()})
				require.True(t, isOpenedLate || before.GetFileId() == after.GetFileId(), "the destination must not have been removed")
			})
		})
	}
}

func TestRemovalAndCreationInADirectoryNeverBothSucceed(t *testing.T) {
	t.Parallel()
	for _, idleTime := range []time.Duration{2 * time.Second, 10 * time.Second} { // the first leaves the directory lease
		for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 20 * time.Millisecond {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				alice.mkdir("site")
				f.world.Sleep(idleTime)
				directory := bob.stat("site").Node
				_, err := bob.fs.ReadDirectory(bob.caller, directory)
				require.NoError(t, err)
				f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
					if request.GetRemoveDirectory() != nil {
						return 200 * time.Millisecond
					}
					return 0
				}
				f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
					if request.GetAcquire() == nil && request.GetLookup() == nil && request.GetHeartbeat() == nil { // the feed lags
						return 300 * time.Millisecond
					}
					return 0
				}
				var removalErr error
				f.leeds.Process.Go(func() { removalErr = alice.fs.RemoveDirectory(alice.caller, filesystem.RootNode, "site") })
				f.world.Sleep(delay)
				_, created, creationErr := bob.fs.Create(bob.caller, directory, "plan.dwg", 0o644, forWriting)
				if creationErr == nil {
					bob.writeHandle(created.Handle, "new")
					bob.close(created.Handle)
				}
				f.waitUntilConverged()
				require.True(t, removalErr != nil || creationErr != nil, "idleTime=%s delay=%s", idleTime, delay)
			})
		}
	}
}

func TestCreationInARemovedWorkingDirectoryFails(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.mkdir("site")
		f.waitUntilConverged()
		directory := bob.stat("site").Node
		require.NoError(t, alice.fs.RemoveDirectory(alice.caller, filesystem.RootNode, "site"))
		f.waitUntilConverged()
		_, err := bob.lookup("site")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		for _, expected := range []error{filesystem.ErrStale, filesystem.ErrNotFound} {
			_, _, err = bob.fs.Create(bob.caller, directory, "plan.dwg", 0o644, forWriting)
			require.ErrorIs(t, err, expected)
		}
	})
}
