package procinfo

import "golang.org/x/sys/unix"

// ReadUnlinkedPath returns the path argument of the unlinkat(2) in which the thread is blocked, or else "".
func ReadUnlinkedPath(threadID uint32) string {
	if number, arguments := ReadSystemCall(threadID); number == unix.SYS_UNLINKAT {
		return ReadPathArgument(threadID, arguments[1])
	}
	return ""
}
