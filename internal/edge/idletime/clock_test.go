package idletime_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/idletime"
)

// tickingClock records when each timer expires.
type tickingClock struct {
	idletime.Tracker
	now         time.Duration
	expiryTimes map[*idletime.Timer]time.Duration
}

func (c *tickingClock) runFor(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; {
		c.now += time.Millisecond
		for timer := c.PopExpired(c.now); timer != nil; timer = c.PopExpired(c.now) {
			c.expiryTimes[timer] = c.now
		}
	}
}

func (c *tickingClock) lockDirectory(call idletime.Call, directoryID string, duration time.Duration) {
	c.BeginCall(&call, directoryID, c.now)
	c.runFor(duration)
	c.EndCall(&call, c.now)
}

func TestTimerCountsOnlyTimeInWhichACallCouldArrive(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		disturb  func(*tickingClock)
		expected time.Duration
	}{
		"a short call":      {func(c *tickingClock) { c.lockDirectory(idletime.Call{}, "site", 4*millisecond) }, time.Second},
		"a long call":       {func(c *tickingClock) { c.lockDirectory(idletime.Call{}, "site", 5*time.Second) }, 6050 * millisecond},
		"another directory": {func(c *tickingClock) { c.lockDirectory(idletime.Call{}, "other", 5*time.Second) }, time.Second},
		"a deadlocked call": {func(c *tickingClock) { c.lockDirectory(idletime.Call{}, "site", 2*time.Minute) }, time.Minute},
		"a pause":           {func(c *tickingClock) { c.now += 5 * time.Second }, 6001 * millisecond},
		"a call that waits for the timer": {func(c *tickingClock) {
			c.lockDirectory(idletime.Call{UID: 1, IsAwaitingTimers: new(true)}, "site", 5*time.Second)
		}, time.Second},
		"a call within another": {func(c *tickingClock) {
			var outer idletime.Call
			c.BeginCall(&outer, "site", c.now)
			c.runFor(3 * time.Second)
			c.lockDirectory(idletime.Call{}, "site", time.Second)
			c.runFor(3 * time.Second)
			c.EndCall(&outer, c.now)
		}, 8050 * millisecond},
		"a program that keeps the directory locked": {func(c *tickingClock) {
			for range 100 {
				c.lockDirectory(idletime.Call{}, "site", 100*millisecond)
			}
		}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			clock, timer := &tickingClock{expiryTimes: map[*idletime.Timer]time.Duration{}}, &idletime.Timer{DirectoryID: "site", UID: 1}
			clock.Restart(timer, time.Second, 0)
			test.disturb(clock)
			clock.runFor(2 * time.Second)
			require.Equal(t, test.expected, clock.expiryTimes[timer])
			require.False(t, clock.HasTimers())
		})
	}
}

func TestFileThatIsRewrittenForEverStopsBeingRecent(t *testing.T) {
	clock := &tickingClock{expiryTimes: map[*idletime.Timer]time.Duration{}}
	temporary := &idletime.Temporary{Timer: idletime.Timer{Name: "job.tmp"}}
	clock.AddTemporary(temporary, 0)
	for second := range 10 {
		require.Equal(t, second < 5, clock.IsRecent(temporary, clock.now), "after %d s", second)
		clock.NoteWrite(temporary.Key(), clock.now)
		clock.runFor(time.Second)
	}
}
