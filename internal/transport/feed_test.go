package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

// countingCaller answers every call with one change.
type countingCaller struct{ callCount int }

func (c *countingCaller) Call(*api.HubRequest, time.Duration) (*api.HubResponse, error) {
	c.callCount++
	return &api.HubResponse{Follow: &api.FollowResponse{Changes: []*api.ShardChanges{{}}}}, nil
}

func TestOnlyABusyFeedLeavesTheControlConnection(t *testing.T) {
	var controlCaller, feedCaller countingCaller
	splitter := &FeedSplitter{Control: &controlCaller, Feed: &feedCaller}
	follow := &api.HubRequest{Body: &api.HubRequest_Follow{Follow: &api.FollowRequest{}}}
	for _, request := range []*api.HubRequest{follow, follow, follow, follow, {}} {
		_, err := splitter.Call(request, time.Second)
		require.NoError(t, err)
	}
	require.Equal(t, []int{2, 3}, []int{controlCaller.callCount, feedCaller.callCount})
}
