package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/net/pki"
)

const (
	maxRoundTripEstimate = time.Second
	minReportedOverdue   = time.Second // see ProbeMessage.is_overdue
)

// subchannel is one TLS connection. It never reconnects.
type subchannel struct {
	address        string
	tcpConn        net.Conn
	mirrored       *mirroredConn // wraps tcpConn
	socket         *observedConn // wraps mirrored
	connectionID   []byte
	direct         *directClient // replaces client, exchange and multiplexer
	client         *grpc.ClientConn
	exchange       api.Multiplexer_ExchangeClient // nil if the peer is of a release without the service
	multiplexer    *multiplexClient
	startTime      time.Duration
	roundTrip      time.Duration
	region         string // empty unless the peer has one
	peer           pki.Identity
	peerGeneration uint64

	probeSignal chan struct{}
	noticeTime  atomic.Int64 // of the last notice that its node is lost
	isBroken    atomic.Bool
	isDegraded  atomic.Bool
	isOverdue   atomic.Bool
	tasks       sync.WaitGroup

	// Only the Conn's monitor uses these.
	probeTime   time.Duration // when the oldest unanswered probe was sent, or 0
	lossCount   int64
	stopMirrors context.CancelFunc // nil without mirrors
}

func (o *DialOptions) connect(ctx context.Context, address string) (net.Conn, error) {
	if o.Dial != nil {
		return o.Dial(ctx, "tcp", address)
	}
	return (&net.Dialer{Control: selectSocketControl(o.IsWideArea)}).DialContext(ctx, "tcp", address)
}

// dialSubchannel returns once the peer has accepted this node's certificate and answered a probe.
// It calls onChange when the subchannel breaks.
func dialSubchannel(ctx context.Context, options *DialOptions, address string, onChange func()) (*subchannel, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	rawConn, err := options.connect(ctx, address)
	if err != nil {
		return nil, err
	}
	s := &subchannel{address: address, startTime: readClock(), tcpConn: rawConn, mirrored: &mirroredConn{Conn: suppressProbeRTT(rawConn)}, probeSignal: make(chan struct{}, 1)}
	s.socket = &observedConn{Conn: s.mirrored}
	stopAbort := context.AfterFunc(ctx, func() { s.socket.Close() })
	stream, err := s.performHandshake(options)
	if !stopAbort() {
		err = errors.New("no answer to the handshake")
	}
	if err != nil {
		s.close()
		return nil, err
	}
	if s.direct != nil {
		s.startDirectTasks(onChange)
		return s, nil
	}
	s.tasks.Go(func() {
		for {
			message, err := stream.Recv()
			if err != nil {
				s.isBroken.Store(true)
				onChange()
				return
			}
			if s.isDegraded.Store(message.GetDegraded()); message.GetLostNode() != "" && options.Path != nil {
				options.Path.losses.publish(message.GetLostNode())
			}
		}
	})
	s.startProbes(stream.Context(), func() { _ = stream.Send(&api.ProbeMessage{IsOverdue: s.isOverdue.Load()}) }) // Recv reports a broken stream
	if s.exchange != nil {
		s.multiplexer = newMultiplexClient()
		s.tasks.Go(func() { s.multiplexer.queue.sendBatches(s.exchange.Context().Done(), s.exchange.Send) })
		s.tasks.Go(func() {
			s.multiplexer.receiveResponses(s.exchange)
			s.isBroken.Store(true)
			onChange()
		})
	}
	return s, nil
}

// startProbes calls send for each probe, until ctx ends.
func (s *subchannel) startProbes(ctx context.Context, send func()) {
	s.tasks.Go(func() {
		for {
			select {
			case <-s.probeSignal:
				send()
			case <-ctx.Done():
				return
			}
		}
	})
}

func (s *subchannel) startDirectTasks(onChange func()) {
	ctx, cancel := context.WithCancel(context.Background())
	s.startProbes(ctx, func() { s.direct.sendProbe(ctx) })
	s.tasks.Go(func() {
		defer cancel()
		s.direct.receiveResponses()
		s.isBroken.Store(true)
		onChange()
	})
}

func (s *subchannel) invoke(ctx context.Context, method string, request, response proto.Message, options []grpc.CallOption) error {
	if s.direct != nil {
		return s.direct.invoke(ctx, method, request, response)
	}
	if option, isMultiplexed := findMultiplexed(options); s.exchange != nil && isMultiplexed && proto.Size(request) <= maxPartBytes {
		return s.multiplexer.invoke(ctx, method, option, request, response)
	}
	return s.client.Invoke(ctx, method, request, response, options...)
}

