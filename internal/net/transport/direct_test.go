package transport_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/api"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/net/wire"
	"leasefs/internal/testing/memnet"
)

// directPair has a server that waits for StreamId milliseconds, and answers with the size of the request's payload.
type directPair struct {
	deployment
	listener *memnet.Listener
}

func startDirectPair(t *testing.T) directPair {
	d := newDeployment(t)
	server := transport.NewServer(d.issue(leedsA), transport.AnyEdge)
	server.ServePartner(leedsB, func(request *api.PairRequest) *api.PairResponse {
		time.Sleep(time.Duration(request.GetStreamId()) * time.Millisecond)
		return &api.PairResponse{Clock: int64(len(request.GetAppend().GetPayloads()[0].GetBlocks()))}
	}, func(_ context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
		time.Sleep(time.Duration(request.GetWrite().GetFirstBlock()) * time.Millisecond)
		return &api.SegmentResponse{Blocks: wire.MustMarshal(request)}, nil
	})
	pair := directPair{d, d.network.Listen("a", time.Millisecond, 0)}
	d.serve(server, pair.listener)
	return pair
}

func (p directPair) connect(identity pki.Identity) *transport.Partner {
	records := transport.Dial(transport.DialOptions{Credentials: p.issue(identity), Addresses: []string{"a"}, Peer: leedsA, IsDirect: true, Dial: p.network.Dial})
	p.t.Cleanup(records.Close)
	require.NoError(p.t, records.WaitConnected(p.t.Context()))
	_, err := api.NewLivenessClient(records).Probe(p.t.Context())
	require.ErrorContains(p.t, err, "a direct connection cannot carry")
	return transport.NewPartner(records, p.dial(identity, leedsA, "a"), records)
}

func callWithPayload(partner *transport.Partner, byteCount int, delay, timeout time.Duration) error {
	body := &api.PairAppend{Payloads: []*api.SegmentWrite{{Blocks: make([]byte, byteCount)}}}
	response, err := partner.Call(&api.PairRequest{StreamId: uint64(delay.Milliseconds()), Body: &api.PairRequest_Append{Append: body}}, timeout)
	if err == nil && response.GetClock() != int64(byteCount) {
		return fmt.Errorf("a call with %d bytes got the response for %d", byteCount, response.GetClock())
	}
	return err
}

func TestDirectCallsOfAnySizeGetTheirOwnResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		partner := startDirectPair(t).connect(leedsB)
		var calls errgroup.Group
		for index := range 200 {
			calls.Go(func() error {
				return callWithPayload(partner, (4<<20)>>index+index, time.Duration(index%7)*time.Millisecond, timeout)
			})
		}
		require.NoError(t, calls.Wait())
	})
}

func TestSegmentWritesArriveIntactWhileTheDiskStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		partner := startDirectPair(t).connect(leedsB)
		var calls errgroup.Group
		for index := range 100 {
			calls.Go(func() error {
				write := &api.SegmentWrite{SegmentId: "a", FirstBlock: uint64(5000 + index), Blocks: bytes.Repeat([]byte{byte(index)}, (1<<20+1)>>(index/4)), Sync: true}
				request := &api.SegmentRequest{DroppedSegmentIds: []string{"b"}, Operation: &api.SegmentRequest_Write{Write: write}}
				expected := wire.MustMarshal(request)
				response, err := partner.CallSegment(t.Context(), request)
				if err == nil && (!bytes.Equal(response.Blocks, expected) || !bytes.Equal(wire.MustMarshal(request), expected)) {
					return fmt.Errorf("request %d has changed", index)
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
	})
}

func TestDirectCallOutlastsTheTimeoutOfAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		partner := startDirectPair(t).connect(leedsB)
		var slow errgroup.Group
		slow.Go(func() error { return callWithPayload(partner, 1, 20*time.Second, timeout) })
		require.Equal(t, codes.DeadlineExceeded, status.Code(callWithPayload(partner, 2, 2*time.Second, time.Second)))
		require.NoError(t, slow.Wait())
	})
}

func TestSilentDirectConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pair := startDirectPair(t)
		partner := pair.connect(leedsB)
		pair.listener.CutFirstConnection()
		require.Equal(t, codes.Unavailable, status.Code(callWithPayload(partner, 1, 0, timeout)))
		require.NoError(t, callWithPayload(partner, 2, 0, timeout))
	})
}

func TestDirectConnectionAdmitsOnlyThePartner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, codes.PermissionDenied, status.Code(callWithPayload(startDirectPair(t).connect(perthB), 1, 0, timeout)))
	})
}
