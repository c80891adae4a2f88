package smb

import (
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// Samba's processes send each other datagrams. This is their layout on a 64-bit little-endian machine:
//
//	cookie       8 bytes, 0 for an unfragmented message
//	destination  24 bytes: process ID (8), task ID (4), cluster node (4), unique ID (8)
//	source       24 bytes
//	type         4 bytes
//	body
type messageHeader struct {
	Cookie              uint64
	Destination, Source serverID
	Type                uint32
}

type serverID struct {
	ProcessID      uint64
	TaskID, NodeID uint32
	UniqueID       uint64
}

// encodeMessage requires a body of a fixed size. processID is the receiver's, inside the sandbox.
func encodeMessage(processID uint64, messageType uint32, body any) []byte {
	// The largest values mean no cluster and any unique ID. Process 1 of the sandbox stands for the sender.
	message, _ := binary.Append(nil, binary.LittleEndian, messageHeader{
		Destination: serverID{processID, 0, math.MaxUint32, math.MaxUint64}, Source: serverID{1, 0, math.MaxUint32, math.MaxUint64}, Type: messageType,
	})
	message, _ = binary.Append(message, binary.LittleEndian, body) // fails only for a type without a fixed size
	return message
}

// sendMessage does not wait. It returns EAGAIN if the receiver's queue is full.
func (s *sandbox) sendMessage(processID uint64, messageType uint32, body any) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return unix.Sendto(socket, encodeMessage(processID, messageType, body), 0, &unix.SockaddrUnix{Name: s.getSocketPath(processID)})
}

// getSocketPath returns the address at which this process reaches the process of the sandbox with processID.
func (s *sandbox) getSocketPath(processID uint64) string {
	return s.getHostPath(fmt.Sprintf("%s/%d", socketsPath, processID))
}
