// Package wanem emulates the link between an office and the hub, on loopback addresses.
//
// A Link has a delay, a rate, a loss rate and silent cuts. It carries traffic in one of two ways:
// as byte streams through a TCP proxy, which needs no privileges, or as IP packets through a TUN device,
// which needs CAP_NET_ADMIN and exposes the endpoints' own TCP stacks to delay and loss.
//
// Invariants: all connections of a link share one first-in, first-out queue per direction, which holds
// at most QueueDelay of traffic. Nothing is delivered in a direction that is cut, not even a reset.
package wanem

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// QueueDelay is the capacity of a link's queue, in transmission time.
const QueueDelay = 250 * time.Millisecond

// MaxRTT bounds Conditions.RTT.
const MaxRTT = 10 * time.Second

// Direction selects one half of a link.
type Direction int

// Up leads from the side that dials to the side that listens.
const (
	Up Direction = iota
	Down
)

// Conditions describes a link. The zero value is a link without delay, limit or loss.
type Conditions struct {
	RTT           time.Duration
	BitsPerSecond int64   // in each direction; 0 is unlimited
	Loss          float64 // fraction of the packets dropped in each direction
	IsCut         [2]bool // by Direction
	// OtherBitsPerSecond is foreign traffic at a constant rate in each direction. It shares the queue,
	// is dropped while the queue is full, and is not counted as delivered.
	OtherBitsPerSecond int64
}

// Validate reports the first value that is out of range.
func (c Conditions) Validate() error {
	switch {
	case c.RTT < 0 || c.RTT > MaxRTT:
		return fmt.Errorf("round-trip time %s is not between 0 and %s", c.RTT, MaxRTT)
	case c.OtherBitsPerSecond != 0 && c.OtherBitsPerSecond >= c.BitsPerSecond:
		return fmt.Errorf("other traffic of %d bit/s is not below the link rate of %d bit/s", c.OtherBitsPerSecond, c.BitsPerSecond)
	case !(c.Loss >= 0 && c.Loss < 1):
		return fmt.Errorf("loss %g%% is not at least 0%% and below 100%%", c.Loss*100)
	}
	return nil
}

func (c Conditions) computeTransmissionTime(byteCount int) time.Duration {
	if c.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(byteCount) * 8 * int64(time.Second) / c.BitsPerSecond)
}

// computeByteCount returns how many bytes the link transmits in duration.
func (c Conditions) computeByteCount(duration time.Duration) int {
	return int(float64(c.BitsPerSecond) / 8 * duration.Seconds())
}

// queue is the bottleneck of one direction. It stores only how long it needs to become empty.
type queue struct {
	deliveredBytes atomic.Uint64

	mutex      sync.Mutex // guards the fields below
	backlog    time.Duration
	updateTime time.Time
}

// reserve appends byteCount bytes and returns the time at which their transmission ends. It fails, and
// appends nothing, if they would wait longer than maxWait.
func (q *queue) reserve(conditions Conditions, byteCount int, maxWait time.Duration) (time.Time, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	elapsed := min(now.Sub(q.updateTime), 24*time.Hour)
	// Other traffic is a fluid that refills the queue while it drains, except above its capacity.
	overflow := min(max(q.backlog-QueueDelay, 0), elapsed)
	otherFraction := float64(conditions.OtherBitsPerSecond) / float64(max(conditions.BitsPerSecond, 1))
	q.backlog = max(q.backlog-overflow-time.Duration(float64(elapsed-overflow)*(1-otherFraction)), 0)
	q.updateTime = now
	if q.backlog > maxWait {
		return time.Time{}, false
	}
	q.backlog += conditions.computeTransmissionTime(byteCount)
	return now.Add(q.backlog), true
}

// Link is one emulated link. Its methods are safe for concurrent use.
type Link struct {
	conditions atomic.Pointer[Conditions]
	queues     [2]queue
	detours    map[netip.AddrPort]time.Duration // see SetDetours
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex        sync.Mutex // guards the fields below
	listeners    []net.Listener
	proxyContext context.Context // cancelled to close the proxied connections
	stopProxy    context.CancelFunc
}

// NewLink returns a link that carries nothing until Forward or AttachTunnel is called.
func NewLink(conditions Conditions) *Link {
	link := &Link{}
	link.ctx, link.cancel = context.WithCancel(context.Background())
	link.proxyContext, link.stopProxy = context.WithCancel(link.ctx)
	link.conditions.Store(&conditions)
	return link
}

// Conditions returns the current conditions.
func (l *Link) Conditions() Conditions { return *l.conditions.Load() }

// SetConditions applies validated conditions. Loss takes effect only after AttachTunnel.
func (l *Link) SetConditions(conditions Conditions) { l.conditions.Store(&conditions) }

// SetDetours adds to the round trip to each of some servers. It precedes Forward and the tunnels.
func (l *Link) SetDetours(roundTrips map[netip.AddrPort]time.Duration) { l.detours = roundTrips }

// DeliveredBytes counts the TCP payload of proxied streams and the full size of IP packets.
func (l *Link) DeliveredBytes(direction Direction) uint64 {
	return l.queues[direction].deliveredBytes.Load()
}

// Forward carries the connections made to address over the link to target.
func (l *Link) Forward(address, target netip.AddrPort) error {
	_, err := l.ForwardToCurrent(address, func() netip.AddrPort { return target })
	return err
}

// ForwardToCurrent is like Forward, but calls getTarget for each connection. It returns the address
// that it listens on, which differs from address if that has port 0.
func (l *Link) ForwardToCurrent(address netip.AddrPort, getTarget func() netip.AddrPort) (netip.AddrPort, error) {
	listenConfig := net.ListenConfig{Control: l.limitReceiveBuffer}
	listener, err := listenConfig.Listen(l.ctx, "tcp", address.String())
	if err != nil {
		return address, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.listeners = append(l.listeners, listener)
	l.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil { // out of descriptors
				sleepUntil(l.ctx, time.Now().Add(100*time.Millisecond))
				continue
			}
			l.mutex.Lock()
			ctx := l.proxyContext
			l.mutex.Unlock()
			l.goroutines.Go(func() { l.proxyConnection(ctx, client.(*net.TCPConn), getTarget()) })
		}
	})
	return listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// CloseConnections closes the proxied connections at both ends and keeps accepting new ones.
func (l *Link) CloseConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopProxy()
	l.proxyContext, l.stopProxy = context.WithCancel(l.ctx)
}

// closeProxy closes the listeners and the proxied connections.
func (l *Link) closeProxy() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, listener := range l.listeners {
		listener.Close()
	}
	l.listeners = nil
	l.stopProxy()
}

// Close stops the link and waits for its goroutines.
func (l *Link) Close() {
	l.closeProxy()
	l.cancel()
	l.goroutines.Wait()
}

// sleepUntil reports whether deadline passed before ctx was cancelled.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	duration := time.Until(deadline)
	if duration <= 0 {
		return true
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
