package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// leaveExpiredLease keeps leeds from holding every name in directory, so that the hub must remove it.
func (f *testCluster) leaveExpiredLease(directory string) {
	require.NoError(f, f.leeds.fs.ReturnLeases(time.Minute))
	oslo := f.newOffice("oslo")
	oslo.as(3).write(directory+"/notes.txt", "notes")
	oslo.as(3).unlink(directory + "/notes.txt")
	require.NoError(f, oslo.fs.WaitCommitted(30*time.Second))
	oslo.IsCut = true
	f.world.Sleep(regrantWait)
}

func TestDirectoryRemovalTakesEffectOnlyIfItSucceeds(t *testing.T) {
	t.Parallel()
	for cutDelay := roundTrip / 4; cutDelay < 5*roundTrip; cutDelay += roundTrip / 2 {
		runCluster(t, func(f *testCluster) {
			f.leeds.as(1).mkdir("site")
			f.waitUntilConverged()
			require.NoError(t, f.leeds.fs.ReturnLeases(time.Minute))
			f.world.Root().Go(func() {
				f.world.Sleep(cutDelay)
				f.leeds.IsCut = true
			})
			removalErr := f.leeds.as(1).tryRemoveDirectory("site")
			f.world.Sleep(10 * time.Second)
			f.healAndCommit()
			_, lookupErr := f.perth.as(2).lookup("site")
			require.Equal(t, removalErr == nil, lookupErr != nil, "cut after %s: rmdir: %v; lookup: %v", cutDelay, removalErr, lookupErr)
		})
	}
}

func TestLoggedRemovalKeepsItsNamesAfterAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).mkdir("site")
		f.waitUntilConverged()
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetRemoveDirectory() != nil {
				return 8 * time.Second
			}
			return 0
		}
		require.NoError(t, f.leeds.as(1).tryRemoveDirectory("site"))
		f.leeds.restart()
		_, err := f.perth.as(2).tryCreateExclusively("site/plan.dwg")
		require.Error(t, err)
	})
}

func TestLoggedRemovalKeepsItsNamesWithinTheTermOfAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).mkdir("site")
		f.waitUntilConverged()
		require.NoError(t, f.leeds.fs.ReturnLeases(time.Minute))
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			f.leeds.IsCut = f.leeds.IsCut || request.GetRemoveDirectory() != nil
			return 0
		}
		require.NoError(t, f.leeds.as(1).tryRemoveDirectory("site"))
		f.world.Sleep(10 * time.Second)
		var refusal *filesystem.BusyError
		_, err := f.perth.as(2).tryCreateExclusively("site/plan.dwg")
		require.ErrorAs(t, err, &refusal)
		require.ErrorAs(t, f.perth.as(2).tryRename("site", "moved"), &refusal)
		f.leeds.DelayRequest = nil
		f.healAndCommit()
		_, err = f.perth.as(2).lookup("site")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

func TestDirectoryRemovalWhoseResponseIsLostIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.leeds.as(1)
		first.mkdir("site")
		f.waitUntilConverged()
		f.leaveExpiredLease("site")
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			f.leeds.IsCut = f.leeds.IsCut || request.GetRemoveDirectory() != nil
			return 0
		}
		require.ErrorIs(t, f.leeds.fs.RemoveDirectory(first.caller, filesystem.RootNode, "site"), filesystem.ErrOutcomeUnknown)
		_, err := f.perth.as(2).lookup("site")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

func TestDelayedDirectoryRequestHasNoEffectAfterItsCallHasFailed(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(user) error{
		"move":  func(u user) error { return u.tryRename("site", "moved") },
		"rmdir": func(u user) error { return u.tryRemoveDirectory("site") },
	} {
		for _, failsOver := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", failover: ", failsOver), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					first := f.leeds.as(1)
					first.mkdir("site")
					f.waitUntilConverged()
					if name == "rmdir" {
						f.leaveExpiredLease("site")
					} else {
						require.NoError(t, f.leeds.fs.ReturnLeases(time.Minute))
					}
					var delayed []*api.HubRequest
					f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
						if request.GetRemoveDirectory() != nil || request.GetMoveDirectory() != nil {
							f.leeds.IsCut, delayed = true, append(delayed, request)
						}
						return 0
					}
					if failsOver {
						f.leeds.Process.Go(func() { _ = call(first) })
						f.world.Sleep(time.Second)
						f.leeds.restart()
						f.world.Sleep(4 * time.Second)
					} else {
						require.ErrorIs(t, call(first), filesystem.ErrOutcomeUnknown)
					}
					require.NotEmpty(t, delayed)
					for _, request := range delayed {
						f.CallHub("leeds", request)
					}
					f.healAndCommit()
					f.perth.as(2).stat("site")
					f.leeds.DelayRequest = nil
					require.NoError(t, call(first))
				})
			})
		}
	}
}

func TestSlowDirectoryMoveSucceedsWithALaterDeadline(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/a"}, func(f *testCluster, alice, _ user) {
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetMoveDirectory() != nil {
				return 9 * time.Second
			}
			return 0
		}
		alice.rename("Site.gdb", "moved")
		f.requireTree(map[string]string{"moved/a": "old"})
	})
}

func TestDirectoryMoveGetsItsOutcomeIfTheLinkReturnsBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/a"}, func(f *testCluster, alice, _ user) {
		attemptCount := 0
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetMoveDirectory() != nil {
				if attemptCount++; attemptCount == 1 {
					return 5 * time.Second // the next attempt has a later deadline
				}
			}
			return 0
		}
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetMoveDirectory() != nil && attemptCount == 2 {
				f.leeds.IsCut = true
				f.world.Sleep(6 * time.Second)
				f.leeds.IsCut = false
			}
			return 0
		}
		alice.rename("Site.gdb", "moved")
		f.requireTree(map[string]string{"moved/a": "old"})
	})
}

func TestAttemptsOfADirectoryMoveDuringACutHaveOneDeadline(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, _ user) {
		var deadlines []int64
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if move := request.GetMoveDirectory(); move != nil {
				f.leeds.IsCut, deadlines = true, append(deadlines, move.GetDeadline().GetTime())
			}
			return 0
		}
		require.ErrorIs(t, alice.tryRename("Site.gdb", "moved"), filesystem.ErrOutcomeUnknown)
		require.Greater(t, len(deadlines), 1)
		require.Equal(t, deadlines[0], deadlines[len(deadlines)-1])
	})
}
