package blob

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const loadTime = 10 * time.Second

// runStoreLoad has one awaited request and 80 background requests in progress for loadTime. It returns the mean latency of the former
// after the first seconds, and the number of the latter.
func runStoreLoad(t *testing.T, serve func()) (meanLatency time.Duration, backgroundCount int) {
	s := newLimitedStore(nil)
	run := func(isBackground bool) {
		origin := &caller{startTime: time.Now()}
		origin.isBackground.Store(isBackground)
		require.NoError(t, s.runRequest(context.WithValue(t.Context(), callerKey{}, origin), &s.readWindow, func() (int, error) {
			serve()
			return 1 << 20, nil
		}))
	}
	run(false)
	var load sync.WaitGroup
	defer load.Wait()
	var finishedCount atomic.Int64
	endTime := time.Now().Add(loadTime)
	for range 80 {
		load.Go(func() {
			for ; time.Now().Before(endTime); finishedCount.Add(1) {
				run(true)
			}
		})
	}
	time.Sleep(3 * time.Second)
	awaitedCount, startTime := 0, time.Now()
	for ; time.Now().Before(endTime); awaitedCount++ {
		run(false)
	}
	return time.Since(startTime) / time.Duration(awaitedCount), int(finishedCount.Load())
}

func TestBackgroundRequestsKeepNoLongQueueAtASaturatedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferTime = 20 * time.Millisecond
		link := make(chan struct{}, 1)
		meanLatency, backgroundCount := runStoreLoad(t, func() {
			link <- struct{}{}
			time.Sleep(transferTime)
			<-link
		})
		require.Less(t, meanLatency, 8*transferTime, "64 background requests would make it 65 times transferTime")
		require.Greater(t, backgroundCount, int(loadTime/transferTime/2))
	})
}

func TestVariableLatencyDoesNotSlowBackgroundRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The median is 30 ms, the mean 34 ms and the 99th percentile 113 ms.
		_, backgroundCount := runStoreLoad(t, func() {
			time.Sleep(12*time.Millisecond + time.Duration(math.Exp(0.74*rand.NormFloat64())*float64(18*time.Millisecond)))
		})
		const maxCount = maxStoreRequests / 2 * int(loadTime/(36*time.Millisecond))
		require.Greater(t, backgroundCount, maxCount*8/10)
	})
}
