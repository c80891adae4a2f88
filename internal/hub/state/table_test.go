package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv/memkv"
)

func TestReadLeaseRecordsFindsEachRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := memoryStore{memkv.New(nil)}
		var keys []namespace.Key
		var expectedFences, fences []uint64
		fence := uint64(0)
		for range rapid.IntRange(0, 10).Draw(t, "run count") {
			isStored, isRequested := rapid.Bool().Draw(t, "stored"), rapid.Bool().Draw(t, "requested")
			for range rapid.IntRange(1, 40).Draw(t, "run length") {
				fence++
				key, expectedFence := namespace.Key{DirectoryID: "directory", Name: fmt.Sprintf("%04d", fence)}, uint64(0)
				if isStored {
					expectedFence = fence
					store.Set(joinKey(prefixLease, key), wire.MustMarshal(&api.LeaseRecord{Fence: fence}))
				}
				if isRequested {
					keys, expectedFences = append(keys, key), append(expectedFences, expectedFence)
				}
			}
		}
		for _, record := range NewView(store).Leases().readLeaseRecords(keys) {
			fences = append(fences, record.GetFence())
		}
		require.Equal(t, expectedFences, fences)
	})
}
