package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReopenAfterTheTermIsLabeledAsABranch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, _, _ := f.startEdit()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		first.edit("plan.dwg")
		label, err := f.leeds.fs.GetLabel(first.stat("plan.dwg").Node)
		require.NoError(t, err)
		require.True(t, label.IsBranch)
	})
}
