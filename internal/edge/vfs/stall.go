package vfs

import (
	"slices"
	"time"
)

// The kernel locks a directory during each lookup, listing, create, unlink and rename. While one of them
// waits for the WAN, the next step of a colleague's save is queued in the kernel, where this process cannot
// see it. Idle time therefore counts only while the directory is unlocked and this process is running.

const (
	// minStall is the shortest operation that is subtracted from idle times.
	minStall = 5 * time.Millisecond
	// maxStallsPerUser lets idle time advance in a directory that a program keeps locked. The kernel's lock
	// is fair, so a queued call would have run before this many later requests of one user.
	maxStallsPerUser = 16
	// maxStall is the timeout of an SMB request. It ends any deadlock in which an operation waits for an idle timer that it has stopped.
	maxStall = time.Minute
	// minPause is how late a timer must fire to show that this process has not been running.
	minPause = 50 * time.Millisecond
)

// idleTimer measures for how long an application could have made its next call in a directory, and has not.
type idleTimer struct {
	uid         uint32
	resetTime   time.Duration
	idleTime    time.Duration // as of updateTime
	updateTime  time.Duration
	stallCounts map[uint32]int // by the UID of the operations that locked the directory
}

func (fs *FileSystem) newIdleTimer(uid uint32) idleTimer {
	return idleTimer{uid: uid, resetTime: fs.now(), updateTime: fs.now()}
}

// measureIdleTime brings timer up to date and returns its idle time.
func (fs *FileSystem) measureIdleTime(timer *idleTimer, directoryID string) time.Duration {
	fs.notePause()
	fs.advanceIdleTimer(timer, directoryID, fs.runTime)
	return timer.idleTime
}

// advanceIdleTimer brings timer up to date. The time after stallTime does not count.
func (fs *FileSystem) advanceIdleTimer(timer *idleTimer, directoryID string, stallTime time.Duration) {
	for _, op := range fs.directoryLockers[directoryID] {
		isAwaitingTimer := op.endsSessions && op.UID == timer.uid
		if !isAwaitingTimer && timer.stallCounts[op.UID] < maxStallsPerUser && timer.updateTime-op.start < maxStall {
			stallTime = min(stallTime, op.start)
		}
	}
	timer.idleTime += max(stallTime-timer.updateTime, 0)
	timer.updateTime = fs.now()
}

// listIdleTimers returns the timers of a directory in no particular order.
func (fs *FileSystem) listIdleTimers(directoryID string) []*idleTimer {
	var timers []*idleTimer
	for _, session := range fs.sessions[directoryID] {
		for _, joined := range session.members {
			timers = append(timers, &joined.idleTimer)
		}
	}
	for _, retry := range fs.expectedRetries[directoryID] {
		timers = append(timers, &retry.idleTimer)
	}
	return timers
}

// noteDirectoryLock records that the adapter holds a directory's lock until op returns.
func (fs *FileSystem) noteDirectoryLock(op *operation, directoryID string) {
	if !slices.Contains(op.lockedDirectories, directoryID) {
		op.lockedDirectories = append(op.lockedDirectories, directoryID)
		fs.directoryLockers[directoryID] = append(fs.directoryLockers[directoryID], op)
	}
}

// noteDirectoryUnlocks subtracts the duration of op from the idle times in its directories.
func (fs *FileSystem) noteDirectoryUnlocks(op *operation) {
	for _, directoryID := range op.lockedDirectories {
		if fs.now()-op.start >= minStall {
			fs.notePause()
			for _, timer := range fs.listIdleTimers(directoryID) {
				fs.advanceIdleTimer(timer, directoryID, fs.now())
				fs.countStall(timer, op)
			}
		}
		fs.directoryLockers[directoryID] = slices.DeleteFunc(fs.directoryLockers[directoryID], func(other *operation) bool { return other == op })
		if len(fs.directoryLockers[directoryID]) == 0 {
			delete(fs.directoryLockers, directoryID)
		}
	}
	if len(op.lockedDirectories) > 0 && len(fs.recalls) > 0 {
		fs.changed.Broadcast()
	}
}

// countStall records that op has stopped timer.
func (fs *FileSystem) countStall(timer *idleTimer, op *operation) {
	// The kernel takes some time to pass its lock on, and those gaps must not add up to a hand-off.
	if fs.now()-op.start >= handOffDelay/2 && timer.idleTime < handOffDelay && timer.stallCounts[op.UID] < maxStallsPerUser {
		timer.idleTime = 0
	}
	// During the first sessionLinger, the application may not have made its call yet.
	if fs.now()-timer.resetTime > sessionLinger {
		if timer.stallCounts == nil {
			timer.stallCounts = map[uint32]int{}
		}
		timer.stallCounts[op.UID]++
	}
}

// notePause subtracts from all idle times a period in which this process has not run, since the applications
// could not reach it either. While there are idle timers it is called every pollInterval.
func (fs *FileSystem) notePause() {
	if fs.now()-fs.runTime > pollInterval+minPause {
		subtractPause := func(directoryID string) {
			for _, timer := range fs.listIdleTimers(directoryID) {
				fs.advanceIdleTimer(timer, directoryID, fs.runTime)
			}
		}
		for directoryID := range fs.sessions {
			subtractPause(directoryID)
		}
		for directoryID := range fs.expectedRetries {
			subtractPause(directoryID)
		}
	}
	fs.runTime = fs.now()
}

func (fs *FileSystem) hasIdleTimers() bool {
	return len(fs.sessions) > 0 || len(fs.expectedRetries) > 0
}

// runIdleTimers ends the edit sessions and the expected retries that have been idle for long enough.
func (fs *FileSystem) runIdleTimers() {
	for !fs.isClosed && fs.hasIdleTimers() {
		fs.notePause()
		fs.expireSessions()
		fs.expireRetries()
		fs.sleep(pollInterval)
	}
	fs.areIdleTimersRunning = false
}

// startIdleTimers must be called whenever an edit session or an expected retry is added.
func (fs *FileSystem) startIdleTimers() {
	if !fs.areIdleTimersRunning {
		fs.areIdleTimersRunning, fs.runTime = true, fs.now()
		fs.spawn(fs.runIdleTimers)
	}
}
