package architecture

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

var layoutChecks = map[string]func(*program, edgeLayout, violations){
	"back-references": checkBackReferences,
	"dynamic-types":   checkDynamicTypes,
	"single-writer":   checkSingleWriter,
	"import-order":    checkImportOrder,
	"blocking":        checkBlocking,
}

var fixtureLayout = edgeLayout{
	rows: []edgeRow{
		{"internal/edge/loop", sequence},
		{"internal/edge/backward", component},
		{"internal/edge/dynamic", component},
		{"internal/edge/state", component},
		{"internal/edge/blocking", component},
		{"internal/edge/later", component},
		{"internal/edge/missing", component},
		{"internal/edge/vfs", sequence},
	},
	waitLoop: "internal/edge/loop",
	backgroundTasks: []string{
		"internal/edge/blocking.Sessions.runHeartbeats", "internal/edge/blocking.Sessions.runRequest", "internal/edge/blocking.Sessions.ReadState",
	},
	savehintImporters: []string{"internal/edge/later", "internal/edge/state"},
	dynamicTypes:      []string{"error", "iter.Seq", "internal/core/sched.Scheduler", "internal/core/sched.Cond"},
}

// violations maps the name of each violation to its details. A name has no count and no position, so that it stays
// valid in the baseline while the code changes.
type violations map[string]string

func (v violations) add(name, format string, arguments ...any) {
	if v[name] == "" {
		v[name] = fmt.Sprintf(format, arguments...)
	}
}

// readBaseline returns the file of each name that the text files in directory list, one on each line.
func readBaseline(t *testing.T, directory string) map[string]string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.txt"))
	require.NoError(t, err)
	baseline := map[string]string{}
	for _, filePath := range paths {
		text, err := os.ReadFile(filePath)
		require.NoError(t, err)
		for line := range strings.Lines(string(text)) {
			if name := strings.TrimSpace(line); name != "" {
				baseline[name] = filePath
			}
		}
	}
	return baseline
}

// compareWithBaseline describes each violation that baseline lacks, and each entry of baseline that is not violated.
func compareWithBaseline(found violations, baseline map[string]string) (differences []string) {
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if baseline[name] == "" {
			differences = append(differences, name+": "+found[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(baseline)) {
		if found[name] == "" {
			differences = append(differences, name+": no longer violated; remove it from "+baseline[name])
		}
	}
	return differences
}

func TestStructureMatchesBaseline(t *testing.T) {
	product, err := loadProduct()
	require.NoError(t, err)
	found := violations{}
	checkSizes(product, productSizeLimits, found)
	for _, check := range layoutChecks {
		check(product, productLayout, found)
	}
	for _, difference := range compareWithBaseline(found, readBaseline(t, "baseline")) {
		t.Error(difference)
	}
}

func TestBaselineRejectsNewAndObsoleteEntries(t *testing.T) {
	directory := t.TempDir()
	filePath := filepath.Join(directory, "hub.txt")
	require.NoError(t, os.WriteFile(filePath, []byte("fields a.Listed\n\nfields a.Obsolete\n"), 0o600))
	require.Equal(t,
		[]string{"fields a.New: 27 fields", "fields a.Obsolete: no longer violated; remove it from " + filePath},
		compareWithBaseline(violations{"fields a.Listed": "26 fields", "fields a.New": "27 fields"}, readBaseline(t, directory)))
}

func TestStructureChecksDetectFixtureViolations(t *testing.T) {
	fixture, err := loadFixture()
	require.NoError(t, err)
	datadriven.RunTest(t, "testdata/violations", func(t *testing.T, data *datadriven.TestData) string {
		found := violations{}
		if check := layoutChecks[data.Cmd]; check != nil {
			check(fixture, fixtureLayout, found)
			return strings.Join(compareWithBaseline(found, nil), "\n")
		}
		var limits sizeLimits
		data.ScanArgs(t, "methods", &limits.methodCount)
		data.ScanArgs(t, "fields", &limits.fieldCount)
		data.ScanArgs(t, "lines", &limits.edgeLineCount)
		checkSizes(fixture, limits, found)
		maps.DeleteFunc(found, func(name, _ string) bool { return !strings.Contains(name, "internal/edge/size") })
		return strings.Join(compareWithBaseline(found, nil), "\n")
	})
}
