package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/peak"
	"leasefs/internal/testing/bench/workload"
	"leasefs/test/harness"
)

func TestBenchmarkRunsOnSeveralMachines(t *testing.T) {
	t.Parallel()
	harness.AcquireSlot(t)
	roles := []string{"hub0", "office0-a office1-b", "office0-b office1-a office2"}
	listPath, network, list := filepath.Join(t.TempDir(), "machines"), rand.N(256), ""
	for index, role := range roles {
		list += fmt.Sprintf("127.253.%d.%d:7400 %s\n", network, 1+index, role)
	}
	require.NoError(t, os.WriteFile(listPath, []byte(list), 0o600))
	options := bench.Options{Executable: harness.BuildBinary(t), Seed: 1, Progress: io.Discard, MachineListPath: listPath}
	scenario := peak.MorningPeak{OfficeCount: 2, WriteOpenCount: 20, Duration: 3 * time.Second, MeanBytes: workload.MinFileBytes}

	tables := make([]strings.Builder, len(roles))
	var machines errgroup.Group
	for index := range roles {
		machines.Go(func() error {
			report, err := bench.Run(t.Context(), "morning-peak", scenario, options)
			if err != nil {
				return err
			}
			if err := report.WriteTable(&tables[index]); err != nil {
				return err
			}
			return report.CheckViolations()
		})
	}
	err := machines.Wait()
	text := tables[0].String() + tables[1].String() + tables[2].String()
	require.NoError(t, err, text)
	require.Regexp(t, `open wait: all write-opens +20 `, text)
	require.Regexp(t, `grants checked in the merged records +20 `, text)
}
