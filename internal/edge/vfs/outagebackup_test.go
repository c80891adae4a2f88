package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestSaveInAnOutageReplacesAnUnleasedBackup(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"plan.dwg~", "plan.skb"} {
		for _, isContested := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isContested=%t", backup, isContested), func(t *testing.T) {
				runClusterWithTerm(t, 30*time.Minute, func(f *testCluster) {
					f.perth.as(2).write(backup, "older")
					f.perth.as(2).write("other.txt", "other")
					editor, colleague, handle := f.startEdit()
					editor.readTree("")
					f.leeds.isCut = true
					f.world.Sleep(10 * time.Second)
					require.ErrorIs(t, editor.tryRename("plan.dwg", "other.txt"), filesystem.ErrCutOff)
					editor.write("sav1.tmp", "next")
					editor.close(handle)
					if backup == "plan.dwg~" {
						editor.unlink(backup)
					}
					editor.rename("plan.dwg", backup)
					editor.rename("sav1.tmp", "plan.dwg")
					if !isContested {
						f.healAndCommit()
						f.requireTree(map[string]string{"plan.dwg": "next", backup: "base", "other.txt": "other"})
						return
					}
					colleague.write(backup, "theirs")
					f.healAndCommit()
					f.waitUntilConverged()
					entries, err := colleague.fs.ReadDirectory(colleague.caller, filesystem.RootNode)
					require.NoError(t, err)
					var texts []string
					for _, entry := range entries {
						texts = append(texts, colleague.read(entry.Name))
					}
					require.Contains(t, texts, "next")
					require.Equal(t, "theirs", colleague.read(backup))
					require.Contains(t, []string{"base", "next"}, colleague.read("plan.dwg"))
				})
			})
		}
	}
}
