package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A journal is created without its lease, so another office that has only that lease could reject the commit of the database's holder.
func TestBranchOfADatabaseLeavesItsLogToTheHolder(t *testing.T) {
	t.Parallel()
	for name, isLogLeased := range map[string]bool{"log without a lease": false, "log with a lease": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
				branch := alice.openAll("db")
				if isLogLeased {
					alice.rewrite("tmp", "db-wal")
					f.world.Sleep(10 * time.Second)
					alice.unlink("db-wal")
					f.world.Sleep(10 * time.Second)
				}
				f.leeds.IsCut = true
				branch = append(branch, alice.openAll("db-wal")...)
				alice.saveAndSync("aaa", branch[1])
				f.cutUntilRegrant()
				held := bob.openAll("db")
				f.healAndCommit()
				held = append(held, bob.openAll("db-wal")...)
				bob.saveAndSync("bbb", held[1])
				f.world.Sleep(time.Minute)
				bob.saveAndClose("bbb", held...)
				alice.saveAndClose("aaa", branch...)
				f.requireSets(map[string]string{"db": "bbb", "db-wal": "bbb", "db~1": "aaa", "db~1-wal": "aaa"})
			})
		})
	}
}

func TestRejectedCommitOfALogTakesNoLeaseIntoTheNextOutage(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		database := alice.openAll("db")[0]
		f.leeds.IsCut = true
		alice.rewrite("aaa", "db-wal")
		alice.close(database)
		f.cutUntilRegrant()
		database = bob.openAll("db")[0]
		f.healAndCommit()
		f.leeds.IsCut = true
		bob.rewrite("bbb", "db-wal")
		bob.close(database)
		require.NoError(t, bob.fs.WaitCommitted(10*time.Second))
		f.healAndCommit()
		f.requireSets(map[string]string{"db": "old", "db-wal": "bbb", "db~1": "old", "db~1-wal": "aaa"})
	})
}

func TestSecondProgramDoesNotJoinTheBranchOfADatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		first, second := alice, alice
		first.caller.Client, second.caller.Client = 77, 78
		branch := first.openAll("db", "db-wal")
		f.cutUntilRegrant()
		first.saveAndSync("aaa", branch[1])
		bob.rewrite("bbb", "db")
		f.healAndCommit()
		for _, name := range []string{"db", "db-wal"} {
			_, err := second.tryOpen(name, forWriting)
			f.requireRefusal(err, "leeds")
		}
		first.close(first.openAll("db")[0])
		first.saveAndClose("aaa", branch...)
		f.requireSets(map[string]string{"db": "bbb", "db~1": "aaa", "db~1-wal": "aaa"})
		handle, text := second.edit("db")
		require.Equal(t, "bbb", text)
		second.close(handle)
	})
}
