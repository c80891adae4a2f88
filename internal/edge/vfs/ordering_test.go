package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

var (
	exclusively = filesystem.OpenFlags{Write: true, Exclusive: true}
	forLocking  = filesystem.OpenFlags{Write: true, LockOnly: true}
)

// delayFeed makes the office's change feed lag by a second.
func (o *office) delayFeed() {
	o.DelayResponse = func(request *api.HubRequest) time.Duration {
		if request.GetFollow() != nil || request.GetWatch() != nil {
			return time.Second
		}
		return 0
	}
}

// delayCommitsOf makes each commit of name take 5 s to reach the hub, as a large upload does.
func (o *office) delayCommitsOf(name string) {
	o.DelayRequest = func(request *api.HubRequest) time.Duration {
		for _, mutation := range request.GetCommit().GetMutations() {
			if mutation.GetKey().GetName() == name {
				return 5 * time.Second
			}
		}
		return 0
	}
}

func (u user) createExclusively(path string) {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, exclusively)
	require.NoError(u.testCluster, err)
	u.close(handle)
}

func (u user) lockFile(node filesystem.NodeID) filesystem.OpenResult {
	u.testCluster.Helper()
	result, err := u.fs.Open(u.caller, node, forLocking)
	require.NoError(u.testCluster, err)
	return result
}

func TestReadsAfterAGrantSeeEarlierCommits(t *testing.T) {
	t.Parallel()
	for _, lockPath := range []string{"data/any name", "locks/data.lock"} {
		t.Run(lockPath, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				for _, directory := range []string{"data", "locks"} {
					bob.mkdir(directory)
				}
				bob.write("data/counter", "1")
				f.waitUntilConverged()
				require.Equal(t, "1", alice.read("data/counter"))
				f.leeds.delayFeed()
				f.world.Sleep(10 * time.Second)
				bob.revise("data/counter", "2")
				require.NoError(t, bob.fs.WaitCommitted(time.Minute))
				alice.createExclusively(lockPath)
				require.Equal(t, "2", alice.read("data/counter"))
			})
		})
	}
}

func TestGrantWaitsForTheFeedAfterManyChanges(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("counter", "1")
		f.waitUntilConverged()
		require.Equal(t, "1", alice.read("counter"))
		f.leeds.delayFeed()
		f.world.Sleep(10 * time.Second)
		bob.revise("counter", "2")
		for _, name := range []string{"user.first", "user.second"} {
			require.NoError(t, bob.fs.SetXattr(bob.caller, bob.stat("counter").Node, name, make([]byte, 60_000), filesystem.XattrSet))
		}
		require.NoError(t, bob.fs.WaitCommitted(time.Minute))
		alice.createExclusively("any name")
		require.Equal(t, "2", alice.read("counter"))
	})
}

func TestMutexPassesWithItsHoldersSaves(t *testing.T) {
	t.Parallel()
	for name, withMutex := range map[string]func(user, func()){
		"lock file": func(u user, section func()) {
			u.createExclusively("counter.lock")
			section()
			u.unlink("counter.lock")
		},
		"flock": func(u user, section func()) {
			defer u.close(u.lockFile(u.stat("mutex").Node).Handle)
			section()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				bob.mkdir("data")
				bob.write("data/counter", "1")
				bob.write("mutex", "")
				f.waitUntilConverged()
				require.Equal(t, "1", alice.read("data/counter"))
				f.perth.delayCommitsOf("counter")
				withMutex(bob, func() { bob.revise("data/counter", "2") })
				f.world.Sleep(2 * time.Second)
				withMutex(alice, func() { require.Equal(t, "2", alice.read("data/counter")) })
			})
		})
	}
}

