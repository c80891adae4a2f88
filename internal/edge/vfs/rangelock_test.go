package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func (u user) tryLockRange(handle filesystem.HandleID) (filesystem.RangeLock, error) {
	return u.fs.LockRange(u.caller, handle)
}

// lockForReading opens path read-only and takes a byte-range lock.
func (u user) lockForReading(t *testing.T, path string) (filesystem.HandleID, filesystem.RangeLock) {
	handle := u.openWithFlags(path, filesystem.OpenFlags{})
	lock, err := u.tryLockRange(handle)
	require.NoError(t, err)
	return handle, lock
}

func TestRangeLockKeepsTheLeaseOfItsSet(t *testing.T) {
	t.Parallel()
	for locked, others := range map[string][]string{"parts.db": {"parts.db", "parts.db-wal"}, "roads.dbf": {"roads.dbf", "roads.shp"}} {
		runWithFiles(t, []string{"parts.db", "roads.dbf", "roads.shp"}, func(f *testCluster, writer, reader user) {
			_, lock := reader.lockForReading(t, locked)
			f.world.Sleep(5 * time.Minute) // an idle lease is returned sooner
			for _, other := range others {
				_, err := writer.tryOpen(other, forWriting)
				f.requireRefusal(err, "perth")
			}
			_, err := writer.tryLockRange(writer.openWithFlags(locked, filesystem.OpenFlags{}))
			f.requireRefusal(err, "perth")
			f.requireOpenFileCount(1)
			require.Equal(t, "old", writer.read(locked), "a read needs no lease")
			lock.Release()
			writer.rewrite("new", others...)
		})
	}
}

func TestRangeLockIsRefusedWhileAnotherOfficeHasAJournalOpen(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-wal"}, func(f *testCluster, writer, reader user) {
		writer.edit("parts.db-wal")
		_, err := reader.tryLockRange(reader.openWithFlags("parts.db", filesystem.OpenFlags{}))
		f.requireRefusal(err, "leeds")
	})
}

func TestRangeLockThroughASupersededHandleFails(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(_ *testCluster, writer, reader user) {
		reader = reader.startClient(7)
		older := reader.openWithFlags("parts.db", filesystem.OpenFlags{})
		writer.rewrite("new", "parts.db") // the reader's office learns of it with the grant
		_, err := reader.tryLockRange(older)
		require.ErrorIs(t, err, filesystem.ErrStale)
		newer, lock := reader.lockForReading(t, "parts.db")
		require.Equal(t, "new", reader.readHandle(newer))
		require.Len(t, lock.SupersededHandles, 1)
		require.Equal(t, older, lock.SupersededHandles[0].Handle)
	})
}

func TestOnlyTheHolderLocksARangeInAnOutage(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, holder, other user) {
		require.Equal(t, "old", other.read("parts.db"))
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(8 * time.Second)
		holder.lockForReading(t, "parts.db")
		_, err := other.tryLockRange(other.openWithFlags("parts.db", filesystem.OpenFlags{}))
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestRangeLockThatOutlastsItsLeaseAdmitsNoOther(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-shm"}, func(f *testCluster, reader, writer user) {
		reader = reader.startClient(7)
		database, _ := reader.lockForReading(t, "parts.db")
		index, _ := reader.edit("parts.db-shm")
		f.cutUntilRegrant()
		_, err := reader.tryLockRange(database)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		writer.rewrite("new", "parts.db")
		f.healAndCommit()
		_, err = reader.tryLockRange(index)
		require.ErrorIs(t, err, filesystem.ErrStale)
	})
}

func TestEditorLocksARangeOnItsBranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.ods"}, func(f *testCluster, editor, _ user) {
		handle, _ := editor.edit("plan.ods")
		f.cutUntilRegrant()
		_, err := editor.tryLockRange(handle)
		require.NoError(t, err)
		editor.lockForReading(t, "plan.ods")
		for _, other := range []user{f.leeds.as(3), editor.startClient(9)} {
			_, err = other.tryLockRange(other.openWithFlags("plan.ods", filesystem.OpenFlags{}))
			f.requireRefusal(err, "leeds")
		}
	})
}

func TestLogOfAnOutageCommitsWithItsDatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		reader.write("parts.db-wal", "earlier")
		f.waitUntilConverged()
		reader.unlink("parts.db-wal")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		database, _ := writer.edit("parts.db")
		f.leeds.IsCut = true
		log, err := writer.tryOpen("parts.db-wal", forWriting)
		require.NoError(t, err)
		writer.saveAndSync("one", log, database)
		_, err = reader.tryOpen("parts.db-wal", forWriting)
		f.requireRefusal(err, "leeds")
		f.healAndCommit()
		writer.saveAndClose("two", log, database)
		f.requireTree(map[string]string{"parts.db": "two", "parts.db-wal": "two"})
	})
}

func TestLostJournalHandleEndsWithItsUsersCloseOfTheDatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-journal"}, func(f *testCluster, writer, reader user) {
		writer.edit("parts.db")
		writer.edit("parts.db-journal")
		writer.restart()
		f.world.Sleep(5 * time.Second)
		otherUser := f.leeds.as(3)
		handle, _ := otherUser.edit("parts.db")
		otherUser.close(handle)
		_, err := reader.tryOpen("parts.db-journal", forWriting)
		f.requireRefusal(err, "leeds")
		handle, _ = writer.edit("parts.db")
		writer.close(handle)
		reader.lockForReading(t, "parts.db")
	})
}
