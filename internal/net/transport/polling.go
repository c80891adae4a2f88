package transport

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// pollingConn polls for the peer's answer after each small write, so that its reader needs no wake-up.
type pollingConn struct {
	net.Conn
	pollDuration time.Duration
	pollEndTime  atomic.Int64
}

func (c *pollingConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if len(data) <= maxInlineFrameBytes {
		c.pollEndTime.Store(int64(readClock() + c.pollDuration))
		_ = c.SetReadDeadline(time.Unix(1, 0))
	}
	return byteCount, err
}

func (c *pollingConn) Read(buffer []byte) (int, error) {
	for {
		controlSocket(c.Conn, func(descriptor int) {
			for int64(readClock()) < c.pollEndTime.Load() {
				if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0); readyCount > 0 {
					c.pollEndTime.Store(0)
					return
				}
				_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			}
		})
		byteCount, err := c.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return byteCount, err
		}
		_ = c.SetReadDeadline(time.Time{})
	}
}
