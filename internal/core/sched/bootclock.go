package sched

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxClockError bounds the lag of a bootClock's calibration, and the suspend that it overlooks until the next.
	maxClockError       = time.Millisecond
	calibrationInterval = 100 * time.Millisecond
)

// bootClock reads CLOCK_BOOTTIME, usually without a system call. That clock is Go's monotonic one plus an offset that
// grows only in a suspend. A suspend also moves the wall clock against the monotonic one, and Go reads both cheaply.
type bootClock struct {
	readBootTime func() time.Duration
	readGoClocks func() (monotonic, wall time.Duration)
	latest       atomic.Pointer[calibration]
}

// calibration has the offsets of two clocks from a reading of the monotonic one.
type calibration struct{ monotonic, bootOffset, wallOffset time.Duration }

func (c *bootClock) read() time.Duration {
	for {
		known := c.latest.Load()
		monotonic, wall := c.readGoClocks()
		if known != nil && monotonic-known.monotonic < calibrationInterval && (wall-monotonic-known.wallOffset).Abs() < maxClockError {
			return monotonic + known.bootOffset
		}
		bootTime := c.readBootTime()
		if end, _ := c.readGoClocks(); end-monotonic < maxClockError {
			next := &calibration{monotonic: monotonic, bootOffset: bootTime - end, wallOffset: wall - monotonic}
			if known != nil {
				next.bootOffset = max(next.bootOffset, known.bootOffset) // each is a lower bound
			}
			c.latest.CompareAndSwap(known, next)
		}
	}
}

var (
	systemClock      = bootClock{readBootTime: readBootTime, readGoClocks: readGoClocks}
	processStartTime = time.Now()
)

func readGoClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(processStartTime), time.Duration(now.UnixNano())
}

func readBootTime() time.Duration {
	var now unix.Timespec
	// The call never blocks. Unlike unix.ClockGettime, a raw one does not wake the runtime's monitor thread.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); err != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}
