package leaseclient

import (
	"time"

	"leasefs/internal/core/lease"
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
	// HubTime is the hub's wall clock at that renewal, in Unix nanoseconds.
	HubTime int64

	firstRenewal *renewalTimes // the first with the present StandbyStart in this process, or nil
}

type renewalTimes struct {
	start   time.Duration
	hubTime int64
}

// GetStandbyDuration returns the length of the term on the standby's clock, counted from StandbyStart. It includes the time
// from that reading to the last renewal, as far as both this machine's clock and the hub's have measured it.
func (t *Term) GetStandbyDuration() time.Duration {
	if t.firstRenewal == nil {
		return t.Duration
	}
	elapsed := min(t.Start-t.firstRenewal.start, time.Duration(t.HubTime-t.firstRenewal.hubTime))
	return t.Duration + lease.ComputeMinElapsed(max(elapsed, 0))
}

// GetRemaining returns the rest of the term by this machine's clock, or 0.
func (t *Term) GetRemaining(now time.Duration) time.Duration {
	return min(max(t.Start+t.Duration-now, 0), t.Duration)
}

// Extend applies the response to a renewal. A delayed response extends nothing. Without a reading of the standby's clock
// the last one stays: it precedes the renewal too, so a standby that returns during an outage can confirm a part of the term.
func (t *Term) Extend(renewed Term) {
	if renewed.StandbyStart.BootID == "" {
		renewed.StandbyStart, renewed.IsStandbyStartOld, renewed.firstRenewal = t.StandbyStart, true, t.firstRenewal
	}
	if renewed.firstRenewal == nil {
		renewed.firstRenewal = &renewalTimes{renewed.Start, renewed.HubTime}
	}
	if t.Duration == 0 || renewed.Start >= t.Start {
		*t = renewed
	}
}
