package bulk

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/net/transport"
)

const longRoundTrip = 250 * time.Millisecond

// blockingConnection delays the responses of its first stream as a retransmission does.
type blockingConnection struct {
	Connection
	isLossy     bool
	streamCount atomic.Int64
}

func (c *blockingConnection) GetUsage() transport.Usage {
	return transport.Usage{ReceivedBytes: warmBytes, MinRoundTrip: longRoundTrip, IsLossy: c.isLossy}
}

func (c *blockingConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	isFirst := c.streamCount.Add(1) == 1
	stream, err := c.Connection.NewStream(ctx, description, method, options...)
	if isFirst {
		stream = blockedStream{stream, time.Now().Add(2 * longRoundTrip)}
	}
	return stream, err
}

type blockedStream struct {
	grpc.ClientStream
	repairTime time.Time
}

func (s blockedStream) RecvMsg(message any) error {
	_ = channel.Sleep(s.Context(), time.Until(s.repairTime)) // RecvMsg reports a cancellation
	return s.ClientStream.RecvMsg(message)
}

func TestOnlyAwaitedDownloadsOnLossyPathsAreCopied(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		class             packstore.Class
		isLossy, isCopied bool
	}{
		{packstore.ClassAwaited, true, true},
		{packstore.ClassAwaited, false, false},
		{packstore.ClassPrefetch, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFixture(t, wanem.Conditions{RTT: longRoundTrip, BitsPerSecond: 50e6}), newTestPack(4)
			conn := f.dial(0, true)
			require.NoError(t, conn.WaitConnected(t.Context()))
			require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
			blocking := &blockingConnection{Connection: conn, isLossy: test.isLossy}
			f.Client = NewClient(Options{Connections: []Connection{blocking}, Probe: f.dial(0, false)})
			defer f.Close()
			startTime := time.Now()
			require.NoError(t, f.verifyRead(t.Context(), p.requests, fixPriority(test.class, 0), nil))
			require.Equal(t, test.isCopied, time.Since(startTime) < 2*longRoundTrip)
			require.Equal(t, test.isCopied, blocking.streamCount.Load() > 1)
		})
	}
}
