package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/testing/edgetest"
)

func TestFrozenClockAloneLabelsNoFileAsCurrent(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("plan", "old")
		f.waitUntilConverged()
		alice.edit("plan")

		f.leeds.IsCut, f.leeds.HasStandbyRebooted = true, true
		f.leeds.Machine.SetClockRate(0)
		f.world.Sleep(regrantWait)
		f.leeds.Machine.SetClockRate(1)
		bob.write("plan", "new")

		alice.edit("plan") // the reopen of a save
		label, err := alice.fs.GetLabel(alice.stat("plan").Node)
		require.NoError(t, err)
		require.True(t, label.MayBeStale)
	})
}

func TestUncommittedMkdirDoesNotHideDirectoryMove(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		f.requireTree(map[string]string{})
		f.leeds.IsCut = true
		alice.mkdir("current")
		bob.mkdir("current")
		bob.write("current/plan", "issued")
		f.waitUntilConverged()
		bob.rename("current", "issued")
		f.waitUntilConverged()

		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return 4 * time.Second
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(3 * time.Second)
		_, err := alice.lookup("current/plan")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		alice.write("current/own", "own")
		f.requireTree(map[string]string{"issued/plan": "issued", "current/own": "own"})
	})
}

func TestUnsavedFileHidesNoCommitAfterFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.requireTree(map[string]string{})
		f.leeds.IsCut = true
		f.leeds.as(1).edit("plan")
		f.leeds.restart()
		f.perth.as(2).write("plan", "committed")
		f.waitUntilConverged()
		f.leeds.IsCut = false
		f.requireTree(map[string]string{"plan": "committed"})
	})
}

func TestSalvagedSaveDoesNotSupersedeThePartnersLog(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.write("plan", "old")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.write("plan", "new")

		var records []replica.Record
		replica.ScanPrefix(f.leeds, replica.PrefixSave, func(record replica.Record) { records = append(records, record) })
		require.NoError(t, replay.Salvage(vfs.Config{Hub: f.NewOffice("leeds"), Content: f.Blobs}, records))
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Equal(t, "new", f.perth.as(2).read("plan"))
	})
}

func TestFailedReadDoesNotCountAsSeen(t *testing.T) {
	t.Parallel()
	for _, flags := range []filesystem.OpenFlags{{}, forWriting} {
		runCluster(t, func(f *testCluster) {
			alice := f.leeds.as(1)
			alice.write("plan", "old")
			f.waitUntilConverged()
			f.perth.as(2).revise("plan", edgetest.UnreadableText)
			f.waitUntilConverged()

			handle, err := alice.tryOpen("plan", flags)
			require.NoError(t, err)
			_, err = alice.fs.Read(handle, make([]byte, 1), 0)
			require.ErrorIs(t, err, edgetest.ErrUnreadable)
			alice.close(handle)
			alice.write("plan", "blind")
			f.waitUntilConverged()
			entries, err := alice.fs.ReadDirectory(alice.caller, filesystem.RootNode)
			require.NoError(t, err)
			require.Len(t, entries, 2)
			require.Contains(t, entries[1].Name, "plan (conflict, perth")
		})
	}
}

func TestRefusalNamesTheUserWhoStillHasTheFileOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.write("plan", "old")
		handle, _ := alice.edit("plan")
		f.leeds.as(3).edit("plan")
		alice.close(handle)
		f.waitUntilConverged()
		_, err := f.perth.as(2).tryOpen("plan", forWriting)
		require.Equal(t, "user3", f.requireRefusal(err, "leeds").GetUser().GetName())
	})
}

func TestRejectedRenameChainAcrossShardsKeepsTheFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.mkdir("issued")
		require.NotEqual(t, namespace.SelectShard(namespace.RootID, 4), namespace.SelectShard(alice.stat("issued").Inode.GetFileId(), 4))
		alice.write("plan", "first")
		f.requireTree(map[string]string{"plan": "first"})
		f.world.Sleep(10 * time.Second)

		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rename("plan", "draft")
		alice.write("plan", "second")
		f.world.Sleep(5 * time.Second) // ends the edit sessions
		alice.rename("draft", "issued/plan")
		f.perth.as(2).write("draft", "collision")
		f.waitUntilConverged()
		f.leeds.IsCut = false
		f.waitUntilConverged()
		require.Contains(t, slices.Collect(maps.Values(f.perth.as(2).readTree(""))), "first")
	})
}

func TestUnseenSaveIsKeptAlthoughItsReleaseIsLate(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.leeds.as(2)
		alice.write("plan", "old")
		f.waitUntilConverged()
		handle, _ := bob.edit("plan")
		bob.writeHandle(handle, "bob")
		require.NoError(t, bob.fs.Flush(handle))
		alice.write("plan", "alice")
		bob.fs.Release(handle)
		f.requireTree(map[string]string{"plan": "alice", "plan (conflict, leeds, user2": "bob"})
	})
}

func TestBackupOfAnInterruptedSaveRefusesNoOtherUser(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.leeds.as(2)
		alice.write("plan.dwg", "old")
		alice.write("plan.bak", "older")
		f.waitUntilConverged()
		alice.edit("plan.dwg")
		alice.write("alice.tmp", "new")
		alice.unlink("plan.bak")
		f.leeds.restart()
		bob.edit("plan.dwg")
		bob.saveLikeAutoCAD("plan", "bob")
		require.Equal(t, "bob", bob.read("plan.dwg"))
	})
}

func TestHandOffFollowsTheRemovalOfLibreOfficesOwnerFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.write("plan.ods", "old")
		handle, _ := alice.edit("plan.ods")
		alice.write(".~lock.plan.ods#", "alice")
		f.waitUntilConverged()
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return time.Second
			}
			return 0
		}
		alice.close(handle)
		alice.unlink(".~lock.plan.ods#")
		bob.edit("plan.ods")
		_, err := bob.lookup(".~lock.plan.ods#")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

// slowWriteStore returns from each write a second after it has taken effect.
type slowWriteStore struct {
	content.Store
	testCluster *testCluster
}

type slowWriteFile struct {
	content.File
	testCluster *testCluster
}

func (s slowWriteStore) Open(draft *api.Draft) content.File {
	return slowWriteFile{s.Store.Open(draft), s.testCluster}
}

func (f slowWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.testCluster.world.Sleep(time.Second)
	return f.File.WriteAt(data, offset)
}

func TestBytesOfAWriteInProgressAreLabeledUncommitted(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.Content = slowWriteStore{f.Blobs, f}
		f.leeds.restart()
		alice, bob := f.leeds.as(1), f.leeds.as(2)
		alice.write("plan", "old")
		f.waitUntilConverged()
		handle, _ := alice.edit("plan")
		f.world.Root().Go(func() { alice.writeHandle(handle, "new") })
		f.world.Sleep(time.Millisecond)
		require.Equal(t, "new", bob.read("plan"))
		label, err := bob.fs.GetLabel(bob.stat("plan").Node)
		require.NoError(t, err)
		require.True(t, label.IsUncommitted)
	})
}
