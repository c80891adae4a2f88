package vfs_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

func TestJournalThatArrivesAfterItsDatabaseWasRegrantedIsKeptWithIt(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg"}, func(f *testCluster, alice, bob user) {
		var delayed *api.HubRequest
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil && delayed == nil {
				delayed, f.leeds.IsCut = request, true
			}
			return 0
		}
		database := alice.openAll("roads.gpkg")[0]
		alice.rewrite("aaa", "roads.gpkg-wal")
		alice.close(database)
		f.world.Sleep(regrantWait)
		bob.rewrite("bbb", "roads.gpkg")
		f.waitUntilConverged()
		require.True(t, f.CallHub("leeds", delayed).GetCommit().GetRejected())
		f.healAndCommit()
		f.requireSets(map[string]string{"roads.gpkg": "bbb", "roads~1.gpkg": "old", "roads~1.gpkg-wal": "aaa"})
	})
}

func TestFailedWriteToANewJournalDoesNotRestoreTheDeletedOne(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"roads.gpkg", "roads.gpkg-wal"}, func(f *testCluster, alice, _ user) {
		handles := alice.openAll("roads.gpkg", "roads.gpkg-wal")
		alice.saveAndSync("aaa", handles[0])
		alice.close(handles[1])
		f.leeds.IsCut = true // the deletion stays in the log
		f.world.Sleep(10 * time.Second)
		alice.unlink("roads.gpkg-wal")
		journal := alice.openAll("roads.gpkg-wal")[0]
		f.leeds.DurableErr = replica.ErrNoQuorum
		_, writeErr := alice.fs.Write(journal, []byte("new"), 0)
		require.Error(t, errors.Join(writeErr, alice.fs.Flush(journal)))
		f.leeds.DurableErr = nil
		alice.fs.Release(journal)
		alice.close(handles[0])
		f.world.Sleep(time.Minute)
		f.healAndCommit()
		f.waitUntilConverged()
		require.NotContains(t, f.perth.as(2).readTree(""), "roads.gpkg-wal")
	})
}

// selectRecords returns the records of the operation log for whose name and text isSelected is true.
func (f *testCluster) selectRecords(records []replica.Record, isSelected func(name, text string) bool) []replica.Record {
	return slices.DeleteFunc(slices.Clone(records), func(stored replica.Record) bool {
		if !oplog.IsRecordKey(stored.Key) {
			return true
		}
		record, _ := oplog.DecodeRecord(stored)
		text, err := io.ReadAll(io.NewSectionReader(f.Blobs.Open(record.Draft), 0, int64(record.Draft.GetSize())))
		require.NoError(f, err)
		return !isSelected(record.Key().Name, string(text))
	})
}

func TestCopyOfASetGetsAMemberThatIsSalvagedLater(t *testing.T) {
	t.Parallel()
	for _, hasOlderVersion := range []bool{false, true} {
		runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
			f.leeds.IsCut = true
			f.leeds.as(3).rewrite("ccc", "Roads.shx")
			alice.rewrite("aaa", "Roads.shx", "Roads.shp")
			records := f.leeds.listSaveRecords()
			f.salvageRecords(f.selectRecords(records, func(name, text string) bool { return name == "roads.shp" || hasOlderVersion && text == "ccc" }))
			f.salvageRecords(f.selectRecords(records, func(name, _ string) bool { return name == "roads.shx" }))
			f.requireSets(map[string]string{
				"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old", "Roads~1.shp": "aaa", "Roads~1.shx": "aaa", "Roads~1.dbf": "old",
				"Roads~2.shp": "old", "Roads~2.shx": "aaa", "Roads~2.dbf": "old",
			})
		})
	}
}

// crashingStore drops every batch after the first one that deletes a record of the operation log.
type crashingStore struct {
	*office
	hasCrashed bool
}

func (s *crashingStore) Apply(records ...replica.Record) uint64 {
	if s.hasCrashed {
		return s.office.Apply()
	}
	s.hasCrashed = slices.ContainsFunc(records, func(record replica.Record) bool { return record.Delete && oplog.IsRecordKey(record.Key) })
	s.IsCut = s.IsCut || s.hasCrashed
	return s.office.Apply(records...)
}

