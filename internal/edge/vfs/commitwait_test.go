package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/testing/edgetest"
)

func TestWaitBeneathIgnoresLaterSaves(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, bob user) {
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return time.Second
			}
			return 0
		}
		isSaving := true
		f.world.Root().Go(func() {
			for index := 0; isSaving; index++ {
				alice.write(fmt.Sprint("note", index), "text")
				f.world.Sleep(200 * time.Millisecond)
			}
		})
		alice.write("plan.dwg", "new")
		quarantined, err := f.leeds.fs.WaitCommittedBeneath(filesystem.Caller{}, filesystem.RootNode, "", 5*time.Second)
		require.NoError(t, err)
		require.Empty(t, quarantined)
		require.NoError(t, f.perth.fs.WaitCurrent(time.Second))
		require.Contains(t, bob.listTexts(), "plan.dwg=new")
		require.Error(t, f.leeds.fs.WaitCommitted(5*time.Second))
		isSaving = false
	})
}

func TestWaitBeneathReportsOnlyItsOwnQuarantinedSaves(t *testing.T) {
	t.Parallel()
	runWithDamage(t, []string{"plan.dwg", "site.dwg"}, func(f *testCluster, _ *edgetest.DamagedStore, alice, _ user) {
		alice.write("plan.dwg", edgetest.DamagedText)
		quarantined, err := f.leeds.fs.WaitCommittedBeneath(filesystem.Caller{}, filesystem.RootNode, "", 30*time.Second)
		require.NoError(t, err)
		require.Len(t, quarantined, 1)
		require.Equal(t, "plan.dwg", quarantined[0].Path)
		quarantined, err = f.leeds.fs.WaitCommittedBeneath(filesystem.Caller{}, filesystem.RootNode, "site.dwg", time.Second)
		require.NoError(t, err)
		require.Empty(t, quarantined)
	})
}
