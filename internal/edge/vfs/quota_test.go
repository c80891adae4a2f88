package vfs_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// startWithQuota limits "job", which has plan.dwg of 60 bytes, to 100 bytes.
func (f *testCluster) startWithQuota() (alice, bob user, settings *api.FirmSettings) {
	alice, bob = f.leeds.as(1), f.perth.as(2)
	for _, directory := range []string{"job", "job/inner", "other"} {
		alice.mkdir(directory)
	}
	alice.write("job/plan.dwg", strings.Repeat("p", 60))
	f.waitUntilConverged()
	f.CallHub("leeds", &api.HubRequest{Body: &api.HubRequest_StoreSettings{StoreSettings: &api.FirmSettings{
		Quotas: []*api.Quota{{DirectoryId: alice.stat("job").Inode.GetFileId(), LimitBytes: 100}},
	}}})
	settings = f.CallHub("leeds", &api.HubRequest{Body: &api.HubRequest_Inspect{
		Inspect: &api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{}},
	}}).GetInspect().GetSettings()
	for _, limited := range []*office{f.leeds, f.perth} {
		limited.fs.SetQuotas(settings)
		require.NoError(f, limited.fs.RefreshQuotas())
	}
	return alice, bob, settings
}

func (u user) requireFreeBytes(expected uint64) {
	u.testCluster.Helper()
	totalBytes, freeBytes := u.fs.GetSpace(u.stat("job/inner").Node)
	require.Equal(u.testCluster, []uint64{100, expected}, []uint64{totalBytes, freeBytes})
}

// requireStableFreeBytes also checks the estimate after each sum, from before the commit until the sums have only later samples.
func (u user) requireStableFreeBytes(expected uint64) {
	u.testCluster.Helper()
	for range 12 {
		u.requireFreeBytes(expected)
		require.NoError(u.testCluster, u.fs.RefreshQuotas())
		u.testCluster.world.Sleep(300 * time.Millisecond)
	}
}

func (u user) requireRefusedWrite(path string, size int) {
	u.testCluster.Helper()
	handle, err := u.tryOpen(path, filesystem.OpenFlags{Write: true, Truncate: true})
	require.NoError(u.testCluster, err)
	require.ErrorIs(u.testCluster, u.tryWriteAt(handle, strings.Repeat("x", size), 0), filesystem.ErrQuotaExceeded)
	require.ErrorIs(u.testCluster, u.CloseHandle(handle), filesystem.ErrQuotaExceeded)
}

func TestQuotaCountsEachChangeOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		alice.requireStableFreeBytes(40)
		alice.write("job/inner/a", strings.Repeat("a", 30))
		alice.requireStableFreeBytes(10)
		alice.revise("job/inner/a", strings.Repeat("a", 20))
		alice.requireStableFreeBytes(20)
		alice.rename("job/inner/a", "job/A")
		alice.rename("job/A", "job/a")
		alice.requireStableFreeBytes(20)
		alice.rename("job/a", "other/a")
		alice.requireStableFreeBytes(40)
		alice.rename("other", "job/other")
		alice.requireStableFreeBytes(20)

		handle, _ := alice.edit("job/plan.dwg")
		require.NoError(f, alice.tryWriteAt(handle, "12345", 60))
		alice.requireStableFreeBytes(15)
		require.NoError(f, alice.fs.Fsync(handle))
		alice.requireStableFreeBytes(15)
		alice.close(handle)
		alice.rename("job/other/a", "job/plan.dwg")
		alice.requireStableFreeBytes(80)
		require.NoError(f, bob.fs.RefreshQuotas())
		bob.requireFreeBytes(80)
		alice.unlink("job/plan.dwg")
		alice.requireStableFreeBytes(100)
	})
}

func TestRefusedSaveDoesNotUseUpTheQuota(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		for index, path := range []string{"job/inner/new", "job/plan.dwg", "job/plan.dwg"} {
			alice.read("job/plan.dwg")
			handle, err := alice.tryOpen(path, filesystem.OpenFlags{Write: true, Truncate: index < 2})
			require.NoError(f, err)
			alice.writeHandle(handle, strings.Repeat("x", 35))
			require.ErrorIs(f, alice.tryWriteAt(handle, strings.Repeat("x", 100), 35), filesystem.ErrQuotaExceeded)
			require.Error(f, alice.CloseHandle(handle))
			alice.requireStableFreeBytes(40)
		}
		f.waitUntilConverged()
		require.Equal(f, map[string]string{"job/plan.dwg": strings.Repeat("p", 60)}, bob.readTree("job/"))
		require.Len(f, f.ListConflicts(), 3, "what was written stays in listed copies")
	})
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, _ := f.startWithQuota()
		alice.requireRefusedWrite("job/inner/a", 41)
		require.Less(f, f.measure(func() { alice.requireRefusedWrite("job/plan.dwg", 101) }), time.Second)
		require.Equal(f, strings.Repeat("p", 60), alice.read("job/plan.dwg"), "a refused save leaves the last version")
		_, err := alice.fs.SetAttributes(alice.caller, alice.stat("job/plan.dwg").Node, 0, filesystem.Change{Size: new(uint64(500))})
		require.ErrorIs(f, err, filesystem.ErrQuotaExceeded)
		alice.write("other/large", strings.Repeat("l", 500))
		f.waitUntilConverged()
		require.ErrorIs(f, alice.tryRename("other/large", "job/large"), filesystem.ErrQuotaExceeded)
		require.ErrorIs(f, alice.tryRename("other", "job/other"), filesystem.ErrQuotaExceeded)

		for range 3 {
			f.world.Sleep(2 * time.Second)
			require.NoError(f, alice.fs.RefreshQuotas())
		}
		alice.write("job/a", strings.Repeat("a", 40))
		bob.write("job/b", strings.Repeat("b", 40)) // before the next sum
		f.waitUntilConverged()
		f.world.Sleep(2 * time.Second)
		require.NoError(f, alice.fs.RefreshQuotas())
		alice.revise("job/plan.dwg", strings.Repeat("q", 60))
		alice.write("job/~$costs.xlsx", "Alice")
		alice.rename("job/a", "job/inner/a")
		alice.requireRefusedWrite("job/c", 1)

		alice.fs.SetQuotas(&api.FirmSettings{})
		alice.rename("other", "job/other")
	})
}

func TestQuotaAdmitsSavesOfDocumentsInAnOutage(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob, settings := f.startWithQuota()
		carol := f.leeds.as(3)
		carol.write("job/inner/a", strings.Repeat("a", 30))
		handle, _ := alice.edit("job/plan.dwg")
		f.leeds.IsCut = true
		alice.writeHandle(handle, strings.Repeat("q", 200)) // before the office has noticed the outage
		alice.close(handle)
		alice.saveLikeAutoCAD("job/plan", strings.Repeat("r", 250))
		handle, _ = alice.edit("job/plan.dwg")
		alice.write("job/inner/recovery data", "1")
		carol.requireRefusedWrite("job/inner/b", 1)
		alice.close(handle)

		require.Error(f, alice.fs.RefreshQuotas())
		f.leeds.restart()
		f.leeds.fs.SetQuotas(settings)
		carol.requireRefusedWrite("job/inner/c", 1)
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Equal(f, strings.Repeat("r", 250), bob.read("job/plan.dwg"))
	})
}