func TestBranchHasTheGroupThatLeftTheLogJustBeforeACrash(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, _, bob user) {
		store := &crashingStore{office: f.leeds}
		f.leeds.restartWith(store)
		alice := f.leeds.as(1)
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			f.leeds.IsCut = f.leeds.IsCut || request.GetCommit() != nil
			return 0
		}
		alice.rewrite("aa1", "Roads.shx")
		f.waitForSetSaves()
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aa2", "Roads.shp")
		f.cutUntilRegrant()
		f.leeds.DelayRequest = nil
		f.healAndCommit()
		require.True(t, store.hasCrashed)
		f.leeds.restart()
		f.cutUntilRegrant()
		bob.rewrite("bbb", shapefile...)
		f.waitForSetSaves()
		f.healAndCommit()
		f.requireSets(map[string]string{
			"Roads.shp": "bbb", "Roads.shx": "bbb", "Roads.dbf": "bbb", "Roads~1.shp": "aa2", "Roads~1.shx": "aa1", "Roads~1.dbf": "old",
		})
	})
}

func TestHandleLostInAFailoverDoesNotOpenAnOutdatedMember(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		alice.openAll("Roads.shp")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.healAndCommit()
		f.leeds.restart()
		_, text := f.leeds.as(1).edit("Roads.dbf")
		require.Equal(t, "bbb", text)
	})
}

func TestConflictCopyWithATemporaryNameNeedsALease(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "job.tmp"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("job.tmp")
		f.cutUntilRegrant()
		alice.saveAndClose("aaa", handles...)
		bob.rewrite("bbb", "job.tmp")
		f.healAndCommit()
		f.waitUntilConverged()
		paths := alice.listFiles("", filesystem.RootNode)
		copyPath := paths[slices.IndexFunc(paths, conflictSuffixPattern.MatchString)]
		alice.openAll("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		_, err := alice.tryOpen(copyPath, filesystem.OpenFlags{Write: true})
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestCopyOfADocumentOmitsOwnerFilesThatTheCatalogLacks(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.dwl"}, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "plan.dwg")
		f.world.Sleep(5 * time.Minute) // ends the edit session
		bob.rewrite("bbb", "plan.dwg")
		f.waitUntilConverged()
		f.leeds.Apply(replica.NewPrefixDeletion(replica.PrefixCache))
		f.leeds.IsCut, f.leeds.DelayResponse = false, delayFeed(30*time.Second)
		f.leeds.restart()
		f.healAndCommit()
		f.leeds.DelayResponse = nil
		f.world.Sleep(30 * time.Second)
		f.requireSets(map[string]string{"plan.dwg": "bbb", "plan.dwl": "old", "plan~1.dwg": "aaa"})
	})
}

func delayFeed(delay time.Duration) func(*api.HubRequest) time.Duration {
	return func(request *api.HubRequest) time.Duration {
		if request.GetWatch() != nil || request.GetFollow() != nil || request.GetList() != nil {
			return delay
		}
		return 0
	}
}

func TestReplacedJournalIsListedAndNotVisible(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db", "db-wal"}, func(f *testCluster, alice, bob user) {
		bob.read("db-wal")
		alice.rewrite("aaa", "db-wal")
		f.waitUntilConverged()
		bob.write("db-wal", "bbb")
		f.requireSets(map[string]string{"db": "old", "db-wal": "bbb"})
		require.Equal(t, []string{"aaa"}, f.readListedCopies())
	})
}

func TestFeedThatPrecedesTheRevocationBeginsTheBranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("db")
		f.leeds.Machine.SetClockRate(0)
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetHeartbeat() != nil || request.GetOpenSession() != nil {
				return regrantWait + 15*time.Second
			}
			return 0
		}
		f.world.Sleep(regrantWait)
		bob.saveAndClose("bbb", bob.openAll("db", "db-wal")...)
		f.world.Sleep(10 * time.Second)
		f.leeds.Machine.SetClockRate(1)
		f.leeds.DelayRequest = nil
		alice.saveAndClose("aaa", handles...)
		f.requireSets(map[string]string{"db": "bbb", "db-wal": "bbb", "db~1": "aaa"})
	})
}

func TestRejectedSaveFromBeforeARestoreKeepsAVersionThatWasDeletedUnseen(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		f.leeds.IsCut = true
		f.leeds.as(3).unlink("plan")
		f.leeds.as(6).write("plan", "v2")
		f.restoreHub()
		f.world.Sleep(regrantWait)
		f.commitEdit(f.perth.as(2), "v3")
		f.perth.as(4).unlink("plan")
		f.waitUntilConverged()
		f.healAndCommit()
		f.waitUntilConverged()
		f.perth.as(5).write("plan", "v4")
		f.waitUntilConverged()
		require.Contains(t, f.readListedCopies(), "v3")
	})
}

func TestDeletedJournalThatGetsNoLeaseDoesNotRejectItsDatabase(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		bob.rewrite("bbb", "db-wal")
		bob.unlink("db-wal")
		f.waitUntilConverged()
		handles := alice.openAll("db") // takes the lease of the set
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		handles = append(handles, alice.openAll("db-wal")...)
		alice.saveAndClose("aaa", handles[1], handles[0])
		f.leeds.as(3).unlink("db-wal")
		_, text := f.newOffice("tokyo").as(4).edit("db")
		require.Equal(t, "aaa", text)
	})
}

