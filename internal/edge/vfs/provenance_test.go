package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

const perthCopy = "plan (conflict, perth, user2"

// startClient returns another process or SMB connection of the user.
func (u user) startClient(client filesystem.ClientID) user {
	u.caller.Client = 1000 + client
	return u
}

// readListedCopies returns the contents of the listed copies.
func (f *testCluster) readListedCopies() (texts []string) {
	f.waitUntilConverged()
	for _, conflict := range f.ListConflicts() {
		if conflict.GetListedVersionNumber() != 0 {
			texts = append(texts, f.Blobs.ReadText(f.ListVersions(conflict.GetCopy(), 1)[0].GetInode().GetContent()))
		}
	}
	return texts
}

// startStaleEditor returns a client in Leeds that has loaded "base" from plan.dwg, which Perth has since changed to "theirs".
func (f *testCluster) startStaleEditor() user {
	editor, author := f.leeds.as(1), f.perth.as(2)
	author.write("plan.dwg", "base")
	f.waitUntilConverged()
	editor.read("plan.dwg")
	author.write("plan.dwg", "theirs")
	f.waitUntilConverged()
	return editor
}

func (u user) openPlan(flags filesystem.OpenFlags) filesystem.HandleID {
	handle, err := u.tryOpen("plan.dwg", flags)
	require.NoError(u.testCluster, err)
	return handle
}

func (u user) writePart(handle filesystem.HandleID, text string, offset int64) {
	_, err := u.fs.Write(handle, []byte(text), offset)
	require.NoError(u.testCluster, err)
	require.NoError(u.testCluster, u.fs.Fsync(handle))
}

func TestStaleSaveMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	readInMidSave := func(temporaryName string, delay time.Duration) func(user) {
		return func(u user) {
			u.write(temporaryName, "stale!")
			u.testCluster.world.Sleep(delay)
			handle, _ := u.edit("plan.dwg")
			u.close(handle)
			u.rename(temporaryName, "plan.dwg")
		}
	}
	stallAfterUnlink := func(stall, wallClockStep time.Duration) func(user) {
		return func(u user) {
			u.write("new.tmp", "stale!")
			u.unlink("plan.dwg")
			u.testCluster.world.Sleep(stall)
			u.Machine.StepWallClock(wallClockStep)
			u.rename("new.tmp", "plan.dwg")
		}
	}
	for name, save := range map[string]func(user){
		"after an open without a read": func(u user) {
			u.close(u.openPlan(filesystem.OpenFlags{}))
			u.write("plan.dwg", "stale!")
		},
		"after a read of one byte through a write handle": func(u user) {
			handle := u.openPlan(forWriting)
			_, err := u.fs.Read(handle, make([]byte, 1), 0)
			require.NoError(u.testCluster, err)
			u.writeHandle(handle, "stale!")
			u.close(handle)
		},
		"after a load on the user's other computer": func(u user) {
			handle, _ := u.startClient(1).edit("plan.dwg")
			u.close(handle)
			u.write("plan.dwg", "stale!")
		},
		"with a read 3 s after the temporary file":    readInMidSave("new.tmp", 3*time.Second),
		"with a read after an unknown temporary name": readInMidSave("plan.dwg.new", 0),
		"61 minutes after the unlink":                 stallAfterUnlink(61*time.Minute, 0),
		"with a clock step after the unlink":          stallAfterUnlink(3*time.Second, time.Hour),
		"after the wall clock was 91 days ahead": func(u user) {
			u.Machine.StepWallClock(91 * 24 * time.Hour)
			u.testCluster.world.Sleep(10 * time.Minute)
			u.Machine.StepWallClock(-91 * 24 * time.Hour)
			u.write("plan.dwg", "stale!")
		},
		"in three parts with an fsync after each": func(u user) {
			handle := u.openPlan(forWriting)
			for index, part := range []string{"st", "al", "e!"} {
				u.writePart(handle, part, int64(2*index))
			}
			u.close(handle)
		},
		"through three processes": func(u user) {
			u.startClient(1).write("new", "stale!")
			u.startClient(2).unlink("plan.dwg")
			u.startClient(3).rename("new", "plan.dwg")
		},
		"after a restart of the filer": func(u user) {
			u.restart()
			u.write("plan.dwg", "stale!")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				save(f.startStaleEditor())
				f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "theirs"})
				require.Empty(t, f.readListedCopies())
			})
		})
	}
}

func TestReadDoesNotCountWhileTheOlderVersionIsOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		editor.readHandle(editor.openPlan(filesystem.OpenFlags{}))
		f.perth.as(2).write("plan.dwg", "newest")
		f.waitUntilConverged()
		require.Equal(t, "newest", editor.read("plan.dwg"))
		editor.write("plan.dwg", "stale!")
		f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "newest"})
	})
}

