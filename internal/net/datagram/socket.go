package datagram

import (
	"context"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listen opens a UDP port with large buffers.
func Listen(address string) (net.PacketConn, error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			// The first two are limited by sysctls, and the others need CAP_NET_ADMIN. All affect only speed.
			for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
				_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, socketBufferBytes)
			}
		})
	}}
	conn, err := listenConfig.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, fmt.Errorf("open UDP port: %w", err)
	}
	return conn, nil
}
