package transport

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// multiplexClient is the calling side of one connection's Exchange stream.
type multiplexClient struct {
	callTable
	queue *batchQueue
}

func newMultiplexClient() *multiplexClient { return &multiplexClient{queue: newBatchQueue()} }

// invoke withdraws the request when ctx ends, or else lets the server drop the response.
func (m *multiplexClient) invoke(ctx context.Context, method string, option multiplexed, request, response proto.Message) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the request of %s: %v", method, err)
	}
	var callID uint64
	err = m.runCall(ctx, response, func(id uint64) error {
		if callID = id; !m.queue.push(&api.CallPart{Id: id, Method: method, Lane: option.lane, AcceptsCompression: option.acceptsCompression, Payload: payload}) {
			return status.Errorf(codes.Unavailable, "%d calls are already waiting to be sent", maxCallsPerConnection)
		}
		return nil
	})
	if err != nil && ctx.Err() != nil && callID != 0 {
		if _, isUnsent := m.queue.abandonCall(callID); !isUnsent {
			m.queue.push(&api.CallPart{Id: callID, Lane: api.CallPart_URGENT, IsAbandoned: true}) // a full queue only costs the response's bytes
		}
	}
	return err
}

// receiveResponses returns when the stream has ended, and fails the calls in progress and all later ones.
func (m *multiplexClient) receiveResponses(stream api.Multiplexer_ExchangeClient) {
	batch, err := stream.Recv()
	for ; err == nil; batch, err = stream.Recv() {
		m.deliverParts(batch.Parts...)
	}
	m.failCalls(err)
}
