package procinfo

import "golang.org/x/sys/unix"

// renamePathIndexes gives the indexes of the two path arguments, by system call number.
var renamePathIndexes = map[int][2]int{unix.SYS_RENAMEAT: {1, 3}, unix.SYS_RENAMEAT2: {1, 3}}

// ReadRenamePaths returns the arguments of the rename system call in which the thread is blocked.
func ReadRenamePaths(threadID uint32) (source, target string, isRename bool) {
	number, arguments := ReadSystemCall(threadID)
	indexes, isRename := renamePathIndexes[number]
	if !isRename {
		return "", "", false
	}
	return ReadPathArgument(threadID, arguments[indexes[0]]), ReadPathArgument(threadID, arguments[indexes[1]]), true
}
