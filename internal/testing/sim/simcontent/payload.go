package simcontent

import (
	"leasefs/api"
	"leasefs/internal/storage/kv"
)

func (s *Store) isLogged(id string) bool {
	if s.Records == nil {
		return false
	}
	_, isFound := s.Records.Get(kv.PayloadPrefix + id)
	return isFound
}

// Log implements content.Staging.
func (s *Store) Log(draft *api.Draft) bool {
	id := getSegmentID(draft)
	if isSynced, isStaged := s.disk.isSynced[id]; isStaged && !isSynced && s.Records != nil && s.IsSmall() {
		s.Records.Apply([]kv.Write{{Key: kv.PayloadPrefix + id}})
		delete(s.disk.isSynced, id)
	}
	return s.isLogged(id)
}

// ReadPayloads implements content.Staging.
func (s *Store) ReadPayloads(draft *api.Draft) ([]*api.SegmentWrite, error) {
	id := getSegmentID(draft)
	return []*api.SegmentWrite{{SegmentId: id, Blocks: s.universe.getSegment(id)}}, s.checkPresent(id)
}

// StorePayloads implements content.Staging.
func (s *Store) StorePayloads(payloads []*api.SegmentWrite) error {
	for _, payload := range payloads {
		s.isKeptForPeer[payload.GetSegmentId()] = true
		s.Records.Apply([]kv.Write{{Key: kv.PayloadPrefix + payload.GetSegmentId()}})
	}
	return nil
}

// Push implements content.Staging.
func (s *Store) Push(draft *api.Draft) ([]*api.SegmentWrite, error) {
	if getSegmentID(draft) == "" {
		return nil, nil
	}
	return s.ReadPayloads(draft)
}

// Receive implements content.Staging.
func (s *Store) Receive(draft *api.Draft, writes []*api.SegmentWrite) (isComplete bool, err error) {
	for _, write := range writes {
		if s.isKeptForPeer[write.GetSegmentId()] = true; s.checkPresent(write.GetSegmentId()) != nil {
			s.disk.isSynced[write.GetSegmentId()] = false
		}
	}
	return getSegmentID(draft) == "" || s.checkPresent(getSegmentID(draft)) == nil, nil
}
