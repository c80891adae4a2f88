// Package cache keeps committed chunks on disk, within a size limit, and is the index of the chunks whose
// location at the hub this machine knows.
//
// Chunks are appended to slabs, and whole slabs are evicted. A new chunk enters the probation queue; it moves
// to the protected queue only if a second reader used it, or it is pinned or in use, so a scan evicts only other scans.
// Only the slabs with pinned chunks are fsynced: after a crash any other record is either valid or a miss.
//
// Invariants: every chunk that was put is durable at the hub. No byte is returned without verification.
package cache

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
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
	// GetRetention is called before an eviction. It may read from the cache.
	GetRetention func() Retention
	// IsStandby, if set, reports that nobody is expected to read new chunks.
	IsStandby func() bool
	// GetLastSaveTime, if set, returns when a save has last written or fsynced bytes.
	GetLastSaveTime func() time.Time
	Logger          *slog.Logger
}

// Retention says which chunks an eviction keeps, by hash prefix. Together they fill at most 4/5 of the limit.
type Retention struct {
	IsPinned   func(prefix uint64) bool // kept even on a full disk
	PinnedSize uint64
	InUse      map[uint64]struct{}
}

type location struct {
	slab         uint32
	offset, size uint32
	lastReader   Reader
	useCount     uint8 // uses after the first
}

// Cache is safe for concurrent use. Lock order: writeMutex, mutex.
type Cache struct {
	config    Config
	slabSize  uint64
	openFiles openFiles

	writeMutex sync.Mutex // guards the queues and nextSlab; held across I/O
	probation  queue
	protected  queue
	nextSlab   uint32

	mutex      sync.Mutex
	locations  map[uint64]location // by hash prefix
	features   map[uint32]uint64   // to the hash prefix of the newest chunk with the feature
	size       uint64
	syncRanges map[uint32]*syncRange // by slab
}

// Open loads the index of the slabs in config.Directory.
func Open(config Config) (*Cache, error) {
	if config.Limit < MinLimit {
		return nil, fmt.Errorf("cache size %d is below the minimum of %d bytes", config.Limit, MinLimit)
	}
	cache := &Cache{
		config: config, slabSize: min(config.Limit/16, 64<<20),
		locations: map[uint64]location{}, features: map[uint32]uint64{}, syncRanges: map[uint32]*syncRange{},
	}
	cache.protected.parity, cache.openFiles.files = 1, map[uint32]*sharedFile{}
	if err := cache.loadSlabs(); err != nil {
		return nil, fmt.Errorf("load the chunk cache: %w", err)
	}
	return cache, nil
}

// Close closes the open files.
func (c *Cache) Close() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.probation.closeActive()
	c.protected.closeActive()
	c.openFiles.close()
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

// Get is GetRef that also returns the chunk's bytes, in buffer, or in one of package bufferpool if that is nil.
func (c *Cache) Get(prefix uint64, reader Reader, buffer *Buffer) (*api.ChunkRef, []byte) {
	if buffer == nil {
		record := bufferpool.Get(len(Buffer{}))
		defer bufferpool.Put(record)
		if ref, data := c.read(prefix, reader, record, true); ref != nil {
			return ref, bufferpool.Clone(data)
		}
		return nil, nil
	}
	return c.read(prefix, reader, buffer[:], true)
}

