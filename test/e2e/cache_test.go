package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestPinnedDirectoryStaysReadableAfterAScanAFailoverAndACut(t *testing.T) {
	f := startCluster(t, harness.Options{CacheSize: "16MiB"})
	f.makeDirectory(0, "bridge")
	f.makeDirectory(0, "bridge/deck")
	f.makeDirectory(0, "archive")
	pinned := map[string][]byte{"bridge/plan.dwg": f.writeFile(0, "bridge/plan.dwg", 3_000_000)}
	f.writeFile(0, "bridge/deck/slab.dwg", 1000)
	archive := map[string][]byte{}
	for index := range 12 {
		name := fmt.Sprintf("archive/%d.dwg", index)
		archive[name] = f.writeFile(0, name, 4_000_000)
	}
	f.WaitCommitted()

	var response admin.PinsResponse
	harness.RunJSON(t, &response, "pin", f.Path(1, "bridge"))
	require.Equal(t, []admin.Pin{{Path: "bridge", FileCount: 2, TotalBytes: 3_001_000, CachedBytes: 3_001_000, State: admin.PinComplete}}, response.Pins)
	_, err := harness.Run(t, "pin", f.Path(1, "archive"))
	require.ErrorContains(t, err, "half of the cache size")

	pinned["bridge/deck/slab.dwg"] = f.writeFile(0, "bridge/deck/slab.dwg", 2_000_000)
	waitForPin := func() {
		harness.WaitUntil(t, "the new version is cached", func() bool {
			harness.RunJSON(t, &response, "pins", f.Path(1))
			return response.Pins[0].CachedBytes == 5_000_000
		})
	}
	waitForPin()
	for name, expected := range archive {
		f.requireContent(1, name, expected)
	}
	f.Kill(f.Office(1).Primary)
	f.waitForMode(1, "write-through")
	waitForPin()
	f.Cut(1)
	for name, expected := range pinned {
		f.requireContent(1, name, expected)
	}

	f.Heal(1)
	harness.WaitUntil(t, "the directory is unpinned", func() bool {
		_, _ = harness.Run(t, "unpin", f.Path(1, "bridge")) // fails until the office has a second party again
		harness.RunJSON(t, &response, "pins", f.Path(1))
		return len(response.Pins) == 0
	})
}
