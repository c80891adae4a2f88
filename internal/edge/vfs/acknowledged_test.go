package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// editInterruptions end an edit whose handle is open.
var editInterruptions = map[string]func(user, filesystem.HandleID){
	"disconnect": saveInterruptions["disconnect"],
	"failover":   saveInterruptions["failover"],
}

func (u user) changeAttributes(path string, handle filesystem.HandleID, change filesystem.Change) {
	u.testCluster.Helper()
	_, err := u.fs.SetAttributes(u.caller, u.stat(path).Node, handle, change)
	require.NoError(u.testCluster, err)
}

func TestFailureDoesNotUndoAnFsyncedEmptying(t *testing.T) {
	t.Parallel()
	for name, interrupt := range editInterruptions {
		for _, laterText := range []string{"", "ne"} {
			t.Run(name+","+laterText, func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags("plan.dwg", forOverwriting)
					require.NoError(t, author.fs.Fsync(handle))
					if laterText != "" {
						author.writeHandle(handle, laterText)
					}
					interrupt(author, handle)
					f.waitUntilConverged()
					require.Empty(t, f.perth.as(2).read("plan.dwg"))
					require.Contains(t, f.perth.as(2).readRootFiles(), "base")
				})
			})
		}
	}
}

// readRootFiles returns the contents of the files in the root directory.
func (u user) readRootFiles() (texts []string) {
	entries, err := u.fs.ReadDirectory(u.caller, filesystem.RootNode)
	require.NoError(u.testCluster, err)
	for _, entry := range entries {
		texts = append(texts, u.read(entry.Name))
	}
	return texts
}

func TestEmptiedJournalCommitsAtOnceAndStaysEmpty(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		journal := author.openWithFlags("plan.dwg-journal", forWriting)
		author.writeHandle(journal, "undo")
		require.NoError(t, author.fs.Fsync(journal))
		f.waitUntilConverged()
		author.changeAttributes("plan.dwg-journal", journal, filesystem.Change{Size: new(uint64(0))})
		require.NoError(t, author.fs.Fsync(journal))
		f.world.Sleep(3 * time.Second)
		require.Empty(t, f.perth.as(2).read("plan.dwg-journal"))
		author.writeHandle(journal, "next")
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "base", "plan.dwg-journal": ""})
	})
}

func TestEmptyingSurvivesTheEvictionOfItsNode(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.close(author.openWithFlags("plan.dwg", forOverwriting))
		author.fs.Forget(author.stat("plan.dwg").Node, 1000)
		f.requireTree(map[string]string{"plan.dwg": ""})
	})
}

func TestEmptyingOfAnOpenFileReachesOtherOffices(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.openWithFlags("plan.dwg", filesystem.OpenFlags{Write: true, Append: true})
		rotator := f.leeds.as(3)
		rotator.close(rotator.openWithFlags("plan.dwg", forOverwriting))
		f.world.Sleep(3 * time.Minute)
		require.Empty(t, f.perth.as(2).read("plan.dwg"))
	})
}

func TestAttributeChangeOutlivesUnsavedWrites(t *testing.T) {
	t.Parallel()
	for name, interrupt := range editInterruptions {
		for callerName, uid := range map[string]uint32{"writer": 1, "colleague": 3} {
			for _, state := range []string{"written", "flushed", "emptied"} {
				t.Run(name+","+callerName+","+state, func(t *testing.T) {
					runFailedSave(t, func(f *testCluster, author user) {
						handle := author.openWithFlags("plan.dwg", filesystem.OpenFlags{Write: true, Truncate: state == "emptied"})
						author.writeHandle(handle, "n")
						if state == "flushed" {
							require.NoError(t, author.fs.Flush(handle))
						}
						caller := f.leeds.as(uid)
						caller.changeAttributes("plan.dwg", 0, filesystem.Change{Mode: new(uint32(0o600))})
						require.NoError(t, caller.fs.SetXattr(caller.caller, caller.stat("plan.dwg").Node, "user.note", []byte("x"), 0))
						requireChanged := func(expectedText string) {
							inode := f.perth.as(1).stat("plan.dwg").Inode
							require.Equal(t, uint32(0o600), inode.GetMode())
							require.Len(t, inode.GetXattrs(), 1)
							require.Equal(t, expectedText, f.perth.as(1).read("plan.dwg"))
						}
						f.world.Sleep(2 * time.Second)
						requireChanged("base")
						author.writeHandle(handle, "ne")
						interrupt(author, handle)
						f.waitUntilConverged()
						if name == "failover" && state == "flushed" {
							requireChanged("nase") // the writer's own close has saved its change in place
						} else {
							requireChanged("base")
						}
					})
				})
			}
		}
	}
}

func TestSaveKeepsAnAttributeChangeThatFollowsItsFlush(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		runFailedSave(t, func(f *testCluster, author user) {
			handle, _ := author.edit("plan.dwg")
			author.writeHandle(handle, "next")
			require.NoError(t, author.fs.Flush(handle))
			modifyTime := time.Unix(1000, 0)
			author.changeAttributes("plan.dwg", 0, filesystem.Change{Mode: new(uint32(0o600)), ModifyTime: &modifyTime})
			if f.world.Sleep(2 * time.Second); restarts {
				f.leeds.restart()
			} else {
				author.fs.Release(handle)
			}
			f.requireTree(map[string]string{"plan.dwg": "next"})
			inode := f.perth.as(1).stat("plan.dwg").Inode
			require.Equal(t, uint32(0o600), inode.GetMode())
			require.Equal(t, modifyTime.UnixNano(), inode.GetModifyTime())
		})
	}
}

