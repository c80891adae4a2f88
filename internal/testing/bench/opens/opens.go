// Package opens holds the scenarios that time opens, lease moves and operations on many names.
package opens

import (
	"context"
	"errors"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// RepeatOpen write-opens files of 50 kB whose leases and bytes the office has, with the link up and cut.
type RepeatOpen struct{}

// Run implements bench.Scenario.
func (RepeatOpen) Run(ctx context.Context, e *bench.Environment) error {
	const fileCount, passCount = 500, 4
	e.AddParameter("files", "%d of %s at depth 8; one office at %s", fileCount, bench.FormatBytes(workload.MinFileBytes), bench.MaxRTT)
	c, err := e.StartCluster(ctx, []time.Duration{bench.MaxRTT})
	if err != nil {
		return err
	}
	o := c.Offices[0]
	documents := e.NewDocuments("projects/a/b/c/d/e/%d/%d.dwg", fileCount, workload.MinFileBytes)
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{o: documents}); err != nil {
		return err
	}
	for _, state := range []string{"link up", "link cut"} {
		if err := c.SetCut(ctx, state == "link cut", o); err != nil {
			return err
		}
		for index := 0; index < passCount*fileCount && ctx.Err() == nil; index++ {
			result, err := documents[index%fileCount].Touch(o)
			e.RecordOperation(state, "open and read, "+state, result.AbsoluteTime, err)
			e.AddSamples("open call, "+state, result.OpenTime)
		}
	}
	return ctx.Err()
}

// FirstOpen write-opens files of 50 kB in directories that the office has never visited, and then moves
// their leases to an office that has their bytes.
type FirstOpen struct{}

// Run implements bench.Scenario.
func (FirstOpen) Run(ctx context.Context, e *bench.Environment) error {
	const fileCount = 40
	e.AddParameter("files", "%d of %s at depth 8; offices at %s and %s", fileCount, bench.FormatBytes(workload.MinFileBytes), bench.MaxRTT, bench.TypicalRTT)
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.MaxRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	first, second := c.Offices[1], c.Offices[2]
	documents := e.NewDocuments("projects/%[2]d/a/b/c/d/e/sheet.dwg", fileCount, workload.MinFileBytes)
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{c.Offices[0]: documents}); err != nil {
		return err
	}
	if err := errors.Join(bench.CacheDocuments(ctx, second, documents), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, first, second)); err != nil {
		return err
	}
	for _, step := range []struct {
		name   string
		office *workload.Office
		floor  time.Duration
	}{
		{"first open", first, 2*first.Rtt + first.ComputeLinkTime(workload.MinFileBytes)},
		{"lease move", second, first.Rtt + second.Rtt},
	} {
		for _, d := range documents {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			result, err := d.TouchAsEditor(step.office)
			e.RecordOperation(d.Path, step.name, result.AbsoluteTime, err)
		}
		e.AddDuration("median "+step.name, e.ComputeSeriesPercentile(step.name, 50), report.FormatFloor(step.floor))
	}
	return nil
}
