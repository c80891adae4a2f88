package smb

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// listenBacklog holds the connections of a large office, whose clients all return at once after a failover. smbd asks for 50,
// and TCP repeats the handshakes beyond those at doubling intervals, for up to a minute. The kernel caps it at net.core.somaxconn.
const listenBacklog = 16384

// raiseListenBacklog sets listenBacklog on the sockets that smbd listens on so far. It is idempotent.
func (i *instance) raiseListenBacklog() error {
	return i.visitListeners(func(socket int) error { return unix.Listen(socket, listenBacklog) })
}

// countQueuedConnections returns how many connections smbd has not accepted yet. It omits the sockets that it cannot examine.
func (i *instance) countQueuedConnections() (count uint32) {
	_ = i.visitListeners(func(socket int) error {
		info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			count += info.Unacked // the length of a listening socket's queue
		}
		return err
	})
	return count
}

// visitListeners calls visit with a duplicate of each socket that smbd listens on.
func (i *instance) visitListeners(visit func(socket int) error) error {
	processID := int(i.sessionID.Load())
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", processID, err)
	}
	defer unix.Close(process)
	directory := fmt.Sprintf("/proc/%d/fd/", processID)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if target, _ := os.Readlink(directory + entry.Name()); strings.HasPrefix(target, "socket:") {
			descriptor, _ := strconv.Atoi(entry.Name())
			err = errors.Join(err, visitListener(process, descriptor, visit))
		}
	}
	return err
}

// visitListener does nothing unless descriptor is a listening socket of the process with the pidfd process.
func visitListener(process, descriptor int, visit func(socket int) error) error {
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if errors.Is(err, unix.EBADF) {
		return nil // it has been closed
	} else if err != nil {
		return fmt.Errorf("duplicate descriptor %d of smbd: %w", descriptor, err)
	}
	defer unix.Close(socket)
	if isListening, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); isListening == 0 {
		return nil
	}
	return visit(socket)
}
