package vfs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/testing/edgetest"
)

func TestUserWhoseNameIsNotUTF8CanSave(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.as(edgetest.Latin1UID).write("plan.dwg", "text")
		f.requireTree(map[string]string{"plan.dwg": "text"})
	})
}

func TestDeferredCreateSucceedsAtItsFirstRetry(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		busy, retryCount := f.leeds.as(1), 0
		busy.caller.HasOtherWork = func() bool { return true }
		for index := 0; index < 20; {
			handle, err := busy.tryOpen(fmt.Sprint("part", index), forWriting)
			if errors.Is(err, filesystem.ErrPending) {
				retryCount++
				f.leeds.Process.Sleep(time.Second) // as Samba does
				continue
			}
			require.NoError(t, err)
			busy.close(handle)
			f.leeds.Process.Sleep(time.Second) // so that each file needs a request
			index++
		}
		require.Equal(t, 20, retryCount)
	})
}
