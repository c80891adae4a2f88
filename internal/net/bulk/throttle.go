package bulk

import (
	"math"
	"slices"
	"time"
)

const (
	// The path is contended if it has a queue at less than contendedShare of its usual rate.
	contendedShare = 0.85
	// Prefetch is throttled until throttleTime after the last such queue.
	throttleTime = 2 * time.Second
	// Meanwhile it gets one grant in each trickleInterval, which is well below stallTimeout.
	trickleInterval = time.Second
	// The usual rate halves in usualRateHalfLife of throttling, so a link that has become slower is used again.
	usualRateHalfLife = 10 * time.Minute
)

// prefetchThrottle takes prefetch off a bottleneck that other traffic needs. It reads no clock.
//
// A scheduler ranks only its own office's transfers. If the hub's uplink is the bottleneck, each office's pacer would
// take a share of it, and prefetch in most offices would starve the awaited downloads of the others.
// See journal/shared-bottleneck.md.
type prefetchThrottle struct {
	usualRate          float64
	endTime, grantTime time.Duration
	// The pacer's state when prefetch began, or 0 and nil while the last grant was for another class.
	savedCapacity  float64
	savedEstimates []float64
}

// update is called after each update of p.
func (t *prefetchThrottle) update(p *pacer, now time.Duration) {
	if now == p.restartTime {
		*t = prefetchThrottle{usualRate: p.peakRate}
	}
	if t.usualRate = max(t.usualRate, p.averageRate); len(p.busyPeriod) > 0 && p.capacity < contendedShare*t.usualRate {
		t.endTime = now + throttleTime
	}
	if now < t.endTime {
		t.usualRate *= math.Exp2(-probeInterval.Seconds() / usualRateHalfLife.Seconds())
	}
}

// recordGrant lets the first download after a throttled prefetch start at the rate that it would have had without
// that prefetch. The other offices then see the contention, and throttle theirs.
func (t *prefetchThrottle) recordGrant(p *pacer, isPrefetch bool, now time.Duration) {
	t.grantTime = now
	switch {
	case isPrefetch && t.savedCapacity == 0:
		t.savedCapacity, t.savedEstimates = p.capacity, slices.Clone(p.estimates)
	case !isPrefetch:
		if now < t.endTime && t.savedCapacity > p.capacity {
			p.capacity, p.estimates = t.savedCapacity, t.savedEstimates
		}
		t.savedCapacity, t.savedEstimates = 0, nil
	}
}

func (t *prefetchThrottle) allowsGrant(now time.Duration) bool {
	return now >= t.endTime || now-t.grantTime >= trickleInterval
}
