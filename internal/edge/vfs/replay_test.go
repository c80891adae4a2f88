package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
)

// abandonSession makes Leeds continue with an empty disk in a new lease session, and returns a function that salvages its former log.
func (f *testCluster) abandonSession() (salvage func()) {
	records, sessionID := f.leeds.listSaveRecords(), f.leeds.LeaseSessionID()
	f.leeds.Process.Kill()
	f.leeds = f.wrapOffice(f.NewOffice("leeds"))
	f.leeds.Machine, f.leeds.PairState = f.world.NewMachine("leeds-b"), replica.State{Mode: replica.ModePaired, Epoch: 2}
	f.leeds.restartWith(newSessionOffice{f.leeds})
	f.world.Sleep(2 * time.Second)
	return func() {
		config := vfs.Config{Hub: f.NewOffice("leeds"), Content: f.Blobs, Scheduler: f.world.Root()}
		require.NoError(f, replay.RecoverLog(config, records, sessionID))
	}
}

type newSessionOffice struct{ *office }

func (newSessionOffice) LeaseSessionID() string { return "second" }

// runReplay runs change in a cut-off office that has the leases of paths, and then meanwhile before its log is salvaged twice.
func runReplay(t *testing.T, paths []string, change func(alice user), meanwhile func(f *testCluster, bob user), expected map[string]string) {
	runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		change(alice)
		salvage := f.abandonSession()
		if meanwhile != nil {
			f.world.Sleep(regrantWait)
			meanwhile(f, bob)
			f.waitUntilConverged()
		}
		for range 2 {
			salvage()
			f.requireSets(expected)
		}
	})
}

func TestReplayAppliesRenamesAndDeletions(t *testing.T) {
	t.Parallel()
	change := func(alice user) {
		alice.rewrite("aaa", "a.txt")
		alice.rename("a.txt", "b.txt")
		alice.unlink("c.txt")
		for _, name := range []string{"d1", "d2", "d3"} { // in several shards
			alice.mkdir(name)
		}
		alice.rename("d.txt", "d1/d.txt")
		alice.rename("d1/d.txt", "d2/d.txt")
		alice.rename("d2/d.txt", "d3/d.txt")
		handle, _ := alice.edit("plan.dwg")
		alice.saveLikeAutoCAD("plan", "aaa")
		alice.close(handle)
	}
	paths := []string{"a.txt", "c.txt", "d.txt", "plan.dwg"}
	expected := map[string]string{"b.txt": "aaa", "d3/d.txt": "old", "plan.dwg": "aaa", "plan.bak": "old"}
	t.Run("within the term", func(t *testing.T) { runReplay(t, paths, change, nil, expected) })
	t.Run("after the term", func(t *testing.T) { runReplay(t, paths, change, func(*testCluster, user) {}, expected) })
	t.Run("beside idle leases", func(t *testing.T) {
		runReplay(t, paths, change, func(f *testCluster, bob user) {
			bob.close(bob.openAll("c.txt")[0])
			alice := f.leeds.as(1)
			alice.close(alice.openAll("a.txt")[0])
		}, expected)
	})
}

func TestReplayedDirectoryStaysApartFromAMovedOne(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"a.txt"}, func(alice user) {
		alice.mkdir("drafts")
		alice.mkdir("drafts/sheets")
		alice.rename("a.txt", "drafts/sheets/a.txt")
	}, func(_ *testCluster, bob user) {
		for _, name := range []string{"issued", "archived"} {
			bob.mkdir("drafts")
			bob.rename("drafts", name)
		}
	}, map[string]string{"drafts/sheets/a.txt": "old"})
}

func TestReplayLeavesContestedNames(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"a.txt", "c.txt", "d.txt", "e.txt", "f.txt"}, func(alice user) {
		alice.rename("a.txt", "b.txt")
		alice.rename("f.txt", "g.txt")
		for _, name := range []string{"c.txt", "d.txt", "e.txt"} {
			alice.unlink(name)
		}
	}, func(_ *testCluster, bob user) {
		bob.rewrite("bbb", "a.txt", "c.txt")
		bob.edit("d.txt")
		bob.write("g.txt", "bbb")
	}, map[string]string{"a.txt": "bbb", "b.txt": "old", "c.txt": "bbb", "d.txt": "old", "f.txt": "old", "g.txt": "bbb", "g~1.txt": "old"})
}

func TestReplayAppliesAFileSetWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	runReplay(t, shapefile, func(alice user) {
		alice.rewrite("aaa", "Roads.shp")
		alice.unlink("Roads.shx")
	}, func(_ *testCluster, bob user) { bob.rewrite("bbb", "Roads.dbf") }, map[string]string{
		"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "bbb", "Roads~1.shp": "aaa", "Roads~1.shx": "old", "Roads~1.dbf": "old",
	})
}

func TestReplayAppliesTheDeletionOfAnUnfinishedSave(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"plan.dwg"}, func(alice user) {
		alice.edit("plan.dwg")
		alice.write("x.tmp", "aaa")
		alice.unlink("plan.dwg")
	}, nil, map[string]string{"x.tmp": "aaa"})
}

func TestReplayOpensADirectoryOnlyAfterTheRemovalsInIt(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		isContested, isContinued bool
		expectedMode             uint32
	}{{false, false, 0o755}, {true, false, 0o700}, {true, true, 0o700}} {
		runCluster(t, func(f *testCluster) {
			alice := f.leeds.as(1)
			setMode := func(mode uint32) {
				_, err := alice.fs.SetAttributes(alice.caller, alice.stat("private").Node, 0, filesystem.Change{Mode: &mode})
				require.NoError(t, err)
			}
			alice.mkdir("private")
			setMode(0o700)
			alice.write("private/a.txt", "old")
			f.waitUntilConverged()
			f.leeds.IsCut = true
			f.world.Sleep(10 * time.Second)
			alice.rewrite("aaa", "private/a.txt")
			if setMode(0o755); testCase.isContinued {
				alice.rewrite("aa2", "private/a.txt")
			}
			salvage := f.abandonSession()
			if f.world.Sleep(regrantWait); testCase.isContested {
				f.perth.as(1).rewrite("bbb", "private/a.txt")
			}
			f.waitUntilConverged()
			salvage()
			f.waitUntilConverged()
			require.Equal(t, testCase.expectedMode, f.perth.as(1).stat("private").Inode.GetMode(), "%+v", testCase)
		})
	}
}

func TestReplayAppliesTheSavesOfOpenFiles(t *testing.T) {
	t.Parallel()
	runReplay(t, []string{"draft.txt", "plan.dwg", "Roads.shp", "Roads.shx"}, func(alice user) {
		alice.rename("draft.txt", "issued.txt")
		for _, handle := range alice.openAll("issued.txt", "Roads.shp", "Roads.shx") {
			alice.writeHandle(handle, "aaa")
			require.NoError(t, alice.fs.Flush(handle))
		}
		alice.unlink("plan.dwg")
		handle, _ := alice.edit("plan.dwg")
		alice.writeHandle(handle, "aaa")
		require.NoError(t, alice.fs.Flush(handle))
	}, nil, map[string]string{"issued.txt": "aaa", "plan.dwg": "aaa", "Roads.shp": "aaa", "Roads.shx": "aaa"})
}

func TestReplayMakesNoCopyOfAnOwnerFile(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		alice.edit("plan.dwg")
		alice.write("plan.dwl", "aaa")
		f.abandonSession()()
		f.requireSets(map[string]string{"plan.dwg": "old", "plan.dwl": "aaa"})
		request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}}
		require.Empty(t, f.CallHub("leeds", request).GetListConflicts().GetConflicts())
	})
}

func TestReplayFollowsAMemberWhoseOutcomeWasLost(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			f.leeds.IsCut = f.leeds.IsCut || request.GetCommit() != nil
			return 0
		}
		alice.rewrite("aaa", "Roads.shp")
		f.world.Sleep(15 * time.Second)
		require.Equal(t, "aaa", f.perth.as(2).read("Roads.shp"))
		alice.unlink("Roads.shx")
		f.abandonSession()()
		f.requireSets(map[string]string{"Roads.shp": "aaa", "Roads.dbf": "old"})
	})
}

