package vfs_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// restoreHubAfterTerm replaces the hub once the terms of both offices have lapsed.
func (f archivedCluster) restoreHubAfterTerm() {
	f.Hub.Close()
	f.leeds.IsCut, f.perth.IsCut = true, true
	f.world.Sleep(2 * regrantWait)
	f.StartEmptyHub()
	f.leeds.IsCut, f.perth.IsCut = false, false
	f.world.Sleep(2 * restoreDuration)
}

func TestRestoreKeepsTheLeaseOfADatabaseWhoseJournalIsUncommitted(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.rewrite("old", "roads.gpkg")
		f.world.Sleep(20 * time.Second)
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return time.Hour
			}
			return 0
		}
		handles := alice.openAll("roads.gpkg", "roads.gpkg-wal")
		alice.saveAndClose("aaa", handles[1])
		alice.close(handles[0])
		f.world.Sleep(20 * time.Second)
		f.leeds.IsCut, f.leeds.Machine = true, f.world.NewMachine("leeds-b") // it has no term that could lapse
		f.leeds.restart()
		f.restoreHubAfterTerm()
		bob.caller.MaxWait = 5 * time.Second
		_, err := bob.tryOpen("roads.gpkg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrPending)
	})
}

func TestJournalIsCopiedWithItsOwnDatabaseAfterAnUnarchivedExpiry(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.rewrite("old", "roads.gpkg")
		database := alice.openAll("roads.gpkg")[0]
		f.freezeArchive()
		f.leeds.IsCut = true
		f.world.Sleep(regrantWait + 20*time.Second)
		alice.write("roads.gpkg-wal", "log")
		alice.close(database)
		f.world.Sleep(20 * time.Second)
		handle, _ := bob.edit("roads.gpkg")
		f.leeds.Machine = f.world.NewMachine("leeds-b") // it has no term that could lapse
		f.leeds.restart()
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 3 * time.Second // Bob's commit arrives while the journal waits for its lease
			}
			return 0
		}
		f.restoreHub()
		f.leeds.IsCut = false
		for deadline := f.world.Now() + time.Minute; !f.leeds.fs.GetStatus().IsConnected && f.world.Now() < deadline; {
			f.world.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, "old", f.leeds.as(3).read("roads.gpkg"))
		bob.saveAndClose("new", handle)
		f.world.Sleep(time.Minute)
		f.requireSets(map[string]string{"plan": "v1", "roads.gpkg": "new", "roads~1.gpkg": "old", "roads~1.gpkg-wal": "log"})
	})
}

func TestRestoreReplacesTheFenceOfALeaseThatMayHaveExpired(t *testing.T) {
	t.Parallel()
	for name, healDelay := range map[string]time.Duration{"within the wait": 0, "after the wait": 2 * regrantWait} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(f archivedCluster) {
				alice := f.leeds.as(1)
				alice.write("notes", "v1")
				handle, _ := alice.edit("plan")
				f.freezeArchive()
				f.leeds.IsCut = true
				alice.revise("notes", "v2")
				f.world.Sleep(regrantWait + 20*time.Second)
				f.perth.as(2).openAll("notes", "plan")
				regrantedFence := slices.MaxFunc(f.perth.fs.GetStatus().OpenFiles, func(a, b filesystem.OpenFile) int { return cmp.Compare(a.Fence, b.Fence) }).Fence
				f.perth.IsCut = true
				f.restoreHub()
				f.world.Sleep(healDelay)
				f.leeds.IsCut = false
				f.world.Sleep(2 * regrantWait)
				alice.saveAndClose("v2", handle)
				f.requireTree(map[string]string{"plan": "v2", "notes": "v2"})
				require.Greater(t, slices.Max(f.requireRisingFences()), regrantedFence)
				request := &api.LookupRequest{Key: namespace.NewKey(namespace.RootID, "notes").Encode()}
				require.Greater(t, f.CallHub("", &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: request}}).GetLookup().GetEntry().GetFence(), regrantedFence)
			})
		})
	}
}

