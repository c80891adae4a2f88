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
			err = errors.Join(err, raiseSocketBacklog(process, descriptor))
		}
	}
	return err
}

// raiseSocketBacklog does nothing unless descriptor is a listening socket of the process with the pidfd process.
func raiseSocketBacklog(process, descriptor int) error {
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
	return unix.Listen(socket, listenBacklog)
}
