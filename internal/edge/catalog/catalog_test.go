package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/replica/replicatest"
)

var planKey = namespace.Key{DirectoryID: namespace.RootID, Name: "plan.dwg"}

func TestAbsenceIsKnownOnlyInAListedDirectory(t *testing.T) {
	catalog := New(&replicatest.Store{}, 4)
	putPage(catalog, &api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID}})
	require.Nil(t, catalog.Get(planKey))
	putPage(catalog, &api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID, Name: "a"}, Last: true})
	require.NotNil(t, catalog.Get(planKey))
	require.Nil(t, catalog.Get(planKey).GetInode())
}

func TestNewestEntryWinsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		catalog := New(&replicatest.Store{}, 4)
		newest := uint64(0)
		for _, positions := range rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64Range(1, 9), 1, 3), 1, 5).Draw(t, "batches") {
			var entries []*api.Entry
			for _, position := range positions {
				entries, newest = append(entries, &api.Entry{Key: planKey.Encode(), Position: position}), max(newest, position)
			}
			catalog.Store(catalog.FindChanges(entries...))
			require.Equal(t, newest, catalog.Get(planKey).GetPosition())
		}
	})
}

func TestResetForgetsOneShardAndQueuesItsDirectories(t *testing.T) {
	const shardCount = 4
	catalog := New(&replicatest.Store{}, shardCount)
	subdirectory := &api.Entry{Key: planKey.Encode(), Position: 1, Inode: &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: "d1"}}
	catalog.MarkListed(namespace.RootKey.DirectoryID)
	putPage(catalog, &api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID}, Entries: []*api.Entry{subdirectory}, Last: true})
	require.Equal(t, []string{"d1"}, listUnlisted(catalog))
	catalog.MarkListed("d1")
	require.Empty(t, listUnlisted(catalog))

	shard := namespace.SelectShard("d1", shardCount)
	require.NotEqual(t, namespace.SelectShard(namespace.RootID, shardCount), shard)
	catalog.SetCursor(shard, 7)
	catalog.Reset(shard)
	require.Contains(t, listUnlisted(catalog), "d1")
	require.Zero(t, catalog.LoadCursor(shard))
	require.Equal(t, "d1", catalog.Get(planKey).GetInode().GetFileId())
}

func listUnlisted(catalog *Catalog) []string {
	directoryIDs, _ := catalog.ListUnlisted(10)
	return directoryIDs
}

func putDirectories(catalog *Catalog, parentID string, directoryIDs ...string) {
	page := &api.ListPage{Start: &api.Key{DirectoryId: parentID}, Last: true}
	for _, id := range directoryIDs {
		page.Entries = append(page.Entries, &api.Entry{
			Key: &api.Key{DirectoryId: parentID, Name: id}, Position: 1, Inode: &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: id},
		})
	}
	putPage(catalog, page)
}

func TestDirectoriesAreQueuedBreadthFirstAcrossRestartsAndUpgrade(t *testing.T) {
	store := &replicatest.Store{}
	store.Apply(newMarker("c/queue/old"))
	catalog := New(store, 4)
	putDirectories(catalog, namespace.RootKey.DirectoryID)
	putDirectories(catalog, namespace.RootID, "y", "z")
	require.Equal(t, []string{"y", "z", "old"}, listUnlisted(catalog))
	catalog = New(store, 4)
	putDirectories(catalog, "old")
	putDirectories(catalog, "y", "a")
	require.Equal(t, []string{"z", "a"}, listUnlisted(catalog))
	putDirectories(catalog, "a")
	require.Equal(t, []string{"z"}, listUnlisted(catalog))
	putDirectories(catalog, "z")
	require.Empty(t, listUnlisted(catalog))
	_, hasMore := New(store, 4).ListUnlisted(10)
	require.False(t, hasMore)
}

func TestResetOfAllShardsRestoresTheWholeBudget(t *testing.T) {
	store := &replicatest.Store{}
	putDirectories(New(store, 2), namespace.RootID, "a", "b", "c", "d", "e", "f", "g", "h")
	catalog := New(store, 2)
	require.EqualValues(t, 8, catalog.CountListedEntries())
	catalog.Reset(0)
	catalog.Reset(1)
	require.Zero(t, catalog.CountListedEntries())
}

type countingStore struct {
	replicatest.Store
	recordCount int
}

func (s *countingStore) Apply(records ...replica.Record) uint64 {
	s.recordCount += len(records)
	return s.Store.Apply(records...)
}

// A batch that grew with the tree would overflow the pair's log.
func TestResetWritesConstantNumberOfRecords(t *testing.T) {
	store := &countingStore{}
	catalog, directoryIDs := New(store, 1), []string{"a", "b", "c", "d", "e", "f"}
	putDirectories(catalog, namespace.RootID, directoryIDs...)
	for _, directoryID := range directoryIDs {
		catalog.MarkListed(directoryID)
	}
	require.NotContains(t, listUnlisted(catalog), "a")
	store.recordCount = 0
	catalog.Reset(0)
	require.Equal(t, 3, store.recordCount)
	require.Subset(t, listUnlisted(New(store, 1)), directoryIDs)
}

func TestResetQueuesDirectoriesThatEarlierVersionListed(t *testing.T) {
	store := &replicatest.Store{}
	store.Apply(replica.Record{Key: "c/count", Value: []byte{8, 1}}, replica.Record{Key: "c/0/l/old", Value: []byte{1}})
	catalog := New(store, 1)
	require.True(t, catalog.IsListed("old"))
	catalog.Reset(0)
	require.Contains(t, listUnlisted(catalog), "old")
}

func putPage(c *Catalog, page *api.ListPage) { c.StorePage(page, c.FindChanges(page.GetEntries()...)) }