// ReadInto fills data, which has the length of ref, without a further copy. If it returns false, data is undefined,
// and Get may still find the chunk.
func (c *Cache) ReadInto(data []byte, ref *api.ChunkRef, reader Reader) bool {
	found, isPresent := c.locate(chunk.GetPrefix(ref.Hash), reader)
	headerSize := int(found.size) - len(data)
	if !isPresent || headerSize < fixedHeaderSize || headerSize > maxHeaderSize {
		return false
	}
	header := make([]byte, headerSize)
	stored, _, err := c.readRecord(found, header, false)
	return err == nil && bytes.Equal(stored.Hash, ref.Hash) &&
		c.readSlab(found.slab, data, int64(found.offset)+int64(headerSize)) == nil && isDataValid(header, stored, data)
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

// ListSlab returns the hash prefixes of the chunks in the oldest slab whose number is at least first, and the
// value of first that continues the list. That is 0 if there is no such slab.
func (c *Cache) ListSlab(first uint32) (prefixes []uint64, next uint32) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for _, candidate := range slices.Concat(c.probation.slabs, c.protected.slabs) {
		if candidate.id >= first && (next == 0 || candidate.id < next) {
			next = candidate.id + 1
		}
	}
	if next > 0 {
		for _, indexed := range c.readEntries(next - 1) {
			prefixes = append(prefixes, indexed.Prefix)
		}
	}
	return prefixes, next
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

// Shrink frees disk space, at the cost of any chunk but the pinned. It returns false if it cannot.
func (c *Cache) Shrink() bool {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.evictSlab(false)
}

// selectVictim passes over the slabs that pinned chunks nearly fill, because moving those frees little.
func (c *Cache) selectVictim(retention Retention) *queue {
	sources := []*queue{&c.protected, &c.probation}
	if size := c.GetSize(); c.probation.size > (size-min(size, retention.PinnedSize))/4 {
		slices.Reverse(sources)
	}
	for _, source := range sources {
		for range len(source.slabs) {
			if oldest := source.slabs[0]; retention.PinnedSize == 0 || c.measurePinned(oldest, retention) < oldest.size/8*7 {
				return source
			}
			c.protected.append(source.removeOldest())
		}
	}
	return nil
}

func (c *Cache) measurePinned(candidate slab, retention Retention) (size uint64) {
	for _, indexed := range c.readEntries(candidate.id) {
		if found, isPresent := c.locate(indexed.Prefix, NoReader); isPresent && found.slab == candidate.id && retention.IsPinned(indexed.Prefix) {
			size += uint64(indexed.Size) + entrySize
		}
	}
	return size
}

// evictSlab deletes one slab after moving its pinned chunks to the protected queue, and if keepsUsed is set
// also those in use and those used twice. It returns false if there is no such slab. It requires writeMutex.
func (c *Cache) evictSlab(keepsUsed bool) bool {
	retention := c.config.GetRetention()
	source := c.selectVictim(retention)
	if source == nil {
		return false
	}
	victim, buffer := source.removeOldest(), new(Buffer)
	var pinnedPrefixes []uint64
	for _, indexed := range c.readEntries(victim.id) {
		isPinned := retention.IsPinned(indexed.Prefix)
		if isPinned { // also if a later Put has stored another copy
			pinnedPrefixes = append(pinnedPrefixes, indexed.Prefix)
		}
		found, isPresent := c.locate(indexed.Prefix, NoReader)
		if !isPresent || found.slab != victim.id || found.offset != indexed.Offset {
			continue
		}
		if _, isInUse := retention.InUse[indexed.Prefix]; isPinned || keepsUsed && (isInUse || found.useCount > 0) {
			c.moveRecord(indexed, found, buffer)
		}
		if c.forget(indexed.Prefix, found) {
			c.forgetFeatures(indexed)
		}
	}
	if err := c.SyncChunks(pinnedPrefixes); err != nil {
		c.config.Logger.Warn("cannot fsync the pinned chunks of an evicted slab", "slab", victim.id, "error", err)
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
	c.extendSyncRangeLocked(slab, indexed.Offset+indexed.Size)
	c.addFeaturesLocked(indexed.Prefix, indexed.Sketch)
}

// AddFeatures makes FindSimilar return the hash prefix of a chunk that is about to be put.
func (c *Cache) AddFeatures(prefix uint64, sketch chunk.Sketch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addFeaturesLocked(prefix, sketch)
}

func (c *Cache) addFeaturesLocked(prefix uint64, sketch chunk.Sketch) {
	for _, feature := range sketch {
		if feature != 0 {
			c.features[feature] = prefix
		}
	}
	for feature := range c.features { // random replacement
		if len(c.features) <= maxFeatureCount {
			break
		}
		delete(c.features, feature)
	}
}
