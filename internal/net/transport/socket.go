// Package transport connects nodes with gRPC over mutual TLS.
//
// A Conn detects silence itself and replaces its TCP connection, so recovery never waits for the
// back-off of TCP or gRPC. A Server admits each service's callers by certificate.
//
// Invariant: no handler runs for a caller whose certificate does not match its service's pattern.
package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxMessageBytes limits every request and response.
	MaxMessageBytes = 96 << 20
	// windowBytes is the HTTP/2 flow-control window. It covers 1 Gbit/s at a round trip of 500 ms.
	windowBytes = 64 << 20
	// grpcWriteBytes holds a frame of a bulk transfer. The connections share these buffers.
	grpcWriteBytes = 128 << 10
	// maxUnsentBytes keeps the queue in gRPC, which interleaves calls, instead of in the kernel.
	maxUnsentBytes = 128 << 10
)

// Listen opens a TCP port. Connections from offices need isWideArea.
func Listen(address string, isWideArea bool) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: selectSocketControl(isWideArea)}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open port: %w", err)
	}
	return listener, nil
}

func selectSocketControl(isWideArea bool) func(network, address string, socket syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			if !isWideArea {
				// The host's default may be BBR, which paces each burst at the rate of the small calls before it.
				_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // affects only speed
				return
			}
			// Both options only affect speed, and a kernel may lack BBR or reserve it for root.
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

// clockOrigin is the Unix epoch with a monotonic reading. It precedes simulated time too.
var clockOrigin = time.Now().Add(-time.Duration(time.Now().UnixNano()))

// readClock returns a positive monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) + 1 }

// observedConn records when bytes last passed in each direction.
type observedConn struct {
	net.Conn
	readTime, writeTime atomic.Int64
	onRead              func() error  // optional; its error fails the Read
	contact             *contactTimes // optional; set before the connection is shared
	isClosedByPeer      atomic.Bool
	overdueTime         atomic.Int64 // of the last probe that said that the peer receives nothing
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		c.isClosedByPeer.Store(true)
	}
	if byteCount > 0 {
		now := int64(readClock())
		if c.readTime.Store(now); c.contact != nil {
			c.contact.readTime.Store(now)
		}
		if c.onRead != nil {
			if err := c.onRead(); err != nil {
				return 0, err
			}
		}
	}
	return byteCount, err
}

func (c *observedConn) Write(data []byte) (int, error) {
	c.writeTime.Store(int64(readClock()))
	return c.Conn.Write(data)
}
