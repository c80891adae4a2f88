package vfs_test

// These tests repeat the calls of rare failures of the simulation and of the tree audit; see journal/rare-failures.md.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/idletime"
)

func TestFailoverKeepsADeletionBesideAFileThatLooksTemporary(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		earlierSaveCount, laterSaveCount int
	}{
		"a log":                       {3, 2},
		"a save that has synced":      {3, 1},
		"a save that deletes earlier": {0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				editor, _, document := f.startEdit()
				expected := map[string]string{"20270108": "line"}
				handle, _ := editor.edit("20270108")
				editor.close(document)
				saveRepeatedly := func(count int) {
					for range count {
						editor.saveAndSync("line", handle)
						f.world.Sleep(200 * time.Millisecond)
					}
				}
				saveRepeatedly(testCase.earlierSaveCount)
				editor.unlink("plan.dwg")
				f.world.Sleep(200 * time.Millisecond)
				saveRepeatedly(testCase.laterSaveCount)
				editor.restart()
				f.world.Sleep(idletime.FailedSaveTimeout * 3 / 2)
				f.requireTree(expected)
			})
		})
	}
}

func TestSaveThroughADirectoryOfAnOutageMakesNoCopyOfTheVersionThatItLoaded(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, _, bob user) {
		handle, _ := bob.edit("plan.dwg")
		bob.listFiles("", filesystem.RootNode)
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		bob.mkdir("aside")
		bob.write("plan.dwg.1234", "new")
		bob.close(handle)
		bob.rename("plan.dwg", "aside/plan.dwg")
		bob.rename("plan.dwg.1234", "plan.dwg")
		bob.unlink("aside/plan.dwg")
		bob.removeEmptyDirectory("aside")
		f.perth.IsCut = false
		f.world.Sleep(5 * time.Second)
		f.requireTree(map[string]string{"plan.dwg": "new"})
		require.Empty(t, f.readListedCopies())
	})
}

func TestDocumentThatItsEditorRecreatesDuringAnInterruptedSaveContinuesTheBranch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, _, handle := f.startEdit()
		f.cutUntilRegrant()
		editor.saveAndSync("branch", handle)
		editor.write("new.tmp", "unfinished")
		editor.rename("plan.dwg", "old.tmp")
		editor.restart()
		f.leeds.IsCut = false
		f.world.Sleep(idletime.FailedSaveTimeout / 2)
		editor.startClient(3).write("plan.dwg", "recreated")
		f.world.Sleep(idletime.FailedSaveTimeout)
		f.requireSets(map[string]string{"plan.dwg": "recreated", "old.tmp": "branch", "new.tmp": "unfinished"})
		require.Subset(t, f.readConflictCopies(), []string{"branch", "recreated"})
	})
}

func TestReloadAfterADirectoryMoveMakesOnlyAListedCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.createSite("site", "first")
		f.waitUntilConverged()
		bob.revise("site/floor/plan.dwg", "second")
		f.waitUntilConverged()
		alice.rename("site", "moved")
		alice.revise("moved/floor/plan.dwg", "THIRD!")
		f.requireTree(map[string]string{"moved/floor/plan.dwg": "THIRD!"})
		require.Equal(t, []string{"second"}, f.readListedCopies())
	})
}

func TestNewFileUnderThePathOfAMovedFileMakesOnlyAListedCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.createSite("site", "theirs")
		f.waitUntilConverged()
		alice.rename("site/floor/plan.dwg", "kept.dwg")
		f.waitUntilConverged()
		alice.rename("site", "moved")
		alice.createSite("site", "ours")
		f.waitUntilConverged()
		alice.unlink("kept.dwg") // the filer cannot know earlier whether it is a backup
		f.requireTree(map[string]string{"site/floor/plan.dwg": "ours"})
		require.Equal(t, []string{"theirs"}, f.readListedCopies())
	})
}

