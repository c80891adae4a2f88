package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestFileClosedJustBeforeALongFailureIsNotReopened(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.close(handle)
		f.leeds.Process.Kill()
		f.world.Sleep(regrantWait)
		second.edit("plan.dwg")
		f.leeds.restart()
		_, err := first.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "perth")
	})
}

func TestOtherUserCannotTakeTheNameOfAnInterruptedSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, _ := f.startEdit()
		otherUser := f.leeds.as(3)
		require.Equal(t, "base", otherUser.read("plan.dwg"))
		first.write("sav.tmp", "ours")
		first.unlink("plan.dwg")
		f.leeds.restart()
		for _, reader := range []user{first, otherUser} {
			_, err := reader.lookup("plan.dwg")
			require.ErrorIs(t, err, filesystem.ErrNotFound)
		}
		_, err := otherUser.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")

		first.rename("sav.tmp", "plan.dwg")
		otherUser.write("plan.dwg", "from base")
		f.requireTree(map[string]string{"plan.dwg": "from base", leedsCopy: "ours"})
	})
}

func TestEachSaveThatAnotherUserReplacesInALostSessionIsKept(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		otherUserHandle, _ := f.leeds.as(3).edit("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		for index, text := range []string{"save 1", "save 2", "save 3", "save 4"} {
			writer := []filesystem.HandleID{handle, otherUserHandle}[index%2]
			first.writeHandle(writer, text)
			require.NoError(t, f.leeds.fs.Fsync(writer))
		}
		first.close(handle)
		first.close(otherUserHandle)
		f.leeds.IsCut = false
		texts := f.readEveryFile()
		require.Equal(t, "theirs", texts["plan.dwg"])
		require.ElementsMatch(t, []string{"theirs", "save 1", "save 2", "save 3", "save 4"}, slices.Collect(maps.Values(texts)))
	})
}

func TestLibreOfficeKeepsItsLockBeforeItCreatesItsTemporaryFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write(".~lock.plan.dwg#", "owner")
		first.close(handle)
		first.unlink(".~lock.plan.dwg#")
		err := second.startWriteOpen("plan.dwg")
		f.world.Sleep(700 * time.Millisecond)
		first.write("lu1.tmp", "ours")
		f.world.Sleep(time.Second)
		f.requireRefusal(*err, "leeds")
	})
}

func TestFailedSaveKeepsNoLockOnceTheOwnerFileIsRemoved(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("plan.dwl", "owner")
		first.write("sav.tmp", "ours")
		first.close(handle)
		first.unlink("plan.dwl")
		f.world.Sleep(3 * time.Second)
		second.edit("plan.dwg")
	})
}

// failSaveOfOtherDocument leaves a temporary file whose rename to another document has been refused.
func (u user) failSaveOfOtherDocument() {
	u.testCluster.perth.as(2).edit("other.dwg")
	u.write("other.tmp", "other")
	u.testCluster.requireRefusal(u.tryRename("other.tmp", "other.dwg"), "perth")
}

func TestFailedSaveOfAnotherDocumentKeepsNoLock(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.failSaveOfOtherDocument()
		first.close(handle)
		second.edit("plan.dwg")
	})
}

func TestSaveOfAnotherDocumentDoesNotUnlockAStalledSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("sav.tmp", "ours")
		first.write("other.tmp", "other")
		first.rename("other.tmp", "other.dwg")
		first.close(handle)
		f.world.Sleep(2500 * time.Millisecond)
		_, err := second.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
	})
}
