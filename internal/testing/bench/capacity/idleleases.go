package capacity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// leasesPerDrawing counts the drawing and its two owner files. It only sizes the batches.
const leasesPerDrawing = 3

// IdleLeases measures the memory and the CPU time of a pair that holds many leases and serves no request.
type IdleLeases struct {
	LeaseCount int
	// Delay separates the last commit from the first of two measurements, and Duration is the length of each.
	Delay, Duration time.Duration
	// SteadyDelay separates the first measurement from the second.
	SteadyDelay time.Duration
}

// Run implements bench.Scenario.
func (s IdleLeases) Run(ctx context.Context, e *bench.Environment) error {
	if s.Duration <= 0 {
		return fmt.Errorf("--duration is %s, expected a positive time", s.Duration)
	}
	c, err := startCluster(ctx, e, 1)
	if err != nil {
		return err
	}
	if err := s.createDrawings(ctx, e, c); err != nil {
		return err
	}
	for _, period := range []struct {
		name  string
		delay time.Duration
	}{{"after the commits: ", s.Delay}, {"steady: ", s.SteadyDelay}} {
		e.LogProgress("%swaiting %s, then measuring for %s", period.name, period.delay, s.Duration)
		if err := group.SleepUntil(ctx, time.Now().Add(period.delay)); err != nil {
			return err
		}
		usage, err := c.MeasureUsage(ctx, func() error { return group.SleepUntil(ctx, time.Now().Add(s.Duration)) })
		leaseCount, countErr := readLeaseCount(ctx, c)
		if err := errors.Join(err, countErr); err != nil {
			return err
		}
		e.AddMetric(period.name+"leases at the end", float64(leaseCount), "", "target with 250000: 250 MB and 2% of a core on the primary")
		e.AddProcessUsage(period.name, usage, bench.RolePrimary, bench.RoleStandby)
	}
	return nil
}

// createDrawings returns when the office has committed its files and holds at least LeaseCount leases.
func (s IdleLeases) createDrawings(ctx context.Context, e *bench.Environment, c *bench.Cluster) error {
	fileCount := 0
	for batchIndex, leaseCount := 0, 0; leaseCount < s.LeaseCount; batchIndex++ {
		if fileCount >= s.LeaseCount {
			return fmt.Errorf("the office holds %d leases for %d files, expected %d", leaseCount, fileCount, s.LeaseCount)
		}
		batchSize := (s.LeaseCount-leaseCount)/leasesPerDrawing + bench.FilesPerDirectory
		documents := e.NewDocuments(fmt.Sprintf("batch%d/%%d/%%d.dwg", batchIndex), batchSize, bench.LeasedFileBytes)
		err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{c.Offices[0]: documents})
		if err == nil {
			leaseCount, err = readLeaseCount(ctx, c)
		}
		if err != nil {
			return err
		}
		fileCount += batchSize
	}
	e.AddParameter("files", "%d drawings of %s", fileCount, bench.FormatBytes(bench.LeasedFileBytes))
	return nil
}

// readLeaseCount returns the leases of the first office.
func readLeaseCount(ctx context.Context, c *bench.Cluster) (int, error) {
	output, err := bench.RunCommand(ctx, c.Executable, "status", "--json", "--directory", c.Directory)
	if err != nil {
		return 0, err
	}
	var status struct {
		Edge struct {
			LeaseCount int `json:"lease_count"`
		} `json:"edge"`
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return 0, fmt.Errorf("decode the status %q: %w", output, err)
	}
	return status.Edge.LeaseCount, nil
}
