package transfers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// Uncached reads and edits files that an office at MaxRTT has never seen.
type Uncached struct {
	LargeBytes int64
	WriteCount int // of the scattered edit
}

// Run implements bench.Scenario.
func (u Uncached) Run(ctx context.Context, e *bench.Environment) error {
	const repeatCount, writeBytes = 5, 4096
	if u.LargeBytes < 4*writeBytes*int64(u.WriteCount) {
		return fmt.Errorf("--size %d: expected at least %d bytes for each of --writes %d", u.LargeBytes, 4*writeBytes, u.WriteCount)
	}
	e.AddParameter("office", "%s, %s; a large file of %s", bench.MaxRTT, bench.FormatRate(bench.OfficeBitsPerSecond), bench.FormatBytes(u.LargeBytes))
	if err := e.CheckFreeSpace(6 * u.LargeBytes); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.MaxRTT})
	if err != nil {
		return err
	}
	nearby, o := c.Offices[0], c.Offices[1]
	large := workload.NewDocument(e.Seed, "large/model.rvt", u.LargeBytes)
	var drawings []*workload.Document
	for _, size := range []int64{1_000_000, 4_000_000, 16_000_000} {
		drawings = append(drawings, e.NewDocuments(fmt.Sprintf("drawings/%d-%%[2]d/sheet.dwg", size), 2*repeatCount, size)...)
	}
	previewed := e.NewDocuments("previews/%[2]d/sheet.dwg", repeatCount, 16_000_000)
	if err := errors.Join(e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{nearby: append(slices.Concat(drawings, previewed), large)}),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o)); err != nil {
		return err
	}
	if err := measurePreviews(ctx, e, c, o, previewed); err != nil {
		return err
	}
	for index, d := range drawings {
		name, open := "read-only open", d.Read
		if index%2 == 1 {
			name, open = "write-open", d.Touch
		}
		result, err := open(o)
		e.RecordOperation(d.Path, fmt.Sprintf("%s%s of %s", report.PrefixWait, name, bench.FormatBytes(d.Versions[0].GetSize())), result.WaitTime, err)
	}
	for _, writeCount := range []int{1, u.WriteCount} {
		name, startTime := fmt.Sprintf("%d writes of 4 kB", writeCount), time.Now()
		e.LogProgress("%s", name)
		traffic, err := c.MeasureTraffic(ctx, func() error {
			before, err := os.Stat(nearby.GetPath(large.Path))
			openTime := time.Now()
			if err := errors.Join(err, editWithoutReading(large, o, writeCount, writeBytes)); err != nil {
				return err
			}
			err = waitForModification(ctx, nearby.GetPath(large.Path), before.ModTime())
			e.AddDuration(name+": open until an office beside the hub sees the commit", time.Since(openTime))
			return errors.Join(err, c.WaitCommitted(ctx))
		})
		if err != nil {
			return err
		}
		e.AddDuration(name+": open until wait-committed returns", time.Since(startTime))
		e.AddMetric(name+": WAN bytes down", float64(traffic[o].BytesDown)/1e6, "MB")
		e.AddMetric(name+": WAN bytes up", float64(traffic[o].BytesUp)/1e6, "MB")
	}
	result, err := large.Read(nearby)
	if expected := len(large.Versions) - 1; err == nil && result.Version != expected {
		err = fmt.Errorf("%s has version %d in %s, expected %d", large.Path, result.Version, nearby.Name, expected)
	}
	return err
}

// measurePreviews reports what o downloads for a read of the start of each of documents.
func measurePreviews(ctx context.Context, e *bench.Environment, c *bench.Cluster, o *workload.Office, documents []*workload.Document) error {
	const previewBytes, drainTime = 64 << 10, 3 * time.Second
	traffic, err := c.MeasureTraffic(ctx, func() error {
		return bench.RunForEach(ctx, documents, 1, func(d *workload.Document) error {
			file, err := o.GetClient(0).OpenFile(d.Path, os.O_RDONLY)
			if err != nil {
				return err
			}
			_, err = file.ReadAt(make([]byte, previewBytes), 0)
			return errors.Join(err, file.Close(), group.SleepUntil(ctx, time.Now().Add(drainTime)))
		})
	})
	e.AddMetric("WAN bytes down for a read of 64 KiB", float64(traffic[o].BytesDown)/1e6/float64(len(documents)), "MB")
	return err
}

// waitForModification returns once the file at path has a modification time other than previousTime.
func waitForModification(ctx context.Context, path string, previousTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, bench.CommitTimeout)
	defer cancel()
	for group.SleepUntil(ctx, time.Now().Add(5*time.Millisecond)) == nil {
		if info, err := os.Stat(path); err != nil || !info.ModTime().Equal(previousTime) {
			return err
		}
	}
	return ctx.Err()
}

// editWithoutReading overwrites the header and writeCount scattered ranges of the latest version.
func editWithoutReading(d *workload.Document, o *workload.Office, writeCount int, writeBytes int64) error {
	version := len(d.Versions)
	content := d.Versions[version-1].Edit(version, int64(writeCount)*writeBytes, writeCount, false, rand.New(rand.NewPCG(uint64(version), 0)))
	d.Versions = append(d.Versions, content)
	file, err := o.GetClient(0).OpenFile(d.Path, os.O_RDWR)
	if err != nil {
		return err
	}
	session := &workload.EditSession{Document: d, File: file}
	return errors.Join(session.WriteInPlace(content, version), file.Close())
}
