package vfs_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleSaveOfADocumentNamedLikeATemporaryFileMakesAVisibleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		stale, other := f.leeds.as(1), f.leeds.as(1).startClient(7)
		stale.write("draft.tmp", "base")
		f.waitUntilConverged()
		stale.edit("plan.dwg")
		f.leeds.IsCut = true
		other.revise("draft.tmp", "second")
		f.world.Sleep(leaseTerm + 5*time.Second)
		stale.write("draft.tmp", "stale edit")
		f.healAndCommit()
		require.Subset(t, slices.Collect(maps.Values(f.perth.as(2).readTree(""))), []string{"second", "stale edit"})
	})
}

func TestListedRecoveryCopyIsNoVersionOfItsName(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.edit("plan.dwg")
		author.write("plan.dwl", "base")
		f.waitUntilConverged()
		author.caller.IsRemote = true
		handle, _ := author.edit("plan.dwl")
		author.writeHandle(handle, "ne")
		f.leeds.fs.Abandon(handle)
		f.leeds.fs.Release(handle)
		require.Contains(t, f.readListedCopies(), "nese")
		require.Len(t, f.listVersions(author.getKey("plan.dwl")), 1)
	})
}

func TestSaveThatRenamesAnUnseenTemporaryFileAsideKeepsIt(t *testing.T) {
	t.Parallel()
	for _, aside := range []string{"~1.tmp", "draft.bak"} {
		runFailedSave(t, func(f *testCluster, author user) {
			author.write("draft.bak", "older")
			author.edit("plan.dwg")
			other := author.startClient(7)
			author.write("draft.tmp", "first")
			other.write("~2.tmp", "second")
			other.rename("draft.tmp", aside)
			other.rename("~2.tmp", "draft.tmp")
			other.unlink(aside)
			f.world.Sleep(10 * time.Second)
			f.waitUntilConverged()
			require.Equal(t, "second", f.perth.as(2).read("draft.tmp"))
			require.Contains(t, f.readConflictCopies(), "first", aside)
		})
	}
}
