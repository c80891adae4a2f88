package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/replica"
)

const leedsCopy = "plan (conflict, leeds, user1"

// startEdit leaves plan.dwg open in Leeds.
func (f *testCluster) startEdit() (first, second user, handle filesystem.HandleID) {
	first, second = f.leeds.as(1), f.perth.as(2)
	first.write("plan.dwg", "base")
	f.waitUntilConverged()
	handle, _ = first.edit("plan.dwg")
	f.waitUntilConverged()
	return first, second, handle
}

func TestSessionThatLostItsLeaseStaysOnItsBranch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		_, err := second.tryOpen("plan.dwg", forWriting)
		require.True(t, f.requireRefusal(err, "leeds").GetUnreachable())
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		first.saveLikeAutoCAD("plan", "ours")

		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Equal(t, "ours", first.read("plan.dwg"))
		label, err := f.leeds.fs.GetLabel(first.stat("plan.dwg").Node)
		require.NoError(t, err)
		require.True(t, label.IsBranch)
		_, err = f.leeds.as(3).tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")

		first.saveLikeAutoCAD("plan", "ours again")
		first.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "ours again"})
	})
}

func TestUncontestedExpiredSaveBecomesTheHead(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.write("closed.dwg", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		_, err := first.tryOpen("closed.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		first.writeHandle(handle, "ours")
		first.close(handle)
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "ours", "closed.dwg": "base"})
		require.Zero(t, f.measure(func() { first.edit("closed.dwg") }), "an unrevoked lease is valid again")
	})
}

func TestSaveAcknowledgedBeforeExpirySurvivesAnUnlinkAndARegrant(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		first.writeHandle(handle, "ours")
		first.close(handle)
		first.unlink("plan.dwg")
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "ours"})
	})
}

func TestDocumentIsNeverMissingInMidSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, _ := f.startEdit()
		first.write("sav1.tmp", "new")
		first.rename("plan.dwg", "plan.bak")
		for range 2 {
			f.world.Sleep(idletime.MaxPublicationDelay/2 - time.Second)
			require.Equal(t, map[string]string{"plan.dwg": "base"}, second.readTree(""))
			_, err := second.tryOpen("plan.dwg", forWriting)
			f.requireRefusal(err, "leeds")
			f.leeds.restart()
		}
		first.rename("sav1.tmp", "plan.dwg")
		f.requireTree(map[string]string{"plan.dwg": "new", "plan.bak": "base"})
	})
}

func TestRenameExtendsTheSessionToTheDestination(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.rename("plan.dwg", "final.dwg")
		f.world.Sleep(5 * time.Second)
		_, err := second.tryOpen("final.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		f.world.Sleep(5 * time.Second)
		require.Equal(t, map[string]string{"plan.dwg": "base"}, second.readTree(""))
		first.writeHandle(handle, "ours")
		require.NoError(t, f.leeds.fs.Fsync(handle))
		f.requireTree(map[string]string{"final.dwg": "ours"})
	})
}

func TestSaveThroughAHandleWhoseNameWasTakenBecomesAConflictCopy(t *testing.T) {
	t.Parallel()
	for name, takeName := range map[string]func(*testCluster){
		"replaced by a colleague": func(f *testCluster) {
			f.leeds.as(3).write("other", "theirs")
			f.leeds.as(3).rename("other", "plan.dwg")
		},
		"session ended by an administrator": func(f *testCluster) {
			require.NoError(f, f.leeds.fs.EndSession(f.leeds.as(0).getKey("plan.dwg")))
			f.perth.as(2).write("plan.dwg", "theirs")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, _, handle := f.startEdit()
				takeName(f)
				first.writeHandle(handle, "ours")
				first.close(handle)
				f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "ours"})
			})
		})
	}
}

