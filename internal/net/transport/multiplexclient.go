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

func (m *multiplexClient) invoke(ctx context.Context, method string, request, response proto.Message) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the request of %s: %v", method, err)
	}
	return m.runCall(ctx, response, func(id uint64) error {
		if !m.queue.push(&api.CallPart{Id: id, Method: method, Payload: payload}) {
			return status.Errorf(codes.Unavailable, "%d calls are already waiting to be sent", maxCallsPerConnection)
		}
		return nil
	})
}

// receiveResponses returns when the stream has ended, and fails the calls in progress and all later ones.
func (m *multiplexClient) receiveResponses(stream api.Multiplexer_ExchangeClient) {
	batch, err := stream.Recv()
	for ; err == nil; batch, err = stream.Recv() {
		m.deliverParts(batch.Parts...)
	}
	m.failCalls(err)
}
