package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/channel"
	"leasefs/internal/net/pki"
)

const (
	// probeInterval is the monitor's period, and the silence after which a connection with calls is probed.
	probeInterval = 200 * time.Millisecond
	// pollProbeInterval applies while all calls are long polls, as on an idle filer.
	pollProbeInterval = 500 * time.Millisecond
	idleProbeInterval = 15 * time.Second
	// idleDialInterval applies while no call needs the connection. It spares a returning hub most handshakes.
	idleDialInterval = time.Second
	dialTimeout      = 5 * time.Second
	// After suspectTimeout and two round trips without an answer, any connection that does answer takes over.
	suspectTimeout = 350 * time.Millisecond
	// After deadTimeout and four round trips, the calls in progress fail even without a replacement.
	deadTimeout = 3 * time.Second
	// A call waits this long for a connection. The wait also keeps a caller's retry loop from spinning.
	localConnectWait    = 50 * time.Millisecond
	wideAreaConnectWait = 2 * time.Second
)

// DialOptions describe a Conn.
type DialOptions struct {
	Credentials *pki.Credentials
	Addresses   []string     // equivalent nodes, in order of preference
	Peer        pki.Identity // the pattern that their certificates must match
	IsWideArea  bool
	// IsDirect asks for a direct connection, which carries only unary calls of up to maxDirectRequestBytes.
	IsDirect bool
	// KeepSpare keeps an idle connection to a second address, which saves three round trips in a failover.
	KeepSpare    bool
	Path         *Path        // optional; gives the connection mirrors while the path loses packets
	IsUnmirrored bool         // the connection only reports its losses to Path
	IsBulk       bool         // the mirrors copy only small writes
	Logger       *slog.Logger // optional
	// Dial, if set, replaces TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Conn is a grpc.ClientConnInterface that stays connected to one working node. It never repeats a call.
type Conn struct {
	options          DialOptions
	addresses        atomic.Pointer[[]string] // replaces options.Addresses
	ctx              context.Context
	cancel           context.CancelFunc
	tasks            sync.WaitGroup
	wakeSignal       chan struct{}
	callCount        atomic.Int64 // without long polls
	pollCount        atomic.Int64
	waiterCount      atomic.Int64 // calls that wait for a connection
	isProbeRequested atomic.Bool
	hasBeenCalled    atomic.Bool
	isIdle           atomic.Bool // the monitor sleeps for longer than probeInterval

	mutex         sync.Mutex
	active        *subchannel   // written only by the monitor
	connectSignal chan struct{} // closed when active is set
	lastError     error         // why active is nil
	lastReadTime  time.Duration // of the previous subchannel
}

// Dial returns at once and connects in the background.
func Dial(options DialOptions) *Conn {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Conn{
		options:       options,
		wakeSignal:    make(chan struct{}, 1),
		connectSignal: make(chan struct{}),
		lastReadTime:  readClock(),
		lastError:     errors.New("no answer yet"),
	}
	c.addresses.Store(&options.Addresses)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.tasks.Go((&monitor{Conn: c, dialResults: make(chan dialResult)}).run)
	return c
}

// Close fails the calls in progress and all later ones.
func (c *Conn) Close() {
	c.cancel()
	c.tasks.Wait()
}

// SetAddresses replaces the addresses of later dials, which must not be empty. It closes no connection.
func (c *Conn) SetAddresses(addresses []string) { c.addresses.Store(&addresses) }

// Address returns the address in use, or "" if there is no connection.
func (c *Conn) Address() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active == nil {
		return ""
	}
	return c.active.address
}

// MeasureOutage returns for how long no node has answered, or 0 while there is a connection.
func (c *Conn) MeasureOutage() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active != nil {
		return 0
	}
	return readClock() - c.lastReadTime
}

// isHealthy reports whether there is a connection, and its node is not degraded.
func (c *Conn) isHealthy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.active != nil && !c.active.isDegraded.Load()
}

// Usage describes a TCP connection.
type Usage struct {
	Node                     string         // at the other end
	StartTime                time.Duration  // identifies the TCP connection
	Address                  netip.AddrPort // of that node, as dialed
	SentBytes, ReceivedBytes uint64
	MinRoundTrip             time.Duration // as TCP sees it, so only as far as a proxy
	WindowBytes              uint32        // the congestion window for sending, or 0 if it is unknown
	IsLossy                  bool          // a connection of the same Path has lost a packet recently
}

