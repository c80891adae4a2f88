package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/edge/replica/replicatest"
	"leasefs/internal/namespace"
)

var planKey = namespace.Key{DirectoryID: namespace.RootID, Name: "plan.dwg"}

func TestAbsenceIsKnownOnlyInAListedDirectory(t *testing.T) {
	catalog := New(&replicatest.Store{}, 4)
	catalog.PutPage(&api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID}})
	require.Nil(t, catalog.Get(planKey))
	catalog.PutPage(&api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID, Name: "a"}, Last: true})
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
			catalog.Put(entries...)
			require.Equal(t, newest, catalog.Get(planKey).GetPosition())
		}
	})
}

func TestResetForgetsOneShardAndQueuesItsDirectories(t *testing.T) {
	const shardCount = 4
	catalog := New(&replicatest.Store{}, shardCount)
	subdirectory := &api.Entry{Key: planKey.Encode(), Position: 1, Inode: &api.Inode{Kind: api.Kind_KIND_DIRECTORY, FileId: "d1"}}
	catalog.MarkListed(namespace.RootKey.DirectoryID)
	catalog.PutPage(&api.ListPage{Start: &api.Key{DirectoryId: namespace.RootID}, Entries: []*api.Entry{subdirectory}, Last: true})
	require.Equal(t, []string{"d1"}, catalog.ListUnlisted(10))
	catalog.MarkListed("d1")
	require.Empty(t, catalog.ListUnlisted(10))

	shard := namespace.SelectShard("d1", shardCount)
	require.NotEqual(t, namespace.SelectShard(namespace.RootID, shardCount), shard)
	catalog.SetCursor(shard, 7)
	catalog.Reset(shard)
	require.Contains(t, catalog.ListUnlisted(10), "d1")
	require.Zero(t, catalog.LoadCursor(shard))
	require.Equal(t, "d1", catalog.Get(planKey).GetInode().GetFileId())
}
