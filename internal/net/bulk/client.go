// Package bulk moves chunks between a filer and the hub's blob service.
//
// One scheduler per direction grants the link to transfers frame by frame, so an urgent transfer
// preempts the others. It paces the grants so that the router's queue stays short, because that queue
// knows no priorities and control messages wait in it too. Each attempt of a transfer is one stream on one of several connections.
//
// Invariant: a call returns packstore.ErrUnavailable when the hub has sent nothing to any call for
// stallTimeout, or when its own attempts have failed for that long. While the control connection works, silence and
// replaced connections get overloadTimeout. Waiting behind other transfers, here or
// at the hub, is not a stall.
// A download fails at once during an outage that has already lasted that long.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
	"leasefs/internal/net/datagram"
	"leasefs/internal/net/transport"
)

// ConnectionCount connections keep each download batch of a lossy link apart from the recovery of the previous
// ones and from the uploads, and their default send buffers cover 1 Gbit/s at a round trip of 200 ms.
const ConnectionCount = 16

const (
	stallTimeout = 4 * time.Second
	// overloadTimeout replaces stallTimeout while the control connection works, because the hub is then only slow.
	overloadTimeout    = 30 * time.Second
	stallCheckInterval = 250 * time.Millisecond
	// openTimeout bounds the wait for a connection that is reconnecting, before another is tried.
	openTimeout     = 500 * time.Millisecond
	retryDelay      = 50 * time.Millisecond
	recentPackCount = 64
)

var (
	errClosed         = fmt.Errorf("%w: the client is closed", packstore.ErrUnavailable)
	errConnectionLost = errors.New("the connection to the hub node was lost")
	errStalled        = fmt.Errorf("%w: no response for at least %s", packstore.ErrUnavailable, stallTimeout)
)

// Connection is a TCP connection that reconnects by itself.
type Connection interface {
	grpc.ClientConnInterface
	GetUsage() transport.Usage
}

// Options configures a Client.
type Options struct {
	// Connections carry the transfers. There is at least one. Each detects a silent peer, fails its
	// streams and reconnects by itself. The caller closes them.
	Connections []Connection
	// Probe is a connection over the same link that carries nothing else.
	Probe grpc.ClientConnInterface
	// Datagrams, if set, carries the downloads while the link loses packets.
	Datagrams *datagram.Client
	// MeasureOutage, if set, returns for how long the hub has been unreachable, or 0.
	MeasureOutage func() time.Duration
	Logger        *slog.Logger
}

// Client implements packstore.Client.
type Client struct {
	logger             *slog.Logger
	datagrams          *datagram.Client
	measureOutage      func() time.Duration
	startTime          time.Time
	uploads, downloads *scheduler
	startSignal        chan struct{} // wakes the prober
	tasks              sync.WaitGroup
	warmUpSignal       chan struct{} // closed by warmUpOnce
	warmUpOnce         sync.Once
	responseCount      atomic.Uint64
	lifetime           context.Context
	endLifetime        context.CancelFunc
	connections        []*connection
	recentPacks        *lru.Cache[string, struct{}] // the IDs of the last downloads
	selectionMutex     sync.Mutex                   // lets each choice of a connection see the previous one
}

var _ packstore.Client = (*Client)(nil)

