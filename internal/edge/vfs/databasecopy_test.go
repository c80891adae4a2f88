package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// readHiddenCopies returns the applied and listed copies that exist. The files of one stem are in one map, by their suffixes.
func (f *testCluster) readHiddenCopies() []map[string]string {
	f.world.Sleep(5 * time.Second)
	f.waitUntilConverged()
	filesByStem := map[string]map[string]string{}
	list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}
	for _, conflict := range f.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts() {
		history := &api.HubRequest_History{History: &api.HistoryRequest{Key: conflict.GetCopy(), Limit: 1}}
		inode := f.CallHub("leeds", &api.HubRequest{Body: history}).GetHistory().GetVersions()[0].GetInode()
		if stem, suffix := namespace.SplitSetName(inode.GetName()); conflict.GetApplied() && inode != nil {
			if filesByStem[stem] == nil {
				filesByStem[stem] = map[string]string{}
			}
			filesByStem[stem][suffix] = string(f.Blobs[string(inode.GetContent().GetChunks()[0].GetHash())])
		}
	}
	return slices.Collect(maps.Values(filesByStem))
}

func TestAppliedCopyIsOneStateOfItsSet(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-journal"}, func(f *testCluster, alice, _ user) {
		users := []user{alice, f.leeds.as(3)}
		databases := []filesystem.HandleID{users[0].openAll("parts.db")[0], users[1].openAll("parts.db")[0]}
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		for index := range 6 {
			users[index%2].readHandle(databases[index%2])
			users[index%2].write("parts.db-journal", fmt.Sprint("jo", index))
			users[index%2].saveAndSync(fmt.Sprint("db", index), databases[index%2])
			users[(index+1)%2].unlink("parts.db-journal") // the log drops a journal that its author deletes
		}
		f.abandonSession()()
		f.requireSets(map[string]string{"parts.db": "db5"})
		copies := f.readHiddenCopies()
		require.Contains(t, copies, map[string]string{".db": "db5"})
		for _, files := range copies {
			if journal, isFound := files[".db-journal"]; isFound {
				require.Equal(t, "db"+journal[2:], files[".db"], "a journal belongs to the transaction of its database")
			}
		}
	})
}

func TestAppliedCopyHasAllMembersAndFollowsItsEditSession(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db", "parts.db-wal"}, func(f *testCluster, alice, _ user) {
		handles := alice.openAll("parts.db", "parts.db-wal")
		f.cutUntilRegrant()
		alice.saveAndSync("wa1", handles[1])
		f.healAndCommit()
		require.Equal(t, []map[string]string{{".db": "old", ".db-wal": "wa1"}}, f.readHiddenCopies())
		alice.saveAndSync("wa2", handles[1])
		require.Equal(t, []map[string]string{{".db": "old", ".db-wal": "wa2"}}, f.readHiddenCopies())
		alice.saveAndSync("db2", handles[0])
		alice.close(handles[1])
		alice.unlink("parts.db-wal")
		alice.close(handles[0])
		require.Equal(t, []map[string]string{{".db": "db2"}}, f.readHiddenCopies())
		f.requireSets(map[string]string{"parts.db": "db2"})
	})
}

func TestListedDatabaseHasOnlyTheLogOfItsVersion(t *testing.T) {
	t.Parallel()
	t.Run("a later log with the same version number", func(t *testing.T) {
		runWithFiles(t, []string{"parts.db"}, func(f *testCluster, alice, bob user) {
			bob.write("parts.db", "new")
			f.waitUntilConverged()
			alice.write("parts.db-wal", "wa1")
			f.waitUntilConverged()
			bob.write("parts.db-wal", "wa2")
			require.Equal(t, []map[string]string{{".db": "old", ".db_wal": "wa1"}}, f.readHiddenCopies())
		})
	})
	t.Run("a log that is replaced first", func(t *testing.T) {
		runWithFiles(t, []string{"parts.db"}, func(f *testCluster, alice, bob user) {
			for _, text := range []string{"wa1", "wa2"} {
				alice.write("parts.db-wal", text)
				f.waitUntilConverged()
			}
			bob.write("parts.db-wal", "bbb")
			bob.write("parts.db", "bbb")
			require.ElementsMatch(t, []map[string]string{{".db": "old", ".db-wal": "wa2"}, {".db_wal": "wa2"}}, f.readHiddenCopies())
		})
	})
}

func TestVisibleCopyOfAReplacedDatabaseHasItsLog(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, alice, bob user) {
		bob.rewrite("db1", "parts.db")
		bob.write("parts.db-wal", "wa1")
		f.waitUntilConverged()
		alice.unlink("parts.db-wal")
		alice.write("parts.db", "aaa")
		f.requireSets(map[string]string{"parts.db": "aaa", "parts~perth1.db": "db1", "parts~perth1.db-wal": "wa1"})
	})
}

func TestReplayCompletesTheCopyOfAFlushRecord(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, alice, _ user) {
		database, _ := alice.edit("parts.db")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.write("parts.db-wal", "wal")
		alice.writeHandle(database, "new")
		require.NoError(t, alice.fs.Flush(database))
		flushRecords := slices.DeleteFunc(f.leeds.listSaveRecords(), func(record replica.Record) bool { return !strings.HasPrefix(record.Key, oplog.FlushPrefix) })
		alice.fs.Release(database)
		f.world.Sleep(time.Second)
		replay := f.abandonSession()
		f.salvageRecords(flushRecords)
		f.requireSets(map[string]string{"parts.db": "old", "parts~1.db": "new"})
		replay()
		f.requireSets(map[string]string{"parts.db": "old", "parts~1.db": "new", "parts~1.db-wal": "wal"})
	})
}

func TestCopyOfADatabaseOmitsAnEarlierLogAfterTheHubsClockIsSetBack(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"parts.db"}, func(f *testCluster, _, bob user) {
		carol, hubMachine := f.leeds.as(3), f.world.NewMachine("hub")
		f.HubConfig.Scheduler = hubMachine.StartProcess()
		f.RestartHub(time.Second)
		f.world.Sleep(10 * time.Second)
		carol.write("parts.db-wal", "wa1")
		f.waitUntilConverged()
		carol.unlink("parts.db-wal")
		f.waitUntilConverged()
		hubMachine.StepWallClock(-2 * time.Minute)
		bob.rewrite("db1", "parts.db")
		f.waitUntilConverged()
		log, _ := bob.edit("parts.db-wal") // the hub announces the name, and never gets a version of it
		bob.unlink("parts.db-wal")
		bob.close(log)
		f.waitUntilConverged()
		carol.write("parts.db", "ccc")
		require.Equal(t, []map[string]string{{".db": "db1"}}, f.readHiddenCopies())
	})
}
