package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestSaveInAnOutageReplacesAnUnleasedBackup(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"plan.dwg~", "plan.dwg.orig"} {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isContested=%t", backup, isContested), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).write(backup, "older")
					f.perth.as(2).write("other.txt", "other")
					editor, colleague, handle := f.startEdit()
					editor.readTree("")
					f.leeds.isCut = true
					f.world.Sleep(10 * time.Second)
					editor.write("sav1.tmp", "next")
					require.ErrorIs(t, editor.tryRename("plan.dwg", "other.txt"), filesystem.ErrCutOff)
					editor.close(handle)
					if backup == "plan.dwg~" {
						editor.unlink(backup)
					}
					editor.rename("plan.dwg", backup)
					editor.rename("sav1.tmp", "plan.dwg")
					expected := map[string]string{"plan.dwg": "next", backup: "base", "other.txt": "other"}
					if isContested {
						colleague.write(backup, "theirs")
						expected[backup] = "theirs"
					}
					f.healAndCommit()
					f.requireTree(expected)
				})
			})
		}
	}
}

func TestRenameOntoAContestedBackupKeepsTheDocumentVisible(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{false, true} {
		runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
			f.perth.as(2).write("plan.dwg.old", "older")
			editor, colleague, handle := f.startEdit()
			if !isOpen {
				editor.close(handle)
			}
			editor.readTree("")
			f.leeds.isCut = true
			f.world.Sleep(10 * time.Second)
			editor.rename("plan.dwg", "plan.dwg.old")
			if isOpen {
				editor.close(handle)
			}
			colleague.write("plan.dwg.old", "theirs")
			f.healAndCommit()
			f.world.Sleep(3 * time.Minute)
			f.waitUntilConverged()
			texts := slices.Collect(maps.Values(colleague.readTree("")))
			assert.ElementsMatch(t, []string{"base", "theirs"}, texts, "isOpen=%t", isOpen)
		})
	}
}
