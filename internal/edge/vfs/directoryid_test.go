package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
)

func TestDirectoryMoveThatClosesACycleCommits(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		requireNameScenario(t, nameScenario{hasFailover: hasFailover},
			"0:write survey; 1:mkdir old; 1:rename survey old/data; 1:sleep .; 1:mkdir survey; 1:move-directory old survey/old; 1:write survey/plan.dwg")
	}
}

func TestDirectoryOfAnOutageDoesNotFollowAnotherOfficesRename(t *testing.T) {
	t.Parallel()
	for _, isRecreated := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			alice, bob := f.startOutage(), f.perth.as(2)
			f.world.Sleep(regrantWait)
			bob.mkdir("New folder")
			bob.write("New folder/salaries", "bbb")
			bob.rename("New folder", "HR")
			expected := map[string]string{"plan.dwg": "base", "HR/salaries": "bbb", "New folder/sub/site": "aa1", "New folder/open": "aa2", "New folder/open~1": "aa3"}
			if isRecreated {
				bob.mkdir("New folder")
				bob.write("New folder/shared", "bbb")
				expected["New folder/shared"] = "bbb"
			}
			alice.mkdir("New folder")
			alice.mkdir("New folder/sub")
			alice.write("New folder/sub/site", "aa1")
			handle, _ := alice.edit("New folder/open")
			alice.saveAndSync("aa2", handle)
			f.healAndCommit()
			f.world.Sleep(5 * time.Second)
			alice.saveAndClose("aa3", handle)
			f.requireSets(expected)
		})
	}
}

func TestOrphanedHandleFollowsItsUnsentDirectory(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			alice := f.startOutage()
			alice.mkdir("New folder")
			handle, _ := alice.edit("New folder/site.dwg")
			alice.saveAndSync("aa1", handle)
			require.NoError(t, f.leeds.fs.EndSession(alice.getKey("New folder/site.dwg")))
			expected := map[string]string{"plan.dwg": "base", "bridge/site.dwg": "aa1", "bridge/site~1.dwg": "aa2"}
			if isRemoved {
				alice.unlink("New folder/site.dwg")
				require.NoError(t, alice.tryRemoveDirectory("New folder"))
				expected = map[string]string{"plan.dwg": "base", "site~1.dwg": "aa2"}
			} else {
				alice.rename("New folder", "bridge")
			}
			alice.saveAndClose("aa2", handle)
			f.healAndCommit()
			f.requireSets(expected)
		})
	}
}

func TestOriginFollowsAnUnsentDirectory(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			alice := f.startOutage()
			alice.mkdir("New folder")
			alice.rename("plan.dwg", "New folder/moved.dwg")
			f.world.Sleep(5 * time.Second)
			alice.rename("New folder/moved.dwg", "final.dwg")
			expected := namespace.NewKey(namespace.RootID, "plan.dwg")
			if isRemoved {
				require.NoError(t, alice.tryRemoveDirectory("New folder"))
			} else {
				alice.rename("New folder", "issued")
				expected = namespace.NewKey(alice.stat("issued").Inode.GetFileId(), "moved.dwg")
			}
			f.healAndCommit()
			f.waitUntilConverged()
			require.Equal(t, expected, namespace.DecodeKey(f.perth.as(2).stat("final.dwg").Inode.GetOrigin().GetKey()))
		})
	}
}

func TestRewrittenRecordHasTheFeedPositionOfItsNewShard(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, name := f.leeds.as(1), f.perth.as(2), findDirectoryOfOtherShard()
		first := "first"
		for namespace.SelectShard(namespace.DeriveDirectoryID(namespace.NewKey(namespace.RootID, first), 0), 4) != namespace.SelectShard(namespace.RootID, 4) {
			first += "x"
		}
		for index := range 20 { // advances the feed of the shard of first
			alice.write(fmt.Sprint("plot", index), "old")
			alice.unlink(fmt.Sprint("plot", index))
			f.waitUntilConverged()
		}
		f.world.Sleep(20 * time.Second)
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.mkdir(first)
		alice.rewrite("aaa", first+"/roads.shp", first+"/roads.dbf")
		alice.rename(first, name)
		bob.mkdir(name)
		bob.rewrite("bbb", name+"/roads.shp", name+"/roads.dbf", name+"/roads.prj")
		f.world.Sleep(10 * time.Second)
		f.healAndCommit()
		f.requireSets(map[string]string{
			name + "/roads.shp": "bbb", name + "/roads.dbf": "bbb", name + "/roads.prj": "bbb", name + "/roads~1.shp": "aaa", name + "/roads~1.dbf": "aaa",
		})
	})
}

func TestDirectoryOfAnOutageHidesNoFileOfTheRenamedOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.startOutage(), f.perth.as(2)
		f.world.Sleep(regrantWait)
		bob.mkdir("New folder")
		bob.write("New folder/notes", "bbb")
		bob.rename("New folder", "HR")
		alice.mkdir("New folder")
		alice.write("New folder/notes", "aa1")
		f.world.Sleep(5 * time.Second)
		f.healAndCommit()
		f.requireTree(map[string]string{"plan.dwg": "base", "HR/notes": "bbb", "New folder/notes": "aa1"})
	})
}
