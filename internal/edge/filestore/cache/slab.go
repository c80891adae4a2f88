package cache

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/chunk"
)

// A slab is two files, named by a rising number that is odd in the protected queue. Integers are little-endian.
//
//	NUMBER.slab1   records: CRC-32C of the rest of the header uint32, CRC-32C of the data uint32,
//	               reference length uint16, encoded api.ChunkRef, data
//	NUMBER.index1  one entry per record. It needs no checksum, because a wrong entry leads to no valid record.
const (
	slabSuffix  = ".slab1"
	indexSuffix = ".index1"

	maxSlabRecordCount = 64 << 10
	writebackSize      = 1 << 20
	fixedHeaderSize    = 10
	maxHeaderSize      = 256
	entrySize          = 16 + 4*chunk.FeatureCount

	// maxSaveCallGap covers the time between two calls of one save.
	maxSaveCallGap = 20 * time.Millisecond
	// A pause for saves is a multiple of the wait for the disk. That wait includes the writes of large saves, so it needs a limit.
	savePauseFactor = 3
	maxSavePause    = 100 * time.Millisecond
)

var (
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
	errInvalidRecord = errors.New("the record is truncated or fails its checksum")
)

type entry struct {
	Prefix       uint64
	Offset, Size uint32
	Sketch       chunk.Sketch
}

type slab struct {
	id   uint32
	size uint64 // of both files
}

// queue is a sequence of slabs, oldest first. The last is open for writing while dataFile is set.
type queue struct {
	parity              uint32
	slabs               []slab
	size                uint64
	dataFile, indexFile vfs.File
	dataSize            uint32
	recordCount         int
}

func (q *queue) closeActive() {
	for _, file := range []vfs.File{q.dataFile, q.indexFile} {
		if file != nil {
			file.Close()
		}
	}
	q.dataFile, q.indexFile, q.dataSize, q.recordCount = nil, nil, 0, 0
}

// startWriteback sends the ranges of writebackSize that the record at offset has completed to the disk, once the earlier ones
// have arrived there. The fsync of a save therefore waits behind one range at most, also if the disk is slower than the link.
// A standby also frees the pages that the disk already has, so that its next chunks reuse them.
func (c *Cache) startWriteback(q *queue, offset uint32) {
	start, end := offset-offset%writebackSize, q.dataSize-q.dataSize%writebackSize
	if start < end && q.dataFile.Fd() != vfs.InvalidFd {
		waitStartTime := time.Now()
		_ = unix.SyncFileRange(int(q.dataFile.Fd()), 0, int64(end), unix.SYNC_FILE_RANGE_WAIT_BEFORE) // affects only speed
		c.yieldToSaves(waitStartTime)
		_ = unix.SyncFileRange(int(q.dataFile.Fd()), 0, int64(end), unix.SYNC_FILE_RANGE_WRITE) // likewise
		if start > 0 && c.config.IsStandby != nil && c.config.IsStandby() {
			_ = unix.Fadvise(int(q.dataFile.Fd()), 0, int64(start), unix.FADV_DONTNEED) // likewise
		}
	}
}

// yieldToSaves follows a wait for the disk, and leaves the disk to the saves since waitStartTime until they end. Each of their
// further fsyncs would wait behind another range. The pause is proportional to the wait, so a disk that keeps up causes none.
func (c *Cache) yieldToSaves(waitStartTime time.Time) {
	deadline := time.Now().Add(min(savePauseFactor*time.Since(waitStartTime), maxSavePause))
	for checkTime := waitStartTime; c.config.GetLastSaveTime != nil && c.config.GetLastSaveTime().After(checkTime) && time.Now().Before(deadline); {
		checkTime = time.Now()
		time.Sleep(min(maxSaveCallGap, time.Until(deadline)))
	}
}

func (q *queue) removeOldest() slab {
	oldest := q.slabs[0]
	q.slabs, q.size = q.slabs[1:], q.size-oldest.size
	if len(q.slabs) == 0 {
		q.closeActive()
	}
	return oldest
}

