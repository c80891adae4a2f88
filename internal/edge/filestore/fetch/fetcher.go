// Package fetch reads committed content from the cache, the hub or the partner, and fetches it ahead of its readers.
//
// Invariant: a chunk is downloaded once however many consumers need it, and no byte is returned without verification.
package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/task"
)

// Limits of the chunks in one call to the hub or the partner.
const (
	MaxBatchSize       = 1 << 20
	MaxBatchChunkCount = 256
)

const (
	nodeCacheCount     = 1024 // decoded index chunks: about 12 MB of memory for 5 GB of files
	overflowChunkCount = 256
	maxFetchAttempts   = 3
	deltaCostDivisor   = 8        // the expected ratio of a chunk to its delta
	maxIndexedSize     = 16 << 30 // StartIndex fetches about 16 MB at most
)

// Config holds the dependencies of a Fetcher.
type Config struct {
	Cache *cache.Cache
	Packs packstore.Client
	Peer  content.Peer // nil without a partner
	// EstimateCacheCapacity returns, without I/O, what the cache can hold now.
	EstimateCacheCapacity func() uint64
	EstimateLink          func() packstore.LinkEstimate
	Tasks                 *task.Group
	Logger                *slog.Logger
}

// Fetcher downloads chunks into the cache, each only once however many readers need it.
type Fetcher struct {
	config                 Config
	nodes                  *lru.Cache[chunk.Hash, *api.Content]
	writer                 *cacheWriter
	overflow               *lru.Cache[chunk.Hash, []byte] // chunks that a full or failing disk did not take
	readerCount            atomic.Uint32
	readBytes, missedBytes atomic.Uint64

	mutex     sync.Mutex
	downloads map[chunk.Hash]*download
}

// download is one chunk in flight. data and err are set before done is closed.
type download struct {
	ref   *api.ChunkRef
	batch *batch
	cost  int64 // see estimateCost
	done  chan struct{}
	data  []byte
	err   error
	// referenceCount counts the users of data: the batch, the cacheWriter and the readers that have retained it.
	referenceCount atomic.Int32
}

// release accepts nil.
func (d *download) release() {
	if d != nil && d.referenceCount.Add(-1) == 0 {
		bufferpool.Put(d.data)
	}
}

// New starts a task that writes to the cache.
func New(config Config) (*Fetcher, error) {
	nodes, nodesErr := lru.New[chunk.Hash, *api.Content](nodeCacheCount)
	overflow, overflowErr := lru.New[chunk.Hash, []byte](overflowChunkCount)
	if err := errors.Join(nodesErr, overflowErr); err != nil {
		return nil, err
	}
	f := &Fetcher{config: config, nodes: nodes, overflow: overflow, downloads: map[chunk.Hash]*download{}}
	f.writer = newCacheWriter(f)
	return f, nil
}

// NewReader returns the cache's name for one pass over a file.
func (f *Fetcher) NewReader() cache.Reader {
	return cache.FirstReader + cache.Reader(f.readerCount.Add(1))
}

// FlushCache returns when the chunks that have been transferred are in the cache, or the store closes.
func (f *Fetcher) FlushCache() { f.writer.flush() }

// IsLocal reports whether ref can be read without a download.
func (f *Fetcher) IsLocal(ref *api.ChunkRef) bool {
	return chunk.IsHole(ref) || f.isCached(chunk.GetPrefix(ref.Hash)) || f.overflow.Contains(chunk.Hash(ref.Hash))
}

func (f *Fetcher) isCached(prefix uint64) bool {
	return f.writer.contains(prefix, cache.NoReader) || f.config.Cache.Contains(prefix)
}

// GetCachedRef is cache.Cache.GetRef, including the chunks that wait for the disk.
func (f *Fetcher) GetCachedRef(prefix uint64, reader cache.Reader) *api.ChunkRef {
	if ref, _ := f.writer.read(prefix, reader, nil, false); ref != nil {
		return ref
	}
	return f.config.Cache.GetRef(prefix, reader)
}

// GetCached is cache.Cache.Get, including the chunks that wait for the disk.
func (f *Fetcher) GetCached(prefix uint64, reader cache.Reader, buffer *cache.Buffer) (*api.ChunkRef, []byte) {
	if ref, data := f.writer.read(prefix, reader, buffer, true); ref != nil {
		return ref, data
	}
	return f.config.Cache.Get(prefix, reader, buffer)
}

