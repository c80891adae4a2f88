package transport

import (
	"context"
	"net"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// maxInlineFrameBytes fits the socket's buffer unless the peer has long stopped reading.
const maxInlineFrameBytes = 16 << 10

// directClient is the calling side of a direct connection.
type directClient struct {
	callTable
	tlsConn   net.Conn
	socket    *gatheringConn
	writeSlot chan struct{} // full during a write
}

// startDirectClient returns once the peer has answered a probe.
func startDirectClient(tlsConn net.Conn, socket *gatheringConn) (*directClient, error) {
	d := &directClient{tlsConn: tlsConn, socket: socket, writeSlot: make(chan struct{}, 1)}
	d.sendProbe(context.Background())
	_, err := readFrame(tlsConn, 0)
	return d, err
}

func (d *directClient) sendProbe(ctx context.Context) {
	encoded, _ := frame{callID: probeCallID}.encode(nil) // fails only for a message
	d.sendFrame(ctx, encoded, nil)
}

func (d *directClient) invoke(ctx context.Context, method string, request, response proto.Message) error {
	request, attachment := detachBlocks(request)
	return d.runCall(ctx, response, func(callID uint64) error {
		encoded, err := frame{callID: callID, method: method, attachment: attachment}.encode(request)
		if err != nil {
			return status.Errorf(codes.Internal, "encode the request of %s: %v", method, err)
		}
		if bodyBytes := len(encoded) - frameHeaderBytes - len(method); bodyBytes > maxDirectRequestBytes {
			return status.Errorf(codes.ResourceExhausted, "the request of %d bytes exceeds the limit of %d", bodyBytes, maxDirectRequestBytes)
		}
		d.sendFrame(ctx, encoded, attachment)
		return nil
	})
}

// sendFrame takes ownership of encoded. It returns when ctx ends at the latest. A frame that is sent only in part closes the connection.
func (d *directClient) sendFrame(ctx context.Context, encoded, attachment []byte) {
	select {
	case d.writeSlot <- struct{}{}:
	case <-ctx.Done():
		return
	}
	if ctx.Err() != nil { // an expired call must not close the connection
		<-d.writeSlot
		return
	}
	write := func() {
		if d.socket.writeFrame(d.tlsConn, encoded, attachment) != nil {
			d.socket.Close()
		}
		bufferpool.Put(encoded)
		<-d.writeSlot
	}
	if len(encoded)+len(attachment) > maxInlineFrameBytes {
		go write()
		return
	}
	defer context.AfterFunc(ctx, func() { d.socket.Close() })()
	write()
}

// receiveResponses returns when the connection has ended, and fails the calls in progress and all later ones.
func (d *directClient) receiveResponses() {
	response, err := readFrame(d.tlsConn, MaxMessageBytes)
	for ; err == nil; response, err = readFrame(d.tlsConn, MaxMessageBytes) {
		part := &api.CallPart{Id: response.callID, Payload: response.body}
		if response.code != codes.OK {
			part.ErrorCode, part.ErrorMessage = uint32(response.code), string(response.body)
		}
		d.deliverParts(part)
	}
	d.failCalls(err)
}
