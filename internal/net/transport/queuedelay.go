package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/core/channel"
)

// A connection that has been without an acknowledgement for silentPeerTimeout shows a failure of its peer and no queue.
const silentPeerTimeout = 2 * time.Second

// queueDelayMeter times the bytes that a Server sends to other hub nodes. Their kernels acknowledge them, whatever the load of the processors.
type queueDelayMeter struct {
	mutex sync.Mutex
	logs  map[*client]*sendLog
}

// sendLog holds when a connection's unacknowledged bytes were first seen, oldest first.
type sendLog struct {
	marks       []sendMark
	writtenSize uint64 // cumulative
}

type sendMark struct {
	endOffset uint64
	time      time.Duration
}

func (m *queueDelayMeter) register(peer *client) (unregister func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.logs == nil {
		m.logs = map[*client]*sendLog{}
	}
	m.logs[peer] = &sendLog{}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.logs, peer)
	}
}

// MeasureQueueDelay returns by how much the acknowledgement of bytes to other hub nodes is overdue. It takes the least of their
// connections, because this node's own queue is part of all. isKnown is false if no such node answers.
//
// Only bytes that an earlier call has seen count, and each call sends a few on the idle connections. It does not block.
func (s *Server) MeasureQueueDelay() (delay time.Duration, isKnown bool) {
	s.queueDelays.mutex.Lock()
	defer s.queueDelays.mutex.Unlock()
	now := readClock()
	for peer, log := range s.queueDelays.logs {
		info := readTCPInfo(peer.tcpConn)
		if !log.recordOffsets(info.Bytes_acked+countUnacknowledgedBytes(peer.tcpConn), info.Bytes_acked, now) {
			channel.Notify(peer.replySignal)
		}
		age, silence := log.measureAge(now), time.Duration(info.Last_ack_recv)*time.Millisecond
		if info.Bytes_acked == 0 || min(age, silence) >= silentPeerTimeout {
			continue
		}
		if peerDelay := max(0, age-time.Duration(info.Min_rtt)*time.Microsecond); !isKnown || peerDelay < delay {
			delay, isKnown = peerDelay, true
		}
	}
	return delay, isKnown
}

// countUnacknowledgedBytes includes those that TCP has not sent yet. It returns 0 for a closed connection.
func countUnacknowledgedBytes(conn net.Conn) (byteCount uint64) {
	controlSocket(conn, func(descriptor int) {
		if result, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ); err == nil {
			byteCount = uint64(result)
		}
	})
	return byteCount
}

// recordOffsets takes cumulative counts, and reports whether writtenSize has grown.
func (l *sendLog) recordOffsets(writtenSize, acknowledgedSize uint64, now time.Duration) (hasGrown bool) {
	if hasGrown = writtenSize > l.writtenSize; hasGrown {
		l.marks, l.writtenSize = append(l.marks, sendMark{writtenSize, now}), writtenSize
	}
	l.marks = slices.DeleteFunc(l.marks, func(mark sendMark) bool { return mark.endOffset <= acknowledgedSize })
	return hasGrown
}

// measureAge returns the age of the oldest unacknowledged byte, or 0.
func (l *sendLog) measureAge(now time.Duration) time.Duration {
	if len(l.marks) == 0 {
		return 0
	}
	return now - l.marks[0].time
}
