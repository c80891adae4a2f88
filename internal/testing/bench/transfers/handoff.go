// Package transfers holds the scenarios that time the transfer of contents over an office's link.
package transfers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// handOff saves d in its last writer's office, and returns the time from the start of the save until
// reader has write-opened and verified it.
func handOff(d *workload.Document, reader *workload.Office, kind workload.SaveKind) (time.Duration, error) {
	session, result, err := d.OpenForEditing(d.LastWriter)
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	_, err = session.Save(kind, workload.LargeSaveRegionCount, rand.New(rand.NewPCG(uint64(result.Version), 0)))
	if err := errors.Join(err, session.Close()); err != nil {
		return 0, err
	}
	_, err = d.Touch(reader)
	return time.Since(startTime), err
}

// HandOff passes one file back and forth between two offices, which both have its previous version.
type HandOff struct {
	FileBytes  int64
	IsDelta    bool // 1% changes, in twenty regions of which half are insertions; otherwise every byte
	RoundCount int
	// UploadBytes, unless 0, is the size of each of three other files that both offices upload meanwhile.
	UploadBytes int64
}

// Run implements bench.Scenario.
func (h HandOff) Run(ctx context.Context, e *bench.Environment) error {
	d, kind, versionCount := workload.NewDocument(e.Seed, "project/model.rvt", workload.MinFileBytes), workload.SaveReplaced, int64(h.RoundCount)
	if d.ReplacementBytes = h.FileBytes; h.IsDelta {
		d, kind, versionCount = workload.NewDocument(e.Seed, d.Path, h.FileBytes), workload.SaveInserted, 2
	}
	e.AddParameter("file", "%s, incompressible; two offices at %s, %s", bench.FormatBytes(h.FileBytes), bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	if err := e.CheckFreeSpace(5*versionCount*h.FileBytes + 6*bench.LargeUploadCount*h.UploadBytes); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{bench.TypicalRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{c.Offices[0]: {d}}); err != nil {
		return err
	}
	if err := errors.Join(bench.CacheDocuments(ctx, c.Offices[1], []*workload.Document{d}), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices...)); err != nil {
		return err
	}
	uploadEnd, err := h.startUploads(ctx, e, c)
	if err != nil {
		return err
	}
	var changedBytes, bytesUp, bytesDown int64
	for round := range h.RoundCount {
		e.LogProgress("hand-off %d", round+1)
		writer, reader := c.Offices[round%2], c.Offices[1-round%2]
		traffic, err := c.MeasureTraffic(ctx, func() error {
			elapsed, err := handOff(d, reader, kind)
			e.RecordOperation(d.Path, "hand-off", elapsed, err)
			return err
		})
		if err != nil {
			return err
		}
		changedBytes += d.Versions[round+1].CountBytesAfter(round)
		bytesUp, bytesDown = bytesUp+traffic[writer].BytesUp, bytesDown+traffic[reader].BytesDown
	}
	floor := c.Offices[0].ComputeLinkTime(changedBytes/int64(h.RoundCount)) + 2*bench.TypicalRTT
	median := e.ComputeSeriesPercentile("hand-off", 50)
	e.AddDuration("median hand-off", median, report.FormatFloor(floor))
	e.AddMetric("median over the floor", median.Seconds()/floor.Seconds(), "x")
	if h.UploadBytes > 0 {
		if time.Now().After(uploadEnd) {
			return errors.New("the uploads may have ended before the measurement: raise --uploads")
		}
		return nil // each hand-off has verified its bytes
	}
	e.AddMetric("WAN bytes up over changed bytes", float64(bytesUp)/float64(changedBytes), "x", "target 1.5")
	e.AddMetric("WAN bytes down over changed bytes", float64(bytesDown)/float64(changedBytes), "x", "target 1.5")
	return e.CheckSaves(ctx, c, c.Offices[h.RoundCount%2], []*workload.Document{d})
}

