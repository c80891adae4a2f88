package vfs_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
	"leasefs/internal/testing/edgetest"
)

// requirePinnedSizes checks the drafts that the pair would retain for perth.
func (f *testCluster) requirePinnedSizes(expected ...uint64) {
	f.Helper()
	f.waitUntilConverged()
	sizes := map[uint64]bool{}
	replica.ScanPrefix(f.perth, replica.PrefixUser, func(record replica.Record) {
		if record.Draft.GetIsPinned() {
			sizes[record.Draft.GetSize()] = true
		}
	})
	require.Equal(f, expected, slices.Sorted(maps.Keys(sizes)))
}

func TestPinFollowsItsTree(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		for _, directory := range []string{"bridge", "bridge/deck", "tunnel"} {
			alice.mkdir(directory)
		}
		alice.write("bridge/plan.dwg", "1")
		alice.write("bridge/deck/plan.dwg", "22")
		alice.write("tunnel/plan.dwg", "333")
		f.waitUntilConverged()
		require.NoError(f, f.perth.fs.PinDirectory(filesystem.Caller{}, bob.stat("bridge").Node))
		f.requirePinnedSizes(1, 2)

		alice.write("bridge/deck/plan.dwg", "4444")
		bob.write("bridge/own.dwg", "55555")
		alice.unlink("bridge/plan.dwg")
		f.requirePinnedSizes(4, 5)

		alice.rename("tunnel", "bridge/tunnel")
		f.requirePinnedSizes(3, 4, 5)
		alice.rename("bridge/deck", "deck")
		alice.rename("bridge", "viaduct")
		f.requirePinnedSizes(3, 5)

		f.perth.restart()
		alice.write("viaduct/tunnel/plan.dwg", "666666")
		f.requirePinnedSizes(5, 6)
		pins, _, err := f.perth.fs.ListPins()
		require.NoError(f, err)
		directoryID := bob.stat("viaduct").Inode.GetFileId()
		require.Equal(f, []filesystem.Pin{{DirectoryID: directoryID, Path: "bridge", FileCount: 2, TotalBytes: 11, CachedBytes: 11}}, pins)

		require.NoError(f, f.perth.fs.UnpinDirectory(directoryID))
		f.requirePinnedSizes()
	})
}

func TestPinsMayOverlapButNotExceedTheLimit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		pin := func(path string) error { return f.perth.fs.PinDirectory(filesystem.Caller{}, bob.stat(path).Node) }
		for _, directory := range []string{"bridge", "bridge/deck", "tunnel"} {
			alice.mkdir(directory)
		}
		alice.write("bridge/deck/plan.dwg", strings.Repeat("x", edgetest.PinLimit))
		alice.write("tunnel/plan.dwg", "1")
		f.waitUntilConverged()
		require.NoError(f, pin("bridge"))
		require.NoError(f, pin("bridge/deck"))
		require.ErrorContains(f, pin("tunnel"), "100 bytes")
		require.ErrorIs(f, pin("tunnel/plan.dwg"), filesystem.ErrNotDirectory)
		require.NoError(f, f.perth.fs.UnpinDirectory(bob.stat("bridge").Inode.GetFileId()))
		f.requirePinnedSizes(edgetest.PinLimit)
	})
}
