package transport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

func newFeedResponse(entries []*api.Entry) *api.HubResponse {
	return &api.HubResponse{Follow: &api.FollowResponse{
		Changes: []*api.ShardChanges{{Shard: 1, Cursor: 9, Entries: entries}, {Shard: 2, StartCursor: 3}}, LaggingShards: []uint32{5},
	}}
}

func TestFeedEncoderKeepsTheWireFormatAndBoundsItsCache(t *testing.T) {
	var encoder feedEncoder
	var entries []*api.Entry
	const entryBytes = 64 << 10
	for index := range 4 * feedGenerationBytes / entryBytes {
		entries = append(entries, &api.Entry{VersionId: fmt.Sprint(index), Inode: &api.Inode{Name: strings.Repeat("n", entryBytes)}})
		unread := entries[max(0, len(entries)-3):]
		encoded, err := encoder.marshalResponse(newFeedResponse(unread))
		require.NoError(t, err)
		decoded := &api.HubResponse{}
		require.NoError(t, proto.Unmarshal(encoded, decoded))
		require.True(t, proto.Equal(newFeedResponse(unread), decoded))
		require.LessOrEqual(t, len(encoder.current)+len(encoder.previous), 2*(feedGenerationBytes/entryBytes+1))
	}
}
