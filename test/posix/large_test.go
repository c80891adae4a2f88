package posix

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// maxEdgeMemory is below the default file size, so an edge that buffers a whole file fails.
const maxEdgeMemory = 512 << 20

// TestLargeFile takes its size from LEASEFS_TEST_LARGE_FILE, such as 4GiB.
func TestLargeFile(t *testing.T) {
	t.Parallel()
	size, err := humanize.ParseBytes(cmp.Or(os.Getenv("LEASEFS_TEST_LARGE_FILE"), "600MiB"))
	require.NoError(t, err)
	cluster := harness.Start(t, harness.Options{LinkRate: "10Gbit"})
	start, hash := time.Now(), sha256.New()
	file := openFile(t, cluster.Path(0, "survey.dat"), os.O_WRONLY|os.O_CREATE)
	_, err = io.CopyBuffer(io.MultiWriter(file, hash), io.LimitReader(newRandomReader(1), int64(size)), make([]byte, 1<<20))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	t.Logf("saved after %s", time.Since(start))
	cluster.WaitCommitted()
	t.Logf("committed after %s", time.Since(start))
	require.Equal(t, fmt.Sprintf("%d bytes %.8x", size, hash.Sum(nil)), hashFile(t, cluster.Path(1, "survey.dat")))
	t.Logf("read in the other office after %s", time.Since(start))

	for _, node := range cluster.Status().Nodes {
		_, status, _ := strings.Cut(readText(t, fmt.Sprintf("/proc/%d/status", node.ProcessID)), "VmHWM:")
		var peakKiB uint64
		_, err := fmt.Sscan(status, &peakKiB)
		require.NoError(t, err)
		t.Logf("%s used at most %s", node.Name, humanize.IBytes(peakKiB<<10))
		if node.MountPoint != "" && os.Getenv("LEASEFS_TEST_RACE") == "" {
			require.Less(t, peakKiB<<10, uint64(maxEdgeMemory), node.Name)
		}
	}
}
