package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
)

func TestWriteOpenUnderAnExpiredLeaseIsRefusedOutsideASave(t *testing.T) {
	t.Parallel()
	for name, endEdit := range map[string]func(user, filesystem.HandleID) (opener user){
		"after a close": func(u user, handle filesystem.HandleID) user {
			u.close(handle)
			return u
		},
		"by another process after a save": func(u user, handle filesystem.HandleID) user {
			u.saveAndClose("branch", handle)
			return u.startClient(1)
		},
		"by another process while the file is open": func(u user, _ filesystem.HandleID) user { return u.startClient(1) },
		"after the reopen that ends a save": func(u user, handle filesystem.HandleID) user {
			u.write("sav.tmp", "branch")
			u.close(handle)
			u.rename("sav.tmp", "plan.dwg")
			u.close(u.openPlan(forWriting))
			return u
		},
		"after a save in place": func(u user, handle filesystem.HandleID) user {
			u.saveAndClose("branch", handle)
			return u
		},
		"before the release that follows a close": func(u user, handle filesystem.HandleID) user {
			u.writeHandle(handle, "branch")
			require.NoError(u.testCluster, u.fs.Flush(handle))
			u.testCluster.world.Root().Go(func() {
				u.testCluster.world.Sleep(500 * time.Millisecond)
				u.fs.Release(handle)
			})
			return u
		},
		"after a refused step of a save": func(u user, handle filesystem.HandleID) user {
			u.write("sav.tmp", "branch")
			require.ErrorIs(u.testCluster, u.fs.Unlink(u.caller, filesystem.RootNode, "previous.dwg"), filesystem.ErrCutOff)
			u.close(handle)
			u.testCluster.world.Sleep(2 * time.Second)
			return u
		},
		"after a failover": func(u user, _ filesystem.HandleID) user {
			u.restart()
			u.testCluster.world.Sleep(10 * time.Second)
			return u
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				editor, otherUser, handle := f.startEdit()
				otherUser.write("previous.dwg", "base")
				f.waitUntilConverged()
				f.cutUntilRegrant()
				otherUser.write("plan.dwg", "theirs")
				_, err := endEdit(editor, handle).tryOpen("plan.dwg", forWriting)
				require.Error(t, err)
			})
		})
	}
}

func TestStalledSaveKeepsTheLockForABoundedTime(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		editor.write("sav.tmp", "ours")
		editor.close(handle)
		f.world.Sleep(12 * time.Second)
		_, err := otherUser.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		f.world.Sleep(5 * time.Second)
		otherUser.edit("plan.dwg")
	})
}

func TestSaveThatAFailoverInterruptsCommitsWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{false, true} {
		runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
			editor, otherUser, handle := f.startEdit()
			if editor.saveAndSync("ours", handle); !isOpen {
				editor.close(handle)
			}
			editor.rename("plan.dwg", "plan.dwg.old")
			editor.restart()
			f.world.Sleep(idletime.FailedSaveTimeout + 10*time.Second)
			require.Equal(t, map[string]string{"plan.dwg.old": "ours"}, otherUser.readTree(""))
			_, err := otherUser.tryOpen("plan.dwg", forWriting)
			require.Equal(t, isOpen, err != nil, "only a user who had the file open keeps the lock: %v", err)
		})
	}
}

func TestOpenOwnerFileKeepsTheLockAcrossAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		editor.saveAndSync("owner", editor.openWithFlags("plan.dwl", forWriting))
		editor.close(handle)
		editor.restart()
		f.world.Sleep(20 * time.Second)
		_, err := otherUser.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		editor.unlink("plan.dwl")
		otherUser.edit("plan.dwg")
	})
}

func TestCallOnThePathOfAMovedOpenDocumentActsOnTheFileThatHasThePath(t *testing.T) {
	t.Parallel()
	for _, client := range []filesystem.ClientID{1, 1001} {
		runCluster(t, func(f *testCluster) {
			editor, otherUser := f.leeds.as(1), f.perth.as(2)
			editor.mkdir("current")
			editor.write("current/plan.dwg", "old")
			f.waitUntilConverged()
			editor.edit("current/plan.dwg")
			f.cutUntilRegrant()
			otherUser.rename("current", "archive")
			otherUser.mkdir("current")
			otherUser.write("current/plan.dwg", "new")
			f.healAndCommit()
			editor.caller.Client = client
			editor.rename("current/plan.dwg", "issued.dwg")
			f.world.Sleep(5 * time.Second)
			require.Equal(t, map[string]string{"archive/plan.dwg": "old", "issued.dwg": "new"}, otherUser.readTree(""))
		})
	}
}

