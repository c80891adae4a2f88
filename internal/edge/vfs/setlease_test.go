package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestOpenMemberKeepsItsSetFromOtherOffices(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"Roads.shp", "Roads.dbf"}, {"Roads.dbf", "Roads.shp"}, {"Plots.ind", "Plots.map"}, {"Site.gdb/table", "Site.gdb/logs/e.log"},
		{"Site.gdb/logs/e.log", "Site.gdb/table"}, {"Tower_backup/eperms.dat", "Tower.rvt"}, {"Tower.rvt", "Tower_backup/users.dat"},
	} {
		runWithTree(t, func(f *testCluster, alice, bob user) {
			alice.mkdir("Tower_backup")
			alice.rewrite("old", pair[:]...)
			f.world.Sleep(3 * time.Minute) // the leases of the directories and of absent names are returned
			handles := alice.openAll(pair[0])
			_, err := bob.tryOpen(pair[1], filesystem.OpenFlags{Write: true})
			f.requireRefusal(err, "leeds")
			alice.saveAndClose("aaa", handles...)
			bob.openAll(pair[1])
			require.Equal(t, "aaa", bob.read(pair[0]), "the hand-off of %s must bring the save of %s", pair[1], pair[0])
		})
	}
}

func TestNamesOutsideASetKeepTheirOwnLeases(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"plan.dwg", "plan.xlsx"}, {"Site.gdb/table", "Site.gdb/table.sr.lock"}, {"Old_backup/a.dwg", "Old_backup/b.dwg"}} {
		runWithTree(t, func(f *testCluster, alice, bob user) {
			alice.mkdir("Old_backup")
			alice.rewrite("old", pair[:]...)
			f.waitUntilConverged()
			alice.openAll(pair[0])
			bob.rewrite("bbb", pair[1])
		})
	}
}

func TestHolderOfASetEditsEveryMemberInAnOutage(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, _, bob user) {
		handles := bob.openAll("Roads.dbf")
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		bob.saveAndClose("bbb", append(handles, bob.openAll("Roads.shp", "Roads.shx")...)...)
		f.perth.IsCut = false
		f.waitUntilConverged()
		require.Equal(t, "bbb", f.leeds.as(1).read("Roads.shx"))
	})
}

func TestHandOffOfOneMemberCommitsTheBacklogOfItsSet(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return 3 * time.Second
			}
			return 0
		}
		alice.rewrite("aaa", "Roads.dbf")
		bob.openAll("Roads.shx")
		require.Equal(t, "aaa", bob.read("Roads.dbf"))
	})
}

func TestEditThatLostOnlyTheLeaseOfItsSetIsCheckedAsAWhole(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Site.gdb/table")
		f.cutUntilRegrant()
		bob.close(bob.openAll("Site.gdb/logs/e.log")[0])
		f.healAndCommit()
		f.world.Sleep(time.Minute)
		bob.rewrite("bbb", "Site.gdb/logs/e.log")
		f.waitUntilConverged()
		alice.saveAndClose("aaa", handles...)
		expected := addTree(map[string]string{}, "Site.gdb", map[string]string{"logs/e.log": "bbb"})
		f.requireSets(addTree(expected, "Site~1.gdb", map[string]string{"table": "aaa"}))
	})
}
