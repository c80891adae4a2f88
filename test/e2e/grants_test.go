package e2e

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/grants"
	"leasefs/test/harness"
)

func TestManyOfficesGetCorrectGrantsDuringABacklog(t *testing.T) {
	t.Parallel()
	executable := harness.BuildBinary(t)
	harness.AcquireSlot(t)
	report, err := bench.Run(t.Context(), "grants", &grants.Load{
		OfficeCount: 4, FileCount: 100, Concurrency: 8, MovePercent: 50, CommitPercent: 30, BusyProjectPercent: 50,
		BacklogOfficeCount: 1, BacklogConcurrency: 4, Duration: 3 * time.Second,
	}, bench.Options{Executable: executable, ScratchDirectory: os.TempDir(), Progress: io.Discard})
	require.NoError(t, err)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.NoError(t, report.CheckViolations(), table.String())
	require.Contains(t, table.String(), "grant of a free name")
}
