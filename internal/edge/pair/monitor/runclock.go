package monitor

import (
	"math/bits"
	"time"

	"leasefs/internal/core/sched"
)

const (
	// TickInterval is no multiple of the 100 ms period of a CPU quota, which would hide the throttling.
	TickInterval = 230 * time.Millisecond
	// MaxTickDelay is the delay above which a tick is late.
	MaxTickDelay = 50 * time.Millisecond
	// MaxHealthyTickCount is the most late ticks, among the last 32, of a process that gets enough CPU time.
	MaxHealthyTickCount = 2
	// starvedSlowdown divides the run clock's rate after a late tick. It is finite so that a starved process still detects failures.
	starvedSlowdown = 10
)

// RunClock measures the time in which the process has been able to run.
//
// A process that gets too little CPU time cannot tell a silent peer from an answer that it has not read yet.
// Failure detectors therefore use this clock, which slows down while the process is starved. Lease terms never do.
type RunClock struct {
	scheduler   sched.Scheduler
	tickTime    time.Duration // of the last tick, on the machine's clock
	tickRunTime time.Duration // the same moment on this clock
	lateTicks   uint32        // one bit for each recent tick; the lowest is the latest
}

// Start begins the first tick. The caller then calls RecordTick every TickInterval.
func (c *RunClock) Start() { c.tickTime = c.scheduler.Now() }

// RecordTick advances the clock.
func (c *RunClock) RecordTick() {
	now := c.scheduler.Now()
	c.tickRunTime = c.convertTime(now)
	if c.lateTicks <<= 1; now-c.tickTime > TickInterval+MaxTickDelay {
		c.lateTicks |= 1
	}
	c.tickTime = now
}

// Now reads the clock.
func (c *RunClock) Now() time.Duration { return c.convertTime(c.scheduler.Now()) }

func (c *RunClock) convertTime(machineTime time.Duration) time.Duration {
	return c.tickRunTime + min(machineTime-c.tickTime, TickInterval+MaxTickDelay)/c.GetSlowdown()
}

// GetSlowdown returns the factor that converts a timeout on this clock to one on the machine's.
func (c *RunClock) GetSlowdown() time.Duration {
	if c.lateTicks&1 != 0 || c.IsStarved() {
		return starvedSlowdown
	}
	return 1
}

// IsStarved reports whether half of the last eight ticks were late, which one pause cannot cause.
func (c *RunClock) IsStarved() bool { return bits.OnesCount8(uint8(c.lateTicks)) >= 4 }

// CountLateTicks returns how many of the last 32 ticks were late.
func (c *RunClock) CountLateTicks() uint32 { return uint32(bits.OnesCount32(c.lateTicks)) }
