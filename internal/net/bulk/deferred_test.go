package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
)

// startBlockedPrefetch returns a fixture whose only hub node has cached pack, and queues batchCount prefetches behind a store that hangs.
func startBlockedPrefetch(t *testing.T, batchCount int) (f *fixture, cached *testPack) {
	f, cached = newFixture(t, wanem.Conditions{RTT: 100 * time.Millisecond, BitsPerSecond: 50e6}), newTestPack(4)
	f.Client = NewClient(Options{Connections: []Connection{f.dial(0, true)}, Probe: f.dial(0, false)})
	require.NoError(t, f.PutPack(t.Context(), cached.id, cached.chunks, ordinaryPriority))
	f.store.setHook(func() error { <-t.Context().Done(); return t.Context().Err() })
	var reads sync.WaitGroup
	t.Cleanup(func() { reads.Wait(); f.Close() })
	for range batchCount {
		reads.Go(func() {
			_ = f.verifyRead(t.Context(), newTestPack(16).requests, fixPriority(packstore.ClassPrefetch, 0), nil)
		})
	}
	time.Sleep(3 * time.Second)
	return f, cached
}

func TestPrefetchThatWaitsAtTheHubDoesNotDelayAReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, cached := startBlockedPrefetch(t, 8)
		startTime := time.Now()
		require.NoError(t, f.verifyRead(t.Context(), cached.requests, fixPriority(packstore.ClassAwaited, 0), nil))
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
	})
}

func TestReaderPromotesAPrefetchThatWaitsAtTheHub(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startBlockedPrefetch(t, 0)
		var reads sync.WaitGroup
		t.Cleanup(reads.Wait)
		// After an awaited request, the hub node starts only a few background requests at a time.
		for index := range 20 {
			class := []packstore.Class{packstore.ClassAwaited, packstore.ClassPrefetch}[min(index, 1)]
			reads.Go(func() { _ = f.verifyRead(t.Context(), newTestPack(1).requests[:1], fixPriority(class, 0), nil) })
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Second)
		f.store.setHook(func() error { return nil })
		var class atomic.Int64
		class.Store(int64(packstore.ClassPrefetch))
		time.AfterFunc(time.Second, func() { class.Store(int64(packstore.ClassAwaited)) })
		missing, startTime := newTestPack(1), time.Now()
		missing.requests[0].Chunk.Length = 1000 // one grant covers it
		err := f.verifyRead(t.Context(), missing.requests, func() packstore.Priority { return packstore.Priority{Class: packstore.Class(class.Load())} }, nil)
		require.ErrorIs(t, err, packstore.ErrNotFound)
		require.InDelta(t, 1.5, time.Since(startTime).Seconds(), 0.5)
	})
}

func TestPromotionRepeatsTheGrantWithoutAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, class := newScheduler(time.Now()), packstore.ClassPrefetch
		f := s.addFlow(func() packstore.Priority { return packstore.Priority{Class: class} })
		f.restart(1000)
		_, err := f.takeGrant(t.Context())
		require.NoError(t, err)
		(&requestSender{flow: f}).handleHeartbeat()
		class = packstore.ClassAwaited
		s.updateRate()
		ctx, cancel := context.WithTimeout(t.Context(), probeInterval)
		defer cancel()
		grantedBytes, err := f.takeGrant(ctx)
		require.NoError(t, err)
		require.Equal(t, unlimitedGrant, grantedBytes)
	})
}

func TestPaddingThatWaitsAtTheHubDoesNotFillTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(time.Now())
		takeGrants := func(class packstore.Class, totalBytes int) (grantedBytes int) {
			f := s.addFlow(fixPriority(class, 0))
			f.restart(totalBytes)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			for next, err := f.takeGrant(ctx); err == nil; next, err = f.takeGrant(ctx) {
				grantedBytes = next
			}
			return grantedBytes
		}
		require.Less(t, takeGrants(classPadding, 100<<20), 5<<20)
		require.Equal(t, unlimitedGrant, takeGrants(packstore.ClassAwaited, 1<<20))
	})
}
