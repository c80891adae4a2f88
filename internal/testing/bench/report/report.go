// Package report collects the samples, metrics and violations of a run, and prints them.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"leasefs/internal/testing/latency"
)

const (
	reportFormatVersion = 1
	// InfiniteDuration is the sample of an operation that failed.
	InfiniteDuration = time.Duration(math.MaxInt64)
	// MaxExampleCount bounds the violations of each kind that a report describes.
	MaxExampleCount       = 20
	maxSlowOperationCount = 30
)

// The kinds of violation. Any of them fails a run.
const (
	ViolationLostSave     = "lost saves"
	ViolationDoubleGrant  = "double grants"
	ViolationStaleOpen    = "stale write-opens"
	ViolationWrongRefusal = "wrong refusals"
	ViolationCorruptRead  = "corrupt reads"
	ViolationConflictCopy = "conflict copies"
	violationFailure      = "failed operations"
)

var violationKinds = []string{
	ViolationLostSave, ViolationDoubleGrant, ViolationStaleOpen, ViolationWrongRefusal,
	ViolationCorruptRead, ViolationConflictCopy, violationFailure,
}

// Violation is a wrong answer of the system. Kind is one of the Violation constants.
type Violation struct {
	Kind  string
	Cause error
}

func (v *Violation) Error() string { return v.Kind + ": " + v.Cause.Error() }

// Report collects the results of a run. It is safe for concurrent use.
type Report struct {
	mutex           sync.Mutex // guards the fields below
	Scenario        string
	parameters      []parameter
	tables          []Table
	series          []*series
	metrics         []metric
	violationCounts map[string]int
	examples        map[string][]string // by kind
	slowOperations  []slowOperation     // slowest first
}

type parameter struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

type series struct {
	name    string
	samples []time.Duration
}

type metric struct {
	Name  string `json:"name"`
	Value Number `json:"value"`
	Unit  string `json:"unit"`
	Note  string `json:"note,omitempty"` // the floor or the target
}

type slowOperation struct {
	Seconds     Number `json:"seconds"`
	Description string `json:"description"`
}

// Number is encoded as null in JSON if it is not finite.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(n))
}

// ConvertToSeconds returns infinity for InfiniteDuration.
func ConvertToSeconds(duration time.Duration) Number {
	if duration == InfiniteDuration {
		return Number(math.Inf(1))
	}
	return Number(duration.Seconds())
}

// FormatDuration uses milliseconds.
func FormatDuration(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", 1000*ConvertToSeconds(duration))
}

// New returns an empty report.
func New(scenario string) *Report {
	r := &Report{Scenario: scenario, violationCounts: map[string]int{}, examples: map[string][]string{}}
	for _, kind := range violationKinds {
		r.violationCounts[kind] = 0
	}
	return r
}

// AddParameter records a setting of the run.
func (r *Report) AddParameter(name, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.parameters = append(r.parameters, parameter{name, fmt.Sprintf(format, arguments...)})
}

// AddMetric records one result. The notes give its floor or its target.
func (r *Report) AddMetric(name string, value float64, unit string, notes ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.metrics = append(r.metrics, metric{name, Number(value), unit, strings.Join(notes, ", ")})
}

// AddDuration is AddMetric in seconds.
func (r *Report) AddDuration(name string, duration time.Duration, notes ...string) {
	r.AddMetric(name, float64(ConvertToSeconds(duration)), "s", notes...)
}

// AddSamples creates the series at its first use, which fixes its position in the report.
func (r *Report) AddSamples(name string, samples ...time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.series, func(s *series) bool { return s.name == name })
	if index < 0 {
		index, r.series = len(r.series), append(r.series, &series{name: name})
	}
	r.series[index].samples = append(r.series[index].samples, samples...)
}

