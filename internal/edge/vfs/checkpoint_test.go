package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
)

func TestRemoteChangeSurvivesAnImmediateFailover(t *testing.T) {
	t.Parallel()
	for expected, change := range map[string]func(user, filesystem.HandleID){
		"nese": func(u user, handle filesystem.HandleID) { u.writeHandle(handle, "ne") },
		"ba": func(u user, handle filesystem.HandleID) {
			u.changeAttributes("plan.dwg", handle, filesystem.Change{Size: new(uint64(2))})
		},
	} {
		runFailedSave(t, func(f *testCluster, author user) {
			author.caller.IsRemote = true
			handle, _ := author.edit("plan.dwg")
			change(author, handle)
			f.leeds.restart()
			require.Equal(t, 1, f.leeds.fs.GetSummary().UncommittedCount)
			f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: expected})
		})
	}
}

func TestRemoteWriteToAnExistingFileWithATemporaryNameSurvivesAFailover(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("data.tmp", "rows")
		f.world.Sleep(idletime.StalledSaveTimeout + time.Minute)
		author.caller.IsRemote = true
		author.edit("plan.dwg")
		handle, _ := author.edit("data.tmp")
		author.writeHandle(handle, "ne")
		f.leeds.restart()
		f.waitUntilConverged()
		require.Contains(t, f.readConflictCopies(), "news")
	})
}

func TestRewriteKeepsACheckpointWhoseLossWasNotReported(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		require.NoError(t, author.tryWriteAt(author.openWithFlags("plan.dwg", forWriting), "12", 3))
		f.leeds.restart()
		f.world.Sleep(3 * time.Second)
		author.write("plan.dwg", "BASE")
		f.requireTree(map[string]string{"plan.dwg": "BASE", leedsCopy: "bas12"})
	})
}

func TestRemoteWriteToATemporaryFileSurvivesAFailoverAsAListedCopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		author.edit("plan.dwg")
		author.writeHandle(author.openWithFlags("results.tmp", forOverwriting), "rows")
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "base"})
		require.Contains(t, f.readConflictCopies(), "rows")
	})
}