func TestOtherUserInTheSameOfficeDoesNotGetAFileThatWasOpenOverSMBAtAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser := f.leeds.as(1).connectRemotely(1), f.leeds.as(3)
		editor.write("plan.dwg", "base")
		editor.edit("plan.dwg")
		for range 2 {
			f.leeds.restart()
			f.world.Sleep(5 * time.Second)
			_, err := otherUser.tryOpen("plan.dwg", forWriting)
			f.requireRefusal(err, "leeds")
			f.requireRefusal(otherUser.tryRename("plan.dwg", "other.dwg"), "leeds")
		}
		editor.connectRemotely(2).edit("plan.dwg")
		otherUser.edit("plan.dwg") // Samba has the share mode again
	})
}

func TestRemovalOfAFileThatWasOpenAtAFailoverCommitsSoon(t *testing.T) {
	t.Parallel()
	for _, uid := range []uint32{1, 3} {
		runCluster(t, func(f *testCluster) {
			editor, otherUser, _ := f.startEdit()
			editor.restart()
			f.world.Sleep(5 * time.Second)
			f.leeds.as(uid).unlink("plan.dwg")
			f.world.Sleep(10 * time.Second)
			require.Empty(t, otherUser.readTree(""))
		})
	}
}

func TestTemporaryFileThatFollowsTheCloseIsNoStalledSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		editor.close(handle)
		f.world.Sleep(10 * time.Millisecond)
		editor.write("job.tmp", "job")
		editor.write("plan.dwl", "owner")
		f.world.Sleep(idletime.SaveGap + time.Second)
		otherUser.edit("plan.dwg")
	})
}

func TestTemporaryFileThatPrecedesOnlyTheReleaseIsNoStalledSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		require.NoError(t, editor.fs.Flush(handle))
		f.world.Sleep(10 * time.Millisecond)
		editor.write("job.tmp", "job")
		editor.fs.Release(handle)
		f.world.Sleep(idletime.SaveGap + time.Second)
		otherUser.edit("plan.dwg")
	})
}

// startLibreOfficeEditAfterFailover recovers an edit session that has saved, opens its document in a new client, and lets the lease expire.
func (f *testCluster) startLibreOfficeEditAfterFailover() (editor user, handle filesystem.HandleID) {
	editor, _, handle = f.startEdit()
	editor.saveAndSync("saved", handle)
	f.waitUntilConverged()
	editor.restart()
	f.world.Sleep(time.Second)
	editor = editor.startClient(1)
	handle, _ = editor.edit("plan.dwg")
	editor.write(".~lock.plan.dwg#", "owner")
	f.cutUntilRegrant()
	return editor, handle
}

func TestSlowFirstSaveAfterAFailoverReopensItsDocumentUnderAnExpiredLease(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, handle := f.startLibreOfficeEditAfterFailover()
		editor.close(handle)
		editor.unlink(".~lock.plan.dwg#")
		editor.write("lu1234.tmp", "ours")
		f.world.Sleep(2 * idletime.Linger)
		_, err := editor.startClient(2).tryOpen("plan.dwg", forWriting)
		require.Error(t, err, "a client without a save in progress")
		editor.close(editor.openPlan(forWriting))
		editor.rename("lu1234.tmp", "plan.dwg")
		f.healAndCommit()
		require.Equal(t, "ours", f.perth.as(2).read("plan.dwg"))
	})
}

func TestSaveBeforeAFailoverAdmitsNoReopenUnderAnExpiredLease(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, handle := f.startLibreOfficeEditAfterFailover()
		editor.close(handle)
		_, err := editor.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestWriteOpenIsAdmittedAgainIfItsNewFileIsRejectedWhileItWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		creator := f.startOutage()
		handle, _ := creator.edit("new.txt")
		creator.saveAndSync("ours", handle)
		f.perth.as(2).write("new.txt", "theirs")
		f.waitUntilConverged()
		creator.close(handle)
		f.leeds.IsCut, f.leeds.DurableDelay = false, 5*time.Second
		_, text := creator.startClient(3).edit("new.txt")
		require.Equal(t, "theirs", text)
	})
}

