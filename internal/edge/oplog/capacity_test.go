package oplog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica/replicatest"
)

func TestCapacityFollowsTheMemoryLimit(t *testing.T) {
	const memoryLimit = 384 << 20
	for attributeBytes, expectedCount := range map[int]int{0: 6991, 64_000: 161} {
		log := oplog.Load(&replicatest.Store{}, 0)
		for log.Usage.CheckCapacity(memoryLimit) == nil {
			id := fmt.Sprint(log.GetNextSequence())
			log.Append([]*oplog.Record{{Mutation: &api.Mutation{
				Key: &api.Key{DirectoryId: namespace.RootID, Name: id}, VersionId: id, EditSessionId: id,
				Inode: &api.Inode{Kind: api.Kind_KIND_FILE, Xattrs: []*api.Xattr{{Value: make([]byte, attributeBytes)}}},
			}}}, false)
		}
		require.Equal(t, expectedCount, log.Len())
		require.ErrorIs(t, log.Usage.CheckCapacity(memoryLimit), content.ErrNoSpace)
		require.NoError(t, log.Usage.CheckCapacity(2*memoryLimit))
		log.Remove(log.GetOldest().Group())
		require.NoError(t, log.Usage.CheckCapacity(memoryLimit))
	}
}