// GetUsage describes the present TCP connection, and returns zeros if there is none, or it has been silent since its node was reported lost.
func (c *Conn) GetUsage() (usage Usage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active != nil && c.active.socket.readTime.Load() > c.active.noticeTime.Load() {
		usage.Node, usage.StartTime = c.active.peer.Node, c.active.startTime
		if address, isTCP := c.active.tcpConn.RemoteAddr().(*net.TCPAddr); isTCP {
			usage.Address = address.AddrPort()
		}
		usage.SentBytes, usage.ReceivedBytes = c.active.mirrored.getOffsets()
		info := readTCPInfo(c.active.tcpConn)
		usage.MinRoundTrip, usage.WindowBytes = time.Duration(info.Min_rtt)*time.Microsecond, getWindowBytes(info)
		usage.IsLossy = c.options.Path != nil && c.options.Path.isLossy(readClock())
	}
	return usage
}

// WaitConnected waits until there is a connection or ctx ends.
func (c *Conn) WaitConnected(ctx context.Context) error {
	for {
		if _, err := c.waitForSubchannel(ctx); err == nil || ctx.Err() != nil || c.ctx.Err() != nil {
			return err
		}
	}
}

// longPoll marks a call that is expected to wait for a long time.
type longPoll struct{ grpc.EmptyCallOption }

// Invoke implements grpc.ClientConnInterface.
func (c *Conn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	subchannel, err := c.waitForSubchannel(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(options, grpc.CallOption(longPoll{})) {
		if c.pollCount.Add(1) == 1 {
			channel.Notify(c.wakeSignal)
		}
		defer c.pollCount.Add(-1)
	} else {
		defer c.startCall()()
	}
	err = subchannel.invoke(ctx, method, request.(proto.Message), response.(proto.Message), options)
	if status.Code(err) == codes.DeadlineExceeded {
		c.requestProbe()
	}
	return convertClosedError(ctx, subchannel, err)
}

// NewStream implements grpc.ClientConnInterface.
func (c *Conn) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	subchannel, err := c.waitForSubchannel(ctx)
	if err != nil {
		return nil, err
	}
	if subchannel.direct != nil {
		return nil, status.Errorf(codes.Unimplemented, "a direct connection cannot carry the stream %s", method)
	}
	stream, err := subchannel.client.NewStream(ctx, description, method, options...)
	if err != nil {
		return nil, convertClosedError(ctx, subchannel, err)
	}
	context.AfterFunc(stream.Context(), c.startCall())
	return stream, nil
}

// convertClosedError keeps the closing of a subchannel from looking like a cancellation by the caller.
func convertClosedError(ctx context.Context, subchannel *subchannel, err error) error {
	if status.Code(err) == codes.Canceled && ctx.Err() == nil {
		return status.Errorf(codes.Unavailable, "the connection to %s was closed", subchannel.address)
	}
	return err
}

// startCall wakes an idle monitor only if the call lasts, so that a heartbeat costs no extra wake-up.
func (c *Conn) startCall() (finishCall func()) {
	c.callCount.Add(1)
	if !c.isIdle.Load() {
		return func() { c.callCount.Add(-1) }
	}
	timer := time.AfterFunc(probeInterval, c.requestProbe)
	return func() {
		c.callCount.Add(-1)
		timer.Stop()
	}
}

func (c *Conn) requestProbe() {
	c.isProbeRequested.Store(true)
	channel.Notify(c.wakeSignal)
}

func (c *Conn) waitForSubchannel(ctx context.Context) (*subchannel, error) {
	if c.hasBeenCalled.Store(true); c.options.IsBulk {
		c.options.Path.noteUse()
	}
	var timeout <-chan time.Time
	for {
		c.mutex.Lock()
		active, connectSignal, lastError := c.active, c.connectSignal, c.lastError
		c.mutex.Unlock()
		if active != nil {
			return active, nil
		}
		if timeout == nil {
			connectWait := localConnectWait
			if c.options.IsWideArea {
				connectWait = wideAreaConnectWait
			}
			timeout = time.After(connectWait)
			c.waiterCount.Add(1)
			defer c.waiterCount.Add(-1)
			channel.Notify(c.wakeSignal)
		}
		select {
		case <-connectSignal:
			continue
		case <-c.ctx.Done():
			lastError = net.ErrClosed
		case <-ctx.Done():
		case <-timeout:
		}
		return nil, status.Error(codes.Unavailable, fmt.Sprintf("no connection to %s: %v", c.options.Peer, lastError))
	}
}
