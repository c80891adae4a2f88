package wanem

import (
	"context"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/core/channel"
)

const (
	// A segment is at most this much transmission time, which is how long one connection can delay
	// another beyond QueueDelay.
	segmentTime     = 2 * time.Millisecond
	minSegmentBytes = 1500
	maxSegmentBytes = 256 << 10
	// unlimitedWindowBytes bounds the bytes in flight per stream on a link that has a delay but no rate.
	unlimitedWindowBytes = 64 << 20

	// The retransmission timers of Linux, which decide when a stream resumes after a cut.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second
	retransmissionLimit      = 15
	synInterval              = time.Second
)

var bufferPool = sync.Pool{New: func() any { return new([maxSegmentBytes]byte) }}

// limitReceiveBuffer keeps the proxy's socket from adding a second, unbounded queue before the link.
func (l *Link) limitReceiveBuffer(_, _ string, connection syscall.RawConn) error {
	if l.Conditions().BitsPerSecond == 0 {
		return nil
	}
	var optionErr error
	err := connection.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 128<<10)
	})
	if err != nil {
		return err
	}
	return optionErr
}

func (l *Link) proxyConnection(ctx context.Context, client *net.TCPConn, target netip.AddrPort) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer client.Close()
	context.AfterFunc(ctx, func() { client.Close() })
	if !l.waitForHandshake(ctx, client) || !sleepUntil(ctx, time.Now().Add(l.detours[target])) {
		return
	}
	dialer := net.Dialer{Control: l.limitReceiveBuffer}
	server, err := dialer.DialContext(ctx, "tcp", target.String())
	if err != nil {
		return
	}
	defer server.Close()
	context.AfterFunc(ctx, func() { server.Close() })

	var directions sync.WaitGroup
	for direction, ends := range [2][2]*net.TCPConn{Up: {client, server.(*net.TCPConn)}, Down: {server.(*net.TCPConn), client}} {
		s := &stream{
			link: l, direction: Direction(direction), source: ends[0], destination: ends[1], detour: l.detours[target],
			appended: make(chan struct{}, 1), removed: make(chan struct{}, 1),
		}
		directions.Go(func() { s.readSegments(ctx) })
		directions.Go(func() {
			if !s.deliverSegments(ctx) {
				cancel()
			}
		})
	}
	directions.Wait()
}

// waitForHandshake takes as long as a TCP handshake over the link. It fails if the client gives up.
func (l *Link) waitForHandshake(ctx context.Context, client *net.TCPConn) bool {
	for l.Conditions().IsCut != [2]bool{} {
		if !sleepUntil(ctx, time.Now().Add(synInterval)) || !isEstablished(client) {
			return false
		}
	}
	return sleepUntil(ctx, time.Now().Add(l.Conditions().RTT))
}

func isEstablished(connection *net.TCPConn) bool {
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return false
	}
	var info *unix.TCPInfo
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return controlErr == nil && err == nil && info.State == unix.BPF_TCP_ESTABLISHED
}

// segment is a part of a stream in flight. A segment without data is the end of the stream.
type segment struct {
	data         []byte
	deliveryTime time.Time
}

// stream is one direction of a proxied connection.
type stream struct {
	link                *Link
	direction           Direction
	detour              time.Duration // added to the link's round trip
	source, destination *net.TCPConn
	appended, removed   chan struct{}
	isStalled           atomic.Bool // a cut has stopped the stream, and it has not been retransmitted yet

	mutex         sync.Mutex // guards the fields below
	segments      []segment
	inFlightBytes int
}

func (s *stream) getConditions() Conditions {
	conditions := s.link.Conditions()
	conditions.RTT += s.detour
	return conditions
}

