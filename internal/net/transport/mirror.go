package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/api"
)

// A lost packet delays every later byte of its TCP connection by a round trip or more. On a path that loses
// packets, each subchannel therefore gets mirrors: further connections to the same node that carry copies of
// its small writes. See journal/control-under-loss.md.
const (
	mirrorCount = 2
	// Mirrors are closed after mirrorLinger without a loss on the path.
	mirrorLinger = 10 * time.Minute
	// They are also closed while the office is idle, because they double the cost of its heartbeats.
	mirrorIdleTimeout = 2 * time.Minute
	// Within minMirroredRoundTrip of a hub node or a TCP proxy, a retransmission is as quick as a copy.
	minMirroredRoundTrip = time.Millisecond
	mirrorRedialDelay    = 5 * time.Second
	connectionIDLabel    = "EXPORTER-leasefs-mirror"
	connectionIDBytes    = 16
)

// Path is shared by the Conns that cross one link, so that each learns of the losses of all.
type Path struct {
	lossTime atomic.Int64            // 0 before the first loss
	useTime  atomic.Int64            // of the last call that a user may have waited for
	losses   lossNotices             // of hub nodes
	sites    atomic.Pointer[siteMap] // nil before the hub's regions have been surveyed
}

func (p *Path) noteUse() {
	if p != nil {
		p.useTime.Store(int64(readClock()))
	}
}

func (p *Path) isInUse(now time.Duration) bool {
	return now-time.Duration(p.useTime.Load()) < mirrorIdleTimeout
}

func (p *Path) isLossy(now time.Duration) bool {
	lossTime := time.Duration(p.lossTime.Load())
	return lossTime != 0 && now-lossTime < mirrorLinger
}

// exportConnectionID returns a secret that only the two ends of a TLS connection know.
func exportConnectionID(state tls.ConnectionState) ([]byte, error) {
	return state.ExportKeyingMaterial(connectionIDLabel, nil, connectionIDBytes)
}

// updateMirrors records the losses of the active subchannel, and starts or stops its mirrors.
func (m *monitor) updateMirrors(now time.Duration) {
	s, path := m.active, m.options.Path
	if path == nil {
		return
	}
	// A retransmission that the peer reports as a duplicate was not a loss of data.
	info := readTCPInfo(s.tcpConn)
	if lossCount := int64(info.Total_retrans) + int64(info.Rcv_ooopack) - int64(info.Dsack_dups); lossCount > s.lossCount &&
		time.Duration(info.Min_rtt)*time.Microsecond >= minMirroredRoundTrip {
		s.lossCount = lossCount
		path.lossTime.Store(int64(now))
	}
	switch needsMirrors := path.isLossy(now) && path.isInUse(now) && m.hasBeenCalled.Load() && !m.options.IsUnmirrored; {
	case needsMirrors && s.stopMirrors == nil:
		var ctx context.Context
		ctx, s.stopMirrors = context.WithCancel(m.ctx)
		for range mirrorCount {
			s.tasks.Go(func() { s.maintainMirror(ctx, &m.options) })
		}
	case !needsMirrors && s.stopMirrors != nil:
		s.stopMirrors()
		s.stopMirrors = nil
	}
}

// maintainMirror returns when ctx ends, or at once if the peer is of a release without mirrors.
func (s *subchannel) maintainMirror(ctx context.Context, options *DialOptions) {
	for status.Code(s.runMirror(ctx, options)) != codes.Unimplemented {
		select {
		case <-ctx.Done():
			return
		case <-time.After(mirrorRedialDelay):
		}
	}
}

func (s *subchannel) runMirror(ctx context.Context, options *DialOptions) error {
	mirror, err := dialSubchannel(ctx, options, s.address, func() {})
	if err != nil {
		return err
	}
	defer mirror.close()
	stream, err := api.NewMirrorClient(mirror.client).CopySegments(ctx)
	if err != nil {
		return err
	}
	request := &api.MirrorSegment{ConnectionId: s.connectionID, MaxDataBytes: maxSegmentBytes}
	if options.IsBulk {
		request.MaxDataBytes = maxBulkSegmentBytes
	}
	_ = stream.Send(request) // Recv reports a broken stream
	return s.mirrored.exchangeCopies(stream, request.MaxDataBytes)
}

type mirrorService struct {
	api.UnimplementedMirrorServer
	clients sync.Map // *client by connection ID
}

// register makes a connection available to mirrors until unregister is called.
func (s *mirrorService) register(c *client) (unregister func()) {
	if _, isRegistered := s.clients.LoadOrStore(string(c.connectionID), c); isRegistered {
		return func() {}
	}
	return func() { s.clients.Delete(string(c.connectionID)) }
}

func (s *mirrorService) CopySegments(stream api.Mirror_CopySegmentsServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	caller := getClient(stream.Context())
	value, _ := s.clients.Load(string(request.ConnectionId))
	target, isFound := value.(*client)
	if !isFound || target == caller || target.identity != caller.identity {
		return status.Errorf(codes.NotFound, "connection_id names no other connection of %s", caller.identity)
	}
	return target.mirrored.exchangeCopies(stream, request.MaxDataBytes)
}
