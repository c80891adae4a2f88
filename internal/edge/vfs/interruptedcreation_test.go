package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

func TestNewFileKeepsTheDocumentThatAnInterruptedSaveHasRemoved(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.edit("plan.dwg")
		author.write("sav1.tmp", "next")
		author.rename("plan.dwg", "plan.bak")
		f.leeds.restart()
		f.world.Sleep(5 * time.Second)
		_, err := author.lookup("plan.dwg")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		author.write("plan.dwg", "unrelated")
		f.world.Sleep(5 * time.Second)
		require.Contains(t, f.readListedCopies(), "base")
	})
}

func TestOnlyANewFileAfterAFailedRenameKeepsTheRemovedDocument(t *testing.T) {
	t.Parallel()
	for _, isRenameRepeated := range []bool{false, true} {
		runFailedSave(t, func(f *testCluster, author user) {
			handle, _ := author.edit("plan.dwg")
			author.write("sav1.tmp", "next")
			author.rename("plan.dwg", "plan.bak")
			f.leeds.DurableErr = replica.ErrNoQuorum
			require.Error(t, author.tryRename("sav1.tmp", "plan.dwg"))
			f.leeds.DurableErr = nil
			author.close(handle)
			f.world.Sleep(time.Second)
			var expectedCopies []string
			if isRenameRepeated {
				author.rename("sav1.tmp", "plan.dwg")
			} else {
				author.write("plan.dwg", "unrelated")
				expectedCopies = []string{"base"}
			}
			f.world.Sleep(3 * time.Minute)
			require.ElementsMatch(t, expectedCopies, f.readListedCopies())
		})
	}
}
