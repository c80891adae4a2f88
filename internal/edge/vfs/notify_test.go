package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestSubscriberLearnsOfEachChangeThatSambaHasNotMade(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		program, smbClient, otherUser := f.leeds.as(1), f.leeds.as(3), f.perth.as(2)
		smbClient.caller.IsRemote = true
		otherUser.mkdir("Site")
		otherUser.mkdir("Site/Level 2")
		f.waitUntilConverged()
		var changes []filesystem.RemoteChange
		f.leeds.fs.Subscribe(func(change filesystem.RemoteChange) { changes = append(changes, change) })
		smbClient.write("costs.xlsx", "costs")
		program.write("plan.pdf", "plot")
		program.unlink("plan.pdf")
		otherUser.write("Site/Level 2/Plan.dwg", "plan")
		f.waitUntilConverged()
		require.Equal(t, []filesystem.RemoteChange{
			{Path: "plan.pdf", IsCreated: true}, {Path: "plan.pdf"}, {Path: "plan.pdf", IsDeleted: true}, {Path: "Site/Level 2/Plan.dwg", IsCreated: true},
		}, changes)
	})
}

func TestChangeBeneathARestrictedDirectoryIsPrivate(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		program, otherUser := f.leeds.as(1), f.perth.as(2)
		program.mkdir("Site")
		program.changeMode("Site", 0o770)
		f.waitUntilConverged()
		otherUser.mkdir("Site/Level 2")
		f.waitUntilConverged()
		var changes []filesystem.RemoteChange
		f.leeds.fs.Subscribe(func(change filesystem.RemoteChange) { changes = append(changes, change) })
		program.write("Site/plan.pdf", "plot")
		otherUser.write("Site/Level 2/Plan.dwg", "plan")
		f.waitUntilConverged()
		require.Equal(t, []filesystem.RemoteChange{
			{Path: "Site/plan.pdf", IsCreated: true, IsPrivate: true}, {Path: "Site/plan.pdf", IsPrivate: true},
			{Path: "Site/Level 2/Plan.dwg", IsCreated: true, IsPrivate: true},
		}, changes)
	})
}
