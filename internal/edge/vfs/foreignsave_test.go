package vfs_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

func TestOtherUsersRenameMovesTheLastSavedVersion(t *testing.T) {
	t.Parallel()
	for _, isFlushed := range []bool{false, true} {
		for _, isFinished := range []bool{false, true} {
			t.Run(fmt.Sprintf("isFlushed=%t,isFinished=%t", isFlushed, isFinished), func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					handle := author.openWithFlags("plan.dwg", forOverwriting)
					if author.writeHandle(handle, "n"); isFlushed {
						require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
					}
					author.writeHandle(handle, "ne")
					f.leeds.as(3).rename("plan.dwg", "final.dwg")
					if isFinished {
						require.NoError(t, author.tryWriteAt(handle, "xt", 2))
						author.close(handle)
						f.requireTree(map[string]string{"final.dwg": "next"})
						f.leeds.restart()
						f.requireTree(map[string]string{"final.dwg": "next"})
						return
					}
					f.leeds.restart()
					f.world.Sleep(2 * leaseTerm)
					require.Equal(t, "base", f.perth.as(2).read("final.dwg"))
					_, err := f.perth.as(2).lookup("plan.dwg")
					require.ErrorIs(t, err, filesystem.ErrNotFound)
				})
			})
		}
	}
}

func TestSaveThatIsRenamedHalfwayKeepsTheVersionThatItHasNotLoaded(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		f.perth.as(2).revise("plan.dwg", "them")
		f.waitUntilConverged()
		handle := author.openWithFlags("plan.dwg", forOverwriting)
		author.writeHandle(handle, "ours")
		f.leeds.as(3).rename("plan.dwg", "final.dwg")
		author.close(handle)
		f.waitUntilConverged()
		require.ElementsMatch(t, []string{"ours", "them"}, f.perth.as(4).readRootFiles())
	})
}

func TestRotationSavesTheAppendsOfAnotherUser(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		require.NoError(t, author.tryWriteAt(author.openWithFlags("plan.dwg", filesystem.OpenFlags{Write: true, Append: true}), "1", 4))
		f.leeds.as(3).rename("plan.dwg", "final.dwg")
		f.leeds.restart()
		f.world.Sleep(2 * leaseTerm)
		require.Equal(t, "base1", f.perth.as(2).read("final.dwg"))
	})
}

func TestOtherUsersFsyncKeepsHalfASaveOnlyAsACopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.writeHandle(author.openWithFlags("plan.dwg", forOverwriting), "ne")
		require.NoError(t, f.leeds.fs.Fsync(f.leeds.as(3).openWithFlags("plan.dwg", filesystem.OpenFlags{})))
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "ne"})
	})
}

func TestFailoverMakesACopyOfUnflushedRemoteWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		end      func(user, filesystem.HandleID)
		expected map[string]string
	}{
		"open":       {func(user, filesystem.HandleID) {}, map[string]string{"plan.dwg": "base", leedsCopy: "next"}},
		"closed":     {user.close, map[string]string{"plan.dwg": "next"}},
		"disconnect": {saveInterruptions["disconnect"], map[string]string{"plan.dwg": "base", leedsCopy: "next"}},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				handle, _ := author.edit("plan.dwg")
				for _, text := range []string{"ne", "next"} {
					author.writeHandle(handle, text)
					f.world.Sleep(200 * time.Millisecond)
				}
				test.end(author, handle)
				f.leeds.restart()
				f.requireTree(test.expected)
			})
		})
	}
}

func TestNamedStreamOfAReplacedFileBecomesACopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		node := author.stat("plan.dwg").Node
		handle, _ := author.edit("plan.dwg")
		f.leeds.as(3).write("sav1.tmp", "other")
		f.leeds.as(3).rename("sav1.tmp", "plan.dwg")
		require.NoError(t, author.fs.SetXattr(author.caller, node, notesStream, []byte("checked\x00"), 0))
		author.close(handle)
		require.Equal(t, []string{"checked"}, f.readCopiedNotes())
		require.Error(t, author.fs.SetXattr(author.caller, node, notesStream, []byte("too late\x00"), 0))
	})
}

func TestRecoveredCheckpointBecomesACopyUnlessItsSaveIsRepeated(t *testing.T) {
	t.Parallel()
	for isRepeated, expected := range map[bool]map[string]string{true: {"plan.dwg": "next"}, false: {"plan.dwg": "base", leedsCopy: "nese"}} {
		runFailedSave(t, func(f *testCluster, author user) {
			author.caller.IsRemote = true
			handle, _ := author.edit("plan.dwg")
			author.writeHandle(handle, "ne")
			for range 2 {
				f.world.Sleep(5 * time.Second)
				f.leeds.restart()
			}
			if f.world.Sleep(5 * time.Second); isRepeated {
				handle = author.openWithFlags("plan.dwg", forWriting)
				require.Error(t, errors.Join(author.tryWriteAt(handle, "xt", 2), author.tryClose(handle)))
				author.write("plan.dwg", "next")
			}
			f.world.Sleep(40 * time.Second)
			require.Equal(t, expected, f.perth.as(2).readTree(""))
			f.leeds.restart()
			f.requireTree(expected)
		})
	}
}

func TestLaterSaveDropsNoRecoveredCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isAppend := range []bool{false, true} {
		runFailedSave(t, func(f *testCluster, author user) {
			author.caller.IsRemote = true
			handle, _ := author.edit("plan.dwg")
			require.NoError(t, author.tryWriteAt(handle, "2", 5)) // the gap keeps it from becoming the head
			f.world.Sleep(time.Second)
			f.leeds.restart()
			f.world.Sleep(3 * time.Second)
			if !isAppend { // a change of one byte
				handle = author.openWithFlags("plan.dwg", forWriting)
				require.Error(t, errors.Join(author.tryWriteAt(handle, "c", 0), author.tryClose(handle)))
				handle, _ = author.edit("plan.dwg")
				require.NoError(t, errors.Join(author.tryWriteAt(handle, "c", 0), author.tryClose(handle)))
				f.requireTree(map[string]string{"plan.dwg": "case", leedsCopy: "base\x002"})
				return
			}
			handle = author.openWithFlags("plan.dwg", forWriting)
			require.Error(t, errors.Join(author.tryWriteAt(handle, "3", 4), author.tryClose(handle)))
			handle = author.openWithFlags("plan.dwg", forWriting)
			require.NoError(t, errors.Join(author.tryWriteAt(handle, "3", 4), author.tryClose(handle)))
			f.requireTree(map[string]string{"plan.dwg": "base3", leedsCopy: "base\x002"})
		})
	}
}

func TestReloadIsNoProofAfterASaveThatMissedItsDocument(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(3).write("plan.dwg", "base")
		f.waitUntilConverged()
		alice, bob := f.leeds.as(1).startClient(1), f.leeds.as(2).startClient(2)
		handle := alice.openPlan(forWriting)
		bob.read("plan.dwg")
		bob.write("new.tmp", "bob")
		bob.rename("plan.dwg", "plan.bak")
		bob.rename("new.tmp", "plan.dwg")
		alice.writeHandle(handle, "alice 1")
		alice.close(handle)
		f.waitUntilConverged()
		alice.revise("plan.dwg", "alice 2")
		f.waitUntilConverged()
		request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}
		require.True(t, slices.ContainsFunc(f.CallHub("", request).GetListConflicts().GetConflicts(), func(conflict *api.Conflict) bool {
			return conflict.GetOriginal().GetName() == "plan.dwg" && conflict.GetUser().GetUid() == 2
		}), "a copy has the version of bob")
	})
}
