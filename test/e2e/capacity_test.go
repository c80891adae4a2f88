package e2e

import (
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/capacity"
	"leasefs/test/harness"
)

func TestCapacityBenchmarksReportTheirMeasurements(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		scenario     bench.Scenario
		expectedRows []string
	}{
		"throughput": {
			capacity.Throughput{ClientCount: 6, DirectoryCount: 6, SavesPerSecond: 40, Duration: 500 * time.Millisecond},
			[]string{`uniform: write-opens +[1-9]\S* +a second`, `Zipf: saves +[1-9]\S* +a second`, `Zipf: saves at 40 a second, p99 +\d`},
		},
		"idle-leases": {
			capacity.IdleLeases{LeaseCount: 100, Duration: 500 * time.Millisecond},
			[]string{`steady: primary resident memory, median +[1-9]`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			executable := harness.BuildBinary(t)
			harness.AcquireSlot(t)
			report, err := bench.Run(t.Context(), name, test.scenario, bench.Options{Executable: executable, ScratchDirectory: os.TempDir(), Progress: io.Discard})
			require.NoError(t, err)
			var table strings.Builder
			require.NoError(t, report.WriteTable(&table))
			require.NoError(t, report.CheckViolations(), table.String())
			for _, row := range test.expectedRows {
				require.Regexp(t, row, table.String())
			}
			if name == "idle-leases" { // the office may return idle directory leases, but none of a drawing
				require.GreaterOrEqual(t, parseCount(t, `steady: leases at the end +(\d+)`, table.String()), parseCount(t, `files +(\d+) drawings`, table.String()))
			}
		})
	}
}

// parseCount returns the positive number that the first group of pattern matches in table.
func parseCount(t *testing.T, pattern, table string) int {
	match := regexp.MustCompile(pattern).FindStringSubmatch(table)
	require.NotNil(t, match, table)
	count, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.Positive(t, count, table)
	return count
}
