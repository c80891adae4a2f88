package transport

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

// callTable matches the responses on one connection to its calls in progress. The zero value is empty.
type callTable struct {
	mutex  sync.Mutex
	lastID uint64
	calls  map[uint64]*pendingCall
	err    error // why the connection has ended
}

type pendingCall struct {
	payload            []byte
	uncompressedLength uint32 // 0 unless payload is compressed
	result             chan error
}

// runCall calls send with a new ID, which is not 0, and waits for the response with that ID.
func (t *callTable) runCall(ctx context.Context, response proto.Message, send func(id uint64) error) error {
	call := &pendingCall{result: make(chan error, 1)}
	id, err := t.addCall(call)
	if err != nil {
		return err
	}
	defer t.removeCall(id)
	if err := send(id); err != nil {
		return err
	}
	select {
	case err = <-call.result:
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
	}
	if err != nil {
		return err
	}
	if call.uncompressedLength != 0 {
		if call.payload, err = decompressResponse(call.payload, call.uncompressedLength); err != nil {
			return status.Errorf(codes.Internal, "decompress a response: %v", err)
		}
	}
	defer bufferpool.Put(call.payload)
	return unmarshalResponse(call.payload, response)
}

func (t *callTable) addCall(call *pendingCall) (id uint64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.err != nil {
		return 0, t.err
	}
	if t.calls == nil {
		t.calls = map[uint64]*pendingCall{}
	}
	t.lastID++
	t.calls[t.lastID] = call
	return t.lastID, nil
}

func (t *callTable) removeCall(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.calls, id)
}

// failCalls fails the calls in progress and all later ones.
func (t *callTable) failCalls(cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.err = status.Errorf(codes.Unavailable, "the connection has ended: %s", status.Convert(cause).Message())
	for _, call := range t.calls {
		call.result <- t.err
	}
	clear(t.calls)
}

func (t *callTable) deliverParts(parts ...*api.CallPart) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, part := range parts {
		call, err := t.calls[part.Id], status.Error(codes.Code(part.ErrorCode), part.ErrorMessage)
		switch {
		case call == nil: // its deadline has passed
			continue
		case len(call.payload)+len(part.Payload) > MaxMessageBytes:
			err = status.Errorf(codes.ResourceExhausted, "the response exceeds the limit of %d bytes", MaxMessageBytes)
		case call.payload == nil:
			call.payload, call.uncompressedLength = part.Payload, part.UncompressedLength
		default:
			call.payload = append(call.payload, part.Payload...)
		}
		if err != nil || !part.HasMore {
			delete(t.calls, part.Id)
			call.result <- err
		}
	}
}
