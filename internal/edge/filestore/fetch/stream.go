package fetch

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/limiter"
)

const (
	// OpeningWindowSize covers two round trips of 250 ms at 50 Mbit/s, and one batch. It also bounds the first window of a pass.
	OpeningWindowSize = 4 << 20
	// A window grows to twice what keeps the link busy, within these bounds.
	minFullWindowSize, maxFullWindowSize = 48 << 20, 128 << 20
	storeReadTime                        = 150 * time.Millisecond // in which the hub is expected to load a batch
	windowGrowth                         = 8                      // bytes of window for each byte consumed
)

var errBatchFull = errors.New("the batch is full")

// ByteRange excludes its end.
type ByteRange struct{ Start, End uint64 }

// window limits how far a stream runs ahead of its consumer.
type window struct {
	position  uint64 // of the consumer
	size      uint64 // counts only missing chunks, so scattered changes of a cached file share a round trip
	maxOffset uint64
}

var unlimitedWindow = window{size: math.MaxUint64, maxOffset: math.MaxUint64}

// computeWindowSize returns the window of a consumer that has used consumedBytes.
func (f *Fetcher) computeWindowSize(consumedBytes uint64) uint64 {
	linkBytes := f.config.EstimateLink().ComputeDownloadWindow(storeReadTime)
	fullSize := min(max(2*linkBytes, minFullWindowSize), maxFullWindowSize, f.config.EstimateCacheCapacity()/8)
	return min(min(linkBytes, OpeningWindowSize)+windowGrowth*consumedBytes, fullSize)
}

// Stream requests, in order, the missing chunks in some ranges of a manifest.
type Stream struct {
	fetcher       *Fetcher
	root          *api.Content
	demand        *demand
	limiter       *limiter.Limiter // nil if a window bounds the stream
	unwalkedCost  atomic.Uint64    // an estimate for ranges
	usesShortcuts bool

	// Used only by the goroutine that calls run.
	ranges                    []ByteRange // not yet walked
	unwalkedBytes             uint64      // in ranges
	sampledBytes, sampledCost uint64      // of the references seen

	mutex      sync.Mutex
	window     window
	walkedEnd  uint64           // math.MaxUint64 after the last range
	ahead      []requestedBatch // those that end beyond window.position
	aheadBytes uint64
	isRunning  bool
	err        error
}

type requestedBatch struct{ end, size uint64 }

// NewStream takes ownership of ranges, which are sorted and disjoint. The caller ends the stream with Stop.
func (f *Fetcher) NewStream(root *api.Content, ranges []ByteRange, getPriority packstore.PriorityFunc) *Stream {
	s := &Stream{fetcher: f, root: root, ranges: ranges, demand: newDemand(getPriority)}
	for _, next := range ranges {
		s.unwalkedBytes += next.End - next.Start
	}
	s.unwalkedCost.Store(s.unwalkedBytes)
	return s
}

// Stop cancels the downloads that only s needs.
func (s *Stream) Stop() { s.fetcher.endDemand(s.demand) }

// estimateRemainingBytes returns what has still to cross the link until all ranges are cached.
func (s *Stream) estimateRemainingBytes() uint64 {
	return s.unwalkedCost.Load() + uint64(s.demand.pendingBytes.Load())
}

// AdvanceTo keeps the stream ahead of a consumer at position that has used consumedBytes. It does not block.
func (s *Stream) AdvanceTo(position, consumedBytes uint64) {
	s.advance(window{position, s.fetcher.computeWindowSize(consumedBytes), s.root.GetSize()})
}

// advance moves the window, and fills it in the background.
func (s *Stream) advance(next window) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.window = next; len(s.ahead) > 0 && s.ahead[0].end <= next.position; s.ahead = s.ahead[1:] {
		s.aheadBytes -= s.ahead[0].size
	}
	if !s.isRunning && s.canContinueLocked() {
		s.isRunning = true
		// After an error the consumer fetches for itself, and gets the error if it persists.
		s.fetcher.config.Tasks.Go(func() { _ = s.run() })
	}
}

func (s *Stream) canContinueLocked() bool {
	return s.err == nil && s.walkedEnd < s.window.maxOffset && s.aheadBytes < s.window.size
}

// hasPassed reports whether the stream will request nothing more below offset.
func (s *Stream) hasPassed(offset uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err != nil || s.walkedEnd >= offset
}

// run returns when the window is full, all ranges are requested, or a download has failed.
func (s *Stream) run() error {
	s.startShortcuts()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.canContinueLocked() {
		limit := s.window
		s.mutex.Unlock()
		refs, collected, err := s.collectBatch(limit.maxOffset, min(limit.size, MaxBatchSize-chunk.MaxSize))
		if err == nil {
			err = s.startBatch(refs, collected.size)
		}
		if err == nil {
			s.startNextIndex(limit)
		}
		s.mutex.Lock()
		if s.err, s.walkedEnd = err, math.MaxUint64; len(s.ranges) > 0 {
			s.walkedEnd = s.ranges[0].Start
		}
		if collected.size > 0 && limit != unlimitedWindow {
			s.ahead, s.aheadBytes = append(s.ahead, collected), s.aheadBytes+collected.size
		}
	}
	s.isRunning = false
	return s.err
}

