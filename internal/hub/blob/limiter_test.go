package blob

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/storage/objectstore"
)

const requestTime = time.Second

func runSlowRequest(ctx context.Context, s *limitedStore, office string, isBackground bool) error {
	origin := &caller{office: office, startTime: time.Now()}
	origin.isBackground.Store(isBackground)
	return s.runRequest(context.WithValue(ctx, callerKey{}, origin), &s.readWindow, func() (int, error) {
		time.Sleep(requestTime)
		return 0, nil
	})
}

func TestRequestOrderUnderOverload(t *testing.T) {
	for _, test := range []struct {
		isLoadBackground, isBackground bool
		office                         string
		expectedActiveCount            int
		expectedTime                   time.Duration
	}{
		{true, false, "leeds", maxStoreRequests / 2, requestTime},
		{false, true, "leeds", maxStoreRequests, 2 * requestTime},
		{false, false, "perth", maxStoreRequests, 2 * requestTime},
		{false, false, "leeds", maxStoreRequests, 11 * requestTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newLimitedStore(nil)
			var load errgroup.Group
			for range 10 * maxStoreRequests {
				load.Go(func() error { return runSlowRequest(t.Context(), s, "leeds", test.isLoadBackground) })
			}
			synctest.Wait()
			s.update(func() { require.Equal(t, test.expectedActiveCount, s.activeCount) })
			startTime := time.Now()
			require.NoError(t, runSlowRequest(t.Context(), s, test.office, test.isBackground))
			require.Equal(t, test.expectedTime, time.Since(startTime), "%+v", test)
			require.NoError(t, load.Wait())
			require.Empty(t, s.officeCounts)
		})
	}
}

func TestCanceledRequestsLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLimitedStore(nil)
		ctx, cancel := context.WithTimeout(t.Context(), requestTime/2)
		defer cancel()
		var load errgroup.Group
		for range 2 * maxStoreRequests {
			load.Go(func() error { return runSlowRequest(ctx, s, "leeds", false) })
		}
		require.ErrorIs(t, load.Wait(), context.DeadlineExceeded)
		require.Empty(t, s.queue)
		require.Zero(t, s.measureStall())
	})
}

func TestThrottledStoreKeepsItsThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowedCount, requestCount = 20, 2000
		s, startTime := newLimitedStore(nil), time.Now()
		slots := make(chan struct{}, allowedCount)
		var refusalCount atomic.Int64
		var load errgroup.Group
		for range requestCount {
			load.Go(func() error {
				return s.runRequest(context.WithValue(t.Context(), callerKey{}, &caller{}), &s.readWindow, func() (int, error) {
					select {
					case slots <- struct{}{}:
						time.Sleep(requestTime)
						<-slots
						return 0, nil
					default:
						refusalCount.Add(1)
						time.Sleep(requestTime / 10)
						return 0, objectstore.ErrThrottled
					}
				})
			})
		}
		require.NoError(t, load.Wait())
		require.Less(t, time.Since(startTime), requestCount/allowedCount*requestTime*3/2)
		require.Less(t, int(refusalCount.Load()), requestCount/5)
	})
}

type countingStore struct {
	objectstore.Store
	mutex    sync.Mutex
	getCount int
}

func (s *countingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getCount++
	return s.Store.Get(ctx, key, offset, length)
}

func TestChunksAndBasesShareRequests(t *testing.T) {
	store := &countingStore{Store: newStore(t)}
	var chunks []*api.EncodedChunk
	var requests []*api.ChunkRequest
	for index := range baseGroupCount {
		pair := newChunks(fmt.Sprint("new", index), fmt.Sprint("old", index))
		chunks, requests = append(chunks, pair...), append(requests, &api.ChunkRequest{
			Chunk: &api.ChunkRef{PackId: testPackID, Hash: pair[0].Hash}, Bases: []*api.ChunkRef{{PackId: testPackID, Hash: pair[1].Hash}},
		})
	}
	require.NoError(t, putChunks(t, newPackRepository(store), chunks))
	_, err := newPackRepository(store).read(t.Context(), requests, newTestReservation())
	require.NoError(t, err)
	require.Equal(t, 2, store.getCount, "one for the index and the chunks, and one for the bases")
}

func TestOnlyALongIndexNeedsASecondRequest(t *testing.T) {
	for chunkCount, expectedCount := range map[int]int{1: 1, 399: 1, 400: 2, chunk.MaxPackChunkCount: 2} {
		store := &countingStore{Store: newStore(t)}
		var texts []string
		for index := range chunkCount {
			texts = append(texts, fmt.Sprint(index))
		}
		require.NoError(t, putChunks(t, newPackRepository(store), newChunks(texts...)))
		entries, _, err := ReadPackIndex(t.Context(), store, testPackID, 0)
		require.NoError(t, err)
		require.Len(t, entries, chunkCount)
		require.Equal(t, expectedCount, store.getCount, "%d chunks", chunkCount)
	}
}
