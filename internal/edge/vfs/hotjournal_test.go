package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// commitTransactionInOutage leaves the database and its rollback journal at the hub. The journal's deletion, which commits the
// transaction, is acknowledged after the link's failure.
func (f *testCluster) commitTransactionInOutage(writer user) {
	database := writer.openAll("db")[0]
	writer.rewrite("jjj", "db-journal")
	writer.saveAndSync("aaa", database)
	f.world.Sleep(time.Minute)
	require.Equal(f, "jjj", f.perth.as(2).read("db-journal"))
	f.leeds.IsCut = true
	writer.unlink("db-journal")
	writer.close(database)
}

func rollBackTransaction(reader user) {
	reader.rewrite("old", "db")
	reader.unlink("db-journal")
}

func TestTransactionThatAnotherOfficeRollsBackIsKeptInACopy(t *testing.T) {
	t.Parallel()
	for name, deliver := range map[string]func(*testCluster){
		"commit":  (*testCluster).healAndCommit,
		"restart": func(f *testCluster) { f.leeds.restart(); f.healAndCommit() },
		"salvage": func(f *testCluster) { f.salvageRecords(f.leeds.listSaveRecords()) },
		"salvage and commit": func(f *testCluster) {
			f.salvageRecords(f.leeds.listSaveRecords())
			f.healAndCommit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
				f.commitTransactionInOutage(alice)
				f.cutUntilRegrant()
				rollBackTransaction(bob)
				require.NoError(t, bob.fs.WaitCommitted(time.Minute))
				deliver(f)
				f.requireSets(map[string]string{"db": "old", "db~1": "aaa"})
			})
		})
	}
}

func TestTransactionIsKeptInACopyWhileAnotherOfficeHasItsDatabaseOpen(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		f.commitTransactionInOutage(alice)
		f.cutUntilRegrant()
		database := bob.openAll("db")[0]
		f.healAndCommit()
		bob.saveAndClose("old", database)
		bob.unlink("db-journal")
		f.requireSets(map[string]string{"db": "old", "db~1": "aaa"})
	})
}

func TestUncontestedDeletionOfARollbackJournalMakesNoCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, _ user) {
		f.commitTransactionInOutage(alice)
		f.cutUntilRegrant()
		f.healAndCommit()
		f.requireSets(map[string]string{"db": "aaa"})
	})
}

func TestRejectedDeletionOfAnEmptyRollbackJournalMakesNoCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		alice.close(alice.openAll("db-journal")[0])
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.unlink("db-journal")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "db")
		f.healAndCommit()
		f.requireSets(map[string]string{"db": "bbb", "db-journal": ""})
	})
}