// NewClient returns a Client.
func NewClient(options Options) *Client {
	c := &Client{logger: options.Logger, measureOutage: options.MeasureOutage, startTime: time.Now(), startSignal: make(chan struct{}, 1), warmUpSignal: make(chan struct{})}
	c.uploads, c.downloads = newScheduler(c.startTime), newScheduler(c.startTime)
	c.downloads.isDownlink, c.datagrams = true, options.Datagrams
	c.recentPacks, _ = lru.New[string, struct{}](recentPackCount) // fails only for a size below one
	if c.logger == nil {
		c.logger = slog.Default()
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	for index, clientConn := range options.Connections {
		c.connections = append(c.connections, &connection{Connection: clientConn, index: index, blob: api.NewBlobClient(clientConn)})
	}
	for _, cold := range c.connections {
		c.tasks.Go(func() { c.runWarmUps(cold) })
	}
	if c.datagrams != nil {
		c.tasks.Go(c.probeDatagramPaths)
	}
	c.tasks.Go(func() { c.runProber(api.NewBlobClient(options.Probe)) })
	return c
}

// Close fails the calls in progress and all later calls.
func (c *Client) Close() {
	c.endLifetime()
	c.tasks.Wait()
}

// EstimateLink does not block.
func (c *Client) EstimateLink() packstore.LinkEstimate {
	return packstore.LinkEstimate{
		UploadRate: float64(c.uploads.publishedCapacity.Load()), DownloadRate: float64(c.downloads.publishedCapacity.Load()),
		RoundTrip: time.Duration(c.downloads.publishedRoundTrip.Load()),
	}
}

// SetRateLimits bounds all transfers, in bytes per second. 0 means no limit.
func (c *Client) SetRateLimits(uploadRate, downloadRate float64) {
	c.uploads.setLimit(uploadRate)
	c.downloads.setLimit(downloadRate)
}

// CountBytes returns the bytes that have been delivered in each class.
func (c *Client) CountBytes() (uploaded, downloaded [packstore.ClassCount]uint64) {
	return c.uploads.countBytes(), c.downloads.countBytes()
}

// transfer is the direction-specific part of a call.
type transfer interface {
	// getSize returns the size, or the estimated size, of the next attempt.
	getSize() int
	// getPackID returns the pack with which the next attempt starts.
	getPackID() string
	// runAttempt returns when the transfer is complete or has failed. It is called with the first grant.
	runAttempt(attempt *attempt) error
}

// attempt is one try of a transfer on one connection.
type attempt struct {
	ctx          context.Context
	cancel       context.CancelFunc
	client       *Client
	connection   *connection
	flow         *flow
	grantedBytes int // the first grant
}

// permanentError marks an error that another attempt would repeat.
type permanentError struct{ error }

// runTransfer closes f.
func (c *Client) runTransfer(ctx context.Context, f *flow, t transfer) error {
	defer f.close()
	if c.lifetime.Err() != nil {
		return errClosed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	monitor.Go(func() { cancel(c.waitForStall(ctx)) })
	channel.Notify(c.startSignal)
	var firstFailureAt time.Time
	for failureCount := 1; ; failureCount++ {
		err := c.runAttempt(ctx, f, t)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case status.Code(err) == codes.NotFound:
			return fmt.Errorf("%w: %w", packstore.ErrNotFound, err)
		case status.Code(err) == codes.InvalidArgument || status.Code(err) == codes.PermissionDenied:
			return err
		case isHubBusy(err):
			c.responseCount.Add(1)
			firstFailureAt = time.Time{}
		case firstFailureAt.IsZero():
			firstFailureAt = time.Now()
		case time.Since(firstFailureAt) > stallTimeout && !errors.Is(err, errConnectionLost), c.isStalled(time.Since(firstFailureAt)):
			return fmt.Errorf("%w: %d attempts failed: %w", packstore.ErrUnavailable, failureCount, err)
		}
		c.logger.Debug("bulk transfer attempt failed", "failure_count", failureCount, "error", err)
		if err := channel.Sleep(ctx, min(time.Duration(failureCount)*retryDelay, openTimeout)); err != nil {
			return err
		}
	}
}

// isHubBusy reports whether a working hub node has no memory for the attempt, or has ended it because other
// transfers preempted it for long.
func isHubBusy(err error) bool {
	return status.Code(err) == codes.ResourceExhausted || status.Code(err) == codes.Aborted
}

// isStalled reports whether a transfer fails after silence without progress.
func (c *Client) isStalled(silence time.Duration) bool {
	return silence >= overloadTimeout || silence >= stallTimeout && (c.measureOutage == nil || c.measureOutage() >= stallTimeout)
}

// waitForStall counts ticks instead of reading the clock, so that a pause of this process is not a stall.
func (c *Client) waitForStall(ctx context.Context) error {
	ticks := time.Tick(stallCheckInterval)
	lastCount := c.responseCount.Load()
	for silence := time.Duration(0); !c.isStalled(silence); {
		select {
		case <-ctx.Done():
			return nil
		case <-c.lifetime.Done():
			return errClosed
		case <-ticks:
		}
		silence += stallCheckInterval
		if count := c.responseCount.Load(); count != lastCount {
			lastCount, silence = count, 0
		}
	}
	return errStalled
}

// runAttempt chooses a connection only shortly before the first grant, so a queued transfer holds nothing at the hub.
func (c *Client) runAttempt(ctx context.Context, f *flow, t transfer) error {
	size := t.getSize()
	f.restart(size)
	defer f.restart(0)
	grantedBytes, err := f.takeGrant(ctx)
	if err != nil {
		return err
	}
	chosen := c.selectConnection(f, t.getPackID())
	startTime := chosen.GetUsage().StartTime
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = t.runAttempt(&attempt{ctx: attemptCtx, cancel: cancel, client: c, connection: chosen, flow: f, grantedBytes: grantedBytes})
	if err != nil && ctx.Err() == nil && status.Code(err) != codes.NotFound {
		chosen.failureTime.Store(int64(time.Since(c.startTime) + 1))
		if startTime == 0 || chosen.GetUsage().StartTime != startTime {
			err = fmt.Errorf("%w: %w", errConnectionLost, err)
		}
	}
	return err
}

// runStream opens a stream, calls send with each cumulative grant from a second goroutine, and calls
// receive with each response. It returns io.EOF if the stream ends with status OK.
func runStream[Request, Response any](
	a *attempt,
	open func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[Request, Response], error),
	send func(stream grpc.BidiStreamingClient[Request, Response], grantedBytes int) error,
	receive func(*Response) error,
) error {
	openTimer := time.AfterFunc(openTimeout, a.cancel)
	stream, err := open(a.ctx)
	openTimer.Stop()
	if err != nil {
		return fmt.Errorf("open stream: %w", err)
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer a.cancel()
	// A failed Send aborts the stream, and Recv returns the cause.
	sender.Go(func() {
		var err error
		for grantedBytes := a.grantedBytes; err == nil && send(stream, grantedBytes) == nil; {
			grantedBytes, err = a.flow.takeGrant(a.ctx)
		}
	})
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		a.client.responseCount.Add(1)
		if err := receive(response); err != nil {
			return err
		}
	}
}
