package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
