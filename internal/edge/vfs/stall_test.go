package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// lockRootDirectory makes a call that holds the kernel's lock on the root directory for duration.
func (u user) lockRootDirectory(duration time.Duration) {
	u.write("slow.tmp", "")
	u.DurableDelay = duration
	u.unlink("slow.tmp")
}

// startWriteOpen opens path in the background. The result is ErrPending until the call returns.
func (u user) startWriteOpen(path string) *error {
	err := filesystem.ErrPending
	u.testCluster.world.Root().Go(func() { _, err = u.tryOpen(path, forWriting) })
	return &err
}

func TestSaveKeepsItsLockThroughAStallOfAnyLength(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*testCluster){
		"one long call": func(f *testCluster) { f.leeds.as(3).lockRootDirectory(45 * time.Second) },
		"a queue of calls": func(f *testCluster) {
			for uid := range uint32(40) {
				f.leeds.as(10 + uid).lockRootDirectory(time.Second)
			}
		},
		"a queue of short calls": func(f *testCluster) {
			for uid := range uint32(40) {
				f.leeds.as(10 + uid).lockRootDirectory(30 * time.Millisecond)
			}
		},
		"a queue of calls on a busy machine": func(f *testCluster) {
			for uid := range uint32(20) {
				f.leeds.as(10 + uid).lockRootDirectory(200 * time.Millisecond)
				f.world.Sleep(20 * time.Millisecond)
			}
		},
		"a short pause of the filer": func(f *testCluster) {
			f.world.Sleep(70 * time.Millisecond) // until the recall has arrived
			f.leeds.Process.Pause()
			f.world.Sleep(600 * time.Millisecond)
			f.leeds.Process.Resume()
			f.world.Sleep(20 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second, handle := f.startEdit()
				err := second.startWriteOpen("plan.dwg")
				f.world.Sleep(roundTrip / 2)
				first.close(handle)
				stall(f)
				first.edit("plan.dwg")
				f.world.Sleep(time.Second)
				f.requireRefusal(*err, "leeds")
			})
		})
	}
}

func TestSaveKeepsItsLockWhileAMoveHoldsItsDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.leeds.as(1)
		first.mkdir("current")
		first.write("current/plan.dwg", "base")
		f.waitUntilConverged()
		node := first.stat("current/plan.dwg").Node
		handle, _ := first.edit("current/plan.dwg")
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 2 * time.Second
			}
			return 0
		}
		err := f.perth.as(2).startWriteOpen("current/plan.dwg")
		first.close(handle)
		_ = f.leeds.as(3).tryRename("current", "archive") // either outcome has held the lock
		_, reopenErr := f.leeds.fs.Open(first.caller, node, forWriting)
		require.NoError(t, reopenErr)
		f.world.Sleep(time.Second)
		f.requireRefusal(*err, "leeds")
	})
}

func TestRecallThatHasWaitedForAStallDoesNotInterruptTheSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("plan.bak", "backup")
		err := second.startWriteOpen("plan.dwg")
		first.close(handle)
		f.leeds.as(3).lockRootDirectory(2 * time.Second)
		f.world.Sleep(70 * time.Millisecond)
		first.unlink("plan.bak")
		f.world.Sleep(70 * time.Millisecond)
		first.edit("plan.dwg")
		f.world.Sleep(time.Second)
		f.requireRefusal(*err, "leeds")
	})
}

func TestProgramThatKeepsTheDirectoryLockedDoesNotKeepAClosedFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		err := second.startWriteOpen("plan.dwg")
		first.close(handle)
		for start := f.world.Now(); f.world.Now()-start < 5*time.Second; {
			f.leeds.as(3).lockRootDirectory(roundTrip)
		}
		require.NoError(t, *err)
	})
}

func TestTemporaryFileKeepsTheLockWhileTheApplicationStalls(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("sav.tmp", "ours")
		first.close(handle)
		f.world.Sleep(2500 * time.Millisecond)
		_, err := second.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		first.rename("sav.tmp", "plan.dwg")
		_, text := second.edit("plan.dwg")
		require.Equal(t, "ours", text)
	})
}

func TestSaveByRenameKeepsTheLockUntilItsReopen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("sav.tmp", "ours")
		first.close(handle)
		first.rename("sav.tmp", "plan.dwg")
		err := second.startWriteOpen("plan.dwg")
		f.world.Sleep(250 * time.Millisecond)
		handle, _ = first.edit("plan.dwg")
		f.world.Sleep(time.Second)
		f.requireRefusal(*err, "leeds")
		first.close(handle)
		require.Less(t, f.measure(func() { second.edit("plan.dwg") }), 4*roundTrip)
	})
}

func TestLeftoverTemporaryFileDoesNotKeepTheLock(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("copied.dwg", "copy")
		first.write("sav.tmp", "ours")
		first.close(handle)
		f.world.Sleep(3 * time.Second)
		second.edit("copied.dwg")
		f.world.Sleep(30 * time.Second)
		second.edit("plan.dwg")
	})
}

