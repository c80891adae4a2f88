package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

const sharedLock, exclusiveLock = false, true

func (u user) tryFlock(path string, isExclusive bool) (filesystem.FileLock, error) {
	return u.fs.LockFile(u.caller, u.stat(path).Node, isExclusive)
}

func (u user) takeFlock(path string, isExclusive bool) filesystem.FileLock {
	u.testCluster.Helper()
	lock, err := u.tryFlock(path, isExclusive)
	require.NoError(u.testCluster, err)
	return lock
}

func (u user) requireFlockRefusal(path string, isExclusive bool, officeName string) {
	u.testCluster.Helper()
	_, err := u.tryFlock(path, isExclusive)
	u.testCluster.requireRefusal(err, officeName)
}

func TestSharedFlocksExcludeOnlyAnExclusiveOne(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"table"}, func(f *testCluster, alice, bob user) {
		first, second := alice.takeFlock("table", sharedLock), bob.takeFlock("table", sharedLock)
		require.True(t, first.IsConfirmed && second.IsConfirmed)
		bob.revise("table", "new")
		bob.rename("table", "renamed")
		f.world.Sleep(5 * time.Minute)
		second.Unlock()
		bob.requireFlockRefusal("renamed", exclusiveLock, "leeds")
		first.Unlock()
		exclusive := bob.takeFlock("renamed", exclusiveLock)
		alice.requireFlockRefusal("renamed", sharedLock, "perth")
		exclusive.Unlock()
		alice.takeFlock("renamed", sharedLock)
		bob.requireFlockRefusal("renamed", exclusiveLock, "leeds")
	})
}

func TestFlockPassesWithItsHoldersSaves(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		path                                string
		isFirstExclusive, isSecondExclusive bool
	}{
		"exclusive first":           {"mutex.lock", true, false},
		"shared first":              {"mutex.lock", false, true},
		"document, exclusive first": {"mutex", true, false},
		"document, both exclusive":  {"mutex", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{test.path, "Site.gdb/counter"}, func(f *testCluster, alice, bob user) {
				require.Equal(t, "old", bob.read("Site.gdb/counter"))
				f.leeds.delayCommitsOf("counter")
				f.perth.delayFeed()
				lock := alice.takeFlock(test.path, test.isFirstExclusive)
				f.world.Sleep(10 * time.Second)
				alice.revise("Site.gdb/counter", "new")
				lock.Unlock()
				bob.takeFlock(test.path, test.isSecondExclusive)
				require.Equal(t, "new", bob.read("Site.gdb/counter"))
			})
		})
	}
}

func TestFormerFlockOfUnreachableOfficeRefusesNobody(t *testing.T) {
	t.Parallel()
	for _, isExclusive := range []bool{sharedLock, exclusiveLock} {
		runWithFiles(t, []string{"table"}, func(f *testCluster, alice, bob user) {
			alice.takeFlock("table", isExclusive).Unlock()
			bob.revise("table", "new")
			f.world.Sleep(5 * time.Second)
			f.leeds.IsCut = true
			f.world.Sleep(15 * time.Second)
			require.True(t, bob.takeFlock("table", exclusiveLock).IsConfirmed)
		})
	}
}

func TestSharedFlockFromAnOutageBindsOtherOfficesAfterIt(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"table"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		require.False(t, alice.takeFlock("table", sharedLock).IsConfirmed)
		f.healAndCommit()
		bob.requireFlockRefusal("table", exclusiveLock, "leeds")
	})
}

func TestOutageDoesNotGrantARefusedFlock(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"table"}, func(f *testCluster, alice, bob user) {
		bob.takeFlock("table", sharedLock)
		alice.requireFlockRefusal("table", exclusiveLock, "perth")
		f.leeds.IsCut = true
		_, err := alice.tryFlock("table", exclusiveLock)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestPendingDeletionKeepsItsLease(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan"}, func(f *testCluster, alice, bob user) {
		isPending, caller := true, alice.caller
		caller.IsDryRun, caller.IsDeletionPending = true, func(uint64) bool { return isPending }
		require.ErrorIs(t, alice.fs.Unlink(caller, filesystem.RootNode, "plan"), filesystem.ErrReady)
		require.NoError(t, alice.fs.ReturnLeases(time.Minute))
		_, err := bob.tryOpen("plan", filesystem.OpenFlags{Write: true})
		f.requireRefusal(err, "leeds")
		isPending = false
		bob.revise("plan", "new")
	})
}

