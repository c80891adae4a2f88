package fetch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/cache"
)

const (
	// SequentialDistance allows for the kernel, which issues the requests of one pass slightly out of order.
	SequentialDistance = 2 << 20
	// Samba and the kernel reorder up to maxReorderCount reads, within maxReorderDistance.
	maxReorderCount    = 16
	maxReorderDistance = 16 << 20
	maxPassCount       = 8 // for each file, which all of its handles share
	// A pass looks for missing chunks up to lookAheadFactor times its window ahead.
	lookAheadFactor = 32
	// ReaderIdleTime is the pause of a reader after which its read-ahead gets only idle link time.
	ReaderIdleTime = 250 * time.Millisecond
	// MaxFirstReadDelay is the wait after which the first read of a pass, which may be its only one, overtakes shorter files.
	// If every read did, the long files that wait at a busy link would together take all of it.
	MaxFirstReadDelay = 2 * time.Second
	// MaxPreviewSize is the largest first read that overtakes. A larger one is taken as the start of the whole file.
	MaxPreviewSize = 512 << 10
)

// readPass is one sequential pass over a file's base. ReadAhead.mutex guards what is not atomic.
type readPass struct {
	position    uint64
	readBytes   uint64
	streamStart uint64

	stream          atomic.Pointer[Stream] // nil while the pass may be a single random read
	activeReadCount atomic.Int32
	lastReadTime    atomic.Pointer[time.Time]
}

func (p *readPass) getClass() packstore.Class {
	if p.activeReadCount.Load() > 0 || time.Since(*p.lastReadTime.Load()) < ReaderIdleTime {
		return packstore.ClassAwaited
	}
	return packstore.ClassPrefetch
}

func (p *readPass) stopStream() {
	if stopped := p.stream.Swap(nil); stopped != nil {
		stopped.Stop()
	}
}

// Read is a read of a file in progress.
type Read struct {
	consumer  *Consumer
	pass      *readPass // nil if it needs nothing of the base
	stream    *Stream   // of pass when the read began, or nil
	isCovered bool      // stream was then done with the read's range
	isFirst   bool      // of pass
	startTime time.Time
	size      uint64
}

// Consumer returns the Consumer to read with.
func (r *Read) Consumer() *Consumer { return r.consumer }

// getPriority ranks a sequential read by what is missing of the rest of its file, and a random one by its size.
// A read that overtook its predecessors counts as random only until one of them arrives.
func (r *Read) getPriority() packstore.Priority {
	priority := packstore.Priority{Class: packstore.ClassAwaited, RemainingBytes: r.size}
	if r.pass == nil {
		return priority
	}
	if ahead := r.pass.stream.Load(); ahead != nil {
		if priority.RemainingBytes = ahead.estimateRemainingBytes(); r.isFirst && r.size <= MaxPreviewSize && time.Since(r.startTime) >= MaxFirstReadDelay {
			priority.RemainingBytes = min(priority.RemainingBytes, r.size)
		}
	}
	return priority
}

// ReadAhead detects the sequential readers of one file, and fetches ahead of them. It is safe for concurrent use.
type ReadAhead struct {
	fetcher *Fetcher
	reader  cache.Reader

	mutex  sync.Mutex
	passes []*readPass // least recently used first
}

// NewReadAhead returns a ReadAhead that the caller ends with Stop.
func (f *Fetcher) NewReadAhead() *ReadAhead { return &ReadAhead{fetcher: f, reader: f.NewReader()} }

// BeginRead precedes a read of [start, end). base is nil if the read needs nothing of it. It does not block, and the caller calls EndRead.
func (a *ReadAhead) BeginRead(base *api.Content, start, end uint64) *Read {
	read := &Read{size: end - start}
	if read.consumer = NewConsumer(a.reader, read.getPriority); base != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.advancePassLocked(read, base, start, end)
	}
	return read
}

// findPassLocked returns the pass that a read of [start, end) continues, or a new one, as the last of a.passes.
func (a *ReadAhead) findPassLocked(start, end uint64) *readPass {
	found, index, minGap := &readPass{}, -1, uint64(maxReorderDistance)
	for candidateIndex, candidate := range a.passes {
		distance := max(maxReorderCount*(end-start), chunk.MaxSize)
		if candidate.stream.Load() != nil {
			distance = max(distance, a.fetcher.computeWindowSize(candidate.readBytes))
		}
		if gap := max(start, candidate.position) - min(start, candidate.position); gap <= min(distance, minGap) {
			found, index, minGap = candidate, candidateIndex, gap
		}
	}
	if index < 0 && len(a.passes) == maxPassCount { // a random read is dropped before a sequential reader
		index = max(0, slices.IndexFunc(a.passes, func(old *readPass) bool { return old.stream.Load() == nil || old.getClass() != packstore.ClassAwaited }))
		a.passes[index].stopStream()
	}
	if index >= 0 {
		a.passes = slices.Delete(a.passes, index, index+1)
	}
	a.passes = append(a.passes, found)
	return found
}

// advancePassLocked keeps a window ahead of a sequential reader that grows with the bytes read.
func (a *ReadAhead) advancePassLocked(read *Read, base *api.Content, start, end uint64) {
	pass := a.findPassLocked(start, end)
	pass.activeReadCount.Add(1)
	if start < pass.streamStart {
		pass.stopStream() // its successor joins the downloads in flight
	}
	if read.isFirst = pass.readBytes == 0; pass.stream.Load() == nil && (start == 0 || !read.isFirst) {
		var ahead *Stream
		ahead = a.fetcher.NewStream(base, []ByteRange{{start, base.Size}}, func() packstore.Priority {
			return packstore.Priority{Class: pass.getClass(), RemainingBytes: ahead.estimateRemainingBytes()}
		})
		pass.streamStart, ahead.usesShortcuts = start, start < SequentialDistance
		pass.stream.Store(ahead)
	}
	pass.position, pass.readBytes = max(pass.position, end), pass.readBytes+end-start
	read.pass, read.stream, read.startTime = pass, pass.stream.Load(), time.Now()
	if read.stream != nil {
		read.isCovered = read.stream.hasPassed(end)
		size := a.fetcher.computeWindowSize(pass.readBytes-read.size) + read.size // one read does not show that another follows
		// Rounding spares a cached file a walk for each read.
		maxOffset := pass.position + min(lookAheadFactor*size, a.fetcher.config.EstimateCacheCapacity()/8)
		read.stream.advance(window{pass.position, size, maxOffset | (MaxBatchSize/4 - 1)})
	}
}

// EndRead drops a stream whose chunks the read found neither cached nor in flight. The next read starts another.
func (a *ReadAhead) EndRead(read *Read) {
	defer a.fetcher.EndConsumer(read.consumer)
	if read.pass == nil {
		return
	}
	read.pass.lastReadTime.Store(new(time.Now()))
	read.pass.activeReadCount.Add(-1)
	if read.consumer.hasDownloaded && read.isCovered {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if read.pass.stream.Load() == read.stream {
			read.pass.stopStream()
		}
	}
}

// Stop ends all passes, and reports whether there was any.
func (a *ReadAhead) Stop() (hasRead bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, pass := range a.passes {
		pass.stopStream()
	}
	hasRead, a.passes = len(a.passes) > 0, nil
	return hasRead
}