func TestMutexPassesWithTheSavesOfAnEarlierHolder(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, carol := f.leeds.as(1), f.perth.as(2), f.perth.as(3)
		bob.mkdir("data")
		bob.write("data/counter", "1")
		bob.write("mutex", "")
		f.waitUntilConverged()
		require.Equal(t, "1", alice.read("data/counter"))
		f.perth.delayCommitsOf("counter")
		lock := bob.lockFile(bob.stat("mutex").Node)
		bob.revise("data/counter", "2")
		bob.close(lock.Handle)
		carol.close(carol.lockFile(carol.stat("mutex").Node).Handle)
		alice.lockFile(alice.stat("mutex").Node)
		require.Equal(t, "2", alice.read("data/counter"))
	})
}

func TestMutexPassesWithARemovalThatResemblesASave(t *testing.T) {
	t.Parallel()
	for name, endedClients := range map[string][]filesystem.ClientID{"running client": nil, "ended client": {77}} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"log"}, func(f *testCluster, alice, bob user) {
				alice.caller.Client = 77
				alice.mkdir("jobs")
				alice.write("jobs/mutex", "")
				alice.write("summary.tmp", "total")
				alice.rename("log", "log.bak")
				alice.close(alice.lockFile(alice.stat("jobs/mutex").Node).Handle)
				f.leeds.EndedClients = endedClients
				f.world.Sleep(2 * time.Second)
				startTime := f.world.Now()
				bob.lockFile(bob.stat("jobs/mutex").Node)
				require.Less(t, f.world.Now()-startTime, 15*time.Second)
				require.Equal(t, "old", bob.read("log.bak"))
				_, err := bob.fs.Lookup(bob.caller, filesystem.RootNode, "log")
				require.ErrorIs(t, err, filesystem.ErrNotFound)
			})
		})
	}
}

func TestSavesUnderALockFileFollowEarlierSaves(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("objects")
		bob.write("HEAD", "main")
		bob.write("main", "old")
		bob.write("log", "old")
		f.waitUntilConverged()
		f.perth.delayCommitsOf("object")
		bob.write("objects/object", "contents")
		bob.write("main.lock", "new")
		bob.revise("log", "new")
		bob.rename("main.lock", "main")
		for deadline := f.world.Now() + time.Minute; alice.read("main") != "new" && alice.read("log") != "new"; {
			require.Less(t, f.world.Now(), deadline)
			f.world.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, "contents", alice.read("objects/object"))
	})
}

func TestLockFileOrdersTheSavesOfAGitRepository(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		for _, directory := range []string{"repository", "repository/objects", "repository/refs"} {
			bob.mkdir(directory)
		}
		bob.write("repository/HEAD", "main")
		bob.write("repository/refs/main", "old")
		f.waitUntilConverged()
		f.perth.delayCommitsOf("object")
		bob.write("repository/objects/object", "contents")
		bob.write("repository/refs/main.lock", "new")
		bob.rename("repository/refs/main.lock", "repository/refs/main")
		f.world.Sleep(3 * time.Second)
		require.Equal(t, "old", alice.read("repository/refs/main"))
		f.waitUntilConverged()
		require.Equal(t, "new", alice.read("repository/refs/main"))
	})
}

func TestLockFileDelaysNoUnrelatedOrAwaitedSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		for _, directory := range []string{"gis", "costs"} {
			bob.mkdir(directory)
			bob.write(directory+"/budget", "old")
		}
		bob.mkdir("gis/objects")
		bob.write("gis/HEAD", "main")
		f.waitUntilConverged()
		f.perth.delayCommitsOf("model")
		bob.write("gis/model", "contents")
		bob.write("gis/roads.lock", "")
		bob.revise("gis/budget", "new")
		bob.revise("costs/budget", "new")
		startTime := f.world.Now()
		f.world.Sleep(2 * time.Second)
		require.Equal(t, "new", alice.read("costs/budget"))
		alice.edit("gis/budget")
		require.Less(t, f.world.Now()-startTime, 4*time.Second)
	})
}

