package transport

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/pki"
)

// Partner implements partnerlink.Peer and content.Peer.
type Partner struct {
	records, largeRecords api.PartnerClient
	segments              api.SegmentServiceClient
	// segmentSlots leave the partner a handler for probes, so that a slow disk does not look like a dead connection.
	segmentSlots *semaphore.Weighted
	scope        atomic.Pointer[callScope]
}

// callScope has the calls between two CancelCalls.
type callScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewPartner returns a client that keeps large files and long catch-ups off the connection that confirms opens and saves.
func NewPartner(recordConn, catchUpConn, segmentConn *Conn) *Partner {
	p := &Partner{
		records: api.NewPartnerClient(recordConn), largeRecords: api.NewPartnerClient(catchUpConn),
		segments: api.NewSegmentServiceClient(segmentConn), segmentSlots: semaphore.NewWeighted(maxDirectCallCount * 3 / 4),
	}
	p.CancelCalls()
	return p
}

// CancelCalls implements partnerlink.Peer.
func (p *Partner) CancelCalls() {
	ctx, cancel := context.WithCancel(context.Background())
	if previous := p.scope.Swap(&callScope{ctx, cancel}); previous != nil {
		previous.cancel()
	}
}

// Call implements partnerlink.Peer.
func (p *Partner) Call(request *api.PairRequest, timeout time.Duration) (*api.PairResponse, error) {
	ctx, cancel := context.WithTimeout(p.scope.Load().ctx, timeout)
	defer cancel()
	if proto.Size(request) > maxDirectRequestBytes {
		return p.largeRecords.Call(ctx, request)
	}
	return p.records.Call(ctx, request, multiplexed{})
}

// CallSegment implements content.Peer.
func (p *Partner) CallSegment(ctx context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
	if err := p.segmentSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.segmentSlots.Release(1)
	return p.segments.CallSegment(ctx, request)
}

// SegmentHandler serves Partner.CallSegment. The Chunks of its response then belong to the Server.
type SegmentHandler func(context.Context, *api.SegmentRequest) (*api.SegmentResponse, error)

// ServePartner serves the calls of partner's Partner, and of no other node.
func (s *Server) ServePartner(partner pki.Identity, handleRecords func(*api.PairRequest) *api.PairResponse, handleSegment SegmentHandler) {
	service := partnerService{handleRecords: handleRecords, handleSegment: handleSegment}
	api.RegisterPartnerServer(s.Allow(partner), service)
	api.RegisterSegmentServiceServer(s.Allow(partner), service)
}

type partnerService struct {
	api.UnimplementedPartnerServer
	api.UnimplementedSegmentServiceServer
	handleRecords func(*api.PairRequest) *api.PairResponse
	handleSegment SegmentHandler
}

func (s partnerService) Call(_ context.Context, request *api.PairRequest) (*api.PairResponse, error) {
	return s.handleRecords(request), nil
}

func (s partnerService) CallSegment(ctx context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
	return s.handleSegment(ctx, request)
}