func TestStalledSaveUnderAnExpiredLeaseMayFinishButNotReopen(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		next     func(user)
		expected error
	}{
		"reopen":                  {func(user) {}, filesystem.ErrCutOff},
		"reopen after a failover": {func(u user) { u.restart() }, filesystem.ErrCutOff},
		"owner file and reopen":   {func(u user) { u.write("plan.dwl", "owner") }, filesystem.ErrCutOff},
		"finish and reopen":       {func(u user) { u.rename("sav.tmp", "plan.dwg") }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, _, handle := f.startEdit()
				f.leeds.IsCut = true
				f.world.Sleep(regrantWait)
				first.write("sav.tmp", "ours")
				first.close(handle)
				f.world.Sleep(20 * time.Second)
				test.next(first)
				_, err := first.tryOpen("plan.dwg", forWriting)
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}

// failFirstOpenAttempt returns after the first attempt of a write-open in Leeds has returned ErrStale,
// because a reader has the previous version open.
func (f *testCluster) failFirstOpenAttempt(path string) (first user) {
	first = f.leeds.as(1)
	f.perth.as(2).write(path, "base")
	f.waitUntilConverged()
	node := first.stat(path).Node
	_, err := f.leeds.as(9).tryOpen(path, filesystem.OpenFlags{})
	require.NoError(f, err)
	f.perth.as(2).write(path, "next")
	_, err = f.leeds.fs.Open(first.caller, node, forWriting)
	require.ErrorIs(f, err, filesystem.ErrStale)
	return first
}

func TestLeaseWaitsForTheKernelsOnlyRetry(t *testing.T) {
	t.Parallel()
	for name, delayRetry := range map[string]func(*testCluster){
		"behind the directory lock": func(f *testCluster) { f.leeds.as(3).lockRootDirectory(5 * time.Second) },
		"after a colleague's open": func(f *testCluster) {
			handle, _ := f.leeds.as(3).edit("plan.dwg")
			f.leeds.as(3).close(handle)
			f.world.Sleep(400 * time.Millisecond)
		},
		"after Samba's interval": func(f *testCluster) { f.world.Sleep(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first := f.failFirstOpenAttempt("plan.dwg")
				otherErr := f.perth.as(2).startWriteOpen("plan.dwg")
				delayRetry(f)
				_, err := f.leeds.fs.Open(first.caller, first.stat("plan.dwg").Node, forWriting)
				require.NoError(t, err)
				f.world.Sleep(time.Second)
				f.requireRefusal(*otherErr, "leeds")
			})
		})
	}
}

func TestRetryThatAnotherUsersSaveOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.failFirstOpenAttempt("plan.dwg")
		node := first.stat("plan.dwg").Node
		f.leeds.as(3).write("sav.tmp", "theirs")
		f.leeds.as(3).rename("sav.tmp", "plan.dwg")
		_, err := f.leeds.fs.Open(first.caller, node, forWriting)
		require.Equal(t, "user3", f.requireRefusal(err, "leeds").GetUser().GetName())
	})
}

func TestRetryThatWaitsForAnExpiredLeaseIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first := f.failFirstOpenAttempt("plan.dwg")
		node := first.stat("plan.dwg").Node
		_, err := f.leeds.as(9).tryOpen("plan.dwg", filesystem.OpenFlags{})
		require.NoError(t, err)
		f.leeds.Process.Pause()
		f.world.Sleep(regrantWait)
		f.perth.as(2).write("plan.dwg", "newest")
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 3 * time.Second
			}
			return 0
		}
		f.leeds.Process.Resume()
		f.world.Sleep(time.Second)
		_, err = f.leeds.fs.Open(first.caller, node, forWriting)
		f.requireRefusal(err, "perth")
	})
}

func TestCreateOfANameThatHasJustAppearedKeepsTheLeaseForTheRetry(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		second.write("plan.dwg", "theirs")
		_, _, err := f.leeds.fs.Create(first.caller, filesystem.RootNode, "plan.dwg", 0o644, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		second.startWriteOpen("plan.dwg")
		f.world.Sleep(time.Second)
		require.Zero(t, f.measure(func() { first.edit("plan.dwg") }))
	})
}

func TestRetryThatADirectoryMoveOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).mkdir("current")
		first := f.failFirstOpenAttempt("current/plan.dwg")
		directory := first.stat("current").Node
		isMoved := false
		f.world.Root().Go(func() {
			f.perth.as(2).rename("current", "archive")
			isMoved = true
		})
		for ; !isMoved; f.world.Sleep(10 * time.Millisecond) {
			_, _ = first.lookup("current") // the kernel may have the former name
		}
		current, err := f.leeds.fs.Lookup(first.caller, directory, "plan.dwg")
		require.NoError(t, err)
		_, err = f.leeds.fs.Open(first.caller, current.Node, forWriting)
		f.requireRefusal(err, "perth")
	})
}
