package pair

import (
	"errors"
	"time"

	"leasefs/internal/edge/pair/monitor"
)

const (
	// A primary hands over if at least minStarvedTickCount of its last 32 ticks were late, and at most
	// monitor.MaxHealthyTickCount of the standby's. The threshold is high because a failover ends open handles.
	minStarvedTickCount = 24
	// handoverTimeout is the time in which the standby must claim an epoch, or the primary resumes.
	handoverTimeout     = 4 * time.Second
	minHandoverInterval = time.Minute
)

var errStarved = errors.New("this machine gets too little CPU time, and hands over to its standby")

// runStarvationMonitorLocked advances the run clock, and makes a starved primary hand over to a healthy standby.
func (m *Machine) runStarvationMonitorLocked() {
	for m.monitor.Sleep(monitor.TickInterval) {
		m.monitor.RunClock().RecordTick()
		lateTickCount := m.monitor.RunClock().CountLateTicks()
		canStandbyClaim := m.getSenderLocked().IsPaired() && m.primaryTerm.epoch != 0 && !m.registry.IsUnreachable()
		if lateTickCount >= minStarvedTickCount && canStandbyClaim && m.partner.Member().GetLateTickCount() <= monitor.MaxHealthyTickCount &&
			m.monitor.Now() >= m.handoverTime+minHandoverInterval {
			m.monitor.Logger.Error("leaving the pair", "error", errStarved, "late_tick_count", lateTickCount)
			m.handoverTime = m.monitor.Now()
			m.leavePairLocked(errStarved)
		}
	}
}

// isHandingOverLocked reports whether the machine must neither claim an epoch nor answer its partner.
func (m *Machine) isHandingOverLocked() bool {
	return m.primaryTerm != nil && m.monitor.Now() < m.handoverTime+handoverTimeout
}
