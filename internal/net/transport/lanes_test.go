package transport_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

const slowLinkRate = 500_000 // bytes a second

// pacedListener gives its connections the back pressure of a socket. The queue of a memnet link has no limit.
type pacedListener struct{ net.Listener }

type pacedConn struct{ net.Conn }

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pacedConn{conn}, err
}

func (c pacedConn) Write(data []byte) (int, error) {
	if len(data) > 4096 { // the senders of smaller messages may hold a mutex, which stops simulated time
		defer time.Sleep(time.Duration(len(data)) * time.Second / slowLinkRate)
	}
	return c.Conn.Write(data)
}

// connectOverSlowLink returns a caller of a hub that answers with respond.
func connectOverSlowLink(t *testing.T, respond func(*api.HubRequest) *api.HubResponse) *transport.ControlCaller {
	d := newDeployment(t)
	server := transport.NewServer(d.issue(pki.Identity{Role: pki.RoleHub, Node: "hub"}), transport.AnyEdge)
	server.ServeControl(func(_ string, request *api.HubRequest) *api.HubResponse { return respond(request) }, func(context.Context) error { return nil })
	conn := d.dial(leedsA, transport.AnyHub, d.serve(server, pacedListener{d.network.Listen("hub", 100*time.Millisecond, slowLinkRate)}))
	require.NoError(t, conn.WaitConnected(t.Context()))
	return transport.NewControlCaller(conn)
}

// respondWithLargeCommits gives each commit a response of 10 kB.
func respondWithLargeCommits(request *api.HubRequest) *api.HubResponse {
	if request.GetCommit() == nil {
		return &api.HubResponse{}
	}
	return &api.HubResponse{Commit: &api.CommitResponse{Entries: []*api.Entry{{Inode: &api.Inode{SymlinkTarget: make([]byte, 10_000)}}}}}
}

func measureCall(t *testing.T, caller *transport.ControlCaller, request *api.HubRequest) time.Duration {
	startTime := time.Now()
	_, err := caller.Call(request, timeout)
	require.NoError(t, err)
	return time.Since(startTime)
}

var emptyCommit = &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{}}}

// startCommits requests 20 s of the link.
func startCommits(caller *transport.ControlCaller, callTimeout time.Duration) *sync.WaitGroup {
	var calls sync.WaitGroup
	for range 1000 {
		calls.Go(func() { _, _ = caller.Call(emptyCommit, callTimeout) })
	}
	return &calls
}

func TestCallsOvertakeTheResponsesToABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := connectOverSlowLink(t, respondWithLargeCommits)
		defer startCommits(caller, timeout).Wait()
		time.Sleep(time.Second)
		for _, request := range []*api.HubRequest{
			{Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{}}},
			{Body: &api.HubRequest_AnswerRecall{AnswerRecall: &api.AnswerRecallRequest{}}},
			{Body: &api.HubRequest_Acquire{Acquire: &api.AcquireRequest{}}},
		} {
			require.Less(t, measureCall(t, caller, request), 2*time.Second, "%v", request)
		}
	})
}

func TestResponsesOfAbandonedCallsAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := connectOverSlowLink(t, respondWithLargeCommits)
		startCommits(caller, time.Second).Wait()
		require.Less(t, measureCall(t, caller, emptyCommit), 2*time.Second)
	})
}

func TestCommittedAttributesCrossTheLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createInode := func(valueBytes int) *api.Inode {
			return &api.Inode{Xattrs: []*api.Xattr{{Value: make([]byte, valueBytes)}}}
		}
		expected := &api.HubResponse{Commit: &api.CommitResponse{Entries: []*api.Entry{
			{VersionId: "changed", Inode: createInode(3001)}, {VersionId: "same", Inode: createInode(slowLinkRate)}, {VersionId: "same"},
		}}}
		caller, startTime := connectOverSlowLink(t, func(*api.HubRequest) *api.HubResponse { return expected }), time.Now()
		response, err := caller.Call(&api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{Mutations: []*api.Mutation{
			{VersionId: "same", Inode: createInode(slowLinkRate)}, {VersionId: "changed", Inode: createInode(3000)},
		}}}}, timeout)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, response))
		require.Less(t, time.Since(startTime), 1600*time.Millisecond)
	})
}

func TestNodeWithoutCurrentRevocationsOnlyReportsLateShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		server := transport.NewServer(d.issue(pki.Identity{Role: pki.RoleHub, Node: "hub"}), transport.AnyEdge)
		server.ServeControl(func(_ string, request *api.HubRequest) *api.HubResponse {
			if request.GetHeartbeat() == nil || len(request.GetHeartbeat().GetShards()) > 0 {
				t.Errorf("the hub serves %v", request)
			}
			return &api.HubResponse{Heartbeat: &api.HeartbeatResponse{LateShards: []uint32{1}}}
		}, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		conn := d.dial(leedsA, transport.AnyHub, d.serve(server, d.network.Listen("hub", 100*time.Millisecond, 0)))
		require.NoError(t, conn.WaitConnected(t.Context()))
		caller, heartbeat := transport.NewControlCaller(conn), &api.HeartbeatRequest{Shards: []*api.ShardHeartbeat{{Shard: 1}}}
		response, err := caller.Call(&api.HubRequest{Body: &api.HubRequest_Heartbeat{Heartbeat: heartbeat}}, 2*time.Second)
		require.NoError(t, err)
		require.Equal(t, []uint32{1}, response.GetHeartbeat().GetLateShards())
		response, err = caller.Call(emptyCommit, timeout)
		require.NoError(t, err)
		require.Equal(t, api.HubError_UNAVAILABLE, response.GetError().GetCode())
	})
}