// startNextIndex requests the index chunks for the window after this one, so that the walk does not wait for them with an idle link.
func (s *Stream) startNextIndex(limit window) {
	if s.root.Depth < 2 || len(s.ranges) == 0 {
		return
	}
	start := s.ranges[0].Start
	end := min(start+min(limit.size, maxFullWindowSize), s.ranges[len(s.ranges)-1].End)
	// The walk that needs a chunk reports its errors.
	_ = chunk.Walk(s.root, start, end, func(parent *api.Content, index int) (*api.Content, error) {
		if parent.Depth > 1 {
			if node := s.fetcher.GetLocalNode(parent.Chunks[index], cache.NoReader); node != nil {
				return node, nil
			}
		}
		if !s.fetcher.IsLocal(parent.Chunks[index]) {
			s.fetcher.start(s.fetcher.selectMissing(parent.Chunks[index:]), s.demand, true, nil)
		}
		return nil, nil
	}, func(uint64, *api.ChunkRef) error { return nil })
}

// startShortcuts fetches the missing index chunks of the root and, without waiting for them, its shortcuts.
func (s *Stream) startShortcuts() {
	if !s.usesShortcuts || s.root.Depth == 0 || chunk.ValidateNode(s.root) != nil {
		return
	}
	s.usesShortcuts = false
	if missing := s.fetcher.selectMissing(s.root.Chunks); len(missing) > 0 {
		s.fetcher.start(missing, s.demand, true, nil)
		for _, ref := range s.root.Shortcuts {
			s.sample(ref)
		}
		s.publishEstimate(s.unwalkedBytes - min(s.unwalkedBytes, s.sampledBytes))
		s.fetcher.start(s.root.Shortcuts, s.demand, false, nil)
	}
}

// sample adds ref to the basis of the estimate, and reports whether it is missing.
func (s *Stream) sample(ref *api.ChunkRef) (isMissing bool) {
	s.sampledBytes += ref.Length
	if isMissing = !s.fetcher.IsLocal(ref); isMissing {
		s.sampledCost += s.fetcher.estimateCost(ref)
	}
	return isMissing
}

// publishEstimate assumes that unknownBytes are missing in the same proportion as the references seen.
func (s *Stream) publishEstimate(unknownBytes uint64) {
	s.unwalkedCost.Store(uint64(float64(unknownBytes) * float64(s.sampledCost) / float64(max(s.sampledBytes, 1))))
}

// collectBatch removes ranges up to maxOffset, or until their missing chunks reach targetSize, and returns those.
func (s *Stream) collectBatch(maxOffset, targetSize uint64) (refs []*api.ChunkRef, collected requestedBatch, err error) {
	consumer := &Consumer{demand: s.demand}
	for err == nil && len(s.ranges) > 0 && s.ranges[0].Start < maxOffset {
		end := min(s.ranges[0].End, maxOffset)
		walkedEnd := end
		err = s.fetcher.Walk(s.root, s.ranges[0].Start, end, consumer, func(offset uint64, ref *api.ChunkRef) error {
			if walkedEnd = offset + ref.Length; s.sample(ref) {
				refs, collected = append(refs, ref), requestedBatch{walkedEnd, collected.size + ref.Length}
			}
			if collected.size >= targetSize {
				return errBatchFull
			}
			return nil
		})
		s.removeRangesBelow(walkedEnd)
	}
	if errors.Is(err, errBatchFull) {
		err = nil
	}
	return refs, collected, err
}

func (s *Stream) removeRangesBelow(offset uint64) {
	for len(s.ranges) > 0 && s.ranges[0].Start < offset {
		first := &s.ranges[0]
		s.unwalkedBytes -= min(offset, first.End) - first.Start
		if first.Start = offset; offset >= first.End {
			s.ranges = s.ranges[1:]
		}
	}
}

func (s *Stream) startBatch(refs []*api.ChunkRef, size uint64) (err error) {
	var granted *limiter.Grant
	var onDone func()
	if s.limiter != nil && size > 0 {
		if granted, err = s.limiter.Acquire(size, s.demand.getPriority); err != nil {
			return err
		}
		onDone = granted.Release
	}
	hasBegun := false
	if _, err = s.fetcher.getOutcome(s.demand); err == nil {
		hasBegun = s.fetcher.start(refs, s.demand, false, onDone)
	}
	if s.publishEstimate(s.unwalkedBytes); granted != nil && !hasBegun {
		granted.Release()
	}
	return err
}
