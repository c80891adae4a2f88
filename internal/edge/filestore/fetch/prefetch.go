package fetch

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/limiter"
)

const (
	maxOrderedFileSize = 8 << 20 // later requests overtake a longer file
	maxPrefetchCount   = 1024    // for each urgency
	// FirstReadDelay is how long the download of an open keeps its priority after the open, until the first read takes over.
	FirstReadDelay = 100 * time.Millisecond
)

var (
	errTooManyPrefetches = fmt.Errorf("%d prefetches of this urgency are in progress", maxPrefetchCount)
	urgencyClasses       = [...]packstore.Class{
		content.UrgencyIdle: packstore.ClassPrefetch, content.UrgencyExpected: packstore.ClassOrdinary,
		content.UrgencyOpening: packstore.ClassAwaited, content.UrgencyAwaited: packstore.ClassAwaited,
	}
)

// Prefetcher fetches what nobody has read yet.
type Prefetcher struct {
	fetcher     *Fetcher
	onIdleFetch func(root *api.Content)
	limiter     *limiter.Limiter

	mutex  sync.Mutex
	queues [len(urgencyClasses)]prefetchQueue
}

type prefetchQueue struct {
	running map[ContentKey]*prefetch
	// queuedBytes sums the short files requested since none was in progress. It keeps them in the order of the
	// requests, in which a program is expected to read them.
	queuedBytes uint64
}

// prefetch serves all requests for one manifest at one urgency.
type prefetch struct {
	stream       *Stream
	requestCount int // of those not canceled; guarded by Prefetcher.mutex
	done         chan struct{}

	// Set before done is closed.
	requestedBytes uint64
	err            error
}

// prefetchRequest implements content.Fetch.
type prefetchRequest struct {
	*prefetch
	cancel func()
}

// NewPrefetcher returns a Prefetcher that calls onIdleFetch when a prefetch with content.UrgencyIdle has downloaded anything.
func NewPrefetcher(fetcher *Fetcher, onIdleFetch func(root *api.Content)) *Prefetcher {
	p := &Prefetcher{fetcher: fetcher, onIdleFetch: onIdleFetch}
	p.limiter = limiter.New(fetcher.config.Tasks, func() uint64 { return fetcher.config.EstimateLink().ComputeDownloadWindow(limiter.HubTime) })
	for index := range p.queues {
		p.queues[index].running = map[ContentKey]*prefetch{}
	}
	return p
}

// Prefetch implements content.Store. It fetches at most half the size of the cache.
func (p *Prefetcher) Prefetch(root *api.Content, urgency content.Urgency) content.Fetch {
	if root.GetSize() == 0 {
		return content.FinishedFetch{}
	}
	key := GetContentKey(root)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := &p.queues[urgency]
	shared := queue.running[key]
	endLocked := func() {
		if shared.stream.Stop(); queue.running[key] == shared {
			delete(queue.running, key)
		}
	}
	if shared == nil {
		if len(queue.running) >= maxPrefetchCount {
			return content.FinishedFetch{Err: errTooManyPrefetches}
		}
		shared = &prefetch{stream: p.newStreamLocked(root, urgency), done: make(chan struct{})}
		queue.running[key] = shared
		p.fetcher.config.Tasks.Go(func() {
			defer close(shared.done)
			if shared.run(); shared.err != nil {
				p.fetcher.config.Logger.Debug("prefetch stopped", "size", root.Size, "error", shared.err)
			}
			if urgency == content.UrgencyIdle && shared.requestedBytes > 0 {
				p.onIdleFetch(root)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			endLocked()
		})
	}
	shared.requestCount++
	cancel := sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if shared.requestCount--; shared.requestCount == 0 {
			endLocked()
		}
	})
	if urgency == content.UrgencyOpening {
		return prefetchRequest{shared, func() { time.AfterFunc(FirstReadDelay, cancel) }}
	}
	return prefetchRequest{shared, cancel}
}

func (p *Prefetcher) newStreamLocked(root *api.Content, urgency content.Urgency) *Stream {
	queue, class := &p.queues[urgency], urgencyClasses[urgency]
	if len(queue.running) == 0 {
		queue.queuedBytes = 0
	}
	rank := queue.queuedBytes + root.Size
	if root.Size <= maxOrderedFileSize {
		queue.queuedBytes = rank
	}
	var created *Stream
	created = p.fetcher.NewStream(root, []ByteRange{{0, min(root.Size, p.fetcher.config.EstimateCacheCapacity()/2)}}, func() packstore.Priority {
		switch {
		case created.demand.isEnded(): // it has only to leave the limiter's queue
			return packstore.Priority{}
		case class == packstore.ClassAwaited:
			return packstore.Priority{Class: class, RemainingBytes: created.estimateRemainingBytes()}
		}
		return packstore.Priority{Class: class, RemainingBytes: rank}
	})
	if created.usesShortcuts = true; urgency == content.UrgencyOpening {
		size := min(OpeningWindowSize, p.fetcher.config.EstimateCacheCapacity()/8)
		created.window = window{size: size, maxOffset: lookAheadFactor * size}
	} else {
		created.window, created.limiter = unlimitedWindow, p.limiter
	}
	return created
}

func (p *prefetch) run() {
	fetcher, owner := p.stream.fetcher, p.stream.demand
	runErr := cmp.Or(p.stream.run(), fetcher.waitForBatches(owner))
	fetcher.FlushCache()
	p.requestedBytes, p.err = fetcher.getOutcome(owner)
	p.err = cmp.Or(runErr, p.err)
}

// Cancel implements content.Fetch.
func (r prefetchRequest) Cancel() { r.cancel() }

// Wait implements content.Fetch.
func (r prefetchRequest) Wait() (requestedBytes uint64, err error) {
	if err := r.stream.fetcher.config.Tasks.Wait(r.done); err != nil {
		return 0, err
	}
	return r.requestedBytes, r.err
}
