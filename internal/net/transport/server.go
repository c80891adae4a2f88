package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/cpugate"
	"leasefs/internal/net/pki"
)

const (
	maxCallsPerConnection = 32768
	// replySilence is below probeInterval, so a probe is either answered or crosses other bytes.
	replySilence = 150 * time.Millisecond
	// abandonedTimeout frees the connections that clients replaced during a cut.
	abandonedTimeout  = 20 * time.Second
	streamWorkerCount = 16
	// A handshake that starts within maxHandshakeWait ends before its client's dialTimeout.
	maxHandshakeWait = 2 * time.Second
)

var errRevoked = errors.New("the certificate of the peer is revoked")

// Server serves gRPC to other nodes.
type Server struct {
	grpc          *grpc.Server
	credentials   *pki.Credentials
	patterns      map[string][]pki.Identity // by service name; fixed before Serve
	methods       map[string]unaryMethod    // by full name; fixed before Serve
	isDegraded    atomic.Bool
	unsentBytes   atomic.Int64 // of multiplexed responses
	feed          feedEncoder
	mirrors       mirrorService
	direct        directConns
	losses        lossNotices
	queueDelays   queueDelayMeter
	region        string        // fixed before Serve
	contacts      sync.Map      // *contactTimes by office
	handshakeGate *cpugate.Gate // optional; fixed before Serve
}

// NewServer returns a server that completes a handshake only with nodes that match one of peerPatterns.
func NewServer(nodeCredentials *pki.Credentials, peerPatterns ...pki.Identity) *Server {
	server := &Server{credentials: nodeCredentials, patterns: map[string][]pki.Identity{}, methods: map[string]unaryMethod{}}
	tlsConfig := nodeCredentials.NewTLSConfig(peerPatterns...)
	tlsConfig.NextProtos = []string{directProtocol} // gRPC appends its own
	server.grpc = grpc.NewServer(
		grpc.Creds(serverCredentials{credentials.NewTLS(tlsConfig), server}),
		grpc.ConnectionTimeout(dialTimeout),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxSendMsgSize(MaxMessageBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ForceServerCodecV2(codec),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.InitialWindowSize(windowBytes),
		grpc.InitialConnWindowSize(windowBytes),
		grpc.WriteBufferSize(grpcWriteBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: abandonedTimeout, Timeout: abandonedTimeout}),
		grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := server.authorize(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := server.authorize(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handle(service, stream)
		}),
	)
	api.RegisterMultiplexerServer(server.Allow(peerPatterns...), multiplexService{server: server})
	api.RegisterLivenessServer(server.Allow(peerPatterns...), livenessService{server: server})
	api.RegisterMirrorServer(server.Allow(peerPatterns...), &server.mirrors)
	return server
}

// Allow returns a registrar for services that only nodes matching one of callerPatterns may call.
func (s *Server) Allow(callerPatterns ...pki.Identity) grpc.ServiceRegistrar {
	return registrar{s, callerPatterns}
}

// Serve blocks until Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.grpc.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// DeferHandshakes precedes Serve. While the processors are saturated, established connections then go first, and
// the server closes the connections whose handshakes it cannot start in time.
func (s *Server) DeferHandshakes() { s.handshakeGate = cpugate.New() }

// SetDegraded advises the clients that have an alternative to move to another node.
func (s *Server) SetDegraded(isDegraded bool) { s.isDegraded.Store(isDegraded) }

// SetRegion precedes Serve. Filers prefer the nodes of their nearest region.
func (s *Server) SetRegion(region string) { s.region = region }

// Close closes all connections and waits for the handlers in progress.
func (s *Server) Close() {
	s.direct.closeAll()
	s.grpc.Stop()
	s.direct.tasks.Wait()
}

// GetPeer returns the verified identity of the caller of a handler.
func GetPeer(ctx context.Context) pki.Identity { return getClient(ctx).identity }

// GetPeerCertificate returns the verified certificate of the caller of a handler.
func GetPeerCertificate(ctx context.Context) *x509.Certificate {
	return getClient(ctx).State.PeerCertificates[0]
}

// GetWindowBytes returns the congestion window toward the caller of a handler, or 0 if it is unknown.
func GetWindowBytes(ctx context.Context) uint32 {
	return getWindowBytes(readTCPInfo(getClient(ctx).tcpConn))
}

func (s *Server) authorize(ctx context.Context, fullMethod string) error {
	service, _, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	caller := GetPeer(ctx)
	for _, pattern := range s.patterns[service] {
		if caller.Matches(pattern) {
			return nil
		}
	}
	return status.Errorf(codes.PermissionDenied, "%s may not call %s", caller, fullMethod)
}

