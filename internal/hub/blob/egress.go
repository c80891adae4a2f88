package blob

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	egressUpdateInterval = 10 * time.Millisecond
	// Downloads pause when the delay exceeds pauseDelay. It is above that of a delayed TCP acknowledgement, and below the lateness
	// that Raft's peers notice. A delay, or a change of it, below resumeDelay is noise.
	pauseDelay, resumeDelay = 60 * time.Millisecond, 30 * time.Millisecond
	// No link is slower than minLinkRate, which bounds the time that the bytes of downloads stay in its queue.
	minLinkRate = 128 << 10
	// After a pause that has not lowered the delay, downloads run for at least minRunTimeFactor times its length.
	minRunTimeFactor = 2
	// A rate that is far above the link's causes the next pause within maxRefillTime.
	maxRefillTime = 4 * pauseDelay

	// A rate above initialEgressRate that is not used halves in unusedRateHalfLife. Rates are in bytes per second.
	initialEgressRate, minEgressRate = 4 << 20, 512 << 10
	unusedRateHalfLife               = 30 * time.Second
	// After a pause the rate is capacityShare of the link's. It grows while streams wait for it, in doublings per second from
	// minEgressGrowth to maxEgressGrowth. The growth itself doubles in growthDoublingTime.
	capacityShare                    = 0.9
	minEgressGrowth, maxEgressGrowth = 0.07, 10
	growthDoublingTime               = 800 * time.Millisecond
	egressAveragingTime              = time.Second

	// A grant covers egressUpdateInterval at the present rate, and at least minEgressGrantBytes.
	minEgressGrantBytes = 4 << 10
	// The waiter that has waited longest receives one of every oldestShareDivisor grants, whatever its class.
	oldestShareDivisor = 16
)

// egressLimiter keeps the queue of a saturated network interface in this process, where only downloads wait, and the awaited
// ones go first. In the network it would also delay Raft and heartbeats, and the node would count as failed. Each filer probes
// the path to one node, so the filers do not see that queue. See journal/hub-egress.md.
type egressLimiter struct {
	measureDelay func() (delay time.Duration, isKnown bool)

	mutex      sync.Mutex      // guards the fields below
	waiters    []*egressWaiter // in order of arrival
	timer      *time.Timer
	grantCount int
	tokenBytes float64 // negative after a grant that exceeded them
	tokenTime  time.Time
	control    egressControl
}

type egressWaiter struct {
	*caller
	maxBytes int
	grant    chan int
}

func newEgressLimiter(measureDelay func() (time.Duration, bool)) *egressLimiter {
	if measureDelay == nil {
		measureDelay = func() (time.Duration, bool) { return 0, false }
	}
	l := &egressLimiter{measureDelay: measureDelay, control: egressControl{rate: initialEgressRate, history: []egressSample{{}}}}
	l.timer = time.AfterFunc(math.MaxInt64, func() { l.update(func() {}) })
	l.timer.Stop()
	return l
}

// acquireBytes returns how many of maxBytes origin may send now, which is 0 only if maxBytes is. While it waits, it calls
// sendHeartbeat as runWithHeartbeat does.
func (l *egressLimiter) acquireBytes(ctx context.Context, origin *caller, maxBytes int, sendHeartbeat func() error) (byteCount int, err error) {
	if maxBytes == 0 {
		return 0, nil
	}
	waiter := &egressWaiter{caller: origin, maxBytes: maxBytes, grant: make(chan int, 1)}
	l.update(func() { l.waiters = append(l.waiters, waiter) })
	for interval := firstHeartbeatDelay; err == nil; interval = heartbeatInterval {
		select {
		case byteCount = <-waiter.grant:
			return byteCount, nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(interval):
			err = sendHeartbeat()
		}
	}
	l.update(func() {
		l.waiters = slices.DeleteFunc(l.waiters, func(other *egressWaiter) bool { return other == waiter })
	})
	return 0, err
}

// update applies change under the mutex, then makes the grants that are due.
func (l *egressLimiter) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, control := time.Now(), &l.control
	elapsed := now.Sub(l.tokenTime)
	if len(l.waiters) > 0 && l.tokenBytes < 0 && !control.isPaused() {
		control.recordWait(min(elapsed, time.Duration(-l.tokenBytes/control.rate*float64(time.Second))), now)
	}
	if now.Sub(control.getUpdateTime()) >= egressUpdateInterval {
		delay, isKnown := l.measureDelay()
		control.update(delay, isKnown, now)
	}
	grantBytes := max(minEgressGrantBytes, int(control.rate*egressUpdateInterval.Seconds()))
	l.tokenBytes, l.tokenTime = min(float64(2*grantBytes), l.tokenBytes+control.rate*elapsed.Seconds()), now
	change()
	for len(l.waiters) > 0 && !control.isPaused() && l.tokenBytes > 0 {
		waiter := l.removeNextWaiterLocked()
		byteCount := waiter.maxBytes
		if control.isDelayKnown {
			byteCount = min(byteCount, grantBytes)
			l.tokenBytes -= float64(byteCount)
		}
		control.sentBytes += int64(byteCount)
		waiter.grant <- byteCount
	}
	// A pause must see the end of the queue even if no stream waits.
	if control.isPaused() {
		l.timer.Reset(egressUpdateInterval - now.Sub(control.getUpdateTime()))
	} else if len(l.waiters) > 0 {
		l.timer.Reset(max(time.Millisecond, time.Duration(-l.tokenBytes/control.rate*float64(time.Second))))
	}
}

