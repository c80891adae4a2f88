package vfs_test

// Several clients of one office save one document.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

// readEveryFile returns the contents of the root directory's files by name.
func (f *testCluster) readEveryFile() map[string]string {
	f.waitUntilConverged()
	reader, texts := f.perth.as(99), map[string]string{}
	entries, err := reader.fs.ReadDirectory(reader.caller, filesystem.RootNode)
	require.NoError(f, err)
	for _, entry := range entries {
		texts[entry.Name] = reader.read(entry.Name)
	}
	return texts
}

func TestResumedSaveOfAFileThatAnotherClientHasRenamedAwayFails(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"disconnect", "failover"} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle, _ := author.edit("plan.dwg")
				f.leeds.as(3).saveLikeAutoCAD("plan", "other")
				author.writeHandle(handle, "ne")
				f.world.Sleep(time.Second)
				saveInterruptions[name](author, handle)
				f.waitUntilConverged()
				_, err := author.tryOpen("plan.dwg", forWriting)
				require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
			})
		})
	}
}

func TestRejectedSaveThatAnotherUserHasReplacedOrDeletedIsKept(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(author, otherUser user){
		"the author continues the colleague's version": func(author, otherUser user) {
			otherUser.rename("plan.shp", "former")
			otherUser.write("plan.shp", "blind")
			otherUser.unlink("former")
			author.revise("plan.shp", "blind, continued")
		},
		"the colleague deletes it": func(_, otherUser user) { otherUser.unlink("plan.shp") },
	} {
		for _, isSet := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isSet=%t", name, isSet), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					author := f.leeds.as(1)
					if author.write("plan.shp", "base"); isSet {
						author.write("plan.dbf", "records")
					}
					f.waitUntilConverged()
					handle, _ := author.edit("plan.shp")
					f.leeds.IsCut = true
					author.writeHandle(handle, "kept edit")
					require.NoError(t, author.fs.Fsync(handle))
					change(author, f.leeds.as(3))
					author.close(handle)
					f.world.Sleep(regrantWait + 5*time.Second)
					f.perth.as(2).revise("plan.shp", "theirs")
					f.leeds.IsCut = false
					require.Contains(t, fmt.Sprint(f.readEveryFile(), f.readListedCopies()), "kept edit")
				})
			})
		}
	}
}

func TestRecoveryCopyOfAJournalGetsAStemOfItsOwn(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author := f.leeds.as(1)
		author.write("roads.db", "base")
		f.waitUntilConverged()
		database, _ := author.edit("roads.db")
		f.leeds.IsCut = true
		author.writeHandle(database, "ours")
		journal := author.openWithFlags("roads.db-wal", forOverwriting)
		author.writeHandle(journal, "half")
		saveInterruptions["disconnect"](author, journal)
		author.close(database)
		f.world.Sleep(regrantWait + 5*time.Second)
		f.perth.as(2).revise("roads.db", "theirs")
		f.leeds.IsCut = false
		texts := f.readEveryFile()
		require.Len(t, texts, 3)
		for name := range texts {
			require.NotContains(t, texts, name+"-wal")
		}
	})
}

func TestEachUserOfAReplacedFileGetsARecoveryCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		otherUserHandle, _ := f.leeds.as(3).edit("plan.dwg")
		f.leeds.as(4).write("new.tmp", "other")
		f.leeds.as(4).rename("new.tmp", "plan.dwg")
		first.writePart(handle, "ours", 0)
		first.writePart(otherUserHandle, "also", 0)
		first.close(handle)
		first.close(otherUserHandle)
		f.requireTree(map[string]string{"plan.dwg": "other", leedsCopy: "ours", "plan (conflict, leeds, user3": "also"})
	})
}

func TestSaveThroughAHandleOfADeletedBackupIsKept(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		for _, text := range []string{"other", "again"} {
			otherUserHandle, _ := f.leeds.as(3).edit("plan.dwg")
			f.leeds.as(3).saveLikeAutoCAD("plan", text)
			first.close(otherUserHandle)
		}
		first.writePart(handle, "kept edit", 0)
		first.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "again", "plan.bak": "other", leedsCopy: "kept edit"})
	})
}

func TestDisconnectInTheRetryOfAFailedSaveMakesNoHead(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		idleHandle, _ := f.leeds.as(3).edit("plan.dwg")
		handle := author.openWithFlags("plan.dwg", forOverwriting)
		require.Error(t, author.tryWriteAt(handle, "x", -1))
		require.Error(t, author.tryClose(handle))
		handle = author.openWithFlags("plan.dwg", forOverwriting)
		author.writeHandle(handle, "ha")
		saveInterruptions["disconnect"](author, handle)
		author.close(idleHandle)
		require.Equal(t, "base", f.readEveryFile()["plan.dwg"])
	})
}

func TestRemovalOfASavesTemporaryDirectoryDoesNotWaitForItsOwnEditSession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.mkdir("work")
		f.waitUntilConverged()
		otherUser := f.leeds.as(3)
		otherUser.rename("plan.dwg", "former") // the handle keeps an edit session on this name
		otherUser.unlink("former")
		otherUser.write("plan.dwg", "base")
		first.write("new", "saved")
		first.rename("plan.dwg", "work/plan.dwg")
		first.rename("new", "plan.dwg")
		first.unlink("work/plan.dwg")
		deadline := f.world.Now() + time.Minute
		first.caller.IsInterrupted = func() bool { return f.world.Now() > deadline }
		require.NoError(t, first.fs.RemoveDirectory(first.caller, filesystem.RootNode, "work"))
		first.close(handle)
		require.Equal(t, "saved", f.readEveryFile()["plan.dwg"])
	})
}

func TestUnfinishedSaveOfAReplacedFileDoesNotSupersedeAFinishedOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		f.leeds.as(4).write("new.tmp", "other")
		f.leeds.as(4).rename("new.tmp", "plan.dwg")
		first.writePart(handle, "kept edit", 0)
		first.writeHandle(handle, "ha")
		saveInterruptions["disconnect"](first, handle)
		require.Contains(t, fmt.Sprint(f.readEveryFile()), "kept edit")
	})
}

func TestDirectoryWithTheStemOfABranchCanBeRemoved(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("plan.dbf", "records")
		f.waitUntilConverged()
		f.cutUntilRegrant()
		second.revise("plan.dwg", "theirs")
		first.writePart(handle, "ours", 0)
		f.leeds.IsCut = false
		f.waitUntilConverged()
		first.mkdir("plan.work")
		err := errors.New("rmdir has not returned")
		f.leeds.Process.Go(func() { err = first.fs.RemoveDirectory(first.caller, filesystem.RootNode, "plan.work") })
		f.world.Sleep(time.Minute)
		require.NoError(t, err)
		first.close(handle)
	})
}

func TestResumedSaveOfAFileThatAnotherClientHadJustRenamedIntoPlaceFails(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"disconnect", "failover"} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				f.leeds.as(3).write("draft.dwg", "other")
				f.waitUntilConverged()
				f.leeds.as(3).rename("draft.dwg", "plan.dwg")
				handle, _ := author.edit("plan.dwg")
				author.writeHandle(handle, "ne")
				f.world.Sleep(time.Second)
				saveInterruptions[name](author, handle)
				f.waitUntilConverged()
				_, err := author.tryOpen("plan.dwg", forWriting)
				require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
			})
		})
	}
}