func TestMutexDoesNotWaitForSavesAfterItsRelease(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"notes"}, func(f *testCluster, alice, bob user) {
		alice.close(alice.lockFile(alice.stat("notes").Node).Handle)
		f.world.Sleep(3 * time.Second)
		f.leeds.delayCommitsOf("model")
		alice.write("model", "contents")
		require.Less(t, f.measure(func() { bob.edit("notes") }), 2*time.Second)
	})
}

func TestMutexPassesWithTheSavesOfALongCriticalSection(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"mutex", "counter"}, func(f *testCluster, alice, bob user) {
		lock := alice.lockFile(alice.stat("mutex").Node)
		f.world.Sleep(10 * time.Second)
		f.leeds.delayCommitsOf("counter")
		alice.revise("counter", "new")
		alice.close(lock.Handle)
		f.world.Sleep(3 * time.Second)
		bob.lockFile(bob.stat("mutex").Node)
		require.Equal(t, "new", bob.read("counter"))
	})
}

func TestMutexPassesWithASaveThatALaterOneSupersedes(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"mutex", "counter"}, func(f *testCluster, alice, bob user) {
		f.leeds.delayCommitsOf("counter")
		lock := alice.lockFile(alice.stat("mutex").Node)
		counter, _ := alice.edit("counter")
		for _, text := range []string{"one", "two"} {
			alice.saveAndSync(text, counter)
			f.world.Sleep(500 * time.Millisecond)
		}
		alice.close(lock.Handle)
		f.world.Sleep(3 * time.Second)
		alice.saveAndClose("end", counter)
		bob.lockFile(bob.stat("mutex").Node)
		require.Contains(t, []string{"two", "end"}, bob.read("counter"))
	})
}

func TestSetsOfARepositoryDoNotWaitForTheirCriticalSection(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"HEAD", "p.old", "q.old", "p.new", "q.new"}, func(f *testCluster, alice, bob user) {
		alice.mkdir("objects")
		f.waitUntilConverged()
		alice.rewrite("new", "p.old", "q.old")
		alice.createExclusively("index.lock")
		alice.rewrite("new", "q.new", "p.new")
		alice.unlink("index.lock")
		f.world.Sleep(4 * time.Second)
		require.Equal(t, "new", bob.read("p.new"))
	})
}

func TestMutexPassesWithAFileThatLooksTemporary(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan"}, func(f *testCluster, alice, bob user) {
		alice.mkdir("locks")
		alice.write("locks/mutex", "")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		alice.edit("plan")
		lock := alice.lockFile(alice.stat("locks/mutex").Node)
		alice.write("result1.tmp", "result")
		alice.close(lock.Handle)
		f.world.Sleep(300 * time.Millisecond)
		bob.lockFile(bob.stat("locks/mutex").Node)
		require.Equal(t, "result", bob.read("result1.tmp"))
	})
}

func TestOfficesDoNotDeadlockOnEachOthersLockFiles(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		saveUnderLock := func(u user, lockPath, path, text string) {
			u.createExclusively(lockPath)
			u.write(path, text)
			u.unlink(lockPath)
		}
		saveUnderLock(alice, "a.lock", "plan", "first")
		saveUnderLock(bob, "b.lock", "budget", "first")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(8 * time.Second)
		saveUnderLock(alice, "b.lock", "plan", "second")
		saveUnderLock(bob, "a.lock", "budget", "second")
		f.leeds.IsCut, f.perth.IsCut = false, false
		f.world.Sleep(30 * time.Second)
		f.requireTree(map[string]string{"plan": "second", "budget": "second"})
	})
}

func TestFileLockFollowsAnotherOfficesRename(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("queued", "job")
		f.waitUntilConverged()
		node := alice.stat("queued").Node
		bob.rename("queued", "active")
		require.False(t, alice.lockFile(node).IsOutdated)
		_, err := bob.tryOpen("active", forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestFileLockReportsAnOutdatedHandle(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("counter", "1")
		f.waitUntilConverged()
		node := alice.stat("counter").Node
		bob.revise("counter", "2")
		require.True(t, alice.lockFile(node).IsOutdated)
	})
}