// GetLocal returns a copy of the bytes of ref, in buffer unless that is nil, or nil.
func (f *Fetcher) GetLocal(ref *api.ChunkRef, reader cache.Reader, buffer *cache.Buffer) []byte {
	if found, data := f.GetCached(chunk.GetPrefix(ref.Hash), reader, buffer); found != nil && bytes.Equal(found.Hash, ref.Hash) {
		return data
	}
	if data, isFound := f.overflow.Get(chunk.Hash(ref.Hash)); isFound {
		return copyChunk(data, buffer)
	}
	return nil
}

func (f *Fetcher) markUsed(ref *api.ChunkRef, reader cache.Reader) {
	if prefix := chunk.GetPrefix(ref.Hash); !f.writer.contains(prefix, reader) {
		f.config.Cache.MarkUsed(prefix, reader)
	}
}

// PutUploaded is PutLocal that waits for the disk only if transfers of the same priority outrun it.
func (f *Fetcher) PutUploaded(ref *api.ChunkRef, data []byte, sketch chunk.Sketch, getPriority packstore.PriorityFunc) {
	ref, data = proto.CloneOf(ref), bufferpool.Clone(data)
	uploaded := &unwrittenChunk{ref: ref, data: data, sketch: sketch, release: func() { bufferpool.Put(data) }, readers: []cache.Reader{cache.Uploader}}
	f.writer.put(uploaded, getPriority)
}

// PutLocal writes a copy of a verified chunk that is durable at ref.
func (f *Fetcher) PutLocal(ref *api.ChunkRef, data []byte, sketch chunk.Sketch) {
	if err := f.config.Cache.Put(ref, data, sketch, cache.NoReader); err != nil {
		f.config.Logger.Debug("cannot cache a chunk on disk", "error", err)
		f.overflow.Add(chunk.Hash(ref.Hash), bytes.Clone(data))
	}
}

// AddChunks implements content.ChunkReceiver.
func (f *Fetcher) AddChunks(root *api.Content, chunks []*api.EncodedChunk) {
	for _, ref := range root.GetChunks() {
		index := slices.IndexFunc(chunks, func(encoded *api.EncodedChunk) bool { return bytes.Equal(encoded.GetHash(), ref.GetHash()) })
		if index < 0 || f.IsLocal(ref) {
			continue
		}
		if data, err := chunk.Decode(chunks[index], nil); err == nil {
			f.writer.put(&unwrittenChunk{ref: ref, data: data, sketch: chunk.ComputeSketch(data), release: func() { bufferpool.Put(data) }},
				func() packstore.Priority { return packstore.Priority{Class: packstore.ClassAwaited} })
		}
	}
}

func (f *Fetcher) selectMissing(refs []*api.ChunkRef) []*api.ChunkRef {
	return slices.DeleteFunc(slices.Clone(refs), f.IsLocal)
}

// fetch downloads refs and passes their bytes to visit, in order. They are valid only during that call.
func (f *Fetcher) fetch(refs []*api.ChunkRef, consumer *Consumer, visit func(index int, data []byte) error) error {
	downloads, hasBegun := f.startRetained(refs, consumer.demand)
	consumer.hasDownloaded = consumer.hasDownloaded || hasBegun
	for index, next := range downloads {
		err := f.wait(refs[index], next, consumer, func(data []byte) error { return visit(index, data) })
		if next.release(); err != nil {
			return err
		}
	}
	return nil
}

// wait passes the result of started to visit. started is nil for a chunk that has just arrived in the cache.
func (f *Fetcher) wait(ref *api.ChunkRef, started *download, consumer *Consumer, visit func(data []byte) error) error {
	for missCount := 0; missCount <= maxFetchAttempts; {
		if consumer.demand.isEnded() {
			return ErrCanceled
		}
		if started == nil {
			if data := f.GetLocal(ref, consumer.reader, nil); data != nil {
				return visit(data)
			}
			missCount++
		} else {
			if err := f.waitForSignal(started.done, consumer.demand); err != nil {
				return err
			}
			// A joined download may have named another pack, which the hub has since collected.
			if !errors.Is(started.err, content.ErrCorrupt) || started.ref.PackId == ref.PackId {
				if f.markUsed(ref, consumer.reader); started.err != nil {
					return started.err
				}
				return visit(started.data)
			}
		}
		downloads, _ := f.startRetained([]*api.ChunkRef{ref}, consumer.demand)
		started = downloads[0]
	}
	return fmt.Errorf("%w: chunk %x is in the cache index but cannot be read", content.ErrCorrupt, ref.Hash)
}

