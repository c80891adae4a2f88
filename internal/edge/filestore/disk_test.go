package filestore

import (
	"cmp"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// faultyDisk adds a capacity and failures to a file system in memory.
type faultyDisk struct {
	*vfs.MemFS
	capacity         atomic.Uint64 // 0: unlimited
	rejectsWrites    atomic.Bool   // with ENOSPC, although GetDiskUsage reports space
	failingSyncCount atomic.Int64
	writtenBytes     atomic.Int64
}

func (d *faultyDisk) sumFileSizes(directory string) (size uint64) {
	names, _ := d.List(directory)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(directory, name)); err == nil && info.IsDir() {
			size += d.sumFileSizes(d.PathJoin(directory, name))
		} else if err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

func (d *faultyDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	capacity, used := cmp.Or(d.capacity.Load(), 1<<40), uint64(0)
	if d.capacity.Load() > 0 {
		used = min(d.sumFileSizes(path), capacity)
	}
	return vfs.DiskUsage{TotalBytes: capacity, UsedBytes: used, AvailBytes: capacity - used}, nil
}

func (d *faultyDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	opened, err := d.MemFS.Create(path, category)
	return faultyFile{opened, d}, err
}

func (d *faultyDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.MemFS.OpenReadWrite(path, category)
	return faultyFile{opened, d}, err
}

func (d *faultyDisk) flipBit(path string, offset int64) {
	opened := must(d.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	defer opened.Close()
	var data [1]byte
	must(opened.ReadAt(data[:], offset))
	data[0] ^= 0x10
	must(opened.WriteAt(data[:], offset))
	must(0, opened.Sync())
}

type faultyFile struct {
	vfs.File
	disk *faultyDisk
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.rejectsWrites.Load() {
		return must(f.File.WriteAt(data[:len(data)/2], offset)), syscall.ENOSPC
	}
	f.disk.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) SyncData() error {
	if f.disk.failingSyncCount.Load() > 0 {
		f.disk.failingSyncCount.Add(-1)
		return syscall.EIO
	}
	return f.File.SyncData()
}
