package opens

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// Bursts performs many operations one after another, as one application does, in an office at MaxRTT.
type Bursts struct {
	CopyCount, PartCount, ProbeCount, EntryCount int
}

// Run implements bench.Scenario.
func (b Bursts) Run(ctx context.Context, e *bench.Environment) error {
	const copiedFileBytes, addedFileCount, searchPathCount = 4000, 200, 20
	e.AddParameter("office", "%s, %s", bench.MaxRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.MaxRTT})
	if err != nil {
		return err
	}
	nearby, o := c.Offices[0], c.Offices[1]
	copies := e.NewDocuments("copies/%d/%d.txt", b.CopyCount, copiedFileBytes)
	additions := e.NewDocuments("existing/%[2]d.txt", 1+addedFileCount, copiedFileBytes)
	parts := e.NewDocuments("assembly/part%[2]d.sldprt", b.PartCount, workload.MinFileBytes)
	fonts := e.NewDocuments("support/%[2]d/font.shx", searchPathCount, bench.LeasedFileBytes)
	entries := e.NewDocuments("listing/%[2]d.txt", b.EntryCount, 0)
	if err := errors.Join(e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{nearby: slices.Concat(parts, fonts, entries, additions[:1])}),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o), group.SleepUntil(ctx, time.Now().Add(bench.WarmUpTime))); err != nil {
		return err
	}
	// measure calls work for each index below count.
	measure := func(name string, count int, byteCount int64, work func(index int) error) {
		e.LogProgress("%s", name)
		startTime := time.Now()
		for index := 0; index < count && ctx.Err() == nil; index++ {
			operationTime := time.Now()
			err := work(index)
			e.RecordOperation(name, name+", each step", time.Since(operationTime), err)
		}
		if ctx.Err() != nil {
			return
		}
		elapsed := time.Since(startTime)
		e.AddDuration(name, elapsed, fmt.Sprintf("%.1f round trips", elapsed.Seconds()/o.Rtt.Seconds()), report.FormatFloor(o.Rtt+o.ComputeLinkTime(byteCount)))
	}

	measure(fmt.Sprintf("copy in %d files", b.CopyCount), b.CopyCount, 0, func(index int) error { return copies[index].CopyIn(o.GetClient(0)) })
	measure(fmt.Sprintf("copy %d files into an existing directory", addedFileCount), addedFileCount, 0, func(index int) error {
		return additions[1+index].CopyIn(o.GetClient(0))
	})
	measure("commit the rest of them", 1, 0, func(int) error { return c.WaitCommitted(ctx) })

	var sessions []*workload.EditSession
	measure(fmt.Sprintf("write-open and read %d parts", b.PartCount), b.PartCount, int64(b.PartCount)*workload.MinFileBytes, func(index int) error {
		session, _, err := parts[index].OpenForEditing(o)
		if err == nil {
			sessions = append(sessions, session)
		}
		return err
	})
	for _, session := range sessions {
		e.RecordError(session.Path, session.Close())
	}

	measure(fmt.Sprintf("probe %d missing paths", b.ProbeCount), b.ProbeCount, 0, func(index int) error {
		path := fmt.Sprintf("support/%d/missing%d.shx", index%searchPathCount, index/searchPathCount)
		if _, err := o.GetClient(0).Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("stat %s: expected ENOENT: %w", path, err)
		}
		return nil
	})

	measure(fmt.Sprintf("list %d entries with attributes", b.EntryCount), 1, 0, func(int) error {
		listed, err := o.GetClient(0).ReadDirectory("listing")
		if err == nil && len(listed) != b.EntryCount {
			err = fmt.Errorf("listed %d entries, expected %d", len(listed), b.EntryCount)
		}
		return err
	})
	return bench.CacheDocuments(ctx, nearby, slices.Concat(copies, additions))
}
