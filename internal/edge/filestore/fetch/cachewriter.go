package fetch

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/limiter"
)

const (
	maxQueueLength          = 8192 // binds only small chunks
	maxUrgentRunLength      = 3    // with the random choice that follows, an eighth of the steps is left to the other queue
	maxUnwrittenReaderCount = 4    // the cache counts no more uses
)

// cacheWriter moves downloaded and uploaded chunks to the cache, and serves them until then, so that a transfer waits
// neither for a busy disk nor for an eviction. Its memory is divided by priority: a transfer that outruns the disk
// delays no smaller or more urgent one.
type cacheWriter struct {
	fetcher *Fetcher
	// batchMemory is reserved before a request, and follows the link's rate. chunkMemory is reserved by chunks that have been
	// transferred. Its size is fixed, because a smaller one would stop their deliveries until the excess is written.
	batchMemory, chunkMemory *limiter.Limiter
	// urgentQueue has the writes of awaited transfers, and queue has all others.
	urgentQueue, queue chan func()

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

// reservation is memory for some chunks, and the queue for their writes.
type reservation struct {
	writer  *cacheWriter
	queue   chan<- func()
	release func()
}

func newCacheWriter(f *Fetcher) *cacheWriter {
	// The reservations of downloads in flight must leave room for the chunks that wait for the disk.
	estimatePoolSize := func() uint64 {
		return f.config.EstimateLink().ComputeDownloadWindow(limiter.HubTime) + limiter.MinPoolSize
	}
	w := &cacheWriter{
		fetcher: f, unwritten: map[uint64]*unwrittenChunk{},
		batchMemory: limiter.New(f.config.Tasks, estimatePoolSize), chunkMemory: limiter.New(f.config.Tasks, func() uint64 { return limiter.MinPoolSize }),
		urgentQueue: make(chan func(), maxQueueLength), queue: make(chan func(), maxQueueLength),
	}
	f.config.Tasks.Go(w.drainQueues)
	return w
}

// drainQueues blocks until the store closes.
func (w *cacheWriter) drainQueues() {
	for {
		for range min(len(w.urgentQueue), maxUrgentRunLength) {
			(<-w.urgentQueue)()
		}
		select {
		case step := <-w.urgentQueue:
			step()
		case step := <-w.queue:
			step()
		case <-w.fetcher.config.Tasks.Context().Done():
			return
		}
	}
}

// reserve blocks while the memory for the result of getPriority is full, unless ctx ends. The caller closes the result.
func (w *cacheWriter) reserve(ctx context.Context, memory *limiter.Limiter, byteCount uint64, getPriority packstore.PriorityFunc) *reservation {
	granted, err := memory.AcquireContext(ctx, byteCount, getPriority)
	reserved := &reservation{writer: w, queue: w.queue, release: granted.Release}
	if err != nil {
		reserved.release = func() {}
	} else if getPriority().Class == packstore.ClassAwaited {
		reserved.queue = w.urgentQueue
	}
	return reserved
}

// put blocks like reserve, unless the store closes.
func (w *cacheWriter) put(added *unwrittenChunk, getPriority packstore.PriorityFunc) {
	reserved := w.reserve(w.fetcher.config.Tasks.Context(), w.chunkMemory, uint64(len(added.data)), getPriority)
	defer reserved.close()
	reserved.put(added)
}

func (r *reservation) put(added *unwrittenChunk) {
	w, prefix := r.writer, chunk.GetPrefix(added.ref.Hash)
	w.mutex.Lock()
	w.unwritten[prefix] = added
	w.mutex.Unlock()
	w.fetcher.config.Cache.AddFeatures(prefix, added.sketch)
	w.enqueue(r.queue, func() { w.writeChunk(prefix, added) })
}

// close frees the memory once the chunks are written.
func (r *reservation) close() { r.writer.enqueue(r.queue, r.release) }

func (w *cacheWriter) writeChunk(prefix uint64, queued *unwrittenChunk) {
	if w.isNewest(prefix, queued) {
		w.fetcher.PutLocal(queued.ref, queued.data, queued.sketch)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unwritten[prefix] == queued {
		delete(w.unwritten, prefix)
	}
	queued.release()
	for _, reader := range queued.readers {
		w.fetcher.config.Cache.MarkUsed(prefix, reader)
	}
}

// isNewest is false after a later put of the same chunk, whose reference an earlier one must not replace.
func (w *cacheWriter) isNewest(prefix uint64, queued *unwrittenChunk) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.unwritten[prefix] == queued
}

func (w *cacheWriter) enqueue(queue chan<- func(), step func()) {
	select {
	case queue <- step:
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
	for _, queue := range []chan func(){w.queue, w.urgentQueue} {
		done := make(chan struct{})
		w.enqueue(queue, func() { close(done) })
		_ = w.fetcher.config.Tasks.Wait(done)
	}
}