func TestLoadStaysProofUnderAReplacedFence(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(3)
		handle, _ := alice.edit("plan")
		formerFence := f.leeds.fs.GetStatus().OpenFiles[0].Fence
		f.world.Sleep(6 * time.Second)
		f.restoreHubAfterTerm()
		require.Greater(t, f.leeds.fs.GetStatus().OpenFiles[0].Fence, formerFence)
		alice.saveAndClose("v2", handle)
		f.requireTree(map[string]string{"plan": "v2"})
		require.Empty(t, f.readListedCopies())
	})
}

func TestOpenFileKeepsItsLockIfTheResponseWithItsNewFenceIsLost(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		handle, _ := alice.edit("plan")
		formerFence := f.leeds.fs.GetStatus().OpenFiles[0].Fence
		f.world.Sleep(6 * time.Second)
		openCount := 0
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if open := request.GetOpenSession(); open != nil && open.GetShard() == namespace.SelectShard(namespace.RootID, 4) {
				if openCount++; openCount == 2 { // the first after the wait
					return time.Hour
				}
			}
			return 0
		}
		f.restoreHubAfterTerm()
		f.world.Sleep(10 * time.Second)
		require.Greater(t, openCount, 2)
		require.Greater(t, f.leeds.fs.GetStatus().OpenFiles[0].Fence, formerFence)
		_, err := f.perth.as(2).tryOpen("plan", forWriting)
		require.False(t, f.requireRefusal(err, "leeds").GetUnreachable())
		alice.saveAndClose("v2", handle)
		f.requireTree(map[string]string{"plan": "v2"})
	})
}

func TestRestoreReplacesTheFenceOfAnOfficeWhoseClockStoodStill(t *testing.T) {
	t.Parallel()
	for name, isHubClockSetBack := range map[string]bool{"by the hub's clock": false, "by the standby's clock": true} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(f archivedCluster) {
				alice := f.leeds.as(1)
				handle, _ := alice.edit("plan")
				f.leeds.StandbyClock.BootID = "standby"
				f.freezeArchive()
				f.leeds.IsCut = true
				f.leeds.Machine.SetClockRate(0)
				f.world.Sleep(regrantWait + 20*time.Second)
				f.perth.as(2).openAll("plan")
				regrantedFence := f.perth.fs.GetStatus().OpenFiles[0].Fence
				if f.perth.IsCut = true; isHubClockSetBack {
					machine := f.world.NewMachine("hub")
					machine.StepWallClock(-time.Hour)
					f.HubConfig.Scheduler = machine.StartProcess()
					f.leeds.StandbyClock.Time += regrantWait
				}
				f.restoreHub()
				f.leeds.IsCut = false
				f.leeds.Machine.SetClockRate(1)
				f.world.Sleep(2 * regrantWait)
				alice.saveAndClose("v2", handle)
				f.requireTree(map[string]string{"plan": "v2"})
				require.Greater(t, slices.Max(f.requireRisingFences()), regrantedFence)
			})
		})
	}
}

func TestRestoredBackupWaitsForTheLongerTermThatAnOfficeReports(t *testing.T) {
	t.Parallel()
	for name, healDelay := range map[string]time.Duration{"within the backup's wait": 0, "after the backup's wait": 2 * regrantWait} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(f archivedCluster) {
				backup := maps.Clone(f.objects.Objects)
				f.HubConfig.LeaseTerm = 5 * leaseTerm
				f.restoreHub()
				f.waitUntilConverged()
				f.leeds.as(1).edit("plan")
				f.leeds.IsCut, f.perth.IsCut, f.HubConfig.LeaseTerm = true, true, leaseTerm
				f.restoreBackup(backup)
				f.world.Sleep(healDelay)
				f.perth.IsCut = false
				f.world.Sleep(4*leaseTerm - healDelay)
				_, err := f.perth.as(2).tryOpen("plan", forWriting)
				require.ErrorIs(t, err, filesystem.ErrCutOff)
				f.world.Sleep(2*regrantWait + healDelay)
				f.perth.as(2).edit("plan")
			})
		})
	}
}
