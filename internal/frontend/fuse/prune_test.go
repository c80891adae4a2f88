package fuse

import (
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

// forgettingFileSystem counts the references that the kernel has returned.
type forgettingFileSystem struct {
	waitingFileSystem
	forgottenCount *atomic.Uint64
}

func (f forgettingFileSystem) Forget(_ filesystem.NodeID, count uint64) { f.forgottenCount.Add(count) }

func TestKernelForgetsAnUnusedFile(t *testing.T) {
	var forgottenCount atomic.Uint64
	mountPoint := filepath.Join(t.TempDir(), "mount")
	server, err := Mount(Config{MountPoint: mountPoint, FileSystem: forgettingFileSystem{forgottenCount: &forgottenCount}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	pruner := server.adapter.pruner
	for range 2 {
		require.NoError(t, exec.Command("stat", filepath.Join(mountPoint, "file")).Run())
		pruner.endGeneration(1)
		require.Contains(t, pruner.older, uint64(fileNode))
		pruner.recordUse(uint64(fileNode))
	}
	if !pruner.connection.CanPrune() {
		t.Skip("the kernel cannot prune nodes")
	}
	pruner.endGeneration(1)
	pruner.endGeneration(2)
	require.Zero(t, forgottenCount.Load())

	pruner.endGeneration(1)
	require.Eventually(t, func() bool { return forgottenCount.Load() > 0 }, waitTimeout, time.Millisecond)
}
