package bulk

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
)

const modelBatchBytes = 1 << 20

// modelQueue is a router's queue.
type modelQueue struct {
	mutex    sync.Mutex
	rate     float64
	idleTime time.Time
}

// enqueue returns when byteCount bytes that arrive at arrivalTime have been transmitted.
func (q *modelQueue) enqueue(arrivalTime time.Time, byteCount int) time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.idleTime = arrivalTime.Add(max(0, q.idleTime.Sub(arrivalTime)) + time.Duration(float64(byteCount)/q.rate*float64(time.Second)))
	return q.idleTime
}

// modelOffice is a download scheduler whose bytes cross the hub's uplink and then its own link.
type modelOffice struct {
	*scheduler
	hubUplink, link *modelQueue
	roundTrip       time.Duration
	prefetchedBytes atomic.Int64
}

func startModelOffice(ctx context.Context, hubUplink *modelQueue, roundTrip time.Duration) *modelOffice {
	o := &modelOffice{scheduler: newScheduler(time.Now()), hubUplink: hubUplink, link: &modelQueue{rate: 50 * megabit}, roundTrip: roundTrip}
	o.isDownlink = true
	go func() {
		for channel.Sleep(ctx, probeInterval) == nil {
			grantedBytes, sendTime := o.updateRate(), time.Since(o.startTime)
			o.requestBytes(0, func() {
				now := time.Since(o.startTime)
				o.addSample(delaySample{sendTime, now, now - sendTime, grantedBytes})
			})
		}
	}()
	return o
}

func (o *modelOffice) requestBytes(byteCount int, onArrival func()) {
	time.AfterFunc(o.roundTrip/2, func() {
		time.AfterFunc(time.Until(o.link.enqueue(o.hubUplink.enqueue(time.Now(), byteCount), byteCount))+o.roundTrip/2, onArrival)
	})
}

func (o *modelOffice) download(ctx context.Context, class packstore.Class, totalBytes int) {
	f := o.addFlow(fixPriority(class, 0))
	defer f.close()
	f.restart(totalBytes)
	var inFlight sync.WaitGroup
	for requestedBytes := 0; requestedBytes < totalBytes; {
		grantedBytes, err := f.takeGrant(ctx)
		if err != nil {
			return
		}
		grantedBytes = min(grantedBytes, totalBytes)
		inFlight.Add(1)
		finish := sync.OnceFunc(inFlight.Done)
		stop := context.AfterFunc(ctx, finish)
		o.requestBytes(grantedBytes-requestedBytes, func() { f.recordProgress(grantedBytes, totalBytes); stop(); finish() })
		requestedBytes = grantedBytes
	}
	inFlight.Wait()
}

func (o *modelOffice) startPrefetch(ctx context.Context) {
	for range 4 {
		go func() {
			for ctx.Err() == nil {
				o.download(ctx, packstore.ClassPrefetch, modelBatchBytes)
				o.prefetchedBytes.Add(modelBatchBytes)
			}
		}()
	}
}

func (o *modelOffice) measurePrefetchRate(duration time.Duration) float64 {
	o.prefetchedBytes.Store(0)
	time.Sleep(duration)
	return float64(o.prefetchedBytes.Load()) / duration.Seconds()
}

func TestPrefetchYieldsTheHubUplinkToAnotherOffice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const officeCount, fileCount, fileBytes = 12, 36, 10 << 20
		hubUplink, random := &modelQueue{rate: 200 * megabit}, rand.New(rand.NewPCG(1, 0))
		var offices []*modelOffice
		for index := range officeCount {
			o := startModelOffice(t.Context(), hubUplink, time.Duration(250-20*index)*time.Millisecond)
			o.download(t.Context(), classPadding, 30<<20)
			offices = append(offices, o)
		}
		for _, o := range offices {
			o.startPrefetch(t.Context())
		}
		var awaitedTime time.Duration
		prefetchStartTime := time.Now()
		for index := range fileCount {
			time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
			startTime := time.Now()
			offices[index%officeCount].download(t.Context(), packstore.ClassAwaited, fileBytes)
			awaitedTime += time.Since(startTime) - offices[index%officeCount].roundTrip
		}
		prefetchRate := 0.0
		for _, o := range offices {
			prefetchRate += float64(o.prefetchedBytes.Load()) / time.Since(prefetchStartTime).Seconds()
		}
		awaitedRate := fileCount * fileBytes / awaitedTime.Seconds()
		t.Logf("awaited downloads %.1f Mbit/s, prefetch %.1f Mbit/s", awaitedRate/megabit, prefetchRate/megabit)
		require.Greater(t, awaitedRate, 30*megabit)
		require.Greater(t, prefetchRate, 100*megabit)
	})
}

func TestPrefetchUsesALinkThatHasBecomeSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startModelOffice(t.Context(), &modelQueue{rate: 1000 * megabit}, 100*time.Millisecond)
		o.startPrefetch(t.Context())
		require.Greater(t, o.measurePrefetchRate(30*time.Second), 46*megabit)
		o.link.mutex.Lock()
		o.link.rate = 35 * megabit
		o.link.mutex.Unlock()
		time.Sleep(usualRateHalfLife / 2)
		require.Greater(t, o.measurePrefetchRate(30*time.Second), 32*megabit)
	})
}
