package e2e

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// faultyDisk is a loopback file system whose fsync can fail or stall.
type faultyDisk struct {
	fuse.RawFileSystem
	isFailing, isStalled atomic.Bool
}

func (d *faultyDisk) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	for d.isStalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if d.isFailing.Load() {
		return fuse.EIO
	}
	return d.RawFileSystem.Fsync(cancel, input)
}

// replaceDisk restarts a node with an empty disk, which mount puts on its data directory.
func (f *fixture) replaceDisk(node string, mount func(path string)) {
	path := f.Node(node).DataDirectory
	f.Wipe(node)
	mount(path)
	f.t.Cleanup(func() {
		f.Kill(node)
		require.NoError(f.t, syscall.Unmount(path, syscall.MNT_DETACH))
	})
	f.StartNode(node)
}

func (f *fixture) installFaultyDisk(node string) *faultyDisk {
	backingDirectory := f.Node(node).DataDirectory + "-backing"
	require.NoError(f.t, os.Mkdir(backingDirectory, 0o700))
	root, err := fs.NewLoopbackRoot(backingDirectory)
	require.NoError(f.t, err)
	disk := &faultyDisk{RawFileSystem: fs.NewNodeFS(root, &fs.Options{})}
	f.replaceDisk(node, func(path string) {
		server, err := fuse.NewServer(disk, path, &fuse.MountOptions{DirectMountStrict: true})
		require.NoError(f.t, err)
		go server.Serve()
		require.NoError(f.t, server.WaitMount())
	})
	f.t.Cleanup(func() { disk.isStalled.Store(false) }) // a process cannot end during a stalled fsync
	return disk
}

func (f *fixture) installSmallDisk(node, size string) {
	f.replaceDisk(node, func(path string) {
		require.NoError(f.t, syscall.Mount("none", path, "tmpfs", 0, "mode=0700,size="+size))
	})
}

// makePrimary fails over to node unless it serves already.
func (f *fixture) makePrimary(office int, node string) {
	f.WaitPaired(office)
	if other := f.Office(office).Primary; other != node {
		f.Kill(other)
		f.WaitServing(office)
		f.StartNode(other)
		f.WaitPaired(office)
	}
	require.Equal(f.t, node, f.Office(office).Primary)
}
