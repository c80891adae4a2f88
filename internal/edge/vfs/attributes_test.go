package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// The kernel sends a release after close(2) has returned, so a program's next calls overlap it.
func TestAttributeChangeDuringTheLastReleaseIsSaved(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(1)
		owner.write("plan.dwg", "base")
		handle, _ := owner.edit("plan.dwg")
		owner.writeHandle(handle, "next")
		require.NoError(t, owner.fs.Flush(handle))
		require.NoError(t, owner.trySetPermissions("plan.dwg", &api.Inode{Mode: 0o664, Uid: 1}))
		f.leeds.DurableDelay = time.Second
		f.world.Root().Go(func() { owner.fs.Release(handle) })
		f.world.Sleep(100 * time.Millisecond)
		require.NoError(t, owner.trySetPermissions("plan.dwg", &api.Inode{Mode: 0o600, Uid: 1}))
		f.world.Sleep(2 * time.Second)
		f.waitUntilConverged()
		for _, reader := range []user{owner, f.perth.as(1)} {
			attributes, err := reader.lookup("plan.dwg")
			require.NoError(t, err)
			require.Equal(t, uint32(0o600), attributes.Inode.GetMode())
			require.Equal(t, map[string]string{"plan.dwg": "next"}, reader.readTree(""))
		}
	})
}

func TestAttributeChangeIsCreditedToItsCallerBesideAnotherUsersEditSession(t *testing.T) {
	t.Parallel()
	for _, isWritten := range []bool{false, true} {
		runCluster(t, func(f *testCluster) {
			owner, editor := f.leeds.as(1), f.leeds.as(2)
			owner.write("plan.dwg", "base")
			f.waitUntilConverged()
			f.world.Sleep(time.Minute)
			handle, _ := editor.edit("plan.dwg")
			if isWritten {
				editor.writeHandle(handle, "next")
			}
			owner.changeMode("plan.dwg", 0o606)
			require.NoError(t, owner.fs.WaitCommitted(time.Minute))
			head := f.listVersions(owner.getKey("plan.dwg"))[0]
			require.EqualValues(t, 0o606, head.GetInode().GetMode())
			require.EqualValues(t, 1, head.GetUser().GetUid())
			editor.close(handle)
		})
	}
}
