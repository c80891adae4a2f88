package vfs_test

// These tests repeat the calls of failures of the fault test, the simulation and an audit; see journal/suspected-losses.md.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
)

// listVisibleCopies returns the sorted contents of the conflict copies that the user sees in the tree.
func (u user) listVisibleCopies() []string {
	tree := u.readTree("")
	maps.DeleteFunc(tree, func(path, _ string) bool { return !strings.Contains(path, " (conflict") })
	return slices.Sorted(maps.Values(tree))
}

func TestSaveInterruptedOnABranchDoesNotCopyAnotherUsersSaveAgain(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
		handle, _ := alice.edit("plan.dwg")
		f.leeds.IsCut = true
		alice.saveAndClose("alice", handle)
		otherUser := f.leeds.as(3).startClient(3)
		handle, _ = otherUser.edit("plan.dwg")
		f.world.Sleep(regrantWait)
		bob.revise("plan.dwg", "bob")
		otherUser.write("8A3C71E0", "unfinished")
		otherUser.close(handle)
		otherUser.rename("plan.dwg", "F14D6FDA.tmp")
		f.leeds.restart()
		f.world.Sleep(2 * idletime.FailedSaveTimeout)
		f.healAndCommit()
		require.Equal(t, "bob", bob.read("plan.dwg"))
		require.Equal(t, []string{"alice"}, bob.listVisibleCopies())
	})
}

func TestSaveInterruptedOnABranchDoesNotCopyAnAncestorOfTheHead(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, bob, handle := f.startEdit()
		f.cutUntilRegrant()
		bob.revise("plan.dwg", "base, revised")
		editor.write("8A3C71E0", "unfinished")
		editor.close(handle)
		editor.rename("plan.dwg", "F14D6FDA.tmp")
		f.leeds.restart()
		f.world.Sleep(2 * idletime.FailedSaveTimeout)
		f.healAndCommit()
		require.Equal(t, "base, revised", bob.read("plan.dwg"))
		require.Empty(t, bob.listVisibleCopies())
	})
}

func TestSecondProcessOfAUserFinishesASlowLibreOfficeSaveAfterTheTerm(t *testing.T) {
	t.Parallel()
	const owner = ".~lock.plan.ods#"
	runWithFiles(t, []string{"plan.ods"}, func(f *testCluster, alice, _ user) {
		alice.startClient(1).revise("plan.ods", "first process")
		editor := alice.startClient(2)
		handle, _ := editor.edit("plan.ods")
		editor.write(owner, "owner")
		f.cutUntilRegrant()
		editor.close(handle)
		editor.unlink(owner)
		temporary, _ := editor.edit("lu31E587D4.tmp")
		editor.writeHandle(temporary, "second process")
		f.leeds.DurableDelay = 2 * idletime.Linger // a stalled standby
		editor.close(temporary)
		handle, _ = editor.edit("plan.ods")
		editor.write(owner, "owner")
		editor.close(handle)
		editor.rename("lu31E587D4.tmp", "plan.ods")
		require.Equal(t, "second process", editor.read("plan.ods"))
	})
}

func TestOpenThatOverlapsARenameIntoADirectoryLoadsTheDocument(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.xlsx"}, func(f *testCluster, _, bob user) {
		saver, reader := f.leeds.as(3).startClient(3), f.leeds.as(4).startClient(4)
		saver.read("plan.xlsx")
		saver.mkdir("plan.xlsx.9402F5D6")
		saver.write("plan.xlsx.9402F5D6/new", "first edit")
		resolved := reader.stat("plan.xlsx").Node
		saver.rename("plan.xlsx", "plan.xlsx.9402F5D6/old")
		opened, err := reader.fs.Open(reader.caller, resolved, filesystem.OpenFlags{})
		require.NoError(t, err)
		require.Equal(t, "old", reader.readHandle(opened.Handle))
		reader.close(opened.Handle)
		saver.rename("plan.xlsx.9402F5D6/new", "plan.xlsx")
		saver.unlink("plan.xlsx.9402F5D6/old")
		saver.removeEmptyDirectory("plan.xlsx.9402F5D6")
		f.waitUntilConverged()
		reader.write("D6E2AE6E.part", "outdated edit")
		reader.rename("D6E2AE6E.part", "plan.xlsx")
		f.waitUntilConverged()
		require.Equal(t, []string{"first edit"}, bob.listVisibleCopies())
	})
}

func TestRenameOverAFileKeepsTheModeOfTheRenamedFile(t *testing.T) {
	t.Parallel()
	for _, isUnlinked := range []bool{false, true} {
		t.Run(fmt.Sprintf("isUnlinked=%t", isUnlinked), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice := f.leeds.as(1)
				alice.write("a.log", "replaced")
				alice.changeMode("a.log", 0o600)
				alice.write("20270108", "renamed")
				expected := alice.stat("20270108").Inode.GetMode()
				if isUnlinked {
					alice.unlink("a.log")
				}
				alice.rename("20270108", "a.log")
				f.waitUntilConverged()
				require.Equal(t, expected, f.perth.as(1).stat("a.log").Inode.GetMode())
			})
		})
	}
}
