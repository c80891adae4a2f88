// Package lease decides which office may write a name, and for how long.
//
// It reads no clock and performs no I/O. Times are readings of the caller's monotonic clock.
//
// Invariant: a name has at most one holder, and each new grant has a higher fence than all before it.
//
// Invariant: an unreleased name is regranted only after its session has expired, which takes at least
// ComputeRegrantWait(term) after the last renewal, on whichever leaders' clocks that time is counted.
package lease

import "time"

const (
	// ClockDriftPercent bounds how much faster or slower than true time any clock runs.
	ClockDriftPercent = 10
	// Slack covers the time between a holder's check of its clock and the action that depends on it.
	Slack = 250 * time.Millisecond
	// MaxTerm keeps every computation on terms far from overflow.
	MaxTerm = 30 * 24 * time.Hour
)

// ComputeRegrantWait returns W = T(1+ρ)/(1−ρ) + ε, rounded up: the time on the fastest grantor's clock
// after which term has passed on the slowest holder's clock.
func ComputeRegrantWait(term time.Duration) time.Duration {
	const fast, slow = 100 + ClockDriftPercent, 100 - ClockDriftPercent
	return (term*fast+slow-1)/slow + Slack
}

// ComputeMinElapsed returns the time that passes on the slowest clock while elapsed passes on the fastest, rounded down.
func ComputeMinElapsed(elapsed time.Duration) time.Duration {
	return elapsed / (100 + ClockDriftPercent) * (100 - ClockDriftPercent)
}
