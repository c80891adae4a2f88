package vfs_test

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
)

func (u user) describeShare(sharePath string, offices ...string) []*api.Share {
	share, prefix := &api.Share{Name: "HR", Path: sharePath, Offices: offices}, ""
	for name := range strings.SplitSeq(sharePath, "/") {
		prefix = path.Join(prefix, name)
		share.DirectoryIds = append(share.DirectoryIds, u.stat(prefix).Inode.GetFileId())
	}
	return []*api.Share{share}
}

func TestShareKeepsItsPath(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		for _, directory := range []string{"firm", "firm/hr", "other"} {
			alice.mkdir(directory)
		}
		f.waitUntilConverged()
		f.leeds.fs.SetShares(alice.describeShare("firm/hr"))
		require.ErrorIs(f, alice.tryRename("firm", "company"), filesystem.ErrPermission)
		require.ErrorIs(f, alice.tryRename("other", "firm/hr"), filesystem.ErrPermission)
		require.ErrorIs(f, alice.tryRemoveDirectory("firm/hr"), filesystem.ErrPermission)
		alice.rename("other", "firm/hr/other")
		f.leeds.fs.SetShares(nil)
		alice.rename("firm", "company")
	})
}

func TestExcludedOfficeNeitherOpensNorFetches(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.leeds.as(1)
		alice.createFiles("firm/a/plan.dwg", "firm/b/plan.dwg", "firm/c/other.dwg", "firm/hr/pay/2027/list.xlsx")
		f.waitUntilConverged()
		recorder := f.perth.recordPrefetches()
		bob := f.perth.as(2)
		require.NoError(f, bob.fs.PinDirectory(bob.caller, bob.stat("firm").Node))
		inner := bob.stat("firm/hr/pay").Node
		f.requirePinnedSizes(15, 16, 26)

		f.perth.fs.SetShares(alice.describeShare("firm/hr", "leeds"))
		_, err := bob.lookup("firm/hr/pay")
		require.ErrorContains(f, err, `the share "HR" excludes the office "perth"`)
		_, err = bob.fs.ReadDirectory(bob.caller, inner)
		require.ErrorIs(f, err, filesystem.ErrPermission)
		require.ErrorIs(f, bob.fs.PinDirectory(bob.caller, inner), filesystem.ErrPermission)
		f.requirePinnedSizes(15, 16)
		bob.read("firm/a/plan.dwg")
		f.perth.as(3).read("firm/b/plan.dwg")
		f.world.Sleep(10 * time.Second)
		alice.createFiles("firm/hr/pay/2027/new.xlsx", "firm/c/new.dwg")
		f.world.Sleep(2 * time.Minute)
		require.ElementsMatch(f, []string{"firm/a/plan.dwg", "firm/b/plan.dwg", "firm/c/other.dwg", "firm/c/new.dwg"}, recorder.Texts[content.UrgencyIdle])
	})
}

func TestExcludedOfficeFetchesNoReferences(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		parts := append(formatPaths("job/part%d.dwg", 6), "hr/pay/list.xlsx")
		f.leeds.as(1).createFiles(append(parts, "job/assembly.dwg")...)
		f.waitUntilConverged()
		f.world.Sleep(time.Minute)
		recorder := f.perth.recordPrefetches()
		f.perth.fs.SetShares(f.leeds.as(1).describeShare("hr", "leeds"))
		f.leeds.as(1).editAll(append([]string{"job/assembly.dwg"}, parts...)...)
		f.world.Sleep(time.Second)
		f.perth.as(1).editAll("job/assembly.dwg", parts[0])
		f.world.Sleep(time.Second)
		require.ElementsMatch(f, parts[:6], recorder.Texts[content.UrgencyExpected])
	})
}

func TestExclusionFollowsMovedDirectory(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.createFiles("hr/list.xlsx", "bid/costs/total.txt", "job/plan.dwg", "archive/old.dwg")
		f.waitUntilConverged()
		costs, total, job := bob.stat("bid/costs").Node, bob.stat("bid/costs/total.txt").Node, bob.stat("job").Node
		f.perth.fs.SetShares(alice.describeShare("hr", "leeds"))
		alice.rename("bid", "hr/bid")
		alice.rename("job", "archive/job")
		f.waitUntilConverged()

		_, err := bob.fs.Lookup(bob.caller, costs, "total.txt")
		require.ErrorIs(f, err, filesystem.ErrPermission)
		_, err = bob.fs.ReadDirectory(bob.caller, costs)
		require.ErrorIs(f, err, filesystem.ErrPermission)
		for _, flags := range []filesystem.OpenFlags{{}, {Write: true}} {
			_, err = bob.fs.Open(bob.caller, total, flags)
			require.ErrorIs(f, err, filesystem.ErrPermission)
		}
		_, _, err = bob.fs.Create(bob.caller, costs, "new.txt", 0o644, filesystem.OpenFlags{Write: true})
		require.ErrorIs(f, err, filesystem.ErrPermission)
		_, err = bob.fs.Lookup(bob.caller, job, "plan.dwg")
		require.NoError(f, err)
	})
}
