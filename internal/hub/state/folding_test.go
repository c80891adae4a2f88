package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv/memkv"
)

// storeFormat5Name writes a version as a filer of format 5 would.
func storeFormat5Name(store memoryStore, spelling string) {
	a := newApplier(Machine{}, store, &api.ShardCommand{Time: 1})
	content := &api.Content{Size: 1, Chunks: []*api.ChunkRef{{Hash: []byte(spelling), Length: 1, PackId: "pack"}}}
	a.names.writeHead(namespace.Key{DirectoryID: namespace.RootID, Name: namespace.FoldFormat5Name(spelling)},
		&api.Entry{VersionId: spelling, Inode: &api.Inode{Kind: api.Kind_KIND_FILE, Name: spelling, Content: content}})
	a.folding.continueFoldingMigration()
}

func applyEmptyCommand(store memoryStore, controlVersion uint32) *Result {
	return Machine{ShardCount: 1, FeedBytes: DefaultFeedBytes}.Apply(store, EncodeCommand(&api.ShardCommand{
		Requester: &api.Requester{ControlVersion: controlVersion}, Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{}},
	}))
}

func listVersionIDs(view View, spelling string) (versionIDs []string) {
	view.ScanVersions(namespace.NewKey(namespace.RootID, spelling), 0, func(version *api.Entry, _ bool) bool {
		versionIDs = append(versionIDs, version.VersionId)
		return true
	})
	return versionIDs
}

func TestFoldingMigrationContinuesAcrossLogEntries(t *testing.T) {
	const nameCount = 3 * maxPageChanges
	store := memoryStore{memkv.New(nil)}
	view := NewView(store)
	for index := range nameCount {
		storeFormat5Name(store, fmt.Sprintf("%d\u00b5m", index))
	}
	require.False(t, applyEmptyCommand(store, 5).IsMigrating)
	require.Empty(t, listVersionIDs(view, "0\u00b5m"), "an old replica may still apply this log")

	require.True(t, applyEmptyCommand(store, foldingVersion).IsMigrating)
	for entryCount := 0; view.IsMigrating(); entryCount++ {
		require.Less(t, entryCount, 3)
		applyEmptyCommand(store, 0)
	}
	for index := range nameCount {
		spelling := fmt.Sprintf("%d\u00b5m", index)
		require.Equal(t, []string{spelling}, listVersionIDs(view, spelling))
		require.Empty(t, listVersionIDs(view, fmt.Sprintf("%d\u03bcm", index)))
	}
	require.Len(t, listRecords[api.RetainedRecord](view, prefixRetained, prefixRetained), nameCount)
}

func TestFoldingMigrationKeepsBothFilesOfOneSpelling(t *testing.T) {
	store := memoryStore{memkv.New(nil)}
	view := NewView(store)
	storeFormat5Name(store, "A\u00b5")
	applyEmptyCommand(store, foldingVersion)
	storeFormat5Name(store, "a\u00b5")
	require.Equal(t, []string{"A\u00b5"}, listVersionIDs(view, "a\u00b5"))
	require.Equal(t, []string{"a\u00b5"}, listVersionIDs(view, "a\u03bc"))
	require.Equal(t, "a\u03bc", view.GetEntry(namespace.NewKey(namespace.RootID, "a\u03bc")).Inode.Name)
}
