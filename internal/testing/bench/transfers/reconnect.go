package transfers

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

const (
	// A file of the backlog is opened elsewhere awaitedDelay after the link's return.
	awaitedDelay   = 3 * time.Second
	recoveryLimit  = time.Minute
	calmTime       = 20 * time.Second
	moveInterval   = 50 * time.Millisecond
	movedFileCount = 60
)

// Reconnect heals the links of offices with a backlog, while two other offices move leases between them.
// The files are saved at the start of the outage, within the lease term.
type Reconnect struct {
	bench.Backlog
	OfficeCount int
	Outage      time.Duration
	LeaseTerm   time.Duration
}

// AllowSeveralMachines lets bench.Run accept a list of machines.
func (Reconnect) AllowSeveralMachines() {}

// Run implements bench.Scenario.
func (r Reconnect) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("outage", "%s, with a lease term of %s; links of %s and %s", r.Outage, r.LeaseTerm, bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	if err := e.CheckFreeSpace(int64(r.OfficeCount) * 5 * (int64(r.ModifiedCount)*bench.ModifiedFileBytes + int64(r.LeaseCount)*8000)); err != nil {
		return err
	}
	c, err := e.StartCluster(ctx, slices.Repeat([]time.Duration{bench.TypicalRTT}, 3+r.OfficeCount), "--lease-term", r.LeaseTerm.String())
	if err != nil {
		return err
	}
	waiter, connectedOffices, offices := c.Offices[0], c.Offices[1:3], c.Offices[3:]
	moved := e.NewDocuments("moved/%[2]d/sheet.dwg", movedFileCount, workload.MinFileBytes)
	if err := e.SeedTree(ctx, c, map[*workload.Office][]*workload.Document{connectedOffices[0]: moved}); err != nil {
		return err
	}
	if err := bench.CacheDocuments(ctx, connectedOffices[1], moved); err != nil {
		return err
	}
	outages, err := e.StartOutages(ctx, c, r.Backlog, offices...)
	if err != nil {
		return err
	}
	outageStartTime, err := e.Group.AgreeOnStartTime("start the outage")
	if err != nil {
		return err
	}
	if err := c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, c.Offices[:3]...); err != nil {
		return err
	}
	const calmSeries, busySeries = "other offices' lease moves, calm", "other offices' lease moves, during the drain"
	if err := moveLeases(ctx, e, calmSeries, connectedOffices, moved, func() error { return group.SleepUntil(ctx, time.Now().Add(calmTime)) }); err != nil {
		return err
	}
	if !connectedOffices[0].IsRemote {
		if err := bench.RunForEach(ctx, moved, bench.TreeConcurrency, func(d *workload.Document) error {
			_, err := d.TouchAsEditor(connectedOffices[0])
			return err
		}); err != nil {
			return err
		}
	}
	if err := group.SleepUntil(ctx, outageStartTime.Add(max(r.Outage, time.Since(outageStartTime)+movedFileCount*moveInterval))); err != nil {
		return err
	}
	if err := moveLeases(ctx, e, busySeries, connectedOffices, moved, func() error { return endOutages(ctx, e, c, waiter, outages) }); err != nil {
		return err
	}
	if err := e.MergeReports(); err != nil {
		return err
	}
	e.AddMetric("other offices' p99 over the calm p99",
		e.ComputeSeriesPercentile(busySeries, 99).Seconds()/e.ComputeSeriesPercentile(calmSeries, 99).Seconds(), "x", "target 1.1")
	var modified []*workload.Document
	for _, u := range outages {
		modified = append(modified, u.Modified...)
	}
	return e.CheckSaves(ctx, c, waiter, modified)
}

// moveLeases write-opens documents in two offices by turns, until work returns. The first office holds the leases.
func moveLeases(ctx context.Context, e *bench.Environment, seriesName string, offices []*workload.Office, documents []*workload.Document, work func() error) error {
	startTime, err := e.Group.AgreeOnStartTime(seriesName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var movers errgroup.Group
	for index, d := range documents {
		movers.Go(func() error {
			for turn := index; group.SleepUntil(ctx, startTime.Add(time.Duration(turn)*moveInterval)) == nil; turn += len(documents) {
				if o := offices[1-turn/len(documents)%2]; !o.IsRemote {
					result, err := d.TouchAsEditor(o)
					e.RecordOperation(d.Path, seriesName, result.AbsoluteTime, err)
				}
			}
			return nil
		})
	}
	movers.Go(func() error { defer cancel(); return work() })
	if err := movers.Wait(); err != nil {
		return err
	}
	return e.Group.WaitForAll("end the lease moves")
}

// endOutages heals the links and returns when every backlog is committed.
func endOutages(ctx context.Context, e *bench.Environment, c *bench.Cluster, waiter *workload.Office, outages []bench.Outage) error {
	e.LogProgress("healing")
	healTime := time.Now()
	if err := bench.RunForEach(ctx, outages, len(outages), func(u bench.Outage) error { return c.SetCut(ctx, false, u.Office) }); err != nil {
		return err
	}
	var tasks errgroup.Group
	for _, u := range outages {
		tasks.Go(func() error {
			if u.Office.IsRemote {
				return nil
			}
			// The lease may have expired, so refusals are right until the office has reached the hub.
			_, err := u.Unmodified[0].Touch(u.Office)
			for err != nil && time.Since(healTime) < recoveryLimit && group.SleepUntil(ctx, time.Now().Add(bench.PollInterval)) == nil {
				_, err = u.Unmodified[0].Touch(u.Office)
			}
			e.RecordOperation(u.Office.Name, "from the heal until a lease is usable", time.Since(healTime), err)
			return nil
		})
		tasks.Go(func() error {
			if err := group.SleepUntil(ctx, healTime.Add(awaitedDelay)); err != nil || waiter.IsRemote {
				return err
			}
			result, err := u.Modified[len(u.Modified)-1].Touch(waiter)
			e.RecordOperation(u.Office.Name, "write-open elsewhere of the file saved last", result.AbsoluteTime, err)
			return nil
		})
	}
	tasks.Go(func() error {
		if err := c.WaitCommitted(ctx); err != nil {
			return err
		}
		backlogBytes, o := int64(len(outages[0].Modified))*bench.ModifiedFileBytes, outages[0].Office
		e.AddDuration("from the heal until all is committed", time.Since(healTime), report.FormatFloor(o.ComputeLinkTime(backlogBytes)))
		e.AddLinkShare("drain rate", o, backlogBytes, time.Since(healTime), "target 90")
		return nil
	})
	return tasks.Wait()
}