// startUploads saturates the uplinks of both offices, and returns the earliest time at which one can be idle again.
func (h HandOff) startUploads(ctx context.Context, e *bench.Environment, c *bench.Cluster) (time.Time, error) {
	if h.UploadBytes == 0 {
		return time.Time{}, nil
	}
	e.AddParameter("other uploads", "%d of %s in each office", bench.LargeUploadCount, bench.FormatBytes(h.UploadBytes))
	documents := map[*workload.Office][]*workload.Document{}
	for index, o := range c.Offices {
		documents[o] = e.NewDocuments(fmt.Sprintf("large%d/model%%[2]d.dgn", index), bench.LargeUploadCount, workload.MinFileBytes)
		for _, d := range documents[o] {
			d.ReplacementBytes = h.UploadBytes
		}
	}
	if err := e.SeedTree(ctx, c, documents); err != nil {
		return time.Time{}, err
	}
	startTime := time.Now()
	for _, o := range c.Offices {
		if err := bench.ReplaceDocuments(ctx, o, o.GetClient(0), documents[o]); err != nil {
			return time.Time{}, err
		}
	}
	return startTime.Add(c.Offices[0].ComputeLinkTime(bench.LargeUploadCount * h.UploadBytes)), group.SleepUntil(ctx, time.Now().Add(bench.WarmUpTime))
}

// LargeUploads measures control round trips and small hand-offs while three large files upload. A control
// round trip is the write-open of a cached file whose lease is in an office beside the hub.
type LargeUploads struct {
	FileBytes int64
}

// Run implements bench.Scenario.
func (l LargeUploads) Run(ctx context.Context, e *bench.Environment) error {
	const probeCount, handOffCount = 100, 10
	e.AddParameter("files", "%d of %s; two offices at %s, %s", bench.LargeUploadCount, bench.FormatBytes(l.FileBytes), bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	if err := e.CheckFreeSpace(4 * bench.LargeUploadCount * l.FileBytes); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.TypicalRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	nearby, uploader, reader := c.Offices[0], c.Offices[1], c.Offices[2]
	large := e.NewLargeDocuments(l.FileBytes)
	small := e.NewDocuments("small/%[2]d/sheet.dwg", 2*handOffCount, bench.SmallFileBytes)
	probes := e.NewDocuments("probes/%[2]d/sheet.dwg", 2*probeCount, bench.LeasedFileBytes)
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{nearby: probes, uploader: slices.Concat(large, small)}); err != nil {
		return err
	}
	if err := errors.Join(bench.CacheDocuments(ctx, uploader, probes), bench.CacheDocuments(ctx, reader, small),
		c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, uploader, reader)); err != nil {
		return err
	}
	measureLatencies := func(state string, probes, small []*workload.Document) {
		for index, d := range probes {
			result, err := d.Touch(uploader)
			e.RecordOperation(d.Path, "control round trip, "+state, result.OpenTime, err)
			if index%(probeCount/handOffCount) == 0 {
				elapsed, err := handOff(small[index/(probeCount/handOffCount)], reader, workload.SaveReplaced)
				e.RecordOperation(d.Path, "hand-off of 1 MB, "+state, elapsed, err)
			}
		}
	}
	measureLatencies("idle", probes[:probeCount], small[:handOffCount])
	e.LogProgress("saving the large files")
	startTime := time.Now()
	if err := errors.Join(bench.ReplaceDocuments(ctx, uploader, uploader.GetClient(0), large), group.SleepUntil(ctx, startTime.Add(bench.WarmUpTime))); err != nil {
		return err
	}
	measureLatencies("uploading", probes[probeCount:], small[handOffCount:])
	if floor := uploader.ComputeLinkTime(bench.LargeUploadCount * l.FileBytes); time.Since(startTime) > floor {
		return errors.New("the uploads may have ended before the measurement: raise --size")
	}
	if err := c.WaitCommitted(ctx); err != nil {
		return err
	}
	e.AddLinkShare("upload rate", uploader, bench.LargeUploadCount*l.FileBytes+handOffCount*bench.SmallFileBytes, time.Since(startTime))
	computeGrowth := func(percent float64) time.Duration {
		return e.ComputeSeriesPercentile("control round trip, uploading", percent) - e.ComputeSeriesPercentile("control round trip, idle", percent)
	}
	e.AddDuration("growth of the median round trip", computeGrowth(50), "target 0.03 s")
	e.AddDuration("growth of the p99 round trip", computeGrowth(99), "target 0.03 s")
	return e.CheckSaves(ctx, c, nearby, slices.Concat(large, small))
}
