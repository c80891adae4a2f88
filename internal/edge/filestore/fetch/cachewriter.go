package fetch

import (
	"bytes"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/limiter"
	"leasefs/internal/edge/filestore/task"
)

const (
	minUnwrittenChunkCost   = 64 << 10 // limits the count of small chunks
	maxUnwrittenChunkCount  = limiter.PoolCount * limiter.MinPoolSize / minUnwrittenChunkCost
	maxUnwrittenReaderCount = 4 // the cache counts no more uses
)

// cacheWriter moves downloaded and uploaded chunks to the cache, and serves them until then, so that a transfer waits
// neither for a busy disk nor for an eviction. Its memory is divided by priority: a transfer that outruns the disk
// delays no smaller or more urgent one.
type cacheWriter struct {
	fetcher *Fetcher
	limiter *limiter.Limiter
	queue   chan func()

	mutex     sync.Mutex
	unwritten map[uint64]*unwrittenChunk // by hash prefix
}

type unwrittenChunk struct {
	ref     *api.ChunkRef
	data    []byte // verified
	sketch  chunk.Sketch
	release func() // follows the last use of data
	readers []cache.Reader
}

func newCacheWriter(f *Fetcher) *cacheWriter {
	w := &cacheWriter{
		fetcher: f, limiter: limiter.New(f.config.Tasks, func() uint64 { return limiter.MinPoolSize }),
		queue: make(chan func(), maxUnwrittenChunkCount), unwritten: map[uint64]*unwrittenChunk{},
	}
	f.config.Tasks.Go(func() { task.DrainQueue(f.config.Tasks, w.queue, func(step func()) { step() }) })
	return w
}

// put blocks only while the memory for the result of getPriority is full.
func (w *cacheWriter) put(added *unwrittenChunk, getPriority packstore.PriorityFunc) {
	prefix, chunkCache := chunk.GetPrefix(added.ref.Hash), w.fetcher.config.Cache
	w.mutex.Lock()
	w.unwritten[prefix] = added
	w.mutex.Unlock()
	chunkCache.AddFeatures(prefix, added.sketch)
	granted, err := w.limiter.Acquire(max(uint64(len(added.data)), minUnwrittenChunkCost), getPriority)
	if err != nil {
		return // the store has closed
	}
	w.enqueue(func() {
		defer granted.Release()
		w.fetcher.PutLocal(added.ref, added.data, added.sketch)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.unwritten[prefix] == added {
			delete(w.unwritten, prefix)
		}
		added.release()
		for _, reader := range added.readers {
			chunkCache.MarkUsed(prefix, reader)
		}
	})
}

func (w *cacheWriter) enqueue(step func()) {
	select {
	case w.queue <- step:
	case <-w.fetcher.config.Tasks.Context().Done():
	}
}

// contains reports whether the chunk with a hash prefix is not yet cached, and counts a use by reader. A chunk leaves
// the writer after it has entered the cache, so callers ask the cache second.
func (w *cacheWriter) contains(prefix uint64, reader cache.Reader) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.findLocked(prefix, reader) != nil
}

// read is contains that returns a copy of the chunk's reference, as the cache would store it, or nil. With needsData it
// also returns a copy of the bytes. See copyChunk for buffer.
func (w *cacheWriter) read(prefix uint64, reader cache.Reader, buffer *cache.Buffer, needsData bool) (ref *api.ChunkRef, data []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	found := w.findLocked(prefix, reader)
	if found == nil {
		return nil, nil
	}
	if needsData {
		data = copyChunk(found.data, buffer)
	}
	return &api.ChunkRef{
		Hash: bytes.Clone(found.ref.Hash), Length: uint64(len(found.data)), PackId: found.ref.PackId, Similar: slices.Clone(found.ref.Similar),
	}, data
}

func (w *cacheWriter) findLocked(prefix uint64, reader cache.Reader) *unwrittenChunk {
	found := w.unwritten[prefix]
	if found != nil && reader != cache.NoReader && len(found.readers) < maxUnwrittenReaderCount && !slices.Contains(found.readers, reader) {
		found.readers = append(found.readers, reader)
	}
	return found
}

// copyChunk copies data to buffer, or to one of package bufferpool if that is nil.
func copyChunk(data []byte, buffer *cache.Buffer) []byte {
	if buffer == nil {
		return bufferpool.Clone(data)
	}
	return append(buffer[:0], data...)
}

// flush returns when the chunks that were put before are in the cache, or the store closes.
func (w *cacheWriter) flush() {
	done := make(chan struct{})
	w.enqueue(func() { close(done) })
	_ = w.fetcher.config.Tasks.Wait(done)
}