func TestEditorWithoutAHandleKeepsTheHeadThatItNeverSaw(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(user){
		"in place": func(u user) { u.write("plan.dwg", "ours") },
		"by rename": func(u user) {
			u.write("x.tmp", "ours")
			u.read("plan.dwg") // the save's own read does not count
			u.rename("x.tmp", "plan.dwg")
		},
		"by rename, with a write-open in mid-save": func(u user) {
			u.write("x.tmp", "ours")
			handle, _ := u.edit("plan.dwg")
			u.close(handle)
			u.unlink("plan.dwg")
			u.rename("x.tmp", "plan.dwg")
		},
		"after a deletion that has committed": func(u user) {
			u.unlink("plan.dwg")
			u.testCluster.waitUntilConverged()
			u.write("plan.dwg", "ours")
		},
		"after an outage and a preview": func(u user) {
			u.IsCut = true
			u.testCluster.world.Sleep(10 * time.Second)
			u.testCluster.perth.as(2).write("plan.dwg", "theirs")
			u.testCluster.waitUntilConverged()
			u.IsCut = false
			u.testCluster.waitUntilConverged()
			u.read("plan.dwg")
			u.write("plan.dwg", "ours")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				first, second := f.leeds.as(1), f.perth.as(2)
				second.write("plan.dwg", "base")
				f.waitUntilConverged()
				first.read("plan.dwg")
				second.write("plan.dwg", "theirs")
				f.waitUntilConverged()
				save(first)
				f.requireTree(map[string]string{"plan.dwg": "ours", "plan (conflict, perth, user2": "theirs"})
			})
		})
	}
}

func TestAlternatingEditsMakeNoConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(1).write("plan.dwg", "0")
		f.waitUntilConverged()
		for _, editor := range []user{f.perth.as(2), f.leeds.as(1), f.leeds.as(3), f.perth.as(2)} {
			handle, text := editor.edit("plan.dwg")
			editor.saveLikeAutoCAD("plan", text+"+")
			editor.close(handle)
		}
		f.requireTree(map[string]string{"plan.dwg": "0++++", "plan.bak": "0+++"})
	})
}

func TestProvisionalFilesCollideAndDirectoriesMerge(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.IsCut = true
		for _, u := range []user{f.leeds.as(1), f.perth.as(2)} {
			u.mkdir("site")
			u.write("site/plan.dwg", u.Name)
			u.write("site/"+u.Name, u.Name)
		}
		f.waitUntilConverged()
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"site/plan.dwg": "perth", "site/" + leedsCopy: "leeds", "site/leeds": "leeds", "site/perth": "perth"})
	})
}

func TestRestartPublishesTheLastAcknowledgedStateAndKeepsTheLock(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.writeHandle(handle, "ours")
		require.NoError(t, f.leeds.fs.Flush(handle))
		f.waitUntilConverged()
		require.Equal(t, "base", second.read("plan.dwg"), "a bare flush publishes nothing")
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "ours"})
		_, err := second.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		f.world.Sleep(leaseTerm)
		second.edit("plan.dwg")
	})
}

func TestAbandonedWritesBecomeARecoveryCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		idleHandle, _ := first.edit("plan.dwg")
		first.writeHandle(handle, "to")
		f.leeds.fs.Abandon(handle)
		first.close(handle)
		first.close(idleHandle)
		f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "tose"})
	})
}

func TestRecoveryCopyInARepositoryHasNoSpaces(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		author := f.leeds.as(1)
		author.mkdir("project.git")
		author.write("project.git/main", "base")
		f.waitUntilConverged()
		handle, _ := author.edit("project.git/main")
		author.writeHandle(handle, "to")
		f.leeds.fs.Abandon(handle)
		author.close(handle)
		f.waitUntilConverged()
		entries, err := author.fs.ReadDirectory(author.caller, author.stat("project.git").Node)
		require.NoError(f, err)
		require.Len(f, entries, 2)
		for _, entry := range entries {
			require.NotContains(f, entry.Name, " ")
		}
	})
}

func TestSaveByRenameLeavesEachFileItsOwnPermissions(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		_, err := f.leeds.fs.SetAttributes(first.caller, first.stat("plan.dwg").Node, 0, filesystem.Change{Mode: new(uint32(0o640))})
		require.NoError(t, err)
		first.saveLikeAutoCAD("plan", "new")
		first.close(handle)
		f.waitUntilConverged()
		require.Equal(t, uint32(0o644), second.stat("plan.dwg").Inode.GetMode())
		require.Equal(t, uint32(0o640), second.stat("plan.bak").Inode.GetMode())
	})
}

