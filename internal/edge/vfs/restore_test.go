package vfs_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/hub"
	"leasefs/internal/namespace"
	"leasefs/internal/sim/simobjects"
)

// restoreDuration exceeds the time in which an empty hub loads its archive and the connected offices resynchronize.
const restoreDuration = 4 * time.Second

// archivedFirm is a firm whose hub has an archive. It starts with the archived file "plan", which leeds has leased.
type archivedFirm struct {
	*firm
	objects *simobjects.Store
}

func runArchivedFirm(t *testing.T, scenario func(archivedFirm)) {
	objects := simobjects.New(func() {})
	runFirmWithHub(t, hub.Config{LeaseTerm: leaseTerm, Objects: objects}, func(f *firm) {
		f.leeds.as(1).write("plan", "v1")
		f.settle()
		scenario(archivedFirm{f, objects})
	})
}

// freezeArchive lets the archive catch up, and then keeps it in that state.
func (f archivedFirm) freezeArchive() {
	f.world.Sleep(6 * time.Second)
	f.objects.OutageCount = 1
}

// restoreHub replaces the hub by one with an empty disk.
func (f archivedFirm) restoreHub() {
	f.hub.Close()
	f.objects.OutageCount = 0
	f.startEmptyHub()
	f.world.Sleep(restoreDuration)
}

// commitEdit reads "plan" through a write-open, replaces it, and waits for the commit.
func (f archivedFirm) commitEdit(editor user, text string) {
	f.Helper()
	handle, _ := editor.edit("plan")
	editor.writeHandle(handle, text)
	editor.close(handle)
	require.NoError(f, editor.fs.WaitCommitted(time.Minute))
}

func (f archivedFirm) requireRisingFences() (fences []uint64) {
	f.Helper()
	request := &api.HistoryRequest{Key: namespace.NewKey(namespace.RootID, "plan").Encode()}
	for _, version := range slices.Backward(f.callHub("", &api.HubRequest{Body: &api.HubRequest_History{History: request}}).GetHistory().GetVersions()) {
		fences = append(fences, version.GetFence())
	}
	require.IsNonDecreasing(f, fences)
	return fences
}

func TestDelayedResponseOfTheLostHubConfirmsNoRelease(t *testing.T) {
	runArchivedFirm(t, func(f archivedFirm) {
		f.freezeArchive()
		f.leeds.delayResponse = func(request *api.HubRequest) time.Duration {
			// The catalog reset of another shard would also discard the response.
			if request.GetRelease() != nil && f.objects.OutageCount > 0 || request.GetWatch() != nil {
				return restoreDuration
			}
			return 0
		}
		f.commitEdit(f.perth.as(2), "v2")
		f.restoreHub()
		f.leeds.delayResponse = nil
		f.settle()
		f.commitEdit(f.leeds.as(1), "v3")
		require.Len(t, f.requireRisingFences(), 3)
	})
}

func TestResentVersionFollowsALateOneWithoutALowerFence(t *testing.T) {
	runArchivedFirm(t, func(f archivedFirm) {
		f.commitEdit(f.perth.as(2), "v1")
		f.world.Sleep(2 * *vfs.SharedLeaseIdleTime)
		f.freezeArchive()
		f.commitEdit(f.perth.as(2), "v2")
		f.commitEdit(f.leeds.as(1), "v3")
		f.leeds.isCut, f.perth.isCut = true, true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		f.perth.isCut = false
		f.freezeArchive()
		f.restoreHub()
		f.leeds.isCut = false
		f.requireTree(map[string]string{"plan": "v3"})
		require.Len(t, f.requireRisingFences(), 4)
	})
}

func TestLateCommitStillPreservesTheVersionThatItReplacedUnseen(t *testing.T) {
	runArchivedFirm(t, func(f archivedFirm) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.read("plan")
		f.commitEdit(alice, "v2")
		f.freezeArchive()
		bob.write("plan", "v3")
		f.settle()
		require.Equal(t, "v3", alice.read("plan"))
		f.perth.isCut = true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		f.leeds.as(3).unlink("plan")
		f.settle()
		f.perth.isCut = false
		f.world.Sleep(restoreDuration)
		f.requireTree(map[string]string{"plan (conflict, leeds, user1": "v2", "plan (conflict, perth, user2": "v3"})
	})
}

func TestSalvageSucceedsOnlyOnceItsSavesAreArchived(t *testing.T) {
	runArchivedFirm(t, func(f archivedFirm) {
		f.freezeArchive()
		f.leeds.isCut = true
		f.leeds.as(1).write("plan", "v2")
		f.leeds.process.Kill()
		f.leeds.isCut = false
		var records []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixSave, func(record replica.Record) { records = append(records, record) })
		config := vfs.Config{Hub: f.leeds, Content: f.blobs, Logger: slog.New(slog.DiscardHandler)}
		require.ErrorContains(t, vfs.Salvage(config, records), "archive")
		f.restoreHub()
		f.world.Sleep(regrantWait)
		require.NoError(t, vfs.Salvage(config, records))
		f.restoreHub()
		f.world.Sleep(regrantWait)
		require.Contains(t, f.perth.as(2).readTree(""), "plan (conflict, leeds, user1")
	})
}
