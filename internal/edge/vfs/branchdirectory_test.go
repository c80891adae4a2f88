package vfs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func (u user) findDocumentCopy(t *testing.T) string {
	entries, err := u.fs.ReadDirectory(u.caller, filesystem.RootNode)
	require.NoError(t, err)
	entries = slices.DeleteFunc(entries, func(entry filesystem.DirectoryEntry) bool { return !strings.HasSuffix(entry.Name, ").gdb") })
	require.Len(t, entries, 1)
	return entries[0].Name
}

func TestDirectoryOfABranchNeverReachesTheOriginal(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		f.rejectTreeSave(alice, bob)
		bob.openAll("Site.gdb/table") // the editor of the branch needs no lease
		alice.mkdir("Site.gdb/new")
		f.waitUntilConverged()
		_, err := alice.fs.SetAttributes(alice.caller, alice.stat("Site.gdb/new").Node, 0, filesystem.Change{Mode: new(uint32(0o750))})
		require.NoError(t, err)
		f.world.Sleep(time.Minute)
		f.waitUntilConverged()
		_, err = bob.lookup("Site.gdb/new")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		require.EqualValues(t, 0o750, alice.stat("Site.gdb/new").Inode.GetMode())
		require.EqualValues(t, 0o750, bob.stat(bob.findDocumentCopy(t)+"/new").Inode.GetMode())
	})
}

func TestDirectoryOfAnOutageGoesToTheCopyIfTheSetIsOpenElsewhere(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, bob user) {
		handles := alice.openAll("Site.gdb/table")
		f.cutUntilRegrant()
		alice.mkdir("Site.gdb/new")
		bob.openAll("Site.gdb/logs/e.log")
		f.healAndCommit()
		alice.saveAndClose("aaa", handles...)
		f.waitUntilConverged()
		_, err := bob.lookup("Site.gdb/new")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
		copyName := bob.findDocumentCopy(t)
		bob.stat(copyName + "/new")
		require.Equal(t, "aaa", bob.read(copyName+"/table"))
	})
}
