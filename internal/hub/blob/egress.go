package blob

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	egressUpdateInterval = 25 * time.Millisecond
	// maxEgressDelay is above that of a delayed TCP acknowledgement, and below the lateness that Raft's peers notice.
	maxEgressDelay       = 60 * time.Millisecond
	egressDecreaseFactor = 0.8
	egressGrowthFactor   = 1.005 // for each update
	egressFeedbackTime   = 700 * time.Millisecond
	// Growth accelerates after steadyGrowthTime, which undoes two decreases, because the delay then had another cause.
	steadyGrowthTime = 2 * time.Second
	// The sent rate is averaged over egressAveragingTime, and the usual rate over usualRateTime.
	egressAveragingTime = 300 * time.Millisecond
	usualRateTime       = 10 * time.Second
	// minUsualShare of the highest usual rate is sent whatever the delay, whose cause may lie elsewhere.
	minUsualShare = 0.4
	minEgressRate = 1 << 20
	// The limit and the highest rate are forgotten egressLimitTerm after the last decrease.
	egressLimitTerm = 10 * time.Second
)

// egressLimiter keeps the queue of a saturated network interface in this process, where only downloads wait. In the network
// it would also delay Raft and heartbeats, and the node would count as failed. Each filer probes the path to one node, so
// the filers do not see that queue. See journal/hub-knee.md.
type egressLimiter struct {
	measureDelay func() time.Duration
	tokens       *rate.Limiter

	mutex                         sync.Mutex // guards the fields below
	updateTime, decreaseTime      time.Time
	lastDelay, decreaseDelay      time.Duration
	sentBytes                     int // since updateTime
	sentRate, usualRate, peakRate float64
}

// newEgressLimiter returns nil, which never waits, if measureDelay is nil.
func newEgressLimiter(measureDelay func() time.Duration) *egressLimiter {
	if measureDelay == nil {
		return nil
	}
	return &egressLimiter{measureDelay: measureDelay, tokens: rate.NewLimiter(rate.Inf, frameBytes), updateTime: time.Now()}
}

// wait precedes the sending of byteCount bytes.
func (l *egressLimiter) wait(ctx context.Context, byteCount int) error {
	for ; l != nil && byteCount > 0; byteCount -= frameBytes {
		if err := l.tokens.WaitN(ctx, min(byteCount, frameBytes)); err != nil {
			return err
		}
		l.recordBytes(min(byteCount, frameBytes))
	}
	return nil
}

func (l *egressLimiter) recordBytes(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentBytes += byteCount
	now := time.Now()
	elapsed := now.Sub(l.updateTime)
	if elapsed < egressUpdateInterval {
		return
	}
	sample := float64(l.sentBytes) / elapsed.Seconds()
	l.sentRate += (sample - l.sentRate) * min(1, elapsed.Seconds()/egressAveragingTime.Seconds())
	l.usualRate += (sample - l.usualRate) * min(1, elapsed.Seconds()/usualRateTime.Seconds())
	l.updateTime, l.sentBytes, l.peakRate = now, 0, max(l.peakRate, l.usualRate)
	limit, sinceDecrease := float64(l.tokens.Limit()), now.Sub(l.decreaseTime)
	delay := l.measureDelay()
	switch {
	case delay > maxEgressDelay:
		// A decrease shows only when the queue before it has drained, and TCP's average falls later still.
		if delay > l.lastDelay && (sinceDecrease > egressFeedbackTime || delay > 2*l.decreaseDelay) {
			if limit == float64(rate.Inf) {
				limit = l.sentRate
			}
			limit = max(egressDecreaseFactor*min(limit, max(l.sentRate, egressDecreaseFactor*limit)), minUsualShare*l.peakRate, minEgressRate)
			l.decreaseTime, l.decreaseDelay = now, delay
		}
	case sinceDecrease > egressLimitTerm:
		limit, l.peakRate = float64(rate.Inf), l.usualRate
	case l.sentRate > egressDecreaseFactor*limit:
		acceleration := math.Pow(max(1, sinceDecrease.Seconds()/steadyGrowthTime.Seconds()), 3)
		limit *= 1 + acceleration*(egressGrowthFactor-1)*min(elapsed, egressAveragingTime).Seconds()/egressUpdateInterval.Seconds()
	}
	l.lastDelay = delay
	l.tokens.SetLimit(rate.Limit(limit))
}
