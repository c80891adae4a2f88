package vfs_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/hub"
	"leasefs/internal/testing/sim/simobjects"
)

// restoreDuration exceeds the time in which an empty hub loads its archive and the connected offices resynchronize.
const restoreDuration = 4 * time.Second

// archivedCluster is a testCluster whose hub has an archive. It starts with the archived file "plan", which leeds has leased.
type archivedCluster struct {
	*testCluster
	objects *simobjects.Store
}

func runArchivedCluster(t *testing.T, scenario func(archivedCluster)) {
	objects := simobjects.New(func() {})
	runClusterWithHub(t, hub.Config{LeaseTerm: leaseTerm, Objects: objects}, func(f *testCluster) {
		f.leeds.as(1).write("plan", "v1")
		f.waitUntilConverged()
		scenario(archivedCluster{f, objects})
	})
}

// freezeArchive lets the archive catch up, and then keeps it in that state.
func (f archivedCluster) freezeArchive() {
	f.world.Sleep(6 * time.Second)
	f.objects.OutageCount = 1
}

// restoreHub replaces the hub by one with an empty disk.
func (f archivedCluster) restoreHub() {
	f.Hub.Close()
	f.objects.OutageCount = 0
	f.StartEmptyHub()
	f.world.Sleep(restoreDuration)
}

// commitEdit reads "plan" through a write-open, replaces it, and waits for the commit.
func (f archivedCluster) commitEdit(editor user, text string) {
	f.Helper()
	handle, _ := editor.edit("plan")
	editor.writeHandle(handle, text)
	editor.close(handle)
	require.NoError(f, editor.fs.WaitCommitted(time.Minute))
}

func (f archivedCluster) requireRisingFences() (fences []uint64) {
	f.Helper()
	request := &api.HistoryRequest{Key: namespace.NewKey(namespace.RootID, "plan").Encode()}
	for _, version := range slices.Backward(f.CallHub("", &api.HubRequest{Body: &api.HubRequest_History{History: request}}).GetHistory().GetVersions()) {
		fences = append(fences, version.GetFence())
	}
	require.IsNonDecreasing(f, fences)
	return fences
}

func TestSalvageSucceedsOnlyOnceItsSavesAreArchived(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		f.leeds.IsCut = true
		f.leeds.as(1).write("plan", "v2")
		f.leeds.Process.Kill()
		f.leeds.IsCut = false
		var records []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixSave, func(record replica.Record) { records = append(records, record) })
		f.leeds.Apply(replica.NewPrefixDeletion(replica.PrefixSave))
		f.leeds.restart()
		config := vfs.Config{Hub: f.leeds, Content: f.Blobs, Logger: slog.New(slog.DiscardHandler)}
		require.ErrorContains(t, replay.Salvage(config, records), "the object store is down")
		f.restoreHub()
		require.NoError(t, replay.Salvage(config, records))
		f.restoreHub()
		require.Contains(t, f.perth.as(2).readTree(""), "plan (conflict, leeds, user1")
	})
}

// requireNoConflicts requires one listed copy for each of overwrittenVersionNumbers, and no other conflict.
func (f archivedCluster) requireNoConflicts(overwrittenVersionNumbers ...uint64) {
	f.Helper()
	request := &api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}}
	var versionNumbers []uint64
	for _, conflict := range f.CallHub("", request).GetListConflicts().GetConflicts() {
		versionNumbers = append(versionNumbers, conflict.GetListedVersionNumber())
	}
	require.Equal(f, overwrittenVersionNumbers, versionNumbers)
}

func TestOfficeKeepsSavingUnderAnUnarchivedLeaseWhileTheHubWaitsForAnother(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		bob := f.perth.as(2)
		handle, _ := bob.edit("plan")
		f.leeds.IsCut = true
		f.restoreHub()
		f.world.Sleep(leaseTerm)
		require.Equal(t, "leeds", f.perth.fs.GetStatus().AwaitedOffice)
		require.Less(t, f.measure(func() {
			bob.writeHandle(handle, "v2")
			bob.close(handle)
			f.perth.as(3).write("plan", "v3")
		}), time.Second)
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan": "v3"})
		f.requireNoConflicts(2)
		f.requireRisingFences()
	})
}