func TestReadHandleKeepsItsVersion(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		reader, err := second.tryOpen("plan.dwg", filesystem.OpenFlags{})
		require.NoError(t, err)
		first.writeHandle(handle, "next")
		first.close(handle)
		f.waitUntilConverged()
		require.Equal(t, "next", second.read("plan.dwg"))
		require.Equal(t, "base", second.readHandle(reader))
	})
}

func TestLockSurvivesAPauseBeforeTheRename(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.close(handle)
		first.write("lu1.tmp", "ours")
		f.world.Sleep(1500 * time.Millisecond)
		_, err := second.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		first.rename("lu1.tmp", "plan.dwg")
		_, text := second.edit("plan.dwg")
		require.Equal(t, "ours", text)
	})
}

func TestSaveThatAFailoverInterruptsForGoodLeavesItsBackupAndTemporaryFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, _ := f.startEdit()
		first.write("sav1.tmp", "new")
		first.rename("plan.dwg", "plan.bak")
		f.leeds.restart()
		f.world.Sleep(2 * leaseTerm)
		f.requireTree(map[string]string{"plan.bak": "base", "sav1.tmp": "new"})
	})
}

func TestUserWhoHasClosedIsRefusedTheBranchOfAnotherUser(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		otherUser := f.leeds.as(3)
		otherUser.edit("plan.dwg")
		first.close(handle)
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		_, err := first.tryOpen("plan.dwg", forWriting)
		require.Error(t, err)
	})
}

func TestSavesOfAnotherDocumentDoNotProlongASession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		first.write("other.dwg", "base")
		first.close(handle)
		for range 6 {
			first.write("sav.tmp", "next")
			f.world.Sleep(500 * time.Millisecond)
			first.rename("sav.tmp", "other.dwg")
		}
		first.write("sav.tmp", "next")
		second.edit("plan.dwg")
	})
}

func TestOtherUsersDoNotProlongARecoveredSession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		_, second, _ := f.startEdit()
		f.leeds.restart()
		for range 7 {
			handle, _ := f.leeds.as(3).edit("plan.dwg")
			f.leeds.as(3).close(handle)
			f.world.Sleep(leaseTerm / 6)
		}
		second.edit("plan.dwg")
	})
}

func TestSessionOutlastsAnotherUsersWaitInTheSameDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 3 * time.Second
			}
			return 0
		}
		var err error
		f.world.Root().Go(func() { _, err = second.tryOpen("plan.dwg", forWriting) })
		first.close(handle)
		f.leeds.as(3).write("unrelated.txt", "the kernel holds the reopen behind this create")
		first.edit("plan.dwg")
		f.world.Sleep(time.Second)
		f.requireRefusal(err, "leeds")
	})
}

func TestSaveThatFailsBetweenItsRenamesLeavesItsBackupAndTemporaryFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.write("sav1.tmp", "new")
		first.rename("plan.dwg", "plan.bak")
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.ErrorIs(t, first.tryRename("sav1.tmp", "plan.dwg"), replica.ErrNoQuorum)
		f.leeds.DurableErr = nil
		first.close(handle)
		expected := map[string]string{"plan.bak": "base", "sav1.tmp": "new"}
		require.Equal(t, expected, f.leeds.as(3).readTree(""))
		_, err := f.leeds.as(3).tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		f.world.Sleep(leaseTerm)
		f.requireTree(expected)
	})
}

func TestBackupCanBeEditedBeforeItsSaveHasCommitted(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		first.saveLikeAutoCAD("plan", "new")
		first.close(handle)
		f.world.Sleep(5 * time.Second)
		first.write("plan.bak", "edited")
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "new", "plan.bak": "edited"})
	})
}

func TestNewDirectoryCanBeRenamedBesideAnOpenTemporaryFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		engineer := f.leeds.as(1)
		engineer.edit("open.tmp")
		engineer.mkdir("New folder")
		engineer.rename("New folder", "site")
		engineer.stat("site")
	})
}

