// Package cache keeps committed chunks on disk, within a size limit, and is the index of the chunks whose
// location at the hub this machine knows.
//
// Chunks are appended to slabs, and whole slabs are evicted. A new chunk enters the probation queue; it moves
// to the protected queue only if a second reader used it or it is pinned, so a scan evicts only other scans.
// Nothing is fsynced: after a crash a record is either valid or a miss.
//
// Invariants: every chunk that was put is durable at the hub. No byte is returned without verification.
package cache

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/api"
	"leasefs/internal/chunk"
)

const (
	// MinLimit is the smallest usable Config.Limit.
	MinLimit = 4 << 20

	maxFeatureCount = 8 << 20 // about 200 MB of memory, for 80 GB of chunks
	maxUseCount     = 3
)

// Reader identifies one pass over a file. Repeated reads by one Reader are one use.
type Reader uint32

// Special readers.
const (
	NoReader Reader = 0 // a read that is no use; as the argument of Put, a chunk that nobody has used yet
	Uploader Reader = 1
	// FirstReader is the lowest value for other readers.
	FirstReader Reader = 2
)

// Config holds the dependencies of a Cache.
type Config struct {
	FS        vfs.FS
	Directory string // exists
	Limit     uint64
	// HasSpace reports whether the disk can spare length more bytes.
	HasSpace func(length uint64) bool
	// GetPinned returns the hash prefixes of the chunks to keep, which fill at most half of Limit.
	// It may read from the cache.
	GetPinned func() map[uint64]struct{}
	Logger    *slog.Logger
}

type location struct {
	slab         uint32
	offset, size uint32
	lastReader   Reader
	useCount     uint8 // uses after the first
}

// Cache is safe for concurrent use. Lock order: writeMutex, mutex.
type Cache struct {
	config   Config
	slabSize uint64

	writeMutex sync.Mutex // guards the queues and nextSlab; held across I/O
	probation  queue
	protected  queue
	nextSlab   uint32

	mutex     sync.Mutex
	locations map[uint64]location // by hash prefix
	features  map[uint32]uint64   // to the hash prefix of the newest chunk with the feature
	size      uint64
}

// Open loads the index of the slabs in config.Directory.
func Open(config Config) (*Cache, error) {
	if config.Limit < MinLimit {
		return nil, fmt.Errorf("cache size %d is below the minimum of %d bytes", config.Limit, MinLimit)
	}
	cache := &Cache{
		config: config, slabSize: min(config.Limit/16, 64<<20),
		locations: map[uint64]location{}, features: map[uint32]uint64{},
	}
	cache.protected.parity = 1
	if err := cache.loadSlabs(); err != nil {
		return nil, fmt.Errorf("load the chunk cache: %w", err)
	}
	return cache, nil
}

// Close closes the files that are open for writing.
func (c *Cache) Close() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.probation.closeActive()
	c.protected.closeActive()
}

// GetSize returns the bytes on disk.
func (c *Cache) GetSize() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// Contains reports, without I/O, whether the chunk with a hash prefix is probably cached.
func (c *Cache) Contains(prefix uint64) bool {
	_, isPresent := c.locate(prefix, NoReader)
	return isPresent
}

// MarkUsed counts a use of the chunk with a hash prefix whose bytes reader got elsewhere.
func (c *Cache) MarkUsed(prefix uint64, reader Reader) { c.locate(prefix, reader) }

func (c *Cache) locate(prefix uint64, reader Reader) (location, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isPresent := c.locations[prefix]
	if isPresent && reader != NoReader && reader != found.lastReader {
		if found.lastReader != NoReader {
			found.useCount = min(found.useCount+1, maxUseCount)
		}
		found.lastReader = reader
		c.locations[prefix] = found
	}
	return found, isPresent
}

// GetRef returns the reference of the chunk with a hash prefix, or nil. The caller compares the whole hash.
func (c *Cache) GetRef(prefix uint64, reader Reader) *api.ChunkRef {
	ref, _ := c.read(prefix, reader, make([]byte, maxHeaderSize), false)
	return ref
}

// Buffer is large enough for any record.
type Buffer = [maxHeaderSize + chunk.MaxSize]byte

// Get is GetRef that also returns the chunk's bytes, in buffer unless that is nil.
func (c *Cache) Get(prefix uint64, reader Reader, buffer *Buffer) (*api.ChunkRef, []byte) {
	if buffer == nil {
		return c.read(prefix, reader, nil, true)
	}
	return c.read(prefix, reader, buffer[:], true)
}

