package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/net/transport"
)

func TestConnectionsUseTheNearestRegionThatWorks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d, path := newDeployment(t), &transport.Path{}
		far, middle := d.startRegionalHub("far", "c", 130*time.Millisecond), d.startRegionalHub("middle", "b", 80*time.Millisecond)
		near := []*testHub{d.startRegionalHub("near0", "a", 50*time.Millisecond), d.startRegionalHub("near1", "a", 52*time.Millisecond)}
		dial := func(keepsSpare bool, addresses ...string) *transport.Conn {
			conn := transport.Dial(transport.DialOptions{
				Credentials: d.issue(leedsA), Addresses: addresses, Peer: transport.AnyHub, IsWideArea: true, KeepSpare: keepsSpare, Path: path, Dial: d.network.Dial,
			})
			t.Cleanup(conn.Close)
			return conn
		}
		controlConn, bulkConn := dial(true, far.address, near[0].address, near[1].address, middle.address), dial(false, far.address, near[1].address, near[0].address, middle.address)
		listAddresses := func() []string { return []string{controlConn.Address(), bulkConn.Address()} }
		for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); {
			_, err := callEcho(controlConn, &api.HubRequest{})
			require.NoError(t, err, "a move fails no call")
		}
		require.Equal(t, []string{near[0].address, near[1].address}, listAddresses(), "the connections stay spread within the region")

		for _, hub := range near {
			hub.IsCut.Store(true)
		}
		time.Sleep(500 * time.Millisecond)
		middle.server.ReportLostNode("near0")
		middle.server.ReportLostNode("near1")
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, middle.address, controlConn.Address(), "the spare is in another region")
		time.Sleep(400 * time.Millisecond)
		require.Equal(t, middle.address, bulkConn.Address(), "no dial goes to a lost node")

		time.Sleep(time.Minute)
		for _, hub := range near {
			hub.IsCut.Store(false)
		}
		time.Sleep(time.Minute)
		require.Subset(t, []string{near[0].address, near[1].address}, listAddresses())

		time.Sleep(time.Hour)
		for _, hub := range near {
			hub.server.Close()
			d.startRegionalHub(hub.address, "a", 300*time.Millisecond)
		}
		middle.server.Close()
		far.server.Close()
		d.startRegionalHub(middle.address, "b", 300*time.Millisecond)
		d.startRegionalHub(far.address, "c", 20*time.Millisecond)
		time.Sleep(time.Minute)
		require.Equal(t, []string{far.address, far.address}, listAddresses(), "the routes have changed")
	})
}
