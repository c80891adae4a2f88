package scale

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

var importFileCount = flag.Int("files", 200_000, "files that BenchmarkImport imports")

// BenchmarkImport imports incompressible files of 0.5 to 8 KiB while two offices follow the feed, then compares
// an export with the source.
func BenchmarkImport(b *testing.B) {
	source, exported := harness.CreateMemoryDirectory(b), harness.CreateMemoryDirectory(b)
	for directoryIndex, fileIndex := 0, 0; fileIndex < *importFileCount; directoryIndex++ {
		parent := filepath.Join(source, fmt.Sprint(directoryIndex/320), fmt.Sprint(directoryIndex/16), fmt.Sprint(directoryIndex))
		require.NoError(b, os.MkdirAll(parent, 0o755))
		for end := min(fileIndex+packageFileCounts[directoryIndex%len(packageFileCounts)], *importFileCount); fileIndex < end; fileIndex++ {
			data := make([]byte, 512+mathrand.N(7680))
			rand.Read(data)
			require.NoError(b, os.WriteFile(filepath.Join(parent, fmt.Sprintf("S-%06d plan.dwg", fileIndex)), data, 0o644))
		}
	}
	cluster := harness.Start(b, harness.Options{Shards: *shardCount, RTT: 100 * time.Millisecond, LinkRate: "50Mbit"})
	hubConfig, start := cluster.Node("hub0").Config, time.Now()
	_, err := harness.Run(b, "import", source, "--config", hubConfig)
	require.NoError(b, err)
	b.ReportMetric(float64(*importFileCount)/time.Since(start).Seconds(), "files/s")
	_, err = harness.Run(b, "export", exported, "--config", hubConfig)
	require.NoError(b, err)
	differences, err := exec.Command("diff", "--recursive", "--brief", source, exported).CombinedOutput()
	require.NoError(b, err, "%.2000s", differences)
}
