package architecture

import (
	"fmt"
	"maps"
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

// violations maps the name of each violation to its details.
type violations map[string]string

func (v violations) add(name, format string, arguments ...any) {
	if v[name] == "" {
		v[name] = fmt.Sprintf(format, arguments...)
	}
}

func (v violations) String() string {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(v)) {
		lines = append(lines, name+": "+v[name])
	}
	return strings.Join(lines, "\n")
}

func TestStructureHasNoViolation(t *testing.T) {
	product, err := loadProduct()
	require.NoError(t, err)
	found := violations{}
	checkSizes(product, productSizeLimits, found)
	for _, check := range layoutChecks {
		check(product, productLayout, found)
	}
	if len(found) > 0 {
		t.Error(found)
	}
}

func TestStructureChecksDetectFixtureViolations(t *testing.T) {
	fixture, err := loadFixture()
	require.NoError(t, err)
	datadriven.RunTest(t, "testdata/violations", func(t *testing.T, data *datadriven.TestData) string {
		found := violations{}
		if check := layoutChecks[data.Cmd]; check != nil {
			check(fixture, fixtureLayout, found)
			return found.String()
		}
		var limits sizeLimits
		data.ScanArgs(t, "methods", &limits.methodCount)
		data.ScanArgs(t, "fields", &limits.fieldCount)
		data.ScanArgs(t, "lines", &limits.edgeLineCount)
		checkSizes(fixture, limits, found)
		maps.DeleteFunc(found, func(name, _ string) bool { return !strings.Contains(name, "internal/edge/size") })
		return found.String()
	})
}
