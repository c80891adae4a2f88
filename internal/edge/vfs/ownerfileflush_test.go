package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkWhileAnOwnerFileIsBeingWrittenMakesNoCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor, _, _ := f.startEdit()
		owner := editor.openWithFlags("plan.dwl", forOverwriting)
		require.NoError(t, editor.tryWriteAt(owner, "ow", 0))
		require.NoError(t, editor.fs.FlushInherited(owner, func() bool { return false }))
		require.NoError(t, editor.tryWriteAt(owner, "ner", 2))
		editor.close(owner)
		require.Empty(t, f.readListedCopies())
	})
}
