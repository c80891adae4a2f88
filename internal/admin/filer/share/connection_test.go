package share

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
)

// scriptedStatus returns each of statuses once.
type scriptedStatus struct {
	FileSystem
	statuses []filesystem.Status
}

func (s *scriptedStatus) GetStatus() filesystem.Status {
	status := s.statuses[0]
	s.statuses = s.statuses[1:]
	return status
}

func TestRequestWaitsWhileLeaseSessionsReopen(t *testing.T) {
	fileSystem := &scriptedStatus{statuses: []filesystem.Status{{SinceContact: 40 * time.Millisecond}, {IsConnected: true}}}
	require.NoError(t, NewView(t.Context(), fileSystem, nil, nil, admin.Caller{}).CheckConnected())
}

func TestRequestFailsAtOnceDuringAnOutage(t *testing.T) {
	fileSystem := &scriptedStatus{statuses: []filesystem.Status{{SinceContact: time.Minute}}}
	require.EqualError(t, NewView(t.Context(), fileSystem, nil, nil, admin.Caller{}).CheckConnected(), "the hub has been unreachable for 1m0s")
}
