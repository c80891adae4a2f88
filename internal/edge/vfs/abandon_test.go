package vfs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestOtherUserCannotSaveAbandonedWrites(t *testing.T) {
	t.Parallel()
	for _, writesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("writesFirst=", writesFirst), func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				otherUser := f.leeds.as(3)
				otherUserHandle, _ := otherUser.edit("plan.dwg")
				handle, _ := author.edit("plan.dwg")
				author.writeHandle(handle, "ne")
				if writesFirst {
					require.NoError(t, otherUser.tryWriteAt(otherUserHandle, "!", 3))
				} else {
					require.Equal(t, "nese", otherUser.readHandle(otherUserHandle))
				}
				saveInterruptions["disconnect"](author, handle)
				require.Equal(t, "base", f.leeds.as(4).read("plan.dwg"))
				if writesFirst {
					require.ErrorIs(t, otherUser.tryClose(otherUserHandle), filesystem.ErrSaveInterrupted)
				} else {
					require.ErrorIs(t, otherUser.tryWriteAt(otherUserHandle, "!", 3), filesystem.ErrSaveInterrupted)
					otherUser.close(otherUserHandle)
				}
				f.waitUntilConverged()
				require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
				require.Len(t, f.perth.as(2).readRootFiles(), 2, "the working copy must be a recovery copy")
			})
		})
	}
}

func TestOpenBeforeTheReleaseOfAnAbandonedHandleGetsTheLastVersion(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		author.fs.Abandon(handle)
		otherUser := f.leeds.as(3)
		otherUserHandle, text := otherUser.edit("plan.dwg")
		require.Equal(t, "base", text)
		author.close(handle)
		require.NoError(t, otherUser.tryWriteAt(otherUserHandle, "!", 3))
		otherUser.close(otherUserHandle)
		f.requireTree(map[string]string{"plan.dwg": "bas!", leedsCopy: "nese"})
	})
}

func TestAppenderContinuesAfterOneError(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		require.NoError(t, author.tryWriteAt(author.openWithFlags("plan.dwg", forWriting), "1", 5)) // the gap keeps it from becoming the head
		f.leeds.restart()
		f.waitUntilConverged()
		for _, offset := range []int64{4, 6} {
			handle := author.openWithFlags("plan.dwg", forWriting)
			require.ErrorIs(t, errors.Join(author.tryWriteAt(handle, "2", offset), author.tryClose(handle)), filesystem.ErrSaveInterrupted)
		}
		handle := author.openWithFlags("plan.dwg", forWriting)
		require.NoError(t, errors.Join(author.tryWriteAt(handle, "2", 4), author.tryClose(handle)))
		f.requireTree(map[string]string{"plan.dwg": "base2", leedsCopy: "base\x001"})
	})
}

func TestDatabaseCanSyncItsJournalAfterOneError(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		journal := author.openWithFlags("plan.dwg-journal", forWriting)
		author.writeHandle(journal, "undo")
		require.NoError(t, author.fs.Fsync(journal))
		author.writeHandle(journal, "more")
		f.leeds.restart()
		f.waitUntilConverged()
		_, err := author.tryOpen("plan.dwg-journal", forWriting)
		require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
		require.NoError(t, author.fs.Fsync(author.openWithFlags("plan.dwg-journal", forWriting)))
	})
}

func TestRefusedReplacementLeavesTheDocumentInItsBackup(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.perth.as(2).write("new.dat", "next")
		f.waitUntilConverged()
		f.perth.as(2).edit("new.dat")
		handle, _ := author.edit("plan.dwg")
		author.rename("plan.dwg", "plan.bak")
		f.requireRefusal(author.tryRename("new.dat", "plan.dwg"), "perth")
		author.close(handle)
		f.world.Sleep(3 * time.Minute)
		require.Equal(t, map[string]string{"plan.bak": "base", "new.dat": "next"}, f.perth.as(2).readTree(""))
	})
}

func TestZeroedRangeIsSaved(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		require.NoError(t, author.fs.ZeroRange(handle, 2, 1<<40))
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "ba\x00\x00"})
	})
}

func TestOtherUserWhoHasNotSeenAbandonedWritesContinuesOnTheLastVersion(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		otherUser := f.leeds.as(3)
		otherUserHandle, _ := otherUser.edit("plan.dwg")
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		saveInterruptions["disconnect"](author, handle)
		require.Equal(t, "base", otherUser.readHandle(otherUserHandle))
		_, err := author.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
		require.NoError(t, otherUser.tryWriteAt(otherUserHandle, "!", 3))
		otherUser.close(otherUserHandle)
		f.requireTree(map[string]string{"plan.dwg": "bas!", leedsCopy: "nese"})
	})
}
