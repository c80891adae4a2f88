// Package segment stores uncommitted file bytes in append-only files, or in the filer's log if they are few,
// and copies them to the partner.
//
// A segment is a sequence of blocks of BlockSize bytes: PayloadSize bytes of payload, then a little-endian
// CRC-32C of the format version, the segment ID, the block index and the payload. Offsets count payload.
//
// Invariants: a block never changes once it is complete, so two copies of a segment differ only in length,
// and no write touches a block of it that was fsynced. Only the process that created a segment appends to it.
// No block is returned or sent without verification.
package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/freelist"
)

// Sizes of the format.
const (
	BlockSize   = 4096
	PayloadSize = BlockSize - crc32.Size
	// MaxAppendSize is the size of the largest Append that uses a pooled buffer.
	MaxAppendSize = 1 << 20

	formatVersion          = "leasefs segment 1 "
	flushThreshold         = 64 << 10
	readBlockCount         = 64   // blocks per read of payload; they stay in the processor's cache
	batchBlockCount        = 512  // blocks per scan, and the limit of a call from the partner
	writebackBlockCount    = 2048 // the most unsynced blocks that start a background fsync
	minWritebackBlockCount = 128
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}
	buffers     = freelist.New[batchBuffer](4)
)

type (
	batchBuffer = [batchBlockCount * BlockSize]byte
	readBuffer  = [readBlockCount * BlockSize]byte
)

// Segment is a counted reference to one segment. It is safe for concurrent use.
// Lock order: pushMutex, syncMutex, writeMutex, Store.mutex, mutex.
type Segment struct {
	store *Store
	id    string
	seed  uint32

	// Guarded by Store.mutex.
	referenceCount int
	isHeld         bool // one of the references is the partner's

	pushMutex  sync.Mutex // serializes calls to the partner
	syncMutex  sync.Mutex // serializes fsyncs
	writeMutex sync.Mutex // serializes writes to the file and its deletion

	mutex sync.Mutex // never held across I/O
	state state
}

type blockRange struct{ first, end uint64 }

type state struct {
	isAppendable  bool
	pending       []byte // the blocks after writtenCount; the last may be incomplete
	writtenCount  uint64 // leading blocks known to be valid in the payload or the file
	loggedCount   uint64 // leading blocks in the payload; 0 until that of an earlier process is read
	hasPayload    bool
	hasFile       bool     // adoptSpare has run
	fileSeeds     []uint32 // see spare.seeds; nil if they are unknown
	fileEnd       uint64   // the end of the blocks that this process has written to the file
	isBuffered    bool     // counts against maxBufferedCount
	syncedCount   uint64
	earlyRanges   []blockRange  // written beyond a gap, because calls from the partner overtake each other
	pushedCount   uint64        // the partner's last reported block count; only a hint
	lentBlocks    []byte        // the start of pending, while it is being sent
	isLentDropped bool          // pending has another array by now
	sentCount     uint64        // the end of the blocks that are being sent from lentBlocks
	arrival       chan struct{} // if not nil, closed when blocks of the partner arrive
	queue         []queuedBlocks
	queuedBytes   int
	isScanned     bool // writtenCount covers all that an earlier process left
	isLinked      bool // the directory entry is durable
	needsRewrite  bool // an fsync failed, so the kernel may have marked unsynced pages clean
	wasPushed     bool
	isSyncing     bool // in the background
	isPushing     bool // in the background
	isDraining    bool // the queue is being written in the background
}

// CountBlocks returns the number of blocks that hold length bytes.
func CountBlocks(length uint64) uint64 { return (length + PayloadSize - 1) / PayloadSize }

// ID returns the segment's ID.
func (s *Segment) ID() string { return s.id }

// GetAppendOffset returns the offset of the next Append, and whether this process may append.
func (s *Segment) GetAppendOffset() (offset uint64, isAppendable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getEndLocked(), s.state.isAppendable
}

func (s *Segment) getEndLocked() uint64 {
	return (s.state.writtenCount+uint64(len(s.state.pending)/BlockSize))*PayloadSize + uint64(len(s.state.pending)%BlockSize)
}

// Append adds data in memory and returns its offset. It performs no I/O.
func (s *Segment) Append(data []byte) (offset uint64) {
	s.store.recordUse()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset = s.getEndLocked()
	if size := len(s.state.pending) + len(data); size > cap(s.state.pending) && len(data) >= flushThreshold && size <= len(batchBuffer{}) && !s.canLogLocked(size) {
		s.state.pending = append(buffers.Get()[:0], s.state.pending...)
	} else {
		s.state.pending = slices.Grow(s.state.pending, int(CountBlocks(uint64(len(s.state.pending)%BlockSize+len(data))))*BlockSize-len(s.state.pending)%BlockSize)
	}
	s.appendLocked(data)
	return offset
}

func (s *Segment) appendLocked(data []byte) {
	for len(data) > 0 {
		count := min(len(data), PayloadSize-len(s.state.pending)%BlockSize)
		s.state.pending, data = append(s.state.pending, data[:count]...), data[count:]
		if len(s.state.pending)%BlockSize == PayloadSize {
			index := s.state.writtenCount + uint64(len(s.state.pending)/BlockSize)
			s.state.pending = binary.LittleEndian.AppendUint32(s.state.pending, s.computeChecksum(index, s.state.pending[len(s.state.pending)-PayloadSize:]))
		}
	}
}

