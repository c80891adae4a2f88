package blob

import (
	"math/bits"
	"time"
)

const (
	// A request is late after lateFactor times the least latency of its size, plus lateMargin. An unloaded cloud
	// service exceeds that in about one request of ten, which leaves the window at its maximum.
	lateFactor = 3
	lateMargin = 30 * time.Millisecond
	// A least latency is forgotten after one to two latencyTerms, in case the store has become slower.
	latencyTerm        = 5 * time.Minute
	lateDecreaseFactor = 0.9
	initialWindow      = 8
)

// backgroundWindow limits the background requests in one direction to what the store serves without a queue.
// A store whose network or disks are saturated refuses nothing, and divides its bandwidth among all requests
// in progress. See journal/hub-knee.md. It reads no clock.
type backgroundWindow struct {
	size        float64
	activeCount int
	// The least latencies of this term and of the previous one, by the bit length of the byte count. 0 is unknown.
	minLatencies [2][bits.UintSize + 1]time.Duration
	termEndTime  time.Time
}

// recordLatency takes the successful requests of both classes.
func (w *backgroundWindow) recordLatency(byteCount int, latency time.Duration, now time.Time) {
	if now.After(w.termEndTime) {
		w.minLatencies[1], w.termEndTime = w.minLatencies[0], now.Add(latencyTerm)
		clear(w.minLatencies[0][:])
	}
	sizeClass := bits.Len(uint(byteCount))
	if current := &w.minLatencies[0][sizeClass]; *current == 0 || latency < *current {
		*current = max(latency, 1)
	}
	// A larger request bounds the latency of a size that has only been seen during an overload.
	minLatency := latency
	for _, latencies := range &w.minLatencies {
		for _, other := range latencies[sizeClass:] {
			if other > 0 {
				minLatency = min(minLatency, other)
			}
		}
	}
	if latency > lateFactor*minLatency+lateMargin {
		w.size = max(1, w.size*lateDecreaseFactor)
	} else {
		// Only a size that has been in use is known to be safe.
		w.size = min(w.size+1/max(1, initialWindow/w.size), float64(initialWindow+2*w.activeCount), maxStoreRequests)
	}
}