func waitForSignal(ctx context.Context, signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// readSegments moves bytes from the source into the link's queue. It stops reading while the queue
// is full, which stands in for the sender's congestion control.
func (s *stream) readSegments(ctx context.Context) {
	for s.waitForWindow(ctx) {
		data, isWritten := s.readSegment()
		if isWritten {
			continue
		}
		conditions := s.getConditions()
		departureTime, _ := s.link.queues[s.direction].reserve(conditions, len(data), math.MaxInt64)
		s.mutex.Lock()
		s.segments = append(s.segments, segment{data, departureTime.Add(conditions.RTT / 2)})
		s.inFlightBytes += len(data)
		s.mutex.Unlock()
		channel.Notify(s.appended)
		if len(data) == 0 || !sleepUntil(ctx, departureTime.Add(-QueueDelay)) {
			return
		}
	}
}

// writeDirectly bypasses the queue if nothing is in flight, which saves a copy and a goroutine switch on a LAN.
func (s *stream) writeDirectly(data []byte) bool {
	s.mutex.Lock()
	isIdle := s.inFlightBytes == 0
	s.mutex.Unlock()
	if conditions := s.getConditions(); !isIdle || conditions.IsCut[s.direction] || conditions.RTT != 0 || conditions.BitsPerSecond != 0 {
		return false
	}
	byteCount, err := s.destination.Write(data)
	s.link.queues[s.direction].deliveredBytes.Add(uint64(byteCount))
	return err == nil
}

// readSegment returns the next bytes of the source, or none at its end or if writeDirectly has taken them.
// An idle stream holds no buffer.
func (s *stream) readSegment() (data []byte, isWritten bool) {
	rawConnection, err := s.source.SyscallConn()
	if err != nil {
		return nil, false
	}
	var buffer *[maxSegmentBytes]byte
	// An error ends the stream, as an empty result does.
	_ = rawConnection.Read(func(descriptor uintptr) bool {
		size := maxSegmentBytes
		if conditions := s.link.Conditions(); conditions.BitsPerSecond != 0 {
			size = min(max(conditions.computeByteCount(segmentTime), minSegmentBytes), maxSegmentBytes)
		}
		buffer = bufferPool.Get().(*[maxSegmentBytes]byte)
		byteCount, err := syscall.Read(int(descriptor), buffer[:size])
		if data = buffer[:max(byteCount, 0)]; len(data) == 0 {
			bufferPool.Put(buffer)
		}
		return err != syscall.EAGAIN //nolint:errorlint // a bare errno
	})
	if len(data) == 0 {
		return nil, false
	}
	defer bufferPool.Put(buffer)
	if s.writeDirectly(data) {
		return nil, true
	}
	return append([]byte(nil), data...), false
}

// waitForWindow waits while the stream has more in flight than the link can hold, which happens when
// the destination does not read or the link is cut.
func (s *stream) waitForWindow(ctx context.Context) bool {
	for {
		conditions := s.getConditions()
		window := maxSegmentBytes
		switch {
		case s.isStalled.Load() || conditions.IsCut[s.direction]:
			window = 16 << 10
		case conditions.BitsPerSecond != 0:
			window += conditions.computeByteCount(QueueDelay + conditions.RTT)
		case conditions.RTT != 0:
			window = unlimitedWindowBytes
		}
		s.mutex.Lock()
		isOpen := s.inFlightBytes < window
		s.mutex.Unlock()
		if isOpen {
			return true
		}
		if !waitForSignal(ctx, s.removed) {
			return false
		}
	}
}

// deliverSegments writes each segment when it is due. It reports whether the stream ended normally.
func (s *stream) deliverSegments(ctx context.Context) bool {
	for {
		s.mutex.Lock()
		segments := s.segments
		s.segments = nil
		s.mutex.Unlock()
		if len(segments) == 0 && !waitForSignal(ctx, s.appended) {
			return false
		}
		for index, next := range segments {
			segments[index].data = nil
			if !sleepUntil(ctx, next.deliveryTime) || !s.waitForRetransmission(ctx, s.direction) {
				return false
			}
			if len(next.data) == 0 {
				return s.destination.CloseWrite() == nil
			}
			if _, err := s.destination.Write(next.data); err != nil {
				// The reset has to cross the link too.
				sleepUntil(ctx, time.Now().Add(s.link.Conditions().RTT))
				s.waitForRetransmission(ctx, 1-s.direction)
				return false
			}
			s.link.queues[s.direction].deliveredBytes.Add(uint64(len(next.data)))
			s.mutex.Lock()
			s.inFlightBytes -= len(next.data)
			s.mutex.Unlock()
			channel.Notify(s.removed)
		}
	}
}

// waitForRetransmission returns at once unless direction is cut. Then it backs off exponentially, as TCP
// does, so that a connection that waits out a long cut resumes as late as a real one.
func (s *stream) waitForRetransmission(ctx context.Context, direction Direction) bool {
	if !s.link.Conditions().IsCut[direction] {
		return true
	}
	s.isStalled.Store(true)
	defer s.isStalled.Store(false)
	timeout := minRetransmissionTimeout + s.link.Conditions().RTT
	for range retransmissionLimit {
		if !sleepUntil(ctx, time.Now().Add(timeout)) {
			return false
		}
		if !s.link.Conditions().IsCut[direction] {
			return true
		}
		timeout = min(2*timeout, maxRetransmissionTimeout)
	}
	return false
}
