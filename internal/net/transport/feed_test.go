package transport_test

import (
	"context"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

func TestBusyFeedUsesItsOwnConnectionUnlessThatNodeIsDegraded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		controlHub, feedHub := d.startHub("control", 0), d.startHub("feed", 0)
		feedConn := d.dial(leedsA, transport.AnyHub, feedHub.address)
		require.NoError(t, feedConn.WaitConnected(t.Context()))
		splitter := transport.NewFeedSplitter(d.dial(leedsA, transport.AnyHub, controlHub.address), feedConn)
		isAnsweredBy := func(node string, request *api.HubRequest) bool {
			response, _ := splitter.Call(request, timeout)
			return response.GetLookup().GetEntry().GetVersionId() == node+" leeds "
		}
		follow := &api.HubRequest{Body: &api.HubRequest_Follow{Follow: &api.FollowRequest{}}}
		require.True(t, isAnsweredBy("control", follow), "an idle feed")
		require.True(t, isAnsweredBy("feed", follow), "a busy feed")
		require.True(t, isAnsweredBy("control", &api.HubRequest{}), "another call")

		feedHub.server.SetDegraded(true)
		require.Eventually(t, func() bool { return isAnsweredBy("control", follow) }, timeout, 10*time.Millisecond)
	})
}

func TestFeedResponsesAreCompressed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var entries []*api.Entry
		key, user := &api.Key{DirectoryId: rand.Text(), Name: "plan.dwg"}, &api.User{Office: "perth", Name: rand.Text()}
		for range 4000 { // several parts after compression
			entries = append(entries, &api.Entry{Key: key, VersionId: rand.Text(), User: user})
		}
		newResponse := func(request *api.HubRequest) *api.HubResponse {
			if request.GetWatch() != nil {
				return &api.HubResponse{Watch: &api.WatchResponse{Entries: entries}}
			}
			return &api.HubResponse{Follow: &api.FollowResponse{Changes: []*api.ShardChanges{{Entries: entries}}}}
		}
		d := newDeployment(t)
		server := transport.NewServer(d.issue(pki.Identity{Role: pki.RoleHub, Node: "hub"}), transport.AnyEdge)
		server.ServeControl(func(_ string, request *api.HubRequest) *api.HubResponse { return newResponse(request) }, func(context.Context) error { return nil })
		conn := d.dial(leedsA, transport.AnyHub, d.serve(server, d.network.Listen("hub", 0, 0)))
		require.NoError(t, conn.WaitConnected(t.Context()))
		for _, request := range []*api.HubRequest{{Body: &api.HubRequest_Watch{Watch: &api.WatchRequest{}}}, {Body: &api.HubRequest_Follow{Follow: &api.FollowRequest{}}}} {
			startBytes := conn.GetUsage().ReceivedBytes
			response, err := transport.NewControlCaller(conn).Call(request, timeout)
			require.NoError(t, err)
			require.True(t, proto.Equal(newResponse(request), response))
			require.InDelta(t, 0.25, float64(conn.GetUsage().ReceivedBytes-startBytes)/float64(proto.Size(response)), 0.15)
		}
	})
}
