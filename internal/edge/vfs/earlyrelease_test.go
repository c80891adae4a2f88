package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// delayFirstCommit delays the next commit of Leeds on its way to the hub, and returns whether a release has been sent meanwhile.
func (f *testCluster) delayFirstCommit(delay time.Duration) (isReleased *bool) {
	isReleased, commitCount := new(false), 0
	f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
		*isReleased = *isReleased || request.GetRelease() != nil
		if isCommit(request) {
			if commitCount++; commitCount == 1 {
				return delay
			}
		}
		return 0
	}
	return isReleased
}

func TestHandOffDoesNotWaitForTheResponseToItsCommit(t *testing.T) {
	t.Parallel()
	for _, paths := range [][]string{{"plan.dwg"}, shapefile} {
		runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
			f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
				if isCommit(request) {
					return 3 * time.Second
				}
				return 0
			}
			alice.rewrite("aaa", paths...)
			expected := map[string]string{}
			require.Less(t, f.measure(func() {
				for _, path := range paths {
					handle, text := bob.edit(path)
					require.Equal(t, "aaa", text)
					bob.saveAndClose("bbb", handle)
					expected[path] = "bbb"
				}
			}), time.Second)
			f.requireSets(expected)
		})
	}
}

func TestReleaseThatOvertakesItsCommitWaitsForIt(t *testing.T) {
	t.Parallel()
	faults := map[string]func(f *testCluster){
		"none":     func(*testCluster) {},
		"failover": func(f *testCluster) { f.leeds.restart() },
		"outage": func(f *testCluster) {
			f.leeds.IsCut = true
			f.world.Sleep(20 * time.Second)
			f.leeds.IsCut = false
		},
		"restart of the hub": func(f *testCluster) { f.RestartHub(time.Second) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
				isReleased := f.delayFirstCommit(2 * time.Second)
				alice.rewrite("aaa", "plan.dwg")
				wait := f.startTask(func() {
					for {
						if handle, err := bob.tryOpen("plan.dwg", forWriting); err == nil {
							require.Equal(t, "aaa", bob.readHandle(handle))
							bob.saveAndClose("bbb", handle)
							return
						}
						f.world.Sleep(time.Second)
						require.Less(t, f.world.Now(), 3*time.Minute)
					}
				})
				f.world.Sleep(time.Second)
				require.True(t, *isReleased)
				injectFault(f)
				wait()
				f.requireSets(map[string]string{"plan.dwg": "bbb"})
				require.Empty(t, f.ListConflicts())
			})
		})
	}
}

func TestReleaseThatALostHubHasAcknowledgedIsRepeated(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		earlierArchive, isDelaying := f.createBackup(), true
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			// The office learns of the restore before it has the outcome, or has taken the unedited file back.
			if isDelaying && (isCommit(request) || request.GetAcquire().GetIsAhead()) {
				return time.Minute
			}
			return 0
		}
		alice.revise("plan", "v2")
		handle, _ := bob.edit("plan")
		releasedFence := f.perth.fs.GetStatus().OpenFiles[0].Fence
		bob.close(handle)
		f.world.Sleep(2 * time.Second)
		f.Hub.Close()
		f.objects.Objects, isDelaying = earlierArchive, false
		f.StartEmptyHub()
		f.world.Sleep(2 * time.Minute)
		f.commitEdit(alice, "v3")
		require.Greater(t, slices.Max(f.requireRisingFences()), releasedFence)
	})
}