func (c *Cache) read(prefix uint64, reader Reader, buffer []byte, needsData bool) (*api.ChunkRef, []byte) {
	for {
		found, isPresent := c.locate(prefix, reader)
		if !isPresent {
			return nil, nil
		}
		ref, data, err := c.readRecord(found, buffer, needsData)
		if err == nil && chunk.GetPrefix(ref.Hash) == prefix {
			return ref, data
		}
		// Either the record is damaged, or an eviction has just moved it.
		if c.forget(prefix, found) {
			c.config.Logger.Warn("dropped a damaged chunk from the cache", "slab", found.slab, "offset", found.offset, "error", err)
		}
	}
}

// forget removes prefix from the index if it is still at expected.
func (c *Cache) forget(prefix uint64, expected location) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isPresent := c.locations[prefix]
	if !isPresent || found.slab != expected.slab || found.offset != expected.offset {
		return false
	}
	delete(c.locations, prefix)
	return true
}

// FindSimilar returns the hash prefixes of at most chunk.MaxBaseCount chunks that share a feature with
// sketch, the most similar first.
func (c *Cache) FindSimilar(sketch chunk.Sketch) []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var prefixes []uint64
	matchCounts := map[uint64]int{}
	for _, feature := range sketch {
		if prefix, isPresent := c.features[feature]; isPresent {
			if matchCounts[prefix]++; matchCounts[prefix] == 1 {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	slices.SortStableFunc(prefixes, func(a, b uint64) int { return cmp.Compare(matchCounts[b], matchCounts[a]) })
	return prefixes[:min(len(prefixes), chunk.MaxBaseCount)]
}

// Put stores a verified chunk that is durable at ref, replacing an older reference to it.
func (c *Cache) Put(ref *api.ChunkRef, data []byte, sketch chunk.Sketch, reader Reader) error {
	header, err := encodeHeader(ref, data)
	if err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	size := uint64(len(header) + len(data) + entrySize)
	for hasEvicted := true; hasEvicted && c.GetSize()+size > c.config.Limit-c.slabSize; { // leaves room to move survivors
		hasEvicted = c.evictSlab(true)
	}
	// On a full disk the newest slab stays, because it holds chunks that were fetched ahead of a reader.
	if !c.config.HasSpace(size) && (c.GetSize() < 2*c.slabSize || !c.evictSlab(false) || !c.config.HasSpace(size)) {
		return fmt.Errorf("no disk space to cache a chunk of %d bytes", len(data))
	}
	return c.appendRecord(&c.probation, chunk.GetPrefix(ref.Hash), header, data, sketch, location{lastReader: reader})
}

// Shrink deletes one slab to free disk space, pinned chunks included. It returns false if the cache is empty.
func (c *Cache) Shrink() bool {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.evictSlab(false)
}

// evictSlab deletes the oldest slab of one queue. If keepsSurvivors is set, it first moves the pinned and
// the used chunks to the protected queue. It requires writeMutex.
func (c *Cache) evictSlab(keepsSurvivors bool) bool {
	source := &c.protected
	if c.probation.size > c.GetSize()/4 || len(c.protected.slabs) == 0 {
		source = &c.probation
	}
	if len(source.slabs) == 0 {
		return false
	}
	victim := source.removeOldest()
	pinned, buffer := c.config.GetPinned(), new(Buffer)
	for _, indexed := range c.readEntries(victim.id) {
		found, isPresent := c.locate(indexed.Prefix, NoReader)
		if !isPresent || found.slab != victim.id || found.offset != indexed.Offset {
			continue
		}
		if _, isPinned := pinned[indexed.Prefix]; keepsSurvivors && (isPinned || found.useCount > 0) {
			c.moveRecord(indexed, found, buffer)
		}
		if c.forget(indexed.Prefix, found) {
			c.forgetFeatures(indexed)
		}
	}
	c.deleteSlab(victim)
	return true
}

func (c *Cache) moveRecord(indexed entry, found location, buffer *Buffer) {
	_, data, err := c.readRecord(found, buffer[:], true)
	if err == nil {
		found.useCount -= min(found.useCount, 1)
		err = c.appendRecord(&c.protected, indexed.Prefix, buffer[:int(found.size)-len(data)], data, indexed.Sketch, found)
	}
	if err != nil {
		c.config.Logger.Debug("cannot keep a cached chunk", "error", err)
	}
}

func (c *Cache) forgetFeatures(indexed entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, feature := range indexed.Sketch {
		if c.features[feature] == indexed.Prefix {
			delete(c.features, feature)
		}
	}
}

// addToIndex records indexed in slab, with the use history of usage.
func (c *Cache) addToIndex(slab uint32, indexed entry, usage location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	usage.slab, usage.offset, usage.size = slab, indexed.Offset, indexed.Size
	c.locations[indexed.Prefix] = usage
	for _, feature := range indexed.Sketch {
		if feature != 0 {
			c.features[feature] = indexed.Prefix
		}
	}
	for feature := range c.features { // random replacement
		if len(c.features) <= maxFeatureCount {
			break
		}
		delete(c.features, feature)
	}
}
