package limiter

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/filestore/task"
)

func TestLimiterFillsFastLinksAndHoldsLittleForSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize, roundTripTime = 1 << 20, 250 * time.Millisecond
		tasks := task.NewGroup()
		defer tasks.Close()
		var inFlightCount, rate atomic.Int64
		linkFreeTime, pools := time.Now(), New(tasks, func() uint64 {
			return packstore.LinkEstimate{UploadRate: float64(rate.Load()), RoundTrip: roundTripTime}.ComputeUploadWindow(HubTime)
		})
		sendBatches := func(timePerBatch time.Duration) (elapsed time.Duration) {
			startTime := time.Now()
			rate.Store(int64(batchSize * time.Second / timePerBatch))
			for range 1000 {
				granted, err := pools.Acquire(batchSize, func() packstore.Priority { return packstore.Priority{RemainingBytes: 1 << 30} })
				require.NoError(t, err)
				linkFreeTime = time.Now().Add(max(time.Until(linkFreeTime), 0) + timePerBatch)
				inFlightCount.Add(1)
				delay := time.Until(linkFreeTime) + roundTripTime
				tasks.Go(func() {
					tasks.Sleep(delay)
					inFlightCount.Add(-1)
					granted.Release()
				})
			}
			return time.Since(startTime)
		}
		require.Less(t, sendBatches(8*time.Millisecond), 8500*time.Millisecond, "1 Gbit/s")
		require.LessOrEqual(t, inFlightCount.Load(), int64(MaxPoolSize/batchSize))
		sendBatches(160 * time.Millisecond)
		require.LessOrEqual(t, inFlightCount.Load(), int64(MinPoolSize/batchSize), "50 Mbit/s")
	})
}
