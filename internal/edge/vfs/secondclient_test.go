package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"

	"github.com/stretchr/testify/require"
)

func TestAnotherClientsCloseDoesNotSaveAnEmptyReplacement(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.unlink("plan.dwg")
		author.openPlan(forWriting)
		scanner := f.leeds.as(3)
		scanner.close(scanner.openPlan(forWriting))
		f.leeds.restart()
		f.world.Sleep(10 * time.Second)
		require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
	})
}

func TestNewFileDoesNotSupersedeASaveThatAnotherClientMovedAway(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		first, second := f.leeds.as(3).startClient(1), f.leeds.as(3).startClient(2)
		held := author.openPlan(forWriting)
		moved := first.openPlan(forOverwriting)
		first.writeHandle(moved, "first")
		first.rename("plan.dwg", "sav1.tmp")
		first.close(moved)
		handle := second.openPlan(forWriting)
		f.cutUntilRegrant()
		second.writeHandle(handle, "second")
		second.close(handle)
		author.close(held)
		f.healAndCommit()
		require.Contains(t, f.readConflictCopies(), "first")
	})
}

func TestReadDuringASaveDoesNotHideTheVersionThatItBeganWith(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).write("plan.dwg", "base")
		f.waitUntilConverged()
		editor := f.leeds.as(1).startClient(1)
		editor.read("plan.dwg")
		editor.write("next.dat", "stale")
		editor.startClient(2).write("plan.dwg", "own")
		editor.read("plan.dwg")
		f.waitUntilConverged()
		f.perth.as(4).write("plan.dwg", "theirs")
		f.waitUntilConverged()
		editor.rename("next.dat", "plan.dwg")
		f.waitUntilConverged()
		require.Contains(t, slices.Collect(maps.Values(editor.readTree(""))), "theirs")
	})
}

func TestClientThatLoadsAfterAnOutageDoesNotInheritItsUsersLaterSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.as(1).read("plan.dwg")
		f.cutUntilRegrant()
		f.perth.as(2).write("plan.dwg", "theirs")
		f.healAndCommit()
		editor := f.leeds.as(1).startClient(1)
		editor.read("plan.dwg")
		editor.startClient(2).revise("plan.dwg", "other client")
		editor.write("plan.dwg", "stale")
		f.waitUntilConverged()
		require.Contains(t, slices.Collect(maps.Values(editor.readTree(""))), "other client")
	})
}

func TestPlotAfterABranchIsStillAPlot(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, blindWriter user) {
		handle := blindWriter.openPlan(forWriting)
		f.cutUntilRegrant()
		f.perth.as(2).write("plan.dwg", "theirs")
		blindWriter.write("plan.dwg", "branch")
		blindWriter.close(handle)
		f.healAndCommit()
		blindWriter.write("plan.dwg", "plot")
		f.waitUntilConverged()
		f.perth.as(2).write("plan.dwg", "last")
		f.waitUntilConverged()
		require.NotContains(t, slices.Collect(maps.Values(blindWriter.readTree(""))), "plot")
	})
}

func TestDeletedBackupOfAHandlelessEditorIsNotListed(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		for _, text := range []string{"second", "third"} {
			f.perth.as(uint32(len(text))).revise("plan.dwg", "before "+text)
			f.waitUntilConverged()
			author.read("plan.dwg")
			author.rename("plan.dwg", "plan.dwg~")
			author.write("plan.dwg", text)
			author.unlink("plan.dwg~")
			f.waitUntilConverged()
		}
		require.ElementsMatch(t, []string{"before second", "before third"}, f.readListedCopies())
	})
}

// readConflictCopies returns the contents of all conflict copies, whether visible, applied or listed.
func (f *testCluster) readConflictCopies() (texts []string) {
	list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}
	for _, conflict := range f.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts() {
		texts = append(texts, string(f.Blobs[string(f.listVersions(conflict.GetCopy())[0].GetInode().GetContent().GetChunks()[0].GetHash())]))
	}
	return texts
}