func TestPredictableTemporaryNameHasOneCreator(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"job.tmp", "plan1.dwg.lock"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				alice.write("plan1.dwg", "plan")
				bob.write("plan2.dwg", "plan")
				f.waitUntilConverged()
				alice.edit("plan1.dwg")
				bob.edit("plan2.dwg")
				alice.createExclusively(name)
				_, err := bob.tryOpen(name, exclusively)
				require.Error(t, err)
			})
		})
	}
}

func TestOwnerNameNeedsItsLeaseInAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("budget.xlsx", "base")
		bob.write("~$budget.xlsx", "base")
		f.waitUntilConverged()
		bob.edit("~$budget.xlsx")
		alice.read("~$budget.xlsx")
		f.leeds.IsCut = true
		_, err := alice.tryOpen("~$budget.xlsx", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestWriteOpenVerifiesTheSymlinksOfItsPath(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("first")
		_, err := bob.fs.MakeSymlink(bob.caller, filesystem.RootNode, "current", "first")
		require.NoError(t, err)
		f.waitUntilConverged()
		alice.write("first/plan", "plan")
		alice.write("other", "other")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		alice.caller.Symlinks = []filesystem.NodeID{alice.stat("current").Node}
		plan := alice.stat("first/plan").Node
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		_, err = alice.fs.Open(alice.caller, plan, forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		require.ErrorIs(t, alice.tryRename("other", "first/plan"), filesystem.ErrCutOff)
		alice.edit("other")

		bob.unlink("current")
		_, err = bob.fs.MakeSymlink(bob.caller, filesystem.RootNode, "current", "second")
		require.NoError(t, err)
		f.leeds.IsCut = false
		f.waitUntilConverged()
		_, err = alice.fs.Open(alice.caller, plan, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		_, err = alice.fs.Open(alice.caller, alice.stat("first/plan").Node, forWriting) // the path had no symlink after all
		require.NoError(t, err)
	})
}

func TestLookupReportsTheFormerParentOfADirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		for _, directory := range []string{"jobs", "jobs/bridge", "archive"} {
			bob.mkdir(directory)
		}
		f.waitUntilConverged()
		require.Zero(t, alice.stat("jobs/bridge").FormerParent)
		bob.rename("jobs/bridge", "archive/done")
		f.waitUntilConverged()
		moved := alice.stat("archive/done")
		require.Equal(t, []any{alice.stat("jobs").Node, "bridge"}, []any{moved.FormerParent, moved.FormerName})
	})
}

func TestOutdatedLoadOfADocumentDirectoryCannotChangeIt(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("site.gdb")
		bob.write("site.gdb/index", "1")
		f.waitUntilConverged()
		f.perth.delayCommitsOf("index")
		bob.revise("site.gdb/index", "2")
		bob.write("site.gdb/table2", "roads")
		require.Equal(t, "1", alice.read("site.gdb/index"))
		_, err := alice.tryOpen("site.gdb/table2", filesystem.OpenFlags{Write: true, Truncate: true})
		f.requireRefusal(err, "perth")
		require.Equal(t, "2", alice.read("site.gdb/index"))
		alice.write("site.gdb/table3", "rivers")
	})
}

func TestRenamedLockFileFollowsTheSavesMadeUnderIt(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("objects")
		bob.write("HEAD", "main")
		bob.write("index", "old")
		f.waitUntilConverged()
		f.perth.delayCommitsOf("tree")
		lock, err := bob.tryOpen("index.lock", exclusively)
		require.NoError(t, err)
		bob.write("objects/tree", "contents")
		bob.writeHandle(lock, "new")
		bob.close(lock)
		bob.rename("index.lock", "index")
		f.world.Sleep(3 * time.Second)
		require.Equal(t, "old", alice.read("index"))
		f.waitUntilConverged()
		require.Equal(t, "new", alice.read("index"))
	})
}