func TestReopenAfterALostLeaseDoesNotReplaceTheOtherCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		second.write("plan.dwg", "theirs")
		f.leeds.IsCut = false
		f.waitUntilConverged()
		first.writeHandle(handle, "branch")
		first.close(handle)
		f.world.Sleep(5 * time.Second)
		handle = first.openPlan(forWriting)
		_, err := first.fs.Read(handle, make([]byte, 1), 0)
		require.NoError(t, err)
		first.writeHandle(handle, "stale!")
		first.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "stale!", leedsCopy: "branch", perthCopy: "theirs"})
	})
}

func TestSaveWithoutASignOfAnOldBufferMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		save           func(user)
		expected       string
		expectedListed []string
	}{
		"a reload through a write handle": {func(u user) { u.revise("plan.dwg", "merged") }, "merged", []string{"theirs"}},
		"equal contents":                  {func(u user) { u.write("plan.dwg", "theirs") }, "theirs", nil},
		"a change to bytes that the client has read": {func(u user) {
			handle, _ := u.edit("plan.dwg")
			u.writePart(handle, "IRS and more", 3)
			u.close(handle)
		}, "theIRS and more", []string{"theirs"}},
		"a reload without a write handle": {func(u user) {
			u.read("plan.dwg")
			u.write("plan.dwg", "merged")
			u.write("plan.dwg", "again")
		}, "again", []string{"theirs"}},
		"a reload before the lease moved": {func(u user) {
			for _, editor := range []user{u, u.testCluster.perth.as(2)} {
				handle, _ := editor.edit("plan.dwg")
				editor.close(handle)
			}
			u.write("plan.dwg", "merged")
		}, "merged", []string{"theirs"}},
		"a read before a temporary file is copied over the document": {func(u user) {
			u.write("save.tmp", "stale!")
			u.revise("plan.dwg", "stale!")
			u.unlink("save.tmp")
		}, "stale!", []string{"theirs"}},
		"records that are lost after an unlink": {func(u user) {
			u.unlink("plan.dwg")
			u.testCluster.waitUntilConverged()
			u.Apply(replica.NewPrefixDeletion(replica.PrefixObservedVersions))
			u.write("plan.dwg", "stale!")
		}, "stale!", []string{"theirs"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				test.save(f.startStaleEditor())
				f.requireTree(map[string]string{"plan.dwg": test.expected})
				require.Equal(t, test.expectedListed, f.readListedCopies())
			})
		})
	}
}

func TestPlottingInTurnMakesOnlyListedCopies(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		for index := range 6 { // twice in each turn
			[]user{f.leeds.as(1), f.perth.as(2)}[index/2%2].write("sheet.pdf", fmt.Sprint("plot ", index))
			f.waitUntilConverged()
		}
		f.requireTree(map[string]string{"sheet.pdf": "plot 5"})
		require.ElementsMatch(t, []string{"plot 3", "plot 1"}, f.readListedCopies())
	})
}

func TestUncommittedSaveOfTheSameAccountIsKept(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(user){
		"by truncation": func(u user) { u.write("plan.dwg", "stale!") },
		"in two halves": func(u user) {
			handle := u.openPlan(forWriting)
			u.writePart(handle, "sta", 0)
			u.writePart(handle, "le!", 3)
			u.close(handle)
		},
		"by renaming the document away": func(u user) {
			u.rename("plan.dwg", "former")
			u.write("plan.dwg", "stale!")
			u.unlink("former")
		},
	} {
		for _, isRejected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRejected=%t", name, isRejected), func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					desktop, laptop := f.leeds.as(1), f.leeds.as(1).startClient(1)
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					desktop.write("plan.dwg", "base")
					laptop.revise("plan.dwg", "laptop")
					if save(desktop); isRejected {
						f.perth.as(2).write("plan.dwg", "theirs")
					}
					f.leeds.IsCut = false
					f.waitUntilConverged()
					reader := f.perth.as(99)
					entries, err := reader.fs.ReadDirectory(reader.caller, filesystem.RootNode)
					require.NoError(t, err)
					var texts []string
					for _, entry := range entries {
						texts = append(texts, reader.read(entry.Name))
					}
					require.Subset(t, texts, []string{"laptop", "stale!"})
				})
			})
		}
	}
}

