package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendForAMinute offers twice linkRate to a link with a queue. It returns the rate, and the longest delay after the first seconds.
func sendForAMinute(t *testing.T, linkRate float64, foreignDelay time.Duration) (sentRate float64, maxDelay time.Duration) {
	startTime, idleTime := time.Now(), time.Now()
	limiter := newEgressLimiter(func() time.Duration {
		if time.Since(startTime) > 30*time.Second {
			return max(time.Until(idleTime), foreignDelay+time.Since(startTime)/1000)
		}
		return time.Until(idleTime)
	})
	frameTime, sentBytes := time.Duration(frameBytes/linkRate*float64(time.Second)), 0
	for ; time.Since(startTime) < time.Minute; sentBytes += frameBytes {
		frameStartTime := time.Now()
		require.NoError(t, limiter.wait(t.Context(), frameBytes))
		idleTime = time.Now().Add(max(0, time.Until(idleTime)) + frameTime)
		if time.Since(startTime) > 5*time.Second {
			maxDelay = max(maxDelay, time.Until(idleTime))
		}
		time.Sleep(frameTime/2 - time.Since(frameStartTime))
	}
	return float64(sentBytes) / time.Minute.Seconds(), maxDelay
}

func TestEgressFillsTheLinkWithoutALongQueue(t *testing.T) {
	for _, linkRate := range []float64{2e6, 20e6} {
		synctest.Test(t, func(t *testing.T) {
			sentRate, maxDelay := sendForAMinute(t, linkRate, 0)
			require.Greater(t, sentRate, 0.85*linkRate)
			require.Less(t, maxDelay, 3*maxEgressDelay)
		})
	}
}

func TestDelayOfAnotherCauseDoesNotStopDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate = 20e6
		sentRate, _ := sendForAMinute(t, linkRate, time.Second)
		require.Greater(t, sentRate, 0.6*linkRate, "the first half is at the link's rate, and the second at minUsualShare")
	})
}

func TestOneLateAcknowledgementCostsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay := time.Second
		limiter := newEgressLimiter(func() time.Duration { return delay })
		time.Sleep(time.Minute)
		require.NoError(t, limiter.wait(t.Context(), 1))
		delay = 0
		startTime := time.Now()
		require.NoError(t, limiter.wait(t.Context(), 100<<20))
		require.Less(t, time.Since(startTime), 7*time.Second)
	})
}