// removeNextWaiterLocked prefers awaited streams, and then the oldest, so that they finish one after another.
func (l *egressLimiter) removeNextWaiterLocked() *egressWaiter {
	bestIndex := 0
	if l.grantCount++; l.grantCount%oldestShareDivisor != 0 {
		for index, waiter := range l.waiters {
			best := l.waiters[bestIndex]
			if isBackground, isBestBackground := waiter.isBackground.Load(), best.isBackground.Load(); isBestBackground && !isBackground ||
				isBackground == isBestBackground && waiter.startTime.Before(best.startTime) {
				bestIndex = index
			}
		}
	}
	best := l.waiters[bestIndex]
	l.waiters = slices.Delete(l.waiters, bestIndex, bestIndex+1)
	return best
}

// egressControl chooses the rate and the pauses. A pause lasts until the bytes of downloads have left the network's queue. Its length
// measures the link, and the delay that remains is foreign: it has another cause. egressControl reads no clock.
type egressControl struct {
	rate         float64
	sentBytes    int64          // cumulative
	history      []egressSample // of the updates within egressAveragingTime or the delay, and one before
	isDelayKnown bool
	foreignDelay time.Duration // the part of the delay that a pause has not removed
	queueDelay   time.Duration // the other part

	waitTime, decreaseTime    time.Time // the last wait for the rate, and its last decrease
	emptyTime                 time.Time // the last update with a queueDelay below resumeDelay
	resumeTime, nextPauseTime time.Time // the end of the last pause, and the earliest start of the next

	pauseTime     time.Time     // zero without a pause
	queuedBytes   int64         // in the network at pauseTime
	maxDelay      time.Duration // since pauseTime
	isRateTooHigh bool          // the queue grew as it does if the rate exceeds the link's
}

type egressSample struct {
	time      time.Time
	sentBytes int64
}

func (c *egressControl) isPaused() bool { return !c.pauseTime.IsZero() }

func (c *egressControl) getUpdateTime() time.Time { return c.history[len(c.history)-1].time }

// recordWait raises the rate, for which streams have waited for duration. The effect shows after foreignDelay, so it at most doubles in that time.
func (c *egressControl) recordWait(duration time.Duration, now time.Time) {
	if c.waitTime = now; c.queueDelay <= pauseDelay {
		growth := minEgressGrowth * math.Exp2(now.Sub(c.decreaseTime).Seconds()/growthDoublingTime.Seconds())
		c.rate *= math.Exp2(min(growth, maxEgressGrowth, 1/c.foreignDelay.Seconds()) * duration.Seconds())
	}
}

func (c *egressControl) update(delay time.Duration, isKnown bool, now time.Time) {
	if c.rate > initialEgressRate {
		c.rate = max(initialEgressRate, c.rate*math.Exp2(-now.Sub(c.getUpdateTime()).Seconds()/unusedRateHalfLife.Seconds()))
	}
	for c.history = append(c.history, egressSample{now, c.sentBytes}); now.Sub(c.history[1].time) >= max(egressAveragingTime, delay); {
		c.history = c.history[1:]
	}
	c.isDelayKnown, c.foreignDelay = isKnown, min(c.foreignDelay, delay)
	if c.queueDelay = delay - c.foreignDelay; c.queueDelay < resumeDelay {
		c.emptyTime = now
	}
	if c.isPaused() {
		c.updatePause(delay, now)
	} else if c.queueDelay > pauseDelay && !now.Before(c.nextPauseTime) {
		c.pauseTime, c.queuedBytes, c.maxDelay = now, c.countBytesSince(now.Add(-delay)), delay
		// The queue of downloads grows gradually or returns after each pause, unlike that of a foreign burst.
		isGradual, isRefilled := now.Sub(c.emptyTime) >= pauseDelay, now.Sub(c.resumeTime) < maxRefillTime
		c.isRateTooHigh = now.Sub(c.waitTime) < delay && (isGradual || isRefilled)
	}
}

// updatePause ends the pause if no bytes of downloads can be in the queue, and lowers the rate only if the delay has fallen.
func (c *egressControl) updatePause(delay time.Duration, now time.Time) {
	pauseLength := now.Sub(c.pauseTime)
	c.maxDelay = max(c.maxDelay, delay)
	// The queue keeps the order, so downloads have left it once bytes from after pauseTime are acknowledged.
	isDrained := c.queueDelay < resumeDelay || delay+resumeDelay < pauseLength || float64(c.queuedBytes) < minLinkRate*pauseLength.Seconds()
	if !isDrained {
		return
	}
	c.pauseTime, c.resumeTime = time.Time{}, now
	if c.queueDelay >= resumeDelay {
		c.foreignDelay, c.queueDelay = delay, 0
	}
	// The link has carried at least the average.
	averageRate := float64(c.sentBytes-c.history[0].sentBytes) / now.Sub(c.history[0].time).Seconds()
	capacity := max(float64(c.queuedBytes)/pauseLength.Seconds(), averageRate)
	switch {
	case c.maxDelay-delay < resumeDelay:
		c.nextPauseTime = now.Add(minRunTimeFactor * pauseLength)
	case c.isRateTooHigh:
		c.rate, c.decreaseTime = max(minEgressRate, capacityShare*min(c.rate, capacity)), now
	default: // downloads may not have caused the queue, so the rate keeps its growth
		c.rate = min(c.rate, max(initialEgressRate, capacity))
	}
}

// countBytesSince counts from the last update at or before startTime, or else from the oldest.
func (c *egressControl) countBytesSince(startTime time.Time) int64 {
	index := slices.IndexFunc(c.history, func(sample egressSample) bool { return sample.time.After(startTime) })
	return c.sentBytes - c.history[max(0, index-1)].sentBytes
}
