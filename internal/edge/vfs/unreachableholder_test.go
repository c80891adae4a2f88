package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/testing/edgetest"
)

func TestUnreachableHolderOfAnAbsentNameBranchesNoEditSession(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		owner := f.leeds.as(ownerUID)
		f.perth.as(outsiderUID).runSteps("write save.tmp; commit; rm save.tmp; commit")
		owner.runSteps("write plan.dwg; commit")
		f.perth.IsCut = true
		var earlyHandle filesystem.HandleID
		f.world.Root().Go(func() { earlyHandle, _ = owner.edit("save.tmp") }) // waits for the lease, since no document is open
		f.world.Sleep(100 * time.Millisecond)
		document, _ := owner.edit("plan.dwg")
		temporary, _ := owner.edit("save.tmp")
		owner.writeHandle(temporary, "saved")
		require.NoError(t, owner.fs.Fsync(temporary))
		f.world.Sleep(10 * time.Second)

		require.False(t, edgetest.Find[edits.Table](f.leeds.Office).GetSession(namespace.DecodeKey(owner.getKey("save.tmp"))).State().IsBranch())
		f.perth.IsCut = false
		for _, handle := range []filesystem.HandleID{earlyHandle, temporary, document} {
			owner.close(handle)
		}
		f.waitUntilConverged()
		require.Equal(t, "saved", f.perth.as(outsiderUID).read("save.tmp"))
	})
}
