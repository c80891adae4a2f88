package vfs_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAppendsOfALostHandleBecomeTheHead(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				handle := author.openWithFlags("plan.dwg", forWriting)
				require.NoError(t, errors.Join(author.tryWriteAt(handle, "1", 4), author.tryWriteAt(handle, "2", 5)))
				interrupt(author, handle)
				f.requireTree(map[string]string{"plan.dwg": "base12"})

				handle = author.openWithFlags("plan.dwg", forWriting)
				require.NoError(t, errors.Join(author.tryWriteAt(handle, "3", 6), author.tryClose(handle)))
				f.world.Sleep(time.Minute)
				f.requireTree(map[string]string{"plan.dwg": "base123"})
			})
		})
	}
}

func TestAppendBeforeAnOverwriteStaysOutOfTheHead(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				handle := author.openWithFlags("plan.dwg", forWriting)
				require.NoError(t, errors.Join(author.tryWriteAt(handle, "1", 4), author.tryWriteAt(handle, "c", 0), author.tryWriteAt(handle, "2", 5)))
				interrupt(author, handle)
				f.requireTree(map[string]string{"plan.dwg": "base", leedsCopy: "case12"})
			})
		})
	}
}

func TestAppendToAMemberOfAFileSetStaysOutOfTheHead(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"Roads.shp", "Roads.dbf"}, func(f *testCluster, alice, bob user) {
				alice.caller.IsRemote = true
				handle := alice.openWithFlags("Roads.shp", forWriting)
				require.NoError(t, alice.tryWriteAt(handle, "1", 3))
				interrupt(alice, handle)
				f.waitUntilConverged()
				require.Equal(t, "old", bob.read("Roads.shp"))
				require.Contains(t, f.readConflictCopies(), "old1")
			})
		})
	}
}

func TestStalledSaveKeepsAFileThatHasTakenItsNameVisible(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, otherUser, handle := f.startEdit()
		editor.write("sav1.tmp", "ours")
		editor.close(handle)
		editor.rename("plan.dwg", "plan.bak")
		f.world.Sleep(40 * time.Second)
		otherUser.write("plan.dwg", "theirs")
		f.waitUntilConverged()
		editor.rename("sav1.tmp", "plan.dwg")
		f.waitUntilConverged()
		require.ElementsMatch(t, []string{"base", "ours", "theirs"}, slices.Collect(maps.Values(otherUser.readTree(""))))
	})
}

func TestAppendsOfALostHandleContinueItsBranch(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, contested=%t", name, isContested), func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					author.caller.IsRemote = true
					handle := author.openWithFlags("plan.dwg", forWriting)
					f.cutUntilRegrant()
					expected := map[string]string{"plan.dwg": "base12"}
					if isContested {
						f.perth.as(2).write("plan.dwg", "theirs")
						expected = map[string]string{"plan.dwg": "theirs", leedsCopy: "base12"}
					}
					require.NoError(t, errors.Join(author.tryWriteAt(handle, "1", 4), author.tryWriteAt(handle, "2", 5)))
					interrupt(author, handle)
					f.healAndCommit()
					f.world.Sleep(time.Minute)
					f.requireTree(expected)
				})
			})
		}
	}
}
