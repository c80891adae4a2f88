package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestSetCommitsWithTheDeferredStepOfAMember(t *testing.T) {
	t.Parallel()
	for name, changeMember := range map[string]func(alice user){
		"deletion by a reader": func(alice user) { alice.read("Roads.dbf"); alice.unlink("Roads.dbf") },
		"emptying":             func(alice user) { alice.write("Roads.dbf", "") },
		"temporary backup": func(alice user) {
			alice.write("sav1.tmp", "aaa")
			alice.rename("Roads.dbf", "Roads.dbf.tmp")
			alice.rename("sav1.tmp", "Roads.dbf")
		},
		"lock file": func(alice user) {
			alice.write("Roads.dbf.wr.lock", "")
			alice.rewrite("aaa", "Roads.dbf")
			alice.unlink("Roads.dbf.wr.lock")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
				operationIDs := map[string]string{}
				f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
					for _, mutation := range request.GetCommit().GetMutations() {
						operationIDs[mutation.GetKey().GetName()] = request.GetCommit().GetOperationId()
					}
					return 0
				}
				alice.caller.Client = 77
				alice.rewrite("aaa", "Roads.shp")
				changeMember(alice)
				f.world.Sleep(20 * time.Second)
				require.Contains(t, slices.Collect(maps.Keys(operationIDs)), "roads.shp")
				require.Equal(t, operationIDs["roads.shp"], operationIDs["roads.dbf"])
			})
		})
	}
}

func TestLoadOfADocumentDirectoryEndsWithItsLastHandle(t *testing.T) {
	t.Parallel()
	for _, staysOpen := range []bool{false, true} {
		runWithFiles(t, []string{"Site.gdb/index", "Site.gdb/table"}, func(f *testCluster, alice, bob user) {
			if alice.read("Site.gdb/index"); staysOpen {
				_, err := alice.tryOpen("Site.gdb/table", filesystem.OpenFlags{})
				require.NoError(t, err)
			}
			bob.rewrite("bbb", "Site.gdb/index")
			f.world.Sleep(2 * time.Minute)
			if _, err := alice.tryOpen("Site.gdb/notes.txt", forWriting); staysOpen {
				f.requireRefusal(err, "perth")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestWriteOpenOfASetAfterAFailoverGetsTheLatestCommit(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handles := alice.openAll(shapefile...)
		f.cutUntilRegrant()
		alice.saveAndSync("aaa", handles...)
		bob.rewrite("bbb", shapefile...)
		f.healAndCommit()
		f.leeds.restart()
		f.world.Sleep(3 * time.Second)
		for _, path := range shapefile {
			_, text := f.leeds.as(1).edit(path)
			require.Equal(t, "bbb", text, path)
		}
	})
}

func TestSMBClientThatReconnectsAfterAFailoverStaysOnItsSet(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		alice.caller.IsRemote = true
		handles := alice.openAll(shapefile...)
		f.cutUntilRegrant()
		alice.saveAndSync("aaa", handles...)
		bob.rewrite("bbb", shapefile...)
		f.healAndCommit()
		f.leeds.restart()
		f.world.Sleep(3 * time.Second)
		for _, path := range shapefile {
			_, text := alice.edit(path)
			require.Equal(t, "aaa", text, path)
		}
	})
}

func TestOutageAfterTheOpenOfASetBlocksNoOtherName(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		bob.openAll(shapefile...)
		f.perth.IsCut = true
		f.world.Sleep(15 * time.Second)
		alice.write("new.dwg", "aaa")
	})
}

func TestOnlyALeaseInUseContestsAnExpiredSave(t *testing.T) {
	t.Parallel()
	for _, staysOpen := range []bool{false, true} {
		runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
			handles := alice.openAll("plan.dwg")
			f.cutUntilRegrant()
			alice.saveAndClose("aaa", handles...)
			expected := map[string]string{"plan.dwg": "old", "plan~1.dwg": "aaa"}
			if handle, _ := bob.edit("plan.dwg"); !staysOpen {
				bob.close(handle)
				expected = map[string]string{"plan.dwg": "aaa"}
			}
			f.healAndCommit()
			f.requireSets(expected)
		})
	}
}

func TestGroupThatWaitsForAMergedGroupCommits(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		owner.runSteps("mkdir d; write d/roads.shp; write d/roads.dbf; restrict d; commit")
		handle, _ := owner.edit("d/roads.shx")
		owner.writeHandle(handle, "new") // the set waits for this member until the edit session on d has ended
		owner.runSteps("write d/roads.shp; write d/roads.dbf; open d")
		f.world.Sleep(2 * time.Second)
		owner.close(handle)
		f.world.Sleep(20 * time.Second)
		require.Zero(t, f.leeds.fs.GetSummary().UncommittedCount)
		f.requireMode(0o755, "d")
	})
}

func TestUncontestedRestrictionOfACompanionLeavesItsLaterChanges(t *testing.T) {
	t.Parallel()
	violation, details := runNameScenario(t, &nameRun{nameScenario: nameScenario{isCut: true, isExpired: true, calls: []nameCall{
		{phase: phaseSetup, kind: "write", path: "b.dwg"},
		{phase: phaseSetup, kind: "write", path: "b.dwl", serial: 1},
		{phase: phaseSetup, kind: "open", path: "b.dwg"},
		{phase: phaseLate, kind: "rotate", path: "b.dwg", target: "b.dwl", serial: 2},
		{phase: phaseLate, kind: "toggle-readers", path: "b.dwl"},
		{phase: phaseLate, kind: "rename", path: "b.dwl", target: "b.dwg~"},
		{phase: phaseLate, kind: "toggle-readers", path: "b.dwg~"},
	}}})
	require.Empty(t, violation, details)
}

func TestSetDoesNotWaitForTheReplacementOfAnOpenMember(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"run.log", "run.res"}, func(f *testCluster, alice, bob user) {
		alice.rename("run.log", "run.log.1")
		alice.edit("run.log")
		alice.rewrite("aaa", "run.res")
		f.world.Sleep(8 * time.Second)
		require.Equal(t, "aaa", bob.read("run.res"))
	})
}