// Seal completes the block that holds the byte before end, and returns the reference to the blocks up to it.
// It performs no I/O.
func (s *Segment) Seal(end uint64) *api.SegmentRef {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if used := len(s.state.pending) % BlockSize; used > 0 && end > s.getEndLocked()-uint64(used) {
		s.appendLocked(make([]byte, PayloadSize-used))
	}
	return &api.SegmentRef{Id: s.id, BlockCount: CountBlocks(end)}
}

func (s *Segment) computeChecksum(index uint64, payload []byte) uint32 {
	return crc32.Update(s.seed^uint32(index), castagnoli, payload)
}

// countValidBlocks returns the number of leading blocks that pass verification.
func (s *Segment) countValidBlocks(first uint64, blocks []byte) (count uint64) {
	for ; len(blocks) >= BlockSize; blocks = blocks[BlockSize:] {
		if s.computeChecksum(first+count, blocks[:PayloadSize]) != binary.LittleEndian.Uint32(blocks[PayloadSize:]) {
			break
		}
		count++
	}
	return count
}

func (s *Segment) getState() state {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *Segment) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

// FlushIfLarge writes the complete blocks once they are worth a system call. After a failure they stay
// readable in memory.
func (s *Segment) FlushIfLarge() error {
	if len(s.getState().pending) < flushThreshold || s.keepInMemory() {
		return nil
	}
	s.startPendingPush()
	if err := s.flush(); err != nil {
		return err
	}
	s.startWriteback()
	s.startStreaming()
	return nil
}

func (s *Segment) flush() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.writeQueued(); err != nil {
		return err
	}
	current := s.getState()
	blocks := current.pending[:len(current.pending)/BlockSize*BlockSize]
	if len(blocks) == 0 {
		return nil
	}
	if err := s.writeBlocks(current.writtenCount, blocks); err != nil {
		return err
	}
	s.updateState(func() { s.dropPendingLocked(len(blocks)) })
	return nil
}

// dropPendingLocked counts the first byteCount pending bytes as written.
func (s *Segment) dropPendingLocked(byteCount int) {
	previous := s.state.pending
	s.state.pending = bytes.Clone(previous[byteCount:])
	s.state.writtenCount += uint64(byteCount / BlockSize)
	s.releaseBufferLocked()
	if lent := s.state.lentBlocks; len(lent) > 0 && &lent[0] == &previous[0] {
		s.state.isLentDropped = true
	} else {
		recycleBuffer(previous)
	}
}

// recycleBuffer ignores blocks unless they start one of buffers.
func recycleBuffer(blocks []byte) {
	if cap(blocks) == len(batchBuffer{}) {
		buffers.Put((*batchBuffer)(blocks[:cap(blocks)]))
	}
}

// writeBlocks requires writeMutex.
func (s *Segment) writeBlocks(first uint64, blocks []byte) error {
	s.adoptSpare(first + uint64(len(blocks)/BlockSize))
	return s.modifyFile(func(file vfs.File) error {
		_, err := file.WriteAt(blocks, int64(first*BlockSize))
		return err
	})
}

func (s *Segment) modifyFile(modify func(vfs.File) error) error {
	file, err := s.store.config.FS.OpenReadWrite(s.store.getPath(s.id), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(modify(file), file.Close())
	}
	return wrapDiskError("write segment "+s.id, err)
}

func (s *Segment) readFile(first uint64, blocks []byte) (length int, err error) {
	file, err := s.store.config.FS.Open(s.store.getPath(s.id))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(blocks, int64(first*BlockSize))
}

// readBlocks fills blocks, at most one batch, and repairs the file from the partner where necessary.
func (s *Segment) readBlocks(first uint64, blocks []byte) error {
	if len(blocks) == 0 {
		return nil
	}
	validCount, err := s.readLocalBlocks(first, blocks)
	if blocks = blocks[validCount*BlockSize:]; len(blocks) == 0 {
		return nil
	}
	if repairErr := s.repairBlocks(first+validCount, blocks); repairErr != nil {
		return fmt.Errorf("%w: block %d of segment %s: %w", content.ErrCorrupt, first+validCount, s.id, errors.Join(err, repairErr))
	}
	return nil
}

// Read fills data with the verified bytes at offset.
func (s *Segment) Read(data []byte, offset uint64) error {
	s.mutex.Lock()
	if start, end := s.state.writtenCount*PayloadSize, offset+uint64(len(data)); s.state.isAppendable && end > start && end <= s.getEndLocked() {
		split := max(start, offset)
		copyPayload(data[split-offset:], s.state.pending, split-start)
		data = data[:split-offset]
	}
	s.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	for len(data) > 0 {
		first, skip := offset/PayloadSize, offset%PayloadSize
		length := min(uint64(len(data)), readBlockCount*PayloadSize-skip)
		blocks := buffer[:CountBlocks(skip+length)*BlockSize]
		if err := s.readBlocks(first, blocks); err != nil {
			return err
		}
		copyPayload(data[:length], blocks, skip)
		data, offset = data[length:], offset+length
	}
	return nil
}

func copyPayload(destination, blocks []byte, offset uint64) {
	for len(destination) > 0 {
		block := blocks[offset/PayloadSize*BlockSize:]
		count := copy(destination, block[offset%PayloadSize:min(len(block), PayloadSize)])
		destination, offset = destination[count:], offset+uint64(count)
	}
}