// performHandshake returns no stream for a direct connection.
func (s *subchannel) performHandshake(options *DialOptions) (api.Liveness_ProbeClient, error) {
	tlsConfig := options.Credentials.NewTLSConfig(options.Peer)
	tlsConfig.NextProtos = []string{"h2"}
	if options.IsDirect {
		tlsConfig.NextProtos = []string{directProtocol, "h2"}
	}
	gathering := &gatheringConn{Conn: s.socket}
	tlsConn := tls.Client(gathering, tlsConfig)
	startTime := readClock()
	if err := tlsConn.Handshake(); err != nil {
		return nil, err
	}
	handshakeTime := readClock()
	certificate := tlsConn.ConnectionState().PeerCertificates[0]
	peer, err := pki.ReadIdentity(certificate)
	if err != nil {
		return nil, err
	}
	s.peer, s.peerGeneration = peer, pki.ReadGeneration(certificate)
	s.socket.onRead = func() error { // the monitor of a healthy connection checks only after idleProbeInterval
		if options.Credentials.IsRevoked(s.peer, s.peerGeneration) {
			return errRevoked
		}
		return nil
	}
	if s.connectionID, err = exportConnectionID(tlsConn.ConnectionState()); err != nil {
		return nil, err
	}
	explainRefusal := func(err error) error {
		return fmt.Errorf("the peer may have refused the certificate of %s: %w", options.Credentials.Identity(), err)
	}
	if tlsConn.ConnectionState().NegotiatedProtocol == directProtocol {
		s.roundTrip = min(handshakeTime-startTime, maxRoundTripEstimate)
		if s.direct, err = startDirectClient(tlsConn, gathering); err != nil {
			return nil, explainRefusal(err)
		}
		return nil, nil
	}

	var isTaken atomic.Bool
	s.client, err = grpc.NewClient("passthrough:///node",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if isTaken.Swap(true) {
				return nil, errors.New("the connection has ended")
			}
			return &gatheredConn{Conn: tlsConn, socket: gathering, mirrored: s.mirrored}, nil
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // tlsConn is already encrypted
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(grpcWriteBytes),
		grpc.WithIdleTimeout(0),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec), grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
	)
	if err != nil {
		return nil, err
	}
	stream, err := api.NewLivenessClient(s.client).Probe(context.Background())
	if err != nil {
		return nil, explainRefusal(err)
	}
	message, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	s.region = message.GetRegion()
	s.isDegraded.Store(message.GetDegraded())
	// The handshake takes one round trip, and the HTTP/2 preface with the first probe takes two.
	s.roundTrip = min(handshakeTime-startTime, (readClock()-handshakeTime)/2, maxRoundTripEstimate)
	if message.GetHasMultiplexer() {
		s.exchange, err = api.NewMultiplexerClient(s.client).Exchange(context.Background())
	}
	return stream, err
}

func (s *subchannel) getReadTime() time.Duration { return time.Duration(s.socket.readTime.Load()) }

// measureOverdue returns how long the oldest unanswered probe has waited, or 0.
func (s *subchannel) measureOverdue(now time.Duration) time.Duration {
	if s.probeTime == 0 || s.getReadTime() >= s.probeTime {
		s.probeTime = 0
		return 0
	}
	return now - s.probeTime
}

// probeAfter sends a probe if the peer has been silent for maxSilence or an earlier probe is unanswered.
// Repeated probes let TCP repair a loss from selective acknowledgements instead of its timeout.
func (s *subchannel) probeAfter(now, maxSilence time.Duration) {
	overdue := s.measureOverdue(now)
	s.isOverdue.Store(overdue > minReportedOverdue)
	if overdue == 0 {
		if now-s.getReadTime() < maxSilence {
			return
		}
		s.probeTime = now
	}
	channel.Notify(s.probeSignal)
}

// close fails the calls in progress.
func (s *subchannel) close() {
	s.socket.Close() // first, so that gRPC does not wait to write its GOAWAY frame to a full socket
	if s.client != nil {
		s.client.Close()
	}
	if s.stopMirrors != nil {
		s.stopMirrors()
	}
	s.tasks.Wait()
}
