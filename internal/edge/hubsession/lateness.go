package hubsession

import (
	"time"

	"leasefs/internal/core/lease"
)

// ordinaryOwnLateness exceeds the run time that a process loses with one late timer tick.
const ordinaryOwnLateness = 250 * time.Millisecond

// ownLateness follows how far this process runs behind, for lack of CPU time or because calls queue for the mutex.
type ownLateness struct {
	timeout       lease.AdaptiveTimeout
	lostTime      time.Duration // by which the run clock was behind the machine's at the last measurement
	isMeasured    bool
	isProbeQueued bool
	probeTime     time.Duration // when the last probe joined the queue of users' calls
}

// MeasureOwnLateness precedes each round of heartbeats. The hub thus hears of an overload with the first heartbeat
// after its start, and not only after a late response.
func (h *Sessions) MeasureOwnLateness() {
	own, now := &h.lateness, h.monitor.Now()
	observeLateness := func(lateness time.Duration) { own.timeout.Observe(h.monitor.Now(), lateness-ordinaryOwnLateness) }
	lostTime := now - h.primaryTerm.ReadRunTime()
	if own.isMeasured {
		observeLateness(lostTime - own.lostTime)
	}
	if own.lostTime, own.isMeasured = lostTime, true; own.isProbeQueued {
		observeLateness(now - own.probeTime)
		return
	}
	own.isProbeQueued, own.probeTime = true, now
	h.monitor.Spawn(func() {
		own.isProbeQueued = false
		observeLateness(h.monitor.Now() - now)
	})
}

// GetExtraTimeout returns how much longer than usual this office may take to act in shard, because it or the shard has been late.
func (h *Sessions) GetExtraTimeout(shard *Shard) time.Duration {
	return max(shard.GetExtraTimeout(), h.lateness.timeout.Extra())
}
