package procinfo

import "golang.org/x/sys/unix"

// IsWritingAtOffset reports whether the thread is blocked in a pwritev2(2) with RWF_NOAPPEND, which overrides the O_APPEND of its descriptor.
func IsWritingAtOffset(threadID uint32) bool {
	const flagsIndex = 5
	number, arguments := ReadSystemCall(threadID)
	return number == unix.SYS_PWRITEV2 && arguments[flagsIndex]&unix.RWF_NOAPPEND != 0
}
