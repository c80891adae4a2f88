package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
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
					f.leeds.EndedClients = []filesystem.ClientID{alice.caller.Client}
				}
				checkResult(f, expected)
			})
		})
	}
}

func TestFailoverDoesNotUndoAFinishedRemoval(t *testing.T) {
	t.Parallel()
	runFinishedRemovals(t, func(f *testCluster, expected map[string]string) {
		f.leeds.IsCut = true
		f.world.Sleep(4 * time.Second)
		f.leeds.restart()
		f.leeds.IsCut = false
		f.world.Sleep(3 * time.Minute)
		f.requireTree(expected)
	})
}

func TestWaitCommittedCommitsTheRemovalOfAnOpenFile(t *testing.T) {
	t.Parallel()
	runFinishedRemovals(t, (*testCluster).requireTree)
}

func TestFailoverUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	for name, runCalls := range map[string]func(editor, other user){
		"mv beside an editor": func(editor, other user) {
			editor.edit("plan.dwg")
			other.rename("plan.dwg", "plan.bak")
		},
		"rm beside an editor's temporary file": func(editor, other user) {
			editor.edit("plan.dwg")
			editor.write("x.tmp", "new")
			other.unlink("plan.dwg")
		},
		"rm and a temporary file beside an editor": func(editor, other user) {
			editor.edit("plan.dwg")
			other.write("x.tmp", "new")
			other.unlink("plan.dwg")
		},
		"deletion beside another client's temporary file": func(editor, other user) {
			editor.edit("plan.dwg")
			editor.unlink("plan.dwg")
			other.write("x.tmp", "new")
		},
		"rotation of a log": func(editor, _ user) {
			for _, newName := range []string{"plan.dwg.1", ""} {
				_, err := editor.tryOpen("plan.dwg", filesystem.OpenFlags{Write: true, Append: true})
				if require.NoError(editor.testCluster, err); newName != "" {
					editor.rename("plan.dwg", newName)
				}
			}
		},
		"rename before the save of another document": func(editor, _ user) {
			editor.rename("plan.dwg", "plan.dwg.1")
			editor.write("state.json.tmp", "new")
		},
		"deletion after the start of such a save": func(editor, _ user) {
			editor.edit("plan.dwg")
			editor.write("plan.pdf.tmp", "new")
			editor.unlink("plan.dwg")
		},
		"save that deletes first": func(editor, _ user) {
			editor.close(editor.openAll("plan.dwg")[0])
			editor.unlink("plan.dwg")
			editor.write("x.tmp", "new")
		},
		"save with a child process": func(editor, other user) {
			editor.edit("plan.dwg")
			other.write("plan.dwg.tmp", "new")
			editor.unlink("plan.dwg")
		},
		"save that deletes": func(editor, _ user) {
			editor.edit("plan.dwg")
			editor.write("x.tmp", "new")
			editor.unlink("plan.dwg")
		},
		"save that renames last": func(editor, _ user) {
			editor.write("x.tmp", "new")
			editor.rename("plan.dwg", "plan.bak")
		},
		"rotation of an unread file before a temporary file": func(editor, _ user) {
			editor.caller.Client = 78
			editor.rename("plan.dwg", "plan.dwg.1")
			editor.write("x.tmp", "new")
		},
		"rename of an unread file beside an open document": func(editor, _ user) {
			editor.caller.Client = 78
			editor.openWithFlags("report.docx", forWriting)
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		},
		"save that renames an unread file first": func(editor, _ user) {
			editor.caller.Client = 78
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		},
		"save that renames an unread file beside its owner file": func(editor, _ user) {
			editor.caller.Client = 78
			editor.write("plan.dwl", "alice")
			editor.openWithFlags("plan.dwl", forWriting)
			editor.rename("plan.dwg", "plan.bak")
			editor.write("x.tmp", "new")
		},
		"save by a script": func(editor, other user) {
			editor.write("plan.dwg.tmp", "new")
			other.rename("plan.dwg", "plan.bak")
		},
		"save that renames first": func(editor, _ user) {
			editor.read("plan.dwg")
			editor.rename("plan.dwg", "plan.bak")
			editor.testCluster.world.Sleep(1200 * time.Millisecond)
			editor.write("x.tmp", "new")
			editor.testCluster.world.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
				other := alice
				other.caller.Client = 77
				runCalls(alice, other)
				expected := map[string]string{}
				for _, path := range alice.listFiles("", filesystem.RootNode) {
					if path != "report.docx" && (path != "plan.dwg" || alice.read(path) != "") { // those are created, and never closed
						expected[path] = alice.read(path)
					}
				}
				require.NotContains(t, expected, "plan.dwg")
				f.leeds.restart()
				require.Equal(t, expected, alice.readTree(""))
				f.world.Sleep(idletime.MaxPublicationDelay + 2*time.Second)
				require.Equal(t, expected, f.perth.as(2).readTree(""))
				f.world.Sleep(3 * time.Minute)
				f.requireTree(expected)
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

func TestMoveAfterASaveInPlaceIsPublishedWhileItsProcessRuns(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		destination  string
		hasTemporary bool
		maxDelay     time.Duration
	}{
		"to a backup":             {"plan.txt.bak", false, 8 * time.Second},
		"into a new directory":    {"issued/plan.txt", false, 8 * time.Second},
		"beside a temporary file": {"plan.txt.bak", true, idletime.MaxPublicationDelay + 2*time.Second},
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
				f.world.Sleep(idletime.Linger / 2)
				require.False(t, isPublished())
				f.world.Sleep(testCase.maxDelay)
				require.True(t, isPublished())
			})
		})
	}
}
