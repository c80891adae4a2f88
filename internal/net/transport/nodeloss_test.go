package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/net/transport"
)

func TestConnectionsLeaveANodeThatAnotherHasLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		d, path := newDeployment(t), &transport.Path{}
		frozen, healthy := d.startHub("frozen", roundTrip), d.startHub("healthy", roundTrip)
		dial := func(keepsSpare bool) *transport.Conn {
			conn := transport.Dial(transport.DialOptions{
				Credentials: d.issue(leedsA), Addresses: []string{frozen.address, healthy.address}, Peer: transport.AnyHub, IsWideArea: true,
				KeepSpare: keepsSpare, Path: path, Dial: d.network.Dial,
			})
			t.Cleanup(conn.Close)
			return conn
		}
		controlConn, idleConn := dial(true), dial(false)
		time.Sleep(5 * time.Second)

		require.Equal(t, "frozen", waitForAnswer(t, controlConn))
		healthy.server.ReportLostNode("frozen")
		time.Sleep(roundTrip)
		require.Equal(t, frozen.address, controlConn.Address(), "a connection that has just answered stays")

		frozen.IsCut.Store(true)
		time.Sleep(400 * time.Millisecond)
		healthy.server.ReportLostNode("frozen")
		time.Sleep(roundTrip)
		require.Equal(t, healthy.address, controlConn.Address())
		time.Sleep(5 * roundTrip)
		require.Equal(t, healthy.address, idleConn.Address())
	})
}

func TestIdleBulkConnectionSurvivesFalseNoticesAndReturnsAfterATrueOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		d, path := newDeployment(t), &transport.Path{}
		slow, healthy := d.startHub("slow", roundTrip), d.startHub("healthy", roundTrip)
		dial := func(isBulk bool, addresses ...string) *transport.Conn {
			conn := transport.Dial(transport.DialOptions{
				Credentials: d.issue(leedsA), Addresses: addresses, Peer: transport.AnyHub, IsWideArea: true, IsBulk: isBulk, Path: path, Dial: d.network.Dial,
			})
			t.Cleanup(conn.Close)
			return conn
		}
		dial(false, healthy.address)
		bulkConn := dial(true, slow.address, healthy.address)
		time.Sleep(5 * time.Second)
		startTime := bulkConn.GetUsage().StartTime
		for range 10 {
			healthy.server.ReportLostNode("slow")
			time.Sleep(roundTrip)
			require.Zero(t, bulkConn.GetUsage(), "transfers avoid it until it answers")
			time.Sleep(time.Second)
			require.Equal(t, startTime, bulkConn.GetUsage().StartTime)
		}

		slow.IsCut.Store(true)
		healthy.server.ReportLostNode("slow")
		time.Sleep(5 * time.Second)
		require.Equal(t, healthy.address, bulkConn.Address())
		slow.IsCut.Store(false)
		time.Sleep(5 * time.Minute)
		require.Equal(t, slow.address, bulkConn.Address())
	})
}

func TestHeartbeatFailsOnlyIfNoNodeAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		first, second := d.startHub("first", 100*time.Millisecond), d.startHub("second", 100*time.Millisecond)
		conn := transport.Dial(transport.DialOptions{
			Credentials: d.issue(leedsA), Addresses: []string{first.address, second.address}, Peer: transport.AnyHub, IsWideArea: true,
			KeepSpare: true, Dial: d.network.Dial,
		})
		t.Cleanup(conn.Close)
		time.Sleep(5 * time.Second)
		caller, heartbeat := transport.NewControlCaller(conn), &api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{}}}
		first.IsCut.Store(true)
		_, err := caller.Call(heartbeat, 4*time.Second)
		require.NoError(t, err)

		second.IsCut.Store(true)
		startTime := time.Now()
		_, err = caller.Call(heartbeat, 4*time.Second)
		require.Error(t, err)
		require.LessOrEqual(t, time.Since(startTime), 4*time.Second)
	})
}
