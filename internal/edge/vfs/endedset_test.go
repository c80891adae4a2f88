package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestEndSessionTakesTheWholeFileSet(t *testing.T) {
	t.Parallel()
	paths := []string{"site.gpkg", "site.gpkg-wal", "site.qml"}
	runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
		handles, log := alice.openAll(paths[:2]...), alice.stat("site.gpkg-wal").Node
		require.NoError(t, f.leeds.fs.EndSession(alice.getKey("site.gpkg")))
		bob.rewrite("bbb", paths...)
		f.waitUntilConverged()
		alice.saveAndSync("aa1", handles[1])
		expected := map[string]string{
			"site.gpkg": "bbb", "site.gpkg-wal": "bbb", "site.qml": "bbb", "site~1.gpkg": "old", "site~1.gpkg-wal": "aa1", "site~1.qml": "old",
		}
		f.requireSets(expected)
		alice.saveAndSync("aa2", handles[0])
		_, err := alice.fs.SetAttributes(alice.caller, log, handles[1], filesystem.Change{Size: new(uint64(0))})
		require.NoError(t, err)
		require.NoError(t, alice.fs.Fsync(handles[1]))
		expected["site~1.gpkg"], expected["site~1.gpkg-wal"] = "aa2", ""
		f.requireSets(expected)
	})
}

func TestSavesThroughTheHandlesOfAReplacedTreeGoToOneCopy(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		handles, otherUser := alice.openAll("Site.gdb/table", "Site.gdb/index/a.spx"), f.leeds.as(3)
		for _, member := range geodatabaseTree {
			otherUser.read("Site.gdb/" + member)
			otherUser.unlink("Site.gdb/" + member)
			otherUser.write("Site.gdb/"+member, "bbb")
		}
		f.world.Sleep(20 * time.Second)
		alice.saveAndClose("aaa", handles...)
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", fillTree("bbb")), "Site~1.gdb", map[string]string{"table": "aaa", "index/a.spx": "aaa"}))
		f.requireWholeTree()
	})
}

func TestMembersOfALargeSetAreRecalledTogether(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/own"}, func(f *testCluster, alice, bob user) {
		for index := range 200 {
			bob.write(fmt.Sprint("Site.gdb/t", index), "old")
		}
		f.world.Sleep(20 * time.Second)
		alice.listFiles("", filesystem.RootNode)
		handle, _ := alice.edit("Site.gdb/own")
		f.cutUntilRegrant()
		alice.saveAndClose("aaa", handle)
		f.waitForSetSaves()
		f.healAndCommit()
		require.Equal(t, "aaa", bob.read("Site.gdb/own"))
	})
}
