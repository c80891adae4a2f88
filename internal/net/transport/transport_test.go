package transport_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/testing/memnet"
)

// timeout is never reached by a passing test.
const timeout = time.Minute

var (
	leedsA = pki.Identity{Role: pki.RoleEdge, Office: "leeds", Node: "a"}
	leedsB = pki.Identity{Role: pki.RoleEdge, Office: "leeds", Node: "b"}
	perthB = pki.Identity{Role: pki.RoleEdge, Office: "perth", Node: "b"}
)

type deployment struct {
	t         testing.TB
	authority *pki.Authority
	network   *memnet.Network
}

func newDeployment(t testing.TB) deployment {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return deployment{t, authority, &memnet.Network{}}
}

func (d deployment) issue(identity pki.Identity) *pki.Credentials {
	credentials, err := d.authority.Issue(identity)
	require.NoError(d.t, err)
	return credentials
}

func (d deployment) serve(server *transport.Server, listener net.Listener) string {
	var serving errgroup.Group
	serving.Go(func() error { return server.Serve(listener) })
	d.t.Cleanup(func() {
		server.Close()
		require.NoError(d.t, serving.Wait())
	})
	return listener.Addr().String()
}

func (d deployment) dial(identity, peer pki.Identity, addresses ...string) *transport.Conn {
	conn := transport.Dial(transport.DialOptions{
		Credentials: d.issue(identity), Addresses: addresses, Peer: peer, IsWideArea: true, KeepSpare: true, Dial: d.network.Dial,
	})
	d.t.Cleanup(conn.Close)
	return conn
}

// testHub answers with its name, the caller's office and the request's lease session ID. It holds
// Watch requests until releasePolls is called.
type testHub struct {
	*memnet.Listener
	address      string
	server       *transport.Server
	pollSignals  chan struct{}
	releasePolls func()
}

func (d deployment) startHub(name string, roundTrip time.Duration) *testHub {
	return d.startRegionalHub(name, "", roundTrip)
}

func (d deployment) startRegionalHub(name, region string, roundTrip time.Duration) *testHub {
	released := make(chan struct{})
	hub := &testHub{pollSignals: make(chan struct{}, 10000), releasePolls: sync.OnceFunc(func() { close(released) })}
	hub.server = transport.NewServer(d.issue(pki.Identity{Role: pki.RoleHub, Node: name}), transport.AnyHub, transport.AnyEdge)
	hub.server.SetRegion(region)
	hub.server.ServeControl(func(office string, request *api.HubRequest) *api.HubResponse {
		if request.GetWatch() != nil {
			hub.pollSignals <- struct{}{}
			<-released
		}
		entry := &api.Entry{VersionId: name + " " + office + " " + request.GetLeaseSessionId()}
		return &api.HubResponse{Lookup: &api.LookupResponse{Entry: entry}, Follow: &api.FollowResponse{Changes: []*api.ShardChanges{{}}}}
	}, func(context.Context) error { return nil })
	hub.server.ServeHubPeers(
		func(*api.RaftRequest) *api.RaftResponse { return &api.RaftResponse{} },
		func(*api.ForwardRequest) *api.ForwardResponse { return &api.ForwardResponse{} })
	hub.Listener = d.network.Listen(name, roundTrip, 0)
	hub.address = d.serve(hub.server, hub.Listener)
	d.t.Cleanup(hub.releasePolls)
	return hub
}

func callEcho(conn *transport.Conn, request *api.HubRequest) (string, error) {
	response, err := control.Call(transport.NewControlCaller(conn), request, timeout)
	return response.GetLookup().GetEntry().GetVersionId(), err
}

// waitForAnswer returns the name of the hub node that answers.
func waitForAnswer(t *testing.T, conn *transport.Conn) string {
	for deadline := time.Now().Add(timeout); ; {
		echo, err := callEcho(conn, &api.HubRequest{})
		if err == nil {
			return strings.Fields(echo)[0]
		}
		require.False(t, time.Now().After(deadline), "last error: %v", err)
		time.Sleep(time.Millisecond)
	}
}

func startPoll(conn *transport.Conn, polls *errgroup.Group, sessionID string) {
	polls.Go(func() error {
		echo, err := callEcho(conn, &api.HubRequest{LeaseSessionId: sessionID, Body: &api.HubRequest_Watch{Watch: &api.WatchRequest{}}})
		if err == nil && !strings.HasSuffix(echo, " leeds "+sessionID) {
			return fmt.Errorf("poll %s got the response %q", sessionID, echo)
		}
		return err
	})
}

func TestThousandsOfPollsShareOneConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		hub := d.startHub("hub0", 0)
		conn := d.dial(leedsA, transport.AnyHub, hub.address)
		waitForAnswer(t, conn)
		const pollCount = 3000
		var polls errgroup.Group
		for index := range pollCount {
			startPoll(conn, &polls, fmt.Sprint(index))
			<-hub.pollSignals
		}
		require.Equal(t, "hub0", waitForAnswer(t, conn))
		hub.releasePolls()
		require.NoError(t, polls.Wait())
	})
}

func TestPollOutlivesDeadTimeoutOnSlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		hub := d.startHub("hub0", 250*time.Millisecond)
		conn := d.dial(leedsA, transport.AnyHub, hub.address)
		waitForAnswer(t, conn)
		var polls errgroup.Group
		startPoll(conn, &polls, "1")
		time.Sleep(6 * time.Second)
		hub.releasePolls()
		require.NoError(t, polls.Wait())
	})
}

func TestFailover(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testHub){
		"silent":   func(hub *testHub) { hub.IsCut.Store(true) },
		"stopped":  func(hub *testHub) { go hub.server.Close() },
		"degraded": func(hub *testHub) { hub.server.SetDegraded(true) },
	}
	for name, injectFault := range faults {
		for _, roundTrip := range []time.Duration{30 * time.Millisecond, 250 * time.Millisecond} {
			t.Run(name+"/"+roundTrip.String(), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					d := newDeployment(t)
					hubs := map[string]*testHub{"hub0": d.startHub("hub0", roundTrip), "hub1": d.startHub("hub1", roundTrip)}
					conn := d.dial(leedsA, transport.AnyHub, hubs["hub0"].address, hubs["hub1"].address)
					time.Sleep(2 * time.Second) // lets the spare connect, although the failover does not depend on it
					firstName := waitForAnswer(t, conn)
					var polls errgroup.Group
					startPoll(conn, &polls, "1")
					<-hubs[firstName].pollSignals

					faultTime := time.Now()
					injectFault(hubs[firstName])
					require.Equal(t, codes.Unavailable, status.Code(polls.Wait()), "the poll must fail before its timeout")
					require.NotEqual(t, firstName, waitForAnswer(t, conn))
					require.Less(t, time.Since(faultTime), 3*time.Second)
				})
			})
		}
	}
}

func TestRecoveryFromSilentCut(t *testing.T) {
	t.Parallel()
	for _, cutDuration := range []time.Duration{time.Second, 8 * time.Second} {
		t.Run(cutDuration.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := newDeployment(t)
				hub := d.startHub("hub0", 250*time.Millisecond)
				conn := d.dial(leedsA, transport.AnyHub, hub.address)
				waitForAnswer(t, conn)
				var polls errgroup.Group
				startPoll(conn, &polls, "1")
				<-hub.pollSignals
				hub.IsCut.Store(true)
				time.Sleep(cutDuration)
				hub.IsCut.Store(false)
				healTime := time.Now()
				waitForAnswer(t, conn)
				require.Less(t, time.Since(healTime), 3*time.Second)
				require.Equal(t, codes.Unavailable, status.Code(polls.Wait()))
			})
		})
	}
}

func TestShortCallsDetectSilence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		hubs := map[string]*testHub{"hub0": d.startHub("hub0", 0), "hub1": d.startHub("hub1", 0)}
		conn := d.dial(leedsA, transport.AnyHub, hubs["hub0"].address, hubs["hub1"].address)
		silentHub := hubs[waitForAnswer(t, conn)]
		time.Sleep(2 * time.Second) // lets the connection go idle
		silentHub.IsCut.Store(true)
		cutTime := time.Now()
		require.Eventually(t, func() bool {
			_, _ = transport.NewControlCaller(conn).Call(&api.HubRequest{}, 50*time.Millisecond)
			return conn.Address() != silentHub.address
		}, timeout, 100*time.Millisecond)
		require.Less(t, time.Since(cutTime), time.Second)
	})
}

func TestCloseFailsCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		hub := d.startHub("hub0", 0)
		conn := d.dial(leedsA, transport.AnyHub, hub.address)
		waitForAnswer(t, conn)
		var polls errgroup.Group
		startPoll(conn, &polls, "1")
		<-hub.pollSignals
		conn.Close()
		require.Equal(t, codes.Unavailable, status.Code(polls.Wait()))
		_, err := callEcho(conn, &api.HubRequest{})
		require.ErrorContains(t, err, "closed")
	})
}

func TestMessageLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		conn := d.dial(leedsA, transport.AnyHub, d.startHub("hub0", 0).address)
		waitForAnswer(t, conn)
		payload := strings.Repeat("x", 10<<20)
		echo, err := callEcho(conn, &api.HubRequest{LeaseSessionId: payload})
		require.NoError(t, err)
		require.True(t, echo == "hub0 leeds "+payload)

		_, err = callEcho(conn, &api.HubRequest{LeaseSessionId: strings.Repeat("x", transport.MaxControlRequestBytes)})
		require.Equal(t, api.HubError_INVALID, control.GetCode(err))
		require.ErrorContains(t, err, "exceeds the limit of 33554432")
	})
}

func TestHubServicesAdmitOnlyTheirRole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		hub := d.startHub("hub0", 0)
		callAs := func(identity pki.Identity, sender string) []codes.Code {
			conn := d.dial(identity, transport.AnyHub, hub.address)
			require.Eventually(t, func() bool { return conn.Address() != "" }, timeout, time.Millisecond)
			peers := transport.NewHubPeers()
			peers.Add("hub0", conn, conn)
			_, controlErr := callEcho(conn, &api.HubRequest{})
			_, raftErr := peers.Call("hub0", &api.RaftRequest{Sender: sender}, timeout)
			_, forwardErr := peers.Forward("hub0", &api.ForwardRequest{}, timeout)
			return []codes.Code{status.Code(controlErr), status.Code(raftErr), status.Code(forwardErr)}
		}
		hub1 := pki.Identity{Role: pki.RoleHub, Node: "hub1"}
		require.Equal(t, []codes.Code{codes.OK, codes.PermissionDenied, codes.PermissionDenied}, callAs(leedsA, "a"))
		require.Equal(t, []codes.Code{codes.PermissionDenied, codes.OK, codes.OK}, callAs(hub1, "hub1"))
		require.Equal(t, []codes.Code{codes.PermissionDenied, codes.PermissionDenied, codes.OK}, callAs(hub1, "hub2"))
	})
}

func TestPairAdmitsOnlyThePartner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		server := transport.NewServer(d.issue(leedsA), leedsB)
		server.ServePartner(leedsB,
			func(*api.PairRequest) *api.PairResponse { return &api.PairResponse{} },
			func(context.Context, *api.SegmentRequest) (*api.SegmentResponse, error) {
				return &api.SegmentResponse{BlockCount: 7}, nil
			})
		address := d.serve(server, d.network.Listen("a", 0, 0))

		conn := d.dial(leedsB, leedsA, address)
		require.Eventually(t, func() bool { return conn.Address() != "" }, timeout, time.Millisecond)
		partner := transport.NewPartner(conn, conn, conn)
		_, err := partner.Call(&api.PairRequest{}, timeout)
		require.NoError(t, err)
		response, err := partner.CallSegment(t.Context(), &api.SegmentRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 7, response.GetBlockCount())

		foreign := newDeployment(t)
		foreign.network = d.network
		for expectedError, conn := range map[string]*transport.Conn{
			"connect to":                           d.dial(perthB, leedsA, address),
			`peer is edge node "a" of office`:      d.dial(leedsB, transport.AnyHub, address),
			"certificate signed by unknown author": foreign.dial(leedsB, leedsA, address),
		} {
			require.Eventually(t, func() bool {
				_, err := transport.NewPartner(conn, conn, conn).Call(&api.PairRequest{}, timeout)
				return err != nil && strings.Contains(err.Error(), expectedError)
			}, timeout, time.Millisecond, expectedError)
			require.Empty(t, conn.Address())
		}
	})
}

// BenchmarkConcurrentCalls measures both ends and the network in memory, with 1,024 callers on one connection.
func BenchmarkConcurrentCalls(b *testing.B) {
	d := newDeployment(b)
	conn := d.dial(leedsA, transport.AnyHub, d.startHub("hub0", 0).address)
	require.NoError(b, conn.WaitConnected(b.Context()))
	b.SetParallelism(max(1, 1024/runtime.GOMAXPROCS(0)))
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := callEcho(conn, &api.HubRequest{}); err != nil {
				b.Error(err)
			}
		}
	})
}