func TestRepeatedFailoversDoNotPostponeThePublicationOfAnInterruptedSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, _ := f.startEdit()
		editor.write("x.tmp", "ours")
		editor.unlink("plan.dwg")
		for elapsed := time.Duration(0); elapsed < idletime.MaxPublicationDelay+5*time.Second; elapsed += 5 * time.Second {
			if editor.restart(); elapsed < idletime.MaxPublicationDelay {
				require.Equal(t, "base", otherUser.read("plan.dwg"), "the editor can still finish its save after %s", elapsed)
			}
			f.world.Sleep(5 * time.Second)
		}
		require.Equal(t, map[string]string{"x.tmp": "ours"}, otherUser.readTree(""))
	})
}

func TestFailoverKeepsTheDeletionOfAnUncommittedDocument(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startOutage()
		editor.write("new.dwg", "first")
		f.world.Sleep(15 * time.Second)
		editor.edit("new.dwg")
		editor.write("x.tmp", "second")
		editor.unlink("new.dwg")
		editor.restart()
		f.world.Sleep(idletime.FailedSaveTimeout * 3 / 2)
		f.healAndCommit()
		f.requireTree(map[string]string{"plan.dwg": "base", "x.tmp": "second"})
	})
}

func TestSaveReopensItsBranchAfterAnotherOfficeHasRemovedItsOwnerFile(t *testing.T) {
	t.Parallel()
	for name, closeDocument := range map[string]func(user, filesystem.HandleID) (afterRename func()){
		"pause of the filer": func(u user, handle filesystem.HandleID) func() {
			u.close(handle)
			return func() {
				u.Process.Pause()
				u.testCluster.world.Sleep(8 * time.Second)
				u.Process.Resume()
			}
		},
		"slow reopen": func(u user, handle filesystem.HandleID) func() {
			u.close(handle)
			return func() { u.testCluster.world.Sleep(8 * time.Second) }
		},
		"late release": func(u user, handle filesystem.HandleID) func() {
			require.NoError(u.testCluster, u.fs.Flush(handle))
			return func() {
				u.testCluster.world.Sleep(time.Millisecond)
				u.fs.Release(handle)
			}
		},
		"slow reopen with the former handle open": func(u user, _ filesystem.HandleID) func() {
			return func() { u.testCluster.world.Sleep(8 * time.Second) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				editor, otherUser, handle := f.startEdit()
				editor.write("~$plan.dwg", "owner")
				f.waitUntilConverged()
				f.cutUntilRegrant()
				otherUser.write("plan.dwg", "theirs")
				otherUser.edit("plan.dwg")
				otherUser.unlink("~$plan.dwg")
				f.healAndCommit()
				editor.write("sav.tmp", "branch")
				afterRename := closeDocument(editor, handle)
				editor.unlink("plan.dwg")
				editor.rename("sav.tmp", "plan.dwg")
				afterRename()
				_, text := editor.edit("plan.dwg")
				require.Equal(t, "branch", text)
			})
		})
	}
}

// LibreOffice reopens its document a number of times that depends on the file format.
func TestLibreOfficeReopensItsBranchUntilItRemovesItsOwnerFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		const ownerName = ".~lock.plan.dwg#"
		editor, otherUser, handle := f.startEdit()
		editor.write(ownerName, "owner")
		f.waitUntilConverged()
		f.cutUntilRegrant()
		otherUser.write("plan.dwg", "theirs")
		editor.close(handle)
		editor.unlink(ownerName)
		editor.write("lu1234abcd.tmp", "branch")
		handle = editor.openPlan(forWriting)
		editor.write(ownerName, "owner")
		editor.close(handle)
		editor.rename("lu1234abcd.tmp", "plan.dwg")
		for range 5 {
			handle, text := editor.edit("plan.dwg")
			require.Equal(t, "branch", text)
			editor.close(handle)
		}
		_, err := editor.startClient(1).tryOpen("plan.dwg", forWriting)
		require.Error(t, err, "another process")
		editor.unlink(ownerName)
		f.world.Sleep(2 * time.Second)
		_, err = editor.tryOpen("plan.dwg", forWriting)
		require.Error(t, err, "after the edit")
	})
}
