// Package saves holds the scenarios that time saves.
package saves

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// Saves times saves by rename in which every byte changes, and the whole edit cycles around them.
type Saves struct {
	LargeBytes int64
}

// Run implements bench.Scenario.
func (s Saves) Run(ctx context.Context, e *bench.Environment) error {
	const saturatingBytes = 300_000_000
	e.AddParameter("office", "%s, %s", bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	if err := e.CheckFreeSpace(4 * (s.LargeBytes + 3e9)); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	o := c.Offices[1]
	documents := slices.Concat(
		e.NewDocuments("saves/small/%d/%d.dwg", 40, 100_000), e.NewDocuments("saves/medium/%d/%d.dwg", 40, bench.SmallFileBytes),
		e.NewDocuments("saves/big/%d/%d.dwg", 10, 10_000_000), e.NewDocuments("saves/bigger/%d/%d.dwg", 3, 20_000_000))
	saturating, large := e.NewLargeDocuments(saturatingBytes), workload.NewDocument(e.Seed, "saves/large.rvt", workload.MinFileBytes)
	large.ReplacementBytes = s.LargeBytes
	allDocuments := slices.Concat(documents, saturating, []*workload.Document{large})
	if err := errors.Join(e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{o: allDocuments}), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o)); err != nil {
		return err
	}
	for _, state := range []struct {
		name  string
		enter func() error
	}{
		{"idle", ctx.Err},
		{"saturated", func() error { return bench.ReplaceDocuments(ctx, o, o.GetClient(0), saturating) }},
		{"cut", func() error { return c.SetCut(ctx, true, o) }},
	} {
		e.LogProgress("saving with the link %s", state.name)
		if err := state.enter(); err != nil {
			return err
		}
		for _, d := range documents {
			suffix, startTime := fmt.Sprintf("%s, link %s", bench.FormatBytes(d.Versions[0].GetSize()), state.name), time.Now()
			saveTime, err := d.Edit(o, workload.SaveReplaced)
			e.RecordOperation(d.Path, "save of "+suffix, saveTime, err)
			e.AddSamples("edit cycle of "+suffix, time.Since(startTime))
			uploadEnd := time.Now()
			if state.name == "idle" {
				uploadEnd = uploadEnd.Add(o.ComputeLinkTime(d.Versions[0].GetSize()) + o.Rtt)
			}
			if err := group.SleepUntil(ctx, uploadEnd); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(c.SetCut(ctx, false, o), c.SetLinkRate(ctx, bench.SetupBitsPerSecond, o), c.WaitCommitted(ctx),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o)); err != nil {
		return err
	}
	diskTime, err := measureTwoCopies(ctx, e.Directory, large, s.LargeBytes)
	if err != nil {
		return err
	}
	saveTime, err := large.Edit(o, workload.SaveReplaced)
	if err != nil {
		return err
	}
	e.AddMetric("save of "+bench.FormatBytes(s.LargeBytes), float64(s.LargeBytes)/1e6/saveTime.Seconds(), "MB/s", "target 300, or 70% of the next")
	e.AddMetric("two fsynced copies on the plain disk", float64(s.LargeBytes)/1e6/diskTime.Seconds(), "MB/s")
	return e.CheckSaves(ctx, c, c.Offices[0], allDocuments)
}

// measureTwoCopies returns the time to write and fsync two files in parallel, as a pair on one disk must.
func measureTwoCopies(ctx context.Context, directory string, d *workload.Document, size int64) (time.Duration, error) {
	paths, startTime := []string{filepath.Join(directory, "copy0"), filepath.Join(directory, "copy1")}, time.Now()
	err := bench.RunForEach(ctx, paths, len(paths), func(path string) error {
		return d.WriteFile(workload.MountClient("/"), path, workload.NewLayout(size), true)
	})
	elapsed := time.Since(startTime)
	return elapsed, errors.Join(err, os.Remove(paths[0]), os.Remove(paths[1]))
}
