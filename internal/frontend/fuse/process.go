package fuse

import (
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/procinfo"
)

// isTerminating reports whether a signal that asks for termination is pending, or the thread is unknown.
func isTerminating(threadID uint32) bool {
	const terminationMask = 1<<(unix.SIGHUP-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) |
		1<<(unix.SIGKILL-1) | 1<<(unix.SIGTERM-1)
	status, err := procinfo.ReadThreadFile(threadID, "status")
	if err != nil {
		return true
	}
	for _, field := range []string{"SigPnd", "ShdPnd"} {
		value, _ := procinfo.FindField(status, field)
		if mask, _ := strconv.ParseUint(value, 16, 64); mask&terminationMask != 0 {
			return true
		}
	}
	return false
}

// isRespelling reports whether the thread is renaming another spelling of name to name.
//
// If the lookup of a rename's target finds the source's inode, the kernel reports success without
// sending the rename. That one lookup must therefore miss.
func (a *adapter) isRespelling(origin request, name string) bool {
	source, target, isRename := procinfo.ReadRenamePaths(origin.threadID)
	sourceDirectory, sourceName := path.Split(strings.TrimRight(source, "/"))
	targetDirectory, targetName := path.Split(strings.TrimRight(target, "/"))
	if !isRename || targetName != name || sourceName == name || namespace.FoldName(sourceName) != namespace.FoldName(name) {
		return false
	}
	if !strings.Contains("/"+sourceDirectory+"/"+targetDirectory, "/"+name+"/") {
		return true
	}
	// The lookup may be that of a directory on either path.
	parent, err := a.fileSystem.GetAttributes(origin.node)
	return err == nil && namespace.FoldName(parent.Inode.GetName()) == namespace.FoldName(path.Base(targetDirectory))
}