func TestOpenDuringTheSaveOfAnotherDocumentMakesNoConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		first.write("plan.dwg", "base")
		f.waitUntilConverged()
		second.write("plan.dwg", "theirs")
		f.waitUntilConverged()
		first.write("other.tmp", "other")
		handle, _ := first.edit("plan.dwg")
		first.rename("other.tmp", "other.dwg")
		first.writeHandle(handle, "merged")
		first.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "merged", "other.dwg": "other"})
	})
}

func TestWaitCurrentEndsAClosedBranch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		first.close(handle)
		require.NoError(t, f.leeds.fs.WaitCurrent(time.Minute))
		require.Equal(t, "theirs", first.read("plan.dwg"))
	})
}

func TestSaveToAPathThatLeadsToAnotherEntryBecomesAConflictCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		first.mkdir("current")
		first.write("current/plan.dwg", "old")
		f.waitUntilConverged()
		handle, _ := first.edit("current/plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		second.rename("current", "archive")
		second.mkdir("current")
		second.write("current/plan.dwg", "fresh")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		first.saveLikeAutoCAD("current/plan", "ours")
		first.close(handle)
		f.requireTree(map[string]string{
			"archive/plan.dwg": "old", "current/plan.dwg": "fresh", "current/plan.bak": "old", "current/" + leedsCopy: "ours",
		})
	})
}

func TestSessionOutlastsAPauseOfTheFiler(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		first.write("plan.dwl", "owner")
		f.leeds.IsCut = true
		first.saveAndClose("ours", handle)
		f.leeds.Process.Pause()
		f.world.Sleep(regrantWait)
		f.leeds.Process.Resume()
		f.world.Sleep(50 * time.Millisecond)
		first.edit("plan.dwg")
	})
}

func TestRenamedSaveSurvivesARejectionWhenItsOldNameIsReused(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		first.writeHandle(handle, "kept")
		first.close(handle)
		first.rename("plan.dwg", "issued.dwg")
		first.write("plan.dwg", "next")
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "theirs", leedsCopy: "next", "issued.dwg": "kept"})
	})
}

func TestRejectionKeepsASaveThatAnotherUserReplacedUnseen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, otherUser := f.leeds.as(1), f.leeds.as(3)
		first.write("plan.dwg", "base")
		f.waitUntilConverged()
		otherUser.read("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		first.edit("plan.dwg")
		for _, editor := range []user{first, otherUser} {
			editor.write("save.tmp", fmt.Sprint("user", editor.caller.UID))
			editor.rename("save.tmp", "plan.dwg")
		}
		f.world.Sleep(regrantWait)
		f.perth.as(2).write("plan.dwg", "theirs")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Equal(t, map[string]string{"plan.dwg": "theirs", leedsCopy: "user1", "plan (conflict, leeds, user3": "user3"}, f.perth.as(9).readTree(""))
	})
}

func TestSessionOutlastsAnotherUsersSlowLookupInTheSameDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		second.edit("announced.txt")
		f.world.Sleep(5 * roundTrip)
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetLookup() != nil {
				return 2 * time.Second
			}
			return 0
		}
		var err error
		f.world.Root().Go(func() { _, err = second.tryOpen("plan.dwg", forWriting) })
		first.close(handle)
		_, lookupErr := f.leeds.as(3).lookup("announced.txt")
		require.ErrorIs(t, lookupErr, filesystem.ErrNotFound)
		first.edit("plan.dwg")
		f.world.Sleep(time.Second)
		f.requireRefusal(err, "leeds")
	})
}

func TestOwnHeadIsKeptWhenItsAuthorSavesFromARejectedVersion(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, otherUser := f.leeds.as(1), f.leeds.as(3)
		first.write("plan.dwg", "head")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		otherUser.write("plan.dwg", "rejected")
		handle, _ := first.edit("plan.dwg")
		first.close(handle)
		f.world.Sleep(regrantWait)
		handle, _ = f.perth.as(2).edit("plan.dwg")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		f.perth.as(2).close(handle)
		first.write("plan.dwg", "next")
		f.requireTree(map[string]string{"plan.dwg": "next", leedsCopy: "head", "plan (conflict, leeds, user3": "rejected"})
	})
}
