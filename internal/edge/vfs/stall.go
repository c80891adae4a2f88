package vfs

import (
	"slices"
	"time"
)

// The kernel locks a directory during each lookup, create, unlink and rename. While one of them waits for the
// WAN, the next step of a colleague's save is held in the kernel, and her session would look idle.

const (
	// minStall is the duration above which an operation counts as having held others up.
	minStall = handOffDelay / 2
	// maxStall bounds how long other operations prolong a membership.
	maxStall = 8 * time.Second
)

// noteDirectoryLock records that the adapter holds a directory's lock until op returns.
func (fs *FileSystem) noteDirectoryLock(op *operation, directoryID string) {
	if !slices.Contains(op.lockedDirectories, directoryID) {
		op.lockedDirectories = append(op.lockedDirectories, directoryID)
		fs.directoryLockers[directoryID] = append(fs.directoryLockers[directoryID], op)
	}
}

// mayBeHeldUp reports whether a member's next step may be waiting behind op.
func (fs *FileSystem) mayBeHeldUp(joined *member, op *operation) bool {
	return op.start-joined.activityTime <= sessionLinger && fs.now()-joined.ownActivityTime < maxStall
}

// isStalled reports whether a session's idle time must not count at present.
func (fs *FileSystem) isStalled(idle *session) bool {
	return slices.ContainsFunc(idle.members, func(joined *member) bool { return fs.isMemberStalled(idle, joined) })
}

func (fs *FileSystem) isMemberStalled(idle *session, joined *member) bool {
	return slices.ContainsFunc(fs.directoryLockers[idle.key.DirectoryID], func(op *operation) bool { return fs.mayBeHeldUp(joined, op) })
}

// noteDirectoryUnlocks restarts the idle time of the sessions that op may have held up.
func (fs *FileSystem) noteDirectoryUnlocks(op *operation) {
	for _, directoryID := range op.lockedDirectories {
		fs.directoryLockers[directoryID] = slices.DeleteFunc(fs.directoryLockers[directoryID], func(other *operation) bool { return other == op })
		if len(fs.directoryLockers[directoryID]) == 0 {
			delete(fs.directoryLockers, directoryID)
		}
		if fs.now()-op.start < minStall {
			continue
		}
		for _, session := range fs.sessions[directoryID] {
			for _, joined := range session.members {
				if fs.mayBeHeldUp(joined, op) {
					fs.restartIdleTime(session, joined)
				}
			}
		}
	}
	if len(op.lockedDirectories) > 0 && len(fs.recalls) > 0 {
		fs.changed.Broadcast()
	}
}

func (fs *FileSystem) restartIdleTime(idle *session, joined *member) {
	idle.activityTime, idle.stallEndTime, joined.activityTime = fs.now(), fs.now(), fs.now()
}

// notePause restarts all idle times if this process has not run for a while, since the applications
// could not reach it either. While there are sessions it is called every pollInterval.
func (fs *FileSystem) notePause() {
	if fs.now()-fs.runTime > sessionLinger {
		for _, session := range fs.listSessions(func(*session) bool { return true }) {
			for _, joined := range session.members {
				fs.restartIdleTime(session, joined)
			}
		}
	}
	fs.runTime = fs.now()
}
