package blob

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelNetwork is a link with an unbounded queue. It measures the delay as transport.Server does.
type modelNetwork struct {
	*egressLimiter

	mutex           sync.Mutex
	rate            float64
	getForeignDelay func() time.Duration
	idleTime        time.Time
	maxQueue        time.Duration
	probes          []modelProbe // unacknowledged
}

type modelProbe struct{ sendTime, acknowledgementTime time.Time }

func newModelNetwork(rate float64) *modelNetwork {
	n := &modelNetwork{rate: rate, getForeignDelay: func() time.Duration { return 0 }}
	n.egressLimiter = newEgressLimiter(func() (delay time.Duration, isKnown bool) {
		n.change(func() {
			n.probes = slices.DeleteFunc(n.probes, func(probe modelProbe) bool { return time.Since(probe.acknowledgementTime) >= 0 })
			n.probes = append(n.probes, modelProbe{time.Now(), time.Now().Add(max(0, time.Until(n.idleTime)) + n.getForeignDelay())})
			delay = time.Since(n.probes[0].sendTime)
		})
		return delay, true
	})
	return n
}

// setForeignDelay adds a delay that is a function of the time since the call.
func (n *modelNetwork) setForeignDelay(getDelay func(elapsed time.Duration) time.Duration) {
	startTime := time.Now()
	n.change(func() { n.getForeignDelay = func() time.Duration { return getDelay(time.Since(startTime)) } })
}

func (n *modelNetwork) change(apply func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	apply()
}

// send returns when totalBytes are in the queue, or ctx has ended.
func (n *modelNetwork) send(ctx context.Context, isBackground bool, totalBytes int, sentBytes *atomic.Int64) {
	origin := &caller{startTime: time.Now()}
	origin.isBackground.Store(isBackground)
	for totalBytes > 0 && ctx.Err() == nil {
		byteCount, _ := n.acquireBytes(ctx, origin, totalBytes, func() error { return nil })
		n.change(func() {
			queue := max(0, time.Until(n.idleTime)) + time.Duration(float64(byteCount)/n.rate*float64(time.Second))
			n.idleTime, n.maxQueue = time.Now().Add(queue), max(n.maxQueue, queue)
		})
		totalBytes -= byteCount
		sentBytes.Add(int64(byteCount))
	}
}

// measureRate runs 20 endless streams for duration.
func (n *modelNetwork) measureRate(t *testing.T, isBackground bool, duration time.Duration) float64 {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var streams sync.WaitGroup
	var sentBytes atomic.Int64
	for range 20 {
		streams.Go(func() { n.send(ctx, isBackground, 1<<50, &sentBytes) })
	}
	streams.Wait()
	return float64(sentBytes.Load()) / duration.Seconds()
}

func TestEgressFillsTheLinkWithoutALongQueue(t *testing.T) {
	for _, linkRate := range []float64{500e3, 2e6, 20e6, 1e9} {
		synctest.Test(t, func(t *testing.T) {
			n := newModelNetwork(linkRate)
			n.measureRate(t, false, 5*time.Second)
			require.Less(t, n.maxQueue, max(350*time.Millisecond, time.Duration(700e3/linkRate*float64(time.Second))), "at the start, rate %g", linkRate)
			n.maxQueue = 0
			require.Greater(t, n.measureRate(t, false, time.Minute), 0.93*linkRate)
			require.Less(t, n.maxQueue, 3*pauseDelay, "rate %g", linkRate)
		})
	}
}

func TestEgressFollowsAChangeOfTheLinkRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newModelNetwork(0)
		for _, linkRate := range []float64{20e6, 1e6, 100e6} {
			n.change(func() { n.rate = linkRate })
			n.measureRate(t, false, 10*time.Second)
			n.maxQueue = 0
			require.InEpsilon(t, linkRate, n.measureRate(t, false, 10*time.Second), 0.1)
			require.Less(t, n.maxQueue, 3*pauseDelay, "rate %g", linkRate)
		}
	})
}