func TestOnlyAUserWhoKnowsAnotherVersionBypassesTheCacheAndNoReadWaits(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		needsDirectIO := func(u user) bool {
			result, err := u.fs.Open(u.caller, u.stat("plan.dwg").Node, filesystem.OpenFlags{})
			require.NoError(t, err)
			u.readHandle(result.Handle)
			u.close(result.Handle)
			return result.NeedsDirectIO
		}
		f.leeds.DurableDelay = time.Minute
		require.Zero(t, f.measure(func() {
			require.Equal(t, []bool{false, true, false}, []bool{needsDirectIO(f.leeds.as(3)), needsDirectIO(editor), needsDirectIO(editor)})
		}))
	})
}

func TestRecordOfTheFirstFormatStillShowsAStaleSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		var records []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixObservedVersions, func(record replica.Record) {
			records = append(records, replica.NewRecord(record.Key, &api.ObservedVersions{Format1ContentId: "older", Format1OtherAuthor: true}))
		})
		f.leeds.Apply(records...)
		editor.write("plan.dwg", "stale!")
		f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "theirs"})
	})
}

func TestRetryOfARefusedSaveKeepsItsProof(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.startStaleEditor()
		editor := f.leeds.as(3)
		handle, _ := editor.edit("plan.dwg")
		editor.writeHandle(handle, "failed")
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.Error(t, editor.fs.Fsync(handle))
		f.leeds.DurableErr = nil
		editor.fs.Release(handle)
		editor.write("plan.dwg", "merged")
		require.Empty(t, f.readListedCopies())
		require.NotContains(t, f.leeds.as(99).readTree(""), perthCopy)
	})
}

func TestEqualFilesCreatedDuringACutMakeNoCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		f.leeds.as(1).write("plan.dwg", "attachment")
		f.perth.as(2).write("plan.dwg", "attachment")
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan.dwg": "attachment"})
		require.Empty(t, f.readListedCopies())
	})
}

func TestSaveThroughAHandleThatFollowedItsFileToABackupIsKept(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, handle := f.startEdit()
		f.leeds.as(3).saveLikeAutoCAD("plan", "other")
		first.writePart(handle, "edit", 0)
		first.close(handle)
		f.leeds.as(3).unlink("plan.bak")
		f.requireTree(map[string]string{"plan.dwg": "other", leedsCopy: "edit"})
	})
}

func TestSavesWithBackupsInTurnSendNoTemporaryNameAndMakeNoCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.perth.as(2).write("plan.dwg", "base")
		f.waitUntilConverged()
		for turn := range 4 {
			editor := []*office{f.leeds, f.perth}[turn%2].as(uint32(10 + turn))
			editor.DelayRequest = func(request *api.HubRequest) time.Duration {
				for _, mutation := range request.GetCommit().GetMutations() {
					require.NotContains(t, mutation.GetKey().GetName(), ".tmp")
				}
				return 0
			}
			handle, _ := editor.edit("plan.dwg")
			editor.write("new.tmp", fmt.Sprint("as Excel ", turn))
			editor.close(handle)
			editor.rename("plan.dwg", "old.tmp")
			editor.rename("new.tmp", "plan.dwg")
			editor.unlink("old.tmp")
			handle, _ = editor.edit("plan.dwg")
			editor.saveLikeAutoCAD("plan", fmt.Sprint("as AutoCAD ", turn))
			editor.close(handle)
			require.Empty(t, f.readListedCopies())
		}
	})
}

func TestSlowReadDoesNotUndoTheClientsOwnSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.startStaleEditor()
		reader := editor.openPlan(filesystem.OpenFlags{})
		handle, _ := editor.edit("plan.dwg")
		editor.write("new.tmp", "first")
		editor.close(handle)
		editor.rename("new.tmp", "plan.dwg")
		require.Equal(t, "theirs", editor.readHandle(reader))
		editor.write("plan.dwg", "second")
		f.requireTree(map[string]string{"plan.dwg": "second"})
	})
}

func TestStaleSaveThatIsReplacedInTurnStaysVisible(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.startStaleEditor().write("plan.dwg", "stale!")
		f.perth.as(2).write("plan.dwg", "theirs again")
		f.requireTree(map[string]string{"plan.dwg": "theirs again", leedsCopy: "stale!", perthCopy: "theirs"})
	})
}

func TestReadThatAnOutageVoidsStillShowsThatTheClientIsNoBlindWriter(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		editor.write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		f.perth.as(2).write("plan.dwg", "missed")
		f.waitUntilConverged()
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Equal(t, "missed", editor.read("plan.dwg"))
		f.perth.as(2).write("plan.dwg", "theirs")
		editor.write("plan.dwg", "stale!")
		f.requireTree(map[string]string{"plan.dwg": "stale!", perthCopy: "theirs"})
	})
}
