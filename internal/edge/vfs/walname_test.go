package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func (u user) tryCreateLog() (filesystem.HandleID, error) {
	_, result, err := u.fs.Create(u.caller, filesystem.RootNode, "parts.db-wal", 0o666, forWriting)
	return result.Handle, err
}

func TestReaderCannotTakeTheNameOfAWritersLog(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		f.world.Sleep(5 * time.Second)
		database, _ := writer.edit("parts.db")
		log, err := writer.tryCreateLog()
		require.NoError(t, err)
		_, err = reader.tryCreateLog()
		f.requireRefusal(err, "leeds")
		require.Empty(t, reader.read("parts.db-wal"), "the reader can open the log read-only")
		writer.saveAndClose("new", log, database)
		f.requireTree(map[string]string{"parts.db": "new", "parts.db-wal": "new"})
	})
}

func TestWriterCannotCreateALogThatAReaderHasOpen(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		f.world.Sleep(5 * time.Second)
		_, err := reader.tryCreateLog()
		require.NoError(t, err)
		writer.edit("parts.db")
		_, err = writer.tryCreateLog()
		f.requireRefusal(err, "perth")
	})
}

func TestLogOfAnOutageReplacesAReadersEmptyLog(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		reader.write("parts.db-wal", "earlier")
		f.waitUntilConverged()
		reader.unlink("parts.db-wal")
		f.waitUntilConverged()
		f.world.Sleep(5 * time.Second)
		database, _ := writer.edit("parts.db")
		f.leeds.isCut = true
		log, err := writer.tryCreateLog()
		require.NoError(t, err)
		writer.saveAndSync("one", log, database)
		emptyLog, err := reader.tryCreateLog()
		require.NoError(t, err)
		reader.close(emptyLog)
		f.world.Sleep(5 * time.Second)
		f.healAndCommit()
		writer.saveAndClose("two", log, database)
		f.requireTree(map[string]string{"parts.db": "two", "parts.db-wal": "two"})
	})
}

func TestReaderCreatesALogWhoseLastWriterIsCutOff(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		f.world.Sleep(5 * time.Second)
		database, _ := writer.edit("parts.db")
		log, err := writer.tryCreateLog()
		require.NoError(t, err)
		writer.close(log)
		writer.unlink("parts.db-wal")
		writer.saveAndClose("new", database)
		f.waitUntilConverged()
		f.leeds.isCut = true
		f.world.Sleep(8 * time.Second)
		for range 2 {
			log, err = reader.tryOpen("parts.db-wal", forWriting)
			require.NoError(t, err)
			reader.close(log)
			f.world.Sleep(5 * time.Second)
		}
		f.healAndCommit()
		f.requireTree(map[string]string{"parts.db": "new", "parts.db-wal": ""})
	})
}

func TestWritersLogSurvivesAReadersProvisionalLog(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, writer, reader user) {
		f.world.Sleep(5 * time.Second)
		database, _ := writer.edit("parts.db")
		log, err := writer.tryCreateLog()
		require.NoError(t, err)
		f.leeds.isCut = true
		writer.saveAndSync("one", log, database)
		f.world.Sleep(8 * time.Second)
		emptyLog, err := reader.tryOpen("parts.db-wal", forWriting)
		require.NoError(t, err)
		reader.close(emptyLog)
		f.world.Sleep(8 * time.Second)
		f.healAndCommit()
		writer.saveAndClose("two", log, database)
		f.requireTree(map[string]string{"parts.db": "two", "parts.db-wal": "two"})
	})
}

func TestReaderOfARemovedLogCannotCreateItsIndex(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-wal"}, func(f *testCluster, writer, reader user) {
		log := reader.openWithFlags("parts.db-wal", filesystem.OpenFlags{})
		writer.unlink("parts.db-wal")
		f.waitUntilConverged()
		_, _, err := reader.fs.Create(reader.caller, filesystem.RootNode, "parts.db-shm", 0o666, forWriting)
		f.requireRefusal(err, "leeds")
		reader.close(log)
		_, _, err = reader.fs.Create(reader.caller, filesystem.RootNode, "parts.db-shm", 0o666, forWriting)
		require.NoError(t, err)
	})
}