func TestRecreatedDocumentIsSentWithinTwoSecondsOfItsSave(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.write("new 1.dat", "next")
		author.rename("plan.dwg", "plan.FCADE0AE")
		f.world.Sleep(15 * time.Second)
		isSent := false
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			for _, mutation := range request.GetCommit().GetMutations() {
				isSent = isSent || mutation.GetKey().GetName() == "plan.dwg" && mutation.GetInode() != nil
			}
			return 0
		}
		author.rename("new 1.dat", "plan.dwg")
		author.edit("plan.dwg")
		author.unlink("plan.FCADE0AE")
		f.world.Sleep(2 * time.Second)
		require.True(t, isSent)
	})
}

func TestOtherUsersFileThatIsRenamedAndDeletedInADirectoryOfAnOutageIsKept(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author, otherUser := f.startOutage(), f.leeds.as(3)
		author.mkdir("new")
		author.write("new/a.txt", "work")
		directoryID := author.stat("new").Inode.GetFileId()
		otherUser.rename("new/a.txt", "new/b.txt")
		otherUser.unlink("new/b.txt")
		otherUser.removeEmptyDirectory("new")
		f.healAndCommit()
		require.Equal(t, []string{"work"}, f.readHistory(directoryID, "b.txt"))
	})
}

func TestFailoverKeepsTheRenameOfANewFileToATemporaryName(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author := f.startOutage()
		author.edit("plan.dwg")
		author.write("a.tmp", "other")
		author.write("new.part", "work")
		author.rename("new.part", "b.tmp")
		author.restart()
		f.world.Sleep(idletime.FailedSaveTimeout * 3 / 2)
		f.healAndCommit()
		f.requireTree(map[string]string{"plan.dwg": "base", "a.tmp": "other", "b.tmp": "work"})
	})
}

func TestRestrictionOfAnAppliedCopyDoesNotRestoreItsRemovedDirectory(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		alice.createSite("site", "old")
		f.waitUntilConverged()
		handle, _ := alice.edit("site/floor/plan.dwg")
		f.cutUntilRegrant()
		alice.saveAndClose("new", handle)
		f.healAndCommit()
		alice.rename("site/floor/plan.dwg", "plan.dwg")
		alice.removeEmptyDirectory("site/floor")
		f.waitUntilConverged()
		alice.changeMode("plan.dwg", 0o600)
		f.world.Sleep(10 * time.Second)
		f.restoreHub() // a new leader completes the pending restorations
		f.waitUntilConverged()
		_, err := alice.lookup("site/floor")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

func TestFirstReadOfAnUnfinishedSaveCountsAsALoad(t *testing.T) {
	runWithFiles(t, nil, func(f *testCluster, alice, _ user) {
		carol, dave := f.leeds.as(3), f.leeds.as(4)
		alice.write("sheet", "aa1")
		handle := carol.openWithFlags("sheet", filesystem.OpenFlags{Write: true})
		carol.writeHandle(handle, "cc1")
		reader, loaded := dave.edit("sheet")
		require.Equal(t, "cc1", loaded)
		dave.close(reader)
		carol.close(handle)
		dave.write("sheet", "dd1")
		alice.write("sheet", "aa2")
		f.requireSets(map[string]string{"sheet": "aa2", "sheet~1": "dd1"})
	})
}

func TestReadAfterASaveToAReplacedFileIsNoProof(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, otherUser := f.leeds.as(1), f.leeds.as(3).startClient(3)
		alice.write("plan.dwg", "old")
		handle := otherUser.openPlan(filesystem.OpenFlags{Write: true})
		alice.write("new.tmp", "theirs")
		alice.rename("new.tmp", "plan.dwg")
		otherUser.saveAndClose("first!", handle)
		otherUser.revise("plan.dwg", "SECOND")
		f.world.Sleep(20 * time.Second)
		f.waitUntilConverged()
		require.ElementsMatch(t, []string{"SECOND", "first!", "theirs"}, f.perth.as(2).readRootFiles())
	})
}

func TestLogOfASessionThatWasAbandonedDuringARestoreIsSalvaged(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		handle, _ := alice.edit("plan")
		f.perth.as(2).write("other", "text")
		f.world.Sleep(6 * time.Second)
		f.Hub.Close()
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(2 * regrantWait)
		alice.saveAndClose("v2", handle)
		f.StartEmptyHub()
		f.leeds.IsCut = false // the hub replaces its fences only after the wait for perth
		f.world.Sleep(restoreDuration)
		salvage := f.abandonSession()
		f.perth.IsCut = false
		f.world.Sleep(2 * regrantWait)
		salvage()
		f.requireSets(map[string]string{"plan": "v2", "other": "text"})
	})
}