// append adds a slab that is not open for writing.
func (q *queue) append(added slab) {
	q.closeActive()
	q.slabs, q.size = append(q.slabs, added), q.size+added.size
}

func (c *Cache) growLastSlab(target *queue, size uint64) {
	target.slabs[len(target.slabs)-1].size += size
	target.size += size
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size += size
}

func (c *Cache) getPath(id uint32, suffix string) string {
	return c.config.FS.PathJoin(c.config.Directory, fmt.Sprintf("%010d%s", id, suffix))
}

func (c *Cache) loadSlabs() error {
	names, err := c.config.FS.List(c.config.Directory)
	if err != nil {
		return err
	}
	sizes := map[uint32]uint64{}
	var ids []uint32
	for _, name := range names {
		var id uint32
		var suffix string
		if count, _ := fmt.Sscanf(name, "%10d%s", &id, &suffix); count != 2 || suffix != slabSuffix && suffix != indexSuffix {
			continue
		}
		info, err := c.config.FS.Stat(c.getPath(id, suffix))
		if err != nil {
			return err
		}
		ids = append(ids, id)
		sizes[id] += uint64(info.Size())
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		target := []*queue{&c.probation, &c.protected}[id%2]
		target.slabs = append(target.slabs, slab{id: id})
		c.growLastSlab(target, sizes[id])
		for _, indexed := range c.readEntries(id) {
			c.addToIndex(id, indexed, location{})
		}
		c.nextSlab = id - id%2 + 2
	}
	return nil
}

// readEntries returns the plausible entries of a slab's index. The records of lost entries are misses.
func (c *Cache) readEntries(id uint32) []entry {
	file, err := c.config.FS.Open(c.getPath(id, indexSuffix))
	var data []byte
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(file)
	}
	if err != nil {
		c.config.Logger.Warn("cannot read a cache index", "slab", id, "error", err)
	}
	entries := make([]entry, 0, len(data)/entrySize)
	for ; len(data) >= entrySize; data = data[entrySize:] {
		indexed := entry{
			Prefix: binary.LittleEndian.Uint64(data),
			Offset: binary.LittleEndian.Uint32(data[8:]), Size: binary.LittleEndian.Uint32(data[12:]),
		}
		for index := range indexed.Sketch {
			indexed.Sketch[index] = binary.LittleEndian.Uint32(data[16+4*index:])
		}
		if indexed.Size > fixedHeaderSize && int(indexed.Size) <= len(Buffer{}) {
			entries = append(entries, indexed)
		}
	}
	return entries
}

func (c *Cache) deleteSlab(victim slab) {
	for _, suffix := range []string{indexSuffix, slabSuffix} {
		if err := c.config.FS.Remove(c.getPath(victim.id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.config.Logger.Warn("cannot delete a cache slab before the next start", "slab", victim.id, "error", err)
		}
	}
	c.openFiles.remove(victim.id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size -= victim.size
	delete(c.syncRanges, victim.id)
}

func encodeHeader(ref *api.ChunkRef, data []byte) ([]byte, error) {
	header, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, fixedHeaderSize, maxHeaderSize),
		&api.ChunkRef{Hash: ref.Hash, Length: uint64(len(data)), PackId: ref.PackId, Similar: ref.Similar})
	if err != nil {
		return nil, fmt.Errorf("encode the reference of chunk %x: %w", ref.Hash, err)
	}
	if len(header) > maxHeaderSize {
		return nil, fmt.Errorf("the header of chunk %x has %d bytes, above the limit of %d", ref.Hash, len(header), maxHeaderSize)
	}
	binary.LittleEndian.PutUint32(header[4:], crc32.Checksum(data, castagnoli))
	binary.LittleEndian.PutUint16(header[8:], uint16(len(header)-fixedHeaderSize))
	binary.LittleEndian.PutUint32(header, crc32.Checksum(header[4:], castagnoli))
	return header, nil
}

