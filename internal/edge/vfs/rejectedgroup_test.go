package vfs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// parseNameCalls reverses nameCall.String for a list with semicolons.
func parseNameCalls(text string) (calls []nameCall) {
	for index, step := range strings.Split(text, ";") {
		fields := append(strings.Fields(strings.Replace(step, ":", " ", 1)), "")
		calls = append(calls, nameCall{phase: int(fields[0][0] - '0'), kind: fields[1], path: fields[2], target: fields[3], serial: index})
	}
	return calls
}

func requireNameScenario(t *testing.T, scenario nameScenario, calls string) {
	scenario.isCut, scenario.calls = true, parseNameCalls(calls)
	for _, scenario.isProcessPerCall = range []bool{false, true} {
		violation, details := runNameScenario(t, &nameRun{nameScenario: scenario})
		require.Empty(t, violation, details)
	}
}

// findDirectoryOfOtherShard returns a name for a new directory in the root that is not in the root's shard.
func findDirectoryOfOtherShard() string {
	for index := 0; ; index++ {
		name := fmt.Sprint("other", index)
		if namespace.SelectShard(namespace.DeriveDirectoryID(namespace.NewKey(namespace.RootID, name), 0), 4) != namespace.SelectShard(namespace.RootID, 4) {
			return name
		}
	}
}

func TestContestedGroupKeepsAllContents(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string]string{
		"rotation":                 "1:write a.log; 1:open a.log; 1:sync a.log; 1:rotate a.log a.log.1; 3:write a.log.1",
		"second rename":            "0:mkdir DIR; 0:write a.dwg; 1:rotate a.dwg DIR/a.dwg; 1:rename DIR/a.dwg DIR/b.dwg; 3:write DIR/b.dwg",
		"backup becomes a drawing": "0:write b.dwg; 0:open b.dwg; 1:save b.dwg; 1:sleep .; 1:save b.dwg; 1:sleep .; 1:rename b.bak option.dwg; 1:close b.dwg; 3:write b.dwg",
		"move out of a removed directory": "1:mkdir new; 1:write new/b.dwg; 1:open new/b.dwg; 1:save new/b.dwg; 1:close new/b.dwg;" +
			"1:sleep .; 1:unlink new/b.bak; 1:rename new/b.dwg b.dwg; 1:rmdir new; 3:write b.dwg",
		"database with its log":  "0:mkdir DIR; 0:write x.db; 0:write x.db-wal; 1:rename x.db DIR/x.db; 1:rename x.db-wal DIR/x.db-wal; 3:write DIR/x.pdf",
		"source edited by Perth": "0:write a.dwg; 0:open a.dwg; 2:rename a.dwg final.dwg; 2:sync final.dwg; 3:write a.dwg",
	} {
		t.Run(name, func(t *testing.T) {
			requireNameScenario(t, nameScenario{isExpired: true, isContested: true}, strings.ReplaceAll(calls, "DIR", findDirectoryOfOtherShard()))
		})
	}
}

func TestUncontestedGroupTakesEffectWhole(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string]string{
		"renames":                   "0:write plan; 0:write draft; 1:rename plan old; 1:rename draft plan; 1:open plan; 2:sync plan",
		"rotation":                  "0:write a.log; 0:open a.log; 1:sync a.log; 1:rotate a.log a.log.1; 1:open a.log; 2:sync a.log",
		"two shards":                "0:mkdir DIR; 0:write a; 0:write DIR/b; 1:rename DIR/b DIR/c; 1:rename a DIR/b; 1:open DIR/b; 2:sync DIR/b; 2:chmod DIR/b",
		"set with a moved member":   "0:mkdir DIR; 0:write r.shp; 0:write r.qix; 0:write DIR/new; 1:unlink r.qix; 1:rename DIR/new r.dbf; 1:open r.shp; 2:sync r.shp",
		"deleted journal":           "0:write x.db; 0:open x.db; 1:write x.db-journal; 1:sync x.db; 1:unlink x.db-journal; 1:close x.db",
		"temporary file of the set": "0:write plan.json; 1:write plan.tmp; 1:rename plan.tmp plan.json",
	} {
		t.Run(name, func(t *testing.T) {
			requireNameScenario(t, nameScenario{isExpired: true}, strings.ReplaceAll(calls, "DIR", findDirectoryOfOtherShard()))
		})
	}
}

func TestRejectedChangeOfANamedStreamIsKept(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		require.NoError(t, alice.fs.SetXattr(alice.caller, alice.stat("plan.dwg").Node, modelStreamName, []byte("note"), filesystem.XattrSet))
		f.cutUntilRegrant()
		bob.revise("plan.dwg", "bbb")
		f.healAndCommit()
		f.requireSets(map[string]string{"plan.dwg": "bbb", "plan~1.dwg": "old"})
	})
}

func TestSalvageKeepsAFileThatOnlyARenameHas(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		handle, _ := alice.edit("app.log")
		alice.saveAndSync("aa1", handle)
		alice.rename("app.log", "app.log.1")
		alice.write("app.log", "aa2")
		f.salvageRecords(f.leeds.listSaveRecords())
		f.requireTree(map[string]string{"app.log": "aa2", "app.log.1": "aa1"})
	})
}

func TestRemovalOfAnUnsentDirectoryKeepsADueCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, otherUser := f.startOutage(), f.leeds.as(3)
		alice.mkdir("scratch")
		_, err := alice.fs.SetAttributes(alice.caller, alice.stat("scratch").Node, 0, filesystem.Change{Mode: new(uint32(0o750))})
		require.NoError(t, err)
		alice.write("scratch/notes.txt", "base")
		f.world.Sleep(3 * time.Second)
		otherUser.revise("scratch/notes.txt", "ccc1")
		f.world.Sleep(3 * time.Second)
		alice.write("scratch/notes.txt", "aaa1")
		f.world.Sleep(3 * time.Second)
		alice.rename("scratch/notes.txt", "notes.txt")
		require.NoError(t, alice.tryRemoveDirectory("scratch"))
		f.healAndCommit()
		f.requireSets(map[string]string{"plan.dwg": "base", "notes.txt": "aaa1", "scratch/notes~1.txt": "ccc1"})
		require.Zero(t, alice.stat("scratch").Inode.GetMode()&0o007, "the directory did not admit others")
	})
}

func TestDocumentNamedLikeAnOwnerFileGetsAVisibleCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"~$budget.xlsx"}, func(f *testCluster, alice, bob user) {
		handle, _ := alice.edit("~$budget.xlsx")
		f.cutUntilRegrant()
		bob.revise("~$budget.xlsx", "bbb")
		alice.saveAndClose("aaa", handle)
		f.healAndCommit()
		f.requireSets(map[string]string{"~$budget.xlsx": "bbb", "~$budget~1.xlsx": "aaa"})
	})
}

func TestBackupReplacesAnUncommittedFileOfItsName(t *testing.T) {
	t.Parallel()
	requireNameScenario(t, nameScenario{}, "0:write b.dwg; 0:write a; 1:rename a b.bak; 1:sleep .; 1:sleep .; 1:open b.dwg; 1:save b.dwg")
}

func TestDirectoryNamedLikeADivergedSetIsNoMember(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handles := alice.openAll(shapefile...)
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		bob.mkdir("Roads")
		alice.saveAndSync("aaa", handles...)
		f.healAndCommit()
		require.NoError(t, alice.fs.SetXattr(alice.caller, alice.stat("Roads").Node, "user.state", []byte("final"), filesystem.XattrSet))
		f.waitUntilConverged()
		require.Len(t, bob.stat("Roads").Inode.GetXattrs(), 1)
	})
}