// RecordError counts err as a violation, and reports whether it is not nil.
func (r *Report) RecordError(label string, err error) bool {
	if err == nil {
		return false
	}
	kind := violationFailure
	if v, ok := errors.AsType[*Violation](err); ok {
		kind = v.Kind
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violationCounts[kind]++
	r.addExamplesLocked(kind, label+": "+err.Error())
	return true
}

func (r *Report) addExamplesLocked(kind string, examples ...string) {
	r.examples[kind] = append(r.examples[kind], examples[:min(len(examples), MaxExampleCount-len(r.examples[kind]))]...)
}

func (r *Report) listExamples() (examples []string) {
	for _, kind := range violationKinds {
		examples = append(examples, r.examples[kind]...)
	}
	return examples
}

// RecordOperation adds a sample, which is InfiniteDuration if err is not nil, and records err.
func (r *Report) RecordOperation(label, seriesName string, duration time.Duration, err error) {
	if r.RecordError(label, err) {
		duration = InfiniteDuration
	}
	r.AddSamples(seriesName, duration)
}

// NoteSlowOperation keeps description if the operation is among the slowest.
func (r *Report) NoteSlowOperation(duration time.Duration, description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.slowOperations = append(r.slowOperations, slowOperation{ConvertToSeconds(duration), description})
	slices.SortFunc(r.slowOperations, func(a, b slowOperation) int { return cmp.Compare(b.Seconds, a.Seconds) })
	r.slowOperations = r.slowOperations[:min(len(r.slowOperations), maxSlowOperationCount)]
}

// ComputeSeriesPercentile returns 0 if the series does not exist.
func (r *Report) ComputeSeriesPercentile(name string, percent float64) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.series {
		if s.name == name {
			return latency.ComputePercentile(s.samples, percent)
		}
	}
	return 0
}

// FormatFloor returns the note of a metric with a physical lower bound.
func FormatFloor(floor time.Duration) string { return fmt.Sprintf("floor %.3g s", floor.Seconds()) }

type seriesSummary struct {
	Name    string `json:"name"`
	Count   int    `json:"count"`
	P50     Number `json:"p50_seconds"`
	P99     Number `json:"p99_seconds"`
	P999    Number `json:"p99_9_seconds"`
	Maximum Number `json:"max_seconds"`
}

func (r *Report) summarizeLocked() (summaries []seriesSummary) {
	for _, s := range r.series {
		if len(s.samples) > 0 {
			getSeconds := func(percent float64) Number { return ConvertToSeconds(latency.ComputePercentile(s.samples, percent)) }
			summaries = append(summaries, seriesSummary{s.name, len(s.samples), getSeconds(50), getSeconds(99), getSeconds(99.9), getSeconds(100)})
		}
	}
	return summaries
}

// CheckViolations returns an error if the run saw a wrong answer or a failed operation.
func (r *Report) CheckViolations() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var errs []error
	for _, kind := range violationKinds {
		if count := r.violationCounts[kind]; count > 0 {
			errs = append(errs, fmt.Errorf("%s: %d", kind, count))
		}
	}
	return errors.Join(errs...)
}

// WriteTable writes the report as text.
func (r *Report) WriteTable(output io.Writer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "scenario\t%s\n", r.Scenario)
	for _, p := range r.parameters {
		fmt.Fprintf(table, "%s\t%s\n", p.Name, p.Value)
	}
	err := table.Flush()
	for _, t := range r.tables {
		err = errors.Join(err, t.write(output))
	}
	for index, s := range r.summarizeLocked() {
		if index == 0 {
			fmt.Fprintf(table, "\nmilliseconds\t%7s\t%9s\t%9s\t%9s\t%9s\n", "count", "p50", "p99", "p99.9", "max")
		}
		fmt.Fprintf(table, "%s\t%7d\t%9.1f\t%9.1f\t%9.1f\t%9.1f\n", s.Name, s.Count, 1000*s.P50, 1000*s.P99, 1000*s.P999, 1000*s.Maximum)
	}
	fmt.Fprintln(table)
	for _, m := range r.metrics {
		fmt.Fprintf(table, "%s\t%s %s\t%s\n", m.Name, strconv.FormatFloat(math.Round(float64(m.Value)*1000)/1000, 'f', -1, 64), m.Unit, m.Note)
	}
	fmt.Fprintln(table)
	for _, kind := range violationKinds {
		fmt.Fprintf(table, "%s\t%d\n", kind, r.violationCounts[kind])
	}
	for _, example := range r.listExamples() {
		fmt.Fprintln(table, example)
	}
	return errors.Join(err, table.Flush())
}

// WriteJSON writes the report as JSON. An infinite time is null.
func (r *Report) WriteJSON(output io.Writer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(map[string]any{
		"format_version": reportFormatVersion, "scenario": r.Scenario, "parameters": r.parameters, "tables": r.tables,
		"series": r.summarizeLocked(), "metrics": r.metrics, "violations": r.violationCounts,
		"violation_examples": r.listExamples(), "slowest_operations": r.slowOperations,
	})
}

// PrefixWait starts the name of a series of open times without the link time of unseen bytes.
const PrefixWait = "open wait: "