// decodeRecord decodes a whole record, or without needsData a prefix that holds its header.
func decodeRecord(record []byte, needsData bool) (*api.ChunkRef, []byte, error) {
	if len(record) < fixedHeaderSize {
		return nil, nil, errInvalidRecord
	}
	ref, headerSize := &api.ChunkRef{}, fixedHeaderSize+int(binary.LittleEndian.Uint16(record[8:]))
	if headerSize > len(record) || crc32.Checksum(record[4:headerSize], castagnoli) != binary.LittleEndian.Uint32(record) ||
		proto.Unmarshal(record[fixedHeaderSize:headerSize], ref) != nil || len(ref.Hash) != sha256.Size {
		return nil, nil, errInvalidRecord
	}
	if !needsData {
		return ref, nil, nil
	}
	data := record[headerSize:]
	if !isDataValid(record, ref, data) {
		return nil, nil, errInvalidRecord
	}
	return ref, data, nil
}

func isDataValid(header []byte, ref *api.ChunkRef, data []byte) bool {
	return uint64(len(data)) == ref.Length && crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(header[4:])
}

func (c *Cache) readSlab(id uint32, buffer []byte, offset int64) error {
	file, err := c.openSlab(id)
	if err != nil {
		return err
	}
	defer file.release()
	if length, err := file.ReadAt(buffer, offset); length < len(buffer) {
		return errors.Join(errInvalidRecord, err)
	}
	return nil
}

func (c *Cache) readRecord(found location, buffer []byte, needsData bool) (*api.ChunkRef, []byte, error) {
	buffer = buffer[:min(len(buffer), int(found.size))]
	if err := c.readSlab(found.slab, buffer, int64(found.offset)); err != nil {
		return nil, nil, err
	}
	return decodeRecord(buffer, needsData)
}

func (c *Cache) startSlab(target *queue) (err error) {
	target.closeActive()
	id := c.nextSlab + target.parity
	if target.dataFile, err = c.config.FS.Create(c.getPath(id, slabSuffix), vfs.WriteCategoryUnspecified); err != nil {
		target.dataFile = nil
		return err
	}
	c.nextSlab += 2
	target.slabs = append(target.slabs, slab{id: id})
	if target.indexFile, err = c.config.FS.Create(c.getPath(id, indexSuffix), vfs.WriteCategoryUnspecified); err != nil {
		target.indexFile = nil
		target.closeActive()
	}
	return err
}

// appendRecord requires writeMutex.
func (c *Cache) appendRecord(target *queue, prefix uint64, header, data []byte, sketch chunk.Sketch, usage location) error {
	if target.dataFile == nil || uint64(target.dataSize) >= c.slabSize || target.recordCount == maxSlabRecordCount {
		if err := c.startSlab(target); err != nil {
			return fmt.Errorf("create a cache slab: %w", err)
		}
	}
	indexed := entry{Prefix: prefix, Offset: target.dataSize, Size: uint32(len(header) + len(data)), Sketch: sketch}
	_, headerErr := target.dataFile.WriteAt(header, int64(indexed.Offset))
	_, dataErr := target.dataFile.WriteAt(data, int64(indexed.Offset)+int64(len(header)))
	if err := errors.Join(headerErr, dataErr); err != nil {
		return fmt.Errorf("write a cache record: %w", err)
	}
	target.dataSize += indexed.Size
	c.startWriteback(target, indexed.Offset)
	target.recordCount++
	c.growLastSlab(target, uint64(indexed.Size)+entrySize)
	if err := binary.Write(target.indexFile, binary.LittleEndian, indexed); err != nil {
		target.closeActive() // a partial entry would misalign the later ones
		return fmt.Errorf("write a cache index entry: %w", err)
	}
	c.addToIndex(target.slabs[len(target.slabs)-1].id, indexed, usage)
	return nil
}