func TestWaitForTheLeaseOfATemporaryNameKeepsTheEditSession(t *testing.T) {
	t.Parallel()
	runClusterWithTerm(t, 2*time.Second, func(f *testCluster) {
		alice := f.leeds.as(1).startClient(1)
		alice.write("plan.ods", "old")
		f.world.Sleep(20 * time.Second)
		alice.listFiles("", filesystem.RootNode)
		handle, _ := alice.edit("plan.ods")
		alice.write(".~lock.plan.ods#", "owner")
		f.leeds.IsCut = true
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 4 * time.Second
			}
			return 0
		}
		alice.close(handle)
		alice.unlink(".~lock.plan.ods#")
		caller := alice.caller
		caller.IsDryRun = true // it waits without the directory's lock, which would stop the idle time
		_, _, err := alice.fs.Create(caller, filesystem.RootNode, "luabcdef.tmp", 0o666, exclusively)
		require.ErrorIs(t, err, filesystem.ErrReady)
		alice.createExclusively("luabcdef.tmp")
		_, text := alice.edit("plan.ods")
		require.Equal(t, "old", text)
	})
}

func TestFrozenClockAloneAdmitsNoNewEditOfAClosedDocument(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
		handle, _ := alice.startClient(1).edit("plan.dwg")
		f.leeds.IsCut, f.leeds.HasStandbyRebooted = true, true
		f.world.Sleep(10 * time.Second)
		alice.close(handle)
		f.leeds.Machine.SetClockRate(0)
		f.world.Sleep(regrantWait)
		bob.write("plan.dwg", "new")
		f.leeds.Machine.SetClockRate(1)
		_, err := alice.startClient(2).tryOpen("plan.dwg", filesystem.OpenFlags{Write: true})
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

// slowReadStore calls beforeRead at the start of each read.
type slowReadStore struct {
	content.Store
	beforeRead func()
}

type slowReadFile struct {
	content.File
	beforeRead func()
}

func (s slowReadStore) Open(draft *api.Draft) content.File {
	return slowReadFile{s.Store.Open(draft), s.beforeRead}
}

func (f slowReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.beforeRead()
	return f.File.ReadAt(buffer, offset)
}

func TestReadThatASaveInPlaceOvertakesCountsAsALoad(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		var readDelay time.Duration
		f.leeds.Content = slowReadStore{f.Blobs, func() { f.world.Sleep(readDelay) }}
		f.leeds.restart()
		f.waitUntilConverged()
		saver, reader := f.leeds.as(1).startClient(1), f.leeds.as(1).startClient(2)
		saver.write("plan.dwg", "v1")
		f.waitUntilConverged()
		f.perth.as(2).revise("plan.dwg", "v2")
		f.waitUntilConverged()
		handle := reader.openPlan(filesystem.OpenFlags{})
		f.leeds.Process.Go(func() {
			f.world.Sleep(time.Second)
			readDelay = 0
			saver.revise("plan.dwg", "v3")
		})
		readDelay = 5 * time.Second
		require.Equal(t, "v3", reader.readHandle(handle))
		reader.close(handle)
		saver.revise("plan.dwg", "v4")
		reader.write("plan.dwg", "outdated")
		f.world.Sleep(20 * time.Second)
		require.ElementsMatch(t, []string{"outdated", "v4"}, f.perth.as(2).readRootFiles())
	})
}

func TestRecallOfABackupWaitsForASaveThatHasJustLostItsLease(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.bak"}, func(f *testCluster, alice, bob user) {
		original, _ := alice.edit("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.saveLikeAutoCAD("plan", "ours")
		f.world.Sleep(regrantWait)
		bob.edit("plan.dwg")
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil { // its rejection would mark the edit session as a branch
				return 7 * time.Second
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(5 * time.Second)
		f.leeds.Process.Go(func() {
			f.world.Sleep(500 * time.Millisecond)
			alice.close(original)
		})
		require.NoError(t, bob.fs.Unlink(bob.caller, filesystem.RootNode, "plan.bak"))
	})
}