func TestLeaseThatTheLostHubRevokedIsNotReclaimed(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait)
		f.freezeArchive()
		f.perth.as(2).edit("plan")
		f.perth.IsCut = true
		f.restoreHub()
		f.leeds.IsCut = false
		f.world.Sleep(restoreDuration)
		require.Equal(t, "perth", f.leeds.fs.GetStatus().AwaitedOffice)
		_, err := f.leeds.as(1).tryOpen("plan", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestLeaseExpiresDuringAStoreOutageAndARestoreDoesNotReviveIt(t *testing.T) {
	t.Parallel()
	for _, isHolderAbsent := range []bool{false, true} {
		runArchivedCluster(t, func(f archivedCluster) {
			alice, bob := f.leeds.as(1), f.perth.as(2)
			aliceHandle, _ := alice.edit("plan")
			f.freezeArchive()
			f.leeds.IsCut = true
			f.world.Sleep(regrantWait + 5*time.Second)
			bobHandle, _ := bob.edit("plan")
			f.perth.IsCut = isHolderAbsent
			f.restoreHub()
			f.leeds.IsCut = false
			f.world.Sleep(restoreDuration)
			alice.writeHandle(aliceHandle, "alice")
			alice.close(aliceHandle)
			f.world.Sleep(restoreDuration)
			_, err := f.leeds.as(3).tryOpen("plan", forWriting)
			require.Error(t, err, "perth has the lease")
			f.perth.IsCut = false
			bob.writeHandle(bobHandle, "bob")
			bob.close(bobHandle)
			f.requireTree(map[string]string{"plan": "bob", "plan (conflict, leeds, user1": "alice"})
			f.requireRisingFences()
		})
	}
}

func TestOpenFileStaysLockedThroughARestoreThatOutlastsTheTerm(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.leeds.as(1).edit("plan")
		f.world.Sleep(6 * time.Second)
		f.Hub.Close()
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(2 * regrantWait)
		f.StartEmptyHub()
		f.leeds.IsCut, f.perth.IsCut = false, false
		f.world.Sleep(2 * restoreDuration)
		_, err := f.perth.as(2).tryOpen("plan", forWriting)
		require.False(t, f.requireRefusal(err, "leeds").GetUnreachable())
	})
}

// hasWithheldCommit reports whether the hub has applied a commit of name that the failing archive lacks. Only that fails a read at a future time.
func (f archivedCluster) hasWithheldCommit(name string) bool {
	request := &api.HistoryRequest{Key: namespace.NewKey(namespace.RootID, name).Encode(), AtTime: math.MaxInt64}
	return f.CallHub("", &api.HubRequest{Body: &api.HubRequest_History{History: request}}).GetError() != nil
}

func TestLeaseBehindAWithheldCommitIsRefusedAndBlocksNoOther(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.leeds.as(1).write("other", "unchanged")
		f.leeds.as(1).write("plan.txt", "a member of the set of plan")
		f.commitEdit(f.perth.as(2), "v2")
		f.freezeArchive()
		f.perth.as(2).revise("plan", "v3")
		f.world.Sleep(time.Second)
		require.True(t, f.hasWithheldCommit("plan"))
		f.perth.IsCut = true
		f.world.Sleep(2 * regrantWait)

		f.leeds.takeOverOutOfSync(nil) // it learns its leases from the list of its next lease session
		f.world.After(time.Minute, func() { f.objects.OutageCount = 0 })
		editor := f.leeds.as(1)
		handle, text := editor.edit("other")
		require.Equal(t, "unchanged", text)
		editor.close(handle)
		_, err := editor.tryOpen("plan.txt", filesystem.OpenFlags{Write: true})
		require.True(t, f.requireRefusal(err, "perth").GetIsCommitFailing())
		require.NotZero(t, f.objects.OutageCount, "both calls have ended during the outage")
		f.world.Sleep(2 * time.Minute)
		_, text = editor.edit("plan")
		require.Equal(t, "v3", text)
	})
}

