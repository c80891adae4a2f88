package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// processCPUMeter implements pair.CPUMeter with the kernel's account of this process.
type processCPUMeter struct{}

func (processCPUMeter) ReadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // fails only for an unknown clock
	return time.Duration(reading.Nano())
}

func (m processCPUMeter) MeasureCPUShare(duration time.Duration) float64 {
	startTime, startCPUTime := time.Now(), m.ReadCPUTime()
	for time.Since(startTime) < duration {
		for sliceStart := time.Now(); time.Since(sliceStart) < time.Millisecond; { //nolint:revive // the busy loop is the measurement
		}
		runtime.Gosched() // the saves of the primary go first
	}
	return float64(m.ReadCPUTime()-startCPUTime) / float64(time.Since(startTime))
}
