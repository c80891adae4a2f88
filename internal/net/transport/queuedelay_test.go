package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

func TestQueueDelayIsMeasuredWhileAnotherHubNodeIsConnected(t *testing.T) {
	d := newDeployment(t)
	server := transport.NewServer(d.issue(pki.Identity{Role: pki.RoleHub, Node: "hub0"}), transport.AnyHub, transport.AnyEdge)
	listener, err := transport.Listen("127.0.0.1:0", true)
	require.NoError(t, err)
	address := d.serve(server, listener)
	connect := func(identity pki.Identity) *transport.Conn {
		conn := transport.Dial(transport.DialOptions{Credentials: d.issue(identity), Addresses: []string{address}, Peer: transport.AnyHub})
		t.Cleanup(conn.Close)
		require.NoError(t, conn.WaitConnected(t.Context()))
		return conn
	}
	connect(leedsA)
	_, isKnown := server.MeasureQueueDelay()
	require.False(t, isKnown)

	peer := connect(pki.Identity{Role: pki.RoleHub, Node: "hub1"})
	receivedBytes := peer.GetUsage().ReceivedBytes
	require.Eventually(t, func() bool {
		delay, isKnown := server.MeasureQueueDelay()
		return isKnown && delay == 0 && peer.GetUsage().ReceivedBytes > receivedBytes+1000
	}, timeout, time.Millisecond)

	peer.Close()
	require.Eventually(t, func() bool { _, isKnown := server.MeasureQueueDelay(); return !isKnown }, timeout, time.Millisecond)
}
