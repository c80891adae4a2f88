package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

// directConns tracks the direct connections of a Server, which gRPC does not know. The zero value is empty.
type directConns struct {
	mutex    sync.Mutex
	sockets  map[net.Conn]bool
	isClosed bool
	tasks    sync.WaitGroup
}

// startServing runs serve in the background, unless closeAll has been called.
func (d *directConns) startServing(socket net.Conn, serve func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		socket.Close()
		return
	}
	if d.sockets == nil {
		d.sockets = map[net.Conn]bool{}
	}
	d.sockets[socket] = true
	d.tasks.Go(func() {
		serve()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.sockets, socket)
	})
}

func (d *directConns) closeAll() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	for socket := range d.sockets {
		socket.Close()
	}
}

// serveDirectCalls returns when the connection and its handlers have ended.
func (s *Server) serveDirectCalls(tlsConn net.Conn, socket *gatheringConn, caller *client) {
	var handlers errgroup.Group
	handlers.SetLimit(maxDirectCallCount)
	defer handlers.Wait() //nolint:errcheck // a failed write has ended the connection
	defer socket.Close()
	ctx, cancel := context.WithCancel(peer.NewContext(context.Background(), &peer.Peer{Addr: tlsConn.RemoteAddr(), AuthInfo: caller}))
	defer cancel()
	_ = socket.SetDeadline(time.Time{}) // of gRPC's handshake; it fails only if the read does
	writeSlot := make(chan struct{}, 1)
	for {
		request, err := readFrame(tlsConn, maxDirectRequestBytes)
		if err != nil {
			return
		}
		handlers.Go(func() error {
			encoded := s.answerFrame(ctx, request)
			defer bufferpool.Put(encoded)
			writeSlot <- struct{}{}
			defer func() { <-writeSlot }()
			return socket.writeFrame(tlsConn, encoded, nil)
		})
	}
}

func (s *Server) answerFrame(ctx context.Context, request frame) (encoded []byte) {
	var response proto.Message
	var err error
	if request.callID != probeCallID {
		response, err = s.serveCall(ctx, request.method, request.body, request.attachment)
	}
	if bufferpool.Put(request.body); request.attachment != nil {
		attachmentBuffers.Put((*attachmentBuffer)(request.attachment[:maxAttachmentBytes]))
	}
	if err == nil {
		encoded, err = frame{callID: request.callID}.encode(response)
	}
	if served, isSegmentResponse := response.(*api.SegmentResponse); isSegmentResponse {
		for _, data := range served.GetChunks() {
			bufferpool.Put(data)
		}
	}
	if failure := status.Convert(err); err != nil {
		encoded, _ = frame{callID: request.callID, code: failure.Code(), body: []byte(failure.Message())}.encode(nil) // fails only for a message
	}
	return encoded
}
