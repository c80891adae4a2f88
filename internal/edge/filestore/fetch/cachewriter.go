package fetch

import (
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/task"
)

const (
	maxUnwrittenChunkCount  = 256 // about 20 MB, and at most 64 MiB
	maxUnwrittenReaderCount = 4   // the cache counts no more uses
)

// cacheWriter moves downloaded chunks to the cache, and serves them until then, so that a reader waits
// neither for a busy disk nor for an eviction.
type cacheWriter struct {
	fetcher *Fetcher
	queue   chan func()

	mutex     sync.Mutex
	unwritten map[chunk.Hash]*unwrittenChunk
}

type unwrittenChunk struct {
	data    []byte
	readers []cache.Reader
}

func newCacheWriter(f *Fetcher) *cacheWriter {
	w := &cacheWriter{fetcher: f, queue: make(chan func(), maxUnwrittenChunkCount), unwritten: map[chunk.Hash]*unwrittenChunk{}}
	f.config.Tasks.Go(func() { task.DrainQueue(f.config.Tasks, w.queue, func(step func()) { step() }) })
	return w
}

// put blocks only while the queue is full. arrived has verified data.
func (w *cacheWriter) put(arrived *download) {
	ref, data := arrived.ref, arrived.data
	arrived.referenceCount.Add(1)
	hash, added := chunk.Hash(ref.Hash), &unwrittenChunk{data: data}
	w.mutex.Lock()
	w.unwritten[hash] = added
	w.mutex.Unlock()
	w.enqueue(func() {
		w.fetcher.PutLocal(ref, data, chunk.ComputeSketch(data), cache.NoReader)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.unwritten, hash)
		arrived.release()
		for _, reader := range added.readers {
			w.fetcher.config.Cache.MarkUsed(chunk.GetPrefix(ref.Hash), reader)
		}
	})
}

func (w *cacheWriter) enqueue(step func()) {
	select {
	case w.queue <- step:
	case <-w.fetcher.config.Tasks.Context().Done():
	}
}

// contains reports whether a chunk is not yet cached, and counts a use by reader. A chunk leaves
// the writer after it has entered the cache, so callers ask the cache second.
func (w *cacheWriter) contains(ref *api.ChunkRef, reader cache.Reader) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.findLocked(ref, reader) != nil
}

// read is contains that returns a copy of the chunk's bytes, or nil. See copyChunk for buffer.
func (w *cacheWriter) read(ref *api.ChunkRef, reader cache.Reader, buffer *cache.Buffer) []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if found := w.findLocked(ref, reader); found != nil {
		return copyChunk(found.data, buffer)
	}
	return nil
}

func (w *cacheWriter) findLocked(ref *api.ChunkRef, reader cache.Reader) *unwrittenChunk {
	found := w.unwritten[chunk.Hash(ref.Hash)]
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
