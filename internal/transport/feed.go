package transport

import (
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/control"
)

// feedLinger is how long after its last change a feed counts as busy.
const feedLinger = 5 * time.Second

// FeedSplitter is a control.Caller that follows a busy change feed through Feed, so that the feed's packets
// and their losses delay no grant. An idle feed stays on Control, which spares the probes of a second connection.
type FeedSplitter struct {
	Control, Feed control.Caller
	busyUntil     atomic.Int64
}

// Call implements control.Caller.
func (s *FeedSplitter) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	caller := s.Control
	if request.GetFollow() != nil && int64(readClock()) < s.busyUntil.Load() {
		caller = s.Feed
	}
	response, err := caller.Call(request, timeout)
	if len(response.GetFollow().GetChanges()) > 0 {
		s.busyUntil.Store(int64(readClock() + feedLinger))
	}
	return response, err
}
