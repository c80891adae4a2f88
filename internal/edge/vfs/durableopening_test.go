package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteOpenOfADocumentWaitsUntilItsEditSessionIsDurable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		editor := f.leeds.as(1)
		editor.write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.DurableDelay = time.Second
		require.Equal(t, time.Second, f.measure(func() { editor.openPlan(forWriting) }))
	})
}
