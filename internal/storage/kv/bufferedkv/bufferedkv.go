// Package bufferedkv keeps a kv.Store's disk out of its callers' critical sections.
//
// Apply only changes memory. Sync passes everything applied since the previous Sync to the underlying store as one
// batch, in which each key occurs once. Recently read keys stay in memory, absent ones too, so a caller can load a key
// before it takes its own lock. A write updates such a key. Most other keys are never read, so their writes are not cached.
//
// Invariants: the Store's mutex is never held during disk I/O, and its memory is bounded.
package bufferedkv

import (
	"bytes"
	"strings"
	"sync"

	"leasefs/internal/storage/kv"
)

const (
	// maxBufferedBytes makes Apply wait for a disk that has fallen this far behind.
	maxBufferedBytes = 128 << 20
	// generationBytes bounds each of the cache's two generations.
	generationBytes = 16 << 20
)

// Store implements kv.Store.
type Store struct {
	base       kv.Store
	isUncached bool
	// flushMutex orders the batches of base.
	flushMutex sync.Mutex
	readers    sync.WaitGroup // of base

	mutex    sync.Mutex
	isClosed bool
	// pending overrides flushing, which overrides base. flushing is immutable, and base may or may not have it.
	pending, flushing *layer
	// The cache has current values. A key that is not used for a generation is dropped.
	recent, older *generation
	// loads has the reads of base in progress. A write to a key removes it, so that an outdated value is not cached.
	loads map[string]*int
}

// New returns a Store that is the only writer of base.
func New(base kv.Store) *Store {
	return &Store{base: base, pending: newLayer(), flushing: newLayer(), recent: newGeneration(), older: newGeneration(), loads: map[string]*int{}}
}

// NewUncached is New for a Store that keeps only the writes since the last Sync in memory.
func NewUncached(base kv.Store) *Store {
	store := New(base)
	store.isUncached = true
	return store
}

// Close passes the buffered writes to the underlying store and waits for its readers. Later reads find nothing.
func (s *Store) Close() {
	s.flush()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.readers.Wait()
}

// EvictCache frees the cached keys.
func (s *Store) EvictCache() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent, s.older = newGeneration(), newGeneration()
}

// Get implements kv.Reader.
func (s *Store) Get(key string) ([]byte, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, false
	}
	found, isKnown := s.recent.rows[key]
	if isKnown {
		return found.value, found.exists
	}
	found, isKnown = s.older.rows[key]
	for _, source := range [...]*layer{s.pending, s.flushing} {
		if !isKnown {
			found, isKnown = source.get(key)
		}
	}
	if isKnown {
		s.cacheLocked(found)
		return found.value, found.exists
	}
	token, loaded := new(int), row{key: key}
	s.loads[key] = token
	s.readers.Add(1)
	s.mutex.Unlock()
	loaded.value, loaded.exists = s.base.Get(key)
	s.readers.Done()
	s.mutex.Lock()
	if s.loads[key] == token {
		delete(s.loads, key)
		s.cacheLocked(loaded)
	}
	return loaded.value, loaded.exists
}

func (s *Store) cacheLocked(cached row) {
	if s.isUncached || strings.HasPrefix(cached.key, kv.PayloadPrefix) {
		return
	}
	if s.recent.put(cached); s.recent.byteCount > generationBytes {
		s.recent, s.older = newGeneration(), s.recent
	}
}

// Scan implements kv.Reader. It reads the state at its start, so visit may use the Store.
func (s *Store) Scan(start, end string, visit func(key string, value []byte) bool) {
	state := s.NewSnapshot()
	defer state.Close()
	state.Scan(start, end, visit)
}

// Apply implements kv.Store.
func (s *Store) Apply(batch []kv.Write) {
	s.mutex.Lock()
	for _, write := range batch {
		if write.Delete && write.End != "" {
			deleted := keyRange{write.Key, write.End}
			s.pending.deleteRange(deleted)
			s.recent.removeRows(deleted)
			s.older.removeRows(deleted)
			clear(s.loads)
			continue
		}
		written := row{key: write.Key}
		if !write.Delete {
			written.value, written.exists = bytes.Clone(write.Value), true
		}
		s.pending.put(written)
		if s.recent.hasKey(write.Key) || s.older.hasKey(write.Key) || s.loads[write.Key] != nil {
			s.cacheLocked(written)
		}
		delete(s.loads, write.Key)
	}
	isFull := s.pending.byteCount > maxBufferedBytes
	s.mutex.Unlock()
	if isFull {
		s.flush()
	}
}

// Sync implements kv.Store.
func (s *Store) Sync() {
	s.flush()
	s.base.Sync()
}

func (s *Store) flush() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	flushed, empty := s.pending, s.flushing
	s.pending, s.flushing = newLayer(), flushed
	s.mutex.Unlock()
	if batch := flushed.listWrites(); len(batch) > 0 {
		s.base.Apply(batch)
	}
	s.mutex.Lock()
	s.flushing = empty
	s.mutex.Unlock()
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return snapshot{emptyReader{}, func() {}}
	}
	s.readers.Add(1)
	base := s.base.NewSnapshot()
	return snapshot{overlay{s.pending.clone(), overlay{s.flushing, base}}, func() {
		base.Close()
		s.readers.Done()
	}}
}

type snapshot struct {
	kv.Reader
	release func()
}

func (s snapshot) Close() { s.release() }

type emptyReader struct{}

func (emptyReader) Get(string) ([]byte, bool)                      { return nil, false }
func (emptyReader) Scan(string, string, func(string, []byte) bool) {}
