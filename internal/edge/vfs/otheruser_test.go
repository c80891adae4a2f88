package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedSaveLooksTheSameToThePreviousEditor(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		otherUser := f.leeds.as(3)
		previous, _ := otherUser.edit("plan.dwg")
		author.edit("plan.dwg")
		otherUser.close(previous)
		author.write("sav1.tmp", "next")
		author.rename("plan.dwg", "old1.tmp")
		f.leeds.restart()
		f.healAndCommit()
		require.Equal(t, map[string]string{"old1.tmp": "base", "sav1.tmp": "next"}, otherUser.readTree(""))
		author.rename("sav1.tmp", "plan.dwg")
		require.Equal(t, "next", otherUser.read("plan.dwg"))
	})
}

func TestSaveThatAnotherUserReplacesInASetsCopyIsNamedAfterTheDocument(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Roads.shp", "Roads.dbf"}, func(f *testCluster, alice, bob user) {
		carol := f.leeds.as(3)
		carol.read("Roads.shp")
		alice.rewrite("aa1", "Roads.shp")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.rewrite("aa2", "Roads.shp")
		carol.write("Roads.shp", "ccc")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.healAndCommit()
		f.requireSets(map[string]string{"Roads.shp": "aa1", "Roads.dbf": "bbb", "Roads~2.shp": "ccc", "Roads~2.dbf": "old", "Roads~1.shp": "aa2"})
	})
}
