package filestore

import (
	"context"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// Sync implements content.Staging.
func (s *Store) Sync(draft *api.Draft) error { return s.segments.Sync(draft.GetSegments()) }

// Replicate implements content.Staging.
func (s *Store) Replicate(draft *api.Draft) error { return s.segments.Replicate(draft.GetSegments()) }

// SetRole implements content.Staging.
func (s *Store) SetRole(role content.Role) {
	if s.segments.SetRole(role); role == content.RoleStandby {
		s.warmer.StartCacheCopy()
	}
}

// Sweep implements content.Staging.
func (s *Store) Sweep() { s.segments.Sweep() }

// Log implements content.Staging.
func (s *Store) Log(draft *api.Draft) bool { return s.segments.Log(draft.GetSegments()) }

// ReadPayloads implements content.Staging.
func (s *Store) ReadPayloads(draft *api.Draft) ([]*api.SegmentWrite, error) {
	return s.segments.ReadPayloads(draft.GetSegments())
}

// StorePayloads implements content.Staging.
func (s *Store) StorePayloads(payloads []*api.SegmentWrite) error {
	return s.segments.StorePayloads(payloads)
}

// CallSegment implements content.Peer for the partner.
func (s *Store) CallSegment(_ context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
	return s.warmer.Serve(request)
}

// Push implements content.Staging.
func (s *Store) Push(draft *api.Draft) ([]*api.SegmentWrite, error) {
	return s.segments.Push(draft.GetSegments())
}

// Receive implements content.Staging.
func (s *Store) Receive(draft *api.Draft, writes []*api.SegmentWrite) (isComplete bool, err error) {
	return s.segments.Receive(draft.GetSegments(), writes)
}
