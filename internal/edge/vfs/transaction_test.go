package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

// connect opens parts.db for writing and locks it.
func (u user) connect() filesystem.HandleID {
	database := u.openWithFlags("parts.db", forWriting)
	_, err := u.tryLockRange(database)
	require.NoError(u.testCluster, err)
	return database
}

// runTransaction writes text to the journal with suffix, and then over the database.
func (u user) runTransaction(database filesystem.HandleID, suffix, text string) {
	journal := u.openWithFlags("parts.db"+suffix, forWriting)
	u.writePart(journal, "journal of "+text, 0)
	u.writePart(database, text, 0)
	u.close(journal)
}

// abandonTransaction writes text over the database, and leaves its rollback journal.
func (u user) abandonTransaction(text string) {
	database := u.connect()
	u.runTransaction(database, "-journal", text)
	u.close(database)
}

// rollBack reads the rollback journal, and writes text over the database.
func (u user) rollBack(text string) {
	database := u.connect()
	u.edit("parts.db-journal")
	u.writePart(database, text, 0)
}

// readKeptVersions returns the contents of all listed and visible copies.
func (f *testCluster) readKeptVersions() []string {
	listed, tree := f.readListedCopies(), f.leeds.as(0).readTree("")
	maps.DeleteFunc(tree, func(name, _ string) bool {
		return slices.Contains([]string{"parts.db", "parts.db-journal", "parts.db-wal"}, name)
	})
	return slices.AppendSeq(listed, maps.Values(tree))
}

func TestTransactionsMakeNoCopy(t *testing.T) {
	t.Parallel()
	connectors := map[string]func(user) filesystem.HandleID{
		"a lock": user.connect,
		"a cache": func(u user) filesystem.HandleID {
			database := u.openWithFlags("parts.db", forWriting)
			u.fs.MarkCached(database)
			u.readHandle(database)
			return database
		},
	}
	for name, connect := range connectors {
		for _, suffix := range []string{"-journal", "-wal"} {
			t.Run(name+" and "+suffix, func(t *testing.T) {
				runWithFiles(t, []string{"parts.db"}, func(f *testCluster, first, second user) {
					for index, otherUser := range []user{second, first, f.leeds.as(3), second, first, second, first} {
						client := otherUser.startClient(filesystem.ClientID(index))
						database := connect(client)
						if client.runTransaction(database, suffix, fmt.Sprint("row ", index)); index%2 == 1 { // the others leave their journals
							client.close(database)
							database = connect(client)
							client.unlink("parts.db" + suffix)
						}
						client.close(database)
						f.waitUntilConverged()
					}
					require.Empty(t, f.readKeptVersions())
					require.Equal(t, "row 6", second.read("parts.db"))
				})
			})
		}
	}
}

func TestRollbackOfAnotherOfficesTransactionMakesNoCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, alice, bob user) {
		alice.abandonTransaction("half")
		f.waitUntilConverged()
		bob.rollBack("back")
		require.Empty(t, f.readKeptVersions())
	})
}

func TestChangeOutsideATransactionKeepsTheVersion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change   func(client user)
		expected string
	}{
		"without a lock": {func(client user) {
			client.runTransaction(client.openWithFlags("parts.db", forWriting), "-journal", "new")
		}, "old"},
		"without a journal": {func(client user) { client.writePart(client.connect(), "new", 0) }, "old"},
		"from a journal that the client has not written": {func(client user) {
			client.startClient(8).write("parts.db-journal", "hot")
			database := client.connect()
			client.edit("parts.db-journal")
			client.writePart(database, "new", 0)
		}, "old"},
		"from the journal of a replaced database": {func(client user) {
			client.startClient(8).abandonTransaction("half")
			client.as(3).write("parts.db", "copied")
			client.rollBack("stale!")
		}, "copied"},
		"from a replaced journal": {func(client user) {
			client.startClient(8).abandonTransaction("half")
			client.as(3).write("parts.db-journal", "copied")
			client.rollBack("stale")
		}, "half"},
		"after an emptying": {func(client user) {
			database := client.connect()
			client.openWithFlags("parts.db-wal", forWriting)
			client.openWithFlags("parts.db", filesystem.OpenFlags{Write: true, Truncate: true})
			client.writePart(database, "new", 0)
		}, "old"},
		"over a save that the connection has missed": {func(client user) {
			database := client.connect()
			client.as(3).write("parts.db", "copied")
			client.runTransaction(database, "-journal", "stale!")
		}, "copied"},
		"from the log of a replaced database": {func(client user) {
			client.startClient(8).write("parts.db-wal", "outdated")
			client.as(3).write("parts.db", "copied")
			client.runTransaction(client.connect(), "-wal", "stale!")
		}, "copied"},
		"of the log of an empty database": {func(client user) {
			client.as(3).write("parts.db", "")
			client.as(3).write("parts.db-wal", "rows")
			client.runTransaction(client.connect(), "-wal", "new")
		}, "rows"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"parts.db"}, func(f *testCluster, _, _ user) {
				test.change(f.leeds.as(4))
				require.Contains(t, f.readKeptVersions(), test.expected)
			})
		})
	}
}