// slowStandby delays each confirmation.
type slowStandby struct {
	*office
	delay time.Duration
}

func (s *slowStandby) Confirm(renewal replica.ClockReading, term time.Duration) error {
	s.testCluster.world.Sleep(s.delay)
	return s.office.Confirm(renewal, term)
}

// IsTermConfirmed makes each write-open wait for the delay.
func (s *slowStandby) IsTermConfirmed(renewal replica.ClockReading, term time.Duration) bool {
	return s.delay == 0 && s.office.IsTermConfirmed(renewal, term)
}

func TestReopenThatWaitedDuringASaveKeepsTheBranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.ods"}, func(f *testCluster, _, bob user) {
		standby := &slowStandby{office: f.leeds}
		f.leeds.restartWith(standby)
		alice := f.leeds.as(1)
		handle := alice.openAll("plan.ods")[0]
		f.cutUntilRegrant()
		bob.rewrite("bbb", "plan.ods")
		f.healAndCommit()
		alice.write(".~lock.plan.ods#", "owner")
		alice.write("lu1.tmp", "aaa")
		alice.close(handle)
		alice.rename("lu1.tmp", "plan.ods")
		standby.delay = 2 * time.Second
		for range 2 {
			handle, text := alice.edit("plan.ods")
			require.Equal(t, "aaa", text)
			alice.close(handle)
		}
	})
}

func TestAnotherProgramOfTheUserDoesNotLoadAnOutdatedMember(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Roads.shp")
		f.cutUntilRegrant()
		bob.rewrite("bbb", "Roads.dbf")
		f.healAndCommit()
		alice.saveAndClose("aaa", handles...)
		alice.caller.Client++
		_, text := alice.edit("Roads.dbf")
		require.Equal(t, "bbb", text)
	})
}

func TestClosedDocumentStaysLockedWhileItsTemporaryFileWaits(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.ods"}, func(f *testCluster, _, _ user) {
		standby := &slowStandby{office: f.leeds}
		f.leeds.restartWith(standby)
		alice := f.leeds.as(1)
		handle := alice.openAll("plan.ods")[0]
		alice.write("lu1.tmp", "")
		f.world.Sleep(10 * time.Second) // publishes it
		alice.close(handle)
		standby.delay = 15 * time.Second
		f.leeds.Process.Go(func() { alice.write("lu1.tmp", "aaa") })
		f.world.Sleep(time.Second)
		_, err := f.perth.as(2).tryOpen("plan.ods", filesystem.OpenFlags{Write: true})
		f.requireRefusal(err, "leeds")
	})
}

func TestLeaseSessionThatTheArchiveLacksDoesNotCountAsExpired(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.leeds.as(1).rewrite("old", "site.dwg", "site.xlsx")
		f.perth.as(2).openAll("site.xlsx")
		f.world.Sleep(10 * time.Second)
		tokyo := f.newOffice("tokyo")
		handles := tokyo.as(3).openAll("site.dwg")
		f.objects.OutageCount, tokyo.IsCut = 1, true
		tokyo.as(3).saveAndSync("aaa", handles...)
		f.restoreHub()
		tokyo.IsCut = false
		f.world.Sleep(20 * time.Second)
		f.requireSets(map[string]string{"plan": "v1", "site.dwg": "aaa", "site.xlsx": "old"})
	})
}

func TestSalvageContinuesACopyWhoseMissingMemberWasSuperseded(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		handles := alice.openAll("Roads.shx", "Roads.shp")
		alice.saveAndSync("aa1", handles...)
		alice.saveAndSync("aa2", handles[0])
		records := f.leeds.listSaveRecords()
		f.salvageRecords(f.selectRecords(records, func(name, _ string) bool { return name == "roads.shp" }))
		f.salvageRecords(records)
		f.requireSets(map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old", "Roads~1.shp": "aa1", "Roads~1.shx": "aa2", "Roads~1.dbf": "old",
		})
	})
}

func TestSecondSalvageEndsWithTheVersionThatTheFirstHasKept(t *testing.T) {
	t.Parallel()
	runWithFiles(t, shapefile, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.leeds.as(3).rewrite("ccc", "Roads.shx")
		alice.rewrite("aaa", "Roads.shx", "Roads.shp")
		records := f.leeds.listSaveRecords()
		f.salvageRecords(f.selectRecords(records, func(_, text string) bool { return text == "aaa" }))
		f.salvageRecords(records)
		f.requireSets(map[string]string{
			"Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old", "Roads~1.shp": "aaa", "Roads~1.shx": "aaa", "Roads~1.dbf": "old",
			"Roads~2.shp": "aaa", "Roads~2.shx": "aaa", "Roads~2.dbf": "old",
		})
	})
}

