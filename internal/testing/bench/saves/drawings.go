package saves

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// Drawings times saves by rename and cached reads of files of several MB, one at a time. The same client code on the
// plain disk gives their floor, which includes the generation and verification of the contents.
type Drawings struct {
	FileBytes int64
	FileCount int
	Pause     time.Duration // after each commit
}

// Run implements bench.Scenario.
func (s Drawings) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("files", "%d of %s, 1%% changed by each save; a pause of %s after its commit", s.FileCount, bench.FormatBytes(s.FileBytes), s.Pause)
	totalBytes := int64(s.FileCount) * s.FileBytes
	if err := e.CheckFreeSpace(5 * totalBytes); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.NearbyRTT})
	if err != nil {
		return err
	}
	o, documents := c.Offices[1], e.NewDocuments("drawings/%d/%d.dwg", s.FileCount, s.FileBytes)
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{o: documents}); err != nil {
		return err
	}
	for _, phase := range []struct {
		name    string
		measure func(*workload.Document) (time.Duration, error)
	}{
		{"save", func(d *workload.Document) (time.Duration, error) {
			saveTime, err := d.Edit(o, workload.SaveInserted)
			return saveTime, errors.Join(err, c.WaitCommitted(ctx), group.SleepUntil(ctx, time.Now().Add(s.Pause)))
		}},
		{"write-open and read", func(d *workload.Document) (time.Duration, error) {
			result, err := d.Touch(o)
			return result.AbsoluteTime, err
		}},
		{"read-only open and read", func(d *workload.Document) (time.Duration, error) {
			result, err := d.Read(o)
			return result.AbsoluteTime, err
		}},
	} {
		e.LogProgress("running each %s", phase.name)
		used, err := c.MeasureUsage(ctx, func() error {
			for _, d := range documents {
				elapsed, err := phase.measure(d)
				e.RecordOperation(d.Path, phase.name, elapsed, err)
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		for _, role := range []string{bench.RolePrimary, bench.RoleStandby} {
			seconds := bench.ComputeDistribution(used.SelectProcesses(role), func(p bench.ProcessUsage) float64 { return p.CPUSeconds }).Maximum
			e.AddMetric(fmt.Sprintf("%s: %s CPU", phase.name, role), 1e9*seconds/float64(totalBytes), "ms/MB")
		}
	}
	for _, d := range documents {
		if err := measurePlainDisk(ctx, e, d); err != nil {
			return err
		}
	}
	return e.CheckSaves(ctx, c, c.Offices[0], documents)
}

func measurePlainDisk(ctx context.Context, e *bench.Environment, d *workload.Document) error {
	writeTime, err := measureTwoCopies(ctx, e.Directory, d, d.Versions[0].GetSize())
	disk := workload.MountClient(e.Directory)
	if err := errors.Join(err, d.WriteFile(disk, "copy", d.Versions[0], true)); err != nil {
		return err
	}
	startTime := time.Now()
	file, err := disk.OpenFile("copy", os.O_RDONLY)
	if err != nil {
		return err
	}
	_, err = d.Generator.Verify(file, d.GetVersions)
	e.AddSamples("plain disk: read", time.Since(startTime))
	e.AddSamples("plain disk: two fsynced copies", writeTime)
	return errors.Join(err, file.Close(), disk.Remove("copy"))
}
