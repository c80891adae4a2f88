package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUncontestedModelTakesEffectAfterTheTerm(t *testing.T) {
	runWithModel(t, func(f *testCluster, _, _ participant) {
		editor := f.leeds.as(3)
		handle, _ := editor.edit(modelPath)
		f.cutUntilRegrant()
		editor.saveAndClose("new", handle)
		f.healAndCommit()
		f.waitUntilConverged()
		require.Equal(t, "new", f.perth.as(4).read(modelPath))
	})
}
