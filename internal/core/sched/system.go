package sched

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"
)

// System is the Scheduler of a real process.
type System struct {
	bootID string
}

// NewSystem returns a Scheduler backed by goroutines and CLOCK_BOOTTIME.
func NewSystem() (*System, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, fmt.Errorf("read boot ID: %w", err)
	}
	return &System{bootID: strings.TrimSpace(string(bootID))}, nil
}

// Now implements Scheduler. Go's own monotonic clock stops during suspend, which would stretch a lease.
func (*System) Now() time.Duration { return systemClock.read() }

// BootID implements Scheduler.
func (s *System) BootID() string { return s.bootID }

// WallTime implements Scheduler.
func (*System) WallTime() time.Time { return time.Now() }

// Uint64 implements Scheduler with the runtime's ChaCha8 generator, which the kernel seeds.
func (*System) Uint64() uint64 { return rand.Uint64() }

// Go implements Scheduler.
func (*System) Go(task func()) { go task() }

// Sleep implements Scheduler.
func (*System) Sleep(duration time.Duration) { time.Sleep(duration) }

// NewCond implements Scheduler.
func (*System) NewCond(locker sync.Locker) Cond { return &systemCond{locker: locker} }

type systemCond struct {
	locker sync.Locker
	signal chan struct{} // guarded by locker; nil while nobody waits
}

func (c *systemCond) Wait() { c.waitOrExpire(nil) }

func (c *systemCond) WaitTimeout(timeout time.Duration) { c.waitOrExpire(time.After(timeout)) }

func (c *systemCond) waitOrExpire(expired <-chan time.Time) {
	if c.signal == nil {
		c.signal = make(chan struct{})
	}
	signal := c.signal
	RunUnlocked(c.locker, func() {
		select {
		case <-signal:
		case <-expired:
		}
	})
}

func (c *systemCond) Broadcast() {
	if c.signal != nil {
		close(c.signal)
		c.signal = nil
	}
}
