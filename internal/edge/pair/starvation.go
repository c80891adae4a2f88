package pair

import (
	"errors"
	"math/bits"
	"time"

	"leasefs/internal/edge/replica"
)

// A process that gets too little CPU time cannot tell a silent peer from an answer that it has not read yet.
// Failure detectors therefore use the run clock, which slows down while the process is starved.
// Lease terms never do.
const (
	// tickInterval is no multiple of the 100 ms period of a CPU quota, which would hide the throttling.
	tickInterval = 230 * time.Millisecond
	// A tick is late if it is overdue by more than maxTickDelay.
	maxTickDelay = 50 * time.Millisecond
	// starvedSlowdown divides the run clock's rate after a late tick. It is finite so that a starved process still detects failures.
	starvedSlowdown = 10

	// A primary hands over if at least minSickTickCount of its last 32 ticks were late, and at most
	// maxHealthyTickCount of the standby's. The threshold is high because a failover ends open handles.
	minSickTickCount    = 24
	maxHealthyTickCount = 2
	// A partner with minSlowTickCount late ticks would delay saves, and be given up again.
	minSlowTickCount = 8
	// handoverTimeout is the time in which the standby must claim an epoch, or the primary resumes.
	handoverTimeout     = 4 * time.Second
	minHandoverInterval = time.Minute
	starvedRetryDelay   = 50 * time.Millisecond
)

var errStarved = errors.New("this machine gets too little CPU time, and hands over to its standby")

// runClock measures the time in which the process has been able to run.
type runClock struct {
	tickTime    time.Duration // of the last tick, on the machine's clock
	tickRunTime time.Duration // the same moment on this clock
	lateTicks   uint32        // one bit for each recent tick; the lowest is the latest
}

func (c *runClock) getSlowdown() time.Duration {
	if c.lateTicks&1 != 0 || c.isStarved() {
		return starvedSlowdown
	}
	return 1
}

// isStarved reports whether half of the last eight ticks were late, which one pause cannot cause.
func (c *runClock) isStarved() bool { return bits.OnesCount8(uint8(c.lateTicks)) >= 4 }

func (c *runClock) readTime(now time.Duration) time.Duration {
	return c.tickRunTime + min(now-c.tickTime, tickInterval+maxTickDelay)/c.getSlowdown()
}

func (c *runClock) recordTick(now time.Duration) {
	c.tickRunTime = c.readTime(now)
	if c.lateTicks <<= 1; now-c.tickTime > tickInterval+maxTickDelay {
		c.lateTicks |= 1
	}
	c.tickTime = now
}

func (m *Machine) readRunTimeLocked() time.Duration { return m.runClock.readTime(m.now()) }

// ReadRunTime implements replica.PrimaryTerm.
func (t *PrimaryTerm) ReadRunTime() time.Duration {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	return t.machine.readRunTimeLocked()
}

// retryWhileStarvedLocked repeats an idempotent, blocking call that may have failed because of this process's
// starvation or the partner's lateness, until timeout has passed on the run clock. attempt gets a timeout on the machine's clock.
func (m *Machine) retryWhileStarvedLocked(timeout time.Duration, attempt func(timeout time.Duration) error) error {
	extraTimeout := m.partner.timeout.Extra()
	if m.isOnlyPartnerStarvedLocked() && !m.hub.isUnreachable {
		extraTimeout = 0 // the hub is the faster second party
	}
	timeout += extraTimeout
	startTime, runDeadline := m.now(), m.readRunTimeLocked()+timeout
	for remaining := timeout; ; {
		err := attempt(remaining * m.runClock.getSlowdown())
		if err == nil {
			return nil
		}
		remaining = runDeadline - m.readRunTimeLocked()
		lostTime := m.now() - startTime - (timeout - remaining)
		if max(lostTime, extraTimeout) <= maxTickDelay && !m.runClock.isStarved() || remaining < starvedRetryDelay || !m.sleepLocked(starvedRetryDelay) {
			return err
		}
	}
}

// runStarvationMonitorLocked advances the run clock, and makes a starved primary hand over to a healthy standby.
func (m *Machine) runStarvationMonitorLocked() {
	for m.sleepLocked(tickInterval) {
		m.runClock.recordTick(m.now())
		lateTickCount := bits.OnesCount32(m.runClock.lateTicks)
		canStandbyClaim := m.isPairedLocked() && m.primaryTerm.epoch != 0 && !m.hub.isUnreachable
		if lateTickCount >= minSickTickCount && canStandbyClaim && m.partner.member.GetLateTickCount() <= maxHealthyTickCount &&
			m.now() >= m.handoverTime+minHandoverInterval {
			m.logger.Error("leaving the pair", "error", errStarved, "late_tick_count", lateTickCount)
			m.handoverTime = m.now()
			m.dropEpochLocked()
			m.endStreamLocked(m.stream, errStarved)
		}
	}
}

// isHandingOverLocked reports whether the machine must neither claim an epoch nor answer its partner.
func (m *Machine) isHandingOverLocked() bool {
	return m.primaryTerm != nil && m.now() < m.handoverTime+handoverTimeout
}

// isHubFasterThanPartnerLocked reports whether a healthy primary that writes through should leave a starved partner out.
func (m *Machine) isHubFasterThanPartnerLocked() bool {
	return m.primaryTerm.mode == replica.ModeWriteThrough && m.isOnlyPartnerStarvedLocked()
}

func (m *Machine) isOnlyPartnerStarvedLocked() bool {
	return m.partner.member.GetLateTickCount() >= minSlowTickCount &&
		bits.OnesCount32(m.runClock.lateTicks) <= maxHealthyTickCount
}
