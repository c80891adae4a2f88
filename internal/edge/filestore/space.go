package filestore

import (
	"fmt"
	"time"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

const (
	// maxReservedSpace stays free for the replicated records, so that a full disk still drains.
	maxReservedSpace = 256 << 20
	// reserveCheckInterval is far below the time in which records can fill maxReservedSpace.
	reserveCheckInterval = time.Second
)

// GetUsage implements content.Store. Staged bytes displace cached ones when the disk is full, and may
// exceed the limit of the cache, so totalBytes is never below freeBytes.
func (s *Store) GetUsage() (totalBytes, freeBytes uint64) {
	freeBytes = s.getAvailableSpace() + s.cache.GetSize()
	return max(s.config.CacheSize, freeBytes), freeBytes
}

func (s *Store) getAvailableSpace() uint64 {
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if err != nil {
		s.config.Logger.Error("cannot read the free disk space", "directory", s.config.Directory, "error", err)
		return 0
	}
	available := usage.AvailBytes - min(usage.AvailBytes, maxReservedSpace, usage.TotalBytes/8)
	s.lastAvailableSpace.Store(available)
	return available
}

// estimateCacheCapacity returns, without I/O, what the cache can hold now. Fetching further ahead than that
// would evict chunks before they are read.
func (s *Store) estimateCacheCapacity() uint64 {
	return min(s.config.CacheSize, max(s.lastAvailableSpace.Load()+s.cache.GetSize(), cache.MinLimit))
}

// hasSpace deletes spare segment files as necessary.
func (s *Store) hasSpace(length uint64) bool {
	for s.getAvailableSpace() < length {
		if !s.segments.DeleteSpare() {
			return false
		}
	}
	return true
}

func (s *Store) reserveSpace(length uint64) error {
	for !s.hasSpace(length) {
		if !s.cache.Shrink() {
			return fmt.Errorf("%w: %s cannot take %d more bytes", content.ErrNoSpace, s.config.Directory, length)
		}
	}
	return nil
}

// maintainReserve blocks until the Store closes. It shrinks the cache when records or other programs use the reserved space.
func (s *Store) maintainReserve() {
	for s.tasks.Sleep(reserveCheckInterval) {
		_ = s.reserveSpace(1) // the next write reports a disk that stays full
	}
}

// GetCacheUsage returns the bytes in the chunk cache and their limit.
func (s *Store) GetCacheUsage() (usedBytes, limitBytes uint64) {
	return s.cache.GetSize(), s.config.CacheSize
}

// GetCacheSpace implements content.Store. The cache evicts whole slabs, so a full one may be up to three
// sixteenths below its limit.
func (s *Store) GetCacheSpace() (capacityBytes, freeBytes uint64) {
	capacity := s.estimateCacheCapacity()
	fullSize := capacity / 4 * 3
	return capacity - min(capacity, s.retention.GetPinnedSize()), fullSize - min(fullSize, s.cache.GetSize())
}

// GetPinLimit implements content.Store.
func (s *Store) GetPinLimit() uint64 { return s.config.CacheSize / 2 }
