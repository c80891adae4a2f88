package deployment

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

func TestLongestRetentionOfTheListedNodesApplies(t *testing.T) {
	directory := t.TempDir()
	objects, err := bucket.OpenWithKey(directory, bucket.GenerateKey())
	require.NoError(t, err)
	storeRecord := func(name string, duration time.Duration, minVersions uint32) *config.Hub {
		hub := &config.Hub{Node: config.Node{Name: name, CredentialsDirectory: t.TempDir()}, HistoryRetention: config.Duration(duration), HistoryMinVersions: &minVersions}
		require.NoError(t, (&Backup{Config: hub, Objects: objects}).StoreIfChanged(t.Context()))
		return hub
	}
	own, nodes := storeRecord("hub0", time.Hour, 5), []string{"hub0", "hub1", "hub2", "unstarted"}
	storeRecord("hub1", 9*time.Hour, 0)
	storeRecord("hub2", time.Minute, 7)
	storeRecord("removed", 99*time.Hour, 99)
	retention, err := FindLongestRetention(t.Context(), objects, own, nodes)
	require.NoError(t, err)
	require.Equal(t, Retention{9 * time.Hour, 7}, retention)

	require.NoError(t, os.Truncate(filepath.Join(directory, keyPrefix, "hub1"), 50))
	_, err = FindLongestRetention(t.Context(), objects, own, nodes)
	require.ErrorContains(t, err, `hub node "hub1"`)
}
