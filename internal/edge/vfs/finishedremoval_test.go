package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/savehint"
)

// runFinishedRemovals removes the open file "log" in ways that resemble the first step of a save.
func runFinishedRemovals(t *testing.T, checkResult func(f *testCluster, expected map[string]string)) {
	for name, removal := range map[string]struct {
		backupName                   string
		hasTemporary, hasClientEnded bool
	}{
		"rename by a running process": {backupName: "log.1"},
		"mv":                          {backupName: "log.1", hasClientEnded: true},
		"mv beside a temporary file":  {backupName: "log.bak", hasTemporary: true, hasClientEnded: true},
		"rm beside a temporary file":  {hasTemporary: true, hasClientEnded: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"log"}, func(f *testCluster, alice, _ user) {
				expected := map[string]string{}
				alice.edit("log")
				if alice.caller.Client = 77; removal.hasTemporary {
					alice.write("x.tmp", "aa1")
					expected["x.tmp"] = "aa1"
				}
				if removal.backupName == "" {
					alice.unlink("log")
				} else {
					alice.rename("log", removal.backupName)
					expected[removal.backupName] = "old"
				}
				if removal.hasClientEnded {
					f.leeds.endedClients = []filesystem.ClientID{alice.caller.Client}
				}
				checkResult(f, expected)
			})
		})
	}
}

func TestFailoverDoesNotUndoAFinishedRemoval(t *testing.T) {
	t.Parallel()
	runFinishedRemovals(t, func(f *testCluster, expected map[string]string) {
		f.leeds.isCut = true
		f.world.Sleep(4 * time.Second)
		f.leeds.restart()
		f.leeds.isCut = false
		f.world.Sleep(3 * time.Minute)
		f.requireTree(expected)
	})
}

func TestWaitCommittedCommitsTheRemovalOfAnOpenFile(t *testing.T) {
	t.Parallel()
	runFinishedRemovals(t, (*testCluster).requireTree)
}

