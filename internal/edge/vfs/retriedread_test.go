package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
	"leasefs/internal/testing/edgetest"
)

// unreadableStore fails every read while *isFailing is set.
type unreadableStore struct {
	blobStore
	isFailing *bool
}

type unreadableFile struct {
	content.File
	isFailing *bool
}

func (s unreadableStore) Open(draft *api.Draft) content.File {
	return unreadableFile{s.blobStore.Open(draft), s.isFailing}
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if *f.isFailing {
		return 0, edgetest.ErrUnreadable
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadThatSucceedsAfterAFailureMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		isFailing := false
		f.leeds.Content = unreadableStore{f.Blobs, &isFailing}
		f.leeds.restart()
		alice := f.leeds.as(1)
		alice.write("plan", "old")
		f.waitUntilConverged()
		f.perth.as(2).rewrite("bbb", "plan")
		f.waitUntilConverged()

		handle, err := alice.tryOpen("plan", filesystem.OpenFlags{})
		require.NoError(t, err)
		isFailing = true
		_, err = alice.fs.Read(handle, make([]byte, 3), 0)
		require.ErrorIs(t, err, edgetest.ErrUnreadable)
		isFailing = false
		require.Equal(t, "bbb", alice.readHandle(handle))
		alice.close(handle)
		alice.write("plan", "aaa")
		f.requireTree(map[string]string{"plan": "aaa"})
	})
}