// start joins or begins the downloads of refs for owner. If it begins any, it calls onDone, unless that is nil, when they have ended.
func (f *Fetcher) start(refs []*api.ChunkRef, owner *demand, isIndex bool, onDone func()) (hasBegun bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, hasBegun = f.startLocked(refs, owner, isIndex, onDone)
	return hasBegun
}

// startRetained is start for a reader. The data of each download stays valid until the reader releases it, if it ever does.
func (f *Fetcher) startRetained(refs []*api.ChunkRef, owner *demand) (downloads []*download, hasBegun bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	downloads, hasBegun = f.startLocked(refs, owner, false, nil)
	for _, next := range downloads {
		if next != nil {
			next.referenceCount.Add(1)
		}
	}
	return downloads, hasBegun
}

// startLocked returns the downloads of start, with nil for a local chunk, and for all if owner has ended.
func (f *Fetcher) startLocked(refs []*api.ChunkRef, owner *demand, isIndex bool, onDone func()) (downloads []*download, hasBegun bool) {
	downloads = make([]*download, len(refs))
	var batches [][]*download
	var batchSize uint64
	var current *batch
	if owner.isEnded() {
		return downloads, false
	}
	for index, ref := range refs {
		next := f.downloads[chunk.Hash(ref.Hash)]
		if next == nil && !f.IsLocal(ref) {
			if current == nil || batchSize >= MaxBatchSize || len(current.unfinished) == MaxBatchChunkCount {
				batches, batchSize, current = append(batches, nil), 0, f.newBatch(isIndex)
				current.joinLocked(owner)
			}
			next = &download{ref: ref, batch: current, cost: int64(f.estimateCost(ref)), done: make(chan struct{})}
			f.downloads[chunk.Hash(ref.Hash)], current.unfinished[next] = next, struct{}{}
			next.referenceCount.Store(1)
			current.addCostLocked(next.cost)
			batches[len(batches)-1] = append(batches[len(batches)-1], next)
			batchSize += EstimateSize(ref)
			owner.requestedBytes += EstimateSize(ref)
		}
		if downloads[index] = next; next != nil {
			next.batch.joinLocked(owner)
		}
	}
	if len(batches) > 0 {
		f.runBatches(batches, onDone)
	}
	return downloads, len(batches) > 0
}

// estimateCost returns the bytes that the download of ref is expected to put on the link.
func (f *Fetcher) estimateCost(ref *api.ChunkRef) uint64 {
	if slices.ContainsFunc(ref.Similar, f.isCached) {
		return EstimateSize(ref) / deltaCostDivisor
	}
	return EstimateSize(ref)
}

// EstimateSize allows for index chunks, whose references hold the length of the whole subtree.
func EstimateSize(ref *api.ChunkRef) uint64 {
	if ref.Length > chunk.MaxSize {
		return 4 << 10
	}
	return ref.Length
}

func (f *Fetcher) runBatches(batches [][]*download, onDone func()) {
	f.config.Tasks.Go(func() {
		var running sync.WaitGroup
		for _, downloads := range batches {
			started := downloads[0].batch
			running.Go(func() { f.finishBatch(started, f.reserveAndRunBatch(downloads)) })
		}
		if running.Wait(); onDone != nil {
			onDone()
		}
	})
}

// reserveAndRunBatch makes a batch that nobody awaits wait for memory before its request. If it waited during its delivery, its
// undelivered bytes would fill the link's window, and awaited downloads would get none of it.
func (f *Fetcher) reserveAndRunBatch(downloads []*download) error {
	if started := downloads[0].batch; started.getPriority().Class != packstore.ClassAwaited {
		var byteCount uint64
		for _, next := range downloads {
			byteCount += EstimateSize(next.ref)
		}
		started.reserved = f.writer.reserve(started.ctx, f.writer.batchMemory, byteCount, started.getPriority)
		defer started.reserved.close()
	}
	return f.runBatch(downloads)
}

