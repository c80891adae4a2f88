package leaseclient

import (
	"time"

	"leasefs/internal/edge/replica"
)

// Term is the period in which an office may use the leases of one shard. The zero value has ended.
type Term struct {
	// Duration is 0 until the first renewal that this machine's clock can vouch for.
	Duration time.Duration
	// Start and StandbyStart are the two machines' clocks, read before the last successful renewal was sent.
	Start        time.Duration
	StandbyStart replica.ClockReading
	// IsStandbyStartOld is set if the standby was absent at that renewal, so that StandbyStart may be much earlier than Start.
	IsStandbyStartOld bool
}

// GetRemaining returns the rest of the term by this machine's clock, or 0.
func (t *Term) GetRemaining(now time.Duration) time.Duration {
	return min(max(t.Start+t.Duration-now, 0), t.Duration)
}

// Extend applies the response to a renewal. A delayed response extends nothing. Without a reading of the standby's clock
// the last one stays: it precedes the renewal too, so a standby that returns during an outage can confirm a part of the term.
func (t *Term) Extend(renewed Term) {
	if renewed.StandbyStart.BootID == "" {
		renewed.StandbyStart, renewed.IsStandbyStartOld = t.StandbyStart, true
	}
	if t.Duration == 0 || renewed.Start >= t.Start {
		*t = renewed
	}
}
