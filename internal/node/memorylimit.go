package node

import (
	"io/fs"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMemoryLimit returns the least of the machine's memory, the limits of the process's control groups, and GOMEMLIMIT.
func readMemoryLimit() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid pointer
	return readGroupMemoryLimit(os.DirFS("/"), min(info.Totalram*uint64(info.Unit), uint64(debug.SetMemoryLimit(-1))))
}

// readGroupMemoryLimit lowers limit to that of each control group that contains the process. A missing file or "max" is no limit.
func readGroupMemoryLimit(root fs.FS, limit uint64) uint64 {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		fileName := "memory.max"
		if fields[1] == "memory" { // version 1
			fileName = "memory.limit_in_bytes"
		}
		for group, isRootRead := path.Clean("/"+fields[2]), false; !isRootRead; group, isRootRead = path.Dir(group), group == "/" {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", fields[1], group, fileName))
			if groupLimit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, groupLimit)
			}
		}
	}
	return limit
}
