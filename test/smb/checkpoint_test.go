package smb

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/test/harness"
)

const distantRTT = 250 * time.Millisecond

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func requireFileBytes(t *testing.T, expected []byte, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(data))
	require.Equal(t, sha256.Sum256(expected), sha256.Sum256(data))
}

// startWithoutStandby returns a distant office with the document large.dwg.
func startWithoutStandby(t *testing.T) (*harness.Cluster, *client) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 1, Hubs: 1, RTT: distantRTT, LinkRate: "50Mbit"})
	alice := getAccount(cluster, 0, "alice").connect(t)
	cluster.Kill(cluster.Office(0).Standby)
	harness.WaitUntil(t, "a save succeeds without the standby", func() bool { return alice.WriteFile("large.dwg", []byte("old"), 0o666) == nil })
	cluster.WaitCommitted()
	return cluster, alice
}

func TestCopyWithoutAStandbyMeetsTheClientTimeout(t *testing.T) {
	cluster, _ := startWithoutStandby(t)
	data, inputPath := generateRandomBytes(30_000_000), filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(inputPath, data, 0o644))
	require.NotContains(t, getAccount(cluster, 0, "alice").runSmbclient(t, "put "+inputPath+" large.dwg"), "NT_STATUS")
	requireFileBytes(t, data, cluster.Path(0, "large.dwg"))
}

// Windows sets the size of a copy first.
func TestConcurrentWritesWithoutAStandbyShareCheckpoints(t *testing.T) {
	const writeCount, writeBytes = 32, 32 << 10
	cluster, alice := startWithoutStandby(t)
	data, file := generateRandomBytes(writeCount*writeBytes), alice.openFile("large.dwg", os.O_RDWR|os.O_TRUNC)
	require.NoError(t, file.Truncate(int64(len(data))))
	var writes errgroup.Group
	startTime := time.Now()
	for offset := 0; offset < len(data); offset += writeBytes {
		writes.Go(func() error {
			_, err := file.WriteAt(data[offset:offset+writeBytes], int64(offset))
			return err
		})
	}
	require.NoError(t, writes.Wait())
	t.Logf("%d writes took %v", writeCount, time.Since(startTime))
	require.Less(t, time.Since(startTime), writeCount*distantRTT, "one checkpoint takes at least two round trips")
	require.NoError(t, file.Close())
	requireFileBytes(t, data, cluster.Path(0, "large.dwg"))
}

func TestWholeAcknowledgedWriteSurvivesAFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 1, Hubs: 1})
	alice, expected := getAccount(cluster, 0, "alice").connect(t), map[string][]byte{}
	for _, size := range []int{1<<20 - 4095, 1 << 20, 1<<20 + 1, 3 << 20} {
		stem := fmt.Sprintf("size%d", size)
		alice.writeText(stem+".dwg", "old")
		expected[stem] = generateRandomBytes(size)
		_, err := alice.openFile(stem+".dwg", os.O_RDWR).WriteAt(expected[stem], 0)
		require.NoError(t, err)
	}
	office := cluster.Office(0)
	cluster.Kill(office.Primary)
	harness.WaitUntil(t, "the standby serves", func() bool { return cluster.Office(0).Primary == office.Standby })
	cluster.WaitServing(0)
	cluster.WaitCommitted()
	for stem, data := range expected {
		copyPaths, err := filepath.Glob(cluster.Path(0, stem+" (*"))
		require.NoError(t, err)
		require.Len(t, copyPaths, 1)
		requireFileBytes(t, data, copyPaths[0])
	}
}
