package lease

import "time"

const (
	// MaxExtraTimeout bounds the time for which a slow peer hides its failure.
	MaxExtraTimeout = 25 * time.Second
	// OrdinaryRenewalLatency exceeds the latency of a renewal on the longest link to an unloaded hub.
	OrdinaryRenewalLatency = 500 * time.Millisecond

	extraTimeoutFactor = 8
	// The extra timeout falls by this multiple of the time between two observations.
	extraTimeoutDecayRate = 2
)

// AdaptiveTimeout lengthens the timeout of a failure detector after late responses, so that overload does not
// look like a failure. No lease term depends on it. The zero value adds nothing.
type AdaptiveTimeout struct {
	extra, observationTime time.Duration
}

// Observe records a response that arrived at now, lateness after it would have without overload. lateness may be negative.
func (a *AdaptiveTimeout) Observe(now, lateness time.Duration) {
	decayed := a.extra - extraTimeoutDecayRate*(now-a.observationTime)
	a.extra, a.observationTime = min(max(decayed, extraTimeoutFactor*lateness, 0), MaxExtraTimeout), now
}

// Extra returns what to add to the timeout. It does not change while the peer is silent.
func (a *AdaptiveTimeout) Extra() time.Duration { return a.extra }
