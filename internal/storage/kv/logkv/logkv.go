// Package logkv is a filer's write-ahead log. One append and one fdatasync, to a zero-filled or recycled
// file, make a batch of records durable together with the bytes of small saves.
//
// Records then go to the underlying store, which is fsynced only when a log file is full or is recycled. The values of
// kv.PayloadPrefix keys stay in the log, and the underlying store has their locations.
//
// Invariants: the underlying store gets a batch only when the log has fsynced it, and stores the log's position
// with it. No append touches a page that was fsynced. A failed write or fsync ends the process.
package logkv

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/internal/storage/kv"
)

var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Config holds the dependencies of a Store.
type Config struct {
	FS        vfs.FS
	Directory string   // created if absent; its parent exists
	Base      kv.Store // has no other writer
	FileBytes uint64   // the size at which a log file is full; 0 selects 8 MiB
	// Fail ends the process after a storage failure. It does not return.
	Fail   func(error)
	Logger *slog.Logger
}

// Store implements kv.Store, except that Apply waits for the disk. Package bufferedkv gathers its batches.
type Store struct {
	config     Config
	directory  vfs.File
	cleanDue   chan struct{}
	cleaner    sync.WaitGroup
	hasRotated atomic.Bool // since the cleaner last fsynced the underlying store

	// writeMutex serializes appends, and guards the fields up to mutex.
	writeMutex sync.Mutex
	next       position
	isClosed   bool

	// mutex guards the rest. A reader of a payload holds it, so that its file is not recycled meanwhile.
	mutex      sync.RWMutex
	payloads   map[string]location
	liveBytes  map[uint64]uint64 // of payloads, by file number; has a key for each file in use
	spares     []uint64          // numbers of the files to use next, ascending
	active     vfs.File
	spareMutex sync.Mutex // serializes the numbering of files; precedes mutex
	lastNumber uint64
}

func (s *Store) check(operation string, err error) {
	if err != nil {
		s.config.Fail(fmt.Errorf("%s in the log %s: %w", operation, s.config.Directory, err))
	}
}

// Close releases the files. The underlying store stays open.
func (s *Store) Close() {
	s.writeMutex.Lock()
	s.isClosed = true
	close(s.cleanDue)
	s.writeMutex.Unlock()
	s.cleaner.Wait()
	s.check("close a file", s.active.Close())
	s.check("close the directory", s.directory.Close())
}

// Get implements kv.Reader. A payload is not verified, and one that cannot be read is absent.
func (s *Store) Get(key string) ([]byte, bool) {
	if !strings.HasPrefix(key, kv.PayloadPrefix) {
		return s.config.Base.Get(key)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stored, isFound := s.payloads[key]
	if !isFound {
		return nil, false
	}
	value := make([]byte, stored.Length)
	if err := s.readFile(stored.FileNumber, value, stored.Offset); err != nil {
		s.config.Logger.Error("cannot read a payload from the log", "key", key, "error", err)
		return nil, false
	}
	return value, true
}

func (s *Store) readFile(number uint64, data []byte, offset uint64) error {
	file, err := s.config.FS.Open(s.formatPath(number))
	if err != nil {
		return err
	}
	defer file.Close()
	if length, err := file.ReadAt(data, int64(offset)); length < len(data) {
		return err
	}
	return nil
}

// Scan implements kv.Reader.
func (s *Store) Scan(start, end string, visit func(key string, value []byte) bool) {
	s.config.Base.Scan(start, end, visit)
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot { return s.config.Base.NewSnapshot() }

// Sync implements kv.Store. Apply has left nothing to do.
func (*Store) Sync() {}

// Apply blocks until batch is durable, and makes it visible.
func (s *Store) Apply(batch []kv.Write) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.appendLocked(batch)
}

func (s *Store) appendLocked(batch []kv.Write) {
	if len(batch) == 0 {
		return
	}
	if s.next.Offset >= s.config.FileBytes {
		s.rotateLocked()
	}
	buffer := entryBuffers.Get().(*[]byte)
	defer entryBuffers.Put(buffer)
	entry := appendEntry((*buffer)[:0], s.next, batch)
	*buffer = entry
	_, err := s.active.WriteAt(entry, int64(s.next.Offset))
	s.check("write", err)
	s.check("fsync", s.active.SyncData())
	writes := s.applyToBaseLocked(batch, uint64(len(entry)))
	// Until the next entry overwrites it, an empty one shows that damage to this one is no torn write.
	_, err = s.active.WriteAt(appendEntry(entry[:0], s.next, nil), int64(s.next.Offset))
	s.check("write", err)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, write := range writes {
		if strings.HasPrefix(write.Key, kv.PayloadPrefix) {
			s.indexPayloadLocked(write)
		}
	}
}

// applyToBaseLocked applies the batch of the entry at s.next, with locations in place of payloads, and returns it.
func (s *Store) applyToBaseLocked(batch []kv.Write, entryBytes uint64) []kv.Write {
	writes, offset := make([]kv.Write, 0, len(batch)+1), s.next.Offset+headerBytes
	for _, write := range batch {
		offset += computeEncodedSize(write)
		if length := uint64(len(write.Value)); isPayload(write) {
			write.Value = appendFixed(nil, location{s.next.FileNumber, offset - length, length})
		}
		writes = append(writes, write)
	}
	s.next.Offset += entryBytes
	s.next.Sequence++
	s.config.Base.Apply(append(writes, kv.Write{Key: positionKey, Value: appendFixed(nil, s.next)}))
	return writes
}

// indexPayloadLocked requires both mutexes. write has a location as its value.
func (s *Store) indexPayloadLocked(write kv.Write) {
	if replaced, isFound := s.payloads[write.Key]; isFound {
		delete(s.payloads, write.Key)
		if s.liveBytes[replaced.FileNumber] -= replaced.Length; s.liveBytes[replaced.FileNumber] == 0 && replaced.FileNumber != s.next.FileNumber {
			s.wakeCleanerLocked()
		}
	}
	if added, isValid := decodeFixed[location](write.Value); isValid && !write.Delete {
		s.payloads[write.Key] = added
		s.liveBytes[added.FileNumber] += added.Length
	}
}
