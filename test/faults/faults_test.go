// Package faults is the short run of the fault test. It is a process of its own, because the clients
// must not share one with tests that start programs.
package faults

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/faulttest"
	"leasefs/internal/testing/history"
	"leasefs/test/harness"
)

var (
	seed        = flag.Uint64("seed", 1, "seed of the faults and the load")
	faultCount  = flag.Int("faults", 20, "number of faults")
	officeCount = flag.Int("offices", 3, "number of offices")
	meanGap     = flag.Duration("mean-gap", 15*time.Second, "mean time between two faults of one link, or of one pair")
	usesLoss    = flag.Bool("loss", false, "also inject packet loss; needs root")
)

func TestMain(m *testing.M) {
	faulttest.RunIfChildProcess()
	harness.EnableInvariants()
	m.Run()
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	location, objectStore := harness.StartMinIO(t)
	cluster := harness.Start(t, harness.Options{
		Offices: *officeCount, Shards: 8, LeaseTerm: 10 * time.Second, LinkRate: "50Mbit", ObjectStore: location,
		Flags: []string{"--rtt", "30ms..250ms", "--history-retention", "5s", "--history-min-versions", "0", "--collection-interval", "2s"},
	})
	recordPath := filepath.Join(cluster.Directory, "logs", "record.jsonl")
	require.NoError(t, faulttest.Run(t.Context(), faulttest.Options{
		Directory: cluster.Directory, RecordPath: recordPath, Seed: *seed, FaultCount: *faultCount, DocumentCount: 10 * *officeCount,
		MeanGap: *meanGap, ObjectStoreProcessID: objectStore.Pid, UsesLoss: *usesLoss, Progress: t.Output(),
	}))
	caseCounts, err := faulttest.Report(t.Output(), recordPath)
	require.NoError(t, err, "seed %d", *seed)
	for _, rule := range []history.Rule{history.RuleP1, history.RuleP2, history.RuleP3, history.RuleIntegrity, history.RuleProgress, history.RuleFileSet} {
		require.Positive(t, caseCounts[rule], "cases of %s", rule)
	}
}
