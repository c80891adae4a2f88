package bulk

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/internal/core/packstore"
	"leasefs/internal/net/datagram"
	"leasefs/internal/net/transport"
)

// packetFilter decides about the packets that the hub nodes send.
type packetFilter struct {
	mutex      sync.Mutex
	filter     func(packet []byte, isShard bool) (isSent bool) // may change packet
	shardCount int
}

type filteredConn struct {
	net.PacketConn
	*packetFilter
}

func (c filteredConn) WriteTo(packet []byte, address net.Addr) (int, error) {
	packet, isShard := bytes.Clone(packet), binary.BigEndian.Uint32(packet) != 0
	c.mutex.Lock()
	if isShard {
		c.shardCount++
	}
	isSent := c.filter == nil || c.filter(packet, isShard)
	if c.mutex.Unlock(); !isSent {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, address)
}

func (p *packetFilter) getShardCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.shardCount
}

// startServer returns nil for a network in memory.
func (p *packetFilter) startServer(t testing.TB, address net.Addr) *datagram.Server {
	if _, isTCP := address.(*net.TCPAddr); !isTCP {
		return nil
	}
	conn, err := datagram.Listen(address.String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	server := datagram.NewServer(filteredConn{conn, p})
	go server.Serve()
	return server
}

func startDatagramClient(t testing.TB) *datagram.Client {
	conn, err := datagram.Listen(":0")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	client := datagram.NewClient(conn)
	go client.Serve()
	return client
}

type lossyConnection struct{ Connection }

func (c lossyConnection) GetUsage() transport.Usage {
	usage := c.Connection.GetUsage()
	usage.IsLossy = true
	return usage
}

// newDatagramFixture returns a Client that has the token of its only hub node, and a stored pack of 1 MiB.
func newDatagramFixture(t *testing.T, filter func(packet []byte, isShard bool) bool) (*fixture, *testPack) {
	f, p := startHubs(t, nil, func() (net.Listener, string) {
		listener, err := transport.Listen("127.254.0.1:0", true)
		require.NoError(t, err)
		return listener, listener.Addr().String()
	}), newTestPack(16)
	f.packets.mutex.Lock()
	f.packets.filter = filter
	f.packets.mutex.Unlock()
	conn := f.dial(0, true)
	f.startClientWith(t, lossyConnection{conn})
	require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
	f.StartWarmUps()
	require.Eventually(t, func() bool {
		receiver := f.datagrams.NewReceiver(conn.GetUsage().Address, false)
		if receiver != nil {
			receiver.Close()
		}
		return receiver != nil
	}, time.Minute, 10*time.Millisecond)
	return f, p
}

func TestDatagramDownloadsCompleteDespiteLostAndDamagedPackets(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	f, p := newDatagramFixture(t, func(packet []byte, isShard bool) bool {
		if isShard && random.IntN(50) == 0 {
			packet[4+random.IntN(len(packet)-4)]++
		}
		return !isShard || random.IntN(50) != 0
	})
	var reads errgroup.Group
	for _, class := range []packstore.Class{packstore.ClassAwaited, packstore.ClassPrefetch} {
		for _, chunkCount := range []int{1, 5, 16} {
			reads.Go(func() error { return f.verifyRead(t.Context(), p.requests[:chunkCount], fixPriority(class, 0), nil) })
		}
	}
	require.NoError(t, reads.Wait())
	require.Greater(t, f.packets.getShardCount(), 2*21*testChunkBytes/datagram.ShardBytes)
}

func TestDownloadsReturnToTheStreamIfEveryShardIsLost(t *testing.T) {
	t.Parallel()
	f, p := newDatagramFixture(t, func(_ []byte, isShard bool) bool { return !isShard })
	require.NoError(t, f.verifyRead(t.Context(), p.requests, fixPriority(packstore.ClassAwaited, 0), nil))
	shardCount := f.packets.getShardCount()
	require.Positive(t, shardCount)
	require.NoError(t, f.verifyRead(t.Context(), p.requests, fixPriority(packstore.ClassAwaited, 0), nil))
	require.Equal(t, shardCount, f.packets.getShardCount())
}

func TestHubNodeSendsNoShardsForAnAlteredToken(t *testing.T) {
	t.Parallel()
	const portOffset = 22 + 32 + 8 + 4 // after the reply's header, the signature, the time and the IPv4 address
	f, p := newDatagramFixture(t, func(packet []byte, _ bool) bool {
		packet[portOffset]++
		return true
	})
	require.NoError(t, f.verifyRead(t.Context(), p.requests, fixPriority(packstore.ClassAwaited, 0), nil))
	require.Zero(t, f.packets.getShardCount())
}
