package opens

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// CatalogFill times the opens of ImportLoad with complete catalogs, and again while all offices fill those of new
// filers. It then times opens in directories that the fill has not reached.
type CatalogFill ImportLoad

// unlistedOpenCount files are opened, each in a directory of its own.
const unlistedOpenCount = 20

// Run implements bench.Scenario.
func (s CatalogFill) Run(ctx context.Context, e *bench.Environment) error {
	load, err := ImportLoad(s).prepare(ctx, e)
	if err != nil {
		return err
	}
	c := load.cluster
	load.timeOpens(ctx, "before the fill", 0)
	runOnFilers := func(command string) error {
		return bench.RunForEach(ctx, c.Offices, len(c.Offices), func(o *workload.Office) error {
			return bench.RunForEach(ctx, []string{"-a", "-b"}, 2, func(suffix string) error { return c.RunDev(ctx, command, o.Name+suffix) })
		})
	}
	e.LogProgress("importing the tree while the filers are stopped")
	if err := errors.Join(runOnFilers("wipe"), importTree(ctx, c, load.archiveDirectory), runOnFilers("start"),
		c.WaitCommitted(ctx), load.cacheDocuments(ctx)); err != nil {
		return err
	}
	startTime := time.Now()
	traffic, err := c.MeasureTraffic(ctx, func() error { load.timeOpens(ctx, "during the fill", 1); return nil })
	if err != nil {
		return err
	}
	for _, o := range c.Offices {
		e.AddMetric(fmt.Sprintf("downlink at %s during the fill", o.Rtt), float64(traffic[o].BytesDown)*8/bench.Megabit/time.Since(startTime).Seconds(), "Mbit/s")
	}
	if err := errors.Join(bench.RunForEach(ctx, c.Offices, len(c.Offices), func(o *workload.Office) error { return s.timeUnlistedOpens(e, c, o) }),
		c.SetCut(ctx, true, c.Offices...)); err != nil {
		return err
	}
	for _, o := range c.Offices {
		listed, _ := filepath.Glob(o.GetPath("archive/*/*/*.dwg")) // the pattern is valid
		e.AddMetric(fmt.Sprintf("names in the catalog at %s afterwards", o.Rtt), 100*float64(len(listed))/float64(s.FileCount), "%")
	}
	return nil
}

func (s CatalogFill) timeUnlistedOpens(e *bench.Environment, c *bench.Cluster, o *workload.Office) error {
	for index := range unlistedOpenCount * len(c.Offices) {
		// The fill is in the order of names, in which the directories from 90 to 99 are last.
		fileIndex := min(s.FileCount, 100*importSubdirectoryCount*importFilesPerDirectory) - 1 - index*9*importFilesPerDirectory
		if fileIndex < 0 || c.Offices[index%len(c.Offices)] != o {
			continue
		}
		startTime := time.Now()
		file, err := os.OpenFile(o.GetPath(formatArchivePath(fileIndex)), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		e.AddSamples(fmt.Sprintf("open at %s, ahead of the fill", o.Rtt), time.Since(startTime))
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}
