// Package idletime measures for how long an application could have made its next call in a directory, and runs timers on that time.
// It also remembers the latest temporary files of each user, which it ages in the same way.
//
// It reads no clock and performs no I/O. Time arrives as an argument, and the caller serializes all calls.
//
// Invariant: idle time advances only while this process is running and the kernel could deliver the application's call.
package idletime

import (
	"slices"
	"time"
)

// The kernel locks a directory during each lookup, listing, create, unlink and rename. While one of them
// waits for the WAN, the next step of another user's save is queued in the kernel, where this process cannot
// see it. Idle time therefore counts only while the directory is unlocked and this process is running.

const (
	// TickInterval is the longest time between two calls of Clock.PopExpired while timers run.
	TickInterval = 100 * time.Millisecond
	// minPause is how late a tick must be to show that this process has not been running.
	minPause = 50 * time.Millisecond
	// minStall is the shortest call that is subtracted from idle times.
	minStall = 5 * time.Millisecond
	// lockTransferTime is added to a call of at least that length. The kernel takes some time to pass its lock
	// on, and those gaps must not add up to a hand-off.
	lockTransferTime = 50 * time.Millisecond
	// maxStall is the timeout of an SMB request. It ends any deadlock in which a call waits for a timer that it has stopped.
	maxStall = time.Minute
	// maxStallsPerUser lets idle time advance in a directory that a program keeps locked. The kernel's lock
	// is fair, so a queued call would have run before this many later calls of one user.
	maxStallsPerUser = 16
)

// Clock measures idle time in each directory, and runs timers on it. The zero value is ready for use.
// Internally it uses run time, which is the caller's time without the pauses of this process.
type Clock struct {
	lastTime, pausedTime time.Duration
	directories          map[string]*directory // those with a timer or a call
	queues               queueHeap
}

type directory struct {
	id    string
	calls []*Call // in order of their start
	// stalledTime is the total length of the stalls before stallEndTime.
	stalledTime, stallEndTime time.Duration
	stallStartTimes           map[uint32][]time.Duration // the last few of each UID
	// Every call that was queued in the kernel at servedTime has since got the lock.
	servedTime time.Duration
	queues     map[time.Duration]*queue // by timeout
}

// Call is a call during which the kernel holds the lock on a directory.
type Call struct {
	UID uint32
	// IsAwaitingTimers, if set, says whether the call waits for its own user's timers, which it then does not stop.
	IsAwaitingTimers *bool
	directory        *directory
	startTime        time.Duration
}

// mark is an instant from which idle time is measured.
type mark struct{ runTime, idleTime time.Duration }

// advance returns the run time at now.
func (c *Clock) advance(now time.Duration) time.Duration {
	if gap := now - c.lastTime; gap > TickInterval+minPause && c.HasTimers() {
		c.pausedTime += gap
	}
	c.lastTime = now
	return now - c.pausedTime
}

func (c *Clock) openDirectory(directoryID string) *directory {
	if c.directories == nil {
		c.directories = map[string]*directory{}
	}
	if c.directories[directoryID] == nil {
		c.directories[directoryID] = &directory{id: directoryID}
	}
	return c.directories[directoryID]
}

func (c *Clock) dropDirectoryIfUnused(unused *directory) {
	if len(unused.calls) == 0 && len(unused.queues) == 0 {
		delete(c.directories, unused.id)
	}
}

// BeginCall stops the idle time of a directory until EndCall.
func (c *Clock) BeginCall(call *Call, directoryID string, now time.Duration) {
	call.directory, call.startTime = c.openDirectory(directoryID), c.advance(now)
	call.directory.calls = append(call.directory.calls, call)
}

// DirectoryID returns the argument of BeginCall.
func (c *Call) DirectoryID() string { return c.directory.id }

// EndCall subtracts the duration of call from the idle times in its directory, unless it was short.
func (c *Clock) EndCall(call *Call, now time.Duration) {
	locked, runTime := call.directory, c.advance(now)
	if duration := runTime - call.startTime; duration >= minStall {
		// An earlier call that is still in progress has kept the directory locked since its own start.
		startTime := min(call.startTime, locked.findStallStart(runTime, func(*Call) bool { return true }))
		endTime := call.startTime + min(duration, maxStall)
		if duration >= lockTransferTime {
			endTime += lockTransferTime
		}
		locked.stalledTime += max(endTime-max(startTime, locked.stallEndTime), 0)
		locked.stallEndTime = max(locked.stallEndTime, endTime)
		locked.countStall(call)
	}
	locked.calls = slices.DeleteFunc(locked.calls, func(other *Call) bool { return other == call })
	c.dropDirectoryIfUnused(locked)
}

func (d *directory) countStall(call *Call) {
	if d.stallStartTimes == nil {
		d.stallStartTimes = map[uint32][]time.Duration{}
	}
	d.stallStartTimes[call.UID] = append(d.stallStartTimes[call.UID], call.startTime)
	if startTimes := d.stallStartTimes[call.UID]; len(startTimes) == maxStallsPerUser {
		d.servedTime, d.stallStartTimes[call.UID] = max(d.servedTime, startTimes[0]), startTimes[1:]
	}
}

// findStallStart returns the start of the oldest call in progress that isCounted, or runTime.
func (d *directory) findStallStart(runTime time.Duration, isCounted func(*Call) bool) time.Duration {
	for _, call := range d.calls {
		if runTime-call.startTime < maxStall && isCounted(call) {
			return call.startTime
		}
	}
	return runTime
}

func (d *directory) newMark(uid uint32, runTime time.Duration) mark {
	stallStartTime := d.findStallStart(runTime, func(call *Call) bool {
		return call.UID != uid || call.IsAwaitingTimers == nil || !*call.IsAwaitingTimers
	})
	return mark{runTime, max(stallStartTime, d.stallEndTime) - d.stalledTime}
}

// measureIdleTime returns for how long since start a user could have made a call in the directory.
func (d *directory) measureIdleTime(start mark, uid uint32, runTime time.Duration) time.Duration {
	// During the first Linger, the application may not have made its call yet.
	if d.servedTime > start.runTime+Linger {
		return max(d.servedTime-start.runTime, d.newMark(uid, runTime).idleTime-start.idleTime)
	}
	return max(d.newMark(uid, runTime).idleTime-start.idleTime, 0)
}
