package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointIsNotAppliedBesideAnotherOfficesJournal(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		database := alice.openAll("roads.gpkg")[0]
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "roads.gpkg-wal")
		alice.close(database)
		otherUser := f.leeds.as(3)
		otherUser.rewrite("aaa", "roads.gpkg")
		otherUser.unlink("roads.gpkg-wal")
		f.cutUntilRegrant()
		database = bob.openAll("roads.gpkg")[0]
		bob.rewrite("bbb", "roads.gpkg-wal")
		bob.close(database)
		f.waitUntilConverged()
		require.NoError(t, bob.fs.ReturnLeases(time.Minute))
		f.healAndCommit()
		f.requireSets(map[string]string{"roads.gpkg": "old", "roads.gpkg-wal": "bbb", "roads~1.gpkg": "aaa"})
	})
}