func TestFailoverUndoesARemovalOnlyInASaveOfOneClient(t *testing.T) {
	t.Parallel()
	const undone, kept = true, false
	for name, scenario := range map[string]struct {
		runCalls func(editor, other user)
		isUndone bool
	}{
		"mv beside an editor": {func(editor, other user) {
			editor.edit("plan.dwg")
			other.rename("plan.dwg", "plan.bak")
		}, kept},
		"rm beside an editor's temporary file": {func(editor, other user) {
			editor.edit("plan.dwg")
			editor.write("x.tmp", "new")
			other.unlink("plan.dwg")
		}, kept},
		"rm and a temporary file beside an editor": {func(editor, other user) {
			editor.edit("plan.dwg")
			other.write("x.tmp", "new")
			other.unlink("plan.dwg")
		}, kept},
		"deletion beside another client's temporary file": {func(editor, other user) {
			editor.edit("plan.dwg")
			editor.unlink("plan.dwg")
			other.write("x.tmp", "new")
		}, kept},
		"rotation of a log": {func(editor, _ user) {
			for _, newName := range []string{"plan.dwg.1", ""} {
				_, err := editor.tryOpen("plan.dwg", filesystem.OpenFlags{Write: true, Append: true})
				if require.NoError(editor.testCluster, err); newName != "" {
					editor.rename("plan.dwg", newName)
				}
			}
		}, kept},
		"rename before the save of another document": {func(editor, _ user) {
			editor.rename("plan.dwg", "plan.dwg.1")
			editor.write("state.json.tmp", "new")
		}, kept},
		"deletion after the start of such a save": {func(editor, _ user) {
			editor.edit("plan.dwg")
			editor.write("plan.pdf.tmp", "new")
			editor.unlink("plan.dwg")
		}, kept},
		"save that deletes first": {func(editor, _ user) {
			editor.close(editor.openAll("plan.dwg")[0])
			editor.unlink("plan.dwg")
			editor.write("x.tmp", "new")
		}, undone},
		"save with a child process": {func(editor, other user) {
			editor.edit("plan.dwg")
			other.write("plan.dwg.tmp", "new")
			editor.unlink("plan.dwg")
		}, undone},
		"save that deletes": {func(editor, _ user) {
			editor.edit("plan.dwg")
			editor.write("x.tmp", "new")
			editor.unlink("plan.dwg")
		}, undone},
		"save that renames last": {func(editor, _ user) {
			editor.write("x.tmp", "new")
			editor.rename("plan.dwg", "plan.bak")
		}, undone},
		"rotation of an unread file before a temporary file": {func(editor, _ user) {
			editor.caller.Client = 78
			editor.rename("plan.dwg", "plan.dwg.1")
			editor.write("x.tmp", "new")
		}, kept},
		"rename of an unread file beside an open document": {func(editor, _ user) {
			editor.caller.Client = 78
			editor.openWithFlags("report.docx", forWriting)
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		}, kept},
		"save that renames an unread file first": {func(editor, _ user) {
			editor.caller.Client = 78
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		}, undone},
		"save that renames an unread file beside its owner file": {func(editor, _ user) {
			editor.caller.Client = 78
			editor.write("plan.dwl", "alice")
			editor.openWithFlags("plan.dwl", forWriting)
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		}, undone},
		"save by a script": {func(editor, other user) {
			editor.write("plan.dwg.tmp", "new")
			other.rename("plan.dwg", "plan.bak")
		}, undone},
		"save that renames first": {func(editor, _ user) {
			editor.read("plan.dwg")
			editor.rename("plan.dwg", "plan.bak")
			editor.testCluster.world.Sleep(1200 * time.Millisecond)
			editor.write("x.tmp", "new")
			editor.testCluster.world.Sleep(10 * time.Second)
		}, undone},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
				other := alice
				other.caller.Client = 77
				scenario.runCalls(alice, other)
				f.leeds.restart()
				f.world.Sleep(savehint.FailedSaveTimeout - time.Second)
				require.Empty(t, f.leeds.as(1).readTree("")["plan.dwg"], "a save has time to finish")
				f.world.Sleep(3 * time.Minute)
				require.Equal(t, scenario.isUndone, f.perth.as(2).readTree("")["plan.dwg"] == "old")
			})
		})
	}
}

func TestFailoverDoesNotRestoreALockFile(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"job.lock"}, func(f *testCluster, alice, _ user) {
		alice.close(alice.openAll("job.lock")[0])
		alice.unlink("job.lock")
		alice.write("x.tmp", "new")
		f.leeds.restart()
		f.world.Sleep(3 * time.Minute)
		f.requireTree(map[string]string{"x.tmp": "new"})
	})
}

func TestMoveAfterASaveInPlaceIsPublishedWhenItsProcessHasEnded(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		destination  string
		runTime      time.Duration
		hasTemporary bool
	}{
		"to a backup":               {"plan.txt.bak", 0, false},
		"by a long-running process": {"plan.txt.bak", 20 * time.Second, false},
		"into a new directory":      {"issued/plan.txt", 0, false},
		"beside a temporary file":   {"plan.txt.bak", 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"plan.txt"}, func(f *testCluster, alice, bob user) {
				isPublished := func() bool { return slices.Contains(bob.listFiles("", filesystem.RootNode), testCase.destination) }
				alice.revise("plan.txt", "new")
				alice.mkdir("issued")
				if alice.write("issued/note.txt", "note"); testCase.hasTemporary {
					alice.write("x.tmp", "next")
				}
				mover := alice.startClient(77)
				mover.rename("plan.txt", testCase.destination)
				f.world.Sleep(testCase.runTime)
				require.False(t, isPublished())
				f.leeds.endedClients = []filesystem.ClientID{mover.caller.Client}
				f.world.Sleep(8 * time.Second)
				require.Equal(t, !testCase.hasTemporary, isPublished())
			})
		})
	}
}
