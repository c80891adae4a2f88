package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv/memkv"
)

// requireExactCounters compares the stored counters with a count of all records.
func requireExactCounters(t *testing.T, store memoryStore) {
	t.Helper()
	view, sums := NewView(store), map[string]*api.SpaceUsage{}
	for _, prefix := range []string{prefixName, prefixVersion} {
		var storedKeys []string
		view.scanKeys(prefix, func(storedKey string) bool {
			storedKeys = append(storedKeys, storedKey)
			return true
		})
		for _, storedKey := range storedKeys {
			if counterKey, usage := measureRecord(storedKey, (&versionTracker{Store: store}).readEntry); usage != nil {
				AddUsage(usage, sums[counterKey], 1)
				sums[counterKey] = usage
			}
		}
	}
	expected, actual := map[string]string{}, map[string]string{}
	for counterKey, sum := range sums {
		expected[counterKey] = sum.String()
	}
	scanRecords(view, prefixSpace, prefixSpace, func(counterKey string, counter *api.SpaceUsage) bool {
		actual[counterKey] = counter.String()
		return true
	})
	require.Equal(t, expected, actual)
}

// writeRandomVersion saves, deletes or retires a version, or repeats the contents of one, in a log entry of its own.
func writeRandomVersion(store memoryStore, random *rand.Rand, nameIndex int) {
	tracker := &versionTracker{Store: store}
	a := newApplier(Machine{}, tracker, &api.ShardCommand{Time: 1})
	key := namespace.NewKey(fmt.Sprint("directory", nameIndex%3), fmt.Sprint(nameIndex))
	switch size := random.Uint64N(5); size {
	case 0:
		a.names.writeHead(key, &api.Entry{})
	case 1:
		a.collector.runCollection(&api.CollectionCommand{Retire: []*api.VersionRef{{Key: key.Encode(), VersionNumber: 1 + random.Uint64N(4)}}})
	default:
		a.names.writeHead(key, &api.Entry{Inode: &api.Inode{Kind: api.Kind_KIND_FILE, ContentId: fmt.Sprint(size), Content: &api.Content{Size: size}}})
	}
	(&spaceCounter{change: &a.change, tracker: tracker}).updateCounters()
	a.putRecord(keyShard, a.shard)
}

func TestRebuildOfCountersIncludesConcurrentChanges(t *testing.T) {
	const nameCount = 2 * maxRebuiltRecords
	store, random := memoryStore{memkv.New(nil)}, rand.New(rand.NewPCG(1, 2))
	view := NewView(store)
	for index := range 3 * nameCount {
		writeRandomVersion(store, random, index%nameCount)
	}
	applyEmptyCommand(store, 5)
	require.Empty(t, listRecords[api.SpaceUsage](view, prefixSpace, prefixSpace), "an old replica may still apply this log")

	entryCount := 0
	for result := applyEmptyCommand(store, foldingVersion); result.IsMigrating; result = applyEmptyCommand(store, 0) {
		require.True(t, view.Retention().ReadCounters(nil).IsRebuilding)
		for range nameCount / 4 {
			writeRandomVersion(store, random, random.IntN(nameCount))
		}
		entryCount++
	}
	require.GreaterOrEqual(t, entryCount, 3)
	require.False(t, view.Retention().ReadCounters(nil).IsRebuilding)
	requireExactCounters(t, store)
}
