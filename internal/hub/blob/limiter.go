package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/storage/objectstore"
)

const (
	// maxStoreRequests of 1 MiB and 50 ms each carry 20 Gbit/s.
	maxStoreRequests = 128
	minStoreRequests = 2
	// While both classes wait, background requests start one of every backgroundShareDivisor requests.
	backgroundShareDivisor = 8
	throttleDelay          = 100 * time.Millisecond
	// The background windows apply for windowTerm after an awaited request. Otherwise a queue delays no user.
	windowTerm = 10 * time.Second
)

// caller describes the stream for which the store is called.
type caller struct {
	office       string
	startTime    time.Time
	isBackground atomic.Bool // no user waits for the stream
	isUpload     bool
	skipsPrefix  bool // see ReadChunksRequest.continues_pack
}

type callerKey struct{}

// storeRequest is a request that waits for its start.
type storeRequest struct {
	*caller
	window                *backgroundWindow
	isStartedInBackground bool
	started               chan struct{}
}

// limitedStore bounds the concurrent reads and writes of one hub node. The context of each has a *caller.
//
// Awaited requests start first, and background requests occupy at most half of the limit, and at most their window.
// Uploads precede prefetch. Then the office with the fewest requests in progress goes first, and then the oldest
// stream. A request that the store throttles halves the limit and is repeated. The streams' memory budget bounds the queue.
type limitedStore struct {
	objectstore.Store

	mutex                   sync.Mutex // guards the fields below
	queue                   []*storeRequest
	limit                   float64
	activeCount             int
	backgroundCount         int
	readWindow, writeWindow backgroundWindow
	awaitedTime             time.Time // when the last awaited request started
	officeCounts            map[string]int
	startCount              int
	decreaseTime            time.Time // of limit
	outageTime              time.Time // when a stream last failed after storeStallTimeout
	progressTime            time.Time // of the last answer, or of the first request after it
	isAnswered              bool      // no request has started since the last answer
}

func newLimitedStore(store objectstore.Store) *limitedStore {
	return &limitedStore{
		Store: store, limit: maxStoreRequests, officeCounts: map[string]int{}, isAnswered: true,
		readWindow: backgroundWindow{size: initialWindow}, writeWindow: backgroundWindow{size: initialWindow},
	}
}

func (s *limitedStore) Put(ctx context.Context, key string, data []byte) error {
	return s.runRequest(ctx, &s.writeWindow, func() (int, error) { return len(data), s.Store.Put(ctx, key, data) })
}

func (s *limitedStore) Create(ctx context.Context, key string, data []byte) error {
	return s.runRequest(ctx, &s.writeWindow, func() (int, error) { return len(data), s.Store.Create(ctx, key, data) })
}

func (s *limitedStore) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = s.runRequest(ctx, &s.readWindow, func() (int, error) {
		data, err = s.Store.Get(ctx, key, offset, length)
		return len(data), err
	})
	return data, err
}

// measureStall returns for how long the store has had requests and has completed none.
func (s *limitedStore) measureStall() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAnswered && s.activeCount == 0 {
		return 0
	}
	return time.Since(s.progressTime)
}

func (s *limitedStore) noteOutage() { s.update(func() { s.outageTime = time.Now() }) }

// isInOutage lapses unless streams that wait in full keep failing, so a store that returns slow is used again.
func (s *limitedStore) isInOutage() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outageTime.After(s.progressTime) && time.Since(s.outageTime) < 2*storeStallTimeout
}

func (s *limitedStore) runRequest(ctx context.Context, window *backgroundWindow, call func() (byteCount int, err error)) error {
	for {
		request := &storeRequest{caller: ctx.Value(callerKey{}).(*caller), window: window, started: make(chan struct{})}
		if err := s.waitForStart(ctx, request); err != nil {
			return err
		}
		startTime := time.Now()
		byteCount, err := call()
		s.update(func() { s.finishLocked(request, startTime, byteCount, err) })
		if !errors.Is(err, objectstore.ErrThrottled) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(throttleDelay):
		}
	}
}

func (s *limitedStore) waitForStart(ctx context.Context, request *storeRequest) (err error) {
	s.update(func() { s.queue = append(s.queue, request) })
	select {
	case <-request.started:
	case <-ctx.Done():
		s.update(func() {
			if index := slices.Index(s.queue, request); index >= 0 {
				s.queue, err = slices.Delete(s.queue, index, index+1), ctx.Err()
			}
		})
	}
	return err
}

func (s *limitedStore) finishLocked(request *storeRequest, startTime time.Time, byteCount int, err error) {
	if now := time.Now(); err == nil {
		request.window.recordLatency(byteCount, now.Sub(startTime), now)
	}
	s.countLocked(request, -1)
	switch {
	case err == nil || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrExists):
		s.limit, s.progressTime, s.isAnswered = min(maxStoreRequests, s.limit+1/s.limit), time.Now(), true
	case errors.Is(err, objectstore.ErrThrottled) && startTime.After(s.decreaseTime):
		s.limit, s.decreaseTime = max(minStoreRequests, s.limit/2), time.Now()
	}
}

func (s *limitedStore) countLocked(request *storeRequest, increment int) {
	if s.activeCount += increment; request.isStartedInBackground {
		s.backgroundCount += increment
		request.window.activeCount += increment
	}
	if s.officeCounts[request.office] += increment; s.officeCounts[request.office] == 0 {
		delete(s.officeCounts, request.office)
	}
}

// update applies change under the mutex, then starts the requests that the limit allows.
func (s *limitedStore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	for s.activeCount < int(s.limit) {
		prefersBackground := s.startCount%backgroundShareDivisor == backgroundShareDivisor-1
		index := s.selectRequestLocked(prefersBackground)
		if index < 0 {
			index = s.selectRequestLocked(!prefersBackground)
		}
		if index < 0 {
			return
		}
		if s.isAnswered && s.activeCount == 0 {
			s.progressTime = time.Now()
		}
		request := s.queue[index]
		s.queue, s.startCount, s.isAnswered = slices.Delete(s.queue, index, index+1), s.startCount+1, false
		if request.isStartedInBackground = request.isBackground.Load(); !request.isStartedInBackground {
			s.awaitedTime = time.Now()
		}
		s.countLocked(request, 1)
		close(request.started)
	}
}

// selectRequestLocked returns the index of the next request of one class, or -1.
func (s *limitedStore) selectRequestLocked(isBackground bool) int {
	bestIndex, bestCount := -1, 0
	if isBackground && s.backgroundCount >= int(s.limit)/2 {
		return bestIndex
	}
	hasWindow := isBackground && time.Since(s.awaitedTime) < windowTerm
	// Uploads keep their share even if awaited requests alone overload the store, because saves must commit.
	hasUploadShare := s.backgroundCount < s.activeCount/backgroundShareDivisor
	for index, request := range s.queue {
		isWindowFull := hasWindow && request.window.activeCount >= int(request.window.size)
		if request.isBackground.Load() != isBackground || isWindowFull && (!request.isUpload || !hasUploadShare) {
			continue
		}
		count := s.officeCounts[request.office]
		if isBackground && !request.isUpload {
			count += maxStoreRequests
		}
		if bestIndex < 0 || count < bestCount || count == bestCount && request.startTime.Before(s.queue[bestIndex].startTime) {
			bestIndex, bestCount = index, count
		}
	}
	return bestIndex
}