func TestReplayAppliesTheChangesBeforeAnUnfinishedSave(t *testing.T) {
	t.Parallel()
	t.Run("document", func(t *testing.T) {
		runReplay(t, []string{"draft.dwg", "plan.pdf"}, func(alice user) {
			alice.rename("draft.dwg", "plan.dwg")
			alice.unlink("plan.pdf")
			alice.testCluster.world.Sleep(15 * time.Second)
			alice.edit("plan.dwg")
			alice.write("x.tmp", "aaa")
			alice.unlink("plan.dwg")
		}, nil, map[string]string{"x.tmp": "aaa"})
	})
	t.Run("file set", func(t *testing.T) {
		runReplay(t, []string{"Roads.shp", "Roads.dbf", "Roads.qix", "Draft.prj"}, func(alice user) {
			alice.rename("Draft.prj", "Roads.prj")
			alice.unlink("Roads.qix")
			alice.testCluster.world.Sleep(15 * time.Second)
			alice = alice.connectRemotely(1)
			handles := alice.openAll("Roads.shp", "Roads.dbf")
			alice.saveAndClose("aaa", handles[0])
			alice.writeHandle(handles[1], "a")
		}, nil, map[string]string{
			"Roads.shp": "old", "Roads.dbf": "old", "Roads.prj": "old", "Roads~1.shp": "aaa", "Roads~1.dbf": "old", "Roads~1.prj": "old", "Roads~2.dbf": "ald",
		})
	})
}

func TestReplayAppliesNoPartOfASlowUnfinishedSave(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut, alice = true, alice.connectRemotely(1)
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "Roads.shx")
		handles := alice.openAll("Roads.shp")
		f.world.Sleep(15 * time.Second)
		alice.saveAndClose("aaa", handles...)
		handles = alice.openAll("Roads.dbf")
		f.world.Sleep(15 * time.Second)
		alice.writeHandle(handles[0], "a")
		f.abandonSession()()
		f.waitUntilConverged()
		for _, path := range shapefile {
			require.Equal(t, "old", bob.read(path), path)
		}
	})
}

func TestReplayRemovesDirectories(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		meanwhile func(bob user)
		expected  map[string]string
	}{
		"within the term":    {nil, map[string]string{}},
		"beside idle leases": {func(bob user) { bob.leaseName("site"); bob.close(bob.openAll("site/floor/plan.dwg")[0]) }, map[string]string{}},
		"with a new file":    {func(bob user) { bob.write("site/new.txt", "bbb") }, map[string]string{"site/new.txt": "bbb"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				bob := f.perth.as(2)
				f.logSiteRemoval()
				salvage := f.abandonSession()
				if testCase.meanwhile != nil {
					f.world.Sleep(regrantWait)
					testCase.meanwhile(bob)
					f.waitUntilConverged()
				}
				for range 2 {
					salvage()
					f.requireTree(testCase.expected)
					removedPath := "site"
					if len(testCase.expected) > 0 {
						removedPath = "site/floor"
					}
					for _, reader := range []user{f.leeds.as(1), bob} {
						_, err := reader.lookup(removedPath)
						require.ErrorIs(t, err, filesystem.ErrNotFound)
					}
				}
			})
		})
	}
}

// logSiteRemoval leaves Leeds cut off, with the uncommitted removal of a tree that the hub has.
func (f *testCluster) logSiteRemoval() {
	alice := f.leeds.as(1)
	alice.createSite("site", "old")
	f.world.Sleep(1500 * time.Millisecond)
	require.NoError(f, alice.fs.WaitCommitted(time.Second))
	f.leeds.IsCut = true
	alice.removeSite("site")
}

// leaseName gets the lease on path, and changes nothing.
func (u user) leaseName(path string) {
	node := u.stat(path).Node
	u.caller.IsDryRun = true
	_, err := u.fs.SetAttributes(u.caller, node, 0, filesystem.Change{Mode: new(uint32(0o700))})
	require.ErrorIs(u.testCluster, err, filesystem.ErrReady)
}

func TestLoggedRemovalUnderARevokedLeaseTakesEffectUnlessItsDirectoryHasChanged(t *testing.T) {
	t.Parallel()
	for _, isChanged := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			bob := f.perth.as(2)
			f.logSiteRemoval()
			f.world.Sleep(regrantWait)
			if bob.leaseName("site"); isChanged {
				bob.changeMode("site", 0o770)
			}
			f.healAndCommit()
			f.waitUntilConverged()
			_, err := bob.lookup("site")
			require.Equal(t, isChanged, err == nil, "isChanged: %t, error: %v", isChanged, err)
		})
	}
}
