package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestOpenBranchDoesNotLockTheBackupOfItsDocument(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, original := f.startEdit()
		f.cutUntilRegrant()
		handle, _ := second.edit("plan.dwg")
		second.saveLikeAutoCAD("plan", "theirs")
		second.close(handle)
		first.saveLikeAutoCAD("plan", "branch")
		first.edit("plan.dwg")
		first.close(original)
		f.healAndCommit() // the commit of the backup takes its lease
		handle, _ = second.edit("plan.dwg")
		second.saveLikeAutoCAD("plan", "later")
		second.close(handle)
		f.waitUntilConverged()
		require.Subset(t, second.readTree(""), map[string]string{"plan.dwg": "later", "plan.bak": "theirs", leedsCopy: "branch"})
	})
}

func TestRevokedBranchAdmitsNoNewClientWhileTheHubRecovers(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		york := f.newOffice("york")
		f.leeds.as(1).edit("plan")
		f.cutUntilRegrant()
		f.commitEdit(f.perth.as(2), "v2")
		york.IsCut = true
		f.restoreHub()
		f.healAndCommit()
		_, err := f.leeds.as(1).startClient(7).tryOpen("plan", forWriting)
		require.Error(t, err)
	})
}

func TestRestoreRevivesNoUnusedLeaseThatHasExpired(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		f.freezeArchive()
		f.cutUntilRegrant()
		f.world.Sleep(20 * time.Second)
		f.perth.as(2).edit("plan")
		regrantedFence := f.perth.fs.GetStatus().OpenFiles[0].Fence
		f.perth.IsCut = true
		f.restoreHub()
		f.leeds.IsCut = false
		f.world.Sleep(2 * regrantWait)
		f.commitEdit(f.leeds.as(1), "v2")
		require.Greater(t, slices.Max(f.requireRisingFences()), regrantedFence)
	})
}

func TestSaveOnABranchDoesNotLockTheBackupOfItsDocument(t *testing.T) {
	runCluster(t, func(f *testCluster) {
		first, second, original := f.startEdit()
		first.write("plan.dwl", "owner")
		f.cutUntilRegrant()
		handle, _ := second.edit("plan.dwg")
		second.saveLikeAutoCAD("plan", "theirs")
		second.close(handle)
		first.saveLikeAutoCAD("plan", "offline")
		renamed, _ := first.edit("plan.dwg")
		first.close(original)
		f.healAndCommit() // the commit of the backup takes its lease
		handle, _ = second.edit("plan.dwg")
		first.saveLikeAutoCAD("plan", "branch")
		f.leeds.Process.Go(func() { // the recall arrives while the handle is still on the backup
			f.world.Sleep(500 * time.Millisecond)
			first.edit("plan.dwg")
			first.close(renamed)
		})
		second.saveLikeAutoCAD("plan", "later")
		second.close(handle)
		f.waitUntilConverged()
		require.Subset(t, second.readTree(""), map[string]string{"plan.dwg": "later", "plan.bak": "theirs", leedsCopy: "branch"})
	})
}

func TestRejectedBranchDoesNotKeepALeaseThatItsCommitHasTaken(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second, handle := f.startEdit()
		f.leeds.IsCut = true
		first.writeHandle(handle, "ours")
		require.NoError(t, first.fs.Fsync(handle))
		f.cutUntilRegrant()
		second.revise("plan.dwg", "theirs")
		f.world.Sleep(5 * time.Second)
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetWatch() != nil || request.GetFollow() != nil { // the commit asks for the lease before the feed has brought "theirs"
				return 1500 * time.Millisecond
			}
			return 0
		}
		f.healAndCommit()
		f.leeds.DelayResponse = nil
		second.revise("plan.dwg", "later")
		first.writeHandle(handle, "last")
		first.close(handle)
		f.world.Sleep(5 * time.Second)
		f.requireTree(map[string]string{"plan.dwg": "later", leedsCopy: "last"})
	})
}

func TestRecallOfABackupDoesNotWaitForABranch(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "plan.bak"}, func(f *testCluster, alice, bob user) {
		alice.edit("plan.dwg")
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.saveLikeAutoCAD("plan", "ours") // her handle stays on the backup
		f.world.Sleep(regrantWait)
		bob.edit("plan.dwg")
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				return 10 * time.Second
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(5 * time.Second)
		require.Less(t, f.measure(func() { bob.saveLikeAutoCAD("plan", "theirs") }), time.Second)
		f.leeds.DelayRequest = nil
		f.world.Sleep(20 * time.Second)
		require.Subset(t, bob.readTree(""), map[string]string{"plan.dwg": "theirs", leedsCopy: "ours"})
	})
}