func TestFormerContentsGetNeitherTheTimeNorTheReadersOfAnUnfinishedCopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.changeAttributes("plan.dwg", 0, filesystem.Change{Mode: new(uint32(0o600))})
		before := author.stat("plan.dwg").Inode
		author.writeHandle(author.openWithFlags("plan.dwg", forOverwriting), "next")
		author.changeAttributes("plan.dwg", 0, filesystem.Change{Mode: new(uint32(0o644)), ModifyTime: new(time.Unix(1000, 0))})
		f.leeds.restart()
		f.waitUntilConverged()
		after := f.perth.as(1).stat("plan.dwg").Inode
		require.Equal(t, before.GetMode(), after.GetMode())
		require.Equal(t, before.GetModifyTime(), after.GetModifyTime())
	})
}

func TestFailoverMakesACopyOfAFlushWhoseSaveContinued(t *testing.T) {
	t.Parallel()
	for name, continueSave := range map[string]func(user, filesystem.HandleID){
		"write": func(u user, handle filesystem.HandleID) {
			require.NoError(u.testCluster, u.tryWriteAt(handle, "xt", 2))
		},
		"pause": func(u user, _ filesystem.HandleID) { u.testCluster.world.Sleep(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle := author.openWithFlags("plan.dwg", forOverwriting)
				author.writeHandle(handle, "ne")
				require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
				continueSave(author, handle)
				f.leeds.restart()
				f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "ne"})
			})
		})
	}
}

func TestFailoverKeepsOnlyTheOpenersCloseOfAChangeInPlace(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isEmptied, isInherited bool
		expectedTree           map[string]string
	}{
		"in place":  {false, false, map[string]string{"plan.dwg": "nese"}},
		"emptied":   {true, false, map[string]string{"plan.dwg": "base", leedsCopy: "ne"}},
		"inherited": {false, true, map[string]string{"plan.dwg": "base", leedsCopy: "nese"}},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle := author.openWithFlags("plan.dwg", filesystem.OpenFlags{Write: true, Truncate: test.isEmptied})
				author.writeHandle(handle, "ne")
				if test.isInherited {
					require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
				} else {
					require.NoError(t, author.fs.Flush(handle))
				}
				require.NoError(t, author.tryWriteAt(handle, "xt", 2))
				f.leeds.restart()
				f.requireTree(test.expectedTree)
			})
		})
	}
}

func TestFailoverPublishesAFlushedAppend(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.dwg", filesystem.OpenFlags{Write: true, Append: true})
		require.NoError(t, author.tryWriteAt(handle, "1", 4))
		require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
		require.NoError(t, author.tryWriteAt(handle, "2", 5))
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "base1"})
	})
}

func TestCloseSavesAMappingThatWasWrittenBackThroughAnotherHandle(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		otherHandle, _ := f.leeds.as(3).edit("plan.dwg")
		_, err := author.fs.WriteMapped(otherHandle, []byte("next"), 0)
		require.NoError(t, err)
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}

func TestFailedAttributeChangeHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"closed", "written", "flushed"} {
		t.Run(state, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle, _ := author.edit("plan.dwg")
				if author.writeHandle(handle, "next"); state != "written" {
					require.NoError(t, author.fs.Flush(handle))
				}
				if state == "closed" {
					author.fs.Release(handle)
				}
				f.leeds.DurableErr = replica.ErrNoQuorum
				_, err := author.fs.SetAttributes(author.caller, author.stat("plan.dwg").Node, 0, filesystem.Change{Mode: new(uint32(0o666))})
				require.ErrorIs(t, err, replica.ErrNoQuorum)
				f.leeds.DurableErr = nil
				require.Equal(t, uint32(0o644), author.stat("plan.dwg").Inode.GetMode())
				f.leeds.restart()
				f.waitUntilConverged()
				require.Equal(t, uint32(0o644), f.perth.as(2).stat("plan.dwg").Inode.GetMode())
			})
		})
	}
}

func TestInterruptedSaveKeepsTheVersionThatItHasEmptied(t *testing.T) {
	t.Parallel()
	for stepName, step := range map[string]func(user, *filesystem.HandleID){
		"chmod": func(u user, _ *filesystem.HandleID) {
			u.changeAttributes("plan.dwg", 0, filesystem.Change{Mode: new(uint32(0o600))})
		},
		"rename": func(u user, _ *filesystem.HandleID) { u.as(3).rename("plan.dwg", "final.dwg") },
		"commit": func(u user, _ *filesystem.HandleID) { u.testCluster.waitUntilConverged() },
		"reopen": func(u user, handle *filesystem.HandleID) {
			u.close(*handle)
			*handle = u.openWithFlags("plan.dwg", forWriting)
		},
	} {
		for name, interrupt := range editInterruptions {
			t.Run(stepName+","+name, func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags("plan.dwg", forOverwriting)
					require.NoError(t, author.fs.Fsync(handle))
					step(author, &handle)
					author.writeHandle(handle, "ne")
					f.world.Sleep(2 * time.Second)
					interrupt(author, handle)
					f.waitUntilConverged()
					require.Contains(t, f.perth.as(1).readRootFiles(), "base")
				})
			})
		}
	}
}
