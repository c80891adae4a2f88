package smb

import (
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// dataDeleteTokenCount is the offset of the number of pending deletions in a share_mode_data.
const dataDeleteTokenCount = 24

// ListDeletingProcesses implements clientcache.Server.
func (s *Server) ListDeletingProcesses(inode uint64) (processIDs []uint64, isPending bool, err error) {
	table, inside := s.getGrantTable()
	value, err := s.readLockingRecord(table, inode)
	if err != nil {
		return nil, false, err
	}
	processIDs, isPending, err = listDeletingProcesses(value)
	processIDs = slices.DeleteFunc(processIDs, func(processID uint64) bool { return !inside.isProcessRunning(processID) })
	return processIDs, isPending && len(processIDs) > 0, err
}

// ComputeStreamInode implements fuse.Samba. The module streams_xattr derives that number from the file and the name of the extended attribute.
func (s *Server) ComputeStreamInode(inode uint64, xattrName string) uint64 {
	table, _ := s.getGrantTable()
	if table == nil {
		return 0
	}
	file := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, table.mountDevice), inode)
	digest := sha1.Sum(append(file, strings.ToUpper(xattrName)...))
	return binary.NativeEndian.Uint64(digest[:])
}

// listDeletingProcesses returns the processes in a value of locking.tdb whose close may delete the file.
// Once the handle that asked for the deletion is closed, the last close of any other carries it out.
func listDeletingProcesses(value []byte) (processIDs []uint64, isPending bool, err error) {
	headers, _, err := splitLockingHeaders(value)
	if err != nil || len(headers) < len(lockingHeaders) {
		return nil, false, err
	}
	data := headers[2][lockingHeaders[2].fixedBytes:]
	isPending = len(data) >= dataDeleteTokenCount+4 && binary.LittleEndian.Uint32(data[dataDeleteTokenCount:]) > 0
	entries, err := decodeShareEntries(value)
	for _, entry := range entries {
		if isPending || entry.MayDelete {
			processIDs = append(processIDs, entry.ProcessID)
		}
	}
	return processIDs, isPending, err
}

// isProcessRunning is false if nothing listens on the message socket of an smbd. A process that was killed leaves its records.
func (s *sandbox) isProcessRunning(processID uint64) bool {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(socket)
		err = unix.Connect(socket, &unix.SockaddrUnix{Name: s.getSocketPath(processID)})
	}
	return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ECONNREFUSED)
}
