package transport

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/wanem"
)

func TestBusyConnectionKeepsItsCongestionWindow(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a packet link needs root")
	}
	t.Parallel()
	const probeRTTWindow, probeRTTInterval = 4, 10 * time.Second
	listener, err := Listen("127.0.0.1:0", true)
	require.NoError(t, err)
	defer listener.Close()
	server := listener.Addr().(*net.TCPAddr).AddrPort()
	link := wanem.NewLink(wanem.Conditions{RTT: 500 * time.Millisecond})
	defer link.Close()
	address := netip.AddrFrom4([4]byte{127, 253, byte(rand.N(255)), byte(1 + rand.N(254))})
	require.NoError(t, link.AttachTunnel(address, server.Addr().Unmap(), []uint16{server.Port()}))
	tcpConn, err := (&net.Dialer{Control: selectSocketControl(true)}).Dial("tcp", netip.AddrPortFrom(address, server.Port()).String())
	require.NoError(t, err)
	defer tcpConn.Close()
	conn := suppressProbeRTT(tcpConn)
	if conn == tcpConn {
		t.Skip("the kernel lacks BBR")
	}
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	go io.Copy(io.Discard, accepted) //nolint:errcheck // ends with the connection
	// No later sample renews the minimum round trip of the handshake.
	link.SetConditions(wanem.Conditions{RTT: 550 * time.Millisecond})

	for startTime := time.Now(); time.Since(startTime) < probeRTTInterval+time.Second; time.Sleep(20 * time.Millisecond) {
		_, err := conn.Write([]byte("request"))
		require.NoError(t, err)
		if info := readTCPInfo(tcpConn); info.Total_retrans == 0 {
			require.Greater(t, int(info.Snd_cwnd), probeRTTWindow)
		}
	}
}