type registrar struct {
	server   *Server
	patterns []pki.Identity
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.server.patterns[description.ServiceName] = r.patterns
	for _, method := range description.Methods {
		r.server.methods["/"+description.ServiceName+"/"+method.MethodName] = unaryMethod{implementation, method.Handler}
	}
	r.server.grpc.RegisterService(description, implementation)
}

// client is the server's state of one connection.
type client struct {
	credentials.TLSInfo
	identity         pki.Identity
	generation       uint64
	replySignal      chan struct{}
	reportedDegraded atomic.Bool
	tcpConn          net.Conn
	mirrored         *mirroredConn
	socket           *observedConn // wraps mirrored
	connectionID     []byte
	isMultiplexing   atomic.Bool
}

// replyIfSilentSince has a probe answered if nothing was sent for replySilence after startTime.
func (c *client) replyIfSilentSince(startTime int64) {
	if c.socket.readTime.Load()-max(startTime, c.socket.writeTime.Load()) >= int64(replySilence) {
		channel.Notify(c.replySignal)
	}
}

func getClient(ctx context.Context) *client {
	caller, _ := peer.FromContext(ctx)
	return caller.AuthInfo.(*client)
}

type serverCredentials struct {
	credentials.TransportCredentials
	server *Server
}

func (c serverCredentials) ServerHandshake(rawConn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	ctx, cancel := context.WithTimeout(context.Background(), maxHandshakeWait)
	defer cancel()
	if err := c.server.handshakeGate.Wait(ctx); err != nil {
		return nil, nil, err
	}
	mirrored := &mirroredConn{Conn: suppressProbeRTT(rawConn)}
	socket := &observedConn{Conn: mirrored}
	client := &client{replySignal: make(chan struct{}, 1), tcpConn: rawConn, mirrored: mirrored, socket: socket}
	var firstUnansweredTime int64
	socket.onRead = func() error {
		if c.server.credentials.IsRevoked(client.identity, client.generation) {
			return errRevoked
		}
		// Bytes that keep arriving count as a probe, because a real one may be queued behind a long upload.
		// The first do not, because most are a call that is about to be answered.
		if firstUnansweredTime <= socket.writeTime.Load() {
			firstUnansweredTime = socket.readTime.Load()
		}
		client.replyIfSilentSince(firstUnansweredTime)
		if client.reportedDegraded.Load() != c.server.isDegraded.Load() {
			channel.Notify(client.replySignal)
		}
		return nil
	}
	gathering := &gatheringConn{Conn: socket}
	conn, info, err := c.TransportCredentials.ServerHandshake(gathering)
	if err != nil {
		return nil, nil, err
	}
	client.TLSInfo = info.(credentials.TLSInfo)
	if client.connectionID, err = exportConnectionID(client.State); err != nil {
		return nil, nil, err
	}
	client.generation = pki.ReadGeneration(client.State.PeerCertificates[0])
	client.identity, err = pki.ReadIdentity(client.State.PeerCertificates[0])
	c.server.trackContact(client.identity, socket)
	if err == nil && client.State.NegotiatedProtocol == directProtocol {
		c.server.direct.startServing(socket, func() { c.server.serveDirectCalls(conn, gathering, client) })
		return nil, nil, credentials.ErrConnDispatched
	}
	return &gatheredConn{Conn: conn, socket: gathering, mirrored: mirrored}, client, err
}

type livenessService struct {
	api.UnimplementedLivenessServer
	server *Server
}

func (s livenessService) Probe(stream api.Liveness_ProbeServer) error {
	client := getClient(stream.Context())
	defer s.server.mirrors.register(client)()
	if client.identity.Matches(AnyHub) {
		defer s.server.queueDelays.register(client)()
	}
	go func() { // ends with the stream
		for probe := (&api.ProbeMessage{}); stream.RecvMsg(probe) == nil; {
			if probe.GetIsOverdue() {
				client.socket.overdueTime.Store(int64(readClock()))
			}
			client.replyIfSilentSince(0)
		}
	}()
	for notice, lostNode, region := s.server.losses.getLatest(), "", s.server.region; ; region = "" {
		isDegraded := s.server.isDegraded.Load()
		client.reportedDegraded.Store(isDegraded)
		if err := stream.Send(&api.ProbeMessage{Degraded: isDegraded, HasMultiplexer: true, LostNode: lostNode, Region: region}); err != nil {
			return err
		}
		select {
		case <-client.replySignal:
			lostNode = ""
		case <-notice.superseded:
			notice = notice.next
			lostNode = notice.node
		case <-stream.Context().Done():
			return nil
		}
	}
}