func TestBackgroundDownloadsGetWhatAwaitedOnesLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkRate, fileBytes = 10e6, 2e6
		n := newModelNetwork(linkRate)
		n.measureRate(t, true, 5*time.Second)
		backgroundRate := make(chan float64)
		go func() { backgroundRate <- n.measureRate(t, true, 20*time.Second) }()
		for range 20 {
			startTime := time.Now()
			n.send(t.Context(), false, fileBytes, new(atomic.Int64))
			require.Less(t, time.Since(startTime).Seconds(), 2*fileBytes/linkRate)
			time.Sleep(time.Second - time.Since(startTime))
		}
		require.Greater(t, <-backgroundRate, 0.9*(linkRate-fileBytes))

		go func() { backgroundRate <- n.measureRate(t, true, 20*time.Second) }()
		require.Greater(t, n.measureRate(t, false, 20*time.Second), 0.85*linkRate)
		require.Greater(t, <-backgroundRate, 0.02*linkRate)
	})
}

func makeBursts(delay, length, period time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration {
		if elapsed%period < length {
			return delay
		}
		return 0
	}
}

func TestDelayOfAnotherCauseDoesNotStopDownloads(t *testing.T) {
	const millisecond = time.Millisecond
	for name, getDelay := range map[string]func(time.Duration) time.Duration{
		"steady":          func(time.Duration) time.Duration { return time.Second },
		"growing":         func(elapsed time.Duration) time.Duration { return time.Second + elapsed/1000 },
		"growing quickly": func(elapsed time.Duration) time.Duration { return elapsed / 20 },
		"sawtooth":        func(elapsed time.Duration) time.Duration { return elapsed % (3 * time.Second) / 10 },
		"sine": func(elapsed time.Duration) time.Duration {
			return time.Duration(float64(150*millisecond) * (1 + math.Sin(3*elapsed.Seconds())))
		},
		"long bursts":  makeBursts(140*millisecond, 1500*millisecond, 1750*millisecond),
		"short bursts": makeBursts(150*millisecond, 20*millisecond, 700*millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			for _, linkRate := range []float64{2e6, 20e6} {
				synctest.Test(t, func(t *testing.T) {
					n := newModelNetwork(linkRate)
					n.measureRate(t, false, 30*time.Second)
					n.setForeignDelay(getDelay)
					share := n.measureRate(t, false, 30*time.Second) / linkRate
					require.Greater(t, share, 0.6, "rate %g", linkRate)
					require.Less(t, n.maxQueue, 2*time.Second, "the queue of downloads at rate %g", linkRate)
				})
			}
		})
	}
}

func TestSteadyForeignDelayCostsADownloadOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const foreignDelay, fileBytes = 140 * time.Millisecond, 1 << 20
		n := newModelNetwork(1e9)
		n.setForeignDelay(func(time.Duration) time.Duration { return foreignDelay })
		for range 10 {
			startTime := time.Now()
			n.send(t.Context(), false, fileBytes, new(atomic.Int64))
			require.Less(t, time.Since(startTime), fileBytes*time.Second/initialEgressRate+foreignDelay+resumeDelay)
			time.Sleep(time.Second)
		}
	})
}

func TestSmallDownloadsDoNotWaitForAForeignDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newModelNetwork(1e9)
		n.setForeignDelay(func(time.Duration) time.Duration { return time.Second })
		for range 50 {
			startTime := time.Now()
			n.send(t.Context(), false, 1000, new(atomic.Int64))
			require.Less(t, time.Since(startTime), pauseDelay)
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestOneLateAcknowledgementCostsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newModelNetwork(1e9)
		n.setForeignDelay(makeBursts(200*time.Millisecond, time.Millisecond, time.Hour))
		n.send(t.Context(), false, 1, new(atomic.Int64))
		time.Sleep(2 * pauseDelay)
		startTime := time.Now()
		n.send(t.Context(), false, 100<<20, new(atomic.Int64))
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestStreamThatWaitsForTheNetworkSendsHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, heartbeatCount := time.Now(), 0
		limiter := newEgressLimiter(func() (time.Duration, bool) {
			return makeBursts(time.Second, time.Second, time.Hour)(time.Since(startTime)), true
		})
		limiter.control.sentBytes = 1 << 20
		_, err := limiter.acquireBytes(t.Context(), &caller{}, 1, func() error { heartbeatCount++; return nil })
		require.NoError(t, err)
		require.Equal(t, 2, heartbeatCount)
	})
}
