package fuse

import (
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// Samba accepts a deletion by the ACL and carries it out at the file's last close, whose error no program sees. If the directory's
// mode denies it, the kernel sends no UNLINK, and Samba repeats it as root only for the handle that has asked for it.
// But the kernel refreshes the mode before it refuses. That one reply gets a mode that admits every writer, and expires at once.
// A concurrent request can pass the kernel's check by that mode, so the mount repeats the check for such a directory.

const (
	allWriteBits          = 0o222
	maxWidenedDirectories = 4096
	// recheckPeriod bounds the time from the kernel's check of a request to its arrival.
	recheckPeriod = time.Minute
)

// widenedModeTable has the time at which the kernel last got a widened mode for each directory.
type widenedModeTable struct {
	times *lru.Cache[filesystem.NodeID, time.Time]
}

func newWidenedModeTable() widenedModeTable {
	times, _ := lru.New[filesystem.NodeID, time.Time](maxWidenedDirectories) // fails only for a size below 1
	return widenedModeTable{times}
}

// restrictsWriters reports whether mode is that of a directory in which not everybody may delete every name.
func restrictsWriters(mode uint32) bool {
	return mode&unix.S_IFMT == unix.S_IFDIR && mode&(unix.S_ISVTX|allWriteBits) != allWriteBits
}

// widenForDeletion changes out, the reply to a GETATTR by one of Samba's users, if its thread is deleting a name.
func (t widenedModeTable) widenForDeletion(header *gofuse.InHeader, out *gofuse.AttrOut) {
	if number, _ := procinfo.ReadSystemCall(header.Pid); number == unix.SYS_UNLINKAT {
		t.times.Add(filesystem.NodeID(header.NodeId), time.Now())
		out.Mode = out.Mode&^unix.S_ISVTX | allWriteBits
		out.SetTimeout(0)
	}
}

// needsRecheck reports whether the kernel may have checked a request by a widened mode of directory.
func (t widenedModeTable) needsRecheck(directory filesystem.NodeID) bool {
	widenTime, isFound := t.times.Peek(directory)
	return isFound && time.Since(widenTime) < recheckPeriod
}

// isWritableByMode ignores the ACL of directory.
func isWritableByMode(header *gofuse.InHeader, directory *api.Inode) bool {
	return access.Allows(omitACL(directory), access.User{UID: header.Uid, GID: header.Gid, Groups: procinfo.ReadGroups(header.Pid)}, access.Write)
}

// isRemovableByMode is the kernel's check of the deletion of file from directory.
func isRemovableByMode(header *gofuse.InHeader, directory, file *api.Inode) bool {
	return isWritableByMode(header, directory) && !isProtectedByStickyBit(directory, file, header.Uid)
}