func TestCommitWhoseResponseArrivesAfterTheRestoreIsRepeated(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			// The catalog reset would also discard the response.
			if request.GetCommit() != nil && f.objects.OutageCount > 0 || (request.GetWatch() != nil || request.GetFollow() != nil) {
				return restoreDuration
			}
			return 0
		}
		require.False(t, f.hasWithheldCommit("plan"))
		f.perth.as(2).write("plan", "v2")
		f.world.Sleep(time.Second)
		require.True(t, f.hasWithheldCommit("plan"), "the hub has applied the commit")
		require.Equal(t, "v1", f.leeds.as(1).read("plan"), "the archive lacks the commit")
		f.restoreHub()
		_, text := f.leeds.as(1).edit("plan")
		require.Equal(t, "v2", text)
		f.requireNoConflicts(1)
	})
}

func TestPathOfAnOpenFileResolvesWithoutTheHubAfterACatalogReset(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("bridge")
		alice.edit("bridge/deck")
		f.freezeArchive()
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetList() != nil {
				return 2 * restoreDuration
			}
			return 0
		}
		f.restoreHub()
		require.Zero(t, f.measure(func() { alice.stat("bridge/deck") }))
	})
}

func TestOfficeThatMissedOneRestoreIsNotTrustedInTheNext(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		f.freezeArchive()
		f.perth.as(2).write("plan", "v2")
		f.perth.IsCut = true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		handle, _ := alice.edit("plan")
		f.restoreHub()
		f.perth.IsCut = false
		f.waitUntilConverged()
		alice.writeHandle(handle, "v3")
		alice.close(handle)
		f.requireTree(map[string]string{"plan": "v3", "plan (conflict, perth, user2": "v2"})
	})
}

func TestWriteOpenAfterTheWaitGetsTheRestoredHead(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.commitEdit(f.perth.as(2), "v2")
		f.waitUntilConverged()
		f.perth.IsCut = true
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetWatch() != nil {
				return restoreDuration
			}
			return 0
		}
		f.restoreHub()
		for f.leeds.fs.GetStatus().AwaitedOffice != "" {
			f.world.Sleep(roundTrip)
		}
		handle, text := f.leeds.as(4).edit("plan")
		require.Equal(t, "v2", text)
		f.leeds.as(4).writeHandle(handle, "v3")
		f.leeds.as(4).close(handle)
		require.NoError(t, f.leeds.fs.WaitCommitted(time.Minute))
		f.leeds.DelayResponse = nil
		require.Equal(t, "v3", f.leeds.as(3).readTree("")["plan"])
		f.requireNoConflicts()
	})
}

func TestDirectoryThatIsMadeAgainShowsTheFilesWhoseLinkWasLost(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		frozen, rootPrefix := maps.Clone(f.objects.Objects), fmt.Sprintf("archive/%04d/", namespace.SelectShard(namespace.RootID, 4))
		f.objects.OutageCount, f.leeds.IsCut = 0, true
		// Its entries belong to another shard than the root's.
		f.perth.as(2).mkdir("tunnel")
		f.perth.as(2).write("tunnel/deck", "v1")
		f.waitUntilConverged()
		f.freezeArchive()
		maps.DeleteFunc(f.objects.Objects, func(key string, _ []byte) bool { return strings.HasPrefix(key, rootPrefix) && frozen[key] == nil })
		f.perth.IsCut = true
		f.restoreHub()
		f.leeds.IsCut = false
		f.world.Sleep(regrantWait)
		f.leeds.as(1).mkdir("tunnel")
		f.requireTree(map[string]string{"plan": "v1", "tunnel/deck": "v1"})
	})
}

