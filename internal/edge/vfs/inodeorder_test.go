package vfs_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

func TestBurstFollowsTheOrderOfInodeNumbers(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		paths := formatPaths("tiles/tile%05d.png", 6000)
		f.createIdleFiles(paths...)
		remover, numbers := f.perth.as(2), map[string]uint64{}
		for _, path := range paths {
			numbers[path] = filesystem.ComputeInodeNumber(remover.stat(path).Inode.GetFileId(), 0)
		}
		slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(numbers[a], numbers[b]) })
		require.Less(t, f.measure(func() {
			for _, path := range paths[:500] {
				remover.unlink(path)
			}
		}), 20*leaseMove)
	})
}
