package main

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// lossRules hold on a machine of any speed. The other rules take a node that gets no CPU time for one that has failed without a cause.
var lossRules = []string{"P1-durable", "P2-fence", "convergence", "unflushed-write"}

func TestShortAuditLosesNothing(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the audit needs root")
	}
	t.Setenv("PATH", filepath.Join(harness.FindModuleRoot(), ".tools", "bin")+":"+os.Getenv("PATH")+":/usr/sbin")
	for _, program := range []string{"minio", "smbd", "sqlite3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is missing; scripts/install-test-tools.sh installs it", program)
		}
	}
	harness.AcquireSlot(t)
	directory := harness.CreateMemoryDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o755))
	program, recordPath := filepath.Join(directory, "audit"), filepath.Join(directory, "record.jsonl")
	_, err := runProgram("go", "build", "-buildvcs=false", "-o", program, ".")
	require.NoError(t, err)
	record, err := runProgram(program, "run", "--leasefs", harness.BuildBinary(t), "--directory", filepath.Join(directory, "run"),
		"--offices", "2", "--duration", "30s", "--rate", "8", "--connection-rate", "2", "--large-percent", "0")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(recordPath, record, 0o600))
	events, err := readRecords([]string{recordPath})
	require.NoError(t, err)

	applyRule := func(name string, events []event) (v verdict) {
		rules[name](newChecker(slices.Clone(events), 10*time.Second), &v)
		return v
	}
	for _, name := range lossRules {
		findings := applyRule(name, events).findings
		require.Empty(t, findings, "%s\n%s", name, formatRelatedEvents(events, strings.Join(findings, "")))
	}
	_ = writeReport(io.Discard, newChecker(slices.Clone(events), 10*time.Second)) // No rule may panic.
	withoutDocuments := slices.DeleteFunc(events, func(e event) bool { return e.Kind == kindEntry && isDocument(e.Path) })
	require.NotEmpty(t, applyRule("P1-durable", withoutDocuments).findings, "the checker misses a planted loss")
}

// formatRelatedEvents returns the faults, and the events with a path, a session or a content that findings names.
func formatRelatedEvents(events []event, findings string) string {
	var lines []string
	for _, e := range events {
		isNamed := slices.ContainsFunc([]string{e.Path, e.Session, e.Content}, func(field string) bool { return field != "" && strings.Contains(findings, field) })
		if isNamed && e.Kind != kindRead || e.Kind == kindFault {
			lines = append(lines, e.String())
		}
	}
	return strings.Join(lines, "\n")
}
