package transport

import (
	"context"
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
}

// NewPartner returns a client that keeps large files and long catch-ups off the connection that confirms opens and saves.
func NewPartner(recordConn, catchUpConn, segmentConn *Conn) *Partner {
	return &Partner{
		records: api.NewPartnerClient(recordConn), largeRecords: api.NewPartnerClient(catchUpConn),
		segments: api.NewSegmentServiceClient(segmentConn), segmentSlots: semaphore.NewWeighted(maxDirectCallCount * 3 / 4),
	}
}

// Call implements partnerlink.Peer.
func (p *Partner) Call(request *api.PairRequest, timeout time.Duration) (*api.PairResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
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

// SegmentHandler serves Partner.CallSegment.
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
