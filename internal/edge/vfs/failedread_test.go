package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/testing/edgetest"
)

func TestClientDoesNotKnowAVersionThatItFailedToRead(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan"}, func(f *testCluster, alice, bob user) {
		bob.caller.Client = 77
		alice.write("plan", edgetest.UnreadableText)
		f.waitUntilConverged()
		handle := bob.openWithFlags("plan", filesystem.OpenFlags{})
		_, err := bob.fs.Read(handle, make([]byte, 100), 0)
		require.ErrorIs(t, err, edgetest.ErrUnreadable)
		bob.close(handle)
		alice.write("plan", "aaa")
		f.waitUntilConverged()
		handle, _ = bob.edit("plan")
		bob.saveAndClose("bbb", handle)
		f.requireSets(map[string]string{"plan": "bbb"})
		require.NotContains(t, f.readListedCopies(), "aaa")
	})
}