func TestLoadOfANewFileStaysProofOnceTheFileHasALease(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("aaa", "plan")
		carol := f.leeds.as(3)
		handles := carol.openAll("plan")
		f.healAndCommit()
		carol.saveAndClose("ccc", handles...)
		require.Empty(t, f.readListedCopies())
	})
}

func TestBlindWriterThatReadAnUnfinishedSaveMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, _ user) {
		carol := f.leeds.as(3)
		alice.write("sheet", "aa1")
		handle, err := carol.tryOpen("sheet", filesystem.OpenFlags{Write: true})
		require.NoError(t, err)
		carol.writeHandle(handle, "cc1")
		require.Equal(t, "cc1", alice.read("sheet"))
		carol.close(handle)
		carol.write("sheet", "cc2")
		alice.write("sheet", "aa2")
		f.requireSets(map[string]string{"sheet": "aa2", "sheet~1": "cc2"})
	})
}

func TestSecondSalvageRepeatsTheDeletionOfAJournal(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db", "db-wal"}, func(f *testCluster, alice, _ user) {
		f.leeds.IsCut = true
		f.leeds.as(3).rewrite("ccc", "db-wal")
		alice.rewrite("aaa", "db-wal", "db")
		alice.unlink("db-wal")
		records := f.leeds.listSaveRecords()
		f.salvageRecords(f.selectRecords(records, func(_, text string) bool { return text == "" }))
		f.salvageRecords(records)
		f.requireSets(map[string]string{"db": "old", "db-wal": "old", "db~1": "aaa"})
	})
}

func TestRecallOfTheBackupDoesNotCommitHalfOfASave(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.txt", "next"}, func(f *testCluster, alice, bob user) {
		alice.rename("plan.txt", "plan.bak")
		f.perth.Process.Go(func() { bob.openAll("plan.bak") })
		f.world.Sleep(900 * time.Millisecond)
		require.Equal(t, "old", bob.read("plan.txt"))
		alice.rename("next", "plan.txt")
		f.waitUntilConverged()
	})
}

func TestDatabaseKeepsItsCopyAfterACheckpointDeletesTheJournal(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"db"}, func(f *testCluster, alice, bob user) {
		database := alice.openAll("db")
		f.cutUntilRegrant()
		alice.rewrite("aa1", "db-wal")
		bob.rewrite("bbb", "db")
		f.healAndCommit()
		alice.unlink("db-wal")
		f.world.Sleep(5 * time.Second)
		alice.saveAndClose("aa2", database...)
		f.requireSets(map[string]string{"db": "bbb", "db~1": "aa2"})
	})
}

func TestClientThatOverwroteADocumentIsRememberedAfterItsSaveStalls(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan"}, func(f *testCluster, alice, bob user) {
		bob.write("plan", "bb1")
		f.waitUntilConverged()
		alice.read("plan")
		bob.rename("plan", "previous")
		f.world.Sleep(10 * time.Second)
		alice.write("plan", "aaa")
		f.waitUntilConverged()
		bob.write("plan", "bb2")
		f.requireSets(map[string]string{"plan": "bb2", "plan~1": "aaa", "previous": "bb1"})
	})
}

func TestReopenOfASaveContinuesABranchThatBeganWhileItWaited(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, 2*time.Second, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("plan.ods", "old")
		f.world.Sleep(20 * time.Second)
		handle := alice.openAll("plan.ods")[0]
		alice.write("lu1.tmp", "aaa")
		alice.close(handle)
		f.leeds.IsCut, f.leeds.HasStandbyRebooted = true, true
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return time.Second
			}
			return 0
		}
		f.perth.Process.Go(func() {
			f.world.Sleep(2800 * time.Millisecond)
			bob.saveAndSync("bbb", bob.openAll("plan.ods")...)
			f.leeds.IsCut = false
		})
		_, text := alice.edit("plan.ods")
		require.Equal(t, "old", text)
	})
}

func TestDiscardedDeletionDoesNotListTheHead(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.write("first", "aa1")
		alice.write("second", "aa2")
		f.leeds.as(3).unlink("first")
		f.world.Sleep(10 * time.Second)
		require.NoError(t, f.leeds.as(3).tryRename("second", "SECOND"))
		f.leeds.as(3).rename("second", "first")
		f.leeds.as(3).rename("first", "second")
		bob.write("second", "bbb")
		f.healAndCommit()
		require.Empty(t, f.readListedCopies())
		require.Equal(t, "aa1", bob.read("first"))
	})
}
