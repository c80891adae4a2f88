package scale

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/test/harness"
)

var cacheMebibytes = flag.Int("cache-mib", 256, "cache size of BenchmarkCache")

// cacheRun reads imported files in one office.
type cacheRun struct {
	*testing.B
	cluster       *harness.Cluster
	source        string
	peakDiskBytes int64 // of either filer's cache
}

// BenchmarkCache reads a working set of three times the cache with Zipf popularity, through a scan and a
// failover, beside a pinned directory. It reports the share of the bytes read that did not cross the link.
func BenchmarkCache(b *testing.B) {
	cacheBytes := *cacheMebibytes << 20
	cluster := harness.Start(b, harness.Options{Offices: 1, CacheSize: fmt.Sprint(*cacheMebibytes, "MiB")})
	run := &cacheRun{B: b, cluster: cluster, source: b.TempDir()}
	working, scanned, pinned := run.createFiles("working", 3*cacheBytes), run.createFiles("scanned", 2*cacheBytes), run.createFiles("pinned", cacheBytes/8)
	run.runCommand("import", run.source, "--config", cluster.Node("hub0").Config)
	cluster.WaitCommitted()
	run.runCommand("pin", cluster.Path(0, "pinned"))
	random := mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0))
	// Prefetching follows the order of the names, so popularity must not.
	random.Shuffle(len(working), func(i, j int) { working[i], working[j] = working[j], working[i] })
	drawReads := func(count int) (names []string) {
		for range count {
			names = append(names, working[drawZipf(random, len(working))])
		}
		return names
	}
	run.readFiles(drawReads(2 * len(working)))
	b.ReportMetric(run.readFiles(drawReads(len(working))), "%steady")
	run.readFiles(scanned)
	b.ReportMetric(run.readFiles(drawReads(len(working)/4)), "%after-scan")
	run.readFiles(drawReads(len(working) / 2))

	cluster.Cut(0)
	uncommitted := run.createFiles("uncommitted", 3*cacheBytes/2)
	require.NoError(b, os.CopyFS(cluster.Path(0, "uncommitted"), os.DirFS(filepath.Join(run.source, "uncommitted"))))
	run.readFiles(uncommitted)
	cluster.Heal(0)
	cluster.WaitCommitted()
	b.ReportMetric(run.readFiles(drawReads(len(working)/4)), "%after-upload")

	time.Sleep(5 * time.Second) // the standby copies in the background
	cluster.Kill(cluster.Office(0).Primary)
	cluster.WaitServing(0)
	b.ReportMetric(run.readFiles(drawReads(len(working)/4)), "%after-failover")
	b.ReportMetric(run.readFiles(pinned), "%pinned")
	run.runCommand("unpin", cluster.Path(0, "pinned"))
	run.readFiles(uncommitted)
	run.readFiles(drawReads(4 * len(working)))
	b.ReportMetric(run.readFiles(pinned), "%unpinned")
	b.ReportMetric(100*float64(run.peakDiskBytes)/float64(cacheBytes), "%peak-disk")
	require.Positive(b, run.peakDiskBytes)
	require.LessOrEqual(b, run.peakDiskBytes, int64(cacheBytes))
}

func (r *cacheRun) runCommand(arguments ...string) {
	_, err := harness.Run(r, arguments...)
	require.NoError(r, err)
}

// createFiles writes incompressible, log-normal files of 50 kB to 8 MB into the source.
func (r *cacheRun) createFiles(directoryName string, totalBytes int) (names []string) {
	require.NoError(r, os.Mkdir(filepath.Join(r.source, directoryName), 0o755))
	for totalBytes > 0 {
		data := make([]byte, int(min(max(500e3*math.Exp(1.1*mathrand.NormFloat64()), 50e3), 8e6)))
		rand.Read(data)
		names, totalBytes = append(names, fmt.Sprintf("%s/part %d.dwg", directoryName, len(names))), totalBytes-len(data)
		require.NoError(r, os.WriteFile(filepath.Join(r.source, names[len(names)-1]), data, 0o644))
	}
	return names
}

// readFiles verifies each file, and keeps it out of the kernel's cache.
func (r *cacheRun) readFiles(names []string) (hitPercent float64) {
	readBytes, status := 0, r.cluster.Status()
	for _, name := range names {
		expected, err := os.ReadFile(filepath.Join(r.source, name))
		require.NoError(r, err)
		file, err := os.Open(r.cluster.Path(0, name))
		require.NoError(r, err)
		actual, err := io.ReadAll(file)
		require.NoError(r, err)
		require.NoError(r, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(r, file.Close())
		require.True(r, bytes.Equal(expected, actual), name)
		readBytes += len(actual)
		for _, node := range status.Nodes {
			r.peakDiskBytes = max(r.peakDiskBytes, sumFileBytes(filepath.Join(node.DataDirectory, "content", "cache")))
		}
	}
	return 100 - 100*float64(r.cluster.Office(0).WANBytesDown-status.Offices[0].WANBytesDown)/float64(readBytes)
}