// runBatch ends each of downloads, which belong to one batch. It retries damaged replies without deltas, and turns
// to the partner's cache for what the hub cannot serve.
func (f *Fetcher) runBatch(downloads []*download) (err error) {
	for attempt := 0; attempt < maxFetchAttempts && len(downloads) > 0; attempt++ {
		if downloads, err = f.readFromHub(downloads, attempt == 0); !errors.Is(err, chunk.ErrCorrupt) {
			break
		}
	}
	if errors.Is(err, packstore.ErrNotFound) && len(downloads) > 1 { // one lost chunk must not fail its neighbors
		var running sync.WaitGroup
		for _, next := range downloads {
			running.Go(func() { _ = f.runBatch([]*download{next}) })
		}
		running.Wait()
		return err
	}
	if len(downloads) == 0 {
		return nil
	}
	refs := make([]*api.ChunkRef, len(downloads))
	for index, next := range downloads {
		refs[index] = next.ref
	}
	kind := content.ErrUnavailable
	if errors.Is(err, packstore.ErrNotFound) || errors.Is(err, chunk.ErrCorrupt) {
		kind = content.ErrCorrupt
	}
	chunks := make([][]byte, len(refs))
	if downloads[0].batch.ctx.Err() == nil {
		chunks = f.ReadFromPartner(refs)
	}
	for index, data := range chunks {
		if data == nil {
			downloads[index].err = fmt.Errorf("%w: fetch chunk %x from pack %s: %w", kind, refs[index].Hash, refs[index].PackId, err)
		}
		f.finish(downloads[index], data)
	}
	return err
}

// readFromHub returns those of downloads that did not end, in the same array.
func (f *Fetcher) readFromHub(downloads []*download, acceptsDeltas bool) ([]*download, error) {
	requests := make([]*api.ChunkRequest, len(downloads))
	for index, next := range downloads {
		requests[index] = &api.ChunkRequest{Chunk: &api.ChunkRef{Hash: next.ref.Hash, Length: next.ref.Length, PackId: next.ref.PackId}}
		for _, prefix := range next.ref.Similar {
			if base := f.GetCachedRef(prefix, cache.NoReader); base != nil && acceptsDeltas {
				base.Similar = nil
				requests[index].Bases = append(requests[index].Bases, base)
			}
		}
	}
	remaining, running := downloads, downloads[0].batch
	var decodeErr error
	err := f.config.Packs.ReadChunks(running.ctx, requests, running.getPriority, func(index int, encoded *api.EncodedChunk) error {
		if index < 0 || index >= len(requests) || remaining[index] == nil {
			return fmt.Errorf("%w: unexpected reply %d to %d requests", chunk.ErrCorrupt, index, len(requests))
		}
		if data, err := f.decode(requests[index], encoded); err != nil {
			decodeErr = err
		} else {
			f.finish(remaining[index], data)
			remaining[index] = nil
		}
		return nil
	})
	remaining = slices.DeleteFunc(remaining, func(next *download) bool { return next == nil })
	if err == nil && len(remaining) > 0 {
		err = errors.Join(decodeErr, fmt.Errorf("%w: %d chunks did not arrive intact", chunk.ErrCorrupt, len(remaining)))
	}
	return remaining, err
}

func (f *Fetcher) decode(request *api.ChunkRequest, encoded *api.EncodedChunk) ([]byte, error) {
	if !bytes.Equal(encoded.GetHash(), request.Chunk.Hash) {
		return nil, fmt.Errorf("%w: received chunk %x in place of %x", chunk.ErrCorrupt, encoded.GetHash(), request.Chunk.Hash)
	}
	var baseData [][]byte
	if encoded.Encoding == api.ChunkEncoding_CHUNK_ENCODING_DELTA {
		for _, base := range request.Bases {
			baseData = append(baseData, f.GetLocal(base, cache.NoReader, nil))
			defer bufferpool.Put(baseData[len(baseData)-1])
		}
	}
	return chunk.Decode(encoded, baseData)
}

// finish makes data local before it removes the download, so that no reader finds the chunk in neither place.
func (f *Fetcher) finish(ended *download, data []byte) {
	if ended.data = data; data != nil {
		ended.referenceCount.Add(1)
		arrived := &unwrittenChunk{ref: ended.ref, data: data, sketch: chunk.ComputeSketch(data), release: ended.release}
		if ended.batch.reserved != nil {
			ended.batch.reserved.put(arrived)
		} else {
			f.writer.put(arrived, ended.batch.getPriority)
		}
	}
	f.mutex.Lock()
	f.removeLocked(ended)
	f.mutex.Unlock()
	close(ended.done)
	ended.release()
}

// removeLocked takes a download out of the table and its batch, unless a cancellation already has.
func (f *Fetcher) removeLocked(removed *download) {
	if hash := chunk.Hash(removed.ref.Hash); f.downloads[hash] == removed {
		delete(f.downloads, hash)
		delete(removed.batch.unfinished, removed)
		removed.batch.addCostLocked(-removed.cost)
	}
}
