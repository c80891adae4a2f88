package vfs_test

// These tests assert the defined outcomes that a checker has taken for failures; see journal/suspected-losses.md.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
)

func TestFileThatTwoOfficesMoveAcrossAnOutageBecomesTwoIndependentFiles(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"mail.eml"}, func(f *testCluster, alice, bob user) {
		alice.revise("mail.eml", "mail")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.rename("mail.eml", "leeds.eml")
		f.world.Sleep(regrantWait)
		bob.rename("mail.eml", "perth.eml")
		f.healAndCommit()
		f.requireTree(map[string]string{"leeds.eml": "mail", "perth.eml": "mail"})
		require.Equal(t, []string{"mail", "mail"}, f.readConflictCopies())
		require.Equal(t, []string{"mail"}, f.readListedCopies()) // of the source, which stays as perth.eml
		alice.revise("leeds.eml", "reply")
		f.requireTree(map[string]string{"leeds.eml": "reply", "perth.eml": "mail"})
	})
}

func TestReloadOfAnOwnVersionAfterARejectedSaveMakesOnlyAListedCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Roads.shp", "Roads.dbf"}, func(f *testCluster, alice, bob user) {
		alice.startClient(1).revise("Roads.shp", "committed")
		f.waitUntilConverged()
		editor := alice.startClient(2)
		handle, _ := editor.edit("Roads.shp")
		f.cutUntilRegrant()
		bob.revise("Roads.dbf", "theirs")
		editor.saveAndClose("rejected!", handle)
		f.healAndCommit()
		listed, fileCount := f.readListedCopies(), len(alice.listFiles("", filesystem.RootNode))
		require.Contains(t, f.readConflictCopies(), "rejected!")
		alice.startClient(3).revise("Roads.shp", "RELOADED!")
		f.waitUntilConverged()
		require.ElementsMatch(t, append(listed, "committed"), f.readListedCopies())
		require.Len(t, alice.listFiles("", filesystem.RootNode), fileCount)
	})
}

func TestFileCreatedAtOnceAfterARenameContinuesTheRenamedDocument(t *testing.T) {
	t.Parallel()
	for pause, expectedListed := range map[time.Duration][]string{0: {"new file"}, idletime.StalledSaveTimeout: nil} {
		t.Run(pause.String(), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, otherUser := f.leeds.as(1), f.leeds.as(3)
				alice.startClient(1).write("first.dgn", "original")
				f.waitUntilConverged()
				mover := otherUser.startClient(2)
				mover.revise("first.dgn", "revised")
				f.waitUntilConverged()
				mover.rename("first.dgn", "second.dgn")
				mover.rename("second.dgn", "first.dgn")
				f.world.Sleep(pause)
				otherUser.startClient(3).write("second.dgn", "new file")
				f.waitUntilConverged()
				listed := f.readListedCopies()
				alice.startClient(4).revise("second.dgn", "NEW EDIT")
				f.requireTree(map[string]string{"first.dgn": "revised", "second.dgn": "NEW EDIT"})
				require.ElementsMatch(t, append(listed, expectedListed...), f.readListedCopies())
			})
		})
	}
}