func TestLateCommitDoesNotReviveTheFenceOfADirectoryLease(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("bridge")
		for index := range 4 {
			alice.write(fmt.Sprint("bridge/part", index), "v1")
			f.world.Sleep(time.Second)
		}
		alice.write("bridge/deck", "v1")
		require.NoError(t, alice.fs.WaitCommitted(time.Minute))
		f.objects.OutageCount = 1
		alice.write("bridge/part0", "v2")
		f.perth.as(2).edit("bridge/deck")
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		f.leeds.IsCut = false
		f.leeds.DurableErr = replica.ErrNoQuorum // delays the release of the directory lease
		f.world.Sleep(restoreDuration)
		f.leeds.DurableErr = nil
		f.waitUntilConverged()
		alice.edit("bridge/deck")
		require.Greater(t, f.leeds.fs.GetStatus().OpenFiles[0].Fence, uint64(1)<<40)
	})
}

func TestMoveIsInvisibleUntilItsDirectoryIsArchived(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("draft")
		f.waitUntilConverged()
		alice.write("draft/deck", "v1")
		f.waitUntilConverged()
		f.freezeArchive()
		f.world.Root().Go(func() { _ = bob.tryRename("draft", "issued") })
		f.world.Sleep(3 * time.Second)
		f.perth.IsCut = true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		f.requireTree(map[string]string{"plan": "v1", "draft/deck": "v1"})
	})
}

func TestRestoredHubHasTheLastCommitsOfAnAbsentOffice(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.commitEdit(f.leeds.as(1), "v2")
		f.leeds.as(1).rename("plan", "issued")
		require.NoError(f, f.leeds.as(1).fs.WaitCommitted(time.Minute))
		f.leeds.IsCut = true
		f.restoreHub()
		f.world.Sleep(regrantWait)
		require.Equal(t, map[string]string{"issued": "v2"}, f.perth.as(2).readTree(""))
	})
}

// Whether the lost hub has applied a change or not, nobody has been told that it is committed, and its office repeats it.
func TestChangesOfAStoreOutageCommitOnceAfterTheRebuild(t *testing.T) {
	t.Parallel()
	unchanged := map[string]string{"plan": "v1", "notes": "v1", "Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old"}
	for name, testCase := range map[string]struct {
		change  func(alice user)
		changed map[string]string // "" for a deleted name
	}{
		"saves":     {func(alice user) { alice.write("plan", "v2"); alice.write("plan", "v3") }, map[string]string{"plan": "v3"}},
		"deletion":  {func(alice user) { alice.unlink("notes") }, map[string]string{"notes": ""}},
		"rename":    {func(alice user) { alice.rename("notes", "plan") }, map[string]string{"notes": "", "plan": "v1"}},
		"recreated": {func(alice user) { alice.rename("notes", "old"); alice.write("notes", "v2") }, map[string]string{"notes": "v2", "old": "v1"}},
		"directory": {func(alice user) { alice.mkdir("bridge"); alice.write("bridge/deck", "v1") }, map[string]string{"bridge/deck": "v1"}},
		"set": {
			func(alice user) { alice.saveAndClose("aaa", alice.openAll(shapefile...)...) },
			map[string]string{"Roads.shp": "aaa", "Roads.shx": "aaa", "Roads.dbf": "aaa"},
		},
		"journal": {
			func(alice user) { alice.saveAndClose("aaa", alice.openAll("site.gpkg", "site.gpkg-wal")...) },
			map[string]string{"site.gpkg": "aaa", "site.gpkg-wal": "aaa"},
		},
	} {
		for _, isLate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", late: ", isLate), func(t *testing.T) {
				runArchivedCluster(t, func(f archivedCluster) {
					alice := f.leeds.as(1)
					alice.write("notes", "v1")
					alice.rewrite("old", shapefile...)
					f.waitUntilConverged()
					f.freezeArchive()
					testCase.change(alice)
					require.Error(t, alice.fs.WaitCommitted(10*time.Second))
					f.leeds.IsCut = isLate
					if f.restoreHub(); isLate {
						f.world.Sleep(regrantWait)
						require.Equal(t, unchanged, f.perth.as(2).readTree(""))
						f.leeds.IsCut = false
					}
					expected := maps.Clone(unchanged)
					maps.Copy(expected, testCase.changed)
					maps.DeleteFunc(expected, func(_, text string) bool { return text == "" })
					f.requireTree(expected)
					f.requireRisingFences()
				})
			})
		}
	}
}
