package cache

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncRange has offsets in the data file of a slab.
type syncRange struct {
	syncedEnd  uint32 // the records before it survive a power loss
	writtenEnd uint32 // the records before it are in both files
}

func (c *Cache) extendSyncRangeLocked(slab, writtenEnd uint32) {
	if c.syncRanges[slab] == nil {
		c.syncRanges[slab] = &syncRange{}
	}
	c.syncRanges[slab].writtenEnd = max(c.syncRanges[slab].writtenEnd, writtenEnd)
}

// SyncChunks blocks until those of the chunks with prefixes that are cached survive a power loss. It does not take writeMutex.
func (c *Cache) SyncChunks(prefixes []uint64) error {
	unsynced := map[uint32]syncRange{}
	c.mutex.Lock()
	for _, prefix := range prefixes {
		if found, isPresent := c.locations[prefix]; isPresent {
			if current := c.syncRanges[found.slab]; current != nil && found.offset >= current.syncedEnd {
				unsynced[found.slab] = *current
			}
		}
	}
	c.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(unsynced)) {
		err := errors.Join(syncFile(c.config.FS.Open(c.getPath(id, slabSuffix))), syncFile(c.config.FS.Open(c.getPath(id, indexSuffix))))
		if err == nil && unsynced[id].syncedEnd == 0 {
			err = syncFile(c.config.FS.OpenDir(c.config.Directory))
		}
		if err != nil {
			return fmt.Errorf("fsync cache slab %d: %w", id, err)
		}
		c.mutex.Lock()
		if current := c.syncRanges[id]; current != nil {
			current.syncedEnd = max(current.syncedEnd, unsynced[id].writtenEnd)
		}
		c.mutex.Unlock()
	}
	return nil
}

// syncFile takes the results of an open, and closes file.
func syncFile(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
