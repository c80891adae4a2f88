package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowSaveKeepsTheLockBetweenItsRenames(t *testing.T) {
	t.Parallel()
	for name, removeDocument := range map[string]func(user){
		"backup":   func(editor user) { editor.rename("plan.dwg", "plan.bak") },
		"deletion": func(editor user) { editor.unlink("plan.dwg") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(f *testCluster) {
				editor, colleague, handle := f.startEdit()
				original := colleague.read("plan.dwg")
				editor.write("sav.tmp", "ours")
				editor.close(handle)
				f.world.Sleep(5 * time.Second)
				removeDocument(editor)
				f.world.Sleep(5 * time.Second)
				require.Equal(t, original, colleague.read("plan.dwg"))
				_, err := colleague.tryOpen("plan.dwg", forWriting)
				f.requireRefusal(err, "leeds")
				editor.rename("sav.tmp", "plan.dwg")
				f.waitUntilConverged()
				require.Equal(t, "ours", colleague.read("plan.dwg"))
			})
		})
	}
}
