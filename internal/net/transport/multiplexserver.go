package transport

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/wire"
)

// unaryMethod is a method of a registered service.
type unaryMethod struct {
	implementation any
	handle         grpc.MethodHandler
}

type multiplexService struct {
	api.UnimplementedMultiplexerServer
	server *Server
}

// Exchange stops reading while maxCallsPerConnection calls of the connection run or have unsent responses.
// It replaces a response by an error while the connection's responseBudget is used up, and keeps reading, so heartbeats pass.
func (s multiplexService) Exchange(stream api.Multiplexer_ExchangeServer) error {
	if getClient(stream.Context()).isMultiplexing.Swap(true) {
		return status.Error(codes.FailedPrecondition, "the connection already has an Exchange stream")
	}
	budget := &responseBudget{limit: maxUnsentBytesInTotal, totalBytes: &s.server.unsentBytes}
	if GetPeer(stream.Context()).Matches(AnyEdge) {
		budget.limit = maxUnsentBytesPerFiler
	}
	defer func() { budget.release(budget.unsentBytes.Load()) }()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	queue, slots := newBatchQueue(), make(chan struct{}, maxCallsPerConnection)
	var isAwaited sync.Map // has the ID of each running call that the caller has not abandoned
	dropResponse := func(id uint64) {
		droppedBytes, _ := queue.abandonCall(id)
		budget.release(int64(droppedBytes))
	}
	tasks.Go(func() {
		queue.sendBatches(ctx.Done(), func(batch *api.CallBatch) error {
			for _, part := range batch.Parts {
				if budget.release(int64(len(part.Payload))); !part.HasMore {
					<-slots
				}
			}
			return stream.Send(batch)
		})
	})
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range batch.Parts {
			if request.IsAbandoned {
				isAwaited.Delete(request.Id)
				dropResponse(request.Id)
				continue
			}
			isAwaited.Store(request.Id, true)
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			tasks.Go(func() {
				growStack()
				part := &api.CallPart{Id: request.Id, Lane: request.Lane}
				response, err := s.server.serveCall(ctx, request.Method, request.Payload, nil)
				if err == nil {
					part.Payload, err = s.server.feed.marshalResponse(response)
				}
				if request.AcceptsCompression {
					compressResponse(part)
				}
				if length := len(part.Payload); !budget.reserve(length) {
					part.Payload, err = nil, status.Errorf(codes.Unavailable, "too many bytes of responses are waiting for this link to send one of %d more", length)
				}
				failure := status.Convert(err)
				part.ErrorCode, part.ErrorMessage = uint32(failure.Code()), failure.Message()
				queue.push(part)
				if _, isStillAwaited := isAwaited.LoadAndDelete(request.Id); !isStillAwaited {
					dropResponse(request.Id)
				}
			})
		}
	}
}

// growStack gives a new goroutine 16 KiB of stack while it has few frames. The runtime would otherwise copy it two or three
// times in the depth of a handler, and adjust every frame each time.
//
//go:noinline
func growStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}

// serveCall runs a unary call that has arrived outside gRPC's own dispatch.
func (s *Server) serveCall(ctx context.Context, fullMethod string, request, attachment []byte) (proto.Message, error) {
	method, isKnown := s.methods[fullMethod]
	if !isKnown {
		return nil, status.Errorf(codes.Unimplemented, "unknown method %q", fullMethod)
	}
	if err := s.authorize(ctx, fullMethod); err != nil {
		return nil, err
	}
	response, err := method.handle(method.implementation, ctx, func(message any) error {
		return errors.Join(wire.Unmarshal(request, message.(proto.Message)), attachBlocks(message.(proto.Message), attachment))
	}, nil)
	if err != nil {
		return nil, err
	}
	return response.(proto.Message), nil
}
