package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenameOntoABackupThatAnotherOfficeHasOpenKeepsTheDocumentVisible(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			editor, otherUser := f.leeds.as(1), f.perth.as(2)
			otherUser.write("plan.bak", "backup")
			backup, _ := otherUser.edit("plan.bak")
			editor.write("plan.dwg", "base")
			f.waitUntilConverged()
			handle, _ := editor.edit("plan.dwg")
			if f.leeds.IsCut = isCut; isCut {
				f.world.Sleep(10 * time.Second)
			}
			editor.saveAndClose("ours", handle)
			if err := editor.tryRename("plan.dwg", "plan.bak"); isCut {
				require.NoError(t, err)
			} else {
				f.requireRefusal(err, "perth")
			}
			f.leeds.IsCut = false
			f.world.Sleep(3 * time.Minute)
			otherUser.saveAndClose("theirs", backup)
			f.waitUntilConverged()
			require.ElementsMatch(t, []string{"ours", "theirs"}, slices.Collect(maps.Values(otherUser.readTree(""))))
		})
	}
}