func TestMemberThatABranchDeletesLeavesNoOpenConflict(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Roads.shp", "Roads.dbf"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Roads.shp")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.shp")
		alice.saveAndSync("aaa", handles...)
		f.waitForSetSaves()
		f.healAndCommit()
		require.Len(t, f.readConflictCopies(), 2)
		alice.unlink("Roads.dbf")
		alice.saveAndClose("ccc", handles...)
		f.waitUntilConverged()
		list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{}}
		conflicts := f.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts()
		require.Len(t, conflicts, 1)
		require.Equal(t, "roads.shp", conflicts[0].GetOriginal().GetName())
	})
}

func TestFailedWriteToAReplacedFileKeepsItsEarlierSave(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		f.leeds.as(3).write("next.dat", "theirs")
		f.leeds.as(3).rename("next.dat", "plan.dwg")
		author.saveAndSync("whole", handle)
		require.NoError(t, author.tryWriteAt(handle, "ha", 0))
		require.Error(t, author.tryWriteAt(handle, oversizedText, 2))
		require.Error(t, author.tryClose(handle))
		f.waitUntilConverged()
		require.Contains(t, f.readConflictCopies(), "whole")
	})
}

func TestSaveToAFileThatAnotherClientMadeABackupIsKept(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		created := author.openWithFlags("new.dwg", forWriting)
		author.saveAndSync("first", created)
		author.startClient(1).rename("plan.dwg", "plan.bak")
		author.startClient(1).rename("new.dwg", "new.bak")
		author.saveAndClose("next", handle)
		author.saveAndClose("second", created)
		f.world.Sleep(3 * time.Minute)
		require.Subset(t, f.readConflictCopies(), []string{"next", "second"})
	})
}

func TestVersionThatAnUnfinishedSaveLeftInTheBackupIsListed(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("notes.txt", "notes")
		f.waitUntilConverged()
		author.rename("plan.dwg", "plan.bak")
		author.rename("notes.txt", "notes.bak")
		author.write("list.txt", "uncommitted")
		author.rename("list.txt", "list.bak")
		f.waitUntilConverged()
		for _, name := range []string{"plan.dwg", "notes.txt", "list.txt"} {
			f.perth.as(2).write(name, "new")
		}
		require.ElementsMatch(t, []string{"base", "notes", "uncommitted"}, f.readListedCopies())
	})
}

func TestMovedFileThatIsReplacedUnseenSurvivesARejection(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("plan.dxf", "scratch")
		author.unlink("plan.dxf")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		author.rename("plan.dwg", "plan.dxf")
		handle := f.leeds.as(3).openWithFlags("plan.dxf", forOverwriting)
		f.cutUntilRegrant()
		f.leeds.as(3).saveAndClose("blind", handle)
		f.healAndCommit()
		require.Contains(t, f.readConflictCopies(), "base")
	})
}

func TestResumedSaveFailsWhileAnotherHandleKeepsItsReplacedFileOpen(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.startClient(1).edit("plan.dwg")
		f.leeds.as(3).unlink("plan.dwg")
		f.leeds.as(3).write("plan.dwg", "theirs")
		require.NoError(t, author.tryWriteAt(handle, "ne", 0))
		author.fs.Abandon(handle)
		author.fs.Release(handle)
		_, err := author.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
	})
}

func TestReloadOfAnAbandonedSaveEndsTheProof(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		otherUser := f.leeds.as(3)
		handle := otherUser.openPlan(forOverwriting)
		otherUser.writeHandle(handle, "blind")
		require.Equal(t, "blind", author.read("plan.dwg"))
		otherUser.fs.Abandon(handle)
		otherUser.fs.Release(handle)
		author.write("plan.dwg", "from blind")
		require.Equal(t, []string{"base"}, f.readListedCopies())
	})
}