func TestWriterOfALockFileGetsNoFlockBesideAReaderInAnOutage(t *testing.T) {
	t.Parallel()
	for name, isReaderFirst := range map[string]bool{"reader first": true, "writer first": false} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"job.lock"}, func(f *testCluster, alice, bob user) {
				if !isReaderFirst {
					alice.edit("job.lock")
					f.world.Sleep(10 * time.Second)
				}
				bob.takeFlock("job.lock", sharedLock)
				if lock, err := bob.fs.Open(bob.caller, bob.stat("job.lock").Node, forLocking); err == nil {
					bob.close(lock.Handle)
					alice.edit("job.lock")
				}
				f.world.Sleep(20 * time.Second)
				f.leeds.IsCut = true
				_, err := alice.tryFlock("job.lock", exclusiveLock)
				require.ErrorIs(t, err, filesystem.ErrCutOff)
			})
		})
	}
}

func TestReaderOfADocumentDelaysNoFlockByItsSaves(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"model", "Site.gdb/counter"}, func(f *testCluster, alice, bob user) {
		f.leeds.delayCommitsOf("counter")
		alice.revise("Site.gdb/counter", "new")
		alice.takeFlock("model", sharedLock).Unlock()
		require.Less(t, f.measure(func() { bob.takeFlock("model", exclusiveLock) }), 3*time.Second)
	})
}

func TestSharedFlockFailsAfterHandOffTimeout(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"model", "Site.gdb/counter"}, func(f *testCluster, alice, bob user) {
		f.leeds.delayCommitsOf("counter")
		lock := alice.takeFlock("model", exclusiveLock)
		alice.revise("Site.gdb/counter", "new")
		lock.Unlock()
		bob.caller.MaxWait = time.Second
		_, err := bob.tryFlock("model", sharedLock)
		require.ErrorIs(t, err, filesystem.ErrPending)
	})
}

func TestLeaseFromRenameGrantsNoFlockInOutage(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"old.lock"}, func(f *testCluster, alice, bob user) {
		bob.takeFlock("old.lock", sharedLock)
		alice.rename("old.lock", "job.lock")
		f.world.Sleep(5 * time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.lockFile(alice.stat("job.lock").Node)
		_, err := alice.tryFlock("job.lock", exclusiveLock)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestWriterGetsNoFlockBesideAReaderInAnOutage(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"job.lock", "model.h5"} {
		for name, isReaderFirst := range map[string]bool{"reader first": true, "writer first": false} {
			t.Run(path+", "+name, func(t *testing.T) {
				runWithFiles(t, []string{path}, func(f *testCluster, alice, bob user) {
					if isReaderFirst {
						bob.editAll(path)
						bob.takeFlock(path, sharedLock)
					}
					alice.edit(path)
					if f.world.Sleep(20 * time.Second); !isReaderFirst {
						bob.takeFlock(path, sharedLock)
					}
					f.leeds.IsCut = true
					_, err := alice.tryFlock(path, exclusiveLock)
					require.ErrorIs(t, err, filesystem.ErrCutOff)
				})
			})
		}
	}
}

func TestSharedFlockIsUnconfirmedWhileTheFilesOfficeIsUnreachable(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"model.h5"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		alice.edit("model.h5")
		alice.takeFlock("model.h5", exclusiveLock)
		require.False(t, bob.takeFlock("model.h5", sharedLock).IsConfirmed)
	})
}

func TestOutageBeforeTheLastHoldersSavesArriveGrantsNoFlock(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"mutex", "Site.gdb/counter"}, func(f *testCluster, alice, bob user) {
		require.Equal(t, "old", bob.read("Site.gdb/counter"))
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetFollow() != nil || request.GetWatch() != nil {
				return time.Minute
			}
			return 0
		}
		lock := alice.takeFlock("mutex", exclusiveLock)
		alice.revise("Site.gdb/counter", "new")
		lock.Unlock()
		f.world.Sleep(time.Second)
		bob.edit("mutex")
		f.world.Sleep(time.Second)
		f.perth.IsCut = true
		require.Equal(t, "old", bob.read("Site.gdb/counter"))
		_, err := bob.tryFlock("mutex", exclusiveLock)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestFlockPassesWithItsHoldersSavesAfterARestart(t *testing.T) {
	t.Parallel()
	for _, isReleased := range []bool{true, false} {
		runWithFiles(t, []string{"mutex", "Site.gdb/counter"}, func(f *testCluster, alice, bob user) {
			require.Equal(t, "old", bob.read("Site.gdb/counter"))
			f.leeds.delayCommitsOf("counter")
			alice.takeFlock("mutex", exclusiveLock)
			handle, _ := alice.edit("Site.gdb/counter")
			alice.writeHandle(handle, "new")
			require.NoError(t, alice.fs.Flush(handle))
			require.NoError(t, alice.fs.FinishClose(handle, func() bool { return true }))
			if isReleased {
				alice.fs.Release(handle)
			}
			f.leeds.restart()
			bob.takeFlock("mutex", exclusiveLock)
			require.Equal(t, "new", bob.read("Site.gdb/counter"))
		})
	}
}
